import { describeError } from "../api/node_pool.js";
import { describeEnum, parseTimestamp } from "../api/wire.js";
import { formatAge, formatEnd, formatMatchCount, formatReading, formatTimeBound, joinParts } from "../base/format.js";
import { filterItems, listLabelTags, parseSearch } from "../base/search.js";
import { getParameter, navigate, selectStream } from "../state/route.js";
import { findStateName } from "../state/turbine_details.js";
import { STATE_NAMES } from "../state/turbines.js";
import { CONDITION_NAMES } from "../state/values.js";
import { Component, createRef, h } from "../third_party/preact/preact.mjs";
import { Badge, SearchField, StatusLine, describeAlarmCounts } from "./controls.js";
import { PointerHold, renderHoldNote } from "./pointer_hold.js";
import { renderSpacer } from "./stable_table.js";

/** @import {ChannelDefinition} from "#messages" */
/** @import {ComponentChildren, RefObject} from "preact" */
/** @import {AlarmScope} from "../state/alarm_scope.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {ChannelRow} from "../state/values.js" */

const PRIORITIES = ["high", "normal", "low"];
/** Only this many rows exist, around the viewport. Rendering 1,000 delays the replies until all values look stale. */
const MAX_ROW_COUNT = 120;
/** The rows that exist before the viewport. The first row changes in steps of this. */
const OVERSCAN_ROW_COUNT = 20;

/**
 * @param {ChannelRow} row
 * @param {ChannelDefinition | undefined} definition
 * @param {boolean} isSelected
 * @returns {ComponentChildren}
 */
function renderRow({ channel, value, ageMs, state, label }, definition, isSelected) {
  const stateName = definition?.states && value.quality === "QUALITY_GOOD" && findStateName(definition.states, value);
  const reading = formatReading(value);
  const asOf = value.asOf ? `As of ${value.asOf}${formatTimeBound(value)}` : "No sample yet";
  const error = reading.bound + (value.timeResolution ? `,${formatTimeBound(value)}` : "");
  const bound = value.quality === "QUALITY_GOOD" ? value.bound : value.nominalBound;
  const description = definition?.description;
  const note = description && h("span", { class: "muted" }, ` ${description}`);
  return h(
    "tr",
    { key: channel, "data-state": state, "aria-current": isSelected, onClick: () => selectStream({ channel }) },
    h("td", null, h("button", { class: "link", title: joinParts([channel, description], ": ") }, channel, note)),
    h("td", { class: "number value" }, reading.value),
    h("td", { title: "The bound, plus the rounding of the value that is shown" }, error),
    h("td", { class: "muted" }, stateName && stateName !== reading.value ? stateName : value.unit),
    h("td", { class: "number age", title: asOf }, value.age ? formatAge(ageMs) : "—"),
    h("td", { class: "number muted bound", title: `Nominal: ${value.nominalBound}` }, bound),
    h("td", { class: "muted" }, describeEnum(value.priority)),
    h(
      "td",
      null,
      h(Badge, {
        state,
        label,
        title: value.disputedSince ? `The held values since ${value.disputedSince} are disputed` : label,
      }),
    ),
  );
}

/**
 * @param {{site: SiteState, scope: AlarmScope, canControl: boolean}} props
 * @returns {ComponentChildren} The selected turbine's service, alarms and labels.
 */
function TurbineLine({ site, scope, canControl }) {
  const turbine = site.turbines.find(({ name }) => name === site.farm.device);
  const { outOfService, alarmCounts, device = "" } = turbine?.overview ?? {};
  const end = outOfService && formatEnd(parseTimestamp(outOfService.until));
  const service = outOfService && `Out of service until ${end}, by ${outOfService.token}: ${outOfService.comment}`;
  const remainingMs = outOfService ? Math.max(parseTimestamp(outOfService.until) - site.range.nowMs, 0) : 0;
  /** @type {(id: string, label: string, action: "REMOVE_FROM_SERVICE" | "RETURN_TO_SERVICE") => ComponentChildren} */
  const renderButton = (id, label, action) => {
    const onClick = () => scope.draftForTurbine(action, device, remainingMs);
    return h("button", { id, disabled: !canControl || !turbine || !site.range.nowMs, onClick }, label);
  };
  const alarms = describeAlarmCounts(alarmCounts);
  const showAlarms = () => navigate({ site: site.name, view: "alarms", alarms: `/${device}/` });
  return h(
    "div",
    { id: "turbine-line", class: "toolbar" },
    h(StatusLine, {
      parts: [
        ["device-service", service, "warning"],
        ["device-labels", listLabelTags(turbine?.labels ?? {}).join(" · ")],
      ],
    }),
    alarms && h("button", { id: "device-alarms", class: "link", title: alarms, onClick: showAlarms }, "Show alarms"),
    outOfService && renderButton("return-to-service", "Return…", "RETURN_TO_SERVICE"),
    renderButton("remove-from-service", outOfService ? "Extend…" : "Out of service…", "REMOVE_FROM_SERVICE"),
  );
}

/**
 * Shows the selected turbine's channels.
 * @extends {Component<{site: SiteState, scope: AlarmScope, canControl: boolean}>}
 */
export class ChannelPanel extends Component {
  #hold = new PointerHold();
  /** @type {RefObject<HTMLTableElement | null>} */
  #table = createRef();
  #viewport = { firstIndex: 0, rowHeight: 0 };

  /** @returns {void} */
  componentDidUpdate() {
    const table = this.#table.current;
    const body = table?.querySelector("#channels");
    // Either the table's parent or the page scrolls.
    if (table?.parentElement && body?.childElementCount === MAX_ROW_COUNT) {
      const rowHeight = body.getBoundingClientRect().height / MAX_ROW_COUNT;
      const top = Math.max(table.parentElement.getBoundingClientRect().top, 0) - table.getBoundingClientRect().top;
      const stepCount = Math.floor(top / rowHeight / OVERSCAN_ROW_COUNT) || 0;
      this.#viewport = { firstIndex: (stepCount - 1) * OVERSCAN_ROW_COUNT, rowHeight };
    }
  }

  /** @returns {ComponentChildren} */
  render() {
    const { farm, details } = this.props.site;
    const { device, channel: selected, channelRows, values } = farm;
    const text = getParameter("search");
    const search = parseSearch(text, [
      ...PRIORITIES,
      ...CONDITION_NAMES,
      STATE_NAMES.fault,
      ...channelRows.map(({ value }) => value.unit),
    ]);
    const matches = filterItems(channelRows, search, ({ channel, value, state, conditions }) => ({
      text: `${channel} ${details.getDefinition(channel)?.description ?? ""}`,
      tags: [value.unit, describeEnum(value.priority), ...conditions, STATE_NAMES[state]],
    }));
    const rowByChannel = new Map(channelRows.map((row) => [row.channel, row]));
    const rows = this.#hold
      .arrangeKeys(
        matches.map(({ channel }) => channel),
        `${device}/${text}`,
      )
      .flatMap((channel) => rowByChannel.get(channel) ?? []);
    const { firstIndex, rowHeight } = this.#viewport;
    const omittedCount = Math.max(rows.length - MAX_ROW_COUNT, 0);
    const start = Math.min(Math.max(firstIndex, 0), omittedCount);
    const onScroll = () => {
      this.componentDidUpdate();
      if (this.#viewport.firstIndex !== firstIndex) {
        this.forceUpdate();
      }
    };
    const { reply, error } = values.current ?? {};
    const count = reply
      ? formatMatchCount(matches.length, channelRows.length, "channel")
      : error && describeError(error);
    const headings = [
      h("th", null, "Channel"),
      h("th", { colSpan: 3, class: "reading" }, "Reading"),
      ["Age", "Bound"].map((title) => h("th", { class: "number" }, title)),
      ["Priority", "State"].map((title) => h("th", null, title)),
    ];
    return h(
      "section",
      { id: "turbine", class: "panel" },
      h(
        "div",
        { class: "toolbar" },
        h("h3", { id: "device-name" }, device ?? "Turbine"),
        h(StatusLine, { parts: [["channel-count", count]] }),
        h(SearchField, {
          id: "channel-search",
          parameter: "search",
          label: "Search channels",
          placeholder: "Search channels",
        }),
      ),
      h(TurbineLine, this.props),
      h(
        "div",
        { class: "scroll", onScroll, ...this.#hold.listeners },
        h(
          "table",
          { id: "channel-table", ref: this.#table, "aria-rowcount": rows.length },
          h("thead", null, h("tr", null, headings)),
          omittedCount > 0 && renderSpacer(start * rowHeight),
          h(
            "tbody",
            { id: "channels" },
            rows
              .slice(start, start + MAX_ROW_COUNT)
              .map((row) => renderRow(row, details.getDefinition(row.channel), row.channel === selected)),
          ),
          omittedCount > 0 && renderSpacer((omittedCount - start) * rowHeight),
        ),
      ),
      renderHoldNote(this.#hold.isUnsorted),
    );
  }
}

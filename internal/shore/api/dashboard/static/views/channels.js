import { describeError } from "../api/node_pool.js";
import { describeEnum } from "../api/wire.js";
import { formatAge, formatMatchCount, formatReading, formatTimeBound } from "../base/format.js";
import { filterItems, parseSearch } from "../base/search.js";
import { getParameter, selectStream } from "../state/route.js";
import { CONDITION_NAMES } from "../state/values.js";
import { Component, h } from "../third_party/preact/preact.mjs";
import { Badge, SearchField, StatusLine } from "./controls.js";
import { PointerHold } from "./pointer_hold.js";

/** @import {ComponentChildren} from "preact" */
/** @import {FarmState} from "../state/farm.js" */
/** @import {ChannelRow} from "../state/values.js" */

const PRIORITIES = ["high", "normal", "low"];

/**
 * @param {ChannelRow} row
 * @param {boolean} isSelected
 * @returns {ComponentChildren}
 */
function renderRow({ channel, value, ageMs, state, label }, isSelected) {
  const reading = formatReading(value);
  const asOf = value.asOf ? `As of ${value.asOf}${formatTimeBound(value)}` : "No sample yet";
  const error = reading.bound + (value.timeResolution ? `,${formatTimeBound(value)}` : "");
  const bound = value.quality === "QUALITY_GOOD" ? value.bound : value.nominalBound;
  return h(
    "tr",
    { key: channel, "data-state": state, "aria-current": isSelected, onClick: () => selectStream({ channel }) },
    h("td", null, h("button", { class: "link", title: channel }, channel)),
    h("td", { class: "number value" }, reading.value),
    h("td", { title: "The bound, plus the rounding of the value that is shown" }, error),
    h("td", { class: "muted" }, value.unit),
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
 * Shows the selected turbine's channels.
 * @extends {Component<{farm: FarmState}>}
 */
export class ChannelPanel extends Component {
  #hold = new PointerHold();

  /** @returns {ComponentChildren} */
  render() {
    const { device, channel: selected, channelRows, values } = this.props.farm;
    const text = getParameter("search");
    const search = parseSearch(text, [
      ...PRIORITIES,
      ...CONDITION_NAMES,
      ...channelRows.map(({ value }) => value.unit),
    ]);
    const matches = filterItems(channelRows, search, ({ channel, value, conditions }) => ({
      text: channel,
      tags: [value.unit, describeEnum(value.priority), ...conditions],
    }));
    const rowByChannel = new Map(channelRows.map((row) => [row.channel, row]));
    const rows = this.#hold
      .arrangeKeys(
        matches.map(({ channel }) => channel),
        `${device}/${text}`,
      )
      .flatMap((channel) => rowByChannel.get(channel) ?? []);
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
      { class: "panel" },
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
      h(
        "div",
        { class: "scroll", ...this.#hold.listeners },
        h(
          "table",
          { id: "channel-table" },
          h("thead", null, h("tr", null, headings)),
          h(
            "tbody",
            { id: "channels" },
            rows.map((row) => renderRow(row, row.channel === selected)),
          ),
        ),
      ),
    );
  }
}

import { describeEnum } from "../api/wire.js";
import { formatCount, formatTime } from "../base/format.js";
import { isDeviation } from "../state/announcement_rows.js";
import { getParameter, selectStream, setParameters } from "../state/route.js";
import { Component, h } from "../third_party/preact/preact.mjs";
import { Badge, SearchField, StatusLine } from "./controls.js";
import { PointerHold } from "./pointer_hold.js";

/** @import {ComponentChildren} from "preact" */
/** @import {Change, Row} from "../state/announcement_rows.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {Badge as BadgeState} from "../state/values.js" */

const MAX_LEVEL = 7;

/**
 * @param {Change} change
 * @returns {BadgeState}
 */
function describeChange({ first: { kind, priority, newLevel }, isState }) {
  const lane = describeEnum(priority);
  const bounds = newLevel === 0 ? "nominal" : newLevel >= MAX_LEVEL ? "maximum" : `×${2 ** newLevel}`;
  const levelState = newLevel === 0 ? "fresh" : "widened";
  /** @type {Record<string, BadgeState>} */
  const descriptions = {
    // A state does not say whether its last step widened or narrowed.
    widen: { state: "widened", label: `${isState ? "Set" : "Widened"} ${lane} bounds to ${bounds}` },
    narrow: { state: levelState, label: `Narrowed ${lane} bounds to ${bounds}` },
    "decimation start": { state: "decimated", label: `Decimated ${lane} channels` },
    "decimation end": { state: levelState, label: `Ended decimation of ${lane} channels` },
    shed: { state: "stale", label: `Shed ${lane} channels` },
    resume: { state: levelState, label: `Resumed ${lane} channels at ${bounds}` },
    "lease start": { state: "fresh", label: `Lease started on ${lane} channels` },
    "lease end": { state: "fresh", label: `Lease ended on ${lane} channels` },
  };
  return descriptions[describeEnum(kind)] ?? { state: "fresh", label: `Reconfigured ${lane} channels` };
}

/**
 * @param {Row} row
 * @returns {ComponentChildren}
 */
function renderDetails({ changes, inForce }) {
  const affected = new Set(inForce.map(({ device }) => device));
  const buttons = [...new Set(changes.map(({ device }) => device))].sort().map((device) => {
    const hasEnded = isDeviation(changes[0]) && !affected.has(device);
    const props = { class: hasEnded ? "link ended" : "link", title: hasEnded ? "No longer in force here" : "" };
    return h("button", { key: device, ...props, onClick: () => selectStream({ device }) }, device);
  });
  // A decision has the bounds of one turbine only, which the filter can exclude.
  const example = changes.find(({ device, first }) => device === first.device)?.first;
  const bounds = example?.changes.map((item) => `${item.channel} ± ${item.oldBound} → ± ${item.newBound}`);
  return [
    h("p", { class: "devices" }, buttons),
    h("p", { class: "muted" }, bounds?.length ? `On ${example?.device}: ${bounds.join(" · ")}` : ""),
  ];
}

/** @extends {Component<{row: Row | undefined, hasExtent: boolean}, {isOpen?: boolean}>} */
class AnnouncementRow extends Component {
  /** @returns {ComponentChildren} */
  render() {
    const { row, hasExtent } = this.props;
    if (!row) {
      return h("details", null, h("summary", null, h("span", null), h(Badge, { state: "fresh", label: "Regrouped" })));
    }
    const { changes, inForce } = row;
    const inForceText = `${inForce.length < changes.length ? `${inForce.length} ` : ""}in force`;
    return h(
      "details",
      {
        onToggle: (/** @type {Event} */ { currentTarget }) =>
          this.setState({ isOpen: /** @type {HTMLDetailsElement} */ (currentTarget).open }),
      },
      h(
        "summary",
        null,
        h("span", { class: "muted" }, formatTime(changes[0].effectiveMs).slice("2027-".length)),
        h(Badge, describeChange(changes[0])),
        h("span", { class: "muted" }, describeEnum(changes[0].first.reason).replace("unspecified", "")),
        h("span", { class: "number" }, hasExtent && formatCount(changes.length, "turbine")),
        h("span", { class: "number" }, inForce.length > 0 ? inForceText : isDeviation(changes[0]) && "ended"),
      ),
      h("div", null, this.state.isOpen && renderDetails(row)),
    );
  }
}

/** @extends {Component<{site: SiteState}>} */
export class AnnouncementPanel extends Component {
  #hold = new PointerHold();

  /** @returns {ComponentChildren} */
  render() {
    const { health } = this.props.site;
    const { rowByKey = new Map(), device, status = "loading", hasOlderRows } = health.log.current ?? {};
    const keys = this.#hold.arrangeKeys([...rowByKey.keys()], `${device}/${getParameter("filter")}`);
    const scope = device ?? (health.logDevices ? formatCount(health.logDevices.length, "turbine") : "All turbines");
    const text = `${scope}: ${this.#hold.isUnsorted ? "held under the pointer, with new ones at the end" : status}`;
    const onClick = () => setParameters({ log: device ? "all" : "" });
    return h(
      "section",
      { class: "panel" },
      h(
        "div",
        { class: "toolbar" },
        h("h3", null, "Announcements"),
        h(StatusLine, { parts: [["log-state", text]] }),
        hasOlderRows &&
          !health.isLogExtended &&
          h("button", { id: "log-older", onClick: () => (health.isLogExtended = true) }, "Load older"),
        getParameter("device") && h("button", { id: "log-scope", onClick }, device ? "Show all" : "Show selected"),
        h(SearchField, { id: "device-search", parameter: "filter", label: "Filter turbines", placeholder: "Turbines" }),
      ),
      h(
        "div",
        { id: "announcements", class: "scroll", ...this.#hold.listeners },
        keys.map((key) => h(AnnouncementRow, { key, row: rowByKey.get(key), hasExtent: !device })),
      ),
    );
  }
}

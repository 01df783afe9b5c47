import { parseTimestamp } from "../api/wire.js";
import { formatCount, formatTime } from "../base/format.js";
import { h } from "../third_party/preact/preact.mjs";
import { StatusLine } from "./controls.js";

/** @import {ChannelCost} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {SiteState} from "../state/site.js" */

/** @type {(fraction: number) => string} */
const formatShare = (fraction) => `${(100 * fraction).toFixed(1)}%`;

/**
 * @param {ChannelCost} cost
 * @returns {ComponentChildren}
 */
function renderRow({ channel, unit, bound, bitsPerSecond, share, doublingSaving }) {
  const numbers = [bitsPerSecond.toFixed(1), formatShare(share), bound > 0 ? formatShare(doublingSaving) : "—"];
  return h(
    "tr",
    null,
    h("td", null, channel),
    h("td", null, bound > 0 ? `± ${bound} ${unit}` : "exact"),
    numbers.map((text) => h("td", { class: "number" }, text)),
  );
}

/**
 * @param {{site: SiteState}} props
 * @returns {ComponentChildren}
 */
export function CostsView({ site: { costs, status } }) {
  const { reply, isRunning } = costs;
  const span = reply && [reply.from, reply.to].map((time) => formatTime(parseTimestamp(time))).join(" to ");
  const summary = reply && `${formatCount(reply.deviceCount, "turbine")} at nominal bounds from ${span}`;
  const unranked = reply?.unmeasuredChannels.join(", ");
  const onClick = () => status && !isRunning && costs.measure(status.clusterTimeMs);
  const headings = [
    ["Channel", "Bound"].map((title) => h("th", null, title)),
    ["bit/s per turbine", "Share of all bits", "Share of all bits that twice the bound saves"].map((title) =>
      h("th", { class: "number" }, title),
    ),
  ];
  return h(
    "section",
    { id: "costs", class: "panel wide" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Channel costs"),
      h(StatusLine, { parts: [["cost-status", isRunning ? "Measuring…" : summary]] }),
      h("button", { id: "cost-measure", "aria-disabled": isRunning || !status, onClick }, "Measure again"),
    ),
    h("p", { id: "cost-notice", class: "notice", role: "status" }, costs.describeLimitation(status)),
    h(
      "p",
      { id: "cost-problem", class: "error", role: "alert" },
      unranked ? `Too few samples to rank: ${unranked}` : costs.problem,
    ),
    h(
      "div",
      { class: "scroll" },
      h(
        "table",
        null,
        h("thead", null, h("tr", null, headings)),
        h("tbody", { id: "cost-rows" }, reply?.channels.map(renderRow)),
      ),
    ),
  );
}

import { describeError } from "../api/node_pool.js";
import { parseDuration } from "../api/wire.js";
import { formatAge, formatMatchCount, formatNumber, joinParts } from "../base/format.js";
import { selectStream } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { Badge, SearchField, StatusLine } from "./controls.js";
import { describeStart } from "./health_cards.js";
import { SortButton, StableTable, renderCell, renderRemovedRow } from "./stable_table.js";

/** @import {DeviceHealth} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {FleetHealth, HealthRow} from "../state/health.js" */

/** @type {[string, (health: DeviceHealth) => string][]} The columns that hold a device's own last report. */
const REPORTED_COLUMNS = [
  ["Version", ({ version }) => version],
  ["Clock skew", ({ clockSkew }) => `${parseDuration(clockSkew) / 1000} s`],
  // A gateway reports these two only when they change by a large step.
  ["Spool", ({ spoolFillPercent }) => `≈ ${spoolFillPercent}%`],
  ["Rows pending", ({ rowsPending }) => `≈ ${formatNumber(rowsPending)}`],
  ["Rows lost", ({ rowsLost }) => formatNumber(rowsLost)],
  ["Source losses", ({ sourceLosses }) => formatNumber(sourceLosses)],
  ["Disputes", ({ correctedSamples }) => formatNumber(correctedSamples)],
];
const NUMBER_TITLES = ["Last reading", "Channel list", ...REPORTED_COLUMNS.map(([title]) => title), "bit/s"];

/**
 * @param {HealthRow} row
 * @param {number} elapsedMs
 * @param {number} nowMs Cluster time, or 0 if it is unknown.
 * @returns {ComponentChildren}
 */
function renderRow({ health, problems, readingAgeMs, state, label }, elapsedMs, nowMs) {
  const silenceMs = health.lastHeard ? parseDuration(health.lastHeard) + elapsedMs : Infinity;
  const readingStart = label === "stale" && describeStart(nowMs, readingAgeMs);
  const texts = [
    readingStart && `no readings${readingStart}`,
    ...problems.map((text) => (text === "disconnected" ? text + describeStart(nowMs, silenceMs) : text)),
  ];
  const numbers = [
    [
      h("div", null, Number.isFinite(readingAgeMs) ? formatAge(readingAgeMs) : "—"),
      h("small", { title: "The device's last message" }, health.lastHeard && `heard ${formatAge(silenceMs)}`),
    ],
    health.channelList ? `${health.channelCount} · ${health.channelList}` : "—",
    // The device's first report has its version.
    ...REPORTED_COLUMNS.map(([, getText]) => (health.version ? getText(health) : "—")),
    formatNumber(health.bitsPerSecond),
  ];
  const onClick = () => selectStream({ device: health.device, end: "" });
  return h(
    "tr",
    null,
    renderCell(h("button", { class: "link", onClick }, health.device)),
    renderCell(h(Badge, { state, label })),
    renderCell(joinParts(texts, "; ")),
    numbers.map((text) => renderCell(text, "number")),
  );
}

/**
 * @param {{health: FleetHealth, nowMs: number}} props
 * @returns {ComponentChildren}
 */
export function HealthView({ health, nowMs }) {
  const { reply, error, elapsedMs } = health.poller;
  const problem = error && joinParts([reply && `${formatAge(elapsedMs)} old`, describeError(error)], ": ");
  const count = reply && formatMatchCount(health.matchCount, reply.devices.length, "turbine");
  return h(
    "section",
    { id: "health", class: "panel wide" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Turbines"),
      h(SortButton, { order: health.order }),
      h(StatusLine, {
        parts: [
          ["health-problem", problem, "error"],
          ["health-count", count],
        ],
      }),
      h(SearchField, {
        id: "health-search",
        parameter: "health",
        label: "Filter devices",
        placeholder: "Filter by name or problem",
      }),
    ),
    h(
      "div",
      { id: "gateways" },
      [...health.gateways, ...health.shoreFaults].map((badge) => h(Badge, badge)),
    ),
    h(StableTable, {
      id: "health-rows",
      order: health.order,
      headings: [
        ["Turbine", "State", "Problems"].map((title) => h("th", null, title)),
        NUMBER_TITLES.map((title) => h("th", { class: "number" }, title)),
      ],
      renderRow: (device) => {
        const row = health.rowByKey.get(device);
        return row ? renderRow(row, elapsedMs, nowMs) : renderRemovedRow(device);
      },
    }),
    h("p", { class: "muted" }, "Version to Disputes are each turbine's last report, which can be minutes old."),
  );
}

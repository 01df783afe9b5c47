// The summary cards of the Fleet view. They cover the sites that its filter selects.

import { formatAge, formatCount, formatNumber, formatPower, joinParts } from "../base/format.js";
import { getCurrentTotals } from "../state/fleet.js";
import { sumAlarms, sumPower, sumTerms } from "../state/fleet_totals.js";
import { setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { renderAlarmCard, renderBadge, renderCard, renderFigure } from "./card_parts.js";
import { Badge, SearchField } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {SiteRow} from "../state/fleet.js" */
/** @import {SiteCondition} from "../state/site_condition.js" */
/** @import {Badge as BadgeState, State} from "../state/values.js" */

/** @type {[SiteCondition[], State, string][]} */
const SITE_COUNTERS = [
  [["fresh"], "fresh", "Fresh"],
  [["degraded"], "widened", "Degraded"],
  [["partly stale"], "partial", "Partly stale"],
  [["stale", "no turbines"], "stale", "Stale"],
  [["link down"], "stale", "Link down"],
  [["unavailable", "reconnecting"], "stale", "Unavailable"],
];

/** @type {BadgeState} */
const UNKNOWN = { state: "stale", label: "Unknown" };

/** @type {(rows: SiteRow[]) => string} */
const describeUnavailable = (rows) => {
  const count = rows.filter(({ current }) => !current).length;
  return count > 0 ? formatCount(count, "unavailable site") : "";
};

/**
 * @param {SiteRow[]} rows
 * @param {number} siteCount With those that the filter leaves out.
 * @returns {ComponentChildren}
 */
function renderSites(rows, siteCount) {
  const items = SITE_COUNTERS.map(([conditions, state, label]) => {
    const count = rows.filter(({ condition }) => conditions.includes(condition)).length;
    const onClick = () => setParameters({ sites: conditions.join(",") });
    const button = h("button", { class: "link", title: "Filter by it", onClick }, h(Badge, { state, label }));
    return h("li", { class: count === 0 ? "zero" : "" }, h("strong", null, count), button);
  });
  const title = rows.length < siteCount ? `${rows.length} of ${siteCount} sites, filtered` : "Sites";
  return renderCard(title, h("ul", { id: "states" }, items));
}

/**
 * @param {SiteRow[]} rows
 * @returns {ComponentChildren}
 */
function renderPower(rows) {
  const { watts, turbineCount, omittedTurbineCount, maxAgeMs } = sumPower(rows);
  const omitted = [describeUnavailable(rows), omittedTurbineCount > 0 && formatCount(omittedTurbineCount, "turbine")];
  const age = `oldest ${formatAge(maxAgeMs)}`;
  /** @type {BadgeState} */
  let badge = { state: "fresh", label: `${formatCount(turbineCount, "turbine")}, ${age}` };
  if (!watts) {
    badge = { state: "stale", label: "No current value" };
  } else if (omitted.some(Boolean)) {
    badge = { state: "partial", label: `Without ${joinParts(omitted, " and ")} · ${age}` };
  }
  const { value = "—", bound = "", unit = "" } = watts ? formatPower(watts) : {};
  const field = h(SearchField, {
    id: "power-channel",
    parameter: "powers",
    label: "Power channels, separated by commas",
    placeholder: "active_power",
  });
  return renderCard(
    h("div", { class: "toolbar" }, h("h2", null, "Fleet power"), field),
    renderFigure("power", value, bound && `± ${bound} ${unit}`),
    renderBadge("power-state", badge),
  );
}

/**
 * @param {SiteRow[]} rows
 * @returns {ComponentChildren}
 */
function renderTurbines(rows) {
  const [count, staleCount, outOfServiceCount] = /** @type {const} */ ([
    "deviceCount",
    "staleDeviceCount",
    "outOfServiceCount",
  ]).map((field) => sumTerms(rows, ({ current }) => current?.[field]));
  const unavailable = describeUnavailable(rows);
  const details = joinParts([
    unavailable && `Without ${unavailable}`,
    staleCount > 0 && `${formatNumber(staleCount)} stale`,
    outOfServiceCount > 0 && `${outOfServiceCount} out of service`,
  ]);
  const isKnown = rows.some(({ current }) => current);
  /** @type {BadgeState} */
  const badge = { state: unavailable || staleCount ? "partial" : "fresh", label: details || "All" };
  return renderCard(
    "Turbines reporting",
    isKnown
      ? renderFigure("reporting", formatNumber(count - staleCount), `of ${formatNumber(count)}`)
      : renderFigure("reporting", "—", ""),
    renderBadge("reporting-state", isKnown ? badge : UNKNOWN),
  );
}

/**
 * @param {SiteRow[]} rows
 * @returns {ComponentChildren}
 */
function renderBackfill(rows) {
  const reports = rows.flatMap((row) => getCurrentTotals(row) ?? []);
  const waiting = rows.filter((row) => Number(getCurrentTotals(row)?.backfillPending) > 0);
  const growingCount = waiting.filter(({ backlog }) => backlog.trend === "growing").length;
  const unknownCount = rows.filter(
    (row) => !row.current || Number(getCurrentTotals(row)?.deviceCount ?? 0) < row.current.deviceCount,
  ).length;
  const lossCount = reports.filter(({ forecast, spoolLost }) => forecast?.lossIn || Number(spoolLost) > 0).length;
  const longestMs = Math.max(...waiting.map(({ backlog }) => backlog.completionMs ?? NaN));
  const details = joinParts([
    lossCount > 0 && `Spool loss at ${formatCount(lossCount, "site")}`,
    unknownCount > 0 && `Unknown or partial at ${formatCount(unknownCount, "site")}`,
    waiting.length > 0 && `Waiting at ${formatCount(waiting.length, "site")}`,
    growingCount > 0 && `growing at ${growingCount}`,
    unknownCount === 0 && longestMs > 0 && `complete in ≈ ${formatAge(longestMs)}`,
  ]);
  const state = lossCount > 0 ? "fault" : unknownCount > 0 ? "partial" : waiting.length > 0 ? "widened" : "fresh";
  const pendingCount = sumTerms(reports, ({ backfillPending }) => Number(backfillPending));
  return renderCard(
    "Backfill pending",
    renderFigure("backfill", reports.length > 0 ? formatNumber(pendingCount) : "—", "rows"),
    renderBadge("backfill-state", rows.length > 0 ? { state, label: details || "Complete" } : UNKNOWN),
  );
}

/**
 * @param {{rows: SiteRow[], siteCount: number}} props
 * @returns {ComponentChildren}
 */
export function FleetCards({ rows, siteCount }) {
  const cards = [renderPower(rows), renderAlarmCard(sumAlarms(rows)), renderTurbines(rows), renderBackfill(rows)];
  return h("div", { class: "cards" }, renderSites(rows, siteCount), cards);
}

// The summary cards of the Farm view.

import { describeError, hasCode } from "../api/node_pool.js";
import { describeEnum, parseDuration } from "../api/wire.js";
import { formatAge, formatCount, formatInterval, formatNumber, formatTimeOfDay, joinParts } from "../base/format.js";
import { isPower } from "../state/power.js";
import { setParameters } from "../state/route.js";
import { isReportOverdue } from "../state/site_condition.js";
import { STATE_NAMES } from "../state/turbines.js";
import { h } from "../third_party/preact/preact.mjs";
import { renderAlarmCard, renderBadge, renderCard, renderFigure } from "./card_parts.js";
import { Badge, Select } from "./controls.js";

/** @import {GatewayTotals, LaneCounts} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {AlarmTotals} from "../state/fleet_totals.js" */
/** @import {ReplyAge} from "../state/poller.js" */
/** @import {PowerSum} from "../state/power.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {Badge as BadgeState, State} from "../state/values.js" */

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderStates({ turbines, overview }) {
  const items = /** @type {[State, string][]} */ (Object.entries(STATE_NAMES)).map(([state, label]) => {
    const count = turbines.filter(({ states }) => states.includes(state)).length;
    const counter = h("strong", null, overview.reply ? count : "—");
    return h("li", { class: count === 0 ? "zero" : "" }, counter, h(Badge, { state, label }));
  });
  return renderCard("Turbines", h("ul", { id: "states" }, items));
}

/**
 * @param {PowerSum} sum
 * @param {ReplyAge} reply
 * @returns {BadgeState}
 */
function getSumBadge({ aggregate, turbineCount, staleCount }, { elapsedMs, isExpired }) {
  const { memberCount, widenedCount } = aggregate;
  const age = `oldest ${formatAge(parseDuration(aggregate.maxAge) + elapsedMs)}`;
  const members = `${memberCount} of ${turbineCount}, ${age}`;
  const badCount = turbineCount - memberCount - staleCount;
  const omitted = joinParts([staleCount && `${staleCount} stale`, badCount > 0 && `${badCount} bad`], " and ");
  const omission = omitted && `Without ${omitted} of ${turbineCount} turbines`;
  if (isExpired || elapsedMs >= parseDuration(aggregate.freshFor)) {
    return { state: "stale", label: joinParts(["Stale", omission, age]) };
  }
  if (omission) {
    return { state: staleCount > 0 ? "partial" : "fault", label: joinParts([omission, age]) };
  }
  if (aggregate.decimated) {
    return { state: "decimated", label: `Decimated · ${members}` };
  }
  return widenedCount > 0
    ? { state: "widened", label: `${widenedCount} widened · ${members}` }
    : { state: "fresh", label: members };
}

/**
 * @param {SiteState} site
 * @returns {{value: string, bound: string, badge: BadgeState}}
 */
function describePower({ farm: { power }, exampleRows }) {
  const [channel, poller] = [power.channel, power.sum.current];
  /** @type {(label: string) => ReturnType<typeof describePower>} */
  const describeProblem = (label) => ({ value: "—", bound: "", badge: { state: "stale", label } });
  if (!poller || channel === undefined) {
    return describeProblem(exampleRows.length > 0 ? "No power channel" : "No value");
  }
  const { reply, error } = poller;
  if (!reply?.aggregate.sum) {
    return describeProblem(error && !hasCode(error, "unavailable") ? describeError(error) : "No value");
  }
  const { sum, unit } = reply.aggregate;
  if (!isPower(channel, unit)) {
    return describeProblem(`${channel} is not a power`);
  }
  const isKilo = unit.startsWith("k");
  const { value, bound } = formatInterval(Number(sum.value), Number(sum.bound), isKilo ? -3 : 0);
  return { value, bound: `± ${bound} ${unit.replace(/^k/, "M")}`, badge: getSumBadge(reply, poller) };
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderPower(site) {
  const [{ power }, { value, bound, badge }] = [site.farm, describePower(site)];
  const { reply } = power.sum.current ?? {};
  const isPartial = reply && reply.aggregate.memberCount < reply.turbineCount;
  const select = h(Select, {
    id: "power-channel",
    label: "Power channel",
    values: power.channels,
    selected: power.channel ?? "",
    onSelect: (channel) => setParameters({ power: channel }),
  });
  return renderCard(
    h("div", { class: "toolbar" }, h("h2", { id: "power-title" }, isPartial ? "Partial sum" : "Farm power"), select),
    renderFigure("power", value, bound),
    renderBadge("power-state", badge),
  );
}

/**
 * @param {SiteState} site
 * @param {(totals: GatewayTotals) => BadgeState} getBadge
 * @returns {BadgeState} That of getBadge, if the gateways' totals are current.
 */
function getTotalsBadge({ status }, getBadge) {
  const totals = status?.status.gatewayTotals;
  if (!status || !totals) {
    return { state: "stale", label: "No turbine reports" };
  }
  const ageMs = parseDuration(totals.age) + status.elapsedMs;
  const isStale = status.isExpired || isReportOverdue(ageMs, true);
  return isStale ? { state: "stale", label: `Stale · ${formatAge(ageMs)} old` } : getBadge(totals);
}

/**
 * @param {LaneCounts[]} lanes
 * @param {SiteState["linkProblems"]} linkProblems
 * @param {GatewayTotals} totals
 * @returns {BadgeState}
 */
function getLinkBadge(lanes, linkProblems, { liveKbps }) {
  /** @type {(field: "decimated" | "shed") => string} */
  const listLanes = (field) =>
    joinParts(
      lanes.map((counts) => counts[field] > 0 && `${counts[field]} ${describeEnum(counts.priority)}`),
      ", ",
    );
  const problems = joinParts(linkProblems.map(({ summary }) => summary));
  if (listLanes("shed")) {
    return { state: "partial", label: joinParts([`Shed lanes: ${listLanes("shed")}`, problems]) };
  }
  if (listLanes("decimated")) {
    return { state: "decimated", label: joinParts([`Decimated lanes: ${listLanes("decimated")}`, problems]) };
  }
  return { state: linkProblems[0]?.state ?? "fresh", label: problems || `${liveKbps} kbps live data` };
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderLink(site) {
  const { gatewayTotals, lanes = [] } = site.status?.status ?? {};
  const [sendKbps, capacityKbps] = [Number(gatewayTotals?.sendKbps), Number(gatewayTotals?.capacityKbps)];
  return renderCard(
    "Link use",
    h(
      "p",
      null,
      h("strong", { id: "link-rate" }, capacityKbps > 0 ? sendKbps : "—"),
      h("span", { id: "link-capacity", class: "unit" }, capacityKbps > 0 && `of ${capacityKbps} kbps`),
      h("progress", { value: capacityKbps > 0 ? sendKbps / capacityKbps : 0, "aria-label": "Link use" }),
    ),
    renderBadge(
      "link-state",
      getTotalsBadge(site, (totals) => getLinkBadge(lanes, site.linkProblems, totals)),
    ),
  );
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderLag({ turbines, overview }) {
  const lagsMs = turbines
    .flatMap(({ overview: { highLag } }) => (highLag ? [parseDuration(highLag) + overview.elapsedMs] : []))
    .sort((a, b) => a - b);
  // A turbine with high channels but no sample has a lag that nobody can state.
  const unknownCount = turbines.filter(({ overview: { highLag, highFreshFor } }) => highFreshFor && !highLag).length;
  const details = [
    lagsMs.length > 0 && `median ${formatAge(lagsMs[lagsMs.length >> 1])}`,
    unknownCount > 0 && `${unknownCount} without a sample`,
  ];
  const worst = lagsMs.length > 0 ? formatAge(lagsMs[lagsMs.length - 1]) : "—";
  return renderCard(
    "High-priority lag",
    renderFigure("lag", worst, "worst"),
    h("span", { id: "lag-detail", class: "muted" }, joinParts(details)),
  );
}

/**
 * @param {SiteState} site
 * @param {GatewayTotals} totals
 * @returns {BadgeState}
 */
function getBackfillBadge({ status, turbines, farm }, { backfillPending, spoolLost, deviceCount, forecast }) {
  const [pendingCount, lostCount] = [Number(backfillPending), Number(spoolLost)];
  const { trend, completionMs, peak } = farm.backlog;
  // The turbines include the planned ones that have never connected.
  const missingCount = Math.max(status?.status.deviceCount ?? 0, turbines.length) - Number(deviceCount);
  const problems = joinParts([
    lostCount > 0 && `${formatCount(lostCount, "row")} lost from spools`,
    forecast?.lossIn && `A spool is full in ≈ ${formatAge(parseDuration(forecast.lossIn))}`,
    missingCount > 0 && `Unknown for ${formatCount(missingCount, "turbine")}`,
  ]);
  if (problems) {
    return { state: lostCount > 0 || forecast?.lossIn ? "fault" : "partial", label: problems };
  }
  if (pendingCount === 0) {
    return { state: "fresh", label: "Complete" };
  }
  let label = trend === "growing" ? "Growing" : "Waiting to be sent";
  if (completionMs !== undefined) {
    label = `Complete in ≈ ${formatAge(completionMs)}`;
  } else if (trend === "shrinking") {
    label = `Down ${Math.floor(100 - (100 * pendingCount) / peak.pendingCount)}% since ${formatTimeOfDay(peak.timeMs)}`;
  }
  return { state: "widened", label };
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
export function renderBackfill(site) {
  const pendingCount = Number(site.status?.status.gatewayTotals?.backfillPending);
  const badge = getTotalsBadge(site, (totals) => getBackfillBadge(site, totals));
  const progress =
    pendingCount > 0 ? 1 - pendingCount / site.farm.backlog.peak.pendingCount : Number(badge.state === "fresh");
  return renderCard(
    "Backfill pending",
    h(
      "p",
      null,
      h("strong", { id: "backfill" }, pendingCount >= 0 ? formatNumber(pendingCount) : "—"),
      h("span", { class: "unit" }, "rows"),
      h("progress", { value: progress, "aria-label": "Backfill progress" }),
    ),
    renderBadge("backfill-state", badge),
  );
}

/**
 * @param {{site: SiteState, alarms: AlarmTotals}} props
 * @returns {ComponentChildren}
 */
export function Cards({ site, alarms }) {
  const others = [renderLink, renderLag, renderBackfill].map((renderPart) => renderPart(site));
  return h("div", { class: "cards" }, renderStates(site), renderPower(site), renderAlarmCard(alarms), others);
}

// The cards of the Health view: what is wrong, since when and why.

import { describeEnum } from "../api/wire.js";
import { formatCount, formatMinute, formatTime, joinParts } from "../base/format.js";
import { isDeviation } from "../state/announcement_rows.js";
import { describeLink } from "../state/links.js";
import { describeBadQuality } from "../state/site_condition.js";
import { h } from "../third_party/preact/preact.mjs";
import { renderCard } from "./card_parts.js";
import { renderBackfill } from "./cards.js";
import { Badge } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {Change} from "../state/announcement_rows.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {Turbine} from "../state/turbines.js" */
/** @import {Badge as BadgeState, State} from "../state/values.js" */

/** @type {Record<string, [State, string]>} The state that each kind of announcement leaves a lane in. */
const LANE_STATES = { shed: ["partial", "shed"], "decimation start": ["decimated", "decimated"] };

/**
 * @param {number} nowMs Cluster time, or 0 if it is unknown.
 * @param {number} durationMs
 * @returns {string} As in " since 01-07 12:00:03", or empty if that time is unknown.
 */
export function describeStart(nowMs, durationMs) {
  return nowMs - durationMs > 0 ? ` since ${formatTime(nowMs - durationMs).slice("2027-".length)}` : "";
}

/**
 * @param {Change[]} changes The state of each lane that is not nominal.
 * @param {number} nowMs
 * @returns {BadgeState[]}
 */
function listDegradations(changes, nowMs) {
  /** @type {(change: Change) => [State, string]} */
  const getLaneState = ({ first }) => LANE_STATES[describeEnum(first.kind)] ?? ["widened", "widened"];
  const deviations = changes.filter(isDeviation);
  return [...new Map(deviations.map(getLaneState))].map(([state, name]) => {
    const own = deviations.filter((change) => getLaneState(change)[0] === state);
    const reasons = [...new Set(own.map(({ first }) => describeEnum(first.reason)))];
    const start = describeStart(nowMs, nowMs - Math.min(...own.map(({ effectiveMs }) => effectiveMs)));
    const turbines = formatCount(new Set(own.map(({ device }) => device)).size, "turbine");
    return { state, label: `${turbines} ${name}${start}: ${reasons.join(", ")}` };
  });
}

/**
 * @param {SiteState} site
 * @returns {BadgeState[]}
 */
function listConditions({ overview, outage, linkSilence, linkProblems, turbines, health, status, farm, range }) {
  const { nowMs } = range;
  if (outage) {
    const start = describeStart(outage.startMs, 0);
    return [{ state: "stale", label: `No replica serves the site${start}: ${outage.reason}` }];
  }
  if (linkSilence) {
    const start = describeStart(nowMs, linkSilence.durationMs);
    const label =
      linkSilence.condition === "link down"
        ? `Link down${start}: no gateway reports`
        : `No gateway report${start}: the twins had no quorum or did not answer`;
    return [{ state: "stale", label }, ...health.shoreFaults];
  }
  /** @type {(state: State) => Turbine[]} */
  const selectTurbines = (state) => turbines.filter(({ states }) => states.includes(state));
  const [stale, partial, bad] = [selectTurbines("stale"), selectTurbines("partial"), selectTurbines("fault")];
  const agesMs = stale.map(({ ageMs }) => ageMs).filter(Number.isFinite);
  const start = agesMs.length > 0 ? `, the first without readings${describeStart(nowMs, Math.max(...agesMs))}` : "";
  const [changes, { completionMs }] = [health.log.current?.standingChanges, farm.backlog];
  const history = completionMs
    ? `History is complete at about ${formatMinute(nowMs + completionMs)}`
    : "History is incomplete, and no end is in sight yet";
  /** @type {(BadgeState | false)[]} */
  const candidates = [
    stale.length > 0 && { state: "stale", label: `${formatCount(stale.length, "turbine")} stale${start}` },
    partial.length > 0 && { state: "partial", label: `${formatCount(partial.length, "turbine")} partly stale` },
    ...listDegradations(changes ?? [], nowMs),
    bad.length > 0 && describeBadQuality(bad.length),
    ...health.shoreFaults,
    ...linkProblems,
    Number(status?.status.gatewayTotals?.backfillPending) > 0 && { state: "widened", label: history },
  ];
  const conditions = candidates.filter((badge) => badge !== false);
  const isQuiet = conditions.length === 0 && changes && overview.reply;
  return isQuiet ? [{ state: "fresh", label: "No turbine is stale or degraded" }] : conditions;
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderReplicas({ replicas, range }) {
  const items = replicas.listReplicas().map(({ url, silenceMs, ...badge }) => {
    const start = silenceMs === undefined ? "" : describeStart(range.nowMs, silenceMs);
    return h(
      "li",
      { key: url, title: joinParts([url, badge.label + start], ": ") },
      h("span", null, replicas.getNodeName(url) ?? new URL(url).host),
      h(Badge, badge),
      h("small", null, start),
    );
  });
  return renderCard("Replicas", h("ul", { id: "replicas" }, items));
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderLinks({ status, linkSilence }) {
  const items = status?.status.links.map((link) => {
    const badge = describeLink(link, status.isExpired || linkSilence !== undefined);
    return h("li", { key: link.name, title: badge.label }, h(Badge, badge));
  });
  return renderCard("Links", h("ul", { id: "links" }, items));
}

/**
 * @param {{site: SiteState}} props
 * @returns {ComponentChildren}
 */
export function HealthCards({ site }) {
  const items = listConditions(site).map((badge) => h("li", null, h(Badge, badge)));
  const conditions = renderCard("Since when, and why", h("ul", { id: "conditions" }, items));
  return h("div", { class: "cards" }, conditions, renderReplicas(site), renderLinks(site), renderBackfill(site));
}

// What the cards of several views share.

import { formatCount, formatNumber, joinParts } from "../base/format.js";
import { countActiveAlarms } from "../state/alarm_state.js";
import { h } from "../third_party/preact/preact.mjs";
import { Badge } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {AlarmTotals} from "../state/fleet_totals.js" */
/** @import {Badge as BadgeState} from "../state/values.js" */

/**
 * @param {ComponentChildren} title
 * @param {...ComponentChildren} content
 * @returns {ComponentChildren}
 */
export function renderCard(title, ...content) {
  return h("section", { class: "panel" }, typeof title === "string" ? h("h2", null, title) : title, ...content);
}

/**
 * @param {string} id
 * @param {BadgeState} badge
 * @returns {ComponentChildren}
 */
export function renderBadge(id, badge) {
  return h(Badge, { id, title: badge.label, ...badge });
}

/**
 * @param {string} id
 * @param {string} value
 * @param {string} suffix Its bound and its unit.
 * @returns {ComponentChildren}
 */
export function renderFigure(id, value, suffix) {
  return h("p", null, h("strong", { id }, value), h("span", { id: `${id}-bound`, class: "unit" }, suffix));
}

/**
 * @param {AlarmTotals} totals
 * @returns {ComponentChildren}
 */
export function renderAlarmCard({ unknownSites, siteCount, unruledCount, ...counts }) {
  const isUnknown = unknownSites.length === siteCount;
  /** @type {(count: number, text: string) => string | false} */
  const describeCount = (count, text) => count > 0 && `${formatNumber(count)} ${text}`;
  const details = joinParts([
    unknownSites.length > 0 && `Last known for ${formatCount(unknownSites.length, "site")}`,
    describeCount(counts.unacknowledgedCount, "unacknowledged"),
    describeCount(counts.undeterminedCount, "undetermined"),
    describeCount(counts.silencedCount, "silenced"),
    unruledCount > 0 && (siteCount === 1 ? "No rules" : `No rules at ${formatCount(unruledCount, "site")}`),
  ]);
  const needsAttention = unknownSites.length + counts.unacknowledgedCount + counts.undeterminedCount > 0;
  /** @type {BadgeState} */
  const badge = { state: needsAttention ? "partial" : "fresh", label: details || "None unacknowledged" };
  const hasFigure = !isUnknown && unruledCount < siteCount;
  const { count, criticalCount } = countActiveAlarms(counts);
  const suffix = criticalCount > 0 ? `(${formatNumber(criticalCount)} critical)` : "";
  return renderCard(
    "Active alarms",
    renderFigure("active-alarms", hasFigure ? formatNumber(count) : "—", hasFigure ? suffix : ""),
    renderBadge("active-alarms-state", isUnknown ? { state: "stale", label: "Unknown" } : badge),
  );
}

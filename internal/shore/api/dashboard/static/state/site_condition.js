// What is wrong with a site. Fleet, Farm, Health, the header and the bar all take it from here.

import { parseDuration } from "../api/wire.js";
import { formatAge, formatCount } from "../base/format.js";
import { listLinkProblems } from "./links.js";

/** @import {SiteOverview} from "#messages" */
/** @import {Badge} from "./values.js" */
/**
 * @typedef {"unavailable" | "reconnecting" | "link down" | "stale" | "partly stale" | "degraded" | "fresh"
 *   | "no turbines"} SiteCondition
 *
 * @typedef {object} LinkSilence No gateway reports.
 * @property {number} durationMs
 * @property {"reconnecting" | "link down"} condition The first applies while an outage of the twins explains it.
 * @property {string} label
 *
 * @typedef {object} SiteFacts
 * @property {string} name
 * @property {Record<string, string>} labels
 * @property {SiteOverview} [last] The last answer, however old.
 * @property {SiteOverview} [current] The same, unless it is too old to describe the present.
 * @property {number} ageMs The age of last.
 * @property {string} reason Why current is absent.
 * @property {number} outageMs For how long the twins have not served the site since a gateway last reported.
 */

/** A gateway reports every second, unless the link is down. */
export const GATEWAY_REPORT_LIFETIME_MS = 4000;
/** One without devices reports every 5 s. */
const STANDBY_REPORT_LIFETIME_MS = 8000;
/** After an outage of the twins, a gateway can take as long again to reconnect, up to this time. */
const MAX_RECONNECTION_MS = 10_000;

/**
 * @param {number} ageMs The age of a gateway's last report.
 * @param {boolean} hasDevices
 * @returns {boolean}
 */
export function isReportOverdue(ageMs, hasDevices) {
  return ageMs > (hasDevices ? GATEWAY_REPORT_LIFETIME_MS : STANDBY_REPORT_LIFETIME_MS);
}

/**
 * @param {number} durationMs The age of the newest report of any gateway.
 * @param {boolean} hasDevices Whether a report has devices.
 * @param {number} outageMs As in SiteFacts. Twins without a quorum save no report, although the link works.
 * @returns {LinkSilence | undefined}
 */
export function findLinkSilence(durationMs, hasDevices, outageMs) {
  if (!isReportOverdue(durationMs, hasDevices)) {
    return undefined;
  }
  return isReportOverdue(durationMs - outageMs - Math.min(outageMs, MAX_RECONNECTION_MS), hasDevices)
    ? { durationMs, condition: "link down", label: `Link down for ${formatAge(durationMs)}` }
    : { durationMs, condition: "reconnecting", label: `Reconnecting, silent for ${formatAge(durationMs)}` };
}

/**
 * @param {number} count
 * @returns {Badge}
 */
export function describeBadQuality(count) {
  return { state: "fault", label: `${formatCount(count, "turbine")} with bad quality` };
}

/**
 * @param {SiteFacts} facts
 * @returns {Badge & {condition: SiteCondition}} The first condition that applies.
 */
export function classifySite({ current, last, ageMs, outageMs }) {
  if (!current) {
    const label = last && Number.isFinite(ageMs) ? `Unavailable for ${formatAge(ageMs)}` : "Unavailable";
    return { condition: "unavailable", state: "stale", label };
  }
  const { deviceCount, staleDeviceCount, badDeviceCount, lanes, links, reportAge, gatewayTotals } = current;
  if (deviceCount === 0 || deviceCount === current.unregisteredDeviceCount) {
    return { condition: "no turbines", state: "partial", label: deviceCount ? "Never connected" : "No turbines" };
  }
  const silence = reportAge && findLinkSilence(parseDuration(reportAge) + ageMs, Boolean(gatewayTotals), outageMs);
  if (silence) {
    // Without a downlink, high values still arrive.
    const state = staleDeviceCount === deviceCount ? "stale" : "partial";
    return { condition: silence.condition, state, label: silence.label };
  }
  if (staleDeviceCount === deviceCount) {
    return { condition: "stale", state: "stale", label: `All ${deviceCount} stale` };
  }
  if (staleDeviceCount > 0) {
    return { condition: "partly stale", state: "partial", label: `${staleDeviceCount} of ${deviceCount} stale` };
  }
  if (lanes.some(({ shed }) => shed > 0)) {
    return { condition: "partly stale", state: "partial", label: "Lanes shed" };
  }
  if (badDeviceCount > 0) {
    return { condition: "degraded", ...describeBadQuality(badDeviceCount) };
  }
  if (lanes.some(({ decimated }) => decimated > 0)) {
    return { condition: "degraded", state: "decimated", label: "Decimated" };
  }
  if (lanes.some(({ widened }) => widened > 0)) {
    return { condition: "degraded", state: "widened", label: "Widened" };
  }
  return listLinkProblems(links).length > 0
    ? { condition: "degraded", state: "fault", label: "Fresh, link problem" }
    : { condition: "fresh", state: "fresh", label: "Fresh" };
}

/**
 * @param {{condition: SiteCondition}} site
 * @returns {boolean} Whether no gateway reports.
 */
export function isLinkSilent({ condition }) {
  return condition === "link down" || condition === "reconnecting";
}

// The states and the bytes of a site's links.

import { parseDuration } from "../api/wire.js";
import { formatAge, joinParts } from "../base/format.js";

/** @import {Link} from "#messages" */
/** @import {Badge, State} from "./values.js" */

const BYTES_PER_MEGABYTE = 1e6;

/** @type {Record<string, [State, string]>} */
const STATES = {
  LINK_STATE_CONNECTING: ["partial", "connecting"],
  LINK_STATE_ACTIVE: ["fresh", "active"],
  LINK_STATE_ASSISTING: ["widened", "assisting"],
  LINK_STATE_STANDBY: ["fresh", "standby"],
  LINK_STATE_RECOVERING: ["partial", "recovering"],
  LINK_STATE_DOWN: ["fault", "down"],
  LINK_STATE_EXHAUSTED: ["fault", "exhausted"],
};

/**
 * @param {number} usedBytes
 * @param {number} budget 0 if there is none.
 * @param {string} period
 * @returns {string}
 */
function describeUsage(usedBytes, budget, period) {
  /** @type {(size: number) => string} */
  const formatSize = (size) => (size / BYTES_PER_MEGABYTE).toLocaleString("en", { maximumFractionDigits: 1 });
  return `${formatSize(usedBytes)}${budget > 0 ? ` of ${formatSize(budget)}` : ""} MB ${period}`;
}

/**
 * @param {Link} link
 * @param {boolean} isExpired Whether the report that has link is too old to describe the present.
 * @returns {Badge & {summary: string}} summary leaves out the bytes.
 */
export function describeLink(link, isExpired) {
  const [state, stateName] = (!isExpired && STATES[link.state]) || ["stale", "unknown"];
  const [dailyBudget, monthlyBudget] = [Number(link.dailyBudgetBytes), Number(link.monthlyBudgetBytes)];
  const remainingMs = link.exhaustedIn ? parseDuration(link.exhaustedIn) : undefined;
  const problems = joinParts([
    state !== "fault" && link.downGateways.length > 0 && `down for ${link.downGateways.join(", ")}`,
    remainingMs !== undefined && (remainingMs > 0 ? `runs out in ≈ ${formatAge(remainingMs)}` : "budget used up"),
    link.minDelayRefuted && "min_delay ignored",
  ]);
  const summary = joinParts([`${link.name} ${stateName}`, problems]);
  const label = joinParts([
    summary,
    dailyBudget > 0 && describeUsage(Number(link.dayBytes), dailyBudget, "today"),
    (monthlyBudget > 0 || dailyBudget === 0) && describeUsage(Number(link.monthBytes), monthlyBudget, "this month"),
  ]);
  return { state: problems && state !== "stale" ? "fault" : state, label, summary };
}

/**
 * @param {Link[]} links Those of a current status.
 * @returns {ReturnType<typeof describeLink>[]} Those that are neither active nor on standby, or have a problem.
 *   Faults are first.
 */
export function listLinkProblems(links) {
  return links
    .map((link) => describeLink(link, false))
    .filter(({ state }) => state !== "fresh")
    .sort((a, b) => Number(b.state === "fault") - Number(a.state === "fault"));
}

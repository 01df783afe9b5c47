// The state of an alarm, and what counts as active. The lists, Fleet, the bar and the Journal all take it from here.

import { describeEnum, parseTimestamp } from "../api/wire.js";
import { formatEnd, joinParts } from "../base/format.js";

/** @import {Alarm} from "#messages" */
/** @import {AlarmRow} from "./alarm_list.js" */
/** @import {Counts} from "./fleet_totals.js" */

/**
 * @param {Alarm} alarm
 * @returns {boolean}
 */
export function isSilenced({ state }) {
  return ["ALARM_STATE_SHELVED", "ALARM_STATE_SUPPRESSED", "ALARM_STATE_OUT_OF_SERVICE"].includes(state);
}

/**
 * @param {Alarm} alarm
 * @returns {string | undefined} A note, if the rule no longer has the condition that the raise met.
 */
export function findEditNote({ raiseCondition, condition }) {
  return raiseCondition && raiseCondition !== condition ? "rule edited" : undefined;
}

/**
 * @param {Alarm} alarm
 * @returns {boolean} If not, its raise is that of an earlier excursion.
 */
export function isStanding({ active, unacknowledged }) {
  return active || unacknowledged;
}

/**
 * @param {Partial<Counts> | undefined} counts
 * @returns {{count: number, criticalCount: number}} The active alarms. A silenced one is still active.
 */
export function countActiveAlarms(counts) {
  const { activeCount = 0, silencedActiveCount = 0, criticalActiveCount = 0, criticalSilencedCount = 0 } = counts ?? {};
  return { count: activeCount + silencedActiveCount, criticalCount: criticalActiveCount + criticalSilencedCount };
}

/**
 * @param {Alarm} alarm It is standing.
 * @returns {string} How it differs from an active, unacknowledged one, or empty.
 */
export function describeQualifier(alarm) {
  if (isSilenced(alarm)) {
    return describeEnum(alarm.state);
  }
  return !alarm.active ? "returned" : alarm.unacknowledged ? "" : "acknowledged";
}

/**
 * @param {Alarm} alarm
 * @returns {string} The state, and what it alone does not say.
 */
export function describeState(alarm) {
  const { state, active, unacknowledged, cause, shelvedUntil, outOfServiceUntil, late, chattering } = alarm;
  const name = describeEnum(state);
  const hidesFlags = ["undetermined", "shelved", "suppressed", "out of service"].includes(name);
  const until = { shelved: shelvedUntil, "out of service": outOfServiceUntil }[name];
  return joinParts([
    until ? `${name} until ${formatEnd(parseTimestamp(until))}` : name,
    cause !== "CAUSE_UNSPECIFIED" && describeEnum(cause),
    (hidesFlags || name === "acknowledged") && active && "active",
    hidesFlags && unacknowledged && "unacknowledged",
    late && isStanding(alarm) && "late",
    chattering && "chattering",
  ]);
}

/**
 * A rule's message states its condition as a fact, so it stands alone only while the alarm is active.
 * @param {AlarmRow} row
 * @returns {string}
 */
export function describeMessage({ alarm, endedMs, endReason = findEditNote(alarm) }) {
  const text = alarm.message || alarm.raiseCondition || alarm.condition;
  if (!isStanding(alarm)) {
    const state = describeEnum(alarm.state);
    return isSilenced(alarm) ? `Not active, ${state}` : joinParts(["Not raised", alarm.condition], ": ");
  }
  return alarm.active && endedMs === undefined ? text : `Ended${endReason ? ` (${endReason})` : ""}: ${text}`;
}

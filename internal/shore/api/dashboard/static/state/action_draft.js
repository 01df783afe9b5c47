import { describeError } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, toDuration } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { DAY_MS, formatCount, joinParts } from "../base/format.js";
import { isSilenced } from "./alarm_state.js";
import { notifyChange } from "./changes.js";

/** @import {Alarm, ListAlarmsResponse} from "#messages" */
/** @import {Action} from "./alarm_commands.js" */
/** @typedef {{rule: string, severity: string, alarms: Alarm[], isIncluded: boolean}} AlarmGroup */

export const DURATION_UNITS_MS = { minutes: 60_000, hours: 3_600_000, days: DAY_MS };
export const MAX_DURATION_MS = 30 * DAY_MS;
/** A confirmation this soon after the alarms appear is a repeated key or a double click. */
const MIN_READING_TIME_MS = 700;

/** @type {Partial<Record<Action, (alarm: Alarm) => boolean>>} Whether an action would change an alarm. */
const APPLIES_TO = {
  ACKNOWLEDGE: ({ unacknowledged }) => unacknowledged,
  SHELVE: (alarm) => !isSilenced(alarm),
  UNSHELVE: ({ shelvedUntil }) => shelvedUntil !== undefined,
};

/**
 * A command that the operator is about to confirm. Its alarms are fixed once it shows them, each with the raise that it
 * has then, so it covers nothing that is raised later.
 */
export class ActionDraft {
  /** @type {AlarmGroup[] | undefined} The most severe first. Undefined for a turbine, and until they are loaded. */
  groups;
  /** @type {{site: string, device: string} | undefined} */
  turbine;
  /** What the draft lacks, or why it has nothing. */
  problem = "";
  amount = "1";
  /** @type {keyof typeof DURATION_UNITS_MS} */
  unit = "hours";
  #shownMs = getNowMs();

  /**
   * @param {Action} action
   * @param {string} comment
   */
  constructor(action, comment) {
    this.action = action;
    this.comment = comment;
  }

  /**
   * @param {Alarm[]} alarms
   * @param {boolean} includesCritical Whether critical alarms are included until the operator chooses.
   * @returns {void}
   */
  setAlarms(alarms, includesCritical) {
    /** @type {Map<string, AlarmGroup>} */
    const groupByKey = new Map();
    for (const alarm of alarms.filter(APPLIES_TO[this.action] ?? (() => true))) {
      const [rule, severity] = [alarm.rule, describeEnum(alarm.severity)];
      const isIncluded = includesCritical || severity !== "critical";
      const group = groupByKey.get(`${severity} ${rule}`) ?? { rule, severity, alarms: [], isIncluded };
      group.alarms.push(alarm);
      groupByKey.set(`${severity} ${rule}`, group);
    }
    this.#shownMs = getNowMs();
    this.groups = [...groupByKey.values()].sort(
      (a, b) => SEVERITIES.indexOf(b.severity) - SEVERITIES.indexOf(a.severity) || b.alarms.length - a.alarms.length,
    );
  }

  /**
   * @param {Promise<ListAlarmsResponse>} matches All that a filter selects, also those beyond the list's limit.
   * @param {(alarm: Alarm) => boolean} canOperate
   * @returns {Promise<void>}
   */
  async loadAlarms(matches, canOperate) {
    try {
      const { alarms, totalCount, unavailableSites } = await matches;
      const operable = alarms.filter(canOperate);
      const omissions = [
        unavailableSites.length > 0 && `the unavailable ${unavailableSites.map(({ site }) => site).join(", ")}`,
        operable.length < alarms.length &&
          `${formatCount(alarms.length - operable.length, "alarm")} of read-only sites`,
        totalCount > alarms.length && `the ${totalCount - alarms.length} least urgent matches`,
      ];
      this.setAlarms(operable, this.action === "UNSHELVE");
      this.problem = omissions.some(Boolean) ? `Without ${joinParts(omissions, "; ")}.` : "";
    } catch (error) {
      this.problem = `Cannot list the alarms: ${describeError(error)}.`;
    }
    notifyChange();
  }

  /** @returns {Alarm[]} */
  listIncludedAlarms() {
    return this.groups?.flatMap(({ alarms, isIncluded }) => (isIncluded ? alarms : [])) ?? [];
  }

  /** @returns {boolean} */
  get hasDuration() {
    return this.action === "SHELVE" || this.action === "REMOVE_FROM_SERVICE";
  }

  /** @returns {number} NaN unless it is in the range that the twins accept. */
  get durationMs() {
    const durationMs = Number(this.amount.replace(",", ".")) * DURATION_UNITS_MS[this.unit];
    return durationMs >= 1000 && durationMs <= MAX_DURATION_MS ? durationMs : NaN;
  }

  /** @returns {string | undefined} As in the API. */
  get duration() {
    return this.hasDuration ? toDuration(this.durationMs) : undefined;
  }

  /** @returns {boolean} */
  get isSendable() {
    return this.findObstacle() === "" && getElapsedMs(this.#shownMs) >= MIN_READING_TIME_MS;
  }

  /** @returns {string} Why it cannot be sent, or empty. */
  findObstacle() {
    if (!this.turbine && this.listIncludedAlarms().length === 0) {
      return this.groups ? "No alarm is chosen." : "The alarms are not loaded.";
    }
    if (this.hasDuration && Number.isNaN(this.durationMs)) {
      return "The duration must be from 1 second to 30 days.";
    }
    return this.action === "REMOVE_FROM_SERVICE" && this.comment.trim() === "" ? "A comment is required." : "";
  }
}

// Sums over sites. Each says what it leaves out.

import { parseDuration } from "../api/wire.js";
import { isSilenced } from "./alarm_state.js";

/** @import {Alarm, AlarmCounts} from "#messages" */
/** @import {SiteRow} from "./fleet.js" */
/**
 * @typedef {Record<Exclude<keyof AlarmCounts, "activeSeverity">, number>} Counts
 *
 * @typedef {object} AlarmFacts
 * @property {number} criticalCount The critical alarms that are active or unacknowledged, silenced ones too.
 * @property {Alarm[]} critical Some of those, the unacknowledged ones first and the silenced ones last.
 * @property {string[]} unknownSites Their alarms are in the counts as they were last known.
 * @property {number} lastKnownCriticalCount The part of criticalCount that is of unknownSites.
 * @property {number} siteCount
 * @property {number} unruledCount The sites without rules, whose lack of alarms proves nothing.
 *
 * @typedef {Counts & AlarmFacts} AlarmTotals
 */

/** No alarm is in two of these counts. */
const CRITICAL_FIELDS = /** @type {const} */ ([
  "criticalActiveCount",
  "criticalSilencedCount",
  "criticalReturnedCount",
]);

/**
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => number | undefined} getTerm
 * @returns {number}
 */
export function sumTerms(items, getTerm) {
  return items.reduce((sum, item) => sum + (getTerm(item) ?? 0), 0);
}

/**
 * @param {SiteRow} row
 * @returns {Alarm[]} During an upgrade, the site's twin can be of a release without criticalAlarms.
 */
function listCriticalAlarms({ last }) {
  if (last?.criticalAlarms?.length) {
    return last.criticalAlarms;
  }
  return (last?.worstAlarms ?? []).filter(({ active, severity }) => active && severity === "SEVERITY_CRITICAL");
}

/**
 * @param {SiteRow[]} rows
 * @returns {AlarmTotals}
 */
export function sumAlarms(rows) {
  /** @type {(field: keyof Counts, selection?: SiteRow[]) => number} */
  const sumField = (field, selection = rows) => sumTerms(selection, ({ last }) => last?.alarmCounts?.[field]);
  const unknown = rows.filter(({ current }) => !current);
  /** @type {(selection: SiteRow[]) => number} */
  const countCritical = (selection) => sumTerms([...CRITICAL_FIELDS], (field) => sumField(field, selection));
  /** @type {(alarm: Alarm) => number} */
  const getRank = (alarm) => (isSilenced(alarm) ? 2 : Number(!alarm.unacknowledged));
  return {
    silencedCount: sumField("silencedCount"),
    activeCount: sumField("activeCount"),
    unacknowledgedCount: sumField("unacknowledgedCount"),
    undeterminedCount: sumField("undeterminedCount"),
    criticalActiveCount: sumField("criticalActiveCount"),
    criticalUnacknowledgedCount: sumField("criticalUnacknowledgedCount"),
    criticalReturnedCount: sumField("criticalReturnedCount"),
    silencedActiveCount: sumField("silencedActiveCount"),
    criticalSilencedCount: sumField("criticalSilencedCount"),
    criticalCount: countCritical(rows),
    critical: rows.flatMap(listCriticalAlarms).sort((a, b) => getRank(a) - getRank(b)),
    unknownSites: unknown.map(({ name }) => name),
    lastKnownCriticalCount: countCritical(unknown),
    siteCount: rows.length,
    unruledCount: rows.filter(({ current }) => current?.ruleCount === 0).length,
  };
}

/**
 * @param {SiteRow[]} rows
 * @returns {{watts?: {value: number, bound: number}, turbineCount: number, omittedTurbineCount: number,
 *   unavailableCount: number, maxAgeMs: number}} omittedTurbineCount has only turbines of sites that are available.
 */
export function sumPower(rows) {
  const terms = rows.flatMap(({ current: { power } = {}, ageMs }) =>
    power?.watts ? [{ ...power, value: Number(power.watts.value), bound: Number(power.watts.bound), ageMs }] : [],
  );
  const roundingError = terms.length * Number.EPSILON * sumTerms(terms, ({ value, bound }) => Math.abs(value) + bound);
  const [value, bound] = [sumTerms(terms, (term) => term.value), sumTerms(terms, (term) => term.bound)];
  const turbineCount = sumTerms(terms, ({ deviceCount }) => deviceCount);
  return {
    watts: terms.length > 0 ? { value, bound: bound + roundingError } : undefined,
    turbineCount,
    omittedTurbineCount: sumTerms(rows, ({ current }) => current?.deviceCount) - turbineCount,
    unavailableCount: rows.filter(({ current }) => !current).length,
    maxAgeMs: Math.max(0, ...terms.map(({ maxAge, ageMs }) => parseDuration(maxAge) + ageMs)),
  };
}

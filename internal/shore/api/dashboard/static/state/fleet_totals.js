// Sums over sites. Each says what it leaves out.

import { parseDuration } from "../api/wire.js";

/** @import {Alarm, AlarmCounts} from "#messages" */
/** @import {SiteRow} from "./fleet.js" */
/**
 * @typedef {Record<Exclude<keyof AlarmCounts, "activeSeverity">, number>} Counts
 *
 * @typedef {object} AlarmFacts
 * @property {Alarm[]} critical Some of the active critical alarms, the unacknowledged ones first.
 * @property {string[]} unknownSites Their alarms are in the counts as they were last known.
 * @property {number} lastKnownCriticalCount The part of criticalActiveCount that is of unknownSites.
 * @property {number} siteCount
 * @property {number} unruledCount The sites without rules, whose lack of alarms proves nothing.
 *
 * @typedef {Counts & AlarmFacts} AlarmTotals
 */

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
 * @param {SiteRow[]} rows
 * @returns {AlarmTotals}
 */
export function sumAlarms(rows) {
  /** @type {(field: keyof Counts, selection?: SiteRow[]) => number} */
  const sumField = (field, selection = rows) => sumTerms(selection, ({ last }) => last?.alarmCounts?.[field]);
  const unknown = rows.filter(({ current }) => !current);
  const critical = rows
    .flatMap(({ last }) => last?.worstAlarms ?? [])
    .filter(({ active, severity }) => active && severity === "SEVERITY_CRITICAL");
  return {
    silencedCount: sumField("silencedCount"),
    activeCount: sumField("activeCount"),
    unacknowledgedCount: sumField("unacknowledgedCount"),
    undeterminedCount: sumField("undeterminedCount"),
    criticalActiveCount: sumField("criticalActiveCount"),
    criticalUnacknowledgedCount: sumField("criticalUnacknowledgedCount"),
    critical: critical.sort((a, b) => Number(b.unacknowledged) - Number(a.unacknowledged)),
    unknownSites: unknown.map(({ name }) => name),
    lastKnownCriticalCount: sumField("criticalActiveCount", unknown),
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

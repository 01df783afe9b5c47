// Every number that is shown is rounded in the safe direction: an interval outward, an age upward.

import { parseDuration } from "../api/wire.js";

export const DAY_MS = 86_400_000;
const COUNT_FORMAT = new Intl.NumberFormat("en");
const BOUND_DIGIT_COUNT = 2;
const MAX_VALUE_DIGIT_COUNT = 15;
/** Every finite float64 is a multiple of 2^-1074. */
const FLOAT_DENOMINATOR = 1n << 1074n;

/**
 * @param {number} number Finite.
 * @returns {bigint} Exactly abs(number) * FLOAT_DENOMINATOR.
 */
function toNumerator(number) {
  const bits = new BigUint64Array(Float64Array.of(Math.abs(number)).buffer)[0];
  const exponent = bits >> 52n;
  const fraction = BigInt.asUintN(52, bits);
  return exponent === 0n ? fraction : (fraction | (1n << 52n)) << (exponent - 1n);
}

/**
 * @param {bigint} significand Not negative.
 * @param {number} exponent
 * @returns {string} Exactly significand * 10^exponent.
 */
function formatDecimal(significand, exponent) {
  const digits = String(significand);
  const leadingExponent = exponent + digits.length - 1;
  if (leadingExponent < -9 || exponent > 6) {
    return `${digits[0]}.${digits.slice(1) || "0"}e${leadingExponent}`;
  }
  if (exponent >= 0) {
    return String(significand * 10n ** BigInt(exponent));
  }
  const padded = digits.padStart(1 - exponent, "0");
  return `${padded.slice(0, exponent)}.${padded.slice(exponent)}`;
}

/**
 * Rounds value to the bound's precision and adds the rounding error to the bound, in exact
 * arithmetic, so that the interval that is shown contains value ± bound.
 * @param {number} value
 * @param {number} bound
 * @param {number} [shift] Multiplies both by 10^shift, for a change of unit.
 * @returns {{value: string, bound: string}}
 */
export function formatInterval(value, bound, shift = 0) {
  if (!Number.isFinite(value) || !Number.isFinite(bound)) {
    return { value: "0", bound: "∞" };
  }
  /** @type {(number: number, digitCount: number) => number} */
  const getLastDigitExponent = (number, digitCount) => Math.floor(Math.log10(Math.abs(number))) + 1 - digitCount;
  const finestExponent = Math.max(
    getLastDigitExponent(bound, BOUND_DIGIT_COUNT),
    getLastDigitExponent(value, MAX_VALUE_DIGIT_COUNT),
  );
  const exponent = Number.isFinite(finestExponent) ? finestExponent : 0;
  const scale = 10n ** BigInt(Math.max(-exponent, 0));
  const step = FLOAT_DENOMINATOR * 10n ** BigInt(Math.max(exponent, 0));
  const magnitude = toNumerator(value) * scale;
  const valueSteps = (magnitude + step / 2n) / step;
  const error = valueSteps * step - magnitude;
  const boundSteps = (toNumerator(bound) * scale + (error < 0n ? -error : error) + step - 1n) / step;
  return {
    value: (value < 0 && valueSteps > 0n ? "-" : "") + formatDecimal(valueSteps, exponent + shift),
    bound: formatDecimal(boundSteps, exponent + shift),
  };
}

/**
 * @param {{value?: number, intValue?: string, bound: number}} reading
 * @returns {{value: string, bound: string}} An exact value keeps all of its digits.
 */
export function formatReading({ value, intValue, bound }) {
  if (value === undefined || bound === 0) {
    return { value: intValue ?? String(value ?? "—"), bound: (intValue ?? value) === undefined ? "" : "exact" };
  }
  const interval = formatInterval(value, bound);
  return { value: interval.value, bound: `± ${interval.bound}` };
}

/**
 * @param {{timeResolution?: string, timeEstimated?: boolean}} data
 * @returns {string} The bound of its time, as in " ± 50 ms", or empty if the time is exact.
 */
export function formatTimeBound({ timeResolution, timeEstimated }) {
  return timeEstimated ? " (estimated)" : timeResolution ? ` ± ${parseDuration(timeResolution)} ms` : "";
}

/**
 * @param {number} ageMs
 * @returns {string}
 */
export function formatAge(ageMs) {
  // An age of decades means that shore has not measured it since all its nodes started.
  if (ageMs >= 30 * 365 * DAY_MS) {
    return "unknown";
  }
  if (ageMs < 100_000) {
    return `${(Math.ceil(ageMs / 100) / 10).toFixed(1)} s`;
  }
  return ageMs < 6_000_000 ? `${Math.ceil(ageMs / 60_000)} min` : `${(Math.ceil(ageMs / 360_000) / 10).toFixed(1)} h`;
}

/**
 * @param {number} timeMs
 * @returns {string} The date and time in UTC, as in 2027-01-07 12:00:00.
 */
export function formatTime(timeMs) {
  return new Date(timeMs).toISOString().slice(0, 19).replace("T", " ");
}

/**
 * @param {number} timeMs
 * @returns {string} As formatTime, without the date.
 */
export function formatTimeOfDay(timeMs) {
  return formatTime(timeMs).slice(-"00:00:00".length);
}

/**
 * @param {number} timeMs
 * @returns {string} As formatTime, without the year and the seconds.
 */
export function formatMinute(timeMs) {
  return formatTime(timeMs).slice("2027-".length, -":00".length);
}

/**
 * @param {number} endMs
 * @returns {string} As formatMinute, rounded up, so that it is not in the past before endMs.
 */
export function formatEnd(endMs) {
  return formatMinute(Math.ceil(endMs / 60_000) * 60_000);
}

/**
 * @param {number} timeMs
 * @returns {string} As formatTime, with one to three decimals of the second.
 */
export function formatSampleTime(timeMs) {
  return new Date(timeMs)
    .toISOString()
    .replace("T", " ")
    .replace(/0{0,2}Z$/, "");
}

/**
 * @param {string} text A time in UTC. Without a year, or without a date, it is the last such time up to nowMs.
 * @param {number} nowMs
 * @returns {number} NaN if text is no such time.
 */
export function parseTime(text, nowMs) {
  const pattern = /^(?:(\d{4}-)?(\d\d-\d\d)[ T]+)?(\d\d?):(\d\d)(:\d\d(?:\.\d+)?)? ?(?:Z|UTC)?$/i;
  const [, year, day, hour = "", minute, second = ""] = pattern.exec(text.trim()) ?? [];
  const years = year ? [year] : [0, 1].map((count) => `${new Date(nowMs).getUTCFullYear() - count}-`);
  const recentDates = [nowMs, nowMs - DAY_MS].map((dayMs) => formatTime(dayMs).slice(0, 10));
  for (const date of day ? years.map((prefix) => prefix + day) : recentDates) {
    const timeMs = minute ? Date.parse(`${date}T${hour.padStart(2, "0")}:${minute}${second}Z`) : NaN;
    // Date.parse turns 30 February into a day of March.
    if (timeMs >= 0 && timeMs <= nowMs && formatTime(timeMs).startsWith(date)) {
      return timeMs;
    }
  }
  return NaN;
}

/**
 * @param {number} ageMs
 * @returns {string} At most three characters, for a tile.
 */
export function formatShortAge(ageMs) {
  for (const [unit, unitMs] of Object.entries({ s: 1000, m: 60_000, h: 3_600_000, d: DAY_MS })) {
    if (ageMs <= 99 * unitMs) {
      return `${Math.ceil(ageMs / unitMs)}${unit}`;
    }
  }
  return "?";
}

/**
 * @param {number | string} count
 * @returns {string} With thousands separators.
 */
export function formatNumber(count) {
  return COUNT_FORMAT.format(Number(count));
}

/**
 * @param {number} matchCount
 * @param {number} count
 * @param {string} noun Singular.
 * @returns {string}
 */
export function formatMatchCount(matchCount, count, noun) {
  return (matchCount < count ? `${formatNumber(matchCount)} of ` : "") + formatCount(count, noun);
}

/**
 * @param {number} count
 * @param {string} noun Singular.
 * @returns {string}
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {unknown[]} parts
 * @param {string} [separator]
 * @returns {string} The parts that are truthy.
 */
export function joinParts(parts, separator = " · ") {
  return parts.filter(Boolean).join(separator);
}

/**
 * @param {string[]} names
 * @param {number} maxCount
 * @returns {string} The first maxCount of names, and the number of the others.
 */
export function formatNames(names, maxCount) {
  const otherCount = names.length - maxCount;
  return names.slice(0, maxCount).join(", ") + (otherCount > 0 ? ` and ${formatNumber(otherCount)} more` : "");
}

/**
 * @param {{value: number | string, bound: number | string}} watts
 * @returns {{value: string, bound: string, unit: string}} In MW, or in kW below 1 MW.
 */
export function formatPower({ value, bound }) {
  const isSmall = Math.abs(Number(value)) < 1e6;
  return { ...formatInterval(Number(value), Number(bound), isSmall ? -3 : -6), unit: isSmall ? "kW" : "MW" };
}

// The texts beside the chart: the value under the cursor, and the comparison with the true readings.

import { describeEnum, parseDuration, parseTimestamp } from "../api/wire.js";
import { formatCount, formatReading, formatSampleTime, formatTime, formatTimeBound } from "../base/format.js";
import { CHANGED_CHANNEL_STATUS } from "./series.js";
import { findStateName } from "./turbine_details.js";

/** @import {Estimate} from "#messages" */
/** @import {HistoryWindow, Point, Reading, Series} from "./series.js" */

/** A mean is shown no finer than this share of its window's range. An exact channel's would have 15 digits. */
const MEAN_RESOLUTION = 1e-3;

/**
 * @param {Series} series
 * @returns {string} How many of the samples contain a true reading from within their time resolution.
 */
export function describeTruth({ points, truth }) {
  let start = 0;
  const results = points.flatMap(({ timeMs, value, reading }) => {
    if (!reading || value === null) {
      return [];
    }
    const resolutionMs = parseDuration(reading.timeResolution);
    while (truth[start]?.timeMs < timeMs - resolutionMs) {
      start++;
    }
    const errors = [];
    for (let index = start; truth[index]?.timeMs <= timeMs + resolutionMs; index++) {
      errors.push(Math.abs((truth[index].value ?? Infinity) - value));
    }
    // At the ends of the range, the sample's own reading can be one that was not loaded.
    const isCovered = truth[0]?.timeMs <= timeMs - resolutionMs && timeMs + resolutionMs <= (truth.at(-1)?.timeMs ?? 0);
    return isCovered && errors.some(Number.isFinite) ? [Math.min(...errors) <= reading.bound] : [];
  });
  if (results.length === 0) {
    return "True reading";
  }
  const insideCount = results.filter(Boolean).length;
  const share = insideCount === results.length ? "all" : `${insideCount} of`;
  return `True reading: ${share} ${formatCount(results.length, "sample")} in the band`;
}

/**
 * @param {Series | undefined} series
 * @returns {string} What the line and the band show.
 */
export function describeBand(series) {
  const statistics = series?.isInteger ? "Range" : "Mean and range";
  return series?.windowMs ? `${statistics} per ${formatCount(series.windowMs / 1000, "second")}` : "Value ± bound";
}

/**
 * @param {Estimate} estimate
 * @param {number} [minBound]
 * @returns {string}
 */
function describeEstimate(estimate, minBound = 0) {
  const { value, bound } = formatReading({
    value: Number(estimate.value),
    bound: Math.max(Number(estimate.bound), minBound),
  });
  return bound === "exact" ? value : `${value} ${bound}`;
}

/**
 * @param {string | undefined} states As in Series.
 * @param {string} code
 * @returns {string | undefined} The code's name with its number, if it has one.
 */
function describeNamedState(states, code) {
  const name = states ? findStateName(states, { intValue: code }) : code;
  return name === code ? undefined : `${name} (${code})`;
}

/**
 * @param {HistoryWindow} window
 * @param {Series} series
 * @param {string} unit
 * @returns {string}
 */
function describeWindow({ mean, minimum, maximum, meanStatus }, { isInteger, states }, unit) {
  const extremes = minimum && maximum ? `, min ${describeEstimate(minimum)}, max ${describeEstimate(maximum)}` : "";
  if (meanStatus === "MEAN_STATUS_CODE") {
    const codes = [...new Set([String(minimum?.value), String(maximum?.value)])];
    return codes.map((code) => describeNamedState(states, code) ?? `code ${code}`).join(" to ");
  }
  if (!mean) {
    const reason = meanStatus === CHANGED_CHANNEL_STATUS ? meanStatus : "the values fit in no half circle";
    return `no mean: ${reason}${extremes} ${unit}`;
  }
  const [low, high] = [Number((minimum ?? mean).value), Number((maximum ?? mean).value)];
  if (isInteger && Number((maximum ?? mean).bound) === 0) {
    return `${low === high ? low : `${low} to ${high}`} ${unit}`;
  }
  const isCircular = meanStatus === "MEAN_STATUS_CIRCULAR";
  const range = Math.max(high, Number(mean.value)) - Math.min(low, Number(mean.value));
  const minBound = range * MEAN_RESOLUTION * (isCircular ? MEAN_RESOLUTION : 1);
  return `${isCircular ? "circular " : ""}mean ${describeEstimate(mean, minBound)}${extremes} ${unit}`;
}

/**
 * @param {Point} point A point with a reading.
 * @param {string} unit
 * @param {string | undefined} states As in Series.
 * @returns {string}
 */
function describeSample(point, unit, states) {
  const reading = /** @type {Reading} */ (point.reading);
  const { value, bound } = formatReading(reading);
  const { quality, held, disputedValue } = reading;
  const stored = disputedValue === undefined ? "" : `, stored as ${disputedValue} ${unit}`;
  const number = (reading.bound === 0 && describeNamedState(states, value)) || `${value} ${bound} ${unit}`;
  const text = point.value === null ? describeEnum(quality) + stored : `${number}${held ? " (held)" : ""}`;
  return `${formatSampleTime(point.timeMs)}${formatTimeBound(reading)}  ${text}`;
}

/**
 * @param {Series} series
 * @param {number} timeMs
 * @param {string} unit
 * @returns {string}
 */
export function describePoint(series, timeMs, unit) {
  const { points, gaps, windowMs, states } = series;
  const gap = gaps.find(({ fromMs, toMs }) => fromMs <= timeMs && timeMs < toMs);
  const point = points.findLast((point) => point.timeMs <= timeMs);
  if (point?.window) {
    const text = describeWindow(point.window, series, unit).trim();
    const [fromMs, toMs] = [parseTimestamp(point.window.from), parseTimestamp(point.window.to)];
    const length = toMs - fromMs < windowMs ? ` (only ${formatCount((toMs - fromMs) / 1000, "second")})` : "";
    const time = formatTime(fromMs) + formatTimeBound(point.window) + length;
    return `${time}  ${text}${gap ? `, ${gap.label}` : ""}`;
  }
  // Pending gaps leave each sample of a decimated lane a single millisecond, which no pointer can hit.
  const before = gap?.label === "pending" && points.find(({ timeMs, reading }) => reading && timeMs === gap.fromMs - 1);
  if (before) {
    return `${describeSample(before, unit, states)}, then pending`;
  }
  if (!point?.reading || (gap && point.reading.disputedValue === undefined)) {
    return `${formatTime(timeMs)}  ${gap?.label ?? "no data"}`;
  }
  return describeSample(point, unit, states);
}

/**
 * @param {Series} series
 * @param {string} unit
 * @returns {string} The last sample or window in the range of series, with its time.
 */
export function describeLastPoint(series, unit) {
  const point = series.points.findLast(({ timeMs, reading, window }) => timeMs <= series.toMs && (reading ?? window));
  return describePoint(series, point?.timeMs ?? series.toMs - 1, unit);
}

/**
 * @param {Series} series
 * @returns {boolean}
 */
export function hasHeldSamples({ points }) {
  return points.some(({ reading }) => reading?.held);
}

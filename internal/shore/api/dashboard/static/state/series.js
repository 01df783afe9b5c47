// Loads the chart's data: every sample of a short range, or window statistics of a long one.

import { describeEnum, parseDuration, parseTimestamp, toDuration, toTimestamp } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";

/** @import {Estimate, Gap, Sample, Series as SampleSeries, Value, Window, WindowSeries} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Demo} from "./demo.js" */

/**
 * @typedef {Sample & {timeResolution?: string}} Reading
 * @typedef {Omit<Window, "meanStatus"> & {meanStatus: string, timeResolution?: string}} HistoryWindow
 * @typedef {Omit<Gap, "reason"> & {reason: string}} LabelledGap
 */

/**
 * @typedef {object} Point
 * @property {number} timeMs
 * @property {number | null} value Null interrupts the line and the band.
 * @property {number | null} low
 * @property {number | null} high
 * @property {Reading} [reading] The sample.
 * @property {HistoryWindow} [window] The window, if the points are not samples.
 *
 * @typedef {{fromMs: number, toMs: number, label: string}} Span A range in which data is missing.
 *
 * @typedef {object} Series
 * @property {Point[]} points
 * @property {Span[]} gaps
 * @property {{timeMs: number, value: number | null}[]} truth The true readings, in the demo.
 * @property {number} fromMs The start of the range that was loaded.
 * @property {number} toMs Its end.
 * @property {number} [transitFromMs] Samples from before this time are no longer in transit.
 * @property {number} windowMs 0 if the points are samples. The windows at the ends of the range can be shorter.
 * @property {boolean} isInteger Integers are states or counts, so no value between two of them is shown.
 * @property {string} [states] The names of its numbers, as in ChannelDefinition.
 *
 * @typedef {{name: string, unit: string, color: string, series: Series}} Trace One stream of the trend.
 */

const SECOND_MS = 1000;
const MINUTE_MS = 60 * SECOND_MS;
const MAX_SAMPLE_RANGE_MS = 10 * MINUTE_MS;
const WINDOW_COUNT = 360;
/** The twin stores statistics of this length. Other lengths make it decode the whole range. */
const ROLLUP_MS = 10 * MINUTE_MS;
/** The lengths of the windows that fill the ends of a range, where a whole one would reach beyond it. */
const EDGE_WINDOW_LENGTHS_MS = [ROLLUP_MS, 20 * SECOND_MS, SECOND_MS];
const MAX_DECODED_RANGE_MS = 120 * MINUTE_MS;
/** Backfill fills gaps and narrows bounds, so the whole range is read again this often. */
const SAMPLE_RELOAD_MS = 5000;
const WINDOW_RELOAD_MS = 30_000;
/** The next sample leaves no gap within this many of the channel's intervals, which staleAfter exceeds. */
const MAX_SAMPLE_SPACING = 1.5;
const OTHER_UNIT_LABEL = "other unit";
const NO_DATA_LABEL = "no data";
export const UNRECEIVED_LABEL = "not received yet";
/** The meanStatus of a window that has readings of several series. */
export const CHANGED_CHANNEL_STATUS = "the channel was changed";
const BAD_SAMPLES_LABEL = "bad samples";
/** The most samples that are read to learn why a range's windows have no number. */
const MAX_EXPLAINED_SAMPLE_COUNT = 20_000;
/** A missing sample counts as in transit for this long, or until its stream is stale. */
const MAX_TRANSIT_MS = 10_000;
/** History ends at the twin's present, which can be this much before the page's. */
const MAX_CLOCK_LEAD_MS = 2000;

/**
 * @param {number} timeMs
 * @returns {Point}
 */
function createBreak(timeMs) {
  return { timeMs, value: null, low: null, high: null };
}

/**
 * @param {Span[]} spans In ascending order.
 * @returns {Span[]} The spans, with those joined that have one label and at most one sample between them.
 */
export function joinSpans(spans) {
  /** @type {Span[]} */
  const joined = [];
  for (const span of spans) {
    const previous = joined.at(-1);
    if (previous?.label === span.label && previous.toMs + 1 >= span.fromMs) {
      previous.toMs = Math.max(previous.toMs, span.toMs);
    } else {
      joined.push({ ...span });
    }
  }
  return joined;
}

/**
 * @param {Span[]} spans
 * @param {{fromMs: number, toMs: number}} range
 * @returns {Span[]} Their parts within range.
 */
export function clipSpans(spans, { fromMs, toMs }) {
  return spans
    .map((span) => ({ ...span, fromMs: Math.max(span.fromMs, fromMs), toMs: Math.min(span.toMs, toMs) }))
    .filter((span) => span.fromMs < span.toMs);
}

/**
 * @param {Point[]} points
 * @returns {Span[]} The time of each run of good samples that repeat an earlier measurement, up to the next point.
 */
export function listHeldSpans(points) {
  return joinSpans(
    points.flatMap(({ timeMs, value, reading }, index) =>
      reading?.held && value !== null
        ? [{ fromMs: timeMs, toMs: points[index + 1]?.timeMs ?? timeMs + 1, label: "held" }]
        : [],
    ),
  );
}

/**
 * @param {Reading[]} samples
 * @param {LabelledGap[]} gaps
 * @param {number} [endMs] The end of the range that was read.
 * @returns {Pick<Series, "points" | "gaps">}
 */
export function convertSamples(samples, gaps, endMs) {
  const spans = gaps.map(({ from, to, reason, uncertain }) => ({
    fromMs: parseTimestamp(from),
    toMs: parseTimestamp(to),
    label: describeEnum(reason) + (uncertain ? " (uncertain)" : ""),
  }));
  const points = spans.map(({ fromMs, toMs }) => createBreak((fromMs + toMs) / 2));
  const gapStartsMs = spans.map(({ fromMs }) => fromMs).sort((a, b) => a - b);
  let gapIndex = 0;
  samples.forEach((reading, index) => {
    const timeMs = parseTimestamp(reading.time);
    const value = Number(reading.value ?? reading.intValue);
    if (reading.quality === "QUALITY_GOOD") {
      points.push({ timeMs, value, low: value - reading.bound, high: value + reading.bound, reading });
      return;
    }
    points.push({ ...createBreak(timeMs), reading });
    while (gapStartsMs[gapIndex] < timeMs) {
      gapIndex++;
    }
    const nextMs = index + 1 < samples.length ? parseTimestamp(samples[index + 1].time) : (endMs ?? timeMs);
    const toMs = Math.min(nextMs, gapStartsMs[gapIndex] ?? Infinity);
    spans.push({ fromMs: timeMs, toMs, label: describeEnum(reading.quality) });
  });
  return { points: points.sort((a, b) => a.timeMs - b.timeMs), gaps: spans.sort((a, b) => a.fromMs - b.fromMs) };
}

/**
 * Samples in another unit cannot share the axis, so their time is marked instead.
 * @param {SampleSeries[]} parts
 * @param {string} unit
 * @param {number} [endMs] The end of the range that was read.
 * @returns {Pick<Series, "points" | "gaps">}
 */
export function convertSampleSeries(parts, unit, endMs) {
  const gaps = parts.flatMap((part) => {
    const [first, last] = [part.samples[0], part.samples.at(-1)];
    if (part.unit === unit || !last) {
      return part.gaps;
    }
    const to = toTimestamp(parseTimestamp(last.time) + 1);
    const outside = part.gaps.filter(
      ({ from }) => parseTimestamp(from) < parseTimestamp(first.time) || parseTimestamp(from) >= parseTimestamp(to),
    );
    return [...outside, { from: first.time, to, reason: OTHER_UNIT_LABEL }];
  });
  return convertSamples(
    parts
      .filter((part) => part.unit === unit)
      .flatMap(({ samples, timeResolution }) => samples.map((sample) => ({ ...sample, timeResolution }))),
    gaps,
    endMs,
  );
}

/**
 * @param {HistoryWindow} window
 * @returns {{low: number, high: number} | undefined} A range with every reading of the window, or
 *   with the earlier one that holds in a window without any.
 */
function getBand({ mean, minimum = mean, maximum = mean }) {
  /** @type {(estimate: Estimate, sign: number) => number} */
  const getEdge = ({ value, bound }, sign) => Number(value) + sign * Number(bound);
  return minimum && maximum && { low: getEdge(minimum, -1), high: getEdge(maximum, 1) };
}

/**
 * @param {HistoryWindow[]} parts One window in each series of a stream.
 * @returns {HistoryWindow | undefined} The window of all their readings. Several means do not state their weights, so
 *   it then has none.
 */
function mergeWindows(parts) {
  const [first, ...others] = parts.filter(getBand);
  /** @type {(estimates: (Estimate | undefined)[], select: (...values: number[]) => number) => Estimate} */
  const mergeExtremes = (estimates, select) => ({
    value: select(...estimates.map((estimate) => Number(estimate?.value))),
    bound: Math.max(...estimates.map((estimate) => Number(estimate?.bound))),
  });
  /** @type {(window: HistoryWindow) => number} */
  const getResolutionMs = ({ timeResolution }) => parseDuration(timeResolution);
  const merged = others.reduce(
    (a, b) => ({
      ...(getResolutionMs(a) > getResolutionMs(b) ? a : b),
      mean: undefined,
      meanStatus: CHANGED_CHANNEL_STATUS,
      minimum: mergeExtremes([a.minimum, b.minimum], Math.min),
      maximum: mergeExtremes([a.maximum, b.maximum], Math.max),
      timeEstimated: a.timeEstimated ?? b.timeEstimated,
    }),
    first,
  );
  const completeness = Number(parts.reduce((sum, part) => sum + part.completeness, 0).toPrecision(15));
  const badCount = String(parts.reduce((sum, part) => sum + Number(part.badCount), 0));
  return parts.length > 1 && merged ? { ...merged, completeness: Math.min(completeness, 1), badCount } : merged;
}

/**
 * Each window is a flat step whose band contains every reading in it.
 * @param {WindowSeries[]} allSeries One for each unit and kind that the stream had.
 * @param {string} unit
 * @returns {Pick<Series, "points" | "gaps" | "isInteger">}
 */
export function convertWindows(allSeries, unit) {
  const matching = allSeries.filter((series) => series.unit === unit);
  /** @type {Pick<Series, "points" | "gaps" | "isInteger">} */
  const result = { points: [], gaps: [], isInteger: matching.every(({ kind }) => kind !== "KIND_FLOAT") };
  allSeries[0]?.windows.forEach(({ from, to }, index) => {
    const [fromMs, toMs] = [parseTimestamp(from), parseTimestamp(to)];
    const window = mergeWindows(matching.map(({ windows, timeResolution }) => ({ ...windows[index], timeResolution })));
    const band = window && getBand(window);
    if (!window || !band) {
      const hasOtherUnit = allSeries.some(({ windows }) => getBand(windows[index]));
      result.points.push(createBreak(fromMs));
      const isCovered = allSeries.some(({ windows }) => windows[index].completeness > 0);
      const label = hasOtherUnit ? OTHER_UNIT_LABEL : isCovered ? BAD_SAMPLES_LABEL : NO_DATA_LABEL;
      result.gaps.push({ fromMs, toMs, label });
      return;
    }
    const mean = window.mean ? Number(window.mean.value) : null;
    const step = { ...band, value: result.isInteger ? null : mean, window };
    result.points.push({ timeMs: fromMs, ...step }, { timeMs: toMs - 0.5, ...step });
    if (window.completeness < 1 || window.badCount !== "0") {
      result.gaps.push({ fromMs, toMs, label: window.completeness < 1 ? "incomplete" : `some ${BAD_SAMPLES_LABEL}` });
    }
  });
  return result;
}

/**
 * @param {Point[]} points
 * @param {number} fromMs
 * @param {number} toMs
 * @returns {Point[]} The points in the range and the nearest one on each side, to which the line leads.
 */
export function trimPoints(points, fromMs, toMs) {
  const start = points.findLastIndex(({ timeMs }) => timeMs < fromMs);
  const end = points.findIndex(({ timeMs }) => timeMs > toMs);
  return points.slice(Math.max(start, 0), end < 0 ? undefined : end + 1);
}

/**
 * Windows start at multiples of their length, so a range of long ones needs shorter ones at its ends.
 * @param {number} fromMs
 * @param {number} toMs
 * @param {number[]} lengthsMs In descending order. The last divides fromMs and toMs.
 * @returns {{fromMs: number, toMs: number, lengthMs: number}[]} Consecutive parts of whole windows.
 */
export function splitRange(fromMs, toMs, [lengthMs, ...shorterMs]) {
  if (fromMs >= toMs) {
    return [];
  }
  const [startMs, endMs] = [Math.ceil(fromMs / lengthMs) * lengthMs, Math.floor(toMs / lengthMs) * lengthMs];
  if (startMs >= endMs) {
    return splitRange(fromMs, toMs, shorterMs);
  }
  const middle = { fromMs: startMs, toMs: endMs, lengthMs };
  return [...splitRange(fromMs, startMs, shorterMs), middle, ...splitRange(endMs, toMs, shorterMs)];
}

/** Follows one stream over a range of one length, whose end only advances. */
export class SeriesLoader {
  /** @type {Series | undefined} */
  #series;
  #reloadedMs = -Infinity;
  /** @type {string | undefined} As in Series. Undefined until it is known. */
  #states;
  /** The cluster time of the last load. */
  #nowMs = Infinity;

  /**
   * @param {NodePool} pool
   * @param {Demo | undefined} demo
   * @param {Value} value Any recent value of the stream.
   * @param {number} lengthMs
   */
  constructor(pool, demo, { stream, unit, staleAfter }, lengthMs) {
    this.marginMs = Math.ceil(MAX_SAMPLE_SPACING * parseDuration(staleAfter));
    this.transitMs = Math.min(parseDuration(staleAfter), MAX_TRANSIT_MS);
    this.unit = unit;
    this.pool = pool;
    this.demo = demo;
    this.stream = stream;
    this.lengthMs = lengthMs;
  }

  /**
   * @param {{toMs: number, nowMs: number}} range
   * @returns {Promise<Series>}
   */
  async load(range) {
    this.#nowMs = range.nowMs;
    const toMs = Math.round(range.toMs);
    const fromMs = toMs - this.lengthMs;
    const hasSamples = this.lengthMs <= MAX_SAMPLE_RANGE_MS;
    // A range between two samples of a slow channel has its line only from the samples around it.
    const margins = { fromMs: fromMs - this.marginMs, toMs: Math.min(toMs + this.marginMs, Math.round(range.nowMs)) };
    if (!this.#series || getElapsedMs(this.#reloadedMs) > (hasSamples ? SAMPLE_RELOAD_MS : WINDOW_RELOAD_MS)) {
      this.#series = await (hasSamples ? this.#loadSamples(fromMs, toMs, margins) : this.#loadWindows(fromMs, toMs));
      this.#reloadedMs = getNowMs();
    } else if (hasSamples && toMs > this.#series.toMs) {
      // Starting at the newest sample lets the twin decide whether a gap follows it.
      const tailMs = this.#series.points.findLast(({ reading }) => reading)?.timeMs ?? margins.fromMs;
      this.#series = await this.#loadSamples(fromMs, toMs, { ...margins, fromMs: tailMs });
      // A dispute changes samples from before the tail.
      if (this.#series.points.some(({ timeMs, reading }) => timeMs > tailMs && reading?.disputedSince)) {
        this.#series = await this.#loadSamples(fromMs, toMs, margins);
      }
    }
    this.#series.states = this.#states ??= await this.#loadStates();
    this.#series.transitFromMs ??= range.nowMs - this.transitMs;
    return this.#series;
  }

  /** @returns {Promise<string>} Empty also after a failure, because the numbers are right without their names. */
  async #loadStates() {
    const reply = await this.pool.call("ListStreams", { streams: [this.stream] }).catch(() => undefined);
    return reply?.devices[0]?.channels.find(({ unit }) => unit === this.unit)?.states ?? "";
  }

  /**
   * History has the reason "no data" also for a time after the stream's newest sample, whose readings can still arrive.
   * @param {Pick<Series, "points" | "gaps">} history
   * @returns {Promise<Span[]>} Its gaps.
   */
  async #markUnreceived({ points, gaps }) {
    const last = gaps.at(-1);
    if (last?.label !== NO_DATA_LABEL || points.some(({ timeMs }) => timeMs >= last.toMs)) {
      return gaps;
    }
    const isAfterNewest =
      last.toMs >= this.#nowMs - MAX_CLOCK_LEAD_MS ||
      parseTimestamp((await this.pool.getValues([this.stream], true)).values[0]?.asOf) <= last.fromMs;
    return isAfterNewest ? gaps.with(-1, { ...last, label: UNRECEIVED_LABEL }) : gaps;
  }

  /**
   * @param {number} fromMs
   * @param {number} toMs
   * @returns {Promise<Pick<Series, "points" | "gaps">>}
   */
  async #readHistory(fromMs, toMs) {
    const pages = [];
    const request = { streams: [this.stream], from: toTimestamp(fromMs), to: toTimestamp(toMs), pageToken: "" };
    do {
      const reply = await this.pool.callHistory("GetHistory", request);
      pages.push(...reply.series);
      request.pageToken = reply.nextPageToken;
    } while (request.pageToken !== "");
    const history = convertSampleSeries(pages, this.unit, toMs);
    return { ...history, gaps: await this.#markUnreceived(history) };
  }

  /**
   * @param {number} fromMs
   * @param {number} toMs
   * @param {{fromMs: number, toMs: number}} requested The points before it are kept.
   * @returns {Promise<Series>}
   */
  async #loadSamples(fromMs, toMs, { fromMs: tailMs, toMs: endMs }) {
    const tail = await this.#readHistory(tailMs, Math.max(endMs, toMs));
    const { points = [], gaps = [], truth = [] } = this.#series ?? {};
    // True readings never change. Without the demo's reply, the chart still shows the twin's data.
    const newTruth = await this.demo
      ?.getReadings(this.stream, (truth.at(-1)?.timeMs ?? fromMs - 1) + 1, toMs)
      .catch(() => []);
    const allPoints = trimPoints([...points.filter(({ timeMs }) => timeMs < tailMs), ...tail.points], fromMs, toMs);
    return {
      points: allPoints,
      isInteger: allPoints.some(({ reading }) => reading?.intValue !== undefined),
      gaps: [...gaps.filter((gap) => gap.toMs > fromMs && gap.fromMs < tailMs && gap.toMs <= tailMs), ...tail.gaps],
      truth: [...truth.filter(({ timeMs }) => timeMs >= fromMs), ...(newTruth ?? [])],
      fromMs,
      toMs,
      windowMs: 0,
    };
  }

  /**
   * @param {number} startMs
   * @param {number} endMs
   * @returns {Promise<Series>} The windows of the range's whole seconds, and of no other time.
   */
  async #loadWindows(startMs, endMs) {
    const [fromMs, toMs] = [Math.ceil(startMs / SECOND_MS) * SECOND_MS, Math.floor(endMs / SECOND_MS) * SECOND_MS];
    const stepMs = this.lengthMs > MAX_DECODED_RANGE_MS ? ROLLUP_MS : SECOND_MS;
    const windowMs = Math.ceil(this.lengthMs / WINDOW_COUNT / stepMs) * stepMs;
    const lengthsMs = [windowMs, ...EDGE_WINDOW_LENGTHS_MS.filter((lengthMs) => lengthMs < windowMs)];
    const parts = await Promise.all(
      splitRange(fromMs, toMs, lengthsMs).map(async (part) => {
        const range = { from: toTimestamp(part.fromMs), to: toTimestamp(part.toMs) };
        const request = { streams: [this.stream], ...range, length: toDuration(part.lengthMs) };
        const { series } = await this.pool.callHistory("GetWindows", request);
        return { ...convertWindows(series, this.unit), windows: series.flatMap(({ windows }) => windows) };
      }),
    );
    return {
      points: parts.flatMap(({ points }) => points),
      gaps: await this.#explainGaps(
        parts.flatMap(({ gaps }) => gaps),
        parts.flatMap(({ windows }) => windows),
      ),
      isInteger: parts.every(({ isInteger }) => isInteger),
      truth: [],
      fromMs,
      toMs,
      windowMs,
    };
  }

  /**
   * A window does not say why it has no number. History does, and has no good samples to return for such a range.
   * @param {Span[]} gaps
   * @param {HistoryWindow[]} windows
   * @returns {Promise<Span[]>} gaps, with history's reasons and qualities. Too many bad samples keep their label.
   */
  async #explainGaps(gaps, windows) {
    const explained = [];
    let remainingCount = MAX_EXPLAINED_SAMPLE_COUNT;
    for (const gap of joinSpans(gaps)) {
      const badCount = windows
        .filter(({ from }) => gap.fromMs <= parseTimestamp(from) && parseTimestamp(from) < gap.toMs)
        .reduce((count, window) => count + Number(window.badCount), 0);
      const isBad = gap.label === BAD_SAMPLES_LABEL;
      if (isBad ? badCount > remainingCount : gap.label !== NO_DATA_LABEL) {
        explained.push(gap);
        continue;
      }
      remainingCount -= badCount;
      // A bad sample from before the range can hold in it.
      const history = await this.#readHistory(gap.fromMs - (isBad ? this.marginMs : 0), gap.toMs);
      const spans = joinSpans(clipSpans(history.gaps, gap));
      explained.push(...(spans.length > 0 ? spans : [gap]));
    }
    return joinSpans(explained);
  }
}

import { describeError } from "../api/node_pool.js";
import { parseTimestamp, splitStream, toTimestamp } from "../api/wire.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter, navigate, selectStream } from "./route.js";
import { SeriesLoader } from "./series.js";
import { DEFAULT_LENGTH_MS } from "./time_range.js";

/** @import {Alarm, Value} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Demo} from "./demo.js" */
/** @import {Series, Span} from "./series.js" */
/** @import {TimeRange} from "./time_range.js" */
/** @typedef {{raisedMs: number, threshold?: number}} AlarmMark */

const CHART_INTERVAL_MS = 500;
/** The number after a condition's last operator. */
const THRESHOLD_PATTERN = /.*(?:[<>]=?|[=!]=)\s*([+-]?[\d.]+(?:e[+-]?\d+)?)(?![\d.x_])/i;

/**
 * Shows an alarm's stream around the time of its raise, or at present if it has none. An alarm of a whole site or
 * turbine has no stream, and Health explains it.
 * @param {Alarm} alarm
 * @param {number} nowMs Cluster time.
 * @returns {void}
 */
export function openAlarmChart({ stream, condition, raiseCondition, raiseTime, active, unacknowledged }, nowMs) {
  const { site, device, channel } = splitStream(stream);
  if (channel === "*") {
    return navigate({ site, view: "health", health: device === "*" ? "" : device });
  }
  const raised = active || unacknowledged ? raiseTime : undefined;
  const endMs = Math.min(parseTimestamp(raised) + DEFAULT_LENGTH_MS / 2, nowMs || Infinity);
  selectStream({
    site,
    device,
    channel,
    range: "",
    end: raised ? toTimestamp(endMs) : "",
    raised,
    threshold: THRESHOLD_PATTERN.exec((raised && raiseCondition) || condition)?.[1],
  });
}

/** @returns {AlarmMark | undefined} raisedMs is NaN for an alarm without a raise. */
export function getAlarmMark() {
  const [raisedMs, number] = [parseTimestamp(getParameter("raised")), Number(getParameter("threshold"))];
  const threshold = Number.isFinite(number) ? number : undefined;
  return raisedMs || threshold !== undefined ? { raisedMs, threshold } : undefined;
}

/** Follows the history of the selected stream. */
export class ChartState {
  /** @type {Value | undefined} A recent value of the stream. */
  value;
  /** @type {ResourceSlot<Poller<Series>>} */
  #series = new ResourceSlot();
  #pool;
  #demo;

  /**
   * @param {NodePool} pool
   * @param {Demo | undefined} demo
   * @param {TimeRange} range
   */
  constructor(pool, demo, range) {
    this.#pool = pool;
    this.#demo = demo;
    this.range = range;
  }

  /** @returns {void} */
  stop() {
    this.#series.stop();
  }

  /** @returns {Series | undefined} */
  get series() {
    return this.#series.current?.reply;
  }

  /** @returns {Span[]} The end of the range, if it could not be loaded. */
  listUnloadedSpans() {
    const { error, isExpired } = this.#series.current ?? {};
    const { fromMs, toMs } = this.range;
    return error || isExpired ? [{ fromMs: this.series?.toMs ?? fromMs, toMs, label: describeError(error) }] : [];
  }

  /**
   * @param {Value | undefined} value Undefined clears the chart.
   * @returns {void}
   */
  update(value) {
    const { lengthMs, endMs } = this.range;
    this.value = value;
    this.#series.select(value && `${value.stream}/${value.unit}/${lengthMs}/${endMs}`, () => {
      const loader = new SeriesLoader(this.#pool, this.#demo, /** @type {Value} */ (value), lengthMs);
      return new Poller(() => loader.load(this.range), CHART_INTERVAL_MS);
    });
  }
}

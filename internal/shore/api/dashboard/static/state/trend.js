import { describeError } from "../api/node_pool.js";
import { notifyChange } from "./changes.js";
import { formatCsv } from "./csv.js";
import { Poller } from "./poller.js";
import { listParameters, navigate } from "./route.js";
import { SeriesLoader } from "./series.js";

/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Series} from "./series.js" */
/** @import {TimeRange} from "./time_range.js" */
/** @typedef {{name: string, color: string, poller: Poller<{unit: string, series: Series}>}} TrendStream */

const TREND_INTERVAL_MS = 1000;
/** There is one colour for each stream that the trend can have. */
const TRACE_COLORS = [
  ...["#6cb6ff", "#f0b849", "#6fdd8b", "#ff8fb8", "#b392f0", "#5fd0e8"],
  ...["#ff9f6b", "#e4eaf1", "#c6d85a", "#d96ad9", "#3f9f8f", "#b08968"],
];

/** @returns {string[]} The trend's streams, as device/channel. */
function listNames() {
  return [...new Set(listParameters("trend"))].slice(0, TRACE_COLORS.length);
}

/** Follows the history of several streams. */
export class TrendState {
  /** @type {TrendStream[]} */
  streams = [];
  /** Why the user's last action failed. */
  problem = "";
  /** @type {Map<string, TrendStream["poller"]>} By stream and range. */
  #pollerByKey = new Map();
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {TimeRange} range
   */
  constructor(pool, site, range) {
    this.#pool = pool;
    this.#site = site;
    this.range = range;
  }

  /** @returns {void} */
  stop() {
    this.update(false);
  }

  /**
   * Adds streams and shows the trend.
   * @param {string[]} names As device/channel.
   * @returns {void}
   */
  addStreams(names) {
    const merged = [...new Set([...listNames(), ...names])];
    const isTooLong = merged.length > TRACE_COLORS.length;
    this.problem = isTooLong
      ? `That makes ${merged.length} streams, and a trend has at most ${TRACE_COLORS.length}.`
      : "";
    navigate({ view: "trend", trend: isTooLong ? listNames() : merged });
  }

  /**
   * @param {string[]} names
   * @returns {void}
   */
  removeStreams(names) {
    this.problem = "";
    navigate({ trend: listNames().filter((name) => !names.includes(name)) });
  }

  /**
   * The twin resolves the patterns, and names one that matches nothing.
   * @param {string} deviceText Patterns, separated by commas.
   * @param {string} channelText
   * @returns {Promise<void>}
   */
  async addPatterns(deviceText, channelText) {
    const [devices, channels] = [deviceText, channelText].map((text) =>
      text.split(",").flatMap((pattern) => pattern.trim() || []),
    );
    const streams = devices.flatMap((device) => channels.map((channel) => `${this.#site}/${device}/${channel}`));
    if (streams.length === 0) {
      this.problem = "Type at least one turbine and one channel.";
      return;
    }
    const reply = await this.#reportFailure(this.#pool.getValues(streams));
    if (reply) {
      this.addStreams(reply.values.map(({ stream }) => stream.slice(stream.indexOf("/") + 1)));
    }
  }

  /**
   * It loads the range again, because the plots' series can be 30 s old, or older after a failure.
   * @returns {Promise<string | undefined>} Undefined after a failure.
   */
  async exportCsv() {
    const { toMs, nowMs, lengthMs } = this.range;
    const traces = listNames().map(async (name) => {
      const loader = await this.#createLoader(name, lengthMs);
      return { name, unit: loader.unit, series: await loader.load({ toMs, nowMs }) };
    });
    return this.#reportFailure(Promise.all(traces).then(formatCsv));
  }

  /**
   * @template Result
   * @param {Promise<Result>} action
   * @returns {Promise<Result | undefined>}
   */
  async #reportFailure(action) {
    this.problem = "";
    try {
      return await action;
    } catch (error) {
      this.problem = describeError(error);
      notifyChange();
      return undefined;
    }
  }

  /**
   * @param {string} name
   * @param {number} lengthMs
   * @returns {Promise<SeriesLoader>}
   */
  async #createLoader(name, lengthMs) {
    const { values } = await this.#pool.getValues([`${this.#site}/${name}`], true);
    return new SeriesLoader(this.#pool, undefined, values[0], lengthMs);
  }

  /**
   * @param {string} name
   * @returns {TrendStream["poller"]}
   */
  #startPoller(name) {
    const { lengthMs } = this.range;
    /** @type {SeriesLoader | undefined} */
    let loader;
    return new Poller(async () => {
      loader ??= await this.#createLoader(name, lengthMs);
      return { unit: loader.unit, series: await loader.load(this.range) };
    }, TREND_INTERVAL_MS);
  }

  /**
   * @param {boolean} isVisible
   * @returns {void}
   */
  update(isVisible) {
    const previous = this.#pollerByKey;
    this.#pollerByKey = new Map();
    this.streams = (isVisible ? listNames() : []).map((name, index) => {
      const key = `${name}/${this.range.lengthMs}/${this.range.endMs}`;
      const poller = previous.get(key) ?? this.#startPoller(name);
      this.#pollerByKey.set(key, poller);
      return { name, color: TRACE_COLORS[index], poller };
    });
    previous.forEach((poller, key) => this.#pollerByKey.has(key) || poller.stop());
  }
}

import { describeError } from "../api/node_pool.js";
import { parseTimestamp, toTimestamp } from "../api/wire.js";
import { formatAge, formatTime, joinParts } from "../base/format.js";
import { notifyChange } from "./changes.js";
import { sumTerms } from "./fleet_totals.js";

/** @import {GetChannelCostsResponse} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {AgedStatus} from "./replicas.js" */

const MEASURED_RANGE_MS = 300_000;
/** A span that ends earlier than this before its measurement is not explained by the lag of a low lane. */
const MAX_SPAN_LAG_MS = 30_000;
/** The start and the end of a span are compared over this time each. */
const COMPARED_RANGE_MS = 20_000;
/** From this ratio of their costs on, the span's mean does not describe the present. */
const MIN_LOAD_RATIO = 1.5;

/** @type {(costs: GetChannelCostsResponse) => number} */
const sumBitRates = ({ channels }) => sumTerms(channels, ({ bitsPerSecond }) => bitsPerSecond);

/** Ranks a site's channels by cost. A measurement takes a replica's CPU, so it is repeated only on request. */
export class CostMeasurement {
  /** @type {GetChannelCostsResponse | undefined} It has a span. */
  reply;
  /** Why there is no reply. */
  problem = "";
  isRunning = false;
  /** @type {number | undefined} The cluster time of the last request. */
  requestedMs;
  /** @type {number | undefined} By how much the load has risen, if reply is therefore of the last seconds only. */
  #loadRatio;
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
  }

  /**
   * @param {number} fromMs
   * @param {number} [toMs]
   * @returns {Promise<GetChannelCostsResponse>}
   */
  #requestCosts(fromMs, toMs) {
    const range = { from: toTimestamp(fromMs), to: toMs === undefined ? undefined : toTimestamp(toMs) };
    return this.#pool.call("GetChannelCosts", { streams: [`${this.#site}/*/*`], ...range });
  }

  /**
   * It compares ranges of one length, because the first samples make a short one cost more per second.
   * @param {GetChannelCostsResponse} whole It has a span.
   * @returns {Promise<[GetChannelCostsResponse, number] | undefined>} The costs of its end, and their ratio to those of
   *   its start, if that is high.
   */
  async #findRise(whole) {
    const [fromMs, toMs] = [parseTimestamp(whole.from), parseTimestamp(whole.to)];
    if (toMs - fromMs < 2 * COMPARED_RANGE_MS) {
      return undefined;
    }
    const start = await this.#requestCosts(fromMs, fromMs + COMPARED_RANGE_MS);
    const end = await this.#requestCosts(toMs - COMPARED_RANGE_MS, toMs);
    const ratio = sumBitRates(end) / sumBitRates(start);
    return Number.isFinite(ratio) && ratio >= MIN_LOAD_RATIO ? [end, ratio] : undefined;
  }

  /**
   * @param {number} clusterTimeMs
   * @returns {Promise<void>}
   */
  async measure(clusterTimeMs) {
    [this.requestedMs, this.isRunning, this.reply, this.problem] = [clusterTimeMs, true, undefined, ""];
    try {
      const reply = await this.#requestCosts(clusterTimeMs - MEASURED_RANGE_MS);
      if (reply.to) {
        [this.reply, this.#loadRatio] = (await this.#findRise(reply)) ?? [reply, undefined];
      } else {
        const range = `the 5 minutes before ${formatTime(clusterTimeMs)}`;
        this.problem = `No measured turbine had all of its lanes at nominal bounds in ${range}.`;
      }
    } catch (error) {
      this.problem = `Cannot measure: ${describeError(error)}.`;
    }
    this.isRunning = false;
    notifyChange();
  }

  /**
   * @param {AgedStatus | undefined} newest
   * @returns {string} How the ranking differs from that of the last 5 minutes, or empty.
   */
  describeLimitation(newest) {
    if (!this.reply || this.requestedMs === undefined) {
      return "";
    }
    const endMs = parseTimestamp(this.reply.to);
    if (newest?.status.lanes.some(({ widened, decimated, shed }) => widened + decimated + shed > 0)) {
      return (
        "These are not the costs of the present overload. Widened, decimated or shed lanes cannot be measured, " +
        `so the ranking covers only turbines at nominal bounds, up to ${formatTime(endMs)}.`
      );
    }
    const lagMs = this.requestedMs - endMs;
    const notes = [
      lagMs > MAX_SPAN_LAG_MS && `These costs leave out the last ${formatAge(lagMs)} before the measurement.`,
      this.#loadRatio &&
        `The load has risen ${this.#loadRatio.toFixed(1)}-fold within 5 minutes, so only ` +
          `${COMPARED_RANGE_MS / 1000} s of the higher load are ranked.`,
    ];
    return joinParts(notes, " ");
  }
}

import { describeError } from "../api/node_pool.js";
import { parseTimestamp, toTimestamp } from "../api/wire.js";
import { formatAge, formatTime } from "../base/format.js";
import { notifyChange } from "./changes.js";

/** @import {GetChannelCostsResponse} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {AgedStatus} from "./replicas.js" */

const MEASURED_RANGE_MS = 300_000;
/** A span that ends earlier than this before its measurement is not explained by the lag of a low lane. */
const MAX_SPAN_LAG_MS = 30_000;

/** Ranks a site's channels by cost. A measurement takes a replica's CPU, so it is repeated only on request. */
export class CostMeasurement {
  /** @type {GetChannelCostsResponse | undefined} It has a span. */
  reply;
  /** Why there is no reply. */
  problem = "";
  isRunning = false;
  /** @type {number | undefined} The cluster time of the last request. */
  requestedMs;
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
   * @param {number} clusterTimeMs
   * @returns {Promise<void>}
   */
  async measure(clusterTimeMs) {
    [this.requestedMs, this.isRunning, this.reply, this.problem] = [clusterTimeMs, true, undefined, ""];
    try {
      const request = { streams: [`${this.#site}/*/*`], from: toTimestamp(clusterTimeMs - MEASURED_RANGE_MS) };
      const reply = await this.#pool.call("GetChannelCosts", request);
      if (reply.to) {
        this.reply = reply;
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
   * @returns {string} Why the ranking is not that of the present load, or empty.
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
    return lagMs > MAX_SPAN_LAG_MS ? `These costs leave out the last ${formatAge(lagMs)} before the measurement.` : "";
  }
}

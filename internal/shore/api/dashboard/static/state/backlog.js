import { parseDuration } from "../api/wire.js";

/** @import {GatewayTotals} from "#messages" */
/** @typedef {{pendingCount: number, timeMs: number}} BacklogPoint */

/** The direction of the count is judged over this time, which has several reports. */
const TREND_SPAN_MS = 5000;

/** The course of the rows that wait for backfill, since there were none or the totals covered other turbines. */
export class BacklogTracker {
  /** @type {BacklogPoint} */
  peak = { pendingCount: 0, timeMs: 0 };
  /** @type {"growing" | "shrinking" | "steady"} It is steady until a second count differs. */
  trend = "steady";
  /**
   * @type {number | undefined} The time until history is complete. The gateways extrapolate two minutes, so their
   *   forecast outlasts the start of a storm, and counts only while the count falls.
   */
  completionMs;
  /** @type {BacklogPoint[]} Each change within TREND_SPAN_MS, and the last one before. */
  #points = [];
  #deviceCount = 0;

  /**
   * @param {GatewayTotals} totals
   * @param {number} timeMs The cluster time of the reply that has totals.
   * @returns {void}
   */
  update({ backfillPending, deviceCount, forecast }, timeMs) {
    const pendingCount = Number(backfillPending);
    if (pendingCount === 0 || Number(deviceCount) !== this.#deviceCount) {
      [this.peak, this.#points, this.#deviceCount] = [{ pendingCount, timeMs }, [], Number(deviceCount)];
    } else if (pendingCount > this.peak.pendingCount) {
      this.peak = { pendingCount, timeMs };
    }
    if (pendingCount !== this.#points.at(-1)?.pendingCount) {
      this.#points.push({ pendingCount, timeMs });
    }
    while (this.#points[1]?.timeMs < timeMs - TREND_SPAN_MS) {
      this.#points.shift();
    }
    const isGrowing = this.#points.some((point) => point.pendingCount < pendingCount);
    this.trend = isGrowing ? "growing" : this.#points.length > 1 ? "shrinking" : "steady";
    const completeIn = this.trend === "shrinking" ? forecast?.completeIn : undefined;
    this.completionMs = completeIn ? parseDuration(completeIn) : undefined;
  }
}

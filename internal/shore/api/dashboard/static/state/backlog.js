/** @typedef {{pendingCount: number, timeMs: number}} BacklogPoint */

/** The course of the rows that wait for backfill, since there were none or the totals covered other turbines. */
export class BacklogTracker {
  /** @type {BacklogPoint} */
  start = { pendingCount: 0, timeMs: 0 };
  peak = this.start;
  #deviceCount = 0;

  /**
   * @param {number} pendingCount
   * @param {number} deviceCount
   * @param {number} timeMs The cluster time of the counts.
   * @returns {void}
   */
  update(pendingCount, deviceCount, timeMs) {
    if (pendingCount === 0 || deviceCount !== this.#deviceCount) {
      this.start = this.peak = { pendingCount, timeMs };
      this.#deviceCount = deviceCount;
    } else if (pendingCount > this.peak.pendingCount) {
      this.peak = { pendingCount, timeMs };
    }
  }
}

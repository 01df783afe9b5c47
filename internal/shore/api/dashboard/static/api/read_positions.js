import { getElapsedMs, getNowMs } from "../base/clock.js";

/** @import {ReadPosition} from "#messages" */

/** The newest log position of one site that the page has seen. A replica that has reached it needs no barrier. */
export class SitePosition {
  #epoch = "";
  #index = 0n;
  /** @type {{site: string, clusterTimeUs: number, sentMs: number} | undefined} Absent until a barrier has passed. */
  #anchor;
  #epochChangeCount = 0;

  /**
   * Runs one read of values.
   * @template {{positions: ReadPosition[]}} Reply
   * @param {(positions: ReadPosition[]) => Promise<Reply>} send
   * @returns {Promise<Reply>}
   */
  async read(send) {
    const [sentMs, epochChangeCount, presented] = [getNowMs(), this.#epochChangeCount, this.#listPositions()];
    const reply = await send(presented);
    for (const { site, epoch, index, clusterTimeUs } of reply.positions) {
      if (epoch !== this.#epoch && this.#epoch !== "") {
        // Epochs have no order, and a reply of the former one can arrive late. Only a barrier tells which is current.
        [this.#anchor, this.#index] = [undefined, 0n];
        this.#epochChangeCount++;
      }
      this.#epoch = epoch;
      this.#index = BigInt(index) > this.#index ? BigInt(index) : this.#index;
      // A reply without a barrier repeats the request's time.
      if (epochChangeCount === this.#epochChangeCount && clusterTimeUs !== presented[0]?.clusterTimeUs) {
        this.#anchor = { site, clusterTimeUs: Number(clusterTimeUs), sentMs };
      }
    }
    return reply;
  }

  /** @returns {ReadPosition[]} */
  #listPositions() {
    if (this.#anchor === undefined) {
      return [];
    }
    const { site, clusterTimeUs, sentMs } = this.#anchor;
    const nowUs = clusterTimeUs + Math.ceil(getElapsedMs(sentMs) * 1000);
    const index = String(this.#index);
    return [{ site, epoch: this.#epoch, index, clusterTimeUs: String(nowUs), allowsLocalRead: true }];
  }
}

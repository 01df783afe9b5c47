import { getElapsedMs, getNowMs } from "./clock.js";

/** With the render interval, this keeps the time from the last reply to "stale" under 2 s. */
const REPLY_LIFETIME_MS = 1600;

/**
 * Repeats one request, never two at once. Reads are linearizable, so each reply is at least as new
 * as the previous one, whichever replica sends it.
 * @template Reply
 */
export class Poller {
  /** @type {Reply | undefined} The newest reply. It remains after a failure. */
  reply;
  /** @type {unknown} The failure of the newest request, if any. */
  error;
  /** When the request for reply was sent. Counting from then includes every delay of the reply. */
  sentMs = getNowMs();
  #isStopped = false;

  /**
   * @param {() => Promise<Reply>} load
   * @param {number} intervalMs
   */
  constructor(load, intervalMs) {
    this.#run(load, intervalMs);
  }

  /**
   * @param {() => Promise<Reply>} load
   * @param {number} intervalMs
   * @returns {Promise<void>}
   */
  async #run(load, intervalMs) {
    while (!this.#isStopped) {
      const sentMs = getNowMs();
      try {
        this.reply = await load();
        this.sentMs = sentMs;
        this.error = undefined;
      } catch (error) {
        this.error = error;
      }
      await new Promise((resolve) => setTimeout(resolve, intervalMs - getElapsedMs(sentMs)));
    }
  }

  /** @returns {number} What to add to an age in reply. */
  get elapsedMs() {
    return getElapsedMs(this.sentMs);
  }

  /** @returns {boolean} Whether reply is too old to describe the present. */
  get isExpired() {
    return this.elapsedMs > REPLY_LIFETIME_MS;
  }

  /** @returns {void} */
  stop() {
    this.#isStopped = true;
  }
}

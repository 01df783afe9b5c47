import { describeError, fetchJson } from "../api/node_pool.js";
import { getNowMs } from "../base/clock.js";

const DEMO_TIMEOUT_MS = 5000;
const ERROR_LIFETIME_MS = 5000;

/** The demo's control endpoint: fault injection and the simulated sensors' true readings. */
export class Demo {
  /** @type {Map<string, number>} */
  #endByAction = new Map();
  #error = { text: "", endMs: 0 };
  #url;
  #token;

  /**
   * @param {string} url
   * @param {string} token
   */
  constructor(url, token) {
    this.#url = url;
    this.#token = token;
  }

  /**
   * @param {string} action
   * @returns {Promise<void>}
   */
  async startAction(action) {
    try {
      const reply = await fetchJson(`${this.#url}/actions/${action}`, this.#token, {
        method: "POST",
        signal: AbortSignal.timeout(DEMO_TIMEOUT_MS),
      });
      this.#endByAction.set(action, getNowMs() + reply.duration_s * 1000);
      this.#error.endMs = 0;
    } catch (error) {
      this.#error = { text: describeError(error), endMs: getNowMs() + ERROR_LIFETIME_MS };
    }
  }

  /**
   * @param {string} stream
   * @param {number} fromMs
   * @param {number} toMs Inclusive.
   * @returns {Promise<{timeMs: number, value: number | null}[]>}
   */
  async getReadings(stream, fromMs, toMs) {
    const query = new URLSearchParams({ stream, from_ms: String(fromMs), to_ms: String(toMs) });
    /** @type {{times_ms: number[], values: (number | null)[]}} */
    const reply = await fetchJson(`${this.#url}/readings?${query}`, this.#token, {
      signal: AbortSignal.timeout(DEMO_TIMEOUT_MS),
    });
    return reply.times_ms.map((timeMs, index) => ({ timeMs, value: reply.values[index] }));
  }

  /** @returns {string} Why the last action failed, for a short time. */
  get error() {
    return getNowMs() < this.#error.endMs ? this.#error.text : "";
  }

  /**
   * @param {string} action
   * @returns {number} 0 unless it is running.
   */
  getRemainingSeconds(action) {
    return Math.max(Math.ceil(((this.#endByAction.get(action) ?? 0) - getNowMs()) / 1000), 0);
  }
}

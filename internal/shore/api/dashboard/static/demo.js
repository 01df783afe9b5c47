import { describeError, fetchJson } from "./api.js";
import { getNowMs } from "./clock.js";
import { getElement, setText } from "./dom.js";

const DEMO_TIMEOUT_MS = 5000;
const ERROR_LIFETIME_MS = 5000;

/** The demo's control endpoint: fault injection and the simulated sensors' true readings. */
export class Demo {
  /** @type {Map<HTMLButtonElement, number>} When the action of each button ends. */
  #endByButton = new Map();
  #errorEndMs = 0;
  #url;
  #token;

  /**
   * @param {string} url
   * @param {string} token
   */
  constructor(url, token) {
    this.#url = url;
    this.#token = token;
    getElement("demo").hidden = false;
    for (const button of getElement("demo").querySelectorAll("button")) {
      button.disabled = false;
      setText(button.children[0], "");
      button.onclick = () => this.#startAction(button);
    }
  }

  /**
   * @param {HTMLButtonElement} button
   * @returns {Promise<void>}
   */
  async #startAction(button) {
    try {
      const reply = await fetchJson(`${this.#url}/actions/${button.name}`, this.#token, {
        method: "POST",
        signal: AbortSignal.timeout(DEMO_TIMEOUT_MS),
      });
      this.#endByButton.set(button, getNowMs() + reply.duration_s * 1000);
      this.#errorEndMs = 0;
    } catch (error) {
      setText(getElement("demo-error"), describeError(error));
      this.#errorEndMs = getNowMs() + ERROR_LIFETIME_MS;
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

  /** @returns {void} */
  render() {
    if (getNowMs() > this.#errorEndMs) {
      setText(getElement("demo-error"), "");
    }
    for (const [button, endMs] of this.#endByButton) {
      const remainingS = Math.ceil((endMs - getNowMs()) / 1000);
      button.disabled = remainingS > 0;
      setText(button.children[0], remainingS > 0 ? `${remainingS} s` : "");
    }
  }
}

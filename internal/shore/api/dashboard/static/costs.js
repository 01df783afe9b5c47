import { describeError } from "./api.js";
import { createElement, getElement, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { toTimestamp } from "./messages.js";

/** @import {NodePool} from "./api.js" */
/** @import {ChannelCost} from "./messages.js" */

const MEASURED_RANGE_MS = 300_000;

/**
 * @param {ChannelCost} cost
 * @returns {HTMLTableRowElement}
 */
function createRow({ channel, unit, bound, bitsPerSecond, share, doublingSaving }) {
  /** @type {(fraction: number) => string} */
  const formatShare = (fraction) => `${(100 * fraction).toFixed(1)}%`;
  const numbers = [bitsPerSecond.toFixed(1), formatShare(share), bound > 0 ? formatShare(doublingSaving) : "—"];
  return createElement(
    "tr",
    "",
    createElement("td", "", channel),
    createElement("td", "", bound > 0 ? `± ${bound} ${unit}` : "exact"),
    ...numbers.map((text) => createElement("td", "number", text)),
  );
}

/** Ranks a site's channels by cost. A measurement takes a replica's CPU, so it is repeated only on request. */
export class CostTable {
  #button = getElement("cost-measure");
  #hasStarted = false;
  #isStopped = false;
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    this.#show([], "", "");
  }

  /** @returns {void} */
  stop() {
    this.#isStopped = true;
  }

  /**
   * @param {boolean} isVisible
   * @param {number | undefined} clusterTimeMs
   * @returns {void}
   */
  render(isVisible, clusterTimeMs) {
    if (isVisible && clusterTimeMs !== undefined) {
      this.#button.onclick = () => this.#measure(clusterTimeMs);
      if (!this.#hasStarted) {
        this.#measure(clusterTimeMs);
      }
    }
  }

  /**
   * @param {number} clusterTimeMs
   * @returns {Promise<void>}
   */
  async #measure(clusterTimeMs) {
    this.#hasStarted = true;
    this.#show([], "Measuring…", "");
    this.#button.toggleAttribute("disabled", true);
    try {
      const { channels, deviceCount, from, to, unmeasuredChannels } = await this.#pool.call("GetChannelCosts", {
        streams: [`${this.#site}/*/*`],
        from: toTimestamp(clusterTimeMs - MEASURED_RANGE_MS),
      });
      if (!from || !to) {
        const range = `the 5 minutes before ${formatTime(clusterTimeMs)}`;
        return this.#show([], "", `No measured turbine had all of its lanes at nominal bounds in ${range}.`);
      }
      const span = `from ${formatTime(Date.parse(from))} to ${formatTime(Date.parse(to))}`;
      const problem = unmeasuredChannels.length > 0 ? `Too few samples to rank: ${unmeasuredChannels.join(", ")}` : "";
      this.#show(channels, `${formatCount(deviceCount, "turbine")} at nominal bounds ${span}`, problem);
    } catch (error) {
      this.#show([], "", `Cannot measure: ${describeError(error)}.`);
    }
  }

  /**
   * @param {ChannelCost[]} channels
   * @param {string} status
   * @param {string} problem
   * @returns {void}
   */
  #show(channels, status, problem) {
    if (!this.#isStopped) {
      getElement("cost-rows").replaceChildren(...channels.map(createRow));
      setText(getElement("cost-status"), status);
      setText(getElement("cost-problem"), problem);
      this.#button.toggleAttribute("disabled", false);
    }
  }
}

import { getElement, getTypedElement, setAttribute } from "./dom.js";
import { formatTime, parseTime } from "./format.js";
import { toTimestamp } from "./messages.js";
import { getParameter, setParameter } from "./route.js";

const DEFAULT_LENGTH_MS = 60_000;
const MIN_LENGTH_MS = 5000;
const DAY_MS = 86_400_000;
const MAX_LENGTH_MS = 366 * DAY_MS;

/** The range that the chart and the trend show, up to the present or up to a chosen time, with its controls. */
export class TimeRange {
  /** Cluster time. */
  nowMs = 0;
  #lengthButtons = [...getElement("ranges").querySelectorAll("button")];
  #endInput = getTypedElement("chart-end", HTMLInputElement);
  /** The end that #endInput was last set to. Only a change replaces what the user is typing. */
  #shownEnd = "";

  constructor() {
    for (const button of this.#lengthButtons) {
      button.onclick = () => setParameter("range", button.value);
    }
    getElement("chart-earlier").onclick = () => this.#setEnd(this.toMs - this.lengthMs / 2);
    getElement("chart-later").onclick = () => this.#setEnd(this.toMs + this.lengthMs / 2);
    getElement("chart-live").onclick = () => this.#setEnd(Infinity);
    this.#endInput.oninput = () => this.#endInput.setCustomValidity("");
    this.#endInput.onchange = () => this.#applyTypedEnd();
  }

  /** @returns {number} */
  get lengthMs() {
    const lengthMs = Math.round(Number(getParameter("range"))) || DEFAULT_LENGTH_MS;
    return Math.min(Math.max(lengthMs, MIN_LENGTH_MS), MAX_LENGTH_MS);
  }

  /** @returns {number | undefined} Undefined follows the present. */
  get endMs() {
    return Date.parse(getParameter("end") ?? "") || undefined;
  }

  /** @returns {number} */
  get toMs() {
    return this.endMs ?? this.nowMs;
  }

  /** @returns {number} */
  get fromMs() {
    return this.toMs - this.lengthMs;
  }

  /**
   * @param {number} fromMs
   * @param {number} toMs
   * @returns {void}
   */
  select(fromMs, toMs) {
    setParameter("range", String(Math.round(toMs - fromMs)));
    this.#setEnd(toMs);
  }

  /**
   * @param {number} endMs A time that is not in the past selects the present.
   * @returns {void}
   */
  #setEnd(endMs) {
    setParameter("end", endMs < this.nowMs ? toTimestamp(endMs) : "");
  }

  /** @returns {void} */
  #applyTypedEnd() {
    const text = this.#endInput.value.trim();
    // A time of day that has not come yet is yesterday's.
    const endMs = [this.toMs, this.toMs - DAY_MS].map((dayMs) => parseTime(text, dayMs)).find((ms) => ms < this.nowMs);
    if (text !== "" && endMs === undefined) {
      this.#endInput.setCustomValidity("Type a past time in UTC, as in 04:56:40 or 2027-01-07 04:56:40.");
      this.#endInput.reportValidity();
      return;
    }
    this.#shownEnd = text;
    this.#setEnd(endMs ?? Infinity);
  }

  /**
   * @param {number} nowMs An estimate of cluster time, or 0 if there is none.
   * @param {HTMLElement} container The parent of the controls.
   * @returns {void}
   */
  render(nowMs, container) {
    // The estimate jitters with each reply, which must not move the plots backward.
    this.nowMs = nowMs === 0 ? 0 : Math.max(nowMs, this.nowMs);
    if (getElement("time-controls").parentElement !== container) {
      container.append(getElement("time-controls"));
    }
    const end = this.endMs === undefined ? "" : formatTime(this.endMs);
    if (end !== this.#shownEnd) {
      this.#endInput.value = this.#shownEnd = end;
      this.#endInput.setCustomValidity("");
    }
    setAttribute(getElement("chart-live"), "aria-pressed", String(end === ""));
    for (const button of this.#lengthButtons) {
      setAttribute(button, "aria-pressed", String(Number(button.value) === this.lengthMs));
    }
  }
}

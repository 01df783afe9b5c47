import { parseTimestamp, toTimestamp } from "../api/wire.js";
import { DAY_MS } from "../base/format.js";
import { getParameter, setParameters } from "./route.js";

export const DEFAULT_LENGTH_MS = 60_000;
const MIN_LENGTH_MS = 5000;
const MAX_LENGTH_MS = 366 * DAY_MS;

/** The range that the chart and the trend show, up to the present or up to a chosen time. */
export class TimeRange {
  /** Cluster time, or 0 if it is unknown. */
  nowMs = 0;

  /** @returns {number} */
  get lengthMs() {
    const lengthMs = Math.round(Number(getParameter("range"))) || DEFAULT_LENGTH_MS;
    return Math.min(Math.max(lengthMs, MIN_LENGTH_MS), MAX_LENGTH_MS);
  }

  /** @returns {number | undefined} Undefined follows the present. */
  get endMs() {
    return parseTimestamp(getParameter("end")) || undefined;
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
    setParameters({ range: String(Math.round(toMs - fromMs)) });
    this.setEnd(toMs);
  }

  /**
   * @param {number} factor Multiplies the length. A live range keeps its end, and any other its middle.
   * @returns {void}
   */
  zoom(factor) {
    const lengthMs = Math.min(Math.max(this.lengthMs * factor, MIN_LENGTH_MS), MAX_LENGTH_MS);
    const toMs = this.endMs === undefined ? this.nowMs : this.endMs + (lengthMs - this.lengthMs) / 2;
    this.select(toMs - lengthMs, toMs);
  }

  /**
   * @param {number} endMs A time that is not in the past selects the present.
   * @returns {void}
   */
  setEnd(endMs) {
    setParameters({ end: endMs < this.nowMs ? toTimestamp(endMs) : "" });
  }

  /**
   * @param {number} estimateMs An estimate of cluster time, or 0 if there is none.
   * @returns {void}
   */
  update(estimateMs) {
    // The estimate jitters with each reply, which must not move the plots backward.
    this.nowMs = estimateMs === 0 ? 0 : Math.max(estimateMs, this.nowMs);
  }
}

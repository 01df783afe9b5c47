import { describeError } from "./api.js";
import { getElement, getTypedElement, setAttribute, setText } from "./dom.js";
import { formatCount } from "./format.js";
import { Plots } from "./plot.js";
import { Poller } from "./poller.js";
import { describePoint, describeTruth } from "./readout.js";
import { SeriesLoader } from "./series.js";

/** @import {NodePool} from "./api.js" */
/** @import {Demo} from "./demo.js" */
/** @import {Series} from "./series.js" */

const CHART_INTERVAL_MS = 500;
const MIN_LENGTH_MS = 5000;

/** Shows one stream's history, up to the present or up to a chosen time. */
export class Chart {
  #lengthMs = 60_000;
  /** @type {number | undefined} Undefined follows the present. */
  #endMs;
  #nowMs = 0;
  /** Identifies what #series loads. */
  #key = "";
  /** @type {Poller<Series> | undefined} */
  #series;
  #plots = new Plots((fromMs, toMs) => {
    this.#lengthMs = Math.max(Math.round(toMs - fromMs), MIN_LENGTH_MS);
    this.#setEnd(toMs);
  });
  #rangeButtons = [...getElement("ranges").querySelectorAll("button")];
  #endInput = getTypedElement("chart-end", HTMLInputElement);

  constructor() {
    for (const button of this.#rangeButtons) {
      button.onclick = () => (this.#lengthMs = Number(button.value));
    }
    getElement("chart-earlier").onclick = () => this.#setEnd((this.#endMs ?? this.#nowMs) - this.#lengthMs / 2);
    getElement("chart-later").onclick = () => this.#setEnd((this.#endMs ?? this.#nowMs) + this.#lengthMs / 2);
    getElement("chart-live").onclick = () => this.#setEnd(Infinity);
    this.#endInput.onchange = () => this.#setEnd(this.#endInput.valueAsNumber);
  }

  /**
   * @param {number} endMs A time that is not in the past, or NaN, selects the present.
   * @returns {void}
   */
  #setEnd(endMs) {
    this.#endMs = endMs < this.#nowMs ? endMs : undefined;
    this.#endInput.valueAsNumber = Math.floor((this.#endMs ?? NaN) / 1000) * 1000;
  }

  /**
   * @param {{pool: NodePool, demo: Demo | undefined, stream: string, unit: string, nowMs: number} | undefined} source
   *   Undefined clears the chart. nowMs is cluster time.
   * @param {string} problem Why source is undefined, or empty.
   * @returns {void}
   */
  render(source, problem) {
    const key = source ? `${source.stream}/${source.unit}/${this.#lengthMs}/${this.#endMs}` : "";
    // The estimate of cluster time jitters with each reply, which must not move the chart backward.
    this.#nowMs = Math.max(source?.nowMs ?? 0, key === this.#key ? this.#nowMs : 0);
    if (key !== this.#key) {
      const loader = source && new SeriesLoader(source.pool, source.demo, source.stream, source.unit, this.#lengthMs);
      this.#series?.stop();
      this.#series = loader && new Poller(() => loader.load(this.#endMs ?? this.#nowMs), CHART_INTERVAL_MS);
      this.#key = key;
    }
    const { reply: series, error, isExpired } = this.#series ?? {};
    const toMs = this.#endMs ?? this.#nowMs;
    const fromMs = toMs - this.#lengthMs;
    const unloaded = { fromMs: series?.toMs ?? fromMs, toMs, label: describeError(error) };
    this.#plots.draw(series, fromMs, toMs, error || isExpired ? [unloaded] : []);
    this.#renderLabels(series, source?.stream.split("/").slice(1).join(" / ") ?? "Chart", source?.unit ?? "");
    setText(getElement("chart-problem"), problem);
  }

  /**
   * @param {Series | undefined} series
   * @param {string} title
   * @param {string} unit
   * @returns {void}
   */
  #renderLabels(series, title, unit) {
    const { cursorMs } = this.#plots;
    const windowS = (series?.windowMs ?? 0) / 1000;
    const statistics = series?.isInteger ? "Range" : "Mean and range";
    setText(getElement("chart-title"), title);
    setText(getElement("chart-unit"), unit);
    setText(
      getElement("legend-band"),
      windowS > 0 ? `${statistics} per ${formatCount(windowS, "second")}` : "Value ± bound",
    );
    setText(getElement("legend-truth"), series?.truth.length ? describeTruth(series) : "");
    setText(getElement("chart-cursor"), series && cursorMs !== undefined ? describePoint(series, cursorMs, unit) : "");
    setAttribute(getElement("chart-live"), "aria-pressed", String(this.#endMs === undefined));
    for (const button of this.#rangeButtons) {
      setAttribute(button, "aria-pressed", String(Number(button.value) === this.#lengthMs));
    }
  }
}

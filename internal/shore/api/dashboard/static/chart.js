import { describeError } from "./api.js";
import { getElement, setText } from "./dom.js";
import { Plots } from "./plot.js";
import { Poller } from "./poller.js";
import { describeBand, describePoint, describeTruth } from "./readout.js";
import { SeriesLoader } from "./series.js";

/** @import {NodePool} from "./api.js" */
/** @import {Demo} from "./demo.js" */
/** @import {Value} from "./messages.js" */
/** @import {Series} from "./series.js" */
/** @import {TimeRange} from "./time_range.js" */

const CHART_INTERVAL_MS = 500;

/** Shows one stream's history. */
export class Chart {
  /** Identifies what #series loads. */
  #key = "";
  /** @type {Poller<Series> | undefined} */
  #series;
  #range;
  #plots;

  /** @param {TimeRange} range */
  constructor(range) {
    this.#range = range;
    this.#plots = new Plots((fromMs, toMs) => range.select(fromMs, toMs));
  }

  /**
   * @param {{pool: NodePool, demo: Demo | undefined, value: Value} | undefined} source Undefined clears the chart.
   * @param {string} problem Why source is undefined, or empty.
   * @returns {void}
   */
  render(source, problem) {
    const { fromMs, toMs, lengthMs, endMs } = this.#range;
    const { stream, unit = "" } = source?.value ?? {};
    const key = source ? `${stream}/${unit}/${lengthMs}/${endMs}` : "";
    if (key !== this.#key) {
      const loader = source && new SeriesLoader(source.pool, source.demo, source.value, lengthMs);
      this.#series?.stop();
      this.#series = loader && new Poller(() => loader.load(this.#range), CHART_INTERVAL_MS);
      this.#key = key;
    }
    const { reply: series, error, isExpired } = this.#series ?? {};
    const unloaded = { fromMs: series?.toMs ?? fromMs, toMs, label: describeError(error) };
    this.#plots.draw(series, fromMs, toMs, error || isExpired ? [unloaded] : []);
    const { cursorMs } = this.#plots;
    setText(getElement("chart-title"), stream?.split("/").slice(1).join(" / ") ?? "Chart");
    setText(getElement("chart-unit"), unit);
    setText(getElement("chart-problem"), problem);
    setText(getElement("legend-band"), describeBand(series));
    setText(getElement("legend-truth"), series?.truth.length ? describeTruth(series) : "");
    setText(getElement("chart-cursor"), series && cursorMs !== undefined ? describePoint(series, cursorMs, unit) : "");
  }
}

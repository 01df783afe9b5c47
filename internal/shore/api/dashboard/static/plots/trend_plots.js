// Draws the trend's streams with uPlot: one plot per unit, with a common time axis and cursor.

import { joinSpans, listHeldSpans } from "../state/series.js";
import { createPlot, createValueSeries, findCursorMs, joinTables, measureAxis } from "./plot_base.js";

/** @import {Trace} from "../state/series.js" */

const BAND_OPACITY = "38";
/** A trace has an upper edge, a lower edge and a line. */
const SERIES_PER_TRACE = 3;

/**
 * @param {Trace} trace
 * @returns {uPlot.AlignedData}
 */
function createTable({ series: { points } }) {
  const columns = /** @type {const} */ (["high", "low", "value"]).map((field) => points.map((point) => point[field]));
  return [points.map(({ timeMs }) => timeMs), ...columns];
}

/** The plots of one list of streams. */
export class TrendPlots {
  /** @type {Trace[]} */
  #traces;
  /** @type {Map<string, uPlot>} */
  #plotByUnit = new Map();
  /** The widest that an axis of these plots has needed. All get it, so that their times line up. */
  #axisWidth = 0;
  #hasData = false;
  #selectRange;

  /**
   * @param {Trace[]} traces
   * @param {Map<string, HTMLElement>} containerByUnit
   * @param {(fromMs: number, toMs: number) => void} selectRange Receives a range that the user drags.
   */
  constructor(traces, containerByUnit, selectRange) {
    this.#traces = traces;
    this.#selectRange = selectRange;
    containerByUnit.forEach((container, unit) => this.#plotByUnit.set(unit, this.#createPlot(container, unit)));
  }

  /** @returns {void} */
  destroy() {
    this.#plotByUnit.forEach((plot) => plot.destroy());
  }

  /**
   * @param {string} unit
   * @returns {Trace[]}
   */
  #listTraces(unit) {
    return this.#traces.filter((trace) => trace.unit === unit);
  }

  /**
   * @param {uPlot} plot
   * @param {string[] | null} labels
   * @returns {number}
   */
  #growAxis(plot, labels) {
    const width = measureAxis(plot, labels);
    if (width > this.#axisWidth) {
      this.#axisWidth = width;
      queueMicrotask(() => this.#plotByUnit.forEach((other) => other.redraw(false, true)));
    }
    return this.#axisWidth;
  }

  /**
   * @param {HTMLElement} container
   * @param {string} unit
   * @returns {uPlot}
   */
  #createPlot(container, unit) {
    const traces = this.#listTraces(unit);
    return createPlot(container, {
      series: traces.flatMap(({ color }, index) =>
        createValueSeries(color, () => this.#listTraces(unit)[index]?.series.isInteger),
      ),
      bands: traces.map(({ color }, index) => ({
        series: [SERIES_PER_TRACE * index + 1, SERIES_PER_TRACE * index + 2],
        fill: color + BAND_OPACITY,
      })),
      hasTimeAxis: true,
      // The labels of several streams would overlap. The cursor's readout names each one's gap.
      hasGapLabels: traces.length === 1,
      group: "trend",
      getAxisWidth: (plot, labels) => this.#growAxis(plot, labels),
      listGaps: () => this.#listTraces(unit).flatMap(({ series }) => joinSpans(series.gaps)),
      listHeldTracks: () =>
        this.#listTraces(unit).map(({ color, series }) => ({ color, spans: listHeldSpans(series.points) })),
      selectRange: this.#selectRange,
    });
  }

  /**
   * @param {Trace[]} traces The streams and units are those of the constructor.
   * @param {number} fromMs
   * @param {number} toMs
   * @returns {number | undefined} The time under the mouse pointer.
   */
  draw(traces, fromMs, toMs) {
    const isChanged = !this.#hasData || traces.some(({ series }, index) => series !== this.#traces[index].series);
    this.#traces = traces;
    this.#hasData = true;
    for (const [unit, plot] of this.#plotByUnit) {
      if (isChanged) {
        plot.setData(joinTables(this.#listTraces(unit).map(createTable)), false);
      }
      plot.setScale("x", { min: fromMs, max: toMs });
    }
    return findCursorMs([...this.#plotByUnit.values()]);
  }
}

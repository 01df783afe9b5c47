// Draws a series with uPlot: the value inside its band, and below it the bound on a scale of its own,
// because a band of 0.02 rpm is thinner than a pixel on a range of several rpm.

import { joinSpans, listHeldSpans } from "../state/series.js";
import {
  COLORS,
  MIN_AXIS_WIDTH_PX,
  createMarkers,
  createPaths,
  createPlot,
  createValueSeries,
  findCursorMs,
  joinTables,
  measureAxis,
} from "./plot_base.js";

/** @import {AlarmMark} from "../state/chart.js" */
/** @import {Series, Span} from "../state/series.js" */

/** The two plots, with a common time axis and cursor. */
export class ChartPlots {
  /** @type {number | undefined} The time under the mouse pointer. */
  cursorMs;
  /** @type {Span[]} */
  #gaps = [];
  /** @type {Series | undefined} */
  #series;
  /** @type {AlarmMark | undefined} */
  #mark;
  /** What the axis of each plot needs. Both get the larger, so that their times line up. */
  #axisWidths = [MIN_AXIS_WIDTH_PX, MIN_AXIS_WIDTH_PX];
  #valuePlot;
  #boundPlot;

  /**
   * @param {HTMLElement} valueContainer
   * @param {HTMLElement} boundContainer
   * @param {(fromMs: number, toMs: number) => void} selectRange Receives a range that the user drags.
   */
  constructor(valueContainer, boundContainer, selectRange) {
    this.#valuePlot = this.#createPlot(valueContainer, true, selectRange);
    this.#boundPlot = this.#createPlot(boundContainer, false, selectRange);
  }

  /** @returns {void} */
  destroy() {
    [this.#valuePlot, this.#boundPlot].forEach((plot) => plot.destroy());
  }

  /**
   * The series of both plots are the band's upper and lower edge, the twin's value and the truth.
   * @param {HTMLElement} container
   * @param {boolean} isValuePlot
   * @param {(fromMs: number, toMs: number) => void} selectRange
   * @returns {uPlot}
   */
  #createPlot(container, isValuePlot, selectRange) {
    const isInteger = () => this.#series?.isInteger;
    /** @type {(plot: uPlot, labels: string[] | null) => number} */
    const getAxisWidth = (plot, labels) => {
      const previous = Math.max(...this.#axisWidths);
      this.#axisWidths[isValuePlot ? 0 : 1] = measureAxis(plot, labels);
      const width = Math.max(...this.#axisWidths);
      if (width !== previous) {
        queueMicrotask(() => (isValuePlot ? this.#boundPlot : this.#valuePlot).redraw(false, true));
      }
      return width;
    };
    const boundEdge = { stroke: COLORS.line, width: 1, points: createMarkers(COLORS.line) };
    const truth = { stroke: COLORS.truth, width: 1, dash: isValuePlot ? [2, 3] : [], points: { show: false } };
    const styles = isValuePlot ? createValueSeries(COLORS.line, isInteger) : [boundEdge, boundEdge, {}];
    return createPlot(container, {
      series: [...styles, truth].map((style) => ({ ...style, paths: createPaths(isInteger) })),
      bands: [{ series: [1, 2], fill: COLORS.band }],
      hasTimeAxis: !isValuePlot,
      hasGapLabels: isValuePlot,
      group: "chart",
      getAxisWidth,
      listGaps: () => this.#gaps,
      listHeldTracks: () =>
        isValuePlot ? [{ color: COLORS.held, spans: listHeldSpans(this.#series?.points ?? []) }] : [],
      getMark: () => (isValuePlot ? this.#mark : undefined),
      selectRange,
    });
  }

  /**
   * @param {Series | undefined} series
   * @returns {void}
   */
  #setSeries(series) {
    const { points = [], truth = [], windowMs = 0, isInteger } = series ?? {};
    this.#series = series;
    const timesMs = points.map(({ timeMs }) => timeMs);
    const truthByTime = new Map(truth.map(({ timeMs, value }) => [timeMs, value]));
    const bounds = points.map(({ low, reading, window }) => {
      const bound = (reading ?? (isInteger ? window?.maximum : window?.mean))?.bound;
      return low === null || bound === undefined ? null : Number(bound);
    });
    const errors = points.map(({ timeMs, value }) => {
      const trueValue = truthByTime.get(timeMs);
      return value === null || typeof trueValue !== "number" || windowMs > 0 ? null : trueValue - value;
    });
    /** @type {uPlot.AlignedData[]} */
    const tables = [
      [timesMs, points.map(({ high }) => high), points.map(({ low }) => low), points.map(({ value }) => value)],
      [[...truthByTime.keys()], [...truthByTime.values()]],
    ];
    this.#valuePlot.setData(joinTables(tables), false);
    this.#boundPlot.setData(
      [timesMs, bounds, bounds.map((bound) => bound && -bound), bounds.map(() => null), errors],
      false,
    );
  }

  /**
   * @param {Series | undefined} series
   * @param {number} fromMs
   * @param {number} toMs
   * @param {Span[]} extraGaps
   * @param {AlarmMark} [mark]
   * @returns {void}
   */
  draw(series, fromMs, toMs, extraGaps, mark) {
    this.#mark = mark;
    if (series !== this.#series) {
      this.#setSeries(series);
    }
    this.#gaps = [...joinSpans(series?.gaps ?? []), ...extraGaps];
    const plots = [this.#valuePlot, this.#boundPlot];
    plots.forEach((plot) => plot.setScale("x", { min: fromMs, max: toMs }));
    this.cursorMs = findCursorMs(plots);
  }
}

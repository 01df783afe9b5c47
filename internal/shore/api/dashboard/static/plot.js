// Draws a series with uPlot: the value inside its band, and below it the bound on a scale of its own,
// because a band of 0.02 rpm is thinner than a pixel on a range of several rpm.

import { getElement } from "./dom.js";

/** @import {Series, Span} from "./series.js" */

const COLORS = {
  text: "#93a1b1",
  grid: "#222c38",
  line: "#6cb6ff",
  band: "#6cb6ff4d",
  truth: "#ffffff",
  gap: "#93a1b140",
};
const FONT = "11px system-ui, sans-serif";
const AXIS = { stroke: COLORS.text, font: FONT, grid: { stroke: COLORS.grid, width: 1 }, ticks: { show: false } };
const HATCH_SPACING_PX = 8;
/** A mode of uPlot.join. Without it, a line would cross a gap in which the other table has points. */
const EXPAND_NULLS = 2;
const MIN_AXIS_WIDTH_PX = 64;
const AXIS_PADDING_PX = 12;
const DAY_MS = 86_400_000;

/**
 * @param {Span[]} spans In ascending order.
 * @returns {Span[]} The spans, with those joined that have one label and at most one sample between them.
 */
function joinSpans(spans) {
  /** @type {Span[]} */
  const joined = [];
  for (const span of spans) {
    const previous = joined.at(-1);
    if (previous?.label === span.label && previous.toMs + 1 >= span.fromMs) {
      previous.toMs = Math.max(previous.toMs, span.toMs);
    } else {
      joined.push({ ...span });
    }
  }
  return joined;
}

/**
 * @param {uPlot} plot
 * @param {Span} span
 * @param {boolean} hasLabel
 * @returns {void}
 */
function drawGap(plot, { fromMs, toMs, label }, hasLabel) {
  const { ctx: context, bbox: box } = plot;
  const left = Math.max(plot.valToPos(fromMs, "x", true), box.left);
  const width = Math.min(plot.valToPos(toMs, "x", true), box.left + box.width) - left;
  if (!(width > 0)) {
    return;
  }
  const area = new Path2D();
  const hatching = new Path2D();
  area.rect(left, box.top, Math.max(width, 1), box.height);
  for (let x = left - box.height; x < left + width; x += HATCH_SPACING_PX * devicePixelRatio) {
    hatching.moveTo(x, box.top + box.height);
    hatching.lineTo(x + box.height, box.top);
  }
  context.save();
  context.clip(area);
  Object.assign(context, {
    strokeStyle: COLORS.gap,
    fillStyle: COLORS.truth,
    lineWidth: 1,
    textAlign: "center",
    textBaseline: "top",
  });
  context.setLineDash([]);
  context.stroke(hatching);
  if (hasLabel && context.measureText(label).width < width) {
    context.fillText(label, left + width / 2, box.top + 4 * devicePixelRatio);
  }
  context.restore();
}

/**
 * A sample between two gaps has no line, so it needs a marker.
 * @param {uPlot} plot
 * @param {number} seriesIndex
 * @returns {number[]}
 */
function findIsolatedPoints(plot, seriesIndex) {
  const values = plot.data[seriesIndex];
  const indexes = [...values.keys()].filter((index) => values[index] !== undefined);
  /** @type {(position: number) => boolean} */
  const hasValue = (position) => typeof values[indexes[position]] === "number";
  return indexes.filter((_, position) => hasValue(position) && !hasValue(position - 1) && !hasValue(position + 1));
}

/**
 * @param {uPlot} _plot
 * @param {number[]} timesMs
 * @returns {string[]}
 */
function formatTicks(_plot, timesMs) {
  const hasDate = timesMs[timesMs.length - 1] - timesMs[0] > DAY_MS;
  return timesMs.map((timeMs) =>
    new Date(timeMs)
      .toISOString()
      .slice(hasDate ? 5 : 11, hasDate ? 16 : 19)
      .replace("T", " "),
  );
}

/**
 * @param {number} tick
 * @returns {string} The tick without the error of its binary fraction.
 */
function formatValueTick(tick) {
  return String(Number(tick.toPrecision(15)));
}

/**
 * @param {uPlot} plot
 * @param {string[] | null} labels
 * @returns {number} The width in CSS pixels of an axis that shows every digit of labels.
 */
function measureAxis({ ctx: context }, labels) {
  context.save();
  context.font = FONT;
  const widths = (labels ?? []).map((label) => context.measureText(label).width + AXIS_PADDING_PX);
  context.restore();
  return Math.ceil(Math.max(MIN_AXIS_WIDTH_PX, ...widths));
}

/** The two plots, with a common time axis and cursor. */
export class Plots {
  /** @type {number | undefined} The time under the mouse pointer. */
  cursorMs;
  /** @type {Span[]} */
  #gaps = [];
  /** @type {Series | undefined} */
  #series;
  /** What the axis of each plot needs. Both get the larger, so that their times line up. */
  #axisWidths = [MIN_AXIS_WIDTH_PX, MIN_AXIS_WIDTH_PX];
  #valuePlot;
  #boundPlot;

  /** @param {(fromMs: number, toMs: number) => void} selectRange Receives a range that the user drags. */
  constructor(selectRange) {
    this.#valuePlot = this.#createPlot(getElement("value-plot"), true, selectRange);
    this.#boundPlot = this.#createPlot(getElement("bound-plot"), false, selectRange);
  }

  /**
   * The series of both plots are the band's upper and lower edge, the twin's value and the truth.
   * @param {HTMLElement} container
   * @param {boolean} isValuePlot
   * @param {(fromMs: number, toMs: number) => void} selectRange
   * @returns {uPlot}
   */
  #createPlot(container, isValuePlot, selectRange) {
    const [linear, stepped] = [uPlot.paths.linear?.(), uPlot.paths.stepped?.({ align: 1 })];
    /** @type {uPlot.Series.PathBuilder} */
    const paths = (...parameters) => (this.#series?.isInteger ? stepped : linear)?.(...parameters) ?? null;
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
    const markers = { show: false, filter: findIsolatedPoints, size: 4, fill: COLORS.line };
    const edge = { stroke: COLORS.line, width: isValuePlot ? 0 : 1, points: isValuePlot ? { show: false } : markers };
    const line = { stroke: COLORS.line, width: 1.5, points: markers };
    const truth = { stroke: COLORS.truth, width: 1, dash: isValuePlot ? [2, 3] : [], points: { show: false } };
    /** @type {uPlot.Options} */
    const options = {
      width: container.clientWidth,
      height: container.clientHeight,
      ms: 1,
      tzDate: (timeMs) => uPlot.tzDate(new Date(timeMs), "Etc/UTC"),
      padding: [8, 24, isValuePlot ? 8 : 0, 0],
      legend: { show: false },
      cursor: { y: false, points: { show: false }, drag: { setScale: false } },
      scales: { x: { auto: false } },
      axes: [
        { ...AXIS, size: isValuePlot ? 0 : 26, space: 90, values: isValuePlot ? () => [] : formatTicks },
        { ...AXIS, size: getAxisWidth, space: 22, values: (_, ticks) => ticks.map(formatValueTick) },
      ],
      series: [{}, ...[edge, edge, line, truth].map((style) => ({ ...style, paths }))],
      bands: [{ series: [1, 2], fill: COLORS.band }],
      hooks: {
        drawAxes: [(plot) => this.#gaps.forEach((gap) => drawGap(plot, gap, isValuePlot))],
        setSelect: [
          (plot) => {
            const { left, width } = plot.select;
            plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
            if (width > 0) {
              selectRange(plot.posToVal(left, "x"), plot.posToVal(left + width, "x"));
            }
          },
        ],
      },
    };
    const plot = new uPlot(options, [[], [], [], [], []], container);
    new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height: container.clientHeight })).observe(
      container,
    );
    return plot;
  }

  /**
   * @param {Series | undefined} series
   * @returns {void}
   */
  #setSeries(series) {
    const { points = [], truth = [], windowMs = 0 } = series ?? {};
    this.#series = series;
    const timesMs = points.map(({ timeMs }) => timeMs);
    const truthByTime = new Map(truth.map(({ timeMs, value }) => [timeMs, value]));
    const bounds = points.map(({ value, reading, window }) => {
      const bound = (reading ?? window?.mean)?.bound;
      return value === null || bound === undefined ? null : Number(bound);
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
    this.#valuePlot.setData(
      uPlot.join(
        tables,
        tables.map((columns) => columns.map(() => EXPAND_NULLS)),
      ),
      false,
    );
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
   * @returns {void}
   */
  draw(series, fromMs, toMs, extraGaps) {
    if (series !== this.#series) {
      this.#setSeries(series);
    }
    this.#gaps = [...joinSpans(series?.gaps ?? []), ...extraGaps];
    this.cursorMs = undefined;
    for (const plot of [this.#valuePlot, this.#boundPlot]) {
      plot.setScale("x", { min: fromMs, max: toMs });
      const { left = -1 } = plot.cursor;
      if (left >= 0) {
        this.cursorMs = plot.posToVal(left, "x");
      }
    }
  }
}

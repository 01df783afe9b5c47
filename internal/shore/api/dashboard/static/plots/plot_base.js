// What the chart's and the trend's uPlot instances have in common: axes, gaps, markers and zooming.

import { DAY_MS } from "../base/format.js";

/** @import {Span} from "../state/series.js" */
/** @import {AlarmMark} from "../state/chart.js" */
/** @typedef {{series: [highIndex: number, lowIndex: number], fill: string}} Band */
/** @typedef {{color: string, spans: Span[]}} HeldTrack */

export const COLORS = {
  text: "#93a1b1",
  grid: "#222c38",
  line: "#6cb6ff",
  band: "#6cb6ff4d",
  truth: "#ffffff",
  gap: "#93a1b140",
  held: "#f0b849",
  alarm: "#ff7b72",
};
const FONT = "11px system-ui, sans-serif";
const AXIS = { stroke: COLORS.text, font: FONT, grid: { stroke: COLORS.grid, width: 1 }, ticks: { show: false } };
const HATCH_SPACING_PX = 8;
const HELD_BAR_HEIGHT_PX = 4;
const ISOLATED_BAND_WIDTH_PX = 5;
/** A mode of uPlot.join. Without it, a line would cross a gap in which the other table has points. */
const EXPAND_NULLS = 2;
export const MIN_AXIS_WIDTH_PX = 64;
const AXIS_PADDING_PX = 12;
/** A shorter drag is a click during which the pointer moved. */
const MIN_DRAG_PX = 8;
/** uPlot's own steps between value ticks end at 1e32, and it draws nothing for a greater range. */
const VALUE_TICK_STEPS = [...Array(340).keys()].flatMap((index) =>
  [1, 2, 2.5, 5].map((significand) => Number(`${significand}e${index - 32}`)),
);
/** The length of a padded range within this limit is finite. */
const MAX_PLOTTED_VALUE = 1e307;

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
 * A band needs two points, so an isolated sample, such as a decimated one, gets a bar from edge to edge.
 * @param {uPlot} plot
 * @param {Band} band
 * @returns {void}
 */
function drawIsolatedBounds(plot, { series: [highIndex, lowIndex], fill }) {
  const { ctx: context, bbox: box, data } = plot;
  const width = ISOLATED_BAND_WIDTH_PX * devicePixelRatio;
  context.save();
  context.fillStyle = fill;
  for (const index of findIsolatedPoints(plot, highIndex)) {
    const x = plot.valToPos(data[0][index], "x", true);
    const [top, bottom] = [highIndex, lowIndex].map((edge) => plot.valToPos(Number(data[edge][index]), "y", true));
    if (x >= box.left && x <= box.left + box.width) {
      context.fillRect(x - width / 2, top, width, bottom - top);
    }
  }
  context.restore();
}

/**
 * Draws a dashed bar along the lower edge while a stream's samples are held, each stream's above the previous one's.
 * @param {uPlot} plot
 * @param {HeldTrack[]} tracks
 * @returns {void}
 */
function drawHeldTracks(plot, tracks) {
  const { ctx: context, bbox: box } = plot;
  const height = HELD_BAR_HEIGHT_PX * devicePixelRatio;
  context.save();
  context.setLineDash([height, height / 2]);
  tracks.forEach(({ color, spans }, index) => {
    const [bars, y] = [new Path2D(), box.top + box.height - (1.5 * index + 0.5) * height];
    for (const { fromMs, toMs } of spans) {
      const left = Math.max(plot.valToPos(fromMs, "x", true), box.left);
      const right = Math.min(plot.valToPos(toMs, "x", true), box.left + box.width);
      if (left < right) {
        bars.moveTo(left, y);
        bars.lineTo(Math.max(right, left + 1), y);
      }
    }
    Object.assign(context, { strokeStyle: color, lineWidth: height });
    context.stroke(bars);
  });
  context.restore();
}

/**
 * @param {uPlot} plot
 * @param {AlarmMark} mark
 * @returns {void}
 */
function drawAlarmMark(plot, { raisedMs, threshold }) {
  const { ctx: context, bbox: box } = plot;
  const [x, y] = [plot.valToPos(raisedMs, "x", true), plot.valToPos(threshold ?? NaN, "y", true)];
  const [area, lines] = [new Path2D(), new Path2D()];
  area.rect(box.left, box.top, box.width, box.height);
  // A path ignores a point that is not finite.
  lines.moveTo(x, box.top);
  lines.lineTo(x, box.top + box.height);
  lines.moveTo(box.left, y);
  lines.lineTo(box.left + box.width, y);
  context.save();
  context.clip(area);
  Object.assign(context, { strokeStyle: COLORS.alarm, lineWidth: 1.5 * devicePixelRatio });
  context.setLineDash([6, 3]);
  context.stroke(lines);
  context.restore();
}

/**
 * @param {uPlot} _plot
 * @param {number[]} timesMs
 * @returns {string[]}
 */
function formatTicks(_plot, timesMs) {
  const hasDate = timesMs[timesMs.length - 1] - timesMs[0] > DAY_MS;
  const timeEnd = timesMs.some((timeMs) => timeMs % 1000 !== 0) ? 23 : 19;
  return timesMs.map((timeMs) =>
    new Date(timeMs)
      .toISOString()
      .slice(hasDate ? 5 : 11, hasDate ? 16 : timeEnd)
      .replace("T", " "),
  );
}

/**
 * @param {uPlot} plot
 * @param {string[] | null} labels
 * @returns {number} The width in CSS pixels of an axis that shows every digit of labels.
 */
export function measureAxis({ ctx: context }, labels) {
  context.save();
  context.font = FONT;
  const widths = (labels ?? []).map((label) => context.measureText(label).width + AXIS_PADDING_PX);
  context.restore();
  return Math.ceil(Math.max(MIN_AXIS_WIDTH_PX, ...widths));
}

/**
 * The series hold only what the range needs, but that includes a point on each side, which uPlot would ignore.
 * A plot without values gets a range too: uPlot would hide its axis, which shifts its times against the others'.
 * @param {uPlot} plot
 * @param {number} [threshold] The range includes it.
 * @returns {uPlot.Range.MinMax}
 */
function getValueRange({ data }, threshold) {
  let [min, max] = [threshold ?? Infinity, threshold ?? -Infinity];
  for (const column of data.slice(1)) {
    for (const value of column) {
      min = Math.min(min, value ?? min);
      max = Math.max(max, value ?? max);
    }
  }
  const [low, high] = [min, max].map((value) => Math.min(Math.max(value, -MAX_PLOTTED_VALUE), MAX_PLOTTED_VALUE));
  return min <= max ? uPlot.rangeNum(low, high, 0.1, true) : [0, 1];
}

/**
 * @param {uPlot} plot
 * @param {number[]} ticks
 * @returns {string[]} Each tick without the error of its binary fraction, or no label for a plot without values.
 */
function formatValueTicks({ data }, ticks) {
  const hasValues = data.slice(1).some((column) => Array.from(column).some((value) => typeof value === "number"));
  return ticks.map((tick) => (hasValues ? String(Number(tick.toPrecision(15))) : ""));
}

/**
 * @param {string} color
 * @returns {uPlot.Series.Points}
 */
export function createMarkers(color) {
  return { show: false, filter: findIsolatedPoints, size: 4, fill: color };
}

/**
 * uPlot's own steps continue through a gap and are clipped there, which leaves a sliver of the step at its end.
 * @param {uPlot} plot
 * @param {number} seriesIndex
 * @returns {Path2D} Steps that end at each null.
 */
function traceSteps(plot, seriesIndex) {
  const path = new Path2D();
  /** @type {number | undefined} */
  let previousY;
  Array.from(plot.data[seriesIndex]).forEach((value, index) => {
    if (value === null) {
      previousY = undefined;
    } else if (value !== undefined) {
      const [x, y] = [plot.valToPos(plot.data[0][index], "x", true), plot.valToPos(value, "y", true)].map(Math.round);
      path[previousY === undefined ? "moveTo" : "lineTo"](x, previousY ?? y);
      path.lineTo(x, y);
      previousY = y;
    }
  });
  return path;
}

/**
 * @param {() => boolean | undefined} isInteger
 * @returns {uPlot.Series.PathBuilder} Steps for integers, and otherwise straight lines.
 */
export function createPaths(isInteger) {
  const [linear, stepped] = [uPlot.paths.linear?.(), uPlot.paths.stepped?.({ align: 1 })];
  return (plot, seriesIndex, ...range) => {
    const paths = (isInteger() ? stepped : linear)?.(plot, seriesIndex, ...range) ?? null;
    return paths && isInteger() ? { ...paths, stroke: traceSteps(plot, seriesIndex) } : paths;
  };
}

/**
 * A window of integers has no mean, so its extremes are its lines. Those of a counter coincide in one that rises.
 * @param {string} color
 * @param {() => boolean | undefined} isInteger
 * @returns {uPlot.Series[]} The styles of a band's upper edge, its lower edge and the line inside it.
 */
export function createValueSeries(color, isInteger) {
  const line = { stroke: color, width: 1.5, points: createMarkers(color), paths: createPaths(isInteger) };
  const edge = { ...line, stroke: () => (isInteger() ? color : "transparent"), points: { show: false } };
  return [edge, edge, line];
}

/**
 * uPlot.join keeps one value per time, and readings can share a timestamp. So it joins their row numbers.
 * @param {uPlot.AlignedData[]} tables
 * @returns {uPlot.AlignedData}
 */
export function joinTables(tables) {
  const modes = tables.map((columns) => columns.map(() => EXPAND_NULLS));
  /** @type {number[]} */
  const timesMs = [];
  /** @type {number[][]} */
  const rows = tables.map(() => []);
  /** @type {(table: uPlot.AlignedData, index: number) => number} */
  const getNextMs = ([times], index) => times[rows[index].length] ?? Infinity;
  for (let timeMs; (timeMs = Math.min(...tables.map(getNextMs))) < Infinity; timesMs.push(timeMs)) {
    for (const [index, table] of tables.entries()) {
      if (getNextMs(table, index) === timeMs) {
        rows[index].push(timesMs.length);
      }
    }
  }
  const [, ...columns] = uPlot.join(
    tables.map(([, ...values], index) => [rows[index], ...values]),
    modes,
  );
  return [timesMs, ...columns];
}

/**
 * @param {uPlot[]} plots
 * @returns {number | undefined} The time under the mouse pointer.
 */
export function findCursorMs(plots) {
  const plot = plots.find(({ cursor }) => (cursor.left ?? -1) >= 0);
  return plot?.posToVal(plot.cursor.left ?? 0, "x");
}

/**
 * @typedef {object} PlotOptions
 * @property {uPlot.Series[]} series
 * @property {Band[]} bands
 * @property {boolean} hasTimeAxis
 * @property {boolean} hasGapLabels
 * @property {string} group The plots of a group share their cursor.
 * @property {(plot: uPlot, labels: string[] | null) => number} getAxisWidth
 * @property {() => Span[]} listGaps
 * @property {() => HeldTrack[]} listHeldTracks
 * @property {() => AlarmMark | undefined} [getMark]
 * @property {(fromMs: number, toMs: number) => void} selectRange Receives a range that the user drags.
 */

/**
 * @param {HTMLElement} container The plot keeps its size.
 * @param {PlotOptions} options
 * @returns {uPlot}
 */
export function createPlot(container, options) {
  const { series, bands, hasTimeAxis, hasGapLabels, group, getAxisWidth, listGaps, getMark, selectRange } = options;
  const getSize = () => ({ width: container.clientWidth, height: container.clientHeight });
  const observer = new ResizeObserver(() => plot.setSize(getSize()));
  const applySelection = () => {
    const { left, width } = plot.select;
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    if (width >= MIN_DRAG_PX) {
      selectRange(plot.posToVal(left, "x"), plot.posToVal(left + width, "x"));
    }
  };
  /** @type {(drawn: uPlot) => void} */
  const drawOverlays = (drawn) => {
    const mark = getMark?.();
    bands.forEach((band) => drawIsolatedBounds(drawn, band));
    drawHeldTracks(drawn, options.listHeldTracks());
    if (mark) {
      drawAlarmMark(drawn, mark);
    }
  };
  /** @type {uPlot.Options} */
  const plotOptions = {
    ...getSize(),
    ms: 1,
    tzDate: (timeMs) => uPlot.tzDate(new Date(timeMs), "Etc/UTC"),
    padding: [8, 24, hasTimeAxis ? 0 : 8, 0],
    legend: { show: false },
    cursor: {
      y: false,
      points: { show: false },
      drag: { setScale: false },
      sync: { key: group, filters: { pub: (type) => type === "mousemove" } },
    },
    scales: { x: { auto: false }, y: { range: (scaled) => getValueRange(scaled, getMark?.()?.threshold) } },
    axes: [
      { ...AXIS, size: hasTimeAxis ? 26 : 0, space: 90, values: hasTimeAxis ? formatTicks : () => [] },
      {
        ...AXIS,
        size: getAxisWidth,
        space: (_plot, _axis, _min, _max, height) => Math.min(height / 3, 22),
        incrs: VALUE_TICK_STEPS,
        values: formatValueTicks,
      },
    ],
    series: [{}, ...series],
    bands,
    hooks: {
      drawAxes: [(drawn) => listGaps().forEach((gap) => drawGap(drawn, gap, hasGapLabels))],
      draw: [drawOverlays],
      setSelect: [applySelection],
      destroy: [() => observer.disconnect()],
    },
  };
  const plot = new uPlot(plotOptions, [[], ...series.map(() => [])], container);
  observer.observe(container);
  return plot;
}

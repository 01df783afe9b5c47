// The trend's export.

import { describeEnum, parseDuration, parseTimestamp, toTimestamp } from "../api/wire.js";
import { UNRECEIVED_LABEL, clipSpans } from "./series.js";

/** @import {HistoryWindow, Reading, Series, Span, Trace} from "./series.js" */

const SAMPLE_COLUMNS = ["value", "bound", "quality"];
const WINDOW_COLUMNS = ["mean", "mean_bound", "minimum", "minimum_bound", "maximum", "maximum_bound", "completeness"];
/** @type {[string, (data: Partial<Reading & HistoryWindow>) => unknown][]} Each is in the file only if a row has it. */
const OPTIONAL_COLUMNS = [
  ["time_resolution_ms", ({ timeResolution }) => timeResolution && parseDuration(timeResolution)],
  ["time_estimated", ({ timeEstimated }) => timeEstimated],
  ["held", ({ held }) => held],
  ["disputed_value", ({ disputedValue }) => disputedValue],
];
/** Without it, Excel does not read the file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";

/**
 * @param {string} text
 * @returns {string} A field that a spreadsheet does not take for a formula.
 */
function quoteText(text) {
  return `"${text.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;
}

/**
 * History has no gap until a sample is overdue, but an export must account for all of its range.
 * @param {Series} series
 * @returns {Span[]} Its gaps within its range, and the end of that if its samples can be in transit.
 */
function listGaps({ points, gaps, fromMs, toMs, transitFromMs = -Infinity }) {
  const last = points.findLast(({ reading, window }) => reading ?? window);
  const pointEndMs = last?.window ? parseTimestamp(last.window.to) : (last?.timeMs ?? -Infinity) + 1;
  const extended = gaps.map((gap) => (gap.label === UNRECEIVED_LABEL ? { ...gap, toMs } : gap));
  const known = clipSpans(extended, { fromMs, toMs });
  const knownMs = known.reduce((endMs, gap) => Math.max(endMs, gap.toMs), Math.max(pointEndMs, fromMs));
  const tail = { fromMs: knownMs, toMs, label: UNRECEIVED_LABEL };
  return Math.max(knownMs, transitFromMs) < toMs ? [...known, tail] : known;
}

/**
 * @param {Omit<Trace, "color">[]} traces All hold samples, or all hold windows.
 * @returns {string} One row for each sample or window in their range, with every digit, and one for each gap.
 */
export function formatCsv(traces) {
  const columns = traces[0]?.series.windowMs ? WINDOW_COLUMNS : SAMPLE_COLUMNS;
  const allPoints = traces.flatMap(({ series }) => series.points);
  const allData = allPoints.flatMap(({ reading, window }) => reading ?? window ?? []);
  const optionalColumns = OPTIONAL_COLUMNS.filter(([, getField]) => allData.some(getField));
  const rows = traces.flatMap(({ name, unit, series }) => {
    /** @type {{timeMs: number, endMs?: number, fields: unknown[], data?: Reading | HistoryWindow}[]} */
    const entries = listGaps(series).map((gap) => ({
      timeMs: gap.fromMs,
      endMs: gap.toMs,
      fields: [...columns.map(() => ""), gap.label],
    }));
    for (const { timeMs, reading, window } of series.points) {
      if (reading) {
        const fields = [reading.value ?? reading.intValue, reading.bound, describeEnum(reading.quality), ""];
        entries.push({ timeMs, fields, data: reading });
      } else if (window && timeMs === parseTimestamp(window.from)) {
        // A code has no mean.
        const mean = series.isInteger ? undefined : window.mean;
        const estimates = [mean, window.minimum, window.maximum].flatMap((item) => [item?.value, item?.bound]);
        const fields = [...estimates, window.completeness, ""];
        entries.push({ timeMs, endMs: parseTimestamp(window.to), fields, data: window });
      }
    }
    return entries
      .filter(({ timeMs, endMs = timeMs + 1 }) => endMs > series.fromMs && timeMs < series.toMs)
      .sort((a, b) => a.timeMs - b.timeMs)
      .map(({ timeMs, endMs, fields, data }) => {
        const times = [toTimestamp(timeMs), endMs && toTimestamp(endMs)];
        const optionalFields = optionalColumns.map(([, getField]) => data && getField(data));
        return [quoteText(name), quoteText(unit), ...times, ...fields, ...optionalFields];
      });
  });
  const header = ["stream", "unit", "time", "end", ...columns, "gap", ...optionalColumns.map(([name]) => name)];
  return BYTE_ORDER_MARK + [header, ...rows].map((row) => `${row.join(",")}\r\n`).join("");
}

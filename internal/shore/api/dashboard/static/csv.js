// The trend's export.

import { describeEnum, toTimestamp } from "./messages.js";

/** @import {Trace} from "./series.js" */

const SAMPLE_COLUMNS = ["value", "bound", "quality"];
const WINDOW_COLUMNS = ["mean", "mean_bound", "minimum", "minimum_bound", "maximum", "maximum_bound", "completeness"];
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
 * @param {Trace[]} traces All hold samples, or all hold windows.
 * @param {number} fromMs
 * @param {number} toMs
 * @returns {string} One row for each sample or window in the range, with every digit, and one for each gap.
 */
export function formatCsv(traces, fromMs, toMs) {
  const columns = traces[0]?.series.windowMs ? WINDOW_COLUMNS : SAMPLE_COLUMNS;
  const rows = traces.flatMap(({ name, unit, series: { points, gaps } }) => {
    /** @type {{timeMs: number, endMs?: number, fields: unknown[]}[]} */
    const entries = gaps.map((gap) => ({
      timeMs: gap.fromMs,
      endMs: gap.toMs,
      fields: [...columns.map(() => ""), gap.label],
    }));
    for (const { timeMs, reading, window } of points) {
      if (reading) {
        const quality = describeEnum(reading.quality);
        entries.push({ timeMs, fields: [reading.value ?? reading.intValue, reading.bound, quality, ""] });
      } else if (window && timeMs === Date.parse(window.from)) {
        const estimates = [window.mean, window.minimum, window.maximum].flatMap((item) => [item?.value, item?.bound]);
        entries.push({ timeMs, endMs: Date.parse(window.to), fields: [...estimates, window.completeness, ""] });
      }
    }
    return entries
      .filter(({ timeMs, endMs = timeMs + 1 }) => endMs > fromMs && timeMs < toMs)
      .sort((a, b) => a.timeMs - b.timeMs)
      .map(({ timeMs, endMs, fields }) => {
        const times = [toTimestamp(timeMs), endMs && toTimestamp(endMs)];
        return [quoteText(name), quoteText(unit), ...times, ...fields];
      });
  });
  const header = ["stream", "unit", "time", "end", ...columns, "gap"];
  return BYTE_ORDER_MARK + [header, ...rows].map((row) => `${row.join(",")}\r\n`).join("");
}

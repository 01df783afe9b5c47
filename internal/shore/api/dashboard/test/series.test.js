import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { runInThisContext } from "node:vm";
import { joinTables } from "../static/plots/plot_base.js";
import { convertWindows, trimPoints } from "../static/state/series.js";

/** @import {WindowSeries} from "#messages" */

runInThisContext(readFileSync(new URL("../static/third_party/uplot/uPlot.iife.min.js", import.meta.url), "utf8"));

test("a window in which the type changed contains the readings of both types", () => {
  /** @type {(kind: WindowSeries["kind"], low: number, high: number, completeness: number) => WindowSeries} */
  const createSeries = (kind, low, high, completeness) => {
    const [minimum, maximum] = [low, high].map((value) => ({ value, bound: 0 }));
    const range = { from: "1970-01-01T00:00:00Z", to: "1970-01-01T00:00:10Z" };
    const statistics = { minimum, maximum, mean: minimum, goodCount: "1", badCount: "0", states: [] };
    const windows = [
      { ...range, ...statistics, completeness, meanStatus: /** @type {const} */ ("MEAN_STATUS_LINEAR") },
    ];
    return { stream: "", unit: "", kind, period: 0, windows };
  };
  const { points, gaps, isInteger } = convertWindows(
    [
      createSeries("KIND_INT", 7, 5000, 0.7),
      createSeries("KIND_FLOAT", 0.5, 9, 0.2),
      createSeries("KIND_UINT", 1, 2, 0.1),
    ],
    "",
  );
  assert.deepEqual([points[0].low, points[0].high, points[0].value, gaps, isInteger], [0.5, 5000, null, [], false]);
});

test("joined tables keep every reading of a timestamp", () => {
  const [times, otherTimes] = [
    [1, 1, 1, 3],
    [1, 2, 3, 3],
  ];
  const joined = joinTables([
    [times, [10, 5000, 11, 12]],
    [otherTimes, [20, 21, 22, 23]],
  ]);
  assert.deepEqual(joined, [
    [1, 1, 1, 2, 3, 3],
    [10, 5000, 11, undefined, 12, undefined],
    [20, undefined, undefined, 21, 22, 23],
  ]);
});

test("a range keeps every reading of its first and last timestamp", () => {
  const points = [0, 1, 2, 2, 3, 4, 4, 5, 6].map((timeMs) => ({ timeMs, value: 0, low: 0, high: 0 }));
  const timesMs = trimPoints(points, 2, 4).map(({ timeMs }) => timeMs);
  assert.deepEqual(timesMs, [1, 2, 2, 3, 4, 4, 5]);
});

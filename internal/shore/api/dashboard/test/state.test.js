import assert from "node:assert/strict";
import { test } from "node:test";
import { mergeValues } from "../static/state/values.js";
import { getElapsedMs, getNowMs } from "../static/base/clock.js";
import { listDeviceStates } from "../static/state/turbines.js";
import { toTimestamp } from "../static/api/wire.js";
import { Poller } from "../static/state/poller.js";
import { describePoint } from "../static/state/readout.js";
import { convertSampleSeries, convertWindows } from "../static/state/series.js";

/** @import {DeviceOverview, Series as SampleSeries, Value, Window, WindowSeries} from "#messages" */

test("elapsed time ignores a wall clock that steps back, and includes a suspension", (context) => {
  let [wallMs, monotonicMs] = [Date.now(), performance.now()];
  context.mock.method(Date, "now", () => wallMs);
  context.mock.method(performance, "now", () => monotonicMs);
  const startMs = getNowMs();
  wallMs -= 3_600_000;
  monotonicMs += 1000;
  assert.equal(Math.round(getElapsedMs(startMs)), 1001);
  wallMs += 60_000;
  assert.equal(Math.round(getElapsedMs(startMs)), 61_061);
});

test("a reply's age counts from its request, so a late reply is already expired", async (context) => {
  let monotonicMs = performance.now();
  context.mock.method(performance, "now", () => monotonicMs);
  const poller = new Poller(async () => (monotonicMs += 1800), 0);
  poller.stop();
  await new Promise(setImmediate);
  assert.ok(poller.reply !== undefined && poller.elapsedMs >= 1800 && poller.isExpired);
});

test("a turbine turns stale between two replies", () => {
  const counts = { widenedCount: 1, decimatedCount: 0, badCount: 0, freshCount: 1, staleCount: 0 };
  /** @type {(overview: DeviceOverview, reply: {elapsedMs: number, isExpired: boolean}) => string} */
  const getDeviceState = (overview, reply) => listDeviceStates(overview, reply)[0];
  const device = { site: "", device: "a", ...counts, freshFor: "0.300s", highFreshFor: "1.200s" };
  const states = [299, 300, 1200].map((elapsedMs) => getDeviceState(device, { elapsedMs, isExpired: false }));
  assert.deepEqual(states, ["widened", "partial", "stale"]);
  assert.equal(getDeviceState({ ...device, decimatedCount: 1 }, { elapsedMs: 0, isExpired: false }), "decimated");
  assert.equal(getDeviceState({ ...device, badCount: 1 }, { elapsedMs: 0, isExpired: false }), "fault");
  assert.equal(getDeviceState({ ...device, highFreshFor: undefined }, { elapsedMs: 300, isExpired: false }), "stale");
  assert.equal(getDeviceState(device, { elapsedMs: 0, isExpired: true }), "stale");
});

test("an older value neither replaces a newer one nor renews its age", () => {
  /** @type {(asOf?: string) => Value[]} */
  const createValues = (asOf) => [/** @type {Value} */ ({ stream: "site/a/speed", asOf })];
  const held = mergeValues(undefined, createValues("2027-01-07T12:00:00.500Z"), 1);
  assert.deepEqual(mergeValues(held, createValues("2027-01-07T12:00:00Z"), 2), held);
  assert.deepEqual(mergeValues(held, createValues(), 2), held);
  assert.equal(mergeValues(held, createValues("2027-01-07T12:00:01Z"), 2).get("speed")?.sentMs, 2);
});

/**
 * @param {number} second
 * @param {number[]} [statistics] The mean, the minimum and the maximum.
 * @param {number} [bound]
 * @returns {Window}
 */
function createWindow(second, statistics = [], bound = 0.5) {
  const [mean, minimum, maximum] = statistics.map((value) => ({ value, bound }));
  const [from, to] = [toTimestamp(second * 1000), toTimestamp(second * 1000 + 1000)];
  const counts = { goodCount: "1", badCount: "0", states: [], completeness: mean ? 1 : 0 };
  return { from, to, mean, minimum, maximum, meanStatus: "MEAN_STATUS_LINEAR", ...counts };
}

/** @type {(unit: string, windows: Window[], kind?: WindowSeries["kind"]) => WindowSeries} */
const createSeries = (unit, windows, kind = "KIND_FLOAT") => ({ stream: "", unit, kind, period: 0, windows });

test("a window's band includes the bounds of its extremes, and missing data is marked", () => {
  const windows = [{ ...createWindow(0, [5, 3, 8]), completeness: 0.5 }, createWindow(1)];
  const { points, gaps } = convertWindows([createSeries("kW", windows)], "kW");
  const expected = [
    [2.5, 5, 8.5],
    [2.5, 5, 8.5],
    [null, null, null],
  ];
  assert.deepEqual(
    points.map(({ low, value, high }) => [low, value, high]),
    expected,
  );
  assert.deepEqual(
    gaps.map(({ label }) => label),
    ["incomplete", "no data"],
  );
});

test("values in another unit are marked, not drawn", () => {
  const windows = convertWindows(
    [
      createSeries("kW", [createWindow(0, [3000, 3000, 3000]), createWindow(1)]),
      createSeries("MW", [createWindow(0), createWindow(1, [3, 3, 3])]),
    ],
    "MW",
  );
  /** @type {(unit: string, value: number) => SampleSeries} */
  const createPart = (unit, value) => ({
    stream: "",
    unit,
    gaps: [],
    samples: [{ time: toTimestamp(-value), value, bound: 0, quality: "QUALITY_GOOD" }],
  });
  const samples = convertSampleSeries([createPart("kW", 3000), createPart("MW", 3)], "MW");
  for (const { points, gaps } of [windows, samples]) {
    assert.deepEqual([...new Set(points.map(({ value }) => value))], [null, 3]);
    assert.deepEqual(
      gaps.map(({ label }) => label),
      ["other unit"],
    );
  }
});

test("a window of integer states shows their range, and a mean has no more digits than it needs", () => {
  const window = { ...createWindow(0, [36.4, 0, 520], 0), mean: { value: 36.4, bound: 1.3e-11 } };
  const readouts = /** @type {const} */ (["KIND_INT", "KIND_FLOAT"]).map((kind) => {
    const series = convertWindows([createSeries("", [window], kind)], "");
    assert.equal(series.points[0].value, kind === "KIND_INT" ? null : 36.4);
    return describePoint({ ...series, truth: [], fromMs: 0, toMs: 1000, windowMs: 1000 }, 500, "");
  });
  assert.deepEqual(readouts, [
    "1970-01-01 00:00:00  0 to 520",
    "1970-01-01 00:00:00  mean 36.40 ± 0.53, min 0, max 520",
  ]);
});

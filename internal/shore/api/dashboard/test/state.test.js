import assert from "node:assert/strict";
import { test } from "node:test";
import { mergeDecisions } from "../static/announcements.js";
import { mergeValues } from "../static/channels.js";
import { getElapsedMs, getNowMs } from "../static/clock.js";
import { getDeviceState } from "../static/farm.js";
import { toTimestamp } from "../static/messages.js";
import { Poller } from "../static/poller.js";
import { convertWindows } from "../static/series.js";

/** @import {Decision, Value} from "../static/messages.js" */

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
  const device = { device: "a", widenedCount: 1, badCount: 0, freshFor: "0.300s", highFreshFor: "1.200s" };
  const states = [299, 300, 1200].map((elapsedMs) => getDeviceState(device, { elapsedMs, isExpired: false }));
  assert.deepEqual(states, ["widened", "partial", "stale"]);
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

test("equal decisions within 10 s share a row, and an overlapping reply adds none", () => {
  /** @type {(decision: number, newLevel: number, fromS: number, toS: number, devices: string[]) => Decision} */
  const createDecision = (decision, newLevel, fromS, toS, devices) => ({
    first: { time: toTimestamp(fromS * 1000), kind: "widen", device: devices[0], priority: "low", newLevel, reason: "overload", decision, changes: [] },
    lastTime: toTimestamp(toS * 1000),
    devices,
  });
  let entries = mergeDecisions([], [createDecision(3, 1, 3, 12, ["b", "c"]), createDecision(2, 2, 2, 2, ["d"]), createDecision(1, 1, 1, 2, ["a", "b"])]);
  entries = mergeDecisions(entries, [createDecision(4, 1, 13, 13, ["e"]), createDecision(3, 1, 12, 12, ["c"])]);
  assert.deepEqual(
    entries.map(({ decisions, devices }) => `${[...decisions]} ${[...devices]}`),
    ["4 e", "2 d", "1,3 a,b,c"],
  );
});

test("a window's band includes the bounds of its extremes, and missing data is marked", () => {
  const [mean, minimum, maximum] = [5, 3, 8].map((value) => ({ value, bound: 0.5 }));
  const { points, gaps } = convertWindows([
    { from: toTimestamp(0), to: toTimestamp(1000), mean, minimum, maximum, badCount: "0", completeness: 0.5 },
    { from: toTimestamp(1000), to: toTimestamp(2000), badCount: "0", completeness: 0 },
  ]);
  assert.deepEqual(points.map(({ low, value, high }) => [low, value, high]), [[2.5, 5, 8.5], [2.5, 5, 8.5], [null, null, null]]);
  assert.deepEqual(gaps.map(({ label }) => label), ["incomplete", "no data"]);
});

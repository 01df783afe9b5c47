import assert from "node:assert/strict";
import { test } from "node:test";
import { formatCsv } from "../static/state/csv.js";
import { formatShortAge, parseTime } from "../static/base/format.js";
import { describePoint } from "../static/state/readout.js";
import { filterItems, parseSearch } from "../static/base/search.js";
import { convertSampleSeries, convertSamples, splitRange } from "../static/state/series.js";

test("a typed time is UTC, and an impossible one is refused", () => {
  const dayMs = Date.parse("2027-01-07T20:00:00Z");
  for (const text of ["04:56:00", " 4:56 ", "2027-01-07 04:56", "2027-01-07T04:56:00.0Z", "04:56 utc", "01-07 04:56"]) {
    assert.equal(parseTime(text, dayMs), Date.parse("2027-01-07T04:56:00Z"), text);
  }
  for (const text of ["0", "25:00", "2027-02-30 04:56", "04:56 PM", "07/01/2027 04:56"]) {
    assert.equal(parseTime(text, dayMs), NaN, text);
  }
});

test("a typed time without a date or a year is the last such time", () => {
  const nowMs = Date.parse("2027-01-07T20:00:00Z");
  assert.equal(parseTime("21:00", nowMs), Date.parse("2027-01-06T21:00:00Z"));
  assert.equal(parseTime("12-31 21:00", nowMs), Date.parse("2026-12-31T21:00:00Z"));
  assert.equal(parseTime("2027-01-08 00:00", nowMs), NaN);
});

test("a search word can have wildcards and alternatives", () => {
  const names = ["wtg01", "wtg12", "mast1"];
  /** @type {(text: string) => string} */
  const find = (text) =>
    filterItems(names, parseSearch(text, ["Stale"]), (name) => ({
      text: name,
      tags: name === "mast1" ? ["Stale"] : [],
    })).join();
  assert.deepEqual(["w*2", "wtg01, mast", "stale,12", "1*w"].map(find), ["wtg12", "wtg01,mast1", "wtg12,mast1", ""]);
});

test("a tile's age is rounded up", () => {
  assert.deepEqual([1, 99_000, 99_001, 6e6, Infinity].map(formatShortAge), ["1s", "99s", "2m", "2h", "?"]);
});

test("an export keeps names as text, every digit, and gaps", () => {
  const intValue = "18446744073709551615";
  const converted = convertSamples(
    [{ time: "1970-01-01T00:00:01Z", intValue, bound: 0, quality: "QUALITY_GOOD" }],
    [{ from: "1970-01-01T00:00:02Z", to: "1970-01-01T00:00:03Z", reason: "GAP_REASON_LOST" }],
  );
  const series = { ...converted, truth: [], fromMs: 0, toMs: 5000, windowMs: 0, isInteger: true };
  assert.deepEqual(formatCsv([{ name: '=a"/b', unit: "°C", series }]).split("\r\n"), [
    "\ufeffstream,unit,time,end,value,bound,quality,gap",
    `"'=a""/b","°C",1970-01-01T00:00:01.000Z,,${intValue},0,good,`,
    `"'=a""/b","°C",1970-01-01T00:00:02.000Z,1970-01-01T00:00:03.000Z,,,,lost`,
    `"'=a""/b","°C",1970-01-01T00:00:03.000Z,1970-01-01T00:00:05.000Z,,,,not received yet`,
    "",
  ]);
});

test("a time resolution is in the readout and the export", () => {
  const sample = { time: "1970-01-01T00:00:01Z", value: 2, bound: 0, quality: /** @type {const} */ ("QUALITY_GOOD") };
  const converted = convertSampleSeries(
    [{ stream: "", unit: "V", timeResolution: "0.050s", samples: [sample], gaps: [] }],
    "V",
  );
  const series = { ...converted, truth: [], fromMs: 1000, toMs: 1001, windowMs: 0, isInteger: false };
  assert.equal(describePoint(series, 1000, "V"), "1970-01-01 00:00:01.0 ± 50 ms  2 exact V");
  assert.deepEqual(formatCsv([{ name: "a/b", unit: "V", series }]).split("\r\n"), [
    "\ufeffstream,unit,time,end,value,bound,quality,gap,time_resolution_ms",
    `"a/b","V",1970-01-01T00:00:01.000Z,,2,0,good,,50`,
    "",
  ]);
});

test("aligned windows cover a range exactly", () => {
  for (let fromMs = 0; fromMs < 4000_000; fromMs += 97_000) {
    for (const toMs of [1000, 601_000, 86_400_000].map((lengthMs) => fromMs + lengthMs)) {
      let endMs = fromMs;
      for (const part of splitRange(fromMs, toMs, [1_800_000, 600_000, 20_000, 1000])) {
        assert.deepEqual([part.fromMs, part.fromMs % part.lengthMs, part.toMs % part.lengthMs], [endMs, 0, 0]);
        endMs = part.toMs;
      }
      assert.equal(endMs, toMs);
    }
  }
});

test("a tag that no item has matches no longer word", () => {
  const states = ["Connected", "Disconnected", "Stale", "Partly stale"];
  /** @type {(text: string) => string[]} */
  const find = (text) =>
    filterItems(["Disconnected", "Partly stale"], parseSearch(text, states), (state) => ({ text: "", tags: [state] }));
  const searches = ["connected", "STALE", "partly  stale", "disc"];
  assert.deepEqual(searches.map(find), [[], [], ["Partly stale"], ["Disconnected"]]);
});

test("a gap whose reason is uncertain says so", () => {
  const gap = { from: "1970-01-01T00:00:02Z", to: "1970-01-01T00:00:03Z", reason: "GAP_REASON_LOST", uncertain: true };
  assert.equal(convertSamples([], [gap]).gaps[0].label, "lost (uncertain)");
});

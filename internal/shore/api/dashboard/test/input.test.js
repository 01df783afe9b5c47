import assert from "node:assert/strict";
import { test } from "node:test";
import { formatCsv } from "../static/csv.js";
import { formatShortAge, parseTime } from "../static/format.js";
import { convertSamples } from "../static/series.js";

test("a typed time is UTC, and an impossible one is refused", () => {
  const dayMs = Date.parse("2027-01-07T20:00:00Z");
  for (const text of ["04:56:00", " 4:56 ", "2027-01-07 04:56", "2027-01-07T04:56:00.0Z", "04:56 utc"]) {
    assert.equal(parseTime(text, dayMs), Date.parse("2027-01-07T04:56:00Z"), text);
  }
  for (const text of ["0", "25:00", "2027-02-30 04:56", "04:56 PM", "07/01/2027 04:56"]) {
    assert.equal(parseTime(text, dayMs), NaN, text);
  }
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
  const series = { ...converted, truth: [], toMs: 5000, windowMs: 0, isInteger: true };
  assert.deepEqual(formatCsv([{ name: '=a"/b', unit: "°C", color: "", series }], 0, 5000).split("\r\n"), [
    "\ufeffstream,unit,time,end,value,bound,quality,gap",
    `"'=a""/b","°C",1970-01-01T00:00:01.000Z,,${intValue},0,good,`,
    `"'=a""/b","°C",1970-01-01T00:00:02.000Z,1970-01-01T00:00:03.000Z,,,,lost`,
    "",
  ]);
});

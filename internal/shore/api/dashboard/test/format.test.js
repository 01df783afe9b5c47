import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAge, formatInterval, formatReading } from "../static/base/format.js";

/**
 * @param {string} text A decimal number with at most 100 decimals.
 * @returns {bigint} Exactly the number times 10^100.
 */
function parseDecimal(text) {
  const [significand, exponent = "0"] = text.split("e");
  const [whole, fraction = ""] = significand.split(".");
  return BigInt(whole + fraction) * 10n ** BigInt(100 + Number(exponent) - fraction.length);
}

test("the interval that is shown contains the true one, and is at most 16% wider", () => {
  for (let index = 1; index <= 20_000; index++) {
    // toFixed(100) is exact in this range. Every second case has round numbers, which need ties.
    const digitCount = index % 2 === 0 ? 17 : 2;
    const value = Number((Math.sin(index) * 10 ** ((index % 13) - 4)).toPrecision(digitCount));
    const bound = Number(((1.1 + Math.cos(index * 7)) * 10 ** ((index % 11) - 4)).toPrecision(digitCount));
    const shown = formatInterval(value, bound);
    const [exactBound, shownBound] = [parseDecimal(bound.toFixed(100)), parseDecimal(shown.bound)];
    const error = parseDecimal(shown.value) - parseDecimal(value.toFixed(100));
    const message = `${value} ± ${bound} is shown as ${shown.value} ± ${shown.bound}`;
    assert.ok(exactBound + (error < 0n ? -error : error) <= shownBound, message);
    assert.ok(shownBound * 100n <= exactBound * 116n, message);
  }
});

test("intervals of any magnitude and unit are formatted", () => {
  assert.deepEqual(formatInterval(12.3456, 0.02), { value: "12.346", bound: "0.021" });
  assert.deepEqual(formatInterval(-0.004, 1), { value: "0.0", bound: "1.1" });
  assert.deepEqual(formatInterval(2_883_349, 6000, -3), { value: "2883.3", bound: "6.1" });
  assert.deepEqual(formatInterval(1e300, 0.5), { value: "1.00000000000000e300", bound: "1.0e286" });
  assert.deepEqual(formatInterval(0, 5e-324), { value: "0.0e-325", bound: "5.0e-324" });
  assert.equal(formatInterval(36.4, 1.3e-11).value, "36.400000000000");
  assert.deepEqual(formatInterval(0, 0), { value: "0", bound: "0" });
  assert.deepEqual(formatInterval(1, Infinity), { value: "0", bound: "∞" });
});

test("an exact reading keeps every digit, and a bad one has no number", () => {
  assert.deepEqual(formatReading({ intValue: "18446744073709551615", bound: 0 }), {
    value: "18446744073709551615",
    bound: "exact",
  });
  assert.deepEqual(formatReading({ value: 0.1 + 0.2, bound: 0 }), {
    value: "0.30000000000000004",
    bound: "exact",
  });
  assert.deepEqual(formatReading({ bound: 0.5 }), { value: "—", bound: "" });
});

test("ages are rounded up", () => {
  assert.deepEqual([0, 1901, 100_001, 7_200_001].map(formatAge), ["0.0 s", "2.0 s", "2 min", "2.1 h"]);
});

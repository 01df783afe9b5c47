import assert from "node:assert/strict";
import { test } from "node:test";
import { RowKeys, createRows } from "../static/state/announcement_rows.js";
import { extendLog } from "../static/state/announcement_log.js";

/** @import {Change, Row} from "../static/state/announcement_rows.js" */

const DEVICES = new Set("abcde");

/**
 * @param {number} sequence Also the second at which the change took effect.
 * @param {string} device
 * @param {number} newLevel
 * @param {string} [kind]
 * @returns {Change}
 */
function createChange(sequence, device, newLevel, kind = "WIDEN") {
  const cause = { sequence: String(sequence), effectiveTime: "", reason: "REASON_OVERLOAD", decision: sequence };
  const first = { ...cause, kind: `ANNOUNCEMENT_KIND_${kind}`, priority: "LOW", newLevel, device, changes: [] };
  return { sequence, device, effectiveMs: sequence * 1000, first: /** @type {any} */ (first) };
}

/** @type {(row: Row) => string} */
const describeRow = ({ changes, inForce }) => `${changes.map(({ device }) => device).join("")} ${inForce.length}`;

test("equal changes within 10 s share a row, but never pass the one that they end", () => {
  const changes = [createChange(1, "a", 1), createChange(2, "b", 2), createChange(3, "c", 1), createChange(4, "b", 1)];
  const rows = createRows([...changes, createChange(15, "e", 1)], [], DEVICES);
  assert.deepEqual(rows.map(describeRow), ["e 1", "b 1", "b 0", "ac 2"]);
});

test("the first row that names a turbine has its present level", () => {
  /** @type {Change[]} */
  const changes = [];
  for (let sequence = 1; sequence < 150; sequence++) {
    const level = Math.floor(Math.abs(Math.sin(sequence * 7)) * 3);
    changes.push(createChange(sequence, "abcde"[(sequence * sequence) % 5], level));
    const rows = createRows(changes, [], DEVICES);
    for (const [name, expected] of new Map(changes.map(({ device, first }) => [device, first.newLevel]))) {
      const row = rows.find((row) => row.changes.some(({ device }) => device === name));
      assert.equal(row?.changes[0].first.newLevel, expected);
    }
  }
});

test("a widening stays in force through shedding, until the log or a removal ends it", () => {
  const standing = [createChange(1, "a", 2), createChange(2, "b", 2), createChange(20, "c", 1)];
  const logged = [
    ...[standing[2], createChange(21, "removed", 1)],
    ...[createChange(40, "a", 2, "SHED"), createChange(41, "b", 0, "NARROW")],
  ];
  assert.deepEqual(createRows(logged, standing, DEVICES).map(describeRow), ["b 0", "a 1", "cremoved 1", "ab 1"]);
});

test("an overlapping read adds nothing twice, and a truncated one leaves no hole", () => {
  const [first, second, third] = [1, 2, 3].map((sequence) => createChange(sequence, "a", sequence));
  const log = extendLog({ changes: [first], isTruncated: false }, { changes: [first, second], isTruncated: false });
  assert.deepEqual(log.changes, [second, first]);
  assert.deepEqual(extendLog(log, { changes: [third], isTruncated: true }).changes, [third]);
});

test("a row keeps its key when the log restates it or adds an earlier change", () => {
  const [earlier, later, other] = [createChange(1, "a", 1), createChange(2, "b", 1), createChange(3, "c", 2)];
  const rowKeys = new RowKeys();
  const [key] = rowKeys.assignKeys(createRows([], [later], DEVICES));
  assert.deepEqual(rowKeys.assignKeys(createRows([later], [later], DEVICES)), [key]);
  const [otherKey, grownKey] = rowKeys.assignKeys(createRows([earlier, later, other], [later], DEVICES));
  assert.equal(grownKey, key);
  assert.notEqual(otherKey, key);
});

test("a lease stays in force while others start and end on other channels of its lane", () => {
  const changes = ["START x", "START y", "END y", "END x"].map((text, index) => {
    const [step, channel] = text.split(" ");
    const change = createChange(20 * index, "a", 0, `LEASE_${step}`);
    return { ...change, first: { ...change.first, changes: [{ channel, oldBound: 1, newBound: 1 }] } };
  });
  /** @type {(count: number) => number[]} */
  const listCounts = (count) => createRows(changes.slice(0, count), [], DEVICES).map((row) => row.inForce.length);
  assert.deepEqual([2, 3, 4].map(listCounts).map(String), ["1,1", "0,0,1", "0,0,0,0"]);
});

test("a lease's start on unknown channels ends no other lease", () => {
  for (const unknownChannel of ["x", "y"]) {
    const changes = ["x", "y"].map((channel, index) => {
      const change = createChange(20 * index, "a", 0, "LEASE_START");
      const first = { ...change.first, changes: [{ channel, oldBound: 1, newBound: 1 }] };
      return { ...change, first, changesDiffer: channel === unknownChannel };
    });
    assert.deepEqual(createRows(changes, [], DEVICES).map(describeRow), ["a 1", "a 1"]);
  }
});

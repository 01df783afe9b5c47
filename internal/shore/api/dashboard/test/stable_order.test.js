import assert from "node:assert/strict";
import { test } from "node:test";
import { StableOrder } from "../static/state/stable_order.js";

/** @type {(order: StableOrder, liveKeys: string, vacantKeys?: string) => string} */
const arrangeKeys = (order, liveKeys, vacantKeys = "") => {
  order.update([...liveKeys], (key) => vacantKeys.includes(key));
  return order.keys.join("");
};

test("pinned rows keep their index, and the others follow the live order", () => {
  const order = Object.assign(new StableOrder(), { pinnedCount: 2 });
  assert.equal(arrangeKeys(order, "abcd"), "abcd");
  assert.equal(arrangeKeys(order, "xdbc"), "abxdc");
  assert.equal(order.isSorted, false);
  order.reset();
  assert.equal(arrangeKeys(order, "xdbc"), "xdbc");
  assert.equal(order.isSorted, true);
});

test("a vacant row is replaced or dropped only if that moves no other", () => {
  const order = Object.assign(new StableOrder(), { pinnedCount: 9 });
  arrangeKeys(order, "abcd");
  assert.equal(arrangeKeys(order, "c", "abd"), "abc");
  assert.equal(arrangeKeys(order, "xc", "ab"), "xbc");
});

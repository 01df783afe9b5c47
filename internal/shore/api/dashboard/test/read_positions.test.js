import assert from "node:assert/strict";
import { test } from "node:test";
import { SitePosition } from "../static/api/read_positions.js";

/** @import {ReadPosition} from "#messages" */

/**
 * Starts a read, whose reply arrives when finish is called.
 * @param {SitePosition} position
 * @returns {{presented: string, finish: (epoch: string, index: number) => Promise<unknown>}}
 */
function beginRead(position) {
  let presented = "";
  /** @type {(reply: {positions: ReadPosition[]}) => void} */
  let answer = () => {};
  const done = position.read((positions) => {
    presented = positions.map(({ epoch, index }) => `${epoch}/${index}`).join();
    return new Promise((resolve) => (answer = resolve));
  });
  return {
    presented,
    finish: (epoch, index) => {
      answer({ positions: [{ site: "a", epoch, index: String(index), clusterTimeUs: "1", allowsLocalRead: true }] });
      return done;
    },
  };
}

test("a read presents the highest index, and none after replies of two epochs", async () => {
  const position = new SitePosition();
  const [first, second, third, fourth] = [0, 1, 2, 3].map(() => beginRead(position));
  assert.equal(first.presented, "");
  await second.finish("old", 10);
  await first.finish("old", 9);
  assert.equal(beginRead(position).presented, "old/10");
  await fourth.finish("new", 5);
  await third.finish("old", 11);
  const confirming = beginRead(position);
  assert.equal(confirming.presented, "");
  await confirming.finish("new", 6);
  await beginRead(position).finish("new", 7);
  assert.equal(beginRead(position).presented, "new/7");
});

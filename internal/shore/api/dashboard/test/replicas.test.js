import assert from "node:assert/strict";
import { test } from "node:test";
import { ReplicaMonitor } from "../static/state/replicas.js";

test("the page moves only to a ready replica that is clearly nearer", async (context) => {
  /** @type {Record<string, number>} */
  const roundTripsMs = { far: 60, similar: 55, near: 20, unready: 1 };
  /** @type {Record<string, number>} */
  const requestCounts = {};
  // The page's clock advances only while the one request in flight waits for its reply.
  let nowMs = performance.now();
  const wallOffsetMs = Date.now() - nowMs;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Date, "now", () => nowMs + wallOffsetMs);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    const [node] = url.split("/");
    requestCounts[node] = (requestCounts[node] ?? 0) + 1;
    nowMs += roundTripsMs[node];
    return { ok: true, json: async () => ({ sites: [{ replica: { ready: node !== "unready" } }] }) };
  });
  const monitor = new ReplicaMonitor("site", "token");
  const urls = Object.keys(roundTripsMs);
  for (let count = 1; count <= urls.length; count++) {
    monitor.setUrls(urls.slice(0, count));
    await new Promise(setImmediate);
    context.mock.timers.tick(100);
  }
  assert.equal(monitor.findNearest("far"), "far", "one request can include a handshake");
  while (urls.some((url) => requestCounts[url] < 4)) {
    context.mock.timers.tick(5);
    await new Promise(setImmediate);
  }
  assert.equal(monitor.findNearest("far"), "near");
  monitor.setUrls(["far", "similar"]);
  assert.equal(monitor.findNearest("far"), "far");
  monitor.stop();
});

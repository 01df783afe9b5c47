import assert from "node:assert/strict";
import { test } from "node:test";
import { describeLink } from "../static/state/links.js";

/** @import {Link} from "#messages" */

/** @type {Link} */
const standby = {
  name: "satellite",
  state: "LINK_STATE_STANDBY",
  downGateways: [],
  dayBytes: "1000000",
  monthBytes: "12340000",
  dailyBudgetBytes: "0",
  monthlyBudgetBytes: "500000000",
  minDelayRefuted: false,
};

test("a link shows its state, its bytes and a budget that runs out", () => {
  assert.deepEqual(describeLink(standby, false), {
    state: "fresh",
    label: "satellite standby · 12.3 of 500 MB this month",
    summary: "satellite standby",
  });
  assert.equal(describeLink(standby, true).state, "stale");
  assert.equal(describeLink({ ...standby, exhaustedIn: "600s" }, false).state, "fault");
  assert.match(describeLink({ ...standby, downGateways: ["gateway-2"] }, false).label, /down for gateway-2/);
});

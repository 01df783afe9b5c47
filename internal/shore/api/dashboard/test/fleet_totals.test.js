import assert from "node:assert/strict";
import { test } from "node:test";
import { sumAlarms } from "../static/state/fleet_totals.js";

/** @import {SiteRow} from "../static/state/fleet.js" */

test("the critical alarms of a twin that sends only worstAlarms are named", () => {
  const [trip, warning] = ["SEVERITY_CRITICAL", "SEVERITY_LOW"].map((severity) => ({ active: true, severity }));
  const overviews = [
    { worstAlarms: [trip] },
    { worstAlarms: [warning] },
    { worstAlarms: [trip], criticalAlarms: [trip] },
  ];
  const rows = /** @type {SiteRow[]} */ (overviews.map((last) => ({ name: "site", last, current: last })));
  assert.deepEqual(sumAlarms(rows).critical, [trip, trip]);
});

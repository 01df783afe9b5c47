import { ApiError, describeError } from "../api/node_pool.js";
import { parseDuration } from "../api/wire.js";
import { CostMeasurement } from "./costs.js";
import { FarmState } from "./farm.js";
import { FleetHealth } from "./health.js";
import { listLinkProblems } from "./links.js";
import { Poller, ResourceSlot } from "./poller.js";
import { ReplicaMonitor, listReports } from "./replicas.js";
import { getView } from "./route.js";
import { findLinkSilence } from "./site_condition.js";
import { TimeRange } from "./time_range.js";
import { TrendState } from "./trend.js";
import { TurbineDetails } from "./turbine_details.js";
import { listTurbines } from "./turbines.js";
import { followDeviceValues, listChannelRows } from "./values.js";

/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Demo} from "./demo.js" */
/** @import {AgedStatus} from "./replicas.js" */
/** @import {LinkSilence, SiteFacts} from "./site_condition.js" */
/** @import {Turbine} from "./turbines.js" */
/** @import {ChannelRow, ReceivedValue} from "./values.js" */

const OVERVIEW_INTERVAL_MS = 500;
const EXAMPLE_INTERVAL_MS = 5000;

/** The selected site: what all of its views share, and the state of each view. */
export class SiteState {
  range = new TimeRange();
  /** @type {Turbine[]} */
  turbines = [];
  /** @type {AgedStatus | undefined} */
  status;
  /** @type {{ageMs: number, startMs: number, reason: string} | undefined} Set while no replica serves the site. */
  outage;
  /** @type {LinkSilence | undefined} */
  linkSilence;
  /** @type {ReturnType<typeof listLinkProblems>} Empty unless the gateways report. */
  linkProblems = [];
  /** @type {string | undefined} The first turbine that has channels. */
  firstDevice;
  /** @type {ChannelRow[]} The channels of firstDevice, which the page offers whichever turbine is selected. */
  exampleRows = [];
  /** @type {ResourceSlot<Poller<Map<string, ReceivedValue>>>} */
  #exampleValues = new ResourceSlot();

  /**
   * @param {NodePool} pool
   * @param {string} name
   * @param {Demo | undefined} demo
   */
  constructor(pool, name, demo) {
    this.pool = pool;
    this.name = name;
    this.demo = demo;
    this.replicas = new ReplicaMonitor(name, pool.token);
    this.overview = new Poller(
      () => pool.call("GetOverview", { site: name }),
      OVERVIEW_INTERVAL_MS,
      ({ devices }) => devices.flatMap(({ freshFor, highFreshFor }) => [freshFor, highFreshFor]),
    );
    this.details = new TurbineDetails(pool, name);
    this.health = new FleetHealth(pool, name);
    this.costs = new CostMeasurement(pool, name);
    this.trend = new TrendState(pool, name, this.range);
    this.farm = new FarmState(this);
  }

  /** @returns {void} */
  stop() {
    const shared = [this.replicas, this.overview, this.details, this.#exampleValues];
    [...shared, this.health, this.trend, this.farm].forEach((resource) => resource.stop());
  }

  /** @returns {SiteState["outage"]} startMs is cluster time, or 0 if that is unknown. ageMs can be infinite. */
  #findOutage() {
    const { overview, status, range, replicas } = this;
    if (!overview.isExpired) {
      return undefined;
    }
    const unready = replicas.listReplicas().find(({ state }) => state === "fault");
    const reason = overview.error instanceof ApiError || !unready ? describeError(overview.error) : unready.label;
    if (overview.reply && !overview.reply.unverified) {
      return { ageMs: overview.elapsedMs, startMs: Math.max(range.nowMs - overview.elapsedMs, 0), reason };
    }
    // The page has not seen the outage begin, but the log has stood still since.
    const ageMs = Math.max(status?.entryAgeMs ?? Infinity, overview.elapsedMs);
    return { ageMs, startMs: status?.isExpired ? status.entryTimeMs : 0, reason };
  }

  /**
   * @param {SiteFacts | undefined} facts
   * @returns {void}
   */
  #updateLink(facts) {
    const { current, ageMs = 0, outageMs = 0 } = facts ?? {};
    const agesMs = listReports(this.status).map((report) => report.ageMs);
    const { gatewayTotals, links = [] } = this.status?.status ?? {};
    // The fleet's overview can have a newer report, with which outageMs has ended.
    const silenceMs = Math.min(...agesMs, current?.reportAge ? parseDuration(current.reportAge) + ageMs : Infinity);
    this.linkSilence = agesMs.length > 0 ? findLinkSilence(silenceMs, Boolean(gatewayTotals), outageMs) : undefined;
    this.linkProblems = agesMs.length > 0 && !this.linkSilence ? listLinkProblems(links) : [];
  }

  /**
   * Ages the replies, and starts and stops requests to match the URL.
   * @param {SiteFacts | undefined} facts The fleet's view of the site.
   * @returns {void}
   */
  update(facts) {
    const { pool, name, overview } = this;
    const view = getView();
    this.status = this.replicas.getNewestStatus();
    this.range.update(this.replicas.estimateClusterTimeMs());
    this.outage = this.#findOutage();
    this.#updateLink(facts);
    this.turbines = listTurbines(overview.reply?.devices ?? [], overview, this.details);
    this.firstDevice = overview.reply?.devices.find(
      ({ freshCount, widenedCount, badCount, staleCount }) => freshCount + widenedCount + badCount + staleCount > 0,
    )?.device;
    this.exampleRows = listChannelRows(
      this.#exampleValues.select(this.firstDevice, (device) =>
        followDeviceValues(pool, name, device, EXAMPLE_INTERVAL_MS),
      ),
    );
    this.farm.update(view === "farm");
    this.details.update(view === "farm" ? this.farm.device : undefined, this.turbines.length);
    this.trend.update(view === "trend" && this.status !== undefined);
    this.health.update(this, view === "health");
    if (view === "costs" && this.status && this.costs.requestedMs === undefined) {
      void this.costs.measure(this.status.clusterTimeMs);
    }
  }
}

import { CostMeasurement } from "./costs.js";
import { FarmState } from "./farm.js";
import { FleetHealth } from "./health.js";
import { Poller, ResourceSlot } from "./poller.js";
import { ReplicaMonitor, getLinkSilenceMs } from "./replicas.js";
import { getView } from "./route.js";
import { TimeRange } from "./time_range.js";
import { TrendState } from "./trend.js";
import { TurbineDetails } from "./turbine_details.js";
import { listTurbines } from "./turbines.js";
import { followDeviceValues, listChannelRows } from "./values.js";

/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Demo} from "./demo.js" */
/** @import {AgedStatus} from "./replicas.js" */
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
  /** @type {number | undefined} Undefined unless the link is down. */
  linkSilenceMs;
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

  /**
   * Ages the replies, and starts and stops requests to match the URL.
   * @returns {void}
   */
  update() {
    const { pool, name, overview } = this;
    const view = getView();
    this.status = this.replicas.getNewestStatus();
    this.linkSilenceMs = getLinkSilenceMs(this.status);
    this.range.update(this.replicas.estimateClusterTimeMs());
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

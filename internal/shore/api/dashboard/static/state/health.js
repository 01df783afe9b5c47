import { describeEnum } from "../api/wire.js";
import { filterItems, parseSearch } from "../base/search.js";
import { AnnouncementLog } from "./announcement_log.js";
import { Poller, ResourceSlot } from "./poller.js";
import { listReports } from "./replicas.js";
import { getParameter } from "./route.js";
import { StableOrder } from "./stable_order.js";
import { filterTurbines } from "./turbines.js";

/** @import {DeviceHealth} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {SiteState} from "./site.js" */
/** @import {Badge} from "./values.js" */
/** @typedef {Badge & {health: DeviceHealth}} HealthRow */

const HEALTH_INTERVAL_MS = 3000;
const CONNECTION_LABELS = ["planned", "connected", "disconnected", "unreachable", "stale", "unknown"];

/**
 * The health of a site's devices and gateways. The twin calls them connected for 15 s after their last message, so
 * the page qualifies that with the evidence that its banner and its tiles use.
 */
export class FleetHealth {
  order = new StableOrder();
  /** @type {Map<string, HealthRow>} By device. */
  rowByKey = new Map();
  /** @type {Badge[]} */
  gateways = [];
  /** @type {Badge[]} */
  shoreFaults = [];
  /** @type {ResourceSlot<AnnouncementLog>} */
  log = new ResourceSlot();
  isLogExtended = false;
  /** @type {string[] | undefined} The turbines that the log's filter selects, unless it selects all. */
  logDevices;
  matchCount = 0;
  /** @type {number | undefined} Undefined unless the state is current. */
  problemCount;
  /** @type {string | undefined} */
  #search;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.poller = new Poller(() => pool.call("GetFleetHealth", { site }), HEALTH_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.poller.stop();
    this.log.stop();
  }

  /**
   * @param {SiteState} site
   * @param {boolean} isVisible
   * @returns {void}
   */
  update(site, isVisible) {
    const { overview, status, replicas, turbines, linkSilenceMs } = site;
    const { reply: { devices = [], gateways = [] } = {}, error } = this.poller;
    const [isKnown, reports] = [!error && !overview.isExpired, listReports(status)];
    this.gateways = gateways.map(({ gateway, reporting }) => {
      if (isKnown && reporting && !reports.some(({ name, isOverdue }) => name === gateway && isOverdue)) {
        return { state: "fresh", label: gateway };
      }
      return { state: "stale", label: `${gateway} is ${isKnown ? "not reporting" : "unknown"}` };
    });
    this.shoreFaults = replicas.listFaults().map((label) => ({ state: "fault", label }));
    const staleNames = new Set(turbines.filter(({ states }) => states[0] === "stale").map(({ name }) => name));
    /** @type {(health: DeviceHealth) => string} */
    const getLabel = ({ device, state }) => {
      if (!isKnown || state !== "CONNECTION_STATE_CONNECTED") {
        return isKnown ? describeEnum(state) : "unknown";
      }
      return linkSilenceMs !== undefined ? "unreachable" : staleNames.has(device) ? "stale" : "connected";
    };
    /** @type {HealthRow[]} */
    const rows = devices.map((health) => {
      const label = getLabel(health);
      return { health, label, state: label !== "connected" ? "stale" : health.problems.length > 0 ? "fault" : "fresh" };
    });
    this.rowByKey = new Map(rows.map((row) => [row.health.device, row]));
    const problems = [...rows, ...this.gateways, ...this.shoreFaults].filter(({ state }) => state !== "fresh");
    this.problemCount = isKnown ? problems.length : undefined;
    this.#updateOrder(rows, isVisible ? (getParameter("health") ?? "") : undefined);
    this.#updateLog(site, isVisible);
  }

  /**
   * @param {SiteState} site
   * @param {boolean} isVisible
   * @returns {void}
   */
  #updateLog({ pool, name, status, turbines }, isVisible) {
    // A restore changes the epoch and rolls the log back, which then uses the same sequences again.
    const key = isVisible && status ? `${status.status.epoch}/${this.isLogExtended}` : undefined;
    const log = this.log.select(key, () => new AnnouncementLog(pool, name, this.isLogExtended));
    if (log) {
      const [all, matches] = [turbines, filterTurbines(turbines, getParameter("filter"))].map((selection) =>
        selection.map((turbine) => turbine.name),
      );
      this.logDevices = matches.length < all.length ? matches : undefined;
      log.update(all, this.logDevices);
    }
  }

  /**
   * @param {HealthRow[]} rows
   * @param {string | undefined} search Undefined if the list is not shown.
   * @returns {void}
   */
  #updateOrder(rows, search) {
    if (search !== this.#search) {
      this.#search = search;
      this.order.reset();
    }
    if (search !== undefined) {
      /** @type {(row: HealthRow) => number} */
      const getRank = ({ health, state }) => (health.problems.length > 0 ? 0 : state === "fresh" ? 2 : 1);
      const sorted = rows.toSorted((a, b) => getRank(a) - getRank(b));
      const matches = filterItems(sorted, parseSearch(search, CONNECTION_LABELS), ({ health, label }) => ({
        text: [health.device, health.version, health.channelList, ...health.problems].join(" "),
        tags: [label],
      }));
      this.matchCount = matches.length;
      this.order.update(matches.map(({ health }) => health.device));
    }
  }
}

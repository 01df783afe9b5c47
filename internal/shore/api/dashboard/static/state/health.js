import { describeEnum, parseDuration } from "../api/wire.js";
import { filterItems, parseSearch } from "../base/search.js";
import { AnnouncementLog } from "./announcement_log.js";
import { Poller, ResourceSlot } from "./poller.js";
import { listReports } from "./replicas.js";
import { getParameter } from "./route.js";
import { StableOrder } from "./stable_order.js";
import { STATE_NAMES, filterTurbines } from "./turbines.js";

/** @import {DeviceHealth} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {SiteState} from "./site.js" */
/** @import {Badge} from "./values.js" */
/**
 * @typedef {object} HealthFacts
 * @property {DeviceHealth} health
 * @property {string[]} problems Those of health, and those of its tile.
 * @property {number} readingAgeMs The age of its readings, which grows if only its source is silent.
 *
 * @typedef {Badge & HealthFacts} HealthRow
 */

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
    const { overview, status, replicas, turbines, linkSilence, linkProblems } = site;
    const { reply: { devices = [], gateways = [] } = {}, error } = this.poller;
    const [isKnown, reports] = [!error && !overview.isExpired, listReports(status)];
    this.gateways = gateways.map(({ gateway, reporting }) => {
      if (isKnown && reporting && !reports.some(({ name, isOverdue }) => name === gateway && isOverdue)) {
        return { state: "fresh", label: gateway };
      }
      return { state: "stale", label: `${gateway} is ${isKnown ? "not reporting" : "unknown"}` };
    });
    this.shoreFaults = replicas.listFaults().map((label) => ({ state: "fault", label }));
    const turbineByName = new Map(turbines.map((turbine) => [turbine.name, turbine]));
    /** @type {(health: DeviceHealth) => string} */
    const getLabel = ({ device, state }) => {
      if (!isKnown || linkSilence?.condition === "reconnecting") {
        return "unknown";
      }
      if (state !== "CONNECTION_STATE_CONNECTED") {
        return describeEnum(state);
      }
      return linkSilence ? "unreachable" : turbineByName.get(device)?.states[0] === "stale" ? "stale" : "connected";
    };
    /** @type {HealthRow[]} */
    const rows = devices.map((health) => {
      const [label, turbine] = [getLabel(health), turbineByName.get(health.device)];
      const { states = [], ageMs = Infinity, overview: { highLag = "" } = {} } = turbine ?? {};
      const problems = [...health.problems, ...(states.includes("fault") ? [STATE_NAMES.fault.toLowerCase()] : [])];
      // A slow channel's old sample is no silence, unless it is stale.
      const readingAgeMs = highLag && states[0] !== "stale" ? parseDuration(highLag) + overview.elapsedMs : ageMs;
      const state = label !== "connected" ? "stale" : problems.length > 0 ? "fault" : "fresh";
      return { health, problems, readingAgeMs, label, state };
    });
    this.rowByKey = new Map(rows.map((row) => [row.health.device, row]));
    const problems = [...rows, ...this.gateways, ...this.shoreFaults].filter(({ state }) => state !== "fresh");
    this.problemCount = isKnown ? problems.length + linkProblems.length : undefined;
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
      const getRank = ({ problems, state }) => (problems.length > 0 ? 0 : state === "fresh" ? 2 : 1);
      const sorted = rows.toSorted((a, b) => getRank(a) - getRank(b));
      const matches = filterItems(sorted, parseSearch(search, CONNECTION_LABELS), ({ health, problems, label }) => ({
        text: [health.device, health.version, health.channelList, ...problems].join(" "),
        tags: [label],
      }));
      this.matchCount = matches.length;
      this.order.update(matches.map(({ health }) => health.device));
    }
  }
}

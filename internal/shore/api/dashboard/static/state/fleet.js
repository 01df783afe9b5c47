// The state of every site, from the fleet's overview.

import { ApiError, NodePool, describeError } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, parseDuration, parseTimestamp } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { splitSearch } from "../base/search.js";
import { BacklogTracker } from "./backlog.js";
import { notifyChange } from "./changes.js";
import { Poller, REPLY_LIFETIME_MS, ResourceSlot, getFleetTiming } from "./poller.js";
import { getParameter } from "./route.js";
import { classifySite, isReportOverdue } from "./site_condition.js";

/** @import {GatewayTotals, GetFleetOverviewResponse, Site, SiteOverview} from "#messages" */
/** @import {SiteCondition, SiteFacts} from "./site_condition.js" */
/** @import {Badge} from "./values.js" */
/** @typedef {SiteFacts & Badge & {condition: SiteCondition, backlog: BacklogTracker}} SiteRow */

/** With the render interval, this keeps the time from a site's last answer to "unavailable" within 2 s. */
const OVERVIEW_LIFETIME_MS = 1800;
/** Two requests that each wait this long for one site must fit into the lifetime of the others' answers. */
const OVERVIEW_SITE_TIMEOUT = "0.7s";
/** The time by which a reply can be slower than the previous one, before the answers expire. */
const OVERVIEW_MARGIN_MS = 350;

/** What the page has learned of one site. */
class SiteRecord {
  /** @type {SiteOverview | undefined} The last answer. */
  overview;
  /** When its request was sent, or -Infinity if it is unverified. */
  sentMs = -Infinity;
  /** @type {string | undefined} Why the site has failed since. */
  failure;
  backlog = new BacklogTracker();
  /** The part of outageMs that has ended. */
  #pastOutageMs = 0;

  /** @returns {number} As in SiteFacts. It is infinite if the site has only failed. */
  get outageMs() {
    return this.#pastOutageMs + (this.failure === undefined ? 0 : getElapsedMs(this.sentMs));
  }

  /**
   * @param {SiteOverview} overview It is verified.
   * @param {number} sentMs
   * @returns {void}
   */
  addAnswer(overview, sentMs) {
    const { reportAge, gatewayTotals, time } = overview;
    const silenceMs = parseDuration(reportAge);
    const hasNewReport = this.failure === undefined && silenceMs < this.#pastOutageMs;
    this.#pastOutageMs = hasNewReport ? 0 : Math.min(this.outageMs, silenceMs);
    [this.overview, this.sentMs, this.failure] = [overview, sentMs, undefined];
    if (gatewayTotals) {
      this.backlog.update(gatewayTotals, parseTimestamp(time));
    }
  }
}

/**
 * @param {SiteRow} row
 * @returns {GatewayTotals | undefined} Those of its gateways, unless a report in them is overdue.
 */
export function getCurrentTotals({ current, ageMs }) {
  const totals = current?.gatewayTotals;
  return totals && !isReportOverdue(parseDuration(totals.age) + ageMs, true) ? totals : undefined;
}

/**
 * @param {SiteRow} row
 * @returns {string} The highest severity of its active alarms, when last known, or empty.
 */
export function getActiveSeverity({ last }) {
  const severity = describeEnum(last?.alarmCounts?.activeSeverity ?? "");
  return SEVERITIES.includes(severity) ? severity : "";
}

/** Follows all sites of a token, in every view. */
export class FleetState {
  /** @type {SiteRow[]} One for each site, by name. */
  rows = [];
  /** @type {Map<string, SiteRecord>} */
  #recordBySite = new Map();
  /** The time that the last request has taken. */
  #durationMs = 0;
  /** @type {ResourceSlot<Poller<GetFleetOverviewResponse>>} */
  #poller = new ResourceSlot();
  /** @type {ResourceSlot<Poller<GetFleetOverviewResponse>>} */
  #unverifiedPoller = new ResourceSlot();
  #pool;

  /** @param {NodePool} pool */
  constructor(pool) {
    this.#pool = pool;
  }

  /** @returns {void} */
  stop() {
    this.#poller.stop();
    this.#unverifiedPoller.stop();
  }

  /** @returns {boolean} Whether the first request has ended. */
  get isLoaded() {
    return Boolean(this.#poller.current?.reply ?? this.#poller.current?.error);
  }

  /** @returns {unknown} The failure of the newest request, if any. */
  get error() {
    return this.#poller.current?.error;
  }

  /** @returns {number} Cluster time, or 0 if it is unknown. */
  estimateClusterTimeMs() {
    const { reply, elapsedMs = 0 } = this.#poller.current ?? {};
    return parseTimestamp(reply?.sites[0]?.time) + elapsedMs || 0;
  }

  /**
   * @param {string} site
   * @returns {SiteRecord}
   */
  #getRecord(site) {
    const record = this.#recordBySite.get(site) ?? new SiteRecord();
    this.#recordBySite.set(site, record);
    return record;
  }

  /**
   * @param {NodePool} pool
   * @param {string} site Empty selects all.
   * @returns {Promise<GetFleetOverviewResponse>}
   */
  #requestOverview(pool, site) {
    const powerChannels = splitSearch(getParameter("powers") ?? "").flatMap((word) => word.split(",").filter(Boolean));
    const siteTimeout = this.rows.length > 1 && site === "" ? OVERVIEW_SITE_TIMEOUT : undefined;
    // A hidden window's timers can run only once a minute, and its title and sound must follow each request.
    return pool.call("GetFleetOverview", { site, powerChannels, siteTimeout }).finally(() => setTimeout(notifyChange));
  }

  /** @returns {Promise<GetFleetOverviewResponse>} */
  async #loadOverview() {
    const sentMs = getNowMs();
    try {
      const reply = await this.#requestOverview(this.#pool, "");
      reply.sites.forEach((overview) => this.#getRecord(overview.site).addAnswer(overview, sentMs));
      reply.unavailableSites.forEach(({ site, reason }) => (this.#getRecord(site).failure = reason));
      return reply;
    } catch (error) {
      // If no site answers, the twin gives the reason of only one.
      const isOfOneSite = this.rows.length > 1 && error instanceof ApiError && error.code === "unavailable";
      const reason = isOfOneSite ? "no quorum or no twin answers" : describeError(error);
      this.rows.forEach(({ name }) => (this.#getRecord(name).failure = reason));
      throw error;
    } finally {
      this.#durationMs = getElapsedMs(sentMs);
    }
  }

  /**
   * @param {NodePool} pool It is unverified.
   * @param {string} site
   * @returns {Promise<GetFleetOverviewResponse>}
   */
  async #loadLastState(pool, site) {
    const reply = await this.#requestOverview(pool, site);
    Object.assign(this.#getRecord(site), { overview: reply.sites[0], sentMs: -Infinity });
    return reply;
  }

  /**
   * @param {Site[]} sites
   * @param {string | undefined} unverifiedName The site whose last state is read without a quorum.
   * @returns {void}
   */
  update(sites, unverifiedName) {
    const { intervalMs } = getFleetTiming(sites.length > 1);
    const lifetimeMs = sites.length > 1 ? OVERVIEW_LIFETIME_MS : REPLY_LIFETIME_MS;
    this.rows = sites.map(({ name, labels }) => {
      const { overview: last, sentMs, failure: reason = "no reply", outageMs, backlog } = this.#getRecord(name);
      const ageMs = getElapsedMs(sentMs);
      const facts = { name, labels, last, current: ageMs <= lifetimeMs ? last : undefined, ageMs, reason, outageMs };
      return { ...facts, ...classifySite(facts), backlog };
    });
    const getIntervalMs = () => Math.min(intervalMs, lifetimeMs - OVERVIEW_MARGIN_MS - this.#durationMs);
    this.#poller.select(
      sites.length > 0 ? String(intervalMs) : undefined,
      () => new Poller(() => this.#loadOverview(), getIntervalMs),
    );
    this.#unverifiedPoller.select(unverifiedName, (name) => {
      const pool = new NodePool(this.#pool.urls, this.#pool.token, true);
      return new Poller(() => this.#loadLastState(pool, name), REPLY_LIFETIME_MS);
    });
  }
}

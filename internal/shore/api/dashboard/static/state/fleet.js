// The state of every site, from the fleet's overview.

import { NodePool, SITE_TIMEOUT, describeError } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, parseDuration, parseTimestamp } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { formatAge } from "../base/format.js";
import { splitSearch } from "../base/search.js";
import { notifyChange } from "./changes.js";
import { findLinkProblem } from "./links.js";
import { Poller, REPLY_LIFETIME_MS, ResourceSlot, getFleetTiming } from "./poller.js";
import { GATEWAY_REPORT_LIFETIME_MS, STANDBY_REPORT_LIFETIME_MS } from "./replicas.js";
import { getParameter } from "./route.js";

/** @import {GatewayTotals, GetFleetOverviewResponse, Site, SiteOverview} from "#messages" */
/** @import {Badge} from "./values.js" */
/**
 * @typedef {"unavailable" | "link down" | "stale" | "partly stale" | "degraded" | "fresh"
 *   | "no turbines"} SiteCondition
 *
 * @typedef {object} SiteFacts
 * @property {string} name
 * @property {Record<string, string>} labels
 * @property {SiteOverview} [last] The last answer, however old.
 * @property {SiteOverview} [current] The same, unless it is too old to describe the present.
 * @property {number} ageMs The age of last.
 * @property {string} reason Why current is absent.
 *
 * @typedef {SiteFacts & Badge & {condition: SiteCondition}} SiteRow
 */

/**
 * @param {SiteFacts} facts
 * @returns {Badge & {condition: SiteCondition}} The first condition that applies.
 */
export function classifySite({ current, last, ageMs }) {
  if (!current) {
    const label = last && Number.isFinite(ageMs) ? `Unavailable for ${formatAge(ageMs)}` : "Unavailable";
    return { condition: "unavailable", state: "stale", label };
  }
  const { deviceCount, staleDeviceCount, lanes, links, reportAge, gatewayTotals } = current;
  if (deviceCount === 0) {
    return { condition: "no turbines", state: "partial", label: "No turbines" };
  }
  const silenceMs = parseDuration(reportAge);
  if (silenceMs > (gatewayTotals ? GATEWAY_REPORT_LIFETIME_MS : STANDBY_REPORT_LIFETIME_MS)) {
    // Without a downlink, high values still arrive.
    const state = staleDeviceCount === deviceCount ? "stale" : "partial";
    return { condition: "link down", state, label: `Link down for ${formatAge(silenceMs + ageMs)}` };
  }
  if (staleDeviceCount === deviceCount) {
    return { condition: "stale", state: "stale", label: `All ${deviceCount} stale` };
  }
  if (staleDeviceCount > 0) {
    return { condition: "partly stale", state: "partial", label: `${staleDeviceCount} of ${deviceCount} stale` };
  }
  if (lanes.some(({ shed }) => shed > 0)) {
    return { condition: "partly stale", state: "partial", label: "Lanes shed" };
  }
  if (lanes.some(({ decimated }) => decimated > 0)) {
    return { condition: "degraded", state: "decimated", label: "Decimated" };
  }
  if (lanes.some(({ widened }) => widened > 0)) {
    return { condition: "degraded", state: "widened", label: "Widened" };
  }
  return findLinkProblem(links)?.state === "fault"
    ? { condition: "degraded", state: "fault", label: "Fresh, link fault" }
    : { condition: "fresh", state: "fresh", label: "Fresh" };
}

/**
 * @param {SiteRow} row
 * @returns {GatewayTotals | undefined} Those of its gateways, unless a report in them is overdue.
 */
export function getCurrentTotals({ current }) {
  const totals = current?.gatewayTotals;
  return totals && parseDuration(totals.age) <= GATEWAY_REPORT_LIFETIME_MS ? totals : undefined;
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
  /** @type {Map<string, {overview: SiteOverview, sentMs: number}>} A site that stops answering keeps its entry. */
  #answerBySite = new Map();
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
   * @param {NodePool} pool
   * @param {string} site Empty selects all.
   * @returns {Promise<GetFleetOverviewResponse>}
   */
  async #loadOverview(pool, site) {
    const sentMs = pool.isUnverified ? -Infinity : getNowMs();
    const reply = await pool
      .call("GetFleetOverview", {
        site,
        powerChannels: splitSearch(getParameter("powers") ?? "").flatMap((word) => word.split(",").filter(Boolean)),
        siteTimeout: this.rows.length > 1 && site === "" ? SITE_TIMEOUT : undefined,
      })
      // A hidden window's timers can run only once a minute, and its title and sound must follow each request.
      .finally(() => setTimeout(notifyChange));
    reply.sites.forEach((overview) => this.#answerBySite.set(overview.site, { overview, sentMs }));
    return reply;
  }

  /**
   * @param {Site[]} sites
   * @param {string | undefined} unverifiedName The site whose last state is read without a quorum.
   * @returns {void}
   */
  update(sites, unverifiedName) {
    const { intervalMs, lifetimeMs } = getFleetTiming(sites.length > 1);
    const failures = this.#poller.current?.reply?.unavailableSites ?? [];
    const reasonBySite = new Map(failures.map(({ site, reason }) => [site, reason]));
    this.rows = sites.map(({ name, labels }) => {
      const { overview: last, sentMs = -Infinity } = this.#answerBySite.get(name) ?? {};
      const ageMs = getElapsedMs(sentMs);
      const reason = this.error ? describeError(this.error) : (reasonBySite.get(name) ?? "no reply");
      const facts = { name, labels, last, current: ageMs <= lifetimeMs ? last : undefined, ageMs, reason };
      return { ...facts, ...classifySite(facts) };
    });
    this.#poller.select(
      sites.length > 0 ? String(intervalMs) : undefined,
      () => new Poller(() => this.#loadOverview(this.#pool, ""), intervalMs),
    );
    this.#unverifiedPoller.select(unverifiedName, (name) => {
      const pool = new NodePool(this.#pool.urls, this.#pool.token, true);
      return new Poller(() => this.#loadOverview(pool, name), REPLY_LIFETIME_MS);
    });
  }
}

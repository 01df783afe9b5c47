import { NodePool } from "../api/node_pool.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { AlarmScope } from "./alarm_scope.js";
import { Annunciator } from "./annunciator.js";
import { Demo } from "./demo.js";
import { FleetState } from "./fleet.js";
import { sumAlarms } from "./fleet_totals.js";
import { Poller, ResourceSlot } from "./poller.js";
import { RedundancyMonitor } from "./redundancy.js";
import { SPANNING_VIEWS, clearParameters, getParameter, getView, setParameters } from "./route.js";
import { SiteState } from "./site.js";
import { SiteList } from "./site_list.js";

/** @import {ListSitesResponse, Site} from "#messages" */

const SITES_INTERVAL_MS = 2000;
const QUORUM_INTERVAL_MS = 500;
/** After a move to the nearest replica has been undone by a failure, the next one waits this long. */
const MOVE_INTERVAL_MS = 10_000;
const CALLER_KEY = "twinsync-caller";
const LOOPBACK_HOSTS = ["localhost", "127.0.0.1", "[::1]"];

/**
 * A node's plain HTTP URL is on its loopback interface. Behind a proxy it would be the user's own.
 * @param {string[]} urls
 * @returns {string[]}
 */
function selectReachableUrls(urls) {
  const reachable = urls.filter((url) => url.startsWith("https:") || LOOPBACK_HOSTS.includes(location.hostname));
  // Equal origins must compare equal, whatever the letter case of a host in the plan.
  return reachable.length > 0 ? reachable.map((url) => new URL(url).origin) : [location.origin];
}

/**
 * After a handover, the URL can name a site that only the tab's previous user may see. A user's own link to such a site
 * stays, so that no other site is taken for it.
 * @param {ListSitesResponse} reply
 * @returns {void}
 */
function forgetPreviousSelection({ caller, sites }) {
  const [isHandover, site] = [(sessionStorage.getItem(CALLER_KEY) ?? caller) !== caller, getParameter("site")];
  sessionStorage.setItem(CALLER_KEY, caller);
  if (isHandover && (site ? !sites.some(({ name }) => name === site) : getView() === "fleet")) {
    clearParameters();
  }
}

/** Everything that belongs to one token, from sign-in to sign-out. */
export class Session {
  /** @type {ResourceSlot<SiteState>} Empty unless the token has the site siteName. */
  site = new ResourceSlot();
  /** @type {string | undefined} Undefined while the page shows all sites, or if the token has none. */
  siteName;
  /** @type {string | undefined} The site of a view that needs one, if the URL names none. */
  defaultName;
  /** @type {ResourceSlot<AlarmScope>} */
  alarms = new ResourceSlot();
  siteList = new SiteList();
  /** Those of all sites, and those of the site that is shown if there is one. */
  fleetAlarms = sumAlarms([]);
  shownAlarms = this.fleetAlarms;
  annunciator = new Annunciator();
  /** Cluster time, or 0 if it is unknown. */
  nowMs = 0;
  /** If not, nowMs counts from a log entry of unknown age. */
  isTimeKnown = false;
  /** @type {string[]} Those of the sites that are shown. */
  missingTwins = [];
  #redundancy;
  /** @type {string | undefined} The site whose unverified state the user has asked for. */
  #unverifiedName;
  /** @type {ResourceSlot<Poller<unknown>>} While the page is unverified, it gets a reply once the site serves again. */
  #quorumProbe = new ResourceSlot();
  #movedMs = -Infinity;

  /**
   * @param {NodePool} pool
   * @param {string} demoUrl Empty outside the demo.
   */
  constructor(pool, demoUrl) {
    this.pool = pool;
    this.demo = demoUrl === "" ? undefined : new Demo(demoUrl, pool.token);
    this.fleet = new FleetState(pool);
    this.#redundancy = new RedundancyMonitor(pool);
    this.sites = new Poller(() => pool.call("ListSites", {}), SITES_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.sites.stop();
    this.site.stop();
    this.fleet.stop();
    this.#redundancy.stop();
    this.alarms.stop();
    this.#quorumProbe.stop();
  }

  /** @returns {boolean} */
  get hasSeveralSites() {
    return (this.sites.reply?.sites.length ?? 0) > 1;
  }

  /** @returns {boolean} Whether the view covers all of several sites. */
  get spansSites() {
    const view = getView();
    return this.hasSeveralSites && (view === "fleet" || (SPANNING_VIEWS.includes(view) && !getParameter("site")));
  }

  /** @returns {boolean} Whether the page shows a twin's last state, which no quorum has confirmed. */
  get isUnverified() {
    return this.#unverifiedName !== undefined;
  }

  /**
   * @param {boolean} isUnverified It ends by itself once the site serves again, or another one is selected.
   * @returns {void}
   */
  setUnverified(isUnverified) {
    this.#unverifiedName = isUnverified ? this.siteName : undefined;
  }

  /** @returns {void} */
  update() {
    const sites = this.sites.reply?.sites ?? [];
    const isFirstList = this.defaultName === undefined;
    if (isFirstList && this.sites.reply) {
      forgetPreviousSelection(this.sites.reply);
    }
    if (isFirstList && this.hasSeveralSites && location.hash.length <= 1) {
      setParameters({ view: "fleet" });
    }
    // A site that is added later must not replace the default.
    const names = [getParameter("site"), this.defaultName, sites[0]?.name];
    this.defaultName = names.find((candidate) => sites.some(({ name }) => name === candidate));
    this.siteName = this.spansSites ? undefined : (getParameter("site") ?? this.defaultName);
    this.fleet.update(sites, this.#unverifiedName);
    this.#updateSite(sites);
    const [fleet, site, fleetTimeMs] = [this.fleet, this.site.current, this.fleet.estimateClusterTimeMs()];
    const [siteTimeMs, hasSiteTime] = [site?.range.nowMs ?? 0, Number.isFinite(site?.status?.entryAgeMs)];
    this.nowMs = Math.max(siteTimeMs, hasSiteTime ? 0 : fleetTimeMs, this.nowMs);
    this.isTimeKnown ||= hasSiteTime || fleetTimeMs > 0;
    this.#redundancy.update(this.spansSites ? sites : []);
    this.missingTwins = (site?.replicas ?? this.#redundancy).listMissingTwins();
    this.fleetAlarms = sumAlarms(fleet.rows);
    this.shownAlarms = site ? sumAlarms(fleet.rows.filter(({ name }) => name === site.name)) : this.fleetAlarms;
    this.annunciator.update(this.fleetAlarms.criticalUnacknowledgedCount > 0);
    if (getView() === "fleet") {
      this.siteList.update(fleet.rows);
    }
    const scope = this.spansSites ? "*" : site?.name;
    this.alarms
      .select(scope && `${scope}/${this.isUnverified}`, () => new AlarmScope(site?.pool ?? this.pool, String(scope)))
      ?.update(this.nowMs, sites);
  }

  /**
   * @param {Site[]} sites
   * @returns {void}
   */
  #updateSite(sites) {
    const placement = sites.find(({ name }) => name === this.siteName);
    const urls = selectReachableUrls(placement?.urls ?? [...new Set(sites.flatMap((site) => site.urls))]);
    if (sites.length > 0) {
      // Any node forwards, so the one that served the page remains the last resort.
      this.pool.urls = [...new Set([...urls, location.origin])];
    }
    if (this.#quorumProbe.current?.reply || this.#unverifiedName !== placement?.name) {
      this.setUnverified(false);
    }
    this.#quorumProbe.select(
      this.#unverifiedName,
      (name) => new Poller(() => this.pool.call("GetOverview", { site: name }), QUORUM_INTERVAL_MS),
    );
    const site = this.site.select(placement && `${placement.name}/${this.isUnverified}`, () => {
      const pool = this.isUnverified ? new NodePool(this.pool.urls, this.pool.token, true) : this.pool;
      return new SiteState(pool, String(this.siteName), this.demo);
    });
    site?.replicas.setUrls(urls);
    const nearestUrl = site?.replicas.findNearest(this.pool.currentUrl) ?? this.pool.currentUrl;
    if (nearestUrl !== this.pool.currentUrl && getElapsedMs(this.#movedMs) > MOVE_INTERVAL_MS) {
      [this.pool.currentUrl, this.#movedMs] = [nearestUrl, getNowMs()];
    }
    site?.update(this.fleet.rows.find(({ name }) => name === site.name));
  }
}

import { NodePool } from "../api/node_pool.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { Demo } from "./demo.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter } from "./route.js";
import { SiteState } from "./site.js";

const SITES_INTERVAL_MS = 2000;
const QUORUM_INTERVAL_MS = 500;
/** After a move to the nearest replica has been undone by a failure, the next one waits this long. */
const MOVE_INTERVAL_MS = 10_000;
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

/** Everything that belongs to one token, from sign-in to sign-out. */
export class Session {
  /** @type {ResourceSlot<SiteState>} Empty unless the token has the site siteName. */
  site = new ResourceSlot();
  /** @type {string | undefined} */
  siteName;
  /** @type {string | undefined} */
  #defaultName;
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
    this.sites = new Poller(() => pool.call("ListSites", {}), SITES_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.sites.stop();
    this.site.stop();
    this.#quorumProbe.stop();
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
    // A site that is added later must not replace the default.
    this.#defaultName = (sites.find(({ name }) => name === this.#defaultName) ?? sites[0])?.name;
    this.siteName = getParameter("site") ?? this.#defaultName;
    const placement = sites.find(({ name }) => name === this.siteName);
    const urls = selectReachableUrls(placement?.urls ?? []);
    if (placement) {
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
    site?.update();
  }
}

import { Demo } from "./demo.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter } from "./route.js";
import { SiteState } from "./site.js";

/** @import {NodePool} from "../api/node_pool.js" */

const SITES_INTERVAL_MS = 2000;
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
    const site = this.site.select(placement?.name, (name) => new SiteState(this.pool, name, this.demo));
    site?.replicas.setUrls(urls);
    site?.update();
  }
}

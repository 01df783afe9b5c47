import { NodePool, describeError } from "./api.js";
import { getNowMs } from "./clock.js";
import { KeyedChildren, createElement, getElement, setAttribute, setBadge, setText } from "./dom.js";
import { Poller } from "./poller.js";

/** @import {SiteStatus} from "./messages.js" */

const STATUS_INTERVAL_MS = 500;

/** Asks each of a site's replicas for its own status, and shows their health. */
export class ReplicaMonitor {
  /** @type {Map<string, Poller<SiteStatus>>} */
  #pollerByUrl = new Map();
  #rows = new KeyedChildren(getElement("replicas"), () =>
    createElement("li", "", createElement("span"), createElement("span", "badge")),
  );
  /** The newest log entry, and cluster time less the page's time when that was first seen. */
  #clock = { entryTimeMs: 0, offsetMs: 0 };
  #site;
  #token;

  /**
   * @param {string} site
   * @param {string} token
   */
  constructor(site, token) {
    this.#site = site;
    this.#token = token;
  }

  /**
   * @param {string[]} urls The replicas to follow from now on.
   * @returns {void}
   */
  setUrls(urls) {
    const previous = this.#pollerByUrl;
    this.#pollerByUrl = new Map(urls.map((url) => [url, previous.get(url) ?? this.#startPoller(url)]));
    previous.forEach((poller, url) => urls.includes(url) || poller.stop());
  }

  /**
   * @param {string} url
   * @returns {Poller<SiteStatus>}
   */
  #startPoller(url) {
    const node = new NodePool([url], this.#token);
    return new Poller(async () => (await node.call("GetStatus", { site: this.#site })).sites[0], STATUS_INTERVAL_MS);
  }

  /**
   * @param {string} url
   * @returns {string}
   */
  getNodeName(url) {
    return this.#pollerByUrl.get(url)?.reply?.replica.node ?? new URL(url).host;
  }

  /**
   * GetStatus needs no quorum, so the reply with the newest log entry is the best one.
   * @returns {{status: SiteStatus, elapsedMs: number, isExpired: boolean, entryTimeMs: number,
   *   clusterTimeMs: number} | undefined}
   */
  getNewestStatus() {
    let newest;
    for (const { reply: status, elapsedMs, isExpired } of this.#pollerByUrl.values()) {
      const entryTimeMs = Date.parse(status?.time ?? "");
      if (status && entryTimeMs > (newest?.entryTimeMs ?? 0)) {
        newest = {
          status,
          elapsedMs,
          isExpired: isExpired || !status.replica.ready,
          entryTimeMs,
          clusterTimeMs: entryTimeMs + elapsedMs,
        };
      }
    }
    return newest;
  }

  /** @returns {number} Cluster time, which runs on while the log stands still, or 0 if it is unknown. */
  estimateClusterTimeMs() {
    const newest = this.getNewestStatus();
    if (newest && newest.entryTimeMs !== this.#clock.entryTimeMs) {
      this.#clock = { entryTimeMs: newest.entryTimeMs, offsetMs: newest.clusterTimeMs - getNowMs() };
    }
    return newest ? getNowMs() + this.#clock.offsetMs : 0;
  }

  /** @returns {void} */
  render() {
    const rows = this.#rows.update([...this.#pollerByUrl.keys()]);
    [...this.#pollerByUrl].forEach(([url, { reply, error, isExpired }], index) => {
      const [name, badge] = rows[index].children;
      setText(name, this.getNodeName(url));
      if (error || isExpired || !reply) {
        setBadge(badge, "stale", describeError(error));
      } else if (reply.replica.ready) {
        setBadge(badge, "fresh", reply.replica.role);
      } else {
        setBadge(badge, "fault", reply.replica.reason);
      }
      setAttribute(rows[index], "title", `${url}: ${badge.textContent}`);
    });
  }
}

import { NodePool, describeError } from "../api/node_pool.js";
import { parseDuration, parseTimestamp } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { Poller } from "./poller.js";
import { isReportOverdue } from "./site_condition.js";

/** @import {ReplicaStatus, SiteStatus} from "#messages" */
/** @import {Badge} from "./values.js" */
/**
 * @typedef {object} AgedStatus
 * @property {SiteStatus} status
 * @property {number} elapsedMs
 * @property {boolean} isExpired
 * @property {number} entryTimeMs
 * @property {number} entryAgeMs It is infinite if the replica cannot tell.
 * @property {number} clusterTimeMs It is too early if entryAgeMs is infinite.
 */

const STATUS_INTERVAL_MS = 500;
/** The shortest of this many requests is a replica's round trip. */
const ROUND_TRIP_COUNT = 10;
/** Replicas on one LAN differ by less. */
const NEARER_MARGIN_MS = 10;

/**
 * @param {AgedStatus | undefined} newest
 * @returns {{name: string, ageMs: number, isOverdue: boolean}[]} Each gateway's last report, if newest is current.
 */
export function listReports(newest) {
  const gateways = newest && !newest.isExpired ? newest.status.gateways : [];
  return gateways.map(({ name, age, deviceCount }) => {
    const ageMs = parseDuration(age) + (newest?.elapsedMs ?? 0);
    return { name, ageMs, isOverdue: isReportOverdue(ageMs, Number(deviceCount) > 0) };
  });
}

/** Asks each of a site's replicas for its own status. */
export class ReplicaMonitor {
  /** @type {Map<string, Poller<SiteStatus>>} */
  #pollerByUrl = new Map();
  /** @type {Map<string, number[]>} The durations of the last requests. */
  #roundTripsByUrl = new Map();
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
    return new Poller(async () => {
      const sentMs = getNowMs();
      const { sites } = await node.call("GetStatus", { site: this.#site });
      const roundTripsMs = [...(this.#roundTripsByUrl.get(url) ?? []), getElapsedMs(sentMs)];
      this.#roundTripsByUrl.set(url, roundTripsMs.slice(-ROUND_TRIP_COUNT));
      return sites[0];
    }, STATUS_INTERVAL_MS);
  }

  /**
   * @param {string} currentUrl
   * @returns {string} A ready replica that is clearly nearer than currentUrl, or else currentUrl.
   */
  findNearest(currentUrl) {
    /** @type {(url: string) => number} NaN until a replica's connection is open and has been measured twice. */
    const getRoundTripMs = (url) => {
      const roundTripsMs = this.#roundTripsByUrl.get(url) ?? [];
      return roundTripsMs.length > 2 ? Math.min(...roundTripsMs) : NaN;
    };
    let nearest = currentUrl;
    for (const { url, state } of this.listReplicas()) {
      if (state === "fresh" && getRoundTripMs(url) + NEARER_MARGIN_MS < getRoundTripMs(nearest)) {
        nearest = url;
      }
    }
    return nearest;
  }

  /**
   * @param {string} url
   * @returns {string | undefined}
   */
  getNodeName(url) {
    return this.#pollerByUrl.get(url)?.reply?.replica?.node;
  }

  /**
   * GetStatus needs no quorum, so the reply with the newest log entry is the best one.
   * @returns {AgedStatus | undefined}
   */
  getNewestStatus() {
    let newest;
    for (const { reply: status, elapsedMs, isExpired } of this.#pollerByUrl.values()) {
      const entryTimeMs = parseTimestamp(status?.time);
      if (status && entryTimeMs > (newest?.entryTimeMs ?? 0)) {
        // The bound can be seconds too high after a pause, and a ready replica has a recent entry.
        const ageMs = (status.replica?.ready ? 0 : parseDuration(status.entryAge)) + elapsedMs;
        newest = {
          status,
          elapsedMs,
          isExpired: isExpired || !status.replica?.ready,
          entryTimeMs,
          entryAgeMs: status.entryAge || status.replica?.ready ? ageMs : Infinity,
          clusterTimeMs: entryTimeMs + ageMs,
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

  /** @returns {(Badge & {url: string, silenceMs?: number})[]} silenceMs is the time since an earlier reply. */
  listReplicas() {
    return [...this.#pollerByUrl].map(([url, { reply, error, isExpired, elapsedMs }]) => {
      if (error || isExpired || !reply?.replica) {
        return { url, state: "stale", label: describeError(error), ...(reply && { silenceMs: elapsedMs }) };
      }
      const { ready, role, reason } = reply.replica;
      return { url, state: ready ? "fresh" : "fault", label: ready ? role : reason };
    });
  }

  /** @returns {ReplicaStatus[]} One that is cut off would name all of its peers as missing. */
  #listReadyReplicas() {
    return [...this.#pollerByUrl.values()].flatMap(({ reply, error, isExpired }) =>
      !error && !isExpired && reply?.replica?.ready ? [reply.replica] : [],
    );
  }

  /** @returns {string[]} */
  listMissingTwins() {
    return [...new Set(this.#listReadyReplicas().flatMap(({ missingTwins }) => missingTwins))].toSorted();
  }

  /** @returns {string[]} What any ready replica misses. */
  listFaults() {
    const faults = [
      ...this.listMissingTwins().map((twin) => `${twin} is missing; stop no other twin`),
      ...this.#listReadyReplicas().flatMap(({ brokenPaths }) =>
        brokenPaths.map(({ source, twin }) => `${source} does not reach ${twin}`),
      ),
    ];
    return [...new Set(faults)].toSorted();
  }

  /** @returns {void} */
  stop() {
    this.setUrls([]);
  }
}

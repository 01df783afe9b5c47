import { Poller, ResourceSlot } from "./poller.js";

/** @import {GetStatusResponse, Site} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */

const REDUNDANCY_INTERVAL_MS = 2000;

/** Finds the missing twins of a fleet. A status is too costly to read for each site, so it reads one for each twin. */
export class RedundancyMonitor {
  /** @type {ResourceSlot<Poller<PromiseSettledResult<GetStatusResponse>[]>>} */
  #poller = new ResourceSlot();
  #pool;

  /** @param {NodePool} pool */
  constructor(pool) {
    this.#pool = pool;
  }

  /** @returns {void} */
  stop() {
    this.#poller.stop();
  }

  /**
   * @param {Site[]} sites Empty stops the requests.
   * @returns {void}
   */
  update(sites) {
    const siteByUrl = new Map(sites.flatMap(({ name, urls }) => urls.map((url) => [url, name])));
    const names = [...new Set(siteByUrl.values())];
    const loadStatuses = () => Promise.allSettled(names.map((site) => this.#pool.call("GetStatus", { site })));
    this.#poller.select(names.join("/") || undefined, () => new Poller(loadStatuses, REDUNDANCY_INTERVAL_MS));
  }

  /** @returns {string[]} What any ready replica misses. */
  listMissingTwins() {
    const results = this.#poller.current?.reply ?? [];
    const statuses = results.flatMap((result) => (result.status === "fulfilled" ? result.value.sites : []));
    return [...new Set(statuses.flatMap(({ replica }) => (replica?.ready ? replica.missingTwins : [])))].toSorted();
  }
}

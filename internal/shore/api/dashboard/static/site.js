import { AnnouncementLog } from "./announcements.js";
import { describeError } from "./api.js";
import { ChannelTable } from "./channels.js";
import { getElement, setBadge, setText } from "./dom.js";
import { FarmView } from "./farm.js";
import { formatAge, formatTime } from "./format.js";
import { Poller } from "./poller.js";
import { ReplicaMonitor } from "./replicas.js";
import { getParameter } from "./route.js";
import { LinkView, renderPower } from "./summary.js";

/** @import {NodePool} from "./api.js" */
/** @import {Chart} from "./chart.js" */
/** @import {Demo} from "./demo.js" */

const OVERVIEW_INTERVAL_MS = 500;
const DEFAULT_POWER_CHANNEL = "active_power";

/** Polls one site and renders all of its panels. */
export class SiteView {
  #farm = new FarmView();
  #link = new LinkView();
  /** @type {ChannelTable | undefined} */
  #channels;
  #pool;
  #overview;
  #power;
  #log;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.site = site;
    this.replicas = new ReplicaMonitor(site, pool.token);
    this.#pool = pool;
    this.#overview = new Poller(
      () => pool.call("GetOverview", { site }),
      OVERVIEW_INTERVAL_MS,
      ({ devices }) => devices.flatMap(({ freshFor, highFreshFor }) => [freshFor, highFreshFor]),
    );
    const getPowerPattern = () => `${site}/*/${getParameter("power") ?? DEFAULT_POWER_CHANNEL}`;
    this.#power = new Poller(
      () => pool.call("GetAggregate", { streams: [getPowerPattern()] }),
      OVERVIEW_INTERVAL_MS,
      ({ freshFor }) => [freshFor],
    );
    this.#log = new AnnouncementLog(pool, site);
    this.#selectDevice(undefined);
  }

  /** @returns {void} */
  stop() {
    this.replicas.setUrls([]);
    for (const poller of [this.#overview, this.#power, this.#log.entries, this.#channels?.values]) {
      poller?.stop();
    }
  }

  /**
   * @param {string | undefined} device
   * @returns {void}
   */
  #selectDevice(device) {
    this.#channels?.values.stop();
    getElement("channels").replaceChildren();
    setText(getElement("device-name"), "Turbine");
    setText(getElement("channel-count"), "");
    this.#channels = device === undefined ? undefined : new ChannelTable(this.#pool, this.site, device);
  }

  /**
   * @param {Chart} chart
   * @param {Demo | undefined} demo
   * @returns {void}
   */
  render(chart, demo) {
    const device = getParameter("device") ?? this.#overview.reply?.devices[0]?.device;
    if (device !== this.#channels?.device) {
      this.#selectDevice(device);
    }
    const values = this.#channels?.values.reply ?? new Map();
    const channel = getParameter("channel") ?? [...values.keys()][0];
    const newest = this.replicas.getNewestStatus();
    this.#renderConnection();
    setText(getElement("clock"), newest ? `${formatTime(newest.clusterTimeMs)} UTC` : "");
    this.replicas.render();
    this.#farm.render(this.#overview, device);
    renderPower(this.#power);
    this.#link.render(newest);
    this.#channels?.render(channel);
    this.#log.render();
    const value = values.get(channel)?.value;
    const source = value &&
      newest && {
        pool: this.#pool,
        demo,
        stream: value.stream,
        unit: value.unit,
        nowMs: newest.clusterTimeMs,
      };
    chart.render(source, values.size > 0 && !value ? `${device} has no channel "${channel}"` : "");
  }

  /** @returns {void} */
  #renderConnection() {
    const { reply, error, isExpired, elapsedMs } = this.#overview;
    const badge = getElement("connection");
    getElement("alarm").hidden = !isExpired;
    if (isExpired) {
      setBadge(badge, "stale", `No data for ${formatAge(elapsedMs)}`);
      setText(
        getElement("alarm"),
        `All values are stale: no replica serves this site (${describeError(error)}). Retrying.`,
      );
    } else {
      setBadge(
        badge,
        reply ? "fresh" : "stale",
        reply ? `Live from ${this.replicas.getNodeName(this.#pool.currentUrl)}` : "Connecting",
      );
    }
  }
}

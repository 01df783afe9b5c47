import { AlarmList } from "./alarms.js";
import { AnnouncementLog } from "./announcements.js";
import { describeError } from "./api.js";
import { ChannelTable } from "./channels.js";
import { Colouring } from "./colouring.js";
import { OptionList, getElement, setBadge, setText } from "./dom.js";
import { CostTable } from "./costs.js";
import { FarmView } from "./farm.js";
import { formatAge, formatTime } from "./format.js";
import { HealthTable } from "./health.js";
import { Poller } from "./poller.js";
import { ReplicaMonitor } from "./replicas.js";
import { getParameter } from "./route.js";
import { LinkView, findPowerChannel, getLinkSilenceMs, renderPower } from "./summary.js";
import { addToTrend } from "./trend.js";

/** @import {AlarmCommands} from "./alarm_commands.js" */
/** @import {NodePool} from "./api.js" */
/** @import {Chart} from "./chart.js" */
/** @import {Demo} from "./demo.js" */
/** @import {Aggregate, Value} from "./messages.js" */
/** @import {TimeRange} from "./time_range.js" */
/** @import {Trend} from "./trend.js" */
/** @typedef {{range: TimeRange, chart: Chart, trend: Trend}} HistoryViews They outlive a SiteView. */

const OVERVIEW_INTERVAL_MS = 500;

/** Polls one site and renders all of its panels. */
export class SiteView {
  #farm = new FarmView();
  #link = new LinkView();
  #powerOptions = new OptionList("power-channel");
  #colourOptions = new OptionList("colour-channel", "state");
  #deviceOptions = new OptionList("device-names");
  #channelOptions = new OptionList("channel-names");
  /** @type {ChannelTable | undefined} */
  #channels;
  /** @type {Colouring | undefined} */
  #colouring;
  /** @type {{channel: string, sum: Poller<Aggregate>} | undefined} */
  #power;
  /** @type {string | undefined} The first power channel that a selected turbine had. */
  #defaultPowerChannel;
  /** @type {string | undefined} */
  #epoch;
  #pool;
  #overview;
  #health;
  #alarms;
  #costs;
  #log;

  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {AlarmCommands} commands
   */
  constructor(pool, site, commands) {
    this.site = site;
    this.replicas = new ReplicaMonitor(site, pool.token);
    this.#pool = pool;
    this.#overview = new Poller(
      () => pool.call("GetOverview", { site }),
      OVERVIEW_INTERVAL_MS,
      ({ devices }) => devices.flatMap(({ freshFor, highFreshFor }) => [freshFor, highFreshFor]),
    );
    this.#health = new HealthTable(pool, site);
    this.#alarms = new AlarmList(pool, site, commands);
    this.#costs = new CostTable(pool, site);
    this.#log = new AnnouncementLog(pool, site);
    this.#selectDevice(undefined);
  }

  /** @returns {void} */
  stop() {
    this.replicas.setUrls([]);
    this.#costs.stop();
    const pollers = [this.#power?.sum, this.#colouring?.values, this.#channels?.values, this.#health.health];
    [this.#overview, this.#log, this.#alarms, ...pollers].forEach((poller) => poller?.stop());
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
   * @param {string | undefined} epoch
   * @returns {void}
   */
  #followEpoch(epoch) {
    this.#epoch ??= epoch;
    if (epoch !== undefined && epoch !== this.#epoch) {
      // A restore rolls the log back, which then uses the same sequences again.
      this.#epoch = epoch;
      this.#log.stop();
      this.#log = new AnnouncementLog(this.#pool, this.site);
    }
  }

  /**
   * @param {string} view The name of the visible view.
   * @param {HistoryViews} historyViews
   * @param {Demo | undefined} demo
   * @returns {void}
   */
  render(view, { range, chart, trend }, demo) {
    const deviceNames = this.#overview.reply?.devices.map(({ device }) => device) ?? [];
    // The selected turbine's channels serve the whole page, so the default is one that has some.
    const firstDevice = this.#overview.reply?.devices.find(
      ({ freshCount, widenedCount, badCount, staleCount }) => freshCount + widenedCount + badCount + staleCount > 0,
    );
    const device = getParameter("device") ?? firstDevice?.device;
    if (device !== this.#channels?.device) {
      this.#selectDevice(device);
    }
    const values = new Map([...(this.#channels?.values.reply ?? [])].map(([name, { value }]) => [name, value]));
    const channel = getParameter("channel") ?? [...values.keys()][0];
    const newest = this.replicas.getNewestStatus();
    this.#renderConnection(getLinkSilenceMs(newest));
    this.replicas.render();
    this.#followEpoch(newest?.status.epoch);
    const filteredNames = this.#farm.render(this.#overview, device, this.#renderColouring(values, view));
    this.#log.render(deviceNames, filteredNames);
    this.#renderPower(values);
    this.#link.render(newest, deviceNames.length);
    this.#channels?.render(channel);
    this.#health.render(view === "health");
    this.#alarms.render(view === "alarms");
    this.#costs.render(view === "costs", newest?.clusterTimeMs);

    const toolbar = getElement(view === "trend" ? "trend-toolbar" : "chart-toolbar");
    range.render(this.replicas.estimateClusterTimeMs(), toolbar);
    setText(getElement("clock"), newest ? `${formatTime(range.nowMs)} UTC` : "");
    const value = newest && view === "farm" ? values.get(channel) : undefined;
    const problem = values.size > 0 && !values.has(channel) ? `${device} has no channel "${channel}"` : "";
    chart.render(value && { pool: this.#pool, demo, value }, problem);
    getElement("chart-add").onclick = () => addToTrend(value ? [`${device}/${channel}`] : []);
    trend.render(newest && view === "trend" ? { pool: this.#pool, site: this.site } : undefined);
    this.#deviceOptions.update(view === "trend" ? deviceNames : []);
    this.#channelOptions.update(view === "trend" ? [...values.keys()] : []);
  }

  /**
   * @param {Map<string, Value>} values The selected turbine's, by channel.
   * @param {string} view
   * @returns {ReturnType<Colouring["render"]> | undefined}
   */
  #renderColouring(values, view) {
    const channel = view === "farm" ? getParameter("colour") : undefined;
    if (channel !== this.#colouring?.channel) {
      this.#colouring?.values.stop();
      this.#colouring = channel === undefined ? undefined : new Colouring(this.#pool, this.site, channel);
    }
    this.#colourOptions.update(["", ...values.keys()], channel ?? "");
    getElement("colour-scale").hidden = channel === undefined;
    return this.#colouring?.render();
  }

  /**
   * @param {Map<string, Value>} values The selected turbine's, by channel.
   * @returns {void}
   */
  #renderPower(values) {
    this.#defaultPowerChannel ??= findPowerChannel([...values.values()]);
    const channel = getParameter("power") ?? this.#defaultPowerChannel;
    if (channel !== this.#power?.channel) {
      const load = () => this.#pool.call("GetAggregate", { streams: [`${this.site}/*/${channel}`] });
      const startPoller = () => new Poller(load, OVERVIEW_INTERVAL_MS, ({ freshFor }) => [freshFor]);
      this.#power?.sum.stop();
      this.#power = channel === undefined ? undefined : { channel, sum: startPoller() };
    }
    this.#powerOptions.update([...values.keys()], channel ?? "");
    renderPower(this.#power?.sum);
  }

  /**
   * @param {number | undefined} linkSilenceMs Undefined unless the link is down.
   * @returns {void}
   */
  #renderConnection(linkSilenceMs) {
    const { reply, error, isExpired, elapsedMs } = this.#overview;
    const [badge, banner] = [getElement("connection"), getElement("alarm")];
    banner.hidden = !isExpired && linkSilenceMs === undefined;
    if (isExpired) {
      setBadge(badge, "stale", `No data for ${formatAge(elapsedMs)}`);
      setText(banner, `All values are stale: no replica serves this site (${describeError(error)}). Retrying.`);
    } else if (linkSilenceMs !== undefined) {
      setBadge(badge, "stale", `Link down for ${formatAge(linkSilenceMs)}`);
      // A screen reader repeats the banner at each change, so it has no age.
      setText(banner, "The link to this site is down: no gateway reports. Turbines keep their readings meanwhile.");
    } else if (reply) {
      setBadge(badge, "fresh", `Live from ${this.replicas.getNodeName(this.#pool.currentUrl)}`);
    } else {
      setBadge(badge, "stale", "Connecting");
    }
  }
}

import { BacklogTracker } from "./backlog.js";
import { ChannelTable } from "./channel_table.js";
import { ChartState } from "./chart.js";
import { ResourceSlot } from "./poller.js";
import { FarmPower } from "./power.js";
import { getParameter } from "./route.js";
import { filterTurbines } from "./turbines.js";
import { VALUES_INTERVAL_MS, followChannelValues, followDeviceValues, listChannelRows } from "./values.js";

/** @import {Value} from "#messages" */
/** @import {Poller} from "./poller.js" */
/** @import {SiteState} from "./site.js" */
/** @import {Turbine} from "./turbines.js" */
/** @import {ChannelRow, ReceivedValue} from "./values.js" */

/** What the Farm view shows of one site. Its requests run only while that view is visible. */
export class FarmState {
  /** @type {Turbine[]} Those that the filter selects. */
  matches = [];
  /** @type {string | undefined} */
  device;
  /** @type {string | undefined} */
  channel;
  /** @type {ChannelRow[]} Those of device. */
  channelRows = [];
  /** @type {ResourceSlot<Poller<Map<string, ReceivedValue>>>} */
  values = new ResourceSlot();
  /** @type {ResourceSlot<Poller<Map<string, Value>>>} The channel by which the tiles are coloured. */
  colouring = new ResourceSlot();
  /** @type {ResourceSlot<ChannelTable>} Empty while the turbines are shown as tiles. */
  table = new ResourceSlot();
  backlog = new BacklogTracker();
  #site;

  /** @param {SiteState} site */
  constructor(site) {
    this.#site = site;
    this.power = new FarmPower(site.pool, site.name);
    this.chart = new ChartState(site.pool, site.demo, site.range);
  }

  /** @returns {void} */
  stop() {
    [this.values, this.colouring, this.table, this.power, this.chart].forEach((resource) => resource.stop());
  }

  /**
   * @param {boolean} isVisible
   * @returns {void}
   */
  update(isVisible) {
    const { pool, name, status, turbines, firstDevice, exampleRows } = this.#site;
    const totals = status?.status.gatewayTotals;
    if (status && totals) {
      this.backlog.update(totals, status.entryTimeMs);
    }
    if (!isVisible) {
      return this.stop();
    }
    this.matches = filterTurbines(turbines, getParameter("filter"));
    this.device = getParameter("device") ?? firstDevice;
    this.channelRows = listChannelRows(
      this.values.select(this.device, (device) => followDeviceValues(pool, name, device, VALUES_INTERVAL_MS)),
    );
    this.channel = getParameter("channel") ?? this.channelRows[0]?.channel;
    this.chart.update(status && this.channelRows.find(({ channel }) => channel === this.channel)?.value);
    this.power.update([...exampleRows, ...this.channelRows].map(({ value }) => value));
    const isTable = getParameter("layout") === "table";
    this.colouring.select(isTable ? undefined : getParameter("colour"), (channel) =>
      followChannelValues(pool, name, channel),
    );
    const defaultChannels = [this.power.channel, exampleRows[0]?.channel].flatMap((channel) => channel ?? []);
    this.table
      .select(isTable ? name : undefined, () => new ChannelTable(pool, name))
      ?.update(this.matches, defaultChannels);
  }
}

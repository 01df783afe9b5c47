import { getParameter, listParameters } from "./route.js";
import { getSorting, sortItems } from "./sorting.js";
import { StableOrder } from "./stable_order.js";
import { followChannelValues, getNumber, getValueState } from "./values.js";

/** @import {Value} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Poller} from "./poller.js" */
/** @import {Turbine} from "./turbines.js" */

export const MAX_COLUMN_COUNT = 8;
/** No channel has a slash in its name. */
export const [NAME_COLUMN, STATE_COLUMN] = ["/name", "/state"];

/** Chosen channels of a site's turbines, with a row for each turbine. */
export class ChannelTable {
  order = new StableOrder();
  /** @type {string[]} */
  channels = [];
  sorting = getSorting("order", [NAME_COLUMN]);
  /** @type {Map<string, Poller<Map<string, Value>>>} One for each channel, so that an unknown one hides no other. */
  #pollerByChannel = new Map();
  #selection = "";
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
  }

  /** @returns {void} */
  stop() {
    this.#setChannels([]);
  }

  /**
   * @param {string[]} channels
   * @returns {void}
   */
  #setChannels(channels) {
    const previous = this.#pollerByChannel;
    /** @type {(channel: string) => Poller<Map<string, Value>>} */
    const startPoller = (channel) => followChannelValues(this.#pool, this.#site, channel);
    this.channels = channels;
    this.#pollerByChannel = new Map(channels.map((name) => [name, previous.get(name) ?? startPoller(name)]));
    previous.forEach((poller, name) => channels.includes(name) || poller.stop());
  }

  /**
   * @param {string} channel
   * @returns {unknown} The failure of its newest request, if any.
   */
  getError(channel) {
    return this.#pollerByChannel.get(channel)?.error;
  }

  /**
   * @param {string} device
   * @param {string} channel
   * @returns {(ReturnType<typeof getValueState> & {value: Value}) | undefined}
   */
  getCell(device, channel) {
    const poller = this.#pollerByChannel.get(channel);
    const value = poller?.reply?.get(device);
    return poller && value && { value, ...getValueState(value, poller) };
  }

  /**
   * A turbine whose value is stale or has no number is last. Values in different units are not compared.
   * @param {Turbine[]} turbines
   * @returns {Turbine[]}
   */
  #sortTurbines(turbines) {
    const { sorting } = this;
    if (sorting.column === NAME_COLUMN || sorting.column === STATE_COLUMN) {
      const isByName = sorting.column === NAME_COLUMN;
      return sortItems(turbines, ({ name, operatingState }) => (isByName ? name : operatingState), sorting);
    }
    const rows = turbines.map((turbine) => {
      const cell = this.getCell(turbine.name, sorting.column);
      return { turbine, value: cell?.state === "stale" || cell?.state === "fault" ? undefined : cell?.value };
    });
    const byNumber = sortItems(rows, ({ value }) => value && -getNumber(value), sorting);
    return sortItems(byNumber, ({ value }) => value?.unit, sorting).map(({ turbine }) => turbine);
  }

  /**
   * @param {Turbine[]} turbines Those that the filter selects.
   * @param {string[]} defaultChannels
   * @returns {void}
   */
  update(turbines, defaultChannels) {
    const chosen = listParameters("column");
    this.#setChannels([...new Set(chosen.length > 0 ? chosen : defaultChannels)].slice(0, MAX_COLUMN_COUNT));
    this.sorting = getSorting("order", [NAME_COLUMN, STATE_COLUMN, ...this.channels]);
    // An order from before the first values is not worth holding.
    const hasValues = this.#pollerByChannel.get(this.sorting.column)?.reply !== undefined;
    const selection = JSON.stringify([this.sorting, getParameter("filter"), hasValues]);
    if (this.#selection !== selection) {
      this.#selection = selection;
      this.order.reset();
    }
    this.order.update(this.#sortTurbines(turbines).map(({ name }) => name));
  }
}

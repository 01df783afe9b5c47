import { parseDuration, splitStream, toDuration } from "../api/wire.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter } from "./route.js";
import { getFreshDurationMs, getNumber, selectComparable } from "./values.js";

/** @import {GetAggregateResponse, Value} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/**
 * @typedef {object} PowerSum
 * @property {Pick<GetAggregateResponse, "sum" | "unit" | "memberCount" | "maxAge" | "freshFor" | "decimated"
 *   | "widenedCount">} aggregate
 * @property {number} staleCount The stale turbines that aggregate leaves out.
 * @property {number} turbineCount With those that aggregate leaves out.
 */

const POWER_INTERVAL_MS = 500;
const DEFAULT_CHANNEL = "active_power";

/**
 * @param {string} channel
 * @param {string} unit
 * @returns {boolean} Whether the channel is a power, so that a sum over turbines has a meaning.
 */
export function isPower(channel, unit) {
  return /^[kMG]?(W|VA|var|VAr|VAR)$/.test(unit) || (unit === "" && /power$/i.test(channel));
}

/**
 * @param {Value[]} values At least one. Each has a number, and all have one unit.
 * @returns {PowerSum["aggregate"]}
 */
function sumValues(values) {
  /** @type {(getTerm: (value: Value) => number) => number} */
  const sumTerms = (getTerm) => values.reduce((sum, value) => sum + getTerm(value), 0);
  const roundingError = values.length * Number.EPSILON * sumTerms((value) => Math.abs(getNumber(value)) + value.bound);
  return {
    sum: { value: sumTerms(getNumber), bound: sumTerms(({ bound }) => bound) + roundingError },
    unit: values[0].unit,
    memberCount: values.length,
    maxAge: toDuration(Math.max(...values.map(({ age }) => parseDuration(age)))),
    freshFor: toDuration(Math.min(...values.map(getFreshDurationMs))),
    decimated: values.some(({ decimated }) => decimated),
    widenedCount: values.filter(({ bound, nominalBound }) => bound > nominalBound).length,
  };
}

/** Follows the sum of a site's power channel. */
export class FarmPower {
  /** @type {string[]} The power channels of all turbines whose channels the page has seen. */
  channels = [];
  /** @type {string | undefined} */
  channel;
  /** @type {ResourceSlot<Poller<PowerSum>>} */
  sum = new ResourceSlot();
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
    this.sum.stop();
  }

  /**
   * @param {Value[]} values Those of some turbines.
   * @returns {void}
   */
  update(values) {
    const names = values.flatMap(({ stream, unit }) => {
      const { channel } = splitStream(stream);
      return isPower(channel, unit) ? [channel] : [];
    });
    this.channels = [...new Set([...this.channels, ...names])];
    this.channel = getParameter("power") ?? this.channels.find((name) => name === DEFAULT_CHANNEL) ?? this.channels[0];
    this.sum.select(this.channel, (channel) => {
      const loadSum = () => this.#loadSum(channel);
      return new Poller(loadSum, POWER_INTERVAL_MS, ({ aggregate }) => [aggregate.freshFor]);
    });
  }

  /**
   * @param {string} channel
   * @returns {Promise<PowerSum>}
   */
  async #loadSum(channel) {
    const streams = [`${this.#site}/*/${channel}`];
    const aggregate = await this.#pool.call("GetAggregate", { streams });
    const turbineCount = aggregate.memberCount + aggregate.badMembers.length;
    const staleCount = aggregate.staleMembers.filter((name) => !aggregate.badMembers.includes(name)).length;
    if (staleCount > 0 && staleCount < aggregate.memberCount) {
      // The twin's sum includes stale values, so one stopped turbine would leave no current figure for the others.
      const { values } = await this.#pool.getValues(streams);
      const current = selectComparable(values);
      if (current.length > 0) {
        return { aggregate: sumValues(current), turbineCount, staleCount: values.filter(({ stale }) => stale).length };
      }
    }
    return { aggregate, turbineCount, staleCount: 0 };
  }
}

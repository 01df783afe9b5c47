// The state of each turbine, from a site's overview.

import { parseDuration } from "../api/wire.js";
import { filterItems, parseSearch } from "../base/search.js";

/** @import {DeviceOverview} from "#messages" */
/** @import {ReplyAge} from "./poller.js" */
/** @import {State} from "./values.js" */
/**
 * @typedef {object} Turbine
 * @property {string} name
 * @property {State[]} states All that hold, the most severe first.
 * @property {number} ageMs
 * @property {DeviceOverview} overview
 */

/** @type {Record<State, string>} */
export const STATE_NAMES = {
  fresh: "Fresh",
  widened: "Widened",
  decimated: "Decimated",
  fault: "Bad quality",
  partial: "Partly stale",
  stale: "Stale",
};

/**
 * @param {DeviceOverview} device
 * @param {ReplyAge} reply The state of the reply that holds device.
 * @returns {State[]} As Turbine.states. Nothing else is known of a stale turbine.
 */
export function listDeviceStates(device, { elapsedMs, isExpired }) {
  if (isExpired || elapsedMs >= parseDuration(device.highFreshFor ?? device.freshFor)) {
    return ["stale"];
  }
  /** @type {[State, boolean][]} */
  const conditions = [
    ["partial", elapsedMs >= parseDuration(device.freshFor)],
    ["fault", device.badCount > 0],
    ["decimated", device.decimatedCount > 0],
    ["widened", device.widenedCount > 0],
  ];
  const states = conditions.flatMap(([state, holds]) => (holds ? [state] : []));
  return states.length > 0 ? states : ["fresh"];
}

/**
 * @param {DeviceOverview[]} devices
 * @param {ReplyAge} reply The state of the reply that holds devices.
 * @returns {Turbine[]}
 */
export function listTurbines(devices, { elapsedMs, isExpired }) {
  return devices.map((overview) => ({
    name: overview.device,
    states: listDeviceStates(overview, { elapsedMs, isExpired }),
    ageMs: overview.maxAge ? parseDuration(overview.maxAge) + elapsedMs : Infinity,
    overview,
  }));
}

/**
 * @param {Turbine[]} turbines
 * @param {string | undefined} text
 * @returns {Turbine[]}
 */
export function filterTurbines(turbines, text) {
  return filterItems(turbines, parseSearch(text, Object.values(STATE_NAMES)), ({ name, states }) => ({
    text: name,
    tags: states.map((state) => STATE_NAMES[state]),
  }));
}

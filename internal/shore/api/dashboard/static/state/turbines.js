// The state of each turbine, from a site's overview.

import { SEVERITIES, describeEnum, parseDuration } from "../api/wire.js";
import { filterItems, listLabelTags, parseSearch } from "../base/search.js";

/** @import {DeviceOverview} from "#messages" */
/** @import {ReplyAge} from "./poller.js" */
/** @import {TurbineDetails} from "./turbine_details.js" */
/** @import {State} from "./values.js" */
/**
 * @typedef {object} Turbine
 * @property {string} name
 * @property {State[]} states All that hold, the most severe first.
 * @property {number} ageMs
 * @property {DeviceOverview} overview
 * @property {Record<string, string>} labels
 * @property {string | undefined} operatingState Undefined unless it is current.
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
 * @param {TurbineDetails} details
 * @returns {Turbine[]}
 */
export function listTurbines(devices, { elapsedMs, isExpired }, details) {
  return devices.map((overview) => ({
    name: overview.device,
    states: listDeviceStates(overview, { elapsedMs, isExpired }),
    ageMs: overview.maxAge ? parseDuration(overview.maxAge) + elapsedMs : Infinity,
    overview,
    labels: details.getLabels(overview.device),
    operatingState: details.getOperatingState(overview.device),
  }));
}

/**
 * @param {Turbine} turbine
 * @returns {string[]} What a filter can select it by.
 */
function listTags({ states, labels, operatingState, overview: { alarmCounts, outOfService } }) {
  return [
    ...states.map((state) => STATE_NAMES[state]),
    ...listLabelTags(labels),
    ...(operatingState ? [operatingState] : []),
    ...(outOfService ? ["out of service"] : []),
    ...(alarmCounts?.activeCount ? ["active", describeEnum(alarmCounts.activeSeverity)] : []),
    ...(alarmCounts?.unacknowledgedCount ? ["unacknowledged"] : []),
  ];
}

/**
 * @param {Turbine[]} turbines
 * @param {string | undefined} text
 * @returns {Turbine[]}
 */
export function filterTurbines(turbines, text) {
  const knownTags = [...Object.values(STATE_NAMES), ...SEVERITIES, "active", "unacknowledged", "out of service"];
  const search = parseSearch(text, text ? [...knownTags, ...turbines.flatMap(listTags)] : []);
  return filterItems(turbines, search, (turbine) => ({ text: turbine.name, tags: listTags(turbine) }));
}

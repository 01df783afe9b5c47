// Live values, and the state of each.

import { describeEnum, parseDuration, parseTimestamp, splitStream, toDuration } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { Poller } from "./poller.js";

/** @import {Value} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {ReplyAge} from "./poller.js" */
/**
 * @typedef {"fresh" | "widened" | "decimated" | "fault" | "partial" | "stale"} State The style sheet gives each a shape
 *   as well as a colour.
 * @typedef {{state: State, label: string}} Badge
 * @typedef {{value: Value, sentMs: number}} ReceivedValue A value with the send time of its request.
 * @typedef {Badge & {channel: string, value: Value, ageMs: number, conditions: string[]}} ChannelRow
 */

export const VALUES_INTERVAL_MS = 250;
const CHANNEL_INTERVAL_MS = 500;

/** @type {[string, State, (value: Value) => boolean][]} The first that holds gives a value its state. */
const CONDITIONS = [
  ["stale", "stale", ({ stale }) => stale],
  ["unverified", "stale", ({ unverified }) => unverified],
  ["shed", "stale", ({ shed }) => shed],
  ["sensor fault", "fault", ({ quality }) => quality === "QUALITY_SENSOR_FAULT"],
  ["no data", "fault", ({ quality, stale }) => quality === "QUALITY_NO_DATA" && !stale],
  ["disputed", "fault", ({ quality }) => quality === "QUALITY_DISPUTED"],
  ["decimated", "decimated", ({ decimated }) => decimated],
  ["widened", "widened", ({ bound, nominalBound }) => bound > nominalBound],
  ["held", "fresh", ({ held, quality }) => held && quality === "QUALITY_GOOD"],
];
export const CONDITION_NAMES = ["fresh", ...CONDITIONS.map(([name]) => name)];

/**
 * Keeps a previous value that is newer than the reply's, which only a restored backup can cause.
 * @param {Map<string, ReceivedValue> | undefined} previous By channel name.
 * @param {Value[]} values
 * @param {number} sentMs
 * @returns {Map<string, ReceivedValue>}
 */
export function mergeValues(previous, values, sentMs) {
  /** @type {(value: Value) => number} */
  const getAsOfMs = ({ asOf }) => (asOf ? parseTimestamp(asOf) : -Infinity);
  return new Map(
    values.map((value) => {
      const { channel } = splitStream(value.stream);
      const received = previous?.get(channel);
      return [channel, received && getAsOfMs(received.value) > getAsOfMs(value) ? received : { value, sentMs }];
    }),
  );
}

/**
 * @param {Value} value
 * @returns {number} The time from its reply until it is stale. Every view of a value uses this deadline.
 */
export function getFreshDurationMs({ stale, staleAfter, age }) {
  return stale ? 0 : parseDuration(staleAfter) - parseDuration(age);
}

/**
 * @param {Value} value
 * @param {ReplyAge} reply The state of the reply that holds value.
 * @returns {Badge & {ageMs: number, conditions: string[]}}
 */
export function getValueState(value, { elapsedMs, isExpired }) {
  const ageMs = value.age ? parseDuration(value.age) + elapsedMs : Infinity;
  const aged = { ...value, stale: isExpired || elapsedMs >= getFreshDurationMs(value) };
  const matches = CONDITIONS.filter(([, , holds]) => holds(aged));
  // A quality that this page does not know must not look fresh.
  const state = matches[0]?.[1] ?? (value.quality === "QUALITY_GOOD" ? "fresh" : "fault");
  const conditions = matches.map(([name]) => name);
  if (state === "fresh" || conditions.length === 0) {
    conditions.unshift(state === "fresh" ? "fresh" : describeEnum(value.quality));
  }
  // Of a stale value, only the cause is worth the space.
  const text = (aged.stale ? conditions.slice(0, 1 + Number(value.unverified || value.shed)) : conditions).join(", ");
  return { state, label: text[0].toUpperCase() + text.slice(1), ageMs, conditions };
}

/**
 * @param {NodePool} pool
 * @param {string} site
 * @param {string} device
 * @param {number} intervalMs
 * @returns {Poller<Map<string, ReceivedValue>>}
 */
export function followDeviceValues(pool, site, device, intervalMs) {
  /** @type {Map<string, ReceivedValue> | undefined} */
  let received;
  return new Poller(async () => {
    const sentMs = getNowMs();
    const { values } = await pool.getValues([`${site}/${device}/*`]);
    return (received = mergeValues(received, values, sentMs));
  }, intervalMs);
}

/**
 * @param {NodePool} pool
 * @param {string} site
 * @param {string} channel
 * @returns {Poller<Map<string, Value>>} Its value on each turbine.
 */
export function followChannelValues(pool, site, channel) {
  const loadValues = async () => {
    const { values } = await pool.getValues([`${site}/*/${channel}`]);
    return new Map(values.map((value) => [splitStream(value.stream).device, value]));
  };
  return new Poller(loadValues, CHANNEL_INTERVAL_MS, (values) =>
    [...values.values()].map((value) => toDuration(getFreshDurationMs(value))),
  );
}

/**
 * @param {Poller<Map<string, ReceivedValue>> | undefined} poller
 * @returns {ChannelRow[]}
 */
export function listChannelRows(poller) {
  return [...(poller?.reply ?? [])].map(([channel, { value, sentMs }]) => {
    const reply = { elapsedMs: getElapsedMs(sentMs), isExpired: Boolean(poller?.isExpired) };
    return { channel, value, ...getValueState(value, reply) };
  });
}

/** @type {(value: Value) => number} */
export const getNumber = ({ value, intValue }) => Number(value ?? intValue);

/**
 * @param {Value[]} values
 * @returns {Value[]} Those that their reply does not call stale, have a number and are in the most common unit, in
 *   ascending order.
 */
export function selectComparable(values) {
  /** @type {Map<string, Value[]>} */
  const valuesByUnit = new Map(values.map(({ unit }) => [unit, []]));
  for (const value of values) {
    if (value.quality === "QUALITY_GOOD" && getValueState(value, { elapsedMs: 0, isExpired: false }).state !== "stale") {
      valuesByUnit.get(value.unit)?.push(value);
    }
  }
  const largest = [...valuesByUnit.values()].sort((a, b) => b.length - a.length)[0] ?? [];
  return largest.sort((a, b) => getNumber(a) - getNumber(b));
}

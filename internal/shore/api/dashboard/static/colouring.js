import { describeError } from "./api.js";
import { getValueState } from "./channels.js";
import { getElement, setText } from "./dom.js";
import { formatReading, formatTimeBound } from "./format.js";
import { parseDuration } from "./messages.js";
import { Poller } from "./poller.js";

/** @import {NodePool} from "./api.js" */
/** @import {Value} from "./messages.js" */
/** @typedef {{share: number, text: string}} TileColour share is the position from lowest to highest value. */

const COLOUR_INTERVAL_MS = 500;

/** @type {(value: Value) => number} */
const getNumber = ({ value, intValue }) => Number(value ?? intValue);

/**
 * @param {Value} value
 * @returns {string}
 */
function describeValue(value) {
  const reading = formatReading(value);
  return `${reading.value} ${reading.bound} ${value.unit}`.trim() + formatTimeBound(value);
}

/**
 * A value that is stale, has no number or is not in the most common unit gets no colour.
 * @param {Value[]} values
 * @param {{elapsedMs: number, isExpired: boolean}} reply The state of the reply that holds values.
 * @returns {Value[]} The others, in ascending order.
 */
export function selectComparable(values, { elapsedMs, isExpired }) {
  /** @type {Map<string, Value[]>} */
  const valuesByUnit = new Map(values.map(({ unit }) => [unit, []]));
  for (const value of values) {
    const { state } = getValueState(value, parseDuration(value.age ?? "0s") + elapsedMs, isExpired);
    if (state !== "stale" && state !== "fault") {
      valuesByUnit.get(value.unit)?.push(value);
    }
  }
  const largest = [...valuesByUnit.values()].sort((a, b) => b.length - a.length)[0] ?? [];
  return largest.sort((a, b) => getNumber(a) - getNumber(b));
}

/** Follows one channel of all turbines, and shows the colour scale. */
export class Colouring {
  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {string} channel
   */
  constructor(pool, site, channel) {
    this.channel = channel;
    this.values = new Poller(() => pool.call("GetValues", { streams: [`${site}/*/${channel}`] }), COLOUR_INTERVAL_MS);
  }

  /** @returns {Map<string, TileColour>} By turbine. */
  render() {
    const { reply, error } = this.values;
    const values = selectComparable(reply?.values ?? [], this.values);
    const [lowest, highest] = [values[0], values.at(-1)];
    setText(getElement("colour-low"), highest ? describeValue(lowest) : error ? describeError(error) : "No value");
    setText(getElement("colour-high"), highest ? describeValue(highest) : "");
    const range = highest ? getNumber(highest) - getNumber(lowest) : 0;
    return new Map(
      values.map((value) => [
        value.stream.split("/")[1],
        { share: range > 0 ? (getNumber(value) - getNumber(lowest)) / range : 0.5, text: describeValue(value) },
      ]),
    );
  }
}

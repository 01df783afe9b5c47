import { describeError } from "./api.js";
import { getElapsedMs, getNowMs } from "./clock.js";
import { KeyedChildren, createElement, getElement, setAttribute, setBadge, setText } from "./dom.js";
import { formatAge, formatMatchCount, formatReading, formatTimeBound } from "./format.js";
import { describeEnum, parseDuration } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, setParameter } from "./route.js";
import { filterItems, parseSearch } from "./search.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {Value} from "./messages.js" */
/** @typedef {{value: Value, sentMs: number}} HeldValue A value with the send time of its request. */

const VALUES_INTERVAL_MS = 250;
const PRIORITIES = ["high", "normal", "low"];

/**
 * Keeps a held value that is newer than the reply's, which only a restored backup can cause.
 * @param {Map<string, HeldValue> | undefined} previous By channel name.
 * @param {Value[]} values
 * @param {number} sentMs
 * @returns {Map<string, HeldValue>}
 */
export function mergeValues(previous, values, sentMs) {
  /** @type {(value: Value) => number} */
  const getAsOfMs = ({ asOf }) => (asOf ? Date.parse(asOf) : -Infinity);
  return new Map(
    values.map((value) => {
      const channel = value.stream.split("/")[2];
      const held = previous?.get(channel);
      return [channel, held && getAsOfMs(held.value) > getAsOfMs(value) ? held : { value, sentMs }];
    }),
  );
}

/**
 * @param {Value} value
 * @param {number} ageMs
 * @param {boolean} isExpired
 * @returns {{state: State, label: string}}
 */
export function getValueState(value, ageMs, isExpired) {
  if (isExpired || value.stale || ageMs >= parseDuration(value.staleAfter)) {
    return { state: "stale", label: value.shed ? "Stale, shed" : "Stale" };
  }
  if (value.quality !== "QUALITY_GOOD") {
    return { state: "fault", label: value.quality === "QUALITY_SENSOR_FAULT" ? "Sensor fault" : "No data" };
  }
  const isWidened = value.bound > value.nominalBound;
  if (value.decimated) {
    return { state: "decimated", label: isWidened ? "Widened, decimated" : "Decimated" };
  }
  return isWidened ? { state: "widened", label: "Widened" } : { state: "fresh", label: "Fresh" };
}

/**
 * @param {string} channel
 * @returns {HTMLTableRowElement}
 */
function createRow(channel) {
  const cells = ["number value", "bound", "muted", "number", "muted"].map((className) =>
    createElement("td", className),
  );
  const row = createElement("tr", "", createElement("td", "", createElement("button", "link", channel)), ...cells);
  row.append(createElement("td", "", createElement("span", "badge")));
  row.onclick = () => setParameter("channel", channel);
  return row;
}

/** Shows one turbine's channels. */
export class ChannelTable {
  #rows = new KeyedChildren(getElement("channels"), createRow);

  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {string} device
   */
  constructor(pool, site, device) {
    this.device = device;
    /** @type {Map<string, HeldValue> | undefined} */
    let heldValues;
    this.values = new Poller(async () => {
      const sentMs = getNowMs();
      const { values } = await pool.call("GetValues", { streams: [`${site}/${device}/*`] });
      heldValues = mergeValues(heldValues, values, sentMs);
      return heldValues;
    }, VALUES_INTERVAL_MS);
  }

  /**
   * @param {string | undefined} selectedChannel
   * @returns {void}
   */
  render(selectedChannel) {
    const { reply, error, isExpired } = this.values;
    const entries = [...(reply ?? [])].map(([channel, { value, sentMs }]) => {
      const ageMs = value.age ? parseDuration(value.age) + getElapsedMs(sentMs) : Infinity;
      return {
        channel,
        value,
        ageMs,
        priority: describeEnum(value.priority),
        ...getValueState(value, ageMs, isExpired),
      };
    });
    const search = parseSearch(getParameter("search"), [...PRIORITIES, ...entries.map(({ value }) => value.unit)]);
    const matches = filterItems(entries, search, ({ channel, value, priority, label }) => ({
      text: `${channel} ${value.unit} ${label}`,
      tags: [value.unit, priority],
    }));
    setText(getElement("device-name"), this.device);
    setText(
      getElement("channel-count"),
      reply ? formatMatchCount(matches.length, entries.length, "channel") : error ? describeError(error) : "",
    );
    this.#rows.update(matches.map(({ channel }) => channel)).forEach((row, index) => {
      const { channel, value, ageMs, priority, state, label } = matches[index];
      const reading = formatReading(value);
      const bounds = reading.bound + (value.timeResolution ? `,${formatTimeBound(value)}` : "");
      [reading.value, bounds, value.unit, value.age ? formatAge(ageMs) : "—", priority].forEach((text, column) =>
        setText(row.cells[column + 1], text),
      );
      setBadge(row.cells[6].children[0], state, label);
      setAttribute(row, "data-state", state);
      setAttribute(row, "aria-current", String(channel === selectedChannel));
      setAttribute(row.cells[4], "title", value.asOf ? `As of ${value.asOf}${formatTimeBound(value)}` : "No sample yet");
    });
  }
}

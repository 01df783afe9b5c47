import { describeEnum, parseTimestamp, splitStream } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { splitSearch } from "../base/search.js";
import { Poller } from "./poller.js";
import { getParameter } from "./route.js";
import { StableOrder } from "./stable_order.js";

/** @import {Alarm, AlarmState, ListAlarmsRequest, ListAlarmsResponse, Severity} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/**
 * @typedef {Partial<ListAlarmsRequest>} Filter
 *
 * @typedef {object} AlarmRow
 * @property {Alarm} alarm The last known state.
 * @property {number} [endedMs] When the page learned that the alarm is normal.
 */

export const ALARM_INTERVAL_MS = 500;
const MAX_ROW_COUNT = 500;
/** The limit of ListAlarmsRequest.keys. */
const MAX_KEY_COUNT = 1000;
/** The row of an alarm that has ended has no commands. After this time nobody aims at it. */
const ENDED_ROW_LIFETIME_MS = 10_000;
/** The search words that the twin matches exactly. A flag holds in every state, also in "undetermined". */
const FLAG_TAGS = ["active", "unacknowledged", "chattering", "late", "stale"];
const STATE_TAGS = ["acknowledged", "returned", "undetermined", "shelved", "suppressed"];
const SEVERITY_TAGS = ["low", "medium", "high", "critical"];

/** @type {Record<string, (alarm: Alarm) => number | string>} The keys by which each column ascends. */
const SORT_KEYS = {
  state: (alarm) => (isSilenced(alarm) ? 4 : 2 * Number(!alarm.active) + Number(!alarm.unacknowledged)),
  stream: ({ stream }) => stream,
  severity: ({ severity }) => -SEVERITY_TAGS.indexOf(describeEnum(severity)),
  rule: ({ rule }) => rule,
  raised: ({ raiseTime }) => -parseTimestamp(raiseTime) || 0,
  value: ({ value }) => -(value ?? -Infinity),
};

/**
 * @param {Alarm} alarm
 * @returns {boolean}
 */
export function isSilenced({ state }) {
  return state === "ALARM_STATE_SHELVED" || state === "ALARM_STATE_SUPPRESSED";
}

/** @returns {{column: string, isReversed: boolean}} */
export function getSorting() {
  const text = getParameter("sort") ?? "";
  const column = Object.keys(SORT_KEYS).find((name) => name === text.replace("-", "")) ?? "state";
  return { column, isReversed: text.startsWith("-") };
}

/** @type {(alarm: Alarm) => string} */
const getKey = ({ rule, stream }) => JSON.stringify([rule, stream]);

/**
 * @param {string} text
 * @returns {Filter[]} The filter for each meaning of text, the preferred one first. A tag among other words can be
 *   part of a message. The twin applies them, because the page has only some alarms.
 */
function createFilters(text) {
  const knownTags = [...FLAG_TAGS, ...STATE_TAGS, ...SEVERITY_TAGS];
  // The twin converts the letter case, because JavaScript's rules differ from its own.
  const typedWords = text.split(" ").filter(Boolean);
  const words = splitSearch(text);
  /** @type {(word: string) => string[]} */
  const listAlternatives = (word) => word.toLowerCase().split(",").filter(Boolean);
  const wordPatterns = words.filter((word) => !listAlternatives(word).every((term) => knownTags.includes(term)));
  const tags = words.filter((word) => !wordPatterns.includes(word)).flatMap(listAlternatives);
  /** @type {(known: string[], prefix: string) => string[]} */
  const listEnums = (known, prefix) =>
    tags.filter((tag) => known.includes(tag)).map((tag) => prefix + tag.toUpperCase());
  const filter = {
    ...Object.fromEntries(tags.filter((tag) => FLAG_TAGS.includes(tag)).map((tag) => [tag, true])),
    states: /** @type {AlarmState[]} */ (listEnums(STATE_TAGS, "ALARM_STATE_")),
    severities: /** @type {Severity[]} */ (listEnums(SEVERITY_TAGS, "SEVERITY_")),
    wordPatterns,
  };
  return tags.length > 0 && wordPatterns.length > 0 ? [{ words: [typedWords.join(" ")] }, filter] : [filter];
}

/** The most urgent alarms that match a search, and those that the operator has in view. */
export class AlarmList {
  order = new StableOrder();
  /** @type {Map<string, AlarmRow>} It has each of order.keys. */
  rowByKey = new Map();
  #sorting = "";
  #pool;
  #streams;

  /**
   * @param {NodePool} pool
   * @param {string[]} streams Patterns, of any number of sites.
   * @param {string} search
   */
  constructor(pool, streams, search) {
    this.#pool = pool;
    this.#streams = streams;
    const filters = createFilters(search);
    this.poller = new Poller(() => this.#loadRows(filters), ALARM_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.poller.stop();
  }

  /**
   * @param {Filter[]} filters The first with a match applies.
   * @returns {Promise<ListAlarmsResponse>}
   */
  async #listMatches([filter, ...others]) {
    const reply = await this.#pool.call("ListAlarms", { streams: this.#streams, ...filter, limit: MAX_ROW_COUNT });
    return reply.totalCount === 0 && others.length > 0 ? this.#listMatches(others) : reply;
  }

  /**
   * An alarm can be absent from a reply because of the filter or the limit, so only a lookup shows that it has ended.
   * @param {Filter[]} filters
   * @returns {Promise<ListAlarmsResponse>}
   */
  async #loadRows(filters) {
    const reply = await this.#listMatches(filters);
    const listedKeys = new Set(reply.alarms.map(getKey));
    // The viewport is at the end of the pinned rows.
    const absentKeys = this.order
      .listPinnedKeys()
      .filter((key) => !listedKeys.has(key))
      .slice(-MAX_KEY_COUNT);
    const absent = absentKeys.flatMap((key) => this.rowByKey.get(key) ?? []);
    const keys = absent.map(({ alarm: { rule, stream } }) => ({ rule, stream }));
    const isPartial = keys.length > 0 && reply.alarms.length < reply.unfilteredCount;
    const lookup = isPartial ? await this.#pool.call("ListAlarms", { streams: this.#streams, keys }) : undefined;
    const unavailableSites = new Set((lookup ?? reply).unavailableSites.map(({ site }) => site));
    const shownKeys = new Set(this.order.keys);
    this.rowByKey = new Map([...this.rowByKey].filter(([key]) => shownKeys.has(key)));
    for (const { alarm, endedMs = getNowMs() } of absent) {
      if (!unavailableSites.has(splitStream(alarm.stream).site)) {
        this.rowByKey.set(getKey(alarm), { alarm, endedMs });
      }
    }
    [...reply.alarms, ...(lookup?.alarms ?? [])].forEach((alarm) => this.rowByKey.set(getKey(alarm), { alarm }));
    return reply;
  }

  /** @returns {void} */
  update() {
    const { column, isReversed } = getSorting();
    if (this.#sorting !== `${column} ${isReversed}`) {
      this.#sorting = `${column} ${isReversed}`;
      this.order.reset();
    }
    const [getSortKey, sign] = [SORT_KEYS[column], isReversed ? -1 : 1];
    // The sort is stable, so equal keys keep the twin's order of urgency.
    const alarms = (this.poller.reply?.alarms ?? []).toSorted(
      (a, b) => sign * (Number(getSortKey(a) > getSortKey(b)) - Number(getSortKey(a) < getSortKey(b))),
    );
    this.order.update(alarms.map(getKey), (key) => {
      const endedMs = this.rowByKey.get(key)?.endedMs;
      return endedMs !== undefined && getElapsedMs(endedMs) > ENDED_ROW_LIFETIME_MS;
    });
  }
}

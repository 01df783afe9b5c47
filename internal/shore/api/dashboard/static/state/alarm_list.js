import { SITE_TIMEOUT } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, parseTimestamp, splitStream } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { splitSearch } from "../base/search.js";
import { Poller, getFleetTiming } from "./poller.js";
import { getSorting, sortItems } from "./sorting.js";
import { StableOrder } from "./stable_order.js";

/** @import {Alarm, AlarmState, ListAlarmsRequest, ListAlarmsResponse, Severity} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/**
 * @typedef {Partial<ListAlarmsRequest>} Filter
 *
 * @typedef {object} AlarmRow
 * @property {Alarm} alarm The last known state.
 * @property {number} [endedMs] When the page learned that the alarm is normal.
 * @property {string} [endReason] The change of the rules with which it has ended, if any.
 * @property {boolean} [isUnknown] Its site is unavailable.
 */

const MAX_ROW_COUNT = 500;
/** The limit of ListAlarmsRequest.keys, and of UpdateAlarmsRequest.alarms. */
export const MAX_KEY_COUNT = 1000;
/** The limit of ListAlarmsRequest.limit. */
const MAX_MATCH_COUNT = 100_000;
/** More rows than a viewport has. */
const MAX_EXPLAINED_COUNT = 100;
const LABEL_WORD = /^[A-Za-z_]\w*=[^=]+$/;
/** The row of an alarm that has ended has no commands. After this time nobody aims at it. */
const ENDED_ROW_LIFETIME_MS = 10_000;
/** The search words that the twin matches exactly. A flag holds in every state, also in "undetermined". */
const FLAG_TAGS = ["active", "unacknowledged", "chattering", "late", "stale"];
const STATE_TAGS = ["acknowledged", "returned", "undetermined", "shelved", "suppressed", "out_of_service"];

/** @type {Record<string, (alarm: Alarm) => number | string>} The keys by which each column ascends. */
const SORT_KEYS = {
  state: (alarm) => (isSilenced(alarm) ? 4 : 2 * Number(!alarm.active) + Number(!alarm.unacknowledged)),
  stream: ({ stream }) => stream,
  severity: ({ severity }) => -SEVERITIES.indexOf(describeEnum(severity)),
  rule: ({ rule }) => rule,
  raised: ({ raiseTime }) => -parseTimestamp(raiseTime) || 0,
  value: ({ value }) => -(value ?? -Infinity),
};

/**
 * @param {Alarm} alarm
 * @returns {boolean}
 */
export function isSilenced({ state }) {
  return ["ALARM_STATE_SHELVED", "ALARM_STATE_SUPPRESSED", "ALARM_STATE_OUT_OF_SERVICE"].includes(state);
}

/**
 * @param {Alarm} alarm
 * @returns {string | undefined} A note, if the rule no longer has the condition that the raise met.
 */
export function findEditNote({ raiseCondition, condition }) {
  return raiseCondition && raiseCondition !== condition ? "rule edited" : undefined;
}

/** @returns {import("./sorting.js").Sorting} */
export const getAlarmSorting = () => getSorting("sort", Object.keys(SORT_KEYS));

/**
 * @param {string} site A name, or * for all sites.
 * @param {string[]} searchWords One such as feeder=A,B selects turbines by a label.
 * @returns {{streams: string[], words: string[]}} words holds the others.
 */
export function listScopePatterns(site, searchWords) {
  const selectors = searchWords.filter((word) => LABEL_WORD.test(word)).map((word) => word.replaceAll(",", "|"));
  const device = selectors.length > 0 ? `*{${selectors.join(",")}}` : "*";
  return { streams: [`${site}/${device}/*`], words: searchWords.filter((word) => !LABEL_WORD.test(word)) };
}

/** @type {(alarm: Alarm) => string} */
export const getKey = ({ rule, stream }) => JSON.stringify([rule, stream]);

/**
 * @param {string} text
 * @returns {Filter[]} The filter for each meaning of text, the preferred one first. A tag among other words can be
 *   part of a message. The twin applies them, because the page has only some alarms.
 */
function createFilters(text) {
  const knownTags = [...FLAG_TAGS, ...STATE_TAGS, ...SEVERITIES];
  // The twin converts the letter case, because JavaScript's rules differ from its own.
  const typedWords = text.split(" ").filter(Boolean);
  const words = splitSearch(text.replace(/\bout of service\b/gi, "out_of_service"));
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
    severities: /** @type {Severity[]} */ (listEnums(SEVERITIES, "SEVERITY_")),
    wordPatterns,
  };
  return tags.length > 0 && wordPatterns.length > 0 ? [{ words: [typedWords.join(" ")] }, filter] : [filter];
}

/** The most urgent alarms that match a search, and those that the operator has in view. */
export class AlarmList {
  order = new StableOrder();
  /** @type {Map<string, AlarmRow>} It has each of order.keys. */
  rowByKey = new Map();
  /** @type {Map<string, Alarm>} The alarms that the operator has ticked, as they were then. */
  selection = new Map();
  #sorting = "";
  /** The order by severity that is chosen, and the one for which the last reply was cut: 1, -1, or 0 for none. */
  #severityOrder = 0;
  #replyOrder = 0;
  #pool;
  /** @type {Filter} */
  #scope;
  /** @type {Filter} The one that the last reply has applied. */
  #filter = {};

  /**
   * @param {NodePool} pool
   * @param {string} site A name, or * for all sites.
   * @param {string} search
   */
  constructor(pool, site, search) {
    const { streams, words } = listScopePatterns(site, search.split(" "));
    const [filters, { intervalMs, lifetimeMs }] = [createFilters(words.join(" ")), getFleetTiming(site === "*")];
    this.#pool = pool;
    this.#scope = { streams, siteTimeout: site === "*" ? SITE_TIMEOUT : undefined };
    this.poller = Object.assign(new Poller(() => this.#loadRows(filters), intervalMs), { lifetimeMs });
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
    const limits = { limit: MAX_ROW_COUNT, totalLimit: MAX_ROW_COUNT };
    const reply = await this.#pool.call("ListAlarms", { ...this.#scope, ...filter, ...limits });
    if (reply.totalCount === 0 && others.length > 0) {
      return this.#listMatches(others);
    }
    this.#filter = filter;
    return reply;
  }

  /**
   * The twin cuts a list by urgency, in which an acknowledged or silenced alarm follows all unacknowledged ones.
   * @param {ListAlarmsResponse} reply It lacks some matches.
   * @param {number} severityOrder
   * @returns {Promise<Alarm[]>} As many alarms, with all active critical ones, or the first in an order by severity.
   */
  async #addSevereMatches({ alarms }, severityOrder) {
    const [filter, limits] = [this.#filter, { limit: MAX_ROW_COUNT, totalLimit: MAX_ROW_COUNT }];
    const isBySeverity = severityOrder !== 0;
    const ranked = severityOrder < 0 ? SEVERITIES : SEVERITIES.toReversed();
    const severities = (isBySeverity ? ranked : ["critical"])
      .map((name) => /** @type {Severity} */ (`SEVERITY_${name.toUpperCase()}`))
      .filter((severity) => !filter.severities?.length || filter.severities.includes(severity));
    /** @type {Alarm[]} */
    const severe = [];
    for (const severity of severities) {
      const restriction = { severities: [severity], ...(isBySeverity ? {} : { active: true }) };
      const request = { ...this.#scope, ...filter, ...restriction, ...limits };
      severe.push(...(severe.length < MAX_ROW_COUNT ? (await this.#pool.call("ListAlarms", request)).alarms : []));
    }
    const keptKeys = new Set([...new Set([...severe, ...alarms].map(getKey))].slice(0, MAX_ROW_COUNT));
    const alarmByKey = new Map([...alarms, ...severe].map((alarm) => [getKey(alarm), alarm]));
    return [...alarmByKey].flatMap(([key, alarm]) => (keptKeys.has(key) ? [alarm] : []));
  }

  /**
   * @param {Filter} restriction
   * @returns {Promise<ListAlarmsResponse>} The matches of the filter that the list shows, beyond its limit too.
   */
  listAllMatches(restriction) {
    const limits = { limit: MAX_MATCH_COUNT, totalLimit: MAX_MATCH_COUNT };
    return this.#pool.call("ListAlarms", { ...this.#scope, ...this.#filter, ...restriction, ...limits }, true);
  }

  /**
   * @param {string[]} keys
   * @param {boolean} isSelected
   * @returns {void}
   */
  setSelected(keys, isSelected) {
    for (const key of keys) {
      const row = this.rowByKey.get(key);
      if (isSelected && row && row.endedMs === undefined) {
        this.selection.set(key, row.alarm);
      } else {
        this.selection.delete(key);
      }
    }
  }

  /**
   * An alarm can be absent from a reply because of the filter or the limit, so only a lookup shows that it has ended.
   * @param {Filter[]} filters
   * @returns {Promise<ListAlarmsResponse>}
   */
  async #loadRows(filters) {
    const reply = await this.#listMatches(filters);
    const severityOrder = this.#severityOrder;
    if (reply.totalCount > reply.alarms.length) {
      reply.alarms = await this.#addSevereMatches(reply, severityOrder);
    }
    const listedKeys = new Set(reply.alarms.map(getKey));
    // The viewport is at the end of the pinned rows.
    const absentKeys = this.order
      .listPinnedKeys()
      .filter((key) => !listedKeys.has(key))
      .slice(-MAX_KEY_COUNT);
    const absent = absentKeys.flatMap((key) => this.rowByKey.get(key) ?? []);
    const keys = absent.map(({ alarm: { rule, stream } }) => ({ rule, stream }));
    const isPartial = keys.length > 0 && reply.alarms.length < reply.unfilteredCount;
    const lookup = isPartial ? await this.#pool.call("ListAlarms", { ...this.#scope, keys }) : undefined;
    const failures = [...reply.unavailableSites, ...(lookup?.unavailableSites ?? [])];
    const unavailableSites = new Set(failures.map(({ site }) => site));
    const present = [...reply.alarms, ...(lookup?.alarms ?? [])];
    const presentKeys = new Set(present.map(getKey));
    const ended = absent.flatMap(({ alarm, endedMs }) => (endedMs || presentKeys.has(getKey(alarm)) ? [] : [alarm]));
    const reasonByKey = await this.#findEndReasons(
      ended.filter(({ stream }) => !unavailableSites.has(splitStream(stream).site)),
    );
    const shownKeys = new Set(this.order.keys);
    this.rowByKey = new Map([...this.rowByKey].filter(([key]) => shownKeys.has(key)));
    for (const { alarm, endedMs = getNowMs(), endReason = reasonByKey.get(getKey(alarm)) } of absent) {
      const isUnknown = unavailableSites.has(splitStream(alarm.stream).site);
      const last = this.rowByKey.get(getKey(alarm));
      this.rowByKey.set(getKey(alarm), isUnknown ? { ...last, alarm, isUnknown } : { alarm, endedMs, endReason });
    }
    present.forEach((alarm) => this.rowByKey.set(getKey(alarm), { alarm }));
    this.#replyOrder = severityOrder;
    return reply;
  }

  /**
   * @param {Alarm[]} ended They are no longer listed.
   * @returns {Promise<Map<string, string | undefined>>} AlarmRow.endReason by key, where that is known.
   */
  async #findEndReasons(ended) {
    const alarms = ended.filter(({ stream }) => !stream.endsWith("/*")).slice(-MAX_EXPLAINED_COUNT);
    const streams = [...new Set(alarms.map(({ stream }) => stream.replace(/[^/]*$/, "*")))];
    const request = { streams, all: true, keys: alarms.map(({ rule, stream }) => ({ rule, stream })) };
    // The request fails if a device has left the plan.
    const reply = alarms.length > 0 ? await this.#pool.call("ListAlarms", request).catch(() => undefined) : undefined;
    if (!reply || reply.unavailableSites.length > 0) {
      return new Map();
    }
    const presentByKey = new Map(reply.alarms.map((alarm) => [getKey(alarm), alarm]));
    return new Map(
      alarms.map((alarm) => {
        const present = presentByKey.get(getKey(alarm));
        return [getKey(alarm), !present && alarm.active ? "no rule covers it" : findEditNote(present ?? alarm)];
      }),
    );
  }

  /**
   * @param {boolean} isSortable If not, the list has the default order.
   * @returns {void}
   */
  update(isSortable) {
    const sorting = { ...getAlarmSorting(), ...(isSortable ? {} : { column: "state", isReversed: false }) };
    if (this.#sorting !== JSON.stringify(sorting)) {
      this.#sorting = JSON.stringify(sorting);
      this.#severityOrder = sorting.column !== "severity" ? 0 : sorting.isReversed ? -1 : 1;
      this.order.reset();
    }
    const { alarms: listed = [], totalCount = 0 } = this.poller.reply ?? {};
    // Rows keep their position, so none is shown from a list that was cut for another order.
    const isUsable = totalCount <= listed.length || [0, this.#replyOrder].includes(this.#severityOrder);
    // Equal keys keep the twin's order of urgency.
    const alarms = sortItems(isUsable ? listed : [], SORT_KEYS[sorting.column], sorting);
    this.order.update(alarms.map(getKey), (key) => {
      const endedMs = this.rowByKey.get(key)?.endedMs;
      return endedMs !== undefined && getElapsedMs(endedMs) > ENDED_ROW_LIFETIME_MS;
    });
  }
}

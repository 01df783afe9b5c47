import { SITE_TIMEOUT } from "../api/node_pool.js";
import { SEVERITIES, describeEnum, parseTimestamp, splitStream } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { ALARM_TAGS, AlarmSearch, EMPTY_FILTER, intersectFilters, mergeSiteErrors } from "./alarm_search.js";
import { findEditNote, isSilenced } from "./alarm_state.js";
import { sumTerms } from "./fleet_totals.js";
import { Poller, getFleetTiming } from "./poller.js";
import { getSorting, sortItems } from "./sorting.js";
import { StableOrder } from "./stable_order.js";

/** @import {Alarm, ListAlarmsRequest, ListAlarmsResponse, Severity} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {SearchFilter, Union} from "./alarm_search.js" */
/**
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
/** The row of an alarm that has ended has no commands. After this time nobody aims at it. */
const ENDED_ROW_LIFETIME_MS = 10_000;

/** @type {Record<string, (alarm: Alarm) => number | string>} The keys by which each column ascends. */
const SORT_KEYS = {
  state: (alarm) => (isSilenced(alarm) ? 4 : 2 * Number(!alarm.active) + Number(!alarm.unacknowledged)),
  stream: ({ stream }) => stream,
  severity: ({ severity }) => -SEVERITIES.indexOf(describeEnum(severity)),
  rule: ({ rule }) => rule,
  raised: ({ raiseTime }) => -parseTimestamp(raiseTime) || 0,
  value: ({ value }) => -(value ?? -Infinity),
};

/** @returns {import("./sorting.js").Sorting} */
export const getAlarmSorting = () => getSorting("sort", Object.keys(SORT_KEYS));

/** @type {(alarm: Alarm) => string} */
export const getKey = ({ rule, stream }) => JSON.stringify([rule, stream]);

/**
 * @param {ListAlarmsResponse[]} replies Those of a union's filters. At least one.
 * @param {number} limit
 * @returns {ListAlarmsResponse} The reply to the union.
 */
function mergeReplies(replies, limit) {
  /** @type {(alarm: Alarm) => number} */
  const getRank = (alarm) => (alarm.unacknowledged ? 0 : isSilenced(alarm) ? 3 : alarm.active ? 1 : 2);
  /** @type {(a: Alarm, b: Alarm) => number} The order of ListAlarmsResponse.alarms. */
  const compareUrgency = (a, b) =>
    getRank(a) - getRank(b) ||
    Number(SORT_KEYS.severity(a)) - Number(SORT_KEYS.severity(b)) ||
    Number(SORT_KEYS.raised(a)) - Number(SORT_KEYS.raised(b));
  // An alarm that changes between two requests can be in both replies.
  const alarms = [...new Map(replies.flatMap((reply) => reply.alarms).map((alarm) => [getKey(alarm), alarm])).values()];
  return {
    ...replies[0],
    alarms: replies.length > 1 ? alarms.sort(compareUrgency).slice(0, limit) : alarms,
    totalCount: sumTerms(replies, ({ totalCount }) => totalCount),
    unavailableSites: mergeSiteErrors(replies),
  };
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
  #search;
  /** @type {Partial<ListAlarmsRequest>} */
  #scope;
  /** @type {Union} The one that the last reply has applied. */
  #union = [];

  /**
   * @param {NodePool} pool
   * @param {string} site A name, or * for all sites.
   * @param {string} search
   */
  constructor(pool, site, search) {
    const { intervalMs, lifetimeMs } = getFleetTiming(site === "*");
    this.#pool = pool;
    this.#search = new AlarmSearch(site, search, ALARM_TAGS);
    this.#scope = { streams: this.#search.streams, siteTimeout: site === "*" ? SITE_TIMEOUT : undefined };
    this.poller = Object.assign(new Poller(() => this.#loadRows(), intervalMs), { lifetimeMs });
  }

  /** @returns {void} */
  stop() {
    this.poller.stop();
  }

  /**
   * @param {Union} union Not empty.
   * @param {number} limit
   * @returns {Promise<ListAlarmsResponse>}
   */
  async #listMatches(union, limit) {
    const requests = union.map((filter) => ({ ...this.#scope, ...filter, limit, totalLimit: limit }));
    const replies = requests.map((request) => this.#pool.call("ListAlarms", request, limit > MAX_ROW_COUNT));
    return mergeReplies(await Promise.all(replies), limit);
  }

  /**
   * @param {SearchFilter} restriction
   * @returns {Union} What both restriction and the last reply's filters select.
   */
  #restrictUnion(restriction) {
    return this.#union.flatMap((filter) => intersectFilters(filter, restriction));
  }

  /**
   * The twin cuts a list by urgency, in which an acknowledged or silenced alarm follows all unacknowledged ones.
   * @param {ListAlarmsResponse} reply It lacks some matches.
   * @param {number} severityOrder
   * @returns {Promise<Alarm[]>} As many alarms, with all active critical ones, or the first in an order by severity.
   */
  async #addSevereMatches({ alarms }, severityOrder) {
    const isBySeverity = severityOrder !== 0;
    const ranked = severityOrder < 0 ? SEVERITIES : SEVERITIES.toReversed();
    /** @type {Alarm[]} */
    const severe = [];
    for (const name of isBySeverity ? ranked : ["critical"]) {
      const severity = /** @type {Severity} */ (`SEVERITY_${name.toUpperCase()}`);
      const union = this.#restrictUnion({ severities: [severity], ...(isBySeverity ? {} : { active: true }) });
      if (union.length > 0 && severe.length < MAX_ROW_COUNT) {
        severe.push(...(await this.#listMatches(union, MAX_ROW_COUNT)).alarms);
      }
    }
    const keptKeys = new Set([...new Set([...severe, ...alarms].map(getKey))].slice(0, MAX_ROW_COUNT));
    const alarmByKey = new Map([...alarms, ...severe].map((alarm) => [getKey(alarm), alarm]));
    return [...alarmByKey].flatMap(([key, alarm]) => (keptKeys.has(key) ? [alarm] : []));
  }

  /**
   * @param {SearchFilter} restriction
   * @returns {Promise<ListAlarmsResponse>} The matches of the filter that the list shows, beyond its limit too.
   */
  listAllMatches(restriction) {
    const union = this.#restrictUnion(restriction);
    return this.#listMatches(union.length > 0 ? union : [EMPTY_FILTER], MAX_MATCH_COUNT);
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
   * @returns {Promise<ListAlarmsResponse>}
   */
  async #loadRows() {
    const { union, reply } = await this.#search.run(
      (meaning) => this.#listMatches(meaning, MAX_ROW_COUNT),
      ({ totalCount }) => totalCount > 0,
    );
    this.#union = union;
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

import { SITE_TIMEOUT } from "../api/node_pool.js";
import { SEVERITIES, parseTimestamp, toTimestamp } from "../api/wire.js";
import { AlarmSearch, mergeSiteErrors } from "./alarm_search.js";
import { sumTerms } from "./fleet_totals.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter, setParameters } from "./route.js";
import { StableOrder } from "./stable_order.js";

/** @import {AlarmEventKind, AlarmJournalEntry} from "#messages" */
/** @import {SummarizeAlarmEventsResponse} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {SearchFilter} from "./alarm_search.js" */
/** @typedef {SummarizeAlarmEventsResponse & {fromMs: number, toMs: number}} JournalReply */

const HOUR_MS = 3_600_000;
export const PERIODS_H = [1, 8, 12, 24, 168];
const DEFAULT_PERIOD_H = 12;
const ENTRY_LIMIT = 1000;
const FREQUENT_ALARM_COUNT = 10;
const INTERVAL_MS = 5000;
/** Each request scans the whole range of every site. */
const FLEET_INTERVAL_MS = 15_000;

/** @type {Record<string, string[]>} The kinds of event that each choice selects, without their prefix. */
export const KIND_CHOICES = {
  "": [],
  Commands: [],
  Raises: ["RAISED", "CHATTERED", "CORRECTED"],
  Acknowledgements: ["ACKNOWLEDGED", "COMMENTED"],
  Silencing: ["SHELVED", "UNSHELVED", "SUPPRESSED", "UNSUPPRESSED"],
  Service: ["REMOVED_FROM_SERVICE", "RETURNED_TO_SERVICE"],
  "Rule changes": ["RULE_SET", "RULE_REMOVED"],
};

/** @returns {string} A key of KIND_CHOICES. */
export function getKindChoice() {
  return Object.keys(KIND_CHOICES).find((choice) => choice === getParameter("events")) ?? "";
}

/** @returns {number} One of PERIODS_H. */
export function getPeriodHours() {
  return PERIODS_H.find((hours) => String(hours) === getParameter("hours")) ?? DEFAULT_PERIOD_H;
}

/** @returns {number | undefined} Undefined follows the present. */
export function getPeriodEndMs() {
  return parseTimestamp(getParameter("until")) || undefined;
}

/**
 * @param {SummarizeAlarmEventsResponse[]} replies Those of a union's filters.
 * @returns {SummarizeAlarmEventsResponse} The reply to the union. Its counts can have several of one class.
 */
function mergeSummaries(replies) {
  const entries = replies.flatMap((reply) => reply.entries);
  const frequentAlarms = replies.flatMap((reply) => reply.frequentAlarms);
  entries.sort((a, b) => parseTimestamp(b.event?.time) - parseTimestamp(a.event?.time));
  frequentAlarms.sort((a, b) => Number(b.raiseCount) - Number(a.raiseCount));
  return {
    counts: replies.flatMap(({ counts }) => counts),
    frequentAlarms: frequentAlarms.slice(0, FREQUENT_ALARM_COUNT),
    entries: entries.slice(0, ENTRY_LIMIT),
    entryCount: String(sumTerms(replies, ({ entryCount }) => Number(entryCount))),
    unavailableSites: mergeSiteErrors(replies),
    restoredSites: replies[0].restoredSites,
  };
}

/** One period of the alarm journal, with its summary, and what the next shift takes over. */
export class Journal {
  order = new StableOrder();
  /** @type {Map<string, AlarmJournalEntry>} */
  entryByKey = new Map();
  /** @type {ResourceSlot<Poller<JournalReply>>} */
  summary = new ResourceSlot();
  /** @type {JournalReply | undefined} What entryByKey was made of. */
  #reply;
  #liveKeys = /** @type {string[]} */ ([]);
  #nowMs = 0;
  /** The time at which the user has left the present. A step back to it returns to the present. */
  #liveEndMs = 0;
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site A name, or * for all sites.
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    const request = { streams: [`${site}/*/*`], limit: 1, totalLimit: 1, siteTimeout: SITE_TIMEOUT };
    this.standing = new Poller(() => pool.call("ListAlarms", request), INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.summary.stop();
    this.standing.stop();
  }

  /**
   * @param {number} periodCount Negative for an earlier period.
   * @returns {void}
   */
  shiftPeriod(periodCount) {
    if (getPeriodEndMs() === undefined) {
      this.#liveEndMs = Math.floor(this.#nowMs);
    }
    const endMs = (getPeriodEndMs() ?? this.#liveEndMs) + periodCount * getPeriodHours() * HOUR_MS;
    setParameters({ until: endMs < this.#nowMs && endMs !== this.#liveEndMs ? toTimestamp(endMs) : "" });
  }

  /**
   * @param {AlarmSearch} search
   * @param {string} choice A key of KIND_CHOICES.
   * @param {number} hours
   * @param {number | undefined} endMs
   * @returns {Promise<JournalReply>}
   */
  async #loadSummary(search, choice, hours, endMs) {
    const toMs = endMs ?? this.#nowMs;
    const fromMs = toMs - hours * HOUR_MS;
    const range = { from: toTimestamp(fromMs), to: endMs === undefined ? undefined : toTimestamp(endMs) };
    const kinds = /** @type {AlarmEventKind[]} */ (KIND_CHOICES[choice].map((kind) => `ALARM_EVENT_KIND_${kind}`));
    /** @type {(filter: SearchFilter) => Promise<SummarizeAlarmEventsResponse>} */
    const summarizeEvents = ({ severities = [], wordPatterns = [] }) => {
      const filter = { kinds, severities, wordPatterns, commandsOnly: choice === "Commands" };
      const request = { streams: search.streams, filter, ...range, entryLimit: ENTRY_LIMIT };
      return this.#pool.call("SummarizeAlarmEvents", request);
    };
    const { reply } = await search.run(
      async (union) => mergeSummaries(await Promise.all(union.map(summarizeEvents))),
      ({ entries }) => entries.length > 0,
    );
    return { ...reply, fromMs, toMs };
  }

  /**
   * @param {number} nowMs Cluster time.
   * @returns {void}
   */
  update(nowMs) {
    const [text, choice, hours, endMs] = [getParameter("journal"), getKindChoice(), getPeriodHours(), getPeriodEndMs()];
    this.#nowMs = nowMs;
    const poller = this.summary.select(JSON.stringify([text, choice, hours, endMs]), () => {
      const search = new AlarmSearch(this.#site, text ?? "", SEVERITIES);
      const loadSummary = () => this.#loadSummary(search, choice, hours, endMs);
      this.order.reset();
      return new Poller(loadSummary, this.#site === "*" ? FLEET_INTERVAL_MS : INTERVAL_MS);
    });
    if (poller?.reply !== this.#reply) {
      this.#reply = poller?.reply;
      const shownKeys = new Set(this.order.listPinnedKeys());
      this.entryByKey = new Map([...this.entryByKey].filter(([key]) => shownKeys.has(key)));
      this.#liveKeys = (this.#reply?.entries ?? []).map((entry) => {
        const key = `${entry.event?.sequence} ${entry.event?.alarm?.stream}`;
        this.entryByKey.set(key, entry);
        return key;
      });
    }
    this.order.update(this.#liveKeys);
  }
}

import { SITE_TIMEOUT } from "../api/node_pool.js";
import { SEVERITIES, parseTimestamp, toTimestamp } from "../api/wire.js";
import { splitSearch } from "../base/search.js";
import { listScopePatterns } from "./alarm_list.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter, setParameters } from "./route.js";
import { StableOrder } from "./stable_order.js";

/** @import {AlarmEventFilter, AlarmEventKind, AlarmJournalEntry, Severity} from "#messages" */
/** @import {SummarizeAlarmEventsResponse} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @typedef {SummarizeAlarmEventsResponse & {fromMs: number, toMs: number}} JournalReply */

const HOUR_MS = 3_600_000;
export const PERIODS_H = [1, 8, 12, 24, 168];
const DEFAULT_PERIOD_H = 12;
const ENTRY_LIMIT = 1000;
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
 * @param {number} periodCount Negative for an earlier period.
 * @param {number} nowMs
 * @returns {void}
 */
export function shiftPeriod(periodCount, nowMs) {
  const endMs = (getPeriodEndMs() ?? nowMs) + periodCount * getPeriodHours() * HOUR_MS;
  setParameters({ until: endMs < nowMs ? toTimestamp(endMs) : "" });
}

/**
 * @param {string} site
 * @returns {{streams: string[], filter: AlarmEventFilter}}
 */
function createSelection(site) {
  const { streams, words } = listScopePatterns(site, splitSearch(getParameter("journal") ?? ""));
  /** @type {(word: string) => string[]} */
  const listAlternatives = (word) => word.toLowerCase().split(",").filter(Boolean);
  const severityWords = words.filter((word) => listAlternatives(word).every((term) => SEVERITIES.includes(term)));
  const severities = severityWords.flatMap(listAlternatives).map((name) => `SEVERITY_${name.toUpperCase()}`);
  const filter = {
    kinds: /** @type {AlarmEventKind[]} */ (KIND_CHOICES[getKindChoice()].map((kind) => `ALARM_EVENT_KIND_${kind}`)),
    severities: /** @type {Severity[]} */ (severities),
    wordPatterns: words.filter((word) => !severityWords.includes(word)),
    commandsOnly: getKindChoice() === "Commands",
  };
  return { streams, filter };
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
   * @param {number} nowMs Cluster time.
   * @returns {void}
   */
  update(nowMs) {
    const [selection, hours, endMs] = [createSelection(this.#site), getPeriodHours(), getPeriodEndMs()];
    const loadSummary = async () => {
      const toMs = endMs ?? this.#nowMs;
      const fromMs = toMs - hours * HOUR_MS;
      const range = { from: toTimestamp(fromMs), to: endMs === undefined ? undefined : toTimestamp(endMs) };
      const reply = await this.#pool.call("SummarizeAlarmEvents", { ...selection, ...range, entryLimit: ENTRY_LIMIT });
      return { ...reply, fromMs, toMs };
    };
    this.#nowMs = nowMs;
    const poller = this.summary.select(JSON.stringify([selection, hours, endMs]), () => {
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

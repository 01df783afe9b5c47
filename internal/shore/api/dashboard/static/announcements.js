import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeEnum } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, selectDevice, setParameter } from "./route.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {Announcement, Decision} from "./messages.js" */
/**
 * @typedef {object} Entry One row of the log.
 * @property {string} id
 * @property {string} change Equal for the decisions that can share the row.
 * @property {Announcement} first
 * @property {Set<number>} decisions
 * @property {Set<string>} devices
 *
 * @typedef {object} Log
 * @property {Entry[]} entries Newest first. The first that names a turbine and a priority has that lane's state.
 * @property {Decision} [newest] The decision with the newest announcement.
 */

const LOG_INTERVAL_MS = 1000;
const MAX_DECISION_COUNT = 300;
const MAX_ENTRY_COUNT = 200;
const DEVICE_PAGE_SIZE = 50;
/** In a storm a gateway decides several times a second, so equal decisions within this time share a row. */
const ENTRY_SPAN_MS = 10_000;
const MAX_LEVEL = 7;

/**
 * @param {{first: Announcement}} row
 * @returns {number}
 */
function getEffectiveMs({ first }) {
  return Date.parse(first.effectiveTime);
}

/**
 * Adds a decision to a recent row with the same change, unless a newer row has one of its lanes.
 * A new row goes below those that took effect later, but above all that share a lane with it.
 * @param {Entry[]} entries
 * @param {Decision} decision
 * @returns {void}
 */
function insertDecision(entries, decision) {
  const { first, lastTime, lastSequence, devices } = decision;
  const change = `${first.kind} ${first.priority} ${first.newLevel} ${first.reason}`;
  const sharedIndex = entries.findIndex(
    (entry) => entry.first.priority === first.priority && devices.some((device) => entry.devices.has(device)),
  );
  const maxIndex = sharedIndex < 0 ? entries.length : sharedIndex;
  const index = entries.slice(0, maxIndex).findIndex((entry) => {
    const delayMs = getEffectiveMs(decision) - getEffectiveMs(entry);
    return entry.change === change && Math.abs(delayMs) <= ENTRY_SPAN_MS;
  });
  if (index >= 0) {
    const entry = entries[index];
    const decisions = new Set([...entry.decisions, first.decision]);
    const oldest = getEffectiveMs(decision) < getEffectiveMs(entry) ? first : entry.first;
    entries[index] = { ...entry, first: oldest, decisions, devices: new Set([...entry.devices, ...devices]) };
    return;
  }
  const olderIndex = entries.slice(0, maxIndex).findIndex((entry) => getEffectiveMs(entry) <= getEffectiveMs(decision));
  const id = `${lastTime} ${lastSequence}`;
  const entry = { id, change, first, decisions: new Set([first.decision]), devices: new Set(devices) };
  entries.splice(olderIndex < 0 ? maxIndex : olderIndex, 0, entry);
}

/**
 * Adds the decisions from the time of log.newest on. Those that the log has already change nothing.
 * @param {Log} log
 * @param {Decision[]} decisions Newest first.
 * @returns {Log}
 */
export function mergeDecisions({ entries, newest }, decisions) {
  const merged = [...entries];
  for (const decision of decisions.toReversed()) {
    // A restore moves sequences back, but not times.
    const isLater = !newest || Date.parse(decision.lastTime) > Date.parse(newest.lastTime);
    if (isLater || BigInt(decision.lastSequence) > BigInt(newest.lastSequence)) {
      insertDecision(merged, decision);
    }
  }
  return { entries: merged.slice(0, MAX_ENTRY_COUNT), newest: decisions[0] ?? newest };
}

/**
 * @param {Announcement} announcement
 * @returns {[State, string]}
 */
function describeChange({ kind, priority, newLevel }) {
  const lane = describeEnum(priority);
  const bounds = newLevel === 0 ? "nominal" : newLevel >= MAX_LEVEL ? "maximum" : `×${2 ** newLevel}`;
  const levelState = newLevel === 0 ? "fresh" : "widened";
  /** @type {Record<string, [State, string]>} */
  const descriptions = {
    widen: ["widened", `Widened ${lane} bounds to ${bounds}`],
    narrow: [levelState, `Narrowed ${lane} bounds to ${bounds}`],
    "decimation start": ["decimated", `Decimated ${lane} channels`],
    "decimation end": [levelState, `Ended decimation of ${lane} channels`],
    shed: ["stale", `Shed ${lane} channels`],
    resume: [levelState, `Resumed ${lane} channels at ${bounds}`],
    "lease start": ["fresh", `Lease started on ${lane} channels`],
    "lease end": ["fresh", `Lease ended on ${lane} channels`],
  };
  return descriptions[describeEnum(kind)] ?? ["fresh", `Reconfigured ${lane} channels`];
}

/**
 * @param {Entry} entry
 * @returns {HTMLElement[]}
 */
function createDetails({ first, devices }) {
  const changes = first.changes.map(({ channel, oldBound, newBound }) => `${channel} ± ${oldBound} → ± ${newBound}`);
  const buttons = [...devices].sort().map((device) => {
    const button = createElement("button", "link", device);
    button.onclick = () => selectDevice(device);
    return button;
  });
  return [
    createElement("p", "devices", ...buttons),
    createElement("p", "muted", changes.length > 0 ? `On ${first.device}: ${changes.join(" · ")}` : ""),
  ];
}

/**
 * @param {Entry[]} entries
 * @param {string[]} names
 * @returns {Entry[]} The part of entries that concerns the named turbines.
 */
function restrictEntries(entries, names) {
  return entries
    .map((entry) => ({ ...entry, devices: new Set(names.filter((name) => entry.devices.has(name))) }))
    .filter(({ devices }) => devices.size > 0);
}

/**
 * @param {Announcement} announcement
 * @returns {string} What it sets. A later announcement with the same subject ends it.
 */
function getSubject({ kind, priority }) {
  return `${priority} ${/DECIMATION|LEASE/.exec(kind)?.[0] ?? "LEVEL"}`;
}

/**
 * Follows one turbine's own announcements, newest first. They are read only from the site's last known
 * one on, because the twin scans the whole site's log for them.
 * @param {NodePool} pool
 * @param {string} pattern
 * @param {() => Decision | undefined} getNewest
 * @returns {Poller<Entry[]>}
 */
function followDevice(pool, pattern, getNewest) {
  /** @type {Log} */
  let log = { entries: [] };
  return new Poller(async () => {
    const newest = getNewest();
    const request = { streams: [pattern], from: log.newest?.lastTime, newestFirst: true, pageSize: DEVICE_PAGE_SIZE };
    const { announcements, nextPageToken } = await pool.call("ListAnnouncements", request);
    const added = announcements.map((first) => ({
      id: `${first.effectiveTime} ${first.sequence}`,
      change: "",
      first,
      decisions: new Set([first.decision]),
      devices: new Set([first.device]),
    }));
    const kept = nextPageToken ? [] : log.entries.filter(({ id }) => !added.some((entry) => entry.id === id));
    log = { entries: [...added, ...kept].slice(0, MAX_ENTRY_COUNT), newest };
    return log.entries;
  }, LOG_INTERVAL_MS);
}

/** Shows the selected turbine's announcements, or the site's by gateway decision. */
export class AnnouncementLog {
  #rows = new KeyedChildren(getElement("announcements"), () => {
    const summary = createElement(
      "summary",
      "",
      ...["muted", "badge", "muted", "muted number", "number"].map((className) => createElement("span", className)),
    );
    return createElement("details", "", summary, createElement("div"));
  });

  /** @type {Log} */
  #log = { entries: [] };
  /** @type {{device: string, entries: Poller<Entry[]>} | undefined} */
  #selected;
  #pool;
  #site;
  #entries;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    this.#entries = new Poller(async () => {
      const request = { site, from: this.#log.newest?.lastTime, limit: MAX_DECISION_COUNT };
      const { decisions } = await pool.call("ListDecisions", request);
      // A full reply may not reach back to the entries, and the log must have no unmarked hole.
      this.#log = mergeDecisions(decisions.length < MAX_DECISION_COUNT ? this.#log : { entries: [] }, decisions);
      return this.#log.entries;
    }, LOG_INTERVAL_MS);
    getElement("log-scope").onclick = () => setParameter("log", getParameter("log") ? "" : "all");
  }

  /** @returns {void} */
  stop() {
    this.#entries.stop();
    this.#selected?.entries.stop();
  }

  /**
   * @param {string[] | undefined} filteredDevices The turbines that the farm's filter selects, unless it selects all.
   * @returns {void}
   */
  render(filteredDevices) {
    const device = getParameter("log") ? undefined : getParameter("device");
    if (device !== this.#selected?.device) {
      this.#selected?.entries.stop();
      const follow = () => followDevice(this.#pool, `${this.#site}/${device}/*`, () => this.#log.newest);
      this.#selected = device === undefined ? undefined : { device, entries: follow() };
    }
    const { reply = [], isExpired } = this.#selected?.entries ?? this.#entries;
    const entries = device || !filteredDevices ? reply : restrictEntries(reply, filteredDevices);
    const scope = device ?? (filteredDevices ? formatCount(filteredDevices.length, "turbine") : "All turbines");
    const state = isExpired ? "not up to date" : entries.length === 0 ? "none" : "by the time they took effect";
    setText(getElement("log-state"), `${scope}: ${state}`);
    getElement("log-scope").hidden = !getParameter("device");
    setText(getElement("log-scope"), device ? "Show all" : "Show selected");
    this.#renderRows(entries);
  }

  /**
   * @param {Entry[]} entries
   * @returns {void}
   */
  #renderRows(entries) {
    const subjects = entries.map(({ first }) => getSubject(first));
    this.#rows.update(entries.map(({ id }) => id)).forEach((row, index) => {
      const { first, decisions, devices } = entries[index];
      const [summary, details] = row.children;
      const [time, change, reason, decisionCount, extent] = summary.children;
      setText(time, formatTime(getEffectiveMs({ first })).slice("2027-".length));
      setBadge(change, ...describeChange(first));
      setText(reason, describeEnum(first.reason).replace("unspecified", ""));
      setText(decisionCount, this.#selected ? "" : formatCount(decisions.size, "decision"));
      const status = subjects.indexOf(subjects[index]) === index ? "in force" : "ended";
      setText(extent, this.#selected ? status : formatCount(devices.size, "turbine"));
      if (row.open && details.querySelectorAll("button").length !== devices.size) {
        details.replaceChildren(...createDetails(entries[index]));
      }
    });
  }
}

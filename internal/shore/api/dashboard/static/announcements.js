import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeEnum } from "./messages.js";
import { Poller } from "./poller.js";
import { setParameter } from "./route.js";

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
    button.onclick = () => setParameter("device", device);
    return button;
  });
  return [
    createElement("p", "devices", ...buttons),
    createElement("p", "muted", changes.length > 0 ? `On ${first.device}: ${changes.join(" · ")}` : ""),
  ];
}

/** Shows the announcement log by gateway decision, not by turbine. */
export class AnnouncementLog {
  #rows = new KeyedChildren(getElement("announcements"), () => {
    const summary = createElement(
      "summary",
      "",
      ...["muted", "badge", "muted", "muted number", "number"].map((className) => createElement("span", className)),
    );
    return createElement("details", "", summary, createElement("div"));
  });

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    /** @type {Log} */
    let log = { entries: [] };
    this.entries = new Poller(async () => {
      const request = { site, from: log.newest?.lastTime, limit: MAX_DECISION_COUNT };
      const { decisions } = await pool.call("ListDecisions", request);
      // A full reply may not reach back to the entries, and the log must have no unmarked hole.
      log = mergeDecisions(decisions.length < MAX_DECISION_COUNT ? log : { entries: [] }, decisions);
      return log.entries;
    }, LOG_INTERVAL_MS);
  }

  /** @returns {void} */
  render() {
    const { reply: entries = [], isExpired } = this.entries;
    setText(
      getElement("log-state"),
      isExpired ? "Not up to date" : entries.length === 0 ? "None" : "By the time they took effect",
    );
    this.#rows.update(entries.map(({ id }) => id)).forEach((row, index) => {
      const { first, decisions, devices } = entries[index];
      const [summary, details] = row.children;
      const [time, change, reason, decisionCount, deviceCount] = summary.children;
      setText(time, formatTime(getEffectiveMs({ first })).slice("2027-".length));
      setBadge(change, ...describeChange(first));
      setText(reason, describeEnum(first.reason).replace("unspecified", ""));
      setText(decisionCount, formatCount(decisions.size, "decision"));
      setText(deviceCount, formatCount(devices.size, "turbine"));
      if (row.open && details.querySelectorAll("button").length !== devices.size) {
        details.replaceChildren(...createDetails(entries[index]));
      }
    });
  }
}

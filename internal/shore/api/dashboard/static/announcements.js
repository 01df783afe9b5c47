import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeEnum, toTimestamp } from "./messages.js";
import { Poller } from "./poller.js";
import { setParameter } from "./route.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {Announcement, Decision} from "./messages.js" */
/** @typedef {{id: string, first: Announcement, lastTimeMs: number, decisions: Set<number>, devices: Set<string>}} Entry */

const LOG_INTERVAL_MS = 1000;
const MAX_DECISION_COUNT = 300;
const MAX_ENTRY_COUNT = 200;
/** In a storm a gateway decides several times a second, so equal decisions within this time share a row. */
const ENTRY_SPAN_MS = 10_000;
const MAX_LEVEL = 7;

/**
 * Adds the part of the log that starts at the newest entry's last time. Its overlap changes nothing.
 * @param {Entry[]} entries Newest first.
 * @param {Decision[]} decisions Newest first.
 * @returns {Entry[]}
 */
export function mergeDecisions(entries, decisions) {
  const merged = [...entries];
  for (const { first, lastTime, devices } of decisions.toReversed()) {
    const key = `${first.kind} ${first.priority} ${first.newLevel} ${first.reason} `;
    let entry = merged.find(({ id }) => id.startsWith(key));
    if (!entry || Date.parse(first.time) > Math.max(Date.parse(entry.first.time) + ENTRY_SPAN_MS, entry.lastTimeMs)) {
      entry = { id: key + first.time, first, lastTimeMs: 0, decisions: new Set(), devices: new Set() };
      merged.unshift(entry);
    }
    entry.lastTimeMs = Math.max(entry.lastTimeMs, Date.parse(lastTime));
    entry.decisions.add(first.decision);
    entry.devices = new Set([...entry.devices, ...devices]);
  }
  return merged.slice(0, MAX_ENTRY_COUNT);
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
  return [createElement("p", "devices", ...buttons), createElement("p", "muted", changes.length > 0 ? `On ${first.device}: ${changes.join(" · ")}` : "")];
}

/** Shows the announcement log by gateway decision, not by turbine. */
export class AnnouncementLog {
  #rows = new KeyedChildren(getElement("announcements"), () => {
    const summary = createElement("summary", "", ...["muted", "badge", "muted", "muted number", "number"].map((className) => createElement("span", className)));
    return createElement("details", "", summary, createElement("div"));
  });

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    /** @type {Entry[]} */
    let entries = [];
    this.entries = new Poller(async () => {
      const from = entries.length > 0 ? toTimestamp(Math.max(...entries.map(({ lastTimeMs }) => lastTimeMs))) : undefined;
      const { decisions } = await pool.call("ListDecisions", { site, from, limit: MAX_DECISION_COUNT });
      // A full reply may not reach back to the entries, and the log must have no unmarked hole.
      entries = mergeDecisions(decisions.length < MAX_DECISION_COUNT ? entries : [], decisions);
      return entries;
    }, LOG_INTERVAL_MS);
  }

  /** @returns {void} */
  render() {
    const { reply: entries = [], isExpired } = this.entries;
    setText(getElement("log-state"), isExpired ? "Not up to date" : entries.length === 0 ? "None" : "Grouped by gateway decision");
    this.#rows.update(entries.map(({ id }) => id)).forEach((row, index) => {
      const { first, decisions, devices } = entries[index];
      const [summary, details] = row.children;
      const [time, change, reason, decisionCount, deviceCount] = summary.children;
      setText(time, formatTime(Date.parse(first.time)).slice("2027-".length));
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

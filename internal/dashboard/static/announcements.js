import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeEnum, toTimestamp } from "./messages.js";
import { Poller } from "./poller.js";
import { setParameter } from "./route.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {Announcement, Decision} from "./messages.js" */
/** @typedef {{id: string, first: Announcement, lastTimeMs: number, devices: Set<string>}} Entry */

const LOG_INTERVAL_MS = 1000;
const INITIAL_ENTRY_COUNT = 30;
const MAX_ENTRY_COUNT = 200;
/** As in ListDecisions, a longer pause separates two decisions with one number. */
const DECISION_GAP_MS = 15_000;
const MAX_LEVEL = 7;

/**
 * Adds the part of the log that starts at the newest entry. Adding a part twice changes nothing.
 * @param {Entry[]} entries Newest first.
 * @param {Decision[]} decisions Newest first.
 * @returns {Entry[]}
 */
export function mergeDecisions(entries, decisions) {
  const merged = [...entries];
  for (const { first, lastTime, devices } of decisions.toReversed()) {
    const key = `${first.kind} ${first.priority} ${first.reason} ${first.decision} `;
    let entry = merged.find(({ id, lastTimeMs }) => id.startsWith(key) && Date.parse(first.time) - lastTimeMs <= DECISION_GAP_MS);
    if (!entry) {
      entry = { id: key + first.time, first, lastTimeMs: 0, devices: new Set() };
      merged.unshift(entry);
    }
    entry.lastTimeMs = Date.parse(lastTime);
    entry.devices = new Set([...entry.devices, ...devices]);
  }
  return merged.sort((a, b) => Date.parse(b.first.time) - Date.parse(a.first.time)).slice(0, MAX_ENTRY_COUNT);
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

/** Shows the announcement log with one row per gateway decision, not per turbine. */
export class AnnouncementLog {
  #rows = new KeyedChildren(getElement("announcements"), () => {
    const summary = createElement("summary", "", ...["muted", "badge", "muted", "number"].map((className) => createElement("span", className)));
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
      const request =
        entries.length > 0
          ? { site, limit: MAX_ENTRY_COUNT, from: toTimestamp(Math.max(...entries.map(({ lastTimeMs }) => lastTimeMs))) }
          : { site, limit: INITIAL_ENTRY_COUNT };
      entries = mergeDecisions(entries, (await pool.call("ListDecisions", request)).decisions);
      return entries;
    }, LOG_INTERVAL_MS);
  }

  /** @returns {void} */
  render() {
    const entries = this.entries.reply ?? [];
    setText(getElement("log-state"), this.entries.error ? "Not up to date" : this.entries.reply?.length === 0 ? "None" : "One row per decision");
    this.#rows.update(entries.map(({ id }) => id)).forEach((row, index) => {
      const { first, devices } = entries[index];
      const [summary, details] = row.children;
      const [time, change, reason, count] = summary.children;
      setText(time, formatTime(Date.parse(first.time)));
      setBadge(change, ...describeChange(first));
      setText(reason, describeEnum(first.reason).replace("unspecified", ""));
      setText(count, formatCount(devices.size, "turbine"));
      if (row.open && details.querySelectorAll("button").length !== devices.size) {
        details.replaceChildren(...createDetails(entries[index]));
      }
    });
  }
}

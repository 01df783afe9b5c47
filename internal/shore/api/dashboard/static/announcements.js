import { RowKeys, createRows, isDeviation, listChanges } from "./announcement_rows.js";
import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { describeEnum } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, selectDevice, setParameter } from "./route.js";

/** @import {Change, Row} from "./announcement_rows.js" */
/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/**
 * @typedef {object} Log The newest part of a log, without holes.
 * @property {Change[]} changes Newest first.
 * @property {boolean} isTruncated
 * @property {string} [nextFrom] The time from which it is read next.
 */

const LOG_INTERVAL_MS = 1000;
/** The log has every change since, so what is in force need not be read as often. */
const STANDING_INTERVAL_MS = 5000;
const MAX_DECISION_COUNT = 300;
const DEVICE_PAGE_SIZE = 50;
const MAX_CHANGE_COUNT = 10_000;
const MAX_ENDED_ROW_COUNT = 200;
const MAX_LEVEL = 7;
/** @type {Log} */
const EMPTY_LOG = { changes: [], isTruncated: false };

/**
 * @param {Log} log
 * @param {Log} added The changes from log.nextFrom on. If it is truncated, it may not reach back to log.
 * @returns {Log} It keeps log.changes if nothing is new.
 */
export function extendLog(log, added) {
  const kept = added.isTruncated ? [] : log.changes;
  const newChanges = added.changes.filter(({ sequence }) => sequence > (kept[0]?.sequence ?? 0));
  const changes = newChanges.length > 0 ? [...newChanges.sort((a, b) => b.sequence - a.sequence), ...kept] : kept;
  const isTooLong = changes.length > MAX_CHANGE_COUNT;
  return {
    changes: isTooLong ? changes.slice(0, MAX_CHANGE_COUNT) : changes,
    isTruncated: log.isTruncated || added.isTruncated || isTooLong,
    nextFrom: added.nextFrom ?? log.nextFrom,
  };
}

/**
 * @param {(from: string | undefined) => Promise<Log>} loadFrom
 * @returns {Poller<Log>}
 */
function followLog(loadFrom) {
  let log = EMPTY_LOG;
  return new Poller(async () => (log = extendLog(log, await loadFrom(log.nextFrom))), LOG_INTERVAL_MS);
}

/**
 * @param {Change} change
 * @returns {[State, string]}
 */
function describeChange({ first: { kind, priority, newLevel }, isState }) {
  const lane = describeEnum(priority);
  const bounds = newLevel === 0 ? "nominal" : newLevel >= MAX_LEVEL ? "maximum" : `×${2 ** newLevel}`;
  const levelState = newLevel === 0 ? "fresh" : "widened";
  /** @type {Record<string, [State, string]>} */
  const descriptions = {
    // A state does not say whether its last step widened or narrowed.
    widen: ["widened", `${isState ? "Set" : "Widened"} ${lane} bounds to ${bounds}`],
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
 * @param {Row} row
 * @returns {HTMLElement[]}
 */
function createDetails({ changes }) {
  const devices = changes.map(({ device }) => device).sort();
  const buttons = devices.map((device) => {
    const button = createElement("button", "link", device);
    button.onclick = () => selectDevice(device);
    return button;
  });
  // A decision has the bounds of one turbine only, which the filter can exclude.
  const example = changes.find(({ device, first }) => device === first.device)?.first;
  const bounds = example?.changes.map((item) => `${item.channel} ± ${item.oldBound} → ± ${item.newBound}`);
  return [
    createElement("p", "devices", ...buttons),
    createElement("p", "muted", bounds?.length ? `On ${example?.device}: ${bounds.join(" · ")}` : ""),
  ];
}

/** Shows the selected turbine's announcements, or those of the turbines that the farm's filter selects. */
export class AnnouncementLog {
  #elements = new KeyedChildren(getElement("announcements"), () => {
    const spans = ["muted", "badge", "muted", "number", "number"].map((className) => createElement("span", className));
    return createElement("details", "", createElement("summary", "", ...spans), createElement("div"));
  });

  /** @type {{device: string, log: Poller<Log>} | undefined} */
  #selected;
  /** @type {{inputs: unknown[], rows: Row[]}} The rows, and what they were made of. */
  #cache = { inputs: [], rows: [] };
  #rowKeys = new RowKeys();
  #pool;
  #site;
  #log;
  #standing;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    this.#log = followLog(async (from) => {
      const { decisions } = await pool.call("ListDecisions", { site, from, limit: MAX_DECISION_COUNT });
      const isTruncated = decisions.length >= MAX_DECISION_COUNT;
      return { changes: listChanges(decisions), isTruncated, nextFrom: decisions[0]?.lastTime };
    });
    this.#standing = new Poller(
      async () => listChanges((await pool.call("ListDecisions", { site, inForce: true })).decisions),
      STANDING_INTERVAL_MS,
    );
    getElement("log-scope").onclick = () => setParameter("log", getParameter("log") ? "" : "all");
  }

  /** @returns {void} */
  stop() {
    [this.#log, this.#standing, this.#selected?.log].forEach((poller) => poller?.stop());
  }

  /**
   * The twin scans the whole site's log for a turbine's announcements, so each read starts at the site's last one.
   * @param {string} device
   * @returns {Poller<Log>}
   */
  #followDevice(device) {
    return followLog(async (from) => {
      const nextFrom = this.#log.reply?.nextFrom;
      const request = { streams: [`${this.#site}/${device}/*`], from, newestFirst: true, pageSize: DEVICE_PAGE_SIZE };
      const { announcements, nextPageToken } = await this.#pool.call("ListAnnouncements", request);
      const decisions = announcements.map((first) => ({ first, lastTime: "", devices: [device], members: [first] }));
      return { changes: listChanges(decisions), isTruncated: nextPageToken !== "", nextFrom };
    });
  }

  /**
   * @param {Change[]} logged
   * @param {string[]} siteDevices
   * @param {string[] | undefined} devices Undefined selects all, also those that were removed.
   * @returns {Row[]}
   */
  #getRows(logged, siteDevices, devices) {
    const inputs = [logged, this.#standing.reply, siteDevices.join("/"), devices?.join("/")];
    if (inputs.some((input, index) => input !== this.#cache.inputs[index])) {
      const names = new Set(devices);
      /** @type {(changes?: Change[]) => Change[]} */
      const select = (changes = []) => changes.filter(({ device }) => !devices || names.has(device));
      this.#cache = { inputs, rows: createRows(select(logged), select(this.#standing.reply), new Set(siteDevices)) };
    }
    return this.#cache.rows;
  }

  /**
   * @param {string[]} siteDevices
   * @param {string[] | undefined} filteredDevices The turbines that the farm's filter selects, unless it selects all.
   * @returns {void}
   */
  render(siteDevices, filteredDevices) {
    const device = getParameter("log") ? undefined : getParameter("device");
    if (device !== this.#selected?.device) {
      this.#selected?.log.stop();
      this.#selected = device === undefined ? undefined : { device, log: this.#followDevice(device) };
    }
    const { reply: log, isExpired } = this.#selected?.log ?? this.#log;
    const { changes, isTruncated } = log ?? EMPTY_LOG;
    const allRows = this.#getRows(changes, siteDevices, device ? [device] : filteredDevices);
    const rows = allRows.filter(({ inForceCount }, index) => inForceCount > 0 || index < MAX_ENDED_ROW_COUNT);
    const scope = device ?? (filteredDevices ? formatCount(filteredDevices.length, "turbine") : "All turbines");
    let state = rows.length === 0 ? "none" : "by the time they took effect";
    if (isExpired || this.#standing.error) {
      state = "not up to date";
    } else if (!log || !this.#standing.reply) {
      state = "loading";
    } else if (isTruncated || rows.length < allRows.length) {
      state = "the newest, and all that are in force";
    }
    setText(getElement("log-state"), `${scope}: ${state}`);
    getElement("log-scope").hidden = !getParameter("device");
    setText(getElement("log-scope"), device ? "Show all" : "Show selected");
    const keys = this.#rowKeys.assignKeys(rows);
    this.#elements.update(keys).forEach((element, index) => this.#renderRow(element, rows[index]));
  }

  /**
   * @param {HTMLDetailsElement} element
   * @param {Row} row
   * @returns {void}
   */
  #renderRow(element, row) {
    const { changes, inForceCount } = row;
    const [summary, details] = element.querySelectorAll("summary, div");
    const [time, change, reason, extent, status] = summary.children;
    setText(time, formatTime(changes[0].effectiveMs).slice("2027-".length));
    setBadge(change, ...describeChange(changes[0]));
    setText(reason, describeEnum(changes[0].first.reason).replace("unspecified", ""));
    setText(extent, this.#selected ? "" : formatCount(changes.length, "turbine"));
    const inForce = `${inForceCount < changes.length ? `${inForceCount} ` : ""}in force`;
    setText(status, inForceCount > 0 ? inForce : isDeviation(changes[0]) ? "ended" : "");
    const detailsKey = element.open ? changes.map(({ sequence, isState }) => `${sequence} ${isState}`).join(" ") : "";
    if (details.getAttribute("data-key") !== detailsKey) {
      details.setAttribute("data-key", detailsKey);
      details.replaceChildren(...(element.open ? createDetails(row) : []));
    }
  }
}

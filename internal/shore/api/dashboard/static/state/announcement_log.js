import { RowKeys, createRows, listChanges } from "./announcement_rows.js";
import { Poller, ResourceSlot } from "./poller.js";
import { getParameter } from "./route.js";

/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Change, Row} from "./announcement_rows.js" */
/**
 * @typedef {object} Log The newest part of a log, without holes.
 * @property {Change[]} changes Newest first.
 * @property {boolean} isTruncated
 * @property {string} [nextFrom] The time from which it is read next.
 */

const LOG_INTERVAL_MS = 1000;
/** The log has every change since, so what is in force need not be read as often. */
const STANDING_INTERVAL_MS = 5000;
const DEFAULT_LIMITS = { decisionCount: 300, devicePageSize: 50, endedRowCount: 200 };
/** ListDecisions returns at most 1,000 decisions. */
const EXTENDED_LIMITS = { decisionCount: 1000, devicePageSize: 1000, endedRowCount: 1000 };
const MAX_CHANGE_COUNT = 10_000;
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

/** The selected turbine's announcements, or those of the turbines that the filter selects. */
export class AnnouncementLog {
  /** @type {Map<string, Row>} Newest first. */
  rowByKey = new Map();
  /** @type {string | undefined} The turbine, if the log is that of one. */
  device;
  /** How complete the rows are. */
  status = "";
  hasOlderRows = false;
  /** @type {ResourceSlot<Poller<Log>>} */
  #deviceLog = new ResourceSlot();
  /** @type {{inputs: unknown[], rows: Row[]}} The rows, and what they were made of. */
  #cache = { inputs: [], rows: [] };
  #rowKeys = new RowKeys();
  #limits;
  #pool;
  #site;
  #log;
  #standing;

  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {boolean} isExtended It reads further back.
   */
  constructor(pool, site, isExtended) {
    this.#limits = isExtended ? EXTENDED_LIMITS : DEFAULT_LIMITS;
    this.#pool = pool;
    this.#site = site;
    this.#log = followLog(async (from) => {
      const { decisions } = await pool.call("ListDecisions", { site, from, limit: this.#limits.decisionCount });
      const isTruncated = decisions.length >= this.#limits.decisionCount;
      return { changes: listChanges(decisions), isTruncated, nextFrom: decisions[0]?.lastTime };
    });
    this.#standing = new Poller(
      async () => listChanges((await pool.call("ListDecisions", { site, inForce: true })).decisions),
      STANDING_INTERVAL_MS,
    );
  }

  /** @returns {Change[] | undefined} The state of each of the site's lanes that is not nominal, if that is known. */
  get standingChanges() {
    return this.#standing.error ? undefined : this.#standing.reply;
  }

  /** @returns {void} */
  stop() {
    [this.#log, this.#standing, this.#deviceLog].forEach((resource) => resource.stop());
  }

  /**
   * The twin scans the whole site's log for a turbine's announcements, so each read starts at the site's last one.
   * @param {string} device
   * @returns {Poller<Log>}
   */
  #followDevice(device) {
    return followLog(async (from) => {
      const nextFrom = this.#log.reply?.nextFrom;
      const request = {
        streams: [`${this.#site}/${device}/*`],
        from,
        newestFirst: true,
        pageSize: this.#limits.devicePageSize,
      };
      const { announcements, nextPageToken } = await this.#pool.call("ListAnnouncements", request);
      const decisions = announcements.map((first) => ({ first, devices: [device], members: [first] }));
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
   * @param {string[] | undefined} filteredDevices The turbines that the filter selects, unless it selects all.
   * @returns {void}
   */
  update(siteDevices, filteredDevices) {
    this.device = getParameter("log") ? undefined : getParameter("device");
    const { reply: log, isExpired } =
      this.#deviceLog.select(this.device, (name) => this.#followDevice(name)) ?? this.#log;
    const { changes, isTruncated } = log ?? EMPTY_LOG;
    const allRows = this.#getRows(changes, siteDevices, this.device ? [this.device] : filteredDevices);
    const rows = allRows.filter(({ inForce }, index) => inForce.length > 0 || index < this.#limits.endedRowCount);
    this.rowByKey = new Map(this.#rowKeys.assignKeys(rows).map((key, index) => [key, rows[index]]));
    this.hasOlderRows = isTruncated || rows.length < allRows.length;
    this.status = rows.length === 0 ? "none" : "by the time they took effect";
    if (isExpired || this.#standing.error) {
      this.status = "not up to date";
    } else if (!log || !this.#standing.reply) {
      this.status = "loading";
    } else if (this.hasOlderRows) {
      this.status = "the newest, and all that are in force";
    }
  }
}

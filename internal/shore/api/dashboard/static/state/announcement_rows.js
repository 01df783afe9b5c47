// Turns announcements into the rows of the log. Every figure of a row comes from the announcements in it.

import { describeEnum, parseTimestamp } from "../api/wire.js";

/** @import {Announcement, Decision} from "#messages" */
/**
 * @typedef {object} Change One lane's announcement.
 * @property {number} sequence
 * @property {string} device
 * @property {number} effectiveMs
 * @property {Announcement} first The first announcement of its decision, which can be another turbine's.
 * @property {boolean} [changesDiffer] The channels of first can be others than its own.
 * @property {boolean} [isState] It stands for the lane's present state, not for a step in the log.
 *
 * @typedef {object} Row Equal changes of different lanes.
 * @property {Change[]} changes Oldest first.
 * @property {Change[]} inForce Those that no later change has ended.
 */

/** In a storm a gateway decides several times a second, so equal changes within this time share a row. */
const ROW_SPAN_MS = 10_000;

/**
 * @param {(Pick<Decision, "first" | "devices" | "members"> & {changesDiffer?: boolean})[]} decisions
 * @returns {Change[]}
 */
export function listChanges(decisions) {
  return decisions.flatMap(({ first, devices, members, changesDiffer }) =>
    members.map(({ sequence, effectiveTime }, index) => ({
      sequence: Number(sequence),
      device: devices[index],
      effectiveMs: parseTimestamp(effectiveTime),
      first: /** @type {Announcement} */ (first),
      changesDiffer,
    })),
  );
}

/**
 * @param {Change} change
 * @returns {string} What it sets. A new channel list ends leases.
 */
function getSubject({ device, first: { kind, priority } }) {
  const aspect = /WIDEN|NARROW/.test(kind) ? "level" : /SHED|RESUME/.test(kind) ? "shed" : "lease";
  return `${device}/${priority}/${/DECIMATION/.test(kind) ? "decimation" : aspect}`;
}

/**
 * @param {Change} change
 * @returns {boolean} Whether it leaves its subject other than nominal.
 */
export function isDeviation({ first: { kind, newLevel } }) {
  const name = describeEnum(kind);
  return ["widen", "narrow"].includes(name) ? newLevel > 0 : name === "shed" || name.endsWith(" start");
}

/**
 * @param {Change[]} changes By sequence.
 * @returns {Set<Change>} Those that no later one with their subject has ended. A lease's ends only its own channels.
 */
function findCurrentChanges(changes) {
  /** @type {Map<string, {change: Change, channels: string[]}[]>} */
  const currentBySubject = new Map();
  for (const change of changes) {
    const channels = change.first.changes.map(({ channel }) => channel);
    const isLease = change.first.kind.includes("LEASE");
    const earlier = (isLease ? (currentBySubject.get(getSubject(change)) ?? []) : []).flatMap((entry) => {
      // With unknown channels a start ends nothing. After an end, the lane's state shows what is still leased.
      if (change.changesDiffer || entry.change.changesDiffer) {
        return isDeviation(change) && !change.isState ? [entry] : [];
      }
      // A state lists the channels that are still leased.
      const remaining = entry.channels.filter((name) => channels.includes(name) === Boolean(change.isState));
      return remaining.length > 0 ? [{ ...entry, channels: remaining }] : [];
    });
    currentBySubject.set(getSubject(change), [...earlier, { change, channels }]);
  }
  return new Set([...currentBySubject.values()].flat().map(({ change }) => change));
}

/**
 * @param {Change[]} logged The newest changes of the log.
 * @param {Change[]} standing What was in force at a recent time, however old.
 * @param {Set<string>} siteDevices Nothing is in force on a turbine that was removed.
 * @returns {Row[]} Both, by the time that they took effect, newest first.
 */
export function createRows(logged, standing, siteDevices) {
  const loggedSequences = new Set(logged.filter(isDeviation).map(({ sequence }) => sequence));
  const states = standing.filter(({ sequence }) => !loggedSequences.has(sequence));
  const changes = [...logged, ...states.map((change) => ({ ...change, isState: true }))];
  changes.sort((a, b) => a.sequence - b.sequence);
  const current = findCurrentChanges(changes);
  /** @type {Row[]} */
  const rows = [];
  /** @type {Map<string, number>[]} */
  const [indexByKind, indexBySubject] = [new Map(), new Map()];
  for (const change of changes.sort((a, b) => a.effectiveMs - b.effectiveMs)) {
    const { first, isState, effectiveMs } = change;
    const kind = [first.kind, first.priority, first.newLevel, first.reason, isState].join(" ");
    const subject = getSubject(change);
    let index = indexByKind.get(kind) ?? -1;
    // A change must stay above the one that it ends.
    const isBelowEnded = index <= (indexBySubject.get(subject) ?? -1);
    if (isBelowEnded || effectiveMs - rows[index].changes[0].effectiveMs > ROW_SPAN_MS) {
      index = rows.push({ changes: [], inForce: [] }) - 1;
    }
    rows[index].changes.push(change);
    if (current.has(change) && siteDevices.has(change.device) && isDeviation(change)) {
      rows[index].inForce.push(change);
    }
    indexByKind.set(kind, index);
    indexBySubject.set(subject, index);
  }
  return rows.reverse();
}

/** Gives a row the same key while it has one of its earlier changes, so that it stays open as the log grows. */
export class RowKeys {
  /** @type {Map<number, string>} */
  #keyBySequence = new Map();
  #keyCount = 0;

  /**
   * @param {Row[]} rows
   * @returns {string[]} Distinct.
   */
  assignKeys(rows) {
    const previous = this.#keyBySequence;
    const unusedKeys = new Set(previous.values());
    this.#keyBySequence = new Map();
    return rows.map(({ changes }) => {
      const earlierKeys = changes.map(({ sequence }) => previous.get(sequence) ?? "");
      const key = earlierKeys.find((key) => unusedKeys.has(key)) ?? String(this.#keyCount++);
      unusedKeys.delete(key);
      changes.forEach(({ sequence }) => this.#keyBySequence.set(sequence, key));
      return key;
    });
  }
}

import { getNowMs } from "../base/clock.js";

/**
 * The order in which a list is shown. A finger has no position before it touches the screen, so a row that the user
 * can see keeps its index until the user sorts the list. All later rows follow the live order.
 */
export class StableOrder {
  /** @type {string[]} */
  keys = [];
  /** The indexes of the rows whose middle is on the screen, from start up to end. The view sets them. */
  visible = { start: 0, end: 0 };
  /** @type {Map<string, number>} When each pinned row has taken the index of a vacant one. */
  replacedMsByKey = new Map();
  /** The number of rows from the start that keep their index. The view sets it. */
  pinnedCount = 0;
  /** Whether keys is the live order. */
  isSorted = true;
  /** Counts the calls of reset, after which the view scrolls to the start. */
  resetCount = 0;

  /** @returns {string[]} */
  listPinnedKeys() {
    return this.keys.slice(0, this.pinnedCount);
  }

  /**
   * @param {string[]} liveKeys Distinct.
   * @param {(key: string) => boolean} [isVacant] Whether a pinned row has long been nothing that a user can aim at.
   *   The first waiting row then takes its index, which moves no other.
   * @returns {void}
   */
  update(liveKeys, isVacant = () => false) {
    const pinnedKeys = new Set(this.listPinnedKeys());
    const waiting = liveKeys.filter((key) => !pinnedKeys.has(key));
    const pinned = [...pinnedKeys].map((key) => (isVacant(key) ? (waiting.shift() ?? key) : key));
    const replacedMsByKey = this.replacedMsByKey;
    this.replacedMsByKey = new Map(
      pinned.map((key) => [key, pinnedKeys.has(key) ? (replacedMsByKey.get(key) ?? -Infinity) : getNowMs()]),
    );
    this.keys = [...pinned.slice(0, pinned.findLastIndex((key) => !isVacant(key)) + 1), ...waiting];
    this.isSorted = this.keys.length === liveKeys.length && this.keys.every((key, index) => key === liveKeys[index]);
  }

  /** @returns {void} */
  reset() {
    this.keys = [];
    this.resetCount++;
  }
}

import { getElapsedMs, getNowMs } from "./clock.js";
import { KeyedChildren } from "./dom.js";

/** A pointer that has rested for this long aims at nothing, and must not keep an urgent row out of sight. */
const POINTER_IDLE_TIMEOUT_MS = 10_000;

/** The rows of a table with buttons. They keep their order under the pointer, so that a click hits its target. */
export class HeldRows {
  /** @type {string[]} */
  #keys = [];
  #pointerMovedMs = -Infinity;
  #rows;

  /**
   * @param {HTMLElement} body
   * @param {() => HTMLTableRowElement} createRow
   */
  constructor(body, createRow) {
    this.#rows = new KeyedChildren(body, createRow);
    body.onpointermove = () => (this.#pointerMovedMs = getNowMs());
    body.onpointerleave = () => (this.#pointerMovedMs = -Infinity);
  }

  /** @returns {void} */
  clear() {
    this.#keys = [];
    this.#rows.update([]);
  }

  /**
   * Under the pointer, a row that keys lacks stays, and a new one goes to the end.
   * @param {string[]} keys
   * @param {(row: HTMLTableRowElement, key: string) => void} renderRow
   * @returns {boolean} Whether the rows differ from keys.
   */
  update(keys, renderRow) {
    const isHeld = getElapsedMs(this.#pointerMovedMs) < POINTER_IDLE_TIMEOUT_MS;
    this.#keys = isHeld ? [...new Set([...this.#keys, ...keys])] : keys;
    const rows = this.#rows.update(this.#keys);
    rows.forEach((row, index) => renderRow(row, this.#keys[index]));
    return this.#keys.some((key, index) => key !== keys[index]);
  }
}

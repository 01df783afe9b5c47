import { getElapsedMs, getNowMs } from "./clock.js";
import { KeyedChildren } from "./dom.js";

/** A pointer that has rested for this long aims at nothing, and must not keep an urgent row out of sight. */
const POINTER_IDLE_TIMEOUT_MS = 10_000;
/** A click this soon after a row moved was aimed at the row that was there before. */
const REACTION_TIME_MS = 700;

/** The rows of a table with buttons. They keep their order under the pointer, so that a click hits its target. */
export class HeldRows {
  /** @type {string[]} */
  #keys = [];
  #pointerMovedMs = -Infinity;
  /** @type {Map<HTMLElement, {top: number, movedMs: number}>} */
  #positions = new Map();
  #body;
  #rows;

  /**
   * @param {HTMLElement} body
   * @param {() => HTMLTableRowElement} createRow
   */
  constructor(body, createRow) {
    this.#body = body;
    this.#rows = new KeyedChildren(body, createRow);
    body.onpointermove = () => (this.#pointerMovedMs = getNowMs());
    body.onpointerleave = () => (this.#pointerMovedMs = -Infinity);
  }

  /** @returns {void} */
  clear() {
    this.#keys = [];
    this.#positions.clear();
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
    const previous = this.#positions;
    // The table's offset follows a banner above it, but not scrolling.
    const tableTop = this.#body.closest("table")?.offsetTop ?? 0;
    this.#positions = new Map(
      rows.map((row, index) => {
        const top = tableTop + row.offsetTop;
        const position = previous.get(row);
        const replacesRow = position !== undefined || index < previous.size;
        return [row, position?.top === top ? position : { top, movedMs: replacesRow ? getNowMs() : -Infinity }];
      }),
    );
    return this.#keys.some((key, index) => key !== keys[index]);
  }

  /**
   * @param {HTMLElement} row
   * @param {MouseEvent} click
   * @returns {boolean} Whether the user can have meant row. The keyboard's focus moves with it.
   */
  isIntended(row, click) {
    return click.detail === 0 || getElapsedMs(this.#positions.get(row)?.movedMs ?? -Infinity) > REACTION_TIME_MS;
  }
}

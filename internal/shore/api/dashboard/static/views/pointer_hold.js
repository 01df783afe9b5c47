import { getElapsedMs, getNowMs } from "../base/clock.js";
import { StableOrder } from "../state/stable_order.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */

/** After a touch, the next one can come at any moment for this long. */
const TOUCH_HOLD_MS = 10_000;

/**
 * @param {boolean} isUnsorted Whether a list differs from its live order, because it is held.
 * @returns {ComponentChildren} A note on the lower edge of its panel, which moves nothing.
 */
export function renderHoldNote(isUnsorted) {
  const text = "Held under the pointer: the order or the matches are out of date";
  return isUnsorted && h("p", { class: "hold-note" }, text);
}

/** Keeps the order of a list without commands while a pointer is over it, and for a time after a touch. */
export class PointerHold {
  #order = new StableOrder();
  #isHovered = false;
  #touchedMs = -Infinity;
  #selection = "";

  /** The properties of the list's element. */
  listeners = {
    /** @type {(event: PointerEvent) => void} */
    onPointerEnter: ({ pointerType }) => void (this.#isHovered = pointerType !== "touch"),
    onPointerLeave: () => void (this.#isHovered = false),
    /** @type {(event: PointerEvent) => void} */
    onPointerDown: ({ pointerType }) => void (this.#touchedMs = pointerType === "touch" ? getNowMs() : -Infinity),
  };

  /** @returns {boolean} Whether a pointer is over the list, or has touched it lately. */
  get hasPointer() {
    return this.#isHovered || getElapsedMs(this.#touchedMs) < TOUCH_HOLD_MS;
  }

  /** @returns {boolean} Whether the last call of arrangeKeys kept the previous keys in position. */
  get isHeld() {
    return this.#order.pinnedCount > 0;
  }

  /** @returns {boolean} Whether the last result of arrangeKeys differs from the live order. */
  get isUnsorted() {
    return !this.#order.isSorted;
  }

  /**
   * @param {string[]} liveKeys
   * @param {string} selection What the user has chosen to list. A change applies at once.
   * @returns {string[]} During a hold, a key that liveKeys lacks stays, and a new one goes to the end.
   */
  arrangeKeys(liveKeys, selection) {
    this.#order.pinnedCount = this.hasPointer && selection === this.#selection ? Infinity : 0;
    this.#selection = selection;
    this.#order.update(liveKeys);
    return this.#order.keys;
  }
}

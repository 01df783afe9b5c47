import { getElapsedMs, getNowMs } from "./clock.js";

/** A click this soon after a button moved or changed was aimed at what was there before. */
const REACTION_TIME_MS = 700;

/** @typedef {{x: number, y: number, command: string, changedMs: number, commandChangedMs: number}} ButtonState */

/**
 * @param {HTMLButtonElement} button
 * @param {ButtonState} state
 * @returns {boolean} Whether the button has the state's command, and its position in the viewport within rounding.
 */
function matchesState(button, state) {
  const { x, y } = button.getBoundingClientRect();
  return button.value === state.command && Math.hypot(x - state.x, y - state.y) < 2;
}

/** Decides whether the user can have seen a button as it is at a click. A button's value identifies its command. */
export class ClickGuard {
  /** @type {Map<HTMLButtonElement, ButtonState>} */
  #states = new Map();

  /**
   * @param {HTMLButtonElement[]} buttons All that are shown, in order, after each rendering.
   * @returns {void}
   */
  update(buttons) {
    const previous = this.#states;
    this.#states = new Map(
      buttons.map((button, index) => {
        const state = previous.get(button);
        if (state && matchesState(button, state)) {
          return [button, state];
        }
        const { x, y } = button.getBoundingClientRect();
        const replacesButton = state !== undefined || index < previous.size;
        const changedMs = replacesButton ? getNowMs() : -Infinity;
        const commandChangedMs = state?.command === button.value ? state.commandChangedMs : changedMs;
        return [button, { x, y, command: button.value, changedMs, commandChangedMs }];
      }),
    );
    for (const [button, { changedMs }] of this.#states) {
      button.classList.toggle("changing", getElapsedMs(changedMs) <= REACTION_TIME_MS);
    }
  }

  /**
   * @param {HTMLButtonElement} button
   * @param {MouseEvent} click
   * @returns {boolean} The keyboard's focus moves with its button, so only a changed command concerns a key press.
   */
  isIntended(button, click) {
    const state = this.#states.get(button);
    if (!state || click.detail === 0) {
      return !!state && getElapsedMs(state.commandChangedMs) > REACTION_TIME_MS;
    }
    return matchesState(button, state) && getElapsedMs(state.changedMs) > REACTION_TIME_MS;
  }
}

import { getElapsedMs, getNowMs } from "../base/clock.js";
import { Component, h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */

/** A click this soon after a button changed its command was meant for the previous one. */
export const REACTION_TIME_MS = 1500;

/**
 * A button that sends only a command that the user can have seen, and only once for a double click. It stays
 * focusable while it is disabled, so that the keyboard keeps its position in a list. replacedMs is when its row has
 * taken the position of another.
 * @extends {Component<{label: string, command: string, className?: string, disabledReason: string,
 *   replacedMs?: number, onCommand: () => void, onRefusal: () => void}>}
 */
export class CommandButton extends Component {
  #command = this.props.command;
  #changedMs = -Infinity;
  #clickedMs = -Infinity;

  /**
   * @param {MouseEvent} click
   * @returns {void}
   */
  #handleClick(click) {
    // The first click of a double click can have closed a dialog above this button.
    if (this.props.disabledReason || click.detail > 1 || getElapsedMs(this.#clickedMs) < REACTION_TIME_MS) {
      return;
    }
    if (getElapsedMs(this.#changedMs) < REACTION_TIME_MS) {
      return this.props.onRefusal();
    }
    this.#clickedMs = getNowMs();
    this.props.onCommand();
  }

  /** @returns {ComponentChildren} */
  render() {
    const { label, command, className = "", disabledReason, replacedMs = -Infinity } = this.props;
    if (command !== this.#command) {
      [this.#command, this.#changedMs] = [command, getNowMs()];
    }
    this.#changedMs = Math.max(this.#changedMs, replacedMs);
    const isChanging = getElapsedMs(Math.max(this.#changedMs, this.#clickedMs)) < REACTION_TIME_MS;
    return h(
      "button",
      {
        class: isChanging ? `${className} changing` : className,
        title: disabledReason,
        "aria-disabled": disabledReason !== "",
        onClick: (/** @type {MouseEvent} */ click) => this.#handleClick(click),
      },
      label,
    );
  }
}

import { DAY_MS, formatTime, parseTime } from "../base/format.js";
import { setParameters } from "../state/route.js";
import { Component, h } from "../third_party/preact/preact.mjs";
import { getInputValue } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {TimeRange} from "../state/time_range.js" */

const LENGTHS_MS = { "1 min": 60_000, "10 min": 600_000, "1 h": 3_600_000, "24 h": DAY_MS, "7 d": 7 * DAY_MS };

/** @extends {Component<{range: TimeRange}>} */
export class TimeControls extends Component {
  /** @type {{text: string, endMs: number | undefined} | undefined} Typed text, and the range's end at that time. */
  #draft;

  /**
   * @param {HTMLInputElement} input
   * @returns {void}
   */
  #applyTypedEnd(input) {
    const endMs = input.value.trim() === "" ? Infinity : parseTime(input.value, this.props.range.nowMs);
    if (Number.isNaN(endMs)) {
      input.setCustomValidity("Type a past time in UTC, as in 04:56:40 or 2027-01-07 04:56:40.");
      input.reportValidity();
      return;
    }
    this.#draft = undefined;
    this.props.range.setEnd(endMs);
  }

  /** @returns {ComponentChildren} */
  render() {
    const { range } = this.props;
    const { lengthMs, endMs, toMs } = range;
    if (this.#draft?.endMs !== endMs) {
      this.#draft = undefined;
    }
    const lengthButtons = Object.entries(LENGTHS_MS).map(([label, value]) => {
      const onClick = () => setParameters({ range: String(value) });
      return h("button", { value, "aria-pressed": value === lengthMs, onClick }, label);
    });
    /** @type {(id: string, label: string, text: string, onClick: () => void) => ComponentChildren} */
    const renderButton = (id, label, text, onClick) =>
      h("button", { id, title: label, "aria-label": label, onClick }, text);
    return h(
      "div",
      { id: "time-controls", class: "toolbar" },
      h("div", { id: "ranges", class: "segments", role: "group", "aria-label": "Range" }, lengthButtons),
      h(
        "div",
        { class: "segments" },
        renderButton("chart-zoom-out", "Zoom out", "−", () => range.zoom(2)),
        renderButton("chart-zoom-in", "Zoom in", "+", () => range.zoom(0.5)),
        renderButton("chart-earlier", "Earlier", "‹", () => range.setEnd(toMs - lengthMs / 2)),
        renderButton("chart-later", "Later", "›", () => range.setEnd(toMs + lengthMs / 2)),
        h(
          "button",
          { id: "chart-live", "aria-pressed": endMs === undefined, onClick: () => range.setEnd(Infinity) },
          "Live",
        ),
      ),
      h("input", {
        id: "chart-end",
        placeholder: "Go to (UTC)",
        "aria-label": "Go to (UTC)",
        autocomplete: "off",
        value: this.#draft?.text ?? (endMs === undefined ? "" : formatTime(endMs)),
        ref: (input) => void (this.#draft || input?.setCustomValidity("")),
        onInput: (event) => {
          this.#draft = { text: getInputValue(event), endMs };
          event.currentTarget.setCustomValidity("");
        },
        onChange: ({ currentTarget }) => this.#applyTypedEnd(currentTarget),
      }),
    );
  }
}

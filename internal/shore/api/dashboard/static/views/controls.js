// Small elements that several views use. Text reaches the page only as text nodes and attribute values.

import { getParameter, setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */
/** @import {Parameter} from "../state/route.js" */
/** @import {Badge as BadgeState} from "../state/values.js" */

/**
 * @param {BadgeState & {id?: string, title?: string}} props
 * @returns {ComponentChildren}
 */
export function Badge({ state, label, id, title }) {
  return h("span", { id, title, class: "badge", "data-state": state }, label);
}

/**
 * @param {Event} event
 * @returns {string} The value of the input or select element whose handler runs.
 */
export function getInputValue({ currentTarget }) {
  return /** @type {HTMLInputElement} */ (currentTarget).value;
}

/**
 * @param {{id: string, parameter: Parameter, label: string, placeholder: string,
 *   onEnter?: (text: string) => void}} props
 * @returns {ComponentChildren}
 */
export function SearchField({ id, parameter, label, placeholder, onEnter }) {
  return h("input", {
    id,
    type: "search",
    placeholder,
    "aria-label": label,
    value: getParameter(parameter) ?? "",
    onInput: (event) => setParameters({ [parameter]: getInputValue(event) }),
    onKeyDown: (event) => void (event.key === "Enter" && onEnter?.(getInputValue(event))),
  });
}

/**
 * @param {{id: string, label: string, values: string[], selected: string, emptyLabel?: string,
 *   onSelect: (value: string) => void}} props Without selected among values, no option is selected.
 * @returns {ComponentChildren}
 */
export function Select({ id, label, values, selected, emptyLabel, onSelect }) {
  return h(
    "select",
    {
      id,
      "aria-label": label,
      value: selected,
      onInput: (/** @type {Event} */ event) => onSelect(getInputValue(event)),
    },
    [...new Set(values)].map((value) => h("option", { key: value, value }, value || emptyLabel)),
  );
}

/**
 * A toolbar's text takes the remaining width and never wraps, so that no change of it moves what follows.
 * @param {{parts: [id: string, text: unknown, className?: string][]}} props
 * @returns {ComponentChildren}
 */
export function StatusLine({ parts }) {
  const texts = parts.map(([, text]) => (text ? String(text) : ""));
  return h(
    "span",
    { class: "status-line", title: texts.join(" ").trim() },
    parts.map(([id, , className = "muted"], index) => h("span", { id, class: className }, texts[index])),
  );
}

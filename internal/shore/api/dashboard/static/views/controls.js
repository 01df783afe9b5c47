// Small elements that several views use. Text reaches the page only as text nodes and attribute values.

import { SEVERITIES, describeEnum } from "../api/wire.js";
import { formatNames, joinParts } from "../base/format.js";
import { getParameter, setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {AlarmCounts, SiteError} from "#messages" */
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
 * @param {{severity: string}} props
 * @returns {ComponentChildren}
 */
export function SeverityChip({ severity }) {
  return h("span", { class: "severity", "data-severity": severity }, severity);
}

/**
 * @param {AlarmCounts | undefined} counts
 * @returns {string}
 */
export function describeAlarmCounts(counts) {
  return joinParts(
    [
      counts?.activeCount && `${counts.activeCount} active (${describeEnum(counts.activeSeverity)})`,
      counts?.unacknowledgedCount && `${counts.unacknowledgedCount} unacknowledged`,
      counts?.undeterminedCount && `${counts.undeterminedCount} undetermined`,
      counts?.silencedCount && `${counts.silencedCount} silenced`,
    ],
    ", ",
  );
}

/**
 * @param {AlarmCounts | undefined} counts
 * @returns {ComponentChildren} The number of active alarms, after the initial of the highest severity. It is filled
 *   while an alarm is unacknowledged.
 */
export function renderAlarmChip(counts) {
  if (!counts || counts.activeCount + counts.unacknowledgedCount + counts.undeterminedCount === 0) {
    return null;
  }
  const severity = SEVERITIES.find((name) => name === describeEnum(counts.activeSeverity));
  const inactiveText = counts.unacknowledgedCount > 0 ? "!" : "?";
  const className = counts.unacknowledgedCount > 0 ? "severity chip" : "severity chip acknowledged";
  const props = { class: className, title: describeAlarmCounts(counts), "data-severity": severity };
  return h("b", props, severity ? severity[0].toUpperCase() + counts.activeCount : inactiveText);
}

/**
 * @param {SiteError[] | undefined} failures
 * @returns {string}
 */
export function describeOmittedSites(failures = []) {
  const names = failures.map(({ site }) => site);
  return names.length > 0 ? `Without the unavailable ${formatNames(names, 3)}` : "";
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

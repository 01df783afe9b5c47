import { splitStream } from "../api/wire.js";
import { formatCount, formatEnd, formatNames, formatNumber, joinParts } from "../base/format.js";
import { DURATION_UNITS_MS } from "../state/action_draft.js";
import { h } from "../third_party/preact/preact.mjs";
import { Select, SeverityChip, getInputValue } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {ActionDraft, AlarmGroup} from "../state/action_draft.js" */
/** @import {Action, AlarmCommands} from "../state/alarm_commands.js" */
/** @import {AlarmScope} from "../state/alarm_scope.js" */

/** @type {Record<Action, string>} */
export const ACTION_LABELS = {
  ACKNOWLEDGE: "Acknowledge",
  SHELVE: "Shelve",
  UNSHELVE: "Unshelve",
  UNSUPPRESS: "Unsuppress",
  REMOVE_FROM_SERVICE: "Take out of service",
  RETURN_TO_SERVICE: "Return to service",
};
/** @type {Partial<Record<Action, string>>} */
const EXPLANATIONS = {
  ACKNOWLEDGE: "An alarm that is raised after this list was made stays unacknowledged.",
  SHELVE: "An alarm that is raised before you confirm, but after this list was made, is not shelved.",
  REMOVE_FROM_SERVICE: "All of its alarms are silenced until then, also those of later rules.",
  RETURN_TO_SERVICE: "Each alarm that is active then needs an acknowledgement.",
};
const MAX_NAMED_COUNT = 4;

/** @type {WeakMap<AlarmGroup, string>} A group can have thousands of alarms, and never changes. */
const locationsByGroup = new WeakMap();

/** @type {(dialog: HTMLDialogElement | null) => void} */
const openDialog = (dialog) => queueMicrotask(() => dialog?.isConnected && dialog.showModal());

/**
 * @param {AlarmGroup} group
 * @returns {string}
 */
function describeLocations({ alarms }) {
  /** @type {(getName: (stream: string) => string) => string[]} */
  const listNames = (getName) => [...new Set(alarms.map(({ stream }) => getName(stream.replaceAll("/*", ""))))].sort();
  const sites = listNames((stream) => splitStream(stream).site);
  const turbines = listNames((stream) => stream.split("/", 2).join("/"));
  const names = [listNames(String), turbines].find(({ length }) => length <= MAX_NAMED_COUNT);
  return names?.join(", ") ?? `${formatCount(turbines.length, "turbine")} at ${formatNames(sites, MAX_NAMED_COUNT)}`;
}

/**
 * @param {AlarmGroup} group
 * @returns {ComponentChildren}
 */
function renderGroup(group) {
  const { rule, severity, alarms, isIncluded } = group;
  locationsByGroup.set(group, locationsByGroup.get(group) ?? describeLocations(group));
  return h(
    "label",
    null,
    h("input", { type: "checkbox", checked: isIncluded, onClick: () => (group.isIncluded = !group.isIncluded) }),
    h(SeverityChip, { severity }),
    h("b", { class: "number" }, formatNumber(alarms.length)),
    h("span", null, h("b", null, rule), " ", alarms[0].message, h("small", null, locationsByGroup.get(group))),
  );
}

/**
 * @param {ActionDraft} draft
 * @param {number} nowMs
 * @returns {ComponentChildren}
 */
function renderDuration(draft, nowMs) {
  const endMs = nowMs > 0 ? nowMs + draft.durationMs : NaN;
  return h(
    "div",
    { class: "toolbar" },
    h("label", { for: "draft-amount" }, "For"),
    h("input", {
      id: "draft-amount",
      inputMode: "decimal",
      autocomplete: "off",
      value: draft.amount,
      onInput: (event) => (draft.amount = getInputValue(event)),
    }),
    h(Select, {
      id: "draft-unit",
      label: "Unit",
      values: Object.keys(DURATION_UNITS_MS),
      selected: draft.unit,
      onSelect: (unit) => (draft.unit = /** @type {ActionDraft["unit"]} */ (unit)),
    }),
    h("span", { id: "draft-end", class: "muted" }, endMs > 0 && `until ${formatEnd(endMs)} UTC`),
  );
}

/**
 * Shows what a command covers, and sends it once the operator confirms.
 * @param {{scope: AlarmScope, draft: ActionDraft, commands: AlarmCommands, nowMs: number}} props
 * @returns {ComponentChildren}
 */
export function ActionDialog({ scope, draft, commands, nowMs }) {
  const { action, turbine, groups, problem } = draft;
  const [label, obstacle] = [ACTION_LABELS[action], draft.findObstacle()];
  const subject = turbine
    ? `${turbine.site}/${turbine.device}`
    : groups && formatCount(draft.listIncludedAlarms().length, "alarm");
  const closeDialog = () => (scope.draft = undefined);
  /** @type {(event: Event) => void} */
  const onSubmit = (event) => {
    event.preventDefault();
    scope.sendDraft(commands);
  };
  const emptyText = groups ? "No such alarm needs it." : !problem && "Loading…";
  const form = h(
    "form",
    { class: "panel", onSubmit },
    h("h3", { id: "draft-title" }, joinParts([label, subject], turbine ? ": " : " ")),
    h("p", { class: "muted" }, EXPLANATIONS[action]),
    !turbine && h("div", { id: "draft-groups", class: "scroll" }, groups?.length ? groups.map(renderGroup) : emptyText),
    h("p", { id: "draft-problem", class: "error" }, problem),
    draft.hasDuration && renderDuration(draft, nowMs),
    h("input", {
      id: "draft-comment",
      placeholder: "Comment for the journal",
      "aria-label": "Comment",
      autocomplete: "off",
      autofocus: true,
      value: draft.comment,
      onInput: (event) => (draft.comment = getInputValue(event)),
    }),
    h(
      "div",
      { class: "toolbar" },
      h("span", { id: "draft-obstacle", class: "muted spacer" }, obstacle),
      h("button", { id: "draft-cancel", type: "button", onClick: closeDialog }, "Cancel"),
      h("button", { id: "draft-confirm", class: "primary", disabled: !draft.isSendable }, label),
    ),
  );
  return h("dialog", { id: "draft", "aria-labelledby": "draft-title", ref: openDialog, onClose: closeDialog }, form);
}

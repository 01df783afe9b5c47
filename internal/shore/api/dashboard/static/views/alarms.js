import { describeError } from "../api/node_pool.js";
import { describeEnum, parseTimestamp } from "../api/wire.js";
import { getElapsedMs } from "../base/clock.js";
import { formatAge, formatMatchCount, formatReading, formatSampleTime, formatTime, joinParts } from "../base/format.js";
import { getAlarmSorting, getKey } from "../state/alarm_list.js";
import { describeMessage, describeState, isStanding } from "../state/alarm_state.js";
import { openAlarmChart } from "../state/chart.js";
import { h } from "../third_party/preact/preact.mjs";
import { ACTION_LABELS } from "./action_dialog.js";
import { CommandButton, REACTION_TIME_MS } from "./command_button.js";
import { Badge, SearchField, SeverityChip, StatusLine, describeOmittedSites, getInputValue } from "./controls.js";
import { SortButton, StableTable, renderCell, renderSortHeading } from "./stable_table.js";

/** @import {Alarm} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {Action, AlarmCommands} from "../state/alarm_commands.js" */
/** @import {AlarmList, AlarmRow} from "../state/alarm_list.js" */
/** @import {AlarmScope} from "../state/alarm_scope.js" */
/** @import {AlarmTotals} from "../state/fleet_totals.js" */
/** @import {State} from "../state/values.js" */
/**
 * @typedef {object} AlarmContext
 * @property {AlarmScope} scope
 * @property {AlarmList} list
 * @property {AlarmCommands} commands
 * @property {boolean} canControl Whether the user may give commands at any site of scope.
 * @property {number} nowMs
 * @property {AlarmTotals} totals
 * @property {boolean} isCompact The list shares its view. Its rows have no commands, and follow the live order.
 */

const ROW_SHELVING_DURATION = "3600s";
/** @type {Record<string, State>} */
const BADGE_STATES = {
  unacknowledged: "stale",
  acknowledged: "partial",
  returned: "widened",
  undetermined: "fault",
  shelved: "decimated",
  suppressed: "decimated",
  "out of service": "decimated",
};
const COLUMN_TITLES = {
  state: "State",
  stream: "Stream",
  severity: "Severity",
  rule: "Rule and message",
  raised: "Raised (UTC)",
  value: "Value at raise",
};

/**
 * @param {Alarm} alarm
 * @returns {[label: string, action: Action]} The command of the row's second button.
 */
function getSilencingCommand({ state, shelvedUntil }) {
  if (state === "ALARM_STATE_SUPPRESSED") {
    return ["Unsuppress", "UNSUPPRESS"];
  }
  return shelvedUntil ? ["Unshelve", "UNSHELVE"] : ["Shelve 1 h", "SHELVE"];
}

/**
 * @param {AlarmContext} context
 * @param {AlarmRow} row
 * @returns {ComponentChildren}
 */
function renderButtons({ scope, commands, list }, { alarm, endedMs }) {
  const endReason = endedMs === undefined ? "" : "The alarm has ended.";
  const reason = scope.canOperate(alarm) ? endReason : "You can only read this site.";
  const onRefusal = () => commands.refuseClick(alarm);
  /** @type {(action: Action) => void} */
  const sendCommand = (action) => {
    void commands.sendForAlarms(scope.pool, { action, comment: scope.comment, duration: ROW_SHELVING_DURATION }, [
      alarm,
    ]);
    // The comment belongs to this command from now on, also if it fails.
    scope.comment = "";
  };
  const [[label, action], replacedMs] = [getSilencingCommand(alarm), list.order.replacedMsByKey.get(getKey(alarm))];
  return [
    h(CommandButton, {
      label: "Acknowledge",
      className: "acknowledge",
      // Another raise of an alarm that is still unacknowledged asks the same of the operator.
      command: String(alarm.unacknowledged),
      disabledReason: reason || (alarm.unacknowledged ? "" : "There is nothing to acknowledge."),
      replacedMs,
      onCommand: () => sendCommand("ACKNOWLEDGE"),
      onRefusal,
    }),
    h(CommandButton, {
      label,
      command: action,
      disabledReason: reason,
      replacedMs,
      onCommand: () => sendCommand(action),
      onRefusal,
    }),
  ];
}

/**
 * @param {AlarmContext} context
 * @param {AlarmRow} row
 * @returns {ComponentChildren}
 */
function renderRow(context, row) {
  const { alarm, endedMs } = row;
  const hasRaise = alarm.raiseTime !== undefined && isStanding(alarm);
  const { value, bound } = formatReading(alarm);
  const reading = joinParts([value, alarm.bound > 0 && bound, alarm.unit], " ");
  const nameParts = alarm.stream.replaceAll("/*", "").split(/(?<=\/)/);
  const state = BADGE_STATES[describeEnum(alarm.state)];
  const label = joinParts([row.isUnknown && "last known", describeState(alarm)], ": ");
  const badge = h(Badge, endedMs === undefined ? { state, label } : { state: "fresh", label: "ended" });
  // A phone has no room for the columns of these two.
  const rule = `${describeEnum(alarm.severity)}: ${alarm.rule}`;
  const link = h(
    "button",
    { class: "link", "data-rule": rule, onClick: () => openAlarmChart(alarm, context.nowMs) },
    nameParts.map((part) => [part, h("wbr", null)]),
  );
  const severity = renderCell(h(SeverityChip, { severity: describeEnum(alarm.severity) }));
  const message = [h("b", null, alarm.rule), " ", h("span", { class: "message" }, describeMessage(row))];
  const raisedMs = parseTimestamp(alarm.raiseTime);
  const cells = context.isCompact
    ? [
        severity,
        renderCell([h("div", null, message), h("small", null, link)]),
        renderCell([h("div", null, badge), h("small", null, hasRaise && formatTime(raisedMs).slice("2027-".length))]),
      ]
    : [
        renderCell(badge),
        renderCell(link),
        severity,
        renderCell(message),
        renderCell(hasRaise ? formatSampleTime(raisedMs) : "—"),
        renderCell(hasRaise && alarm.value !== undefined ? reading : "—", "number"),
        h("td", { class: "actions" }, renderButtons(context, row)),
      ];
  const checkbox = renderCheckbox(context, () => [getKey(alarm)], `Select ${alarm.rule} of ${alarm.stream}`);
  const className = endedMs !== undefined ? "ended" : row.isUnknown ? "unknown" : "";
  return h("tr", { class: className }, cells, h("td", { class: "select" }, checkbox));
}

/**
 * @param {AlarmContext} context
 * @param {() => string[]} listKeys A scroll can change its result before the next rendering.
 * @param {string} label
 * @returns {ComponentChildren} It clears the selection of the keys if any is selected, and otherwise selects all.
 */
function renderCheckbox({ list, scope }, listKeys, label) {
  /** @type {(key: string) => boolean} */
  const isOperable = (key) => {
    const alarm = list.selection.get(key) ?? list.rowByKey.get(key)?.alarm;
    return alarm !== undefined && scope.canOperate(alarm);
  };
  const [checked, disabled] = [listKeys().some((key) => list.selection.has(key)), !listKeys().some(isOperable)];
  /** @type {(key: string) => boolean} */
  const isSeen = (key) => getElapsedMs(list.order.replacedMsByKey.get(key) ?? -Infinity) >= REACTION_TIME_MS;
  const onClick = () => list.setSelected(checked ? listKeys() : listKeys().filter(isOperable).filter(isSeen), !checked);
  return h("label", null, h("input", { type: "checkbox", "aria-label": label, checked, disabled, onClick }));
}

/**
 * @param {AlarmContext} context
 * @returns {ComponentChildren}
 */
function renderHeadings(context) {
  const { list, isCompact } = context;
  const sortable = Object.entries(COLUMN_TITLES).map(([name, title]) =>
    renderSortHeading(getAlarmSorting(), name, title),
  );
  const headings = isCompact ? ["Severity", "Alarm", "State"] : ["Actions"];
  // A selection is cleared as a whole, and only the rows in view are selected.
  const { selection, order } = list;
  const listKeys = () =>
    selection.size > 0 ? [...selection.keys()] : order.keys.slice(order.visible.start, order.visible.end);
  return [
    !isCompact && sortable,
    headings.map((title) => h("th", null, title)),
    h("th", { class: "select" }, renderCheckbox(context, listKeys, "Select the rows in view")),
  ];
}

/**
 * @param {AlarmContext} context
 * @returns {ComponentChildren} Each opens the dialog that shows what its command would cover.
 */
function renderBulkButtons({ scope, list, canControl, isCompact }) {
  const selectedCount = list.selection.size;
  const disabled = !canControl || (selectedCount === 0 && !list.poller.reply?.totalCount);
  const title = selectedCount > 0 ? "The selected alarms" : "Choose among all alarms that match the filter";
  /** @type {Action[]} */
  const actions = isCompact ? ["ACKNOWLEDGE", "SHELVE"] : ["ACKNOWLEDGE", "SHELVE", "UNSHELVE"];
  const buttons = actions.map((action) =>
    h(
      "button",
      { value: action, title, disabled, onClick: () => scope.draftForAlarms(action, list) },
      `${ACTION_LABELS[action]}…`,
    ),
  );
  return h("div", { id: "bulk-actions", class: "segments" }, buttons);
}

/**
 * @param {AlarmContext} context
 * @returns {ComponentChildren}
 */
function renderInputs({ scope, canControl }) {
  return [
    h("input", {
      id: "alarm-comment",
      placeholder: canControl ? "Comment for the next action" : "You can only read",
      "aria-label": "Comment",
      autocomplete: "off",
      disabled: !canControl,
      value: scope.comment,
      onInput: (event) => (scope.comment = getInputValue(event)),
    }),
    h(SearchField, {
      id: "alarm-search",
      parameter: "alarms",
      label: "Filter alarms",
      placeholder: "Name, state or label",
    }),
  ];
}

/**
 * @param {AlarmContext} context
 * @returns {ComponentChildren}
 */
export function AlarmsView(context) {
  const { list, totals, isCompact } = context;
  const { reply, error, isExpired, elapsedMs } = list.poller;
  const lacksRules = totals.unruledCount === totals.siteCount && reply?.unfilteredCount === 0;
  const notes = [
    list.selection.size > 0 && `${list.selection.size} selected`,
    reply &&
      (isCompact && lacksRules ? "No rules" : formatMatchCount(reply.totalCount, reply.unfilteredCount, "alarm")),
    reply && reply.totalCount > reply.alarms.length && `the ${reply.alarms.length} most urgent are shown`,
    !isCompact && lacksRules && `${totals.siteCount > 1 ? "no site has" : "this site has no"} alarm rules`,
  ];
  const age = reply ? `${formatAge(elapsedMs)} old: ` : "";
  // The age of an unverified reply is not that of its content.
  const failure = reply?.unverified ? "Unverified" : (isExpired || (error && !reply)) && age + describeError(error);
  return h(
    "section",
    { id: "alarms", class: isCompact ? "panel compact" : "panel wide" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Alarms"),
      !isCompact && h(SortButton, { order: list.order }),
      h(StatusLine, {
        parts: [
          ["alarm-problem", failure || describeOmittedSites(reply?.unavailableSites), "error"],
          ["alarm-count", joinParts(notes, "; ")],
        ],
      }),
      !isCompact && renderInputs(context),
      renderBulkButtons(context),
    ),
    h(StableTable, {
      id: "alarm-rows",
      order: list.order,
      followsOrder: isCompact,
      headings: renderHeadings(context),
      renderRow: (key) => {
        const row = list.rowByKey.get(key);
        return row ? renderRow(context, row) : h("tr", null);
      },
    }),
  );
}

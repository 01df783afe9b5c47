import { describeError } from "../api/node_pool.js";
import { describeEnum, parseTimestamp } from "../api/wire.js";
import { formatAge, formatMatchCount, formatReading, formatSampleTime, formatTime, joinParts } from "../base/format.js";
import { getSorting, isSilenced } from "../state/alarm_list.js";
import { openAlarmChart } from "../state/chart.js";
import { setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { CommandButton } from "./command_button.js";
import { Badge, SearchField, StatusLine, getInputValue } from "./controls.js";
import { SortButton, StableTable, renderCell } from "./stable_table.js";

/** @import {Alarm} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {Action, AlarmCommands} from "../state/alarm_commands.js" */
/** @import {AlarmList, AlarmRow} from "../state/alarm_list.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {State} from "../state/values.js" */
/** @typedef {{site: SiteState, commands: AlarmCommands, canControl: boolean}} AlarmContext */

/** @type {Record<string, State>} */
const BADGE_STATES = {
  unacknowledged: "stale",
  acknowledged: "partial",
  returned: "widened",
  undetermined: "fault",
  shelved: "decimated",
  suppressed: "decimated",
};
const COLUMN_TITLES = {
  state: "State",
  stream: "Stream",
  severity: "Severity",
  rule: "Rule and message",
  raised: "Raised (UTC)",
  value: "Value",
};

/**
 * @param {Alarm} alarm
 * @returns {string} The state, and what it alone does not say.
 */
function describeState({ state, active, unacknowledged, cause, shelvedUntil, late, chattering }) {
  const name = describeEnum(state);
  const hidesFlags = ["undetermined", "shelved", "suppressed"].includes(name);
  const until = shelvedUntil && formatTime(parseTimestamp(shelvedUntil)).slice("2027-".length, -":00".length);
  return joinParts([
    until && name === "shelved" ? `shelved until ${until}` : name,
    cause !== "CAUSE_UNSPECIFIED" && describeEnum(cause),
    (hidesFlags || name === "acknowledged") && active && "active",
    hidesFlags && unacknowledged && "unacknowledged",
    late && (active || unacknowledged) && "late",
    chattering && "chattering",
  ]);
}

/**
 * A rule's message states its condition as a fact, so it stands alone only while the alarm is active.
 * @param {AlarmRow} row
 * @returns {string}
 */
function describeMessage({ alarm, endedMs }) {
  const text = alarm.message || alarm.raiseCondition || alarm.condition;
  if (!alarm.active && !alarm.unacknowledged) {
    const state = describeEnum(alarm.state);
    return isSilenced(alarm) ? `Not active, ${state}` : joinParts(["Not raised", alarm.condition], ": ");
  }
  return alarm.active && endedMs === undefined ? text : `Ended: ${text}`;
}

/**
 * @param {Alarm} alarm
 * @returns {[label: string, action: Action]} The command of the row's second button.
 */
function getSilencingCommand({ state }) {
  if (state === "ALARM_STATE_SUPPRESSED") {
    return ["Unsuppress", "UNSUPPRESS"];
  }
  return state === "ALARM_STATE_SHELVED" ? ["Unshelve", "UNSHELVE"] : ["Shelve 1 h", "SHELVE"];
}

/**
 * @param {AlarmContext} context
 * @param {AlarmRow} row
 * @returns {ComponentChildren}
 */
function renderButtons({ site, commands, canControl }, { alarm, endedMs }) {
  const reason = !canControl ? "This token can only read." : endedMs === undefined ? "" : "The alarm has ended.";
  const onRefusal = () => commands.refuseClick(alarm);
  /** @type {(action: Action) => void} */
  const sendCommand = (action) => {
    void commands.send(site.pool, action, alarm, site.comment);
    // The comment belongs to this command from now on, also if it fails.
    site.comment = "";
  };
  const [label, action] = getSilencingCommand(alarm);
  return [
    h(CommandButton, {
      label: "Acknowledge",
      className: "acknowledge",
      // Another raise of an alarm that is still unacknowledged asks the same of the operator.
      command: String(alarm.unacknowledged),
      disabledReason: reason || (alarm.unacknowledged ? "" : "There is nothing to acknowledge."),
      onCommand: () => sendCommand("ACKNOWLEDGE"),
      onRefusal,
    }),
    h(CommandButton, {
      label,
      command: action,
      disabledReason: reason,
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
  // The raise of an alarm that is listed for another reason is that of an earlier excursion.
  const hasRaise = alarm.raiseTime !== undefined && (alarm.active || alarm.unacknowledged);
  const { value, bound } = formatReading(alarm);
  const reading = joinParts([value, alarm.bound > 0 && bound, alarm.unit], " ");
  const nameParts = alarm.stream.replaceAll("/*", "").split(/(?<=\/)/);
  const severity = describeEnum(alarm.severity);
  const state = BADGE_STATES[describeEnum(alarm.state)];
  const onClick = () => openAlarmChart(alarm, context.site.range.nowMs);
  return h(
    "tr",
    { class: endedMs === undefined ? "" : "ended" },
    renderCell(
      h(Badge, endedMs === undefined ? { state, label: describeState(alarm) } : { state: "fresh", label: "ended" }),
    ),
    renderCell(
      h(
        "button",
        { class: "link", onClick },
        nameParts.map((part) => [part, h("wbr", null)]),
      ),
    ),
    renderCell(h("span", { class: "severity", "data-severity": severity }, severity)),
    renderCell([h("b", null, alarm.rule), " ", h("span", { class: "message" }, describeMessage(row))]),
    renderCell(hasRaise ? formatSampleTime(parseTimestamp(alarm.raiseTime)) : "—"),
    renderCell(hasRaise && alarm.value !== undefined ? reading : "—", "number"),
    h("td", { class: "actions" }, renderButtons(context, row)),
  );
}

/** @returns {ComponentChildren} */
function renderHeadings() {
  const { column, isReversed } = getSorting();
  const headings = Object.entries(COLUMN_TITLES).map(([name, title]) => {
    const onClick = () => setParameters({ sort: name === column && !isReversed ? `-${name}` : name });
    const order = name !== column ? "none" : isReversed ? "descending" : "ascending";
    return h("th", { "aria-sort": order }, h("button", { class: "link", value: name, onClick }, title));
  });
  return [...headings, h("th", null, "Actions")];
}

/**
 * @param {AlarmContext & {list: AlarmList}} props
 * @returns {ComponentChildren}
 */
export function AlarmsView({ list, ...context }) {
  const { site } = context;
  const { reply, error, isExpired, elapsedMs } = list.poller;
  const notes = [
    reply && formatMatchCount(reply.totalCount, reply.unfilteredCount, "alarm"),
    reply && reply.totalCount > reply.alarms.length && `the ${reply.alarms.length} most urgent are shown`,
    site.alarmSummary.lacksRules && "this site has no alarm rules",
  ];
  const age = reply ? `${formatAge(elapsedMs)} old: ` : "";
  const problem = (isExpired || (error && !reply)) && age + describeError(error);
  return h(
    "section",
    { id: "alarms", class: "panel wide" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Alarms"),
      h(SortButton, { order: list.order }),
      h(StatusLine, {
        parts: [
          ["alarm-problem", problem, "error"],
          ["alarm-count", joinParts(notes, "; ")],
        ],
      }),
      h("input", {
        id: "alarm-comment",
        placeholder: context.canControl ? "Comment for the next action" : "This token can only read",
        "aria-label": "Comment",
        autocomplete: "off",
        disabled: !context.canControl,
        value: site.comment,
        onInput: (event) => (site.comment = getInputValue(event)),
      }),
      h(SearchField, {
        id: "alarm-search",
        parameter: "alarms",
        label: "Filter alarms",
        placeholder: "Filter by name or state",
      }),
    ),
    h(StableTable, {
      id: "alarm-rows",
      order: list.order,
      headings: renderHeadings(),
      renderRow: (key) => {
        const row = list.rowByKey.get(key);
        return row ? renderRow(context, row) : h("tr", null);
      },
    }),
  );
}

import { describeError } from "../api/node_pool.js";
import { describeEnum, parseTimestamp, splitStream, toTimestamp } from "../api/wire.js";
import {
  formatAge,
  formatCount,
  formatEnd,
  formatNumber,
  formatReading,
  formatSampleTime,
  formatTime,
  joinParts,
  parseTime,
} from "../base/format.js";
import { escapeName } from "../state/alarm_search.js";
import { openAlarmChart } from "../state/chart.js";
import { KIND_CHOICES, PERIODS_H, getKindChoice, getPeriodEndMs, getPeriodHours } from "../state/journal.js";
import { navigate, setParameters } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { SearchField, Select, SeverityChip, StatusLine, describeOmittedSites } from "./controls.js";
import { StableTable, renderCell } from "./stable_table.js";

/** @import {Alarm, AlarmEvent, AlarmJournalEntry} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {Journal} from "../state/journal.js" */

const TITLES = ["Saved (UTC)", "Event", "Severity", "Alarm", "Who", "Details and comment"];
/** The time of saving is shown in whole seconds. */
const MIN_SHOWN_DELAY_MS = 1000;

/**
 * @param {AlarmEvent} event
 * @param {Alarm} alarm That of event.
 * @returns {string}
 */
function describeDetails(event, alarm) {
  const { time, effectiveTime, raiseCount, undeterminedCount } = event;
  const [kind, effectiveMs] = [describeEnum(event.kind), parseTimestamp(effectiveTime)];
  if (kind === "corrected") {
    // The comment continues with "the true time of the raise at" and the time that the raise has stated.
    return `${formatSampleTime(effectiveMs)} is`;
  }
  const { value, bound } = formatReading(alarm);
  const reading = alarm.value !== undefined && joinParts([value, alarm.bound > 0 && bound, alarm.unit], " ");
  /** @type {(timestamp?: string) => string} */
  const describeEnd = (timestamp) => (timestamp ? `until ${formatEnd(parseTimestamp(timestamp))}` : "");
  const summary = `${formatCount(raiseCount, "more raise")}, ${undeterminedCount} undetermined`;
  /** @type {Record<string, string>} */
  const detailsByKind = {
    // No event follows a late raise of an excursion that has ended.
    raised: joinParts([!alarm.active && "already cleared", reading, alarm.message]),
    undetermined: describeEnum(alarm.cause),
    shelved: describeEnd(alarm.shelvedUntil),
    "removed from service": describeEnd(alarm.outOfServiceUntil),
    "rule set": joinParts([alarm.condition, alarm.message]),
    restored: alarm.message,
  };
  return joinParts([
    parseTimestamp(time) - effectiveMs >= MIN_SHOWN_DELAY_MS && `happened ${formatTime(effectiveMs)}`,
    raiseCount + undeterminedCount > 0 ? summary : detailsByKind[kind],
  ]);
}

/**
 * @param {AlarmJournalEntry} entry
 * @param {Alarm} alarm That of its first event.
 * @param {number} nowMs
 * @returns {ComponentChildren}
 */
function renderSubject({ event, eventCount, deviceCount, alarms = [] }, alarm, nowMs) {
  const [{ site, device }, kind] = [splitStream(alarm.stream), describeEnum(event?.kind ?? "")];
  const turbines = deviceCount > 1 ? `${formatCount(deviceCount, "turbine")} at ${site}` : `${site}/${device}`;
  if (kind.endsWith(" service")) {
    return turbines;
  }
  if (eventCount > 1) {
    // A twin of an earlier release joins rules too, and names no alarm.
    const count = h("b", null, formatCount(eventCount, kind.startsWith("rule ") ? "rule" : "alarm"));
    const names = alarms.map(({ rule, stream }) => `${rule} ${stream.replaceAll("/*", "").slice(site.length + 1)}`);
    const list = names.length > 0 && `: ${joinParts([...names, eventCount > names.length && "…"], ", ")}`;
    return [count, ` of ${turbines.replace("/*", "")}`, list];
  }
  const onClick = kind.startsWith("rule ")
    ? () => navigate({ site, view: "rules", rules: escapeName(alarm.rule) })
    : () => openAlarmChart({ ...alarm, active: true }, nowMs);
  return [h("b", null, alarm.rule), " ", h("button", { class: "link", onClick }, alarm.stream.replaceAll("/*", ""))];
}

/**
 * @param {AlarmJournalEntry | undefined} entry
 * @param {number} nowMs
 * @returns {ComponentChildren}
 */
function renderRow(entry, nowMs) {
  const { event } = entry ?? {};
  if (!entry || !event?.alarm) {
    return h("tr", null);
  }
  const kind = describeEnum(event.kind);
  // The other rules of an entry have other conditions.
  const details = kind === "rule set" && entry.eventCount > 1 ? "" : describeDetails(event, event.alarm);
  return h(
    "tr",
    { class: event.token ? "command" : "" },
    renderCell(formatTime(parseTimestamp(event.time)).slice("2027-".length)),
    renderCell(kind),
    renderCell(!kind.endsWith(" service") && h(SeverityChip, { severity: describeEnum(entry.severity) })),
    renderCell(renderSubject(entry, event.alarm, nowMs)),
    renderCell(event.token),
    renderCell([
      h("span", { class: "muted" }, details),
      details && " ",
      h("span", { class: "comment" }, event.comment),
    ]),
  );
}

/**
 * @param {Journal} journal
 * @param {number} nowMs
 * @returns {ComponentChildren}
 */
function renderPeriodControls(journal, nowMs) {
  const endMs = getPeriodEndMs();
  const lengths = PERIODS_H.map((hours) => {
    const onClick = () => setParameters({ hours: String(hours) });
    const label = hours > 24 ? `${hours / 24} d` : `${hours} h`;
    return h("button", { value: hours, "aria-pressed": hours === getPeriodHours(), onClick }, label);
  });
  /** @type {(event: {currentTarget: HTMLInputElement}) => void} */
  const onChange = ({ currentTarget: input }) => {
    const typedMs = parseTime(input.value, nowMs);
    const isRefused = input.value.trim() !== "" && Number.isNaN(typedMs);
    input.setCustomValidity(isRefused ? "Type a past time in UTC, as in 06:00 or 2027-01-07 06:00." : "");
    if (input.reportValidity()) {
      setParameters({ until: typedMs ? toTimestamp(typedMs) : "" });
    }
  };
  /** @type {(id: string, label: string, periodCount: number) => ComponentChildren} */
  const renderStep = (id, label, periodCount) =>
    h("button", { id, onClick: () => journal.shiftPeriod(periodCount) }, label);
  return [
    h("div", { id: "journal-hours", class: "segments", role: "group", "aria-label": "Period" }, lengths),
    h(
      "div",
      { class: "segments" },
      renderStep("journal-earlier", "‹ Earlier", -1),
      renderStep("journal-later", "Later ›", 1),
      h("button", { "aria-pressed": endMs === undefined, onClick: () => setParameters({ until: "" }) }, "Now"),
    ),
    h("input", {
      key: endMs,
      id: "journal-end",
      placeholder: "Ending at (UTC)",
      "aria-label": "Ending at (UTC)",
      autocomplete: "off",
      defaultValue: endMs === undefined ? "" : formatTime(endMs),
      onChange,
    }),
  ];
}

/**
 * @param {{journal: Journal, nowMs: number}} props
 * @returns {ComponentChildren}
 */
export function JournalPanel({ journal, nowMs }) {
  const { reply, error, elapsedMs = 0 } = journal.summary.current ?? {};
  const age = reply ? `${formatAge(elapsedMs)} old: ` : "";
  const problem = error ? age + describeError(error) : describeOmittedSites(reply?.unavailableSites);
  const [shownCount, count] = [reply?.entries.length ?? 0, Number(reply?.entryCount)];
  const total = `${formatNumber(count)} ${count === 1 ? "entry" : "entries"}`;
  const note = shownCount < count ? `; the newest ${formatNumber(shownCount)} are shown` : "";
  return h(
    "section",
    { id: "journal", class: "panel" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Journal"),
      h(StatusLine, {
        parts: [
          ["journal-problem", problem, "error"],
          ["journal-count", reply && total + note],
        ],
      }),
      h(Select, {
        id: "journal-kind",
        label: "Events",
        values: Object.keys(KIND_CHOICES),
        selected: getKindChoice(),
        emptyLabel: "All events",
        onSelect: (events) => setParameters({ events }),
      }),
      h(SearchField, {
        id: "journal-search",
        parameter: "journal",
        label: "Filter the journal",
        placeholder: "Name, person or comment",
      }),
    ),
    h("div", { class: "toolbar" }, renderPeriodControls(journal, nowMs)),
    h(StableTable, {
      id: "journal-rows",
      order: journal.order,
      followsOrder: true,
      headings: TITLES.map((title) => h("th", null, title)),
      renderRow: (key) => renderRow(journal.entryByKey.get(key), nowMs),
    }),
  );
}

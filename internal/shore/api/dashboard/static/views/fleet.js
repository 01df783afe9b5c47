import { describeEnum } from "../api/wire.js";
import { formatCount, formatMatchCount, formatPower, joinParts } from "../base/format.js";
import { listLabelTags } from "../base/search.js";
import { countActiveAlarms, describeQualifier } from "../state/alarm_state.js";
import { getActiveSeverity, getCurrentTotals } from "../state/fleet.js";
import { describeLink, listLinkProblems } from "../state/links.js";
import { navigate, selectSite } from "../state/route.js";
import { isLinkSilent } from "../state/site_condition.js";
import { getSiteSorting } from "../state/site_list.js";
import { h } from "../third_party/preact/preact.mjs";
import { Badge, SearchField, SeverityChip, StatusLine } from "./controls.js";
import { StableTable, renderCell, renderRemovedRow, renderSortHeading } from "./stable_table.js";

/** @import {ComponentChildren} from "preact" */
/** @import {SiteRow} from "../state/fleet.js" */
/** @import {Session} from "../state/session.js" */

/** With more sites than this, the table cannot show all at once. */
const MIN_MAP_COUNT = 13;
/** Up to this many tiles of the map show their names. */
const MAX_NAMED_COUNT = 40;
const COLUMN_TITLES = {
  name: "Site",
  data: "Data",
  power: "Power",
  link: "Link",
  alarm: "Worst alarm",
  unacknowledged: "Unack.",
};

/**
 * @param {string} first
 * @param {unknown} second
 * @returns {ComponentChildren} Two lines of a cell.
 */
function renderLines(first, second) {
  return [h("div", null, first), h("small", null, second ? String(second) : "")];
}

/**
 * @param {SiteRow} row
 * @returns {ComponentChildren}
 */
function renderPower({ current }) {
  const { watts, deviceCount = 0, missingChannelCount } = current?.power ?? {};
  if (!current || !watts) {
    return renderLines("—", missingChannelCount && missingChannelCount === current?.deviceCount && "no power channel");
  }
  const { value, bound, unit } = formatPower(watts);
  const share = deviceCount < current.deviceCount && `${deviceCount} of ${current.deviceCount}`;
  return renderLines(`${value} ${unit}`, joinParts([`± ${bound}`, share]));
}

/**
 * @param {SiteRow} row
 * @returns {ComponentChildren}
 */
function renderLink(row) {
  const [{ current, condition }, totals] = [row, getCurrentTotals(row)];
  if (!current || !totals) {
    return renderLines(condition === "link down" ? "down" : "—", "");
  }
  const badges = current.links.map((link) => describeLink(link, false));
  const faults = listLinkProblems(current.links).map(({ summary }) => summary);
  const active = current.links.filter(({ state }) => state === "LINK_STATE_ACTIVE").map(({ name }) => name);
  const text = faults.length > 0 ? faults.join(", ") : `of ${totals.capacityKbps}`;
  const title = joinParts([`Capacity ${totals.capacityKbps} kbps`, ...badges.map(({ label }) => label)]);
  const isOnBackup = active.length > 0 && !active.includes(current.links[0].name);
  return [
    h("div", null, `${totals.sendKbps} kbps`),
    h("small", { class: faults.length > 0 || isOnBackup ? "warning" : "", title }, isOnBackup ? `on ${active}` : text),
  ];
}

/**
 * @param {SiteRow} row
 * @returns {string} What stands in place of an alarm. It is "None" only if every alarm is known to be normal.
 */
function describeAbsence(row) {
  const { current } = row;
  if (!current) {
    return "Unknown";
  }
  const { ruleCount, staleDeviceCount, alarmCounts } = current;
  if (ruleCount === 0) {
    return "No rules";
  }
  if (alarmCounts?.criticalSilencedCount) {
    return `${alarmCounts.criticalSilencedCount} critical, silenced`;
  }
  if (staleDeviceCount > 0) {
    return `Unknown for ${formatCount(staleDeviceCount, "turbine")}`;
  }
  if (isLinkSilent(row)) {
    return "Partly unknown";
  }
  return alarmCounts?.undeterminedCount ? `${alarmCounts.undeterminedCount} undetermined` : "None";
}

/**
 * @param {SiteRow} row
 * @returns {ComponentChildren}
 */
function renderWorstAlarm(row) {
  const { worstAlarms: [alarm] = [], alarmCounts } = row.last ?? {};
  if (!alarm) {
    const text = describeAbsence(row);
    return [
      h("div", { class: text === "None" ? "muted" : "warning" }, text),
      h("small", null, alarmCounts?.silencedCount ? `${alarmCounts.silencedCount} silenced` : ""),
    ];
  }
  const onClick = () => navigate({ site: row.name, view: "alarms", alarms: "" });
  const location = alarm.stream.replaceAll("/*", "").slice(row.name.length + 1);
  const otherCount = countActiveAlarms(alarmCounts).count - Number(alarm.active);
  const details = [
    !row.current && "last known",
    alarmCounts?.criticalSilencedCount && `${alarmCounts.criticalSilencedCount} critical, silenced`,
    !alarm.active && describeQualifier(alarm),
    otherCount > 0 && `+${otherCount} active`,
  ];
  const button = h("button", { class: "link", title: alarm.message, onClick }, alarm.rule);
  return [
    h("div", null, h(SeverityChip, { severity: describeEnum(alarm.severity) }), " ", button),
    h("small", null, joinParts([...details, location])),
  ];
}

/**
 * @param {SiteRow} row
 * @returns {ComponentChildren}
 */
function renderRow(row) {
  const { name, labels, state, label, current, last, reason } = row;
  const turbines = joinParts([
    isLinkSilent(row) && state === "partial" && "partly stale",
    !isLinkSilent(row) && current?.staleDeviceCount === 0 && formatCount(current.deviceCount, "turbine"),
    current?.outOfServiceCount && `${current.outOfServiceCount} out of service`,
  ]);
  return h(
    "tr",
    { class: current ? "" : "unknown" },
    renderCell([
      h("div", null, h("button", { class: "link site", title: name, onClick: () => selectSite(name) }, name)),
      h("small", { title: listLabelTags(labels).join(", ") }, Object.values(labels).join(" · ")),
    ]),
    renderCell([h("div", null, h(Badge, { state, label })), h("small", null, current ? turbines : reason)]),
    renderCell(renderPower(row), "number"),
    renderCell(renderLink(row), "number"),
    renderCell(renderWorstAlarm(row)),
    renderCell(current ? last?.alarmCounts?.unacknowledgedCount || "" : "?", "number counter"),
  );
}

/**
 * @param {SiteRow} row
 * @returns {ComponentChildren}
 */
function renderMapTile(row) {
  const [severity, { name, state, label }] = [getActiveSeverity(row), row];
  const title = `${name}: ${joinParts([label, severity && `${severity} alarm`], ", ")}`;
  const props = { key: name, title, class: "tile", tabIndex: -1, "data-state": state, "data-alarm": severity };
  return h("button", { ...props, onClick: () => selectSite(name) }, h("span", null, name));
}

/**
 * @param {SiteRow[]} rows
 * @param {Set<SiteRow>} matches The others leave their position empty.
 * @returns {ComponentChildren}
 */
function renderMap(rows, matches) {
  return h(
    "div",
    { id: "site-map", class: rows.length <= MAX_NAMED_COUNT ? "named" : "", role: "group", "aria-label": "All sites" },
    rows.map((row) => (matches.has(row) ? renderMapTile(row) : h("i", { key: row.name }))),
  );
}

/**
 * @param {{session: Session}} props
 * @returns {ComponentChildren}
 */
export function SitePanel({ session: { fleet, siteList } }) {
  const [rowByName, sorting] = [new Map(fleet.rows.map((row) => [row.name, row])), getSiteSorting()];
  const matches = new Set(siteList.matches);
  return h(
    "section",
    { id: "sites", class: "panel" },
    h(
      "div",
      { class: "toolbar" },
      h("h3", null, "Sites"),
      h(StatusLine, { parts: [["site-count", formatMatchCount(matches.size, fleet.rows.length, "site")]] }),
      h(SearchField, {
        id: "site-search",
        parameter: "sites",
        label: "Filter sites",
        placeholder: "Name, state or label",
      }),
    ),
    fleet.rows.length >= MIN_MAP_COUNT && renderMap(fleet.rows, matches),
    h(StableTable, {
      id: "site-rows",
      order: siteList.order,
      followsOrder: true,
      headings: Object.entries(COLUMN_TITLES).map(([name, title]) => renderSortHeading(sorting, name, title)),
      renderRow: (name) => {
        const row = rowByName.get(name);
        return row ? renderRow(row) : renderRemovedRow(name);
      },
    }),
  );
}

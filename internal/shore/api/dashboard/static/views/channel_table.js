import { describeError } from "../api/node_pool.js";
import { formatAge, formatReading, joinParts } from "../base/format.js";
import { NAME_COLUMN, STATE_COLUMN } from "../state/channel_table.js";
import { selectStream, setParameters } from "../state/route.js";
import { STATE_NAMES } from "../state/turbines.js";
import { h } from "../third_party/preact/preact.mjs";
import { Badge, renderAlarmChip } from "./controls.js";
import { StableTable, renderCell, renderSortHeading } from "./stable_table.js";

/** @import {ComponentChildren} from "preact" */
/** @import {ChannelTable} from "../state/channel_table.js" */
/** @import {Turbine} from "../state/turbines.js" */

/**
 * @param {ChannelTable} table
 * @param {string} device
 * @param {string} channel
 * @returns {ComponentChildren}
 */
function renderValue(table, device, channel) {
  const cell = table.getCell(device, channel);
  if (!cell) {
    return renderCell("", "number");
  }
  const { value, bound } = formatReading(cell.value);
  const age = Number.isFinite(cell.ageMs) ? `${formatAge(cell.ageMs)} old` : "no sample";
  const details = { stale: `stale, ${age}`, fault: cell.label }[String(cell.state)] ?? bound;
  const props = { class: "link", title: `${cell.label}, ${age}`, onClick: () => selectStream({ device, channel }) };
  const lines = [
    h("div", { class: "value" }, joinParts([value, cell.value.unit], " ")),
    h("small", null, cell.state === "fresh" ? details : h(Badge, { state: cell.state, label: details })),
  ];
  return h("td", { class: "number", "data-state": cell.state }, h("button", props, h("div", { class: "cell" }, lines)));
}

/**
 * @param {ChannelTable} table
 * @param {Turbine} turbine
 * @param {boolean} isSelected
 * @returns {ComponentChildren}
 */
function renderRow(table, { name, states, operatingState, labels, overview }, isSelected) {
  const button = h("button", { class: "link", onClick: () => selectStream({ device: name }) }, name);
  return h(
    "tr",
    { "aria-current": isSelected },
    renderCell([
      h("div", null, button, " ", renderAlarmChip(overview.alarmCounts)),
      h("small", null, Object.values(labels).join(" · ")),
    ]),
    renderCell([
      h("div", null, operatingState ?? "—"),
      h("small", null, overview.outOfService ? "Out of service" : STATE_NAMES[states[0]]),
    ]),
    table.channels.map((channel) => renderValue(table, name, channel)),
  );
}

/**
 * @param {ChannelTable} table
 * @param {string} channel
 * @returns {ComponentChildren}
 */
function renderChannelHeading(table, channel) {
  const error = table.getError(channel);
  const onClick = () => setParameters({ column: table.channels.filter((name) => name !== channel) });
  const label = `Remove ${channel}`;
  return renderSortHeading(table.sorting, channel, channel, [
    table.channels.length > 1 && h("button", { class: "link remove", title: label, "aria-label": label, onClick }, "×"),
    error ? h("b", { class: "error", title: describeError(error) }, "!") : null,
  ]);
}

/**
 * @param {{table: ChannelTable, turbines: Turbine[], selected: string | undefined}} props
 * @returns {ComponentChildren}
 */
export function ChannelTableView({ table, turbines, selected }) {
  const turbineByName = new Map(turbines.map((turbine) => [turbine.name, turbine]));
  return h(
    "div",
    { id: "comparison", style: { "--column-count": table.channels.length } },
    h(StableTable, {
      id: "comparison-rows",
      order: table.order,
      followsOrder: true,
      headings: [
        renderSortHeading(table.sorting, NAME_COLUMN, "Turbine"),
        renderSortHeading(table.sorting, STATE_COLUMN, "State"),
        table.channels.map((channel) => renderChannelHeading(table, channel)),
      ],
      renderRow: (name) => {
        const turbine = turbineByName.get(name);
        return turbine ? renderRow(table, turbine, name === selected) : h("tr", null);
      },
    }),
  );
}

import { describeError } from "./api.js";
import { KeyedChildren, createElement, getElement, setBadge, setText } from "./dom.js";
import { formatAge, formatMatchCount } from "./format.js";
import { describeEnum, parseDuration } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, selectDevice, setParameter } from "./route.js";
import { filterItems, parseSearch } from "./search.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {DeviceHealth} from "./messages.js" */

const HEALTH_INTERVAL_MS = 3000;
const CONNECTION_STATES = ["planned", "connected", "disconnected"];
const CELL_CLASSES = ["problems", "number", "muted", "muted", ...Array(6).fill("number")];

/**
 * @param {string} device
 * @returns {HTMLTableRowElement}
 */
function createRow(device) {
  const row = createElement(
    "tr",
    "",
    createElement("td", "", createElement("button", "link", device)),
    createElement("td", "", createElement("span", "badge")),
    ...CELL_CLASSES.map((className) => createElement("td", className)),
  );
  row.onclick = () => {
    selectDevice(device);
    setParameter("view", "");
  };
  return row;
}

/**
 * @param {DeviceHealth} health
 * @param {number} elapsedMs
 * @returns {string[]} The text of each of CELL_CLASSES.
 */
function listCells(health, elapsedMs) {
  /** @type {(count: string) => string} */
  const formatNumber = (count) => Number(count).toLocaleString("en");
  const reported = [
    health.version,
    `${parseDuration(health.clockSkew ?? "0s") / 1000} s`,
    // A gateway reports these only when they change by a large step.
    `≈ ${health.spoolFillPercent}%`,
    `≈ ${formatNumber(health.rowsPending)}`,
    formatNumber(health.rowsLost),
    formatNumber(health.correctedSamples),
  ];
  return [
    health.problems.join("; "),
    health.lastHeard ? formatAge(parseDuration(health.lastHeard) + elapsedMs) : "—",
    health.channelList ? `${health.channelCount} · ${health.channelList}` : "—",
    // The device's first report has its version.
    ...reported.map((text) => (health.version ? text : "—")),
    formatNumber(health.bitsPerSecond),
  ];
}

/** Shows each planned or known device's health, those with problems first. */
export class HealthTable {
  #rows = new KeyedChildren(getElement("health-rows"), createRow);
  #gateways = new KeyedChildren(getElement("gateways"), () => createElement("span", "badge"));

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.health = new Poller(() => pool.call("GetFleetHealth", { site }), HEALTH_INTERVAL_MS);
  }

  /**
   * @param {boolean} isVisible Otherwise only the number of problems is shown.
   * @returns {void}
   */
  render(isVisible) {
    const { reply: { devices = [], gateways = [] } = {}, error, elapsedMs } = this.health;
    const unhealthy = devices.filter(({ problems }) => problems.length > 0);
    const problemCount = unhealthy.length + gateways.filter(({ reporting }) => !reporting).length;
    setText(getElement("problem-count"), error ? "?" : String(problemCount || ""));
    if (!isVisible) {
      return;
    }
    this.#gateways.update(gateways.map(({ gateway }) => gateway)).forEach((badge, index) => {
      const { gateway, reporting } = gateways[index];
      setBadge(badge, reporting ? "fresh" : "stale", reporting ? gateway : `${gateway} is not reporting`);
    });
    const search = parseSearch(getParameter("health"), CONNECTION_STATES);
    const matches = filterItems([...new Set([...unhealthy, ...devices])], search, (health) => ({
      text: [health.device, health.version, health.channelList, ...health.problems].join(" "),
      tags: [describeEnum(health.state)],
    }));
    setText(getElement("health-count"), formatMatchCount(matches.length, devices.length, "turbine"));
    setText(getElement("health-problem"), error ? `${formatAge(elapsedMs)} old: ${describeError(error)}` : "");
    this.#rows.update(matches.map(({ device }) => device)).forEach((row, index) => {
      const health = matches[index];
      const connection = describeEnum(health.state);
      /** @type {State} */
      const state = connection !== "connected" ? "stale" : health.problems.length > 0 ? "fault" : "fresh";
      setBadge(row.cells[1].children[0], state, connection);
      listCells(health, elapsedMs).forEach((text, column) => setText(row.cells[column + 2], text));
    });
  }
}

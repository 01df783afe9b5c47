import { KeyedChildren, createElement, getElement, getTypedElement, setAttribute, setBadge, setText } from "./dom.js";
import { formatAge, formatMatchCount, formatShortAge } from "./format.js";
import { parseDuration } from "./messages.js";
import { selectDevice } from "./route.js";
import { filterItems, parseSearch } from "./search.js";

/** @import {TileColour} from "./colouring.js" */
/** @import {State} from "./dom.js" */
/** @import {DeviceOverview, Replies} from "./messages.js" */
/** @import {Poller} from "./poller.js" */
/** @typedef {{device: DeviceOverview, state: State, ageMs: number}} Turbine */

/** Up to this many tiles are large enough to show their names. */
const MAX_LABELLED_COUNT = 72;
/** On a screen this narrow the pointer is a finger, so all tiles are large. */
const NARROW_SCREEN_QUERY = "(max-width: 1279px)";
/** @type {Record<State, string>} */
const STATE_NAMES = {
  fresh: "Fresh",
  widened: "Widened",
  decimated: "Decimated",
  fault: "Sensor fault",
  partial: "Partly stale",
  stale: "Stale",
};

/**
 * @param {DeviceOverview} device
 * @param {{elapsedMs: number, isExpired: boolean}} reply The state of the reply that holds device.
 * @returns {State}
 */
export function getDeviceState(device, { elapsedMs, isExpired }) {
  if (isExpired || elapsedMs >= parseDuration(device.highFreshFor ?? device.freshFor)) {
    return "stale";
  }
  if (elapsedMs >= parseDuration(device.freshFor)) {
    return "partial";
  }
  if (device.badCount > 0) {
    return "fault";
  }
  return device.decimatedCount > 0 ? "decimated" : device.widenedCount > 0 ? "widened" : "fresh";
}

/**
 * @param {string} name
 * @returns {HTMLButtonElement}
 */
function createTile(name) {
  const tile = createElement("button", "tile", createElement("span", "", name), createElement("small"));
  tile.onclick = () => selectDevice(name);
  return tile;
}

/**
 * The grid is one tab stop, in which the arrow keys move the selection.
 * @param {KeyboardEvent} event
 * @returns {void}
 */
function moveSelection(event) {
  const grid = getElement("farm");
  const columnCount = getComputedStyle(grid).gridTemplateColumns.split(" ").length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const tiles = [...grid.querySelectorAll("button")];
  const next = offset && tiles[tiles.findIndex((tile) => tile === event.target) + offset];
  if (next) {
    event.preventDefault();
    next.focus();
    next.click();
  }
}

/** Shows every turbine as a tile, with the number of turbines in each state and their lag. */
export class FarmView {
  #tiles = new KeyedChildren(getElement("farm"), createTile);
  #counters = new KeyedChildren(getElement("states"), () =>
    createElement("li", "", createElement("strong"), createElement("span", "badge")),
  );
  #search = getTypedElement("device-search", HTMLInputElement);
  /** @type {Turbine[]} */
  #turbines = [];

  constructor() {
    getElement("farm").onkeydown = moveSelection;
    this.#search.onkeydown = (event) => void (event.key === "Enter" && this.#selectMatch());
  }

  /** @returns {Turbine[]} */
  #listMatches() {
    const search = parseSearch(this.#search.value, Object.values(STATE_NAMES));
    return filterItems(this.#turbines, search, ({ device, state }) => ({
      text: device.device,
      tags: [STATE_NAMES[state]],
    }));
  }

  /**
   * Selects the turbine with the typed name, or else the first match. The tiles can lag behind the typing.
   * @returns {void}
   */
  #selectMatch() {
    const names = this.#listMatches().map(({ device }) => device.device);
    const name = names.find((name) => name.toLowerCase() === this.#search.value.trim().toLowerCase()) ?? names[0];
    if (name !== undefined) {
      selectDevice(name);
    }
  }

  /**
   * @param {Poller<Replies["GetOverview"]>} overview
   * @param {string | undefined} selectedName
   * @param {Map<string, TileColour> | undefined} colours By turbine, if the farm is coloured by a channel.
   * @returns {string[] | undefined} The turbines that the filter selects, unless it selects all.
   */
  render({ reply, elapsedMs, isExpired }, selectedName, colours) {
    const turbines = (reply?.devices ?? []).map((device) => ({
      device,
      state: getDeviceState(device, { elapsedMs, isExpired }),
      ageMs: device.maxAge ? parseDuration(device.maxAge) + elapsedMs : Infinity,
    }));
    const states = /** @type {State[]} */ (Object.keys(STATE_NAMES));
    this.#counters.update(states).forEach((counter, index) => {
      const count = turbines.filter(({ state }) => state === states[index]).length;
      counter.classList.toggle("zero", count === 0);
      setText(counter.children[0], reply ? String(count) : "—");
      setBadge(counter.children[1], states[index], STATE_NAMES[states[index]]);
    });
    this.#turbines = turbines;
    const matches = this.#listMatches();
    setText(getElement("device-count"), reply ? formatMatchCount(matches.length, turbines.length, "turbine") : "");
    this.#renderTiles(matches, selectedName, colours);
    this.#renderLag(
      turbines.map(({ device }) => device),
      elapsedMs,
    );
    return matches.length < turbines.length ? matches.map(({ device }) => device.device) : undefined;
  }

  /**
   * @param {Turbine[]} turbines
   * @param {string | undefined} selectedName
   * @param {Map<string, TileColour> | undefined} colours
   * @returns {void}
   */
  #renderTiles(turbines, selectedName, colours) {
    const names = turbines.map(({ device }) => device.device);
    const focusIndex = Math.max(names.indexOf(selectedName ?? ""), 0);
    const isLabelled = names.length <= MAX_LABELLED_COUNT || matchMedia(NARROW_SCREEN_QUERY).matches;
    getElement("farm").classList.toggle("labelled", isLabelled);
    this.#tiles.update(names).forEach((tile, index) => {
      const { state, ageMs } = turbines[index];
      const colour = colours?.get(names[index]);
      const detail = state === "stale" ? `${formatAge(ageMs)} old` : colour?.text;
      setAttribute(tile, "data-state", state);
      setAttribute(tile, "title", `${names[index]}: ${STATE_NAMES[state]}${detail ? `, ${detail}` : ""}`);
      setText(tile.children[1], state === "stale" ? formatShortAge(ageMs) : "");
      tile.classList.toggle("coloured", colour !== undefined && state !== "stale");
      tile.style.setProperty("--share", colour ? `${Math.round(100 * colour.share)}%` : "");
      setAttribute(tile, "aria-current", String(names[index] === selectedName));
      setAttribute(tile, "tabindex", index === focusIndex ? "0" : "-1");
    });
  }

  /**
   * @param {DeviceOverview[]} devices
   * @param {number} elapsedMs
   * @returns {void}
   */
  #renderLag(devices, elapsedMs) {
    const lagsMs = devices
      .flatMap(({ highLag }) => (highLag ? [parseDuration(highLag) + elapsedMs] : []))
      .sort((a, b) => a - b);
    setText(getElement("lag"), lagsMs.length > 0 ? formatAge(lagsMs[lagsMs.length - 1]) : "—");
    // A turbine with high channels but no sample has a lag that nobody can state.
    const unknownCount = devices.filter(({ highLag, highFreshFor }) => highFreshFor && !highLag).length;
    const details = [
      lagsMs.length > 0 && `median ${formatAge(lagsMs[lagsMs.length >> 1])}`,
      unknownCount > 0 && `${unknownCount} without a sample`,
    ];
    setText(getElement("lag-detail"), details.filter(Boolean).join(" · "));
  }
}

import { describeError } from "../api/node_pool.js";
import { describeEnum, splitStream } from "../api/wire.js";
import {
  formatAge,
  formatMatchCount,
  formatReading,
  formatShortAge,
  formatTimeBound,
  joinParts,
} from "../base/format.js";
import { listLabelTags } from "../base/search.js";
import { MAX_COLUMN_COUNT } from "../state/channel_table.js";
import { getParameter, selectStream, setParameters } from "../state/route.js";
import { STATE_NAMES, filterTurbines } from "../state/turbines.js";
import { getNumber, getValueState, selectComparable } from "../state/values.js";
import { Component, h } from "../third_party/preact/preact.mjs";
import { ChannelTableView } from "./channel_table.js";
import { SearchField, Select, StatusLine, describeAlarmCounts, renderAlarmChip } from "./controls.js";
import { PointerHold, renderHoldNote } from "./pointer_hold.js";

/** @import {Value} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {Poller} from "../state/poller.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {Turbine} from "../state/turbines.js" */
/** @typedef {{share: number, text: string}} TileColour share is the position from lowest to highest value. */

/** Up to this many tiles are large, and up to the second count they still show their whole names. */
export const MAX_LARGE_COUNT = 60;
const MAX_LABELLED_COUNT = 200;
/** On a screen this narrow the pointer is a finger, so all tiles are large. */
const NARROW_SCREEN_QUERY = "(max-width: 1279px)";

/**
 * @param {number} tileCount
 * @returns {string}
 */
function getSizeClass(tileCount) {
  if (tileCount <= MAX_LARGE_COUNT || matchMedia(NARROW_SCREEN_QUERY).matches) {
    return "labelled";
  }
  return tileCount <= MAX_LABELLED_COUNT ? "labelled compact" : "";
}

/**
 * @param {Value} value
 * @returns {string}
 */
function describeValue(value) {
  const reading = formatReading(value);
  return `${reading.value} ${reading.bound} ${value.unit}`.trim() + formatTimeBound(value);
}

/**
 * A value that turns stale between two replies keeps its colour while its turbine has no stale channel, which shows
 * that a newer one exists.
 * @param {Poller<Map<string, Value>>} colouring
 * @param {Map<string, Turbine>} turbineByName
 * @returns {Value[]} As selectComparable.
 */
function listColourValues(colouring, turbineByName) {
  const values = [...(colouring.isExpired ? [] : (colouring.reply ?? []))].flatMap(([name, value]) => {
    const hasStaleChannel = ["stale", "partial"].includes(turbineByName.get(name)?.states[0] ?? "stale");
    return hasStaleChannel && getValueState(value, colouring).state === "stale" ? [] : [value];
  });
  return selectComparable(values);
}

/**
 * @param {Value[]} values In ascending order.
 * @returns {Map<string, TileColour>} By turbine.
 */
function getColours(values) {
  const [lowest, highest] = [values[0], values[values.length - 1]].map((value) => value && getNumber(value));
  return new Map(
    values.map((value) => [
      splitStream(value.stream).device,
      { share: highest > lowest ? (getNumber(value) - lowest) / (highest - lowest) : 0.5, text: describeValue(value) },
    ]),
  );
}

/**
 * The grid is one tab stop, in which the arrow keys move the selection.
 * @param {KeyboardEvent} event
 * @returns {void}
 */
function moveSelection(event) {
  const grid = /** @type {HTMLElement} */ (event.currentTarget);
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

/**
 * Selects the turbine with the typed name, or else the first match.
 * @param {Turbine[]} turbines
 * @param {string} text
 * @returns {void}
 */
function selectMatch(turbines, text) {
  const names = filterTurbines(turbines, text).map(({ name }) => name);
  const device = names.find((name) => name.toLowerCase() === text.trim().toLowerCase()) ?? names[0];
  if (device !== undefined) {
    selectStream({ device });
  }
}

/**
 * @param {Turbine} turbine
 * @param {{colour?: TileColour, isSelected: boolean, isTabStop: boolean}} options
 * @returns {ComponentChildren}
 */
function renderTile({ name, states, ageMs, operatingState, labels, overview }, { colour, isSelected, isTabStop }) {
  const [isStale, { alarmCounts, outOfService }] = [states[0] === "stale", overview];
  const details = [
    ...states.map((state) => STATE_NAMES[state]),
    isStale ? `${formatAge(ageMs)} old` : colour?.text,
    operatingState,
    outOfService && "out of service",
    describeAlarmCounts(alarmCounts),
    ...listLabelTags(labels),
  ];
  return h(
    "button",
    {
      key: name,
      class: joinParts(["tile", colour && !isStale && "coloured", outOfService && "out-of-service"], " "),
      style: colour && { "--share": `${Math.round(100 * colour.share)}%` },
      title: `${name}: ${joinParts(details, ", ")}`,
      tabIndex: isTabStop ? 0 : -1,
      "data-state": states[0],
      "data-alarm": alarmCounts?.activeCount ? describeEnum(alarmCounts.activeSeverity) : "",
      "data-number": /\d{1,3}$/.exec(name)?.[0].replace(/^0+(?=.)/, ""),
      "aria-current": isSelected,
      onClick: () => selectStream({ device: name }),
    },
    h("span", null, name),
    h("small", null, isStale && formatShortAge(ageMs)),
    h("em", null, outOfService ? "Out of service" : operatingState),
    renderAlarmChip(alarmCounts),
  );
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren} The choices of what the tiles or the table show.
 */
function renderChoices({ farm, details, exampleRows }) {
  const [table, colourChannel] = [farm.table.current, getParameter("colour") ?? ""];
  const channels = [...exampleRows, ...farm.channelRows].map(({ channel }) => channel);
  const isFull = table?.channels.length === MAX_COLUMN_COUNT;
  const layouts = Object.entries({ "": "Tiles", table: "Table" }).map(([layout, label]) => {
    const onClick = () => setParameters({ layout });
    return h("button", { value: layout, "aria-pressed": Boolean(layout) === Boolean(table), onClick }, label);
  });
  const stateSelect = h(Select, {
    id: "state-channel",
    label: "Channel of the operating state",
    values: details.stateChannels,
    selected: details.stateChannel ?? "",
    onSelect: (state) => setParameters({ state }),
  });
  return [
    details.stateChannels.length > 1 && stateSelect,
    table
      ? h(Select, {
          id: "add-column",
          label: "Add a channel",
          values: ["", ...(isFull ? [] : channels.filter((channel) => !table.channels.includes(channel)))],
          selected: "",
          emptyLabel: isFull ? `At most ${MAX_COLUMN_COUNT} channels` : "Add a channel",
          onSelect: (channel) => setParameters({ column: [...table.channels, channel] }),
        })
      : h(Select, {
          id: "colour-channel",
          label: "Colour by",
          values: ["", ...channels, colourChannel],
          selected: colourChannel,
          emptyLabel: "Colour by state",
          onSelect: (colour) => setParameters({ colour }),
        }),
    h("div", { id: "layout", class: "segments", role: "group", "aria-label": "Layout" }, layouts),
  ];
}

/**
 * Shows every turbine that the filter selects as a tile.
 * @extends {Component<{site: SiteState}>}
 */
export class TilePanel extends Component {
  #hold = new PointerHold();
  #sizeClass = "";

  /** @returns {ComponentChildren} */
  render() {
    const { turbines, overview, farm } = this.props.site;
    const names = this.#hold.arrangeKeys(
      farm.matches.map(({ name }) => name),
      getParameter("filter") ?? "",
    );
    const turbineByName = new Map(turbines.map((turbine) => [turbine.name, turbine]));
    const colouring = farm.colouring.current;
    const values = colouring ? listColourValues(colouring, turbineByName) : [];
    const [colours, tabIndex] = [getColours(values), Math.max(names.indexOf(farm.device ?? ""), 0)];
    const table = farm.table.current;
    const tiles = (table ? [] : names).map((name, index) => {
      const turbine = turbineByName.get(name);
      const options = { colour: colours.get(name), isSelected: name === farm.device, isTabStop: index === tabIndex };
      return turbine ? renderTile(turbine, options) : h("span", { key: name });
    });
    // A change of the size would move every tile.
    if (!this.#hold.isHeld) {
      this.#sizeClass = getSizeClass(names.length);
    }
    const count = overview.reply && formatMatchCount(farm.matches.length, turbines.length, "turbine");
    const noColour = colouring?.error ? describeError(colouring.error) : "No value";
    const gridProps = {
      id: "farm",
      class: joinParts(["scroll", this.#sizeClass, colouring && "colouring"], " "),
      role: /** @type {const} */ ("group"),
      "aria-label": "Turbines",
      onKeyDown: moveSelection,
      ...this.#hold.listeners,
    };
    return h(
      "section",
      { id: "turbines", class: "panel" },
      h(
        "div",
        { class: "toolbar" },
        h("h3", null, "Farm"),
        h(StatusLine, { parts: [["device-count", count]] }),
        renderChoices(this.props.site),
        h(SearchField, {
          id: "device-search",
          parameter: "filter",
          label: "Filter turbines",
          placeholder: "Name, state or label",
          onEnter: (text) => selectMatch(turbines, text),
        }),
      ),
      colouring &&
        h(
          "div",
          { id: "colour-scale", class: "legend" },
          h("span", null, values.length > 0 ? describeValue(values[0]) : noColour),
          h("i", null),
          h("span", null, values.length > 0 && describeValue(values[values.length - 1])),
        ),
      table ? h(ChannelTableView, { table, turbines, selected: farm.device }) : h("div", gridProps, tiles),
      renderHoldNote(!table && this.#hold.isUnsorted),
    );
  }
}

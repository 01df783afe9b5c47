import { describeError } from "../api/node_pool.js";
import { formatTime } from "../base/format.js";
import { TrendPlots } from "../plots/trend_plots.js";
import { describeBand, describeLastPoint, describePoint, hasHeldSamples } from "../state/readout.js";
import { Component, h } from "../third_party/preact/preact.mjs";
import { TimeControls } from "./time_controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {Trace} from "../state/series.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {TimeRange} from "../state/time_range.js" */
/** @import {TrendState, TrendStream} from "../state/trend.js" */

/**
 * @param {TrendState} trend
 * @returns {Promise<void>}
 */
async function downloadCsv(trend) {
  const name = `trend ${formatTime(trend.range.toMs).replaceAll(":", "")}.csv`;
  const text = await trend.exportCsv();
  if (text !== undefined) {
    const href = URL.createObjectURL(new Blob([text], { type: "text/csv" }));
    Object.assign(document.createElement("a"), { href, download: name }).click();
    URL.revokeObjectURL(href);
  }
}

/**
 * @param {SiteState} site
 * @returns {ComponentChildren}
 */
function renderForm({ trend, turbines, exampleRows }) {
  /** @type {(name: string, label: string, options: string[]) => ComponentChildren} */
  const renderField = (name, label, options) => [
    h("input", {
      id: `trend-${name}`,
      name,
      list: `${name}-options`,
      required: true,
      placeholder: options.length > 0 ? `${label}: ${options.slice(0, 2).join(", ")}` : label,
      title: "Names, separated by commas. * stands for any text.",
      "aria-label": label,
      autocomplete: "off",
    }),
    h(
      "datalist",
      { id: `${name}-options` },
      options.map((value) => h("option", { key: value, value })),
    ),
  ];
  /** @type {(event: Event) => void} */
  const onSubmit = (event) => {
    event.preventDefault();
    const fields = new FormData(/** @type {HTMLFormElement} */ (event.currentTarget));
    void trend.addPatterns(String(fields.get("devices")), String(fields.get("channels")));
  };
  return h(
    "form",
    { id: "trend-form", class: "toolbar", onSubmit },
    renderField(
      "devices",
      "Turbines",
      turbines.map(({ name }) => name),
    ),
    renderField(
      "channels",
      "Channels",
      exampleRows.map(({ channel }) => channel),
    ),
    h("button", null, "Add"),
  );
}

/**
 * @param {TrendState} trend
 * @param {TrendStream} stream
 * @param {number | undefined} cursorMs
 * @returns {ComponentChildren}
 */
function renderLegendItem(trend, { name, color, poller: { reply, error } }, cursorMs) {
  const readout =
    reply &&
    (cursorMs === undefined
      ? describeLastPoint(reply.series, reply.unit)
      : describePoint(reply.series, cursorMs, reply.unit));
  return h(
    "li",
    { key: name, style: { "--color": color } },
    h("span", null, name.replace("/", " / ")),
    h("button", { class: "link", "aria-label": `Remove ${name}`, onClick: () => trend.removeStreams([name]) }, "✕"),
    h("output", { class: error ? "error" : "", "aria-live": "off" }, error ? describeError(error) : readout),
  );
}

/**
 * One plot per unit. Its key must change with the streams and their units.
 * @extends {Component<{traces: Trace[], range: TimeRange, onCursor: (timeMs: number | undefined) => void}>}
 */
class PlotStack extends Component {
  /** @type {Map<string, HTMLElement>} */
  #containerByUnit = new Map();
  /** @type {TrendPlots | undefined} */
  #plots;

  /** @returns {void} */
  componentDidMount() {
    const { traces, range } = this.props;
    this.#plots = new TrendPlots(traces, this.#containerByUnit, range.select.bind(range));
    this.componentDidUpdate();
  }

  /** @returns {void} */
  componentDidUpdate() {
    const { traces, range, onCursor } = this.props;
    onCursor(this.#plots?.draw(traces, range.fromMs, range.toMs));
  }

  /** @returns {void} */
  componentWillUnmount() {
    this.#plots?.destroy();
  }

  /** @returns {ComponentChildren} */
  render() {
    return [...new Set(this.props.traces.map(({ unit }) => unit))].map((unit) => [
      h("span", { class: "legend" }, unit || "No unit"),
      h("div", { class: "plot", ref: (container) => void (container && this.#containerByUnit.set(unit, container)) }),
    ]);
  }
}

/**
 * Shows the history of several streams.
 * @extends {Component<{site: SiteState}>}
 */
export class TrendView extends Component {
  /** @type {number | undefined} */
  #cursorMs;

  /** @returns {ComponentChildren} */
  render() {
    const { trend, range } = this.props.site;
    const { streams } = trend;
    const traces = streams.flatMap(({ name, color, poller: { reply } }) => (reply ? [{ ...reply, name, color }] : []));
    const band = describeBand((traces.find(({ series }) => !series.isInteger) ?? traces[0])?.series);
    const canExport = streams.length > 0 && traces.length === streams.length;
    const plots = h(PlotStack, {
      key: JSON.stringify(traces.map(({ name, unit, color }) => [name, unit, color])),
      traces,
      range,
      onCursor: (timeMs) => void (this.#cursorMs = timeMs),
    });
    return h(
      "section",
      { class: "panel wide" },
      h(
        "div",
        { class: "toolbar" },
        h("h3", null, "Trend"),
        renderForm(this.props.site),
        h(
          "button",
          { id: "trend-clear", onClick: () => trend.removeStreams(streams.map(({ name }) => name)) },
          "Clear",
        ),
        h("button", { id: "trend-export", hidden: !canExport, onClick: () => downloadCsv(trend) }, "Export CSV"),
        h("span", { class: "spacer" }),
        h(TimeControls, { range }),
      ),
      h("p", { id: "trend-problem", class: "error", role: "alert" }, trend.problem),
      h(
        "div",
        { id: "trend-body" },
        h("div", { id: "trend-plots", class: "scroll" }, plots),
        h(
          "div",
          { class: "scroll" },
          h("p", { id: "trend-band", class: "muted" }, streams.length > 0 ? band : "Add streams to compare them."),
          traces.some(({ series }) => hasHeldSamples(series)) &&
            h("p", { id: "trend-held", class: "muted" }, "A dashed bar marks held samples."),
          h(
            "ul",
            { id: "trend-legend" },
            streams.map((stream) => renderLegendItem(trend, stream, this.#cursorMs)),
          ),
        ),
      ),
    );
  }
}

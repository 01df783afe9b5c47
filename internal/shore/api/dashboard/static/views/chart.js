import { formatSampleTime, joinParts } from "../base/format.js";
import { ChartPlots } from "../plots/chart_plots.js";
import { getAlarmMark } from "../state/chart.js";
import { describeBand, describePoint, describeTruth, hasHeldSamples } from "../state/readout.js";
import { Component, createRef, h } from "../third_party/preact/preact.mjs";
import { StatusLine } from "./controls.js";
import { TimeControls } from "./time_controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {SiteState} from "../state/site.js" */

/** @returns {string} */
function describeAlarmMark() {
  const { raisedMs, threshold } = getAlarmMark() ?? {};
  return joinParts(
    [raisedMs && `Raised ${formatSampleTime(raisedMs)}`, threshold !== undefined && `threshold ${threshold}`],
    ", ",
  );
}

/**
 * Shows the selected stream's history.
 * @extends {Component<{site: SiteState}>}
 */
export class ChartPanel extends Component {
  #valueContainer = createRef();
  #boundContainer = createRef();
  /** @type {ChartPlots | undefined} */
  #plots;

  /** @returns {void} */
  componentDidMount() {
    const { range } = this.props.site;
    this.#plots = new ChartPlots(this.#valueContainer.current, this.#boundContainer.current, range.select.bind(range));
    this.componentDidUpdate();
  }

  /** @returns {void} */
  componentDidUpdate() {
    const { range, farm } = this.props.site;
    this.#plots?.draw(farm.chart.series, range.fromMs, range.toMs, farm.chart.listUnloadedSpans(), getAlarmMark());
  }

  /** @returns {void} */
  componentWillUnmount() {
    this.#plots?.destroy();
  }

  /** @returns {ComponentChildren} */
  render() {
    const { range, farm, trend } = this.props.site;
    const { device, channel, channelRows, chart } = farm;
    const { value, series } = chart;
    const isUnknown = channelRows.length > 0 && !channelRows.some((row) => row.channel === channel);
    const problem = isUnknown && `${device} has no channel "${channel}"`;
    const cursorMs = this.#plots?.cursorMs;
    const onClick = () => trend.addStreams(value ? [`${device}/${channel}`] : []);
    return h(
      "section",
      { id: "chart", class: "panel" },
      h(
        "div",
        { class: "toolbar" },
        h("h3", { id: "chart-title" }, value ? `${device} / ${channel}` : "Chart"),
        h(StatusLine, {
          parts: [
            ["chart-unit", value?.unit],
            ["chart-problem", problem, "error"],
          ],
        }),
        h("button", { id: "chart-add", class: "link", onClick }, "Add to trend"),
      ),
      h(TimeControls, { range }),
      h(
        "div",
        { class: "legend" },
        h("span", { id: "legend-band" }, describeBand(series)),
        h("span", { id: "legend-gap" }, "Gap"),
        h("span", { id: "legend-held" }, series && hasHeldSamples(series) && "Held"),
        h("span", { id: "legend-alarm" }, describeAlarmMark()),
        h("span", { id: "legend-truth" }, series?.truth.length ? describeTruth(series) : ""),
      ),
      h("div", { id: "value-plot", class: "plot", ref: this.#valueContainer }),
      h(
        "div",
        { class: "legend" },
        "± bound, magnified",
        h(
          "output",
          { id: "chart-cursor", "aria-live": "off" },
          series && cursorMs !== undefined && describePoint(series, cursorMs, value?.unit ?? ""),
        ),
      ),
      h("div", { id: "bound-plot", class: "plot", ref: this.#boundContainer }),
    );
  }
}

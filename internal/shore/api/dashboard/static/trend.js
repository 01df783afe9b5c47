import { describeError } from "./api.js";
import { formatCsv } from "./csv.js";
import { KeyedChildren, createElement, getElement, getTypedElement, setText } from "./dom.js";
import { formatTime } from "./format.js";
import { Poller } from "./poller.js";
import { describeBand, describePoint } from "./readout.js";
import { listParameters, setParameter } from "./route.js";
import { SeriesLoader } from "./series.js";
import { TrendPlots } from "./trend_plots.js";

/** @import {NodePool} from "./api.js" */
/** @import {Series} from "./series.js" */
/** @import {TimeRange} from "./time_range.js" */
/** @typedef {{pool: NodePool, site: string}} Source */

const TREND_INTERVAL_MS = 1000;
/** There is one colour for each stream that the trend can have. */
const TRACE_COLORS = [
  ...["#6cb6ff", "#f0b849", "#6fdd8b", "#ff8fb8", "#b392f0", "#5fd0e8"],
  ...["#ff9f6b", "#e4eaf1", "#c6d85a", "#d96ad9", "#3f9f8f", "#b08968"],
];

/** @returns {string[]} The trend's streams, as device/channel. */
function listNames() {
  return [...new Set(listParameters("trend"))].slice(0, TRACE_COLORS.length);
}

/**
 * Adds streams to the trend and shows it.
 * @param {string[]} names As device/channel.
 * @returns {void}
 */
export function addToTrend(names) {
  const merged = [...new Set([...listNames(), ...names])];
  const problem = `That makes ${merged.length} streams, and a trend has at most ${TRACE_COLORS.length}.`;
  setText(getElement("trend-problem"), merged.length > TRACE_COLORS.length ? problem : "");
  setParameter("view", "trend");
  if (merged.length <= TRACE_COLORS.length) {
    setParameter("trend", ...merged);
  }
}

/**
 * @param {string} name
 * @returns {HTMLLIElement}
 */
function createLegendItem(name) {
  const button = createElement("button", "link", "✕");
  button.ariaLabel = `Remove ${name}`;
  button.onclick = () => setParameter("trend", ...listNames().filter((other) => other !== name));
  return createElement("li", "", createElement("span", "", name.replace("/", " / ")), button, createElement("output"));
}

/**
 * @param {Source} source
 * @param {string} name
 * @param {number} lengthMs
 * @returns {Promise<SeriesLoader>}
 */
async function createLoader({ pool, site }, name, lengthMs) {
  const { values } = await pool.call("GetValues", { streams: [`${site}/${name}`] }, true);
  return new SeriesLoader(pool, undefined, values[0], lengthMs);
}

/** Shows the history of several streams. */
export class Trend {
  /** @type {Source | undefined} */
  #source;
  /** @type {Map<string, Poller<{unit: string, series: Series}>>} By stream and range. */
  #pollerByKey = new Map();
  #legend = new KeyedChildren(getElement("trend-legend"), createLegendItem);
  #range;
  #plots;

  /** @param {TimeRange} range */
  constructor(range) {
    this.#range = range;
    this.#plots = new TrendPlots((fromMs, toMs) => range.select(fromMs, toMs));
    /** @type {(error: unknown) => void} */
    const showError = (error) => setText(getElement("trend-problem"), describeError(error));
    getElement("trend-export").onclick = () => this.#exportCsv().catch(showError);
    getElement("trend-clear").onclick = () => setParameter("trend");
    getElement("trend-form").onsubmit = (event) => {
      event.preventDefault();
      this.#addTypedStreams().catch(showError);
    };
  }

  /**
   * The twin resolves the patterns, and names one that matches nothing.
   * @returns {Promise<void>}
   */
  async #addTypedStreams() {
    const [devices, channels] = ["trend-devices", "trend-channels"].map((id) =>
      getTypedElement(id, HTMLInputElement)
        .value.split(",")
        .map((pattern) => pattern.trim())
        .filter(Boolean),
    );
    const site = this.#source?.site;
    const streams = devices.flatMap((device) => channels.map((channel) => `${site}/${device}/${channel}`));
    const reply = await this.#source?.pool.call("GetValues", { streams });
    addToTrend(reply?.values.map(({ stream }) => stream.slice(stream.indexOf("/") + 1)) ?? []);
  }

  /**
   * It loads the range again, because the plots' series can be 30 s old, or older after a failure.
   * @returns {Promise<void>}
   */
  async #exportCsv() {
    const { toMs, nowMs, lengthMs } = this.#range;
    const source = /** @type {Source} */ (this.#source);
    setText(getElement("trend-problem"), "");
    const traces = listNames().map(async (name) => {
      const loader = await createLoader(source, name, lengthMs);
      return { name, unit: loader.unit, series: await loader.load({ toMs, nowMs }) };
    });
    const link = createElement("a");
    link.href = URL.createObjectURL(new Blob([formatCsv(await Promise.all(traces))], { type: "text/csv" }));
    link.download = `trend ${formatTime(toMs).replaceAll(":", "")}.csv`;
    link.click();
    URL.revokeObjectURL(link.href);
  }

  /**
   * @param {Source} source
   * @param {string} name
   * @returns {Poller<{unit: string, series: Series}>}
   */
  #startPoller(source, name) {
    const { lengthMs } = this.#range;
    /** @type {SeriesLoader | undefined} */
    let loader;
    return new Poller(async () => {
      loader ??= await createLoader(source, name, lengthMs);
      return { unit: loader.unit, series: await loader.load(this.#range) };
    }, TREND_INTERVAL_MS);
  }

  /**
   * @param {Source | undefined} source Undefined clears the trend.
   * @returns {void}
   */
  render(source) {
    const { fromMs, toMs, lengthMs, endMs } = this.#range;
    const names = source ? listNames() : [];
    const previous = this.#pollerByKey;
    this.#source = source;
    this.#pollerByKey = new Map();
    if (source) {
      for (const name of names) {
        const key = `${source.site}/${name}/${lengthMs}/${endMs}`;
        this.#pollerByKey.set(key, previous.get(key) ?? this.#startPoller(source, name));
      }
    }
    previous.forEach((poller, key) => this.#pollerByKey.has(key) || poller.stop());
    const pollers = [...this.#pollerByKey.values()];
    const traces = pollers.flatMap(({ reply }, index) =>
      reply ? [{ ...reply, name: names[index], color: TRACE_COLORS[index] }] : [],
    );
    const cursorMs = this.#plots.draw(traces, fromMs, toMs);
    this.#legend.update(names).forEach((item, index) => {
      const { reply, error } = pollers[index];
      const readout = reply && cursorMs !== undefined ? describePoint(reply.series, cursorMs, reply.unit) : "";
      item.style.setProperty("--color", TRACE_COLORS[index]);
      item.children[2].classList.toggle("error", Boolean(error));
      setText(item.children[2], error ? describeError(error) : readout);
    });
    const band = describeBand(traces.find(({ series }) => !series.isInteger)?.series ?? traces[0]?.series);
    setText(getElement("trend-band"), names.length > 0 ? band : "Add streams to compare them.");
    getElement("trend-export").hidden = names.length === 0 || traces.length < names.length;
  }
}

// The URL's fragment holds the selection, so that a view can be bookmarked. Browsers never send it.

import { notifyChange } from "./changes.js";

/**
 * @typedef {"token" | "site" | "view" | "device" | "channel" | "power" | "colour" | "range" | "end" | "trend"
 *   | "log" | "filter" | "search" | "health" | "alarms" | "sort" | "raised" | "threshold" | "sites" | "sitesort"
 *   | "powers" | "layout" | "column" | "order" | "state" | "rules" | "journal" | "events" | "hours"
 *   | "until"} Parameter
 * @typedef {Partial<Record<Parameter, string | string[]>>} Changes Empty values remove a parameter.
 */

/** The time and the threshold that the chart shows for an alarm. */
const NO_ALARM = { raised: "", threshold: "" };
export const VIEWS = ["fleet", "farm", "trend", "alarms", "journal", "rules", "health", "costs"];
/** These views cover all sites unless the URL names one. */
export const SPANNING_VIEWS = ["fleet", "alarms", "journal", "rules"];

/**
 * @param {Parameter} name
 * @returns {string | undefined}
 */
export function getParameter(name) {
  return listParameters(name)[0] || undefined;
}

/**
 * @param {Parameter} name
 * @returns {string[]}
 */
export function listParameters(name) {
  return new URLSearchParams(location.hash.slice(1)).getAll(name);
}

/** @returns {string} One of VIEWS. */
export function getView() {
  return VIEWS.find((view) => view === getParameter("view")) ?? "farm";
}

/**
 * @param {Changes} changes
 * @returns {string}
 */
function createFragment(changes) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  for (const [name, values] of Object.entries(changes)) {
    parameters.delete(name);
    [values].flat().forEach((value) => value && parameters.append(name, value));
  }
  return `#${parameters}`;
}

/**
 * Changes the present entry of the browser's history.
 * @param {Changes} changes
 * @returns {void}
 */
export function setParameters(changes) {
  history.replaceState(null, "", createFragment(changes));
  notifyChange();
}

/** @returns {void} */
export function clearParameters() {
  history.replaceState(null, "", "#");
}

/**
 * Adds an entry to the browser's history, so that Back undoes changes.
 * @param {Changes} changes
 * @returns {void}
 */
export function navigate(changes) {
  if (createFragment(changes) !== createFragment({})) {
    history.pushState(null, "", createFragment(changes));
    notifyChange();
  }
}

/**
 * Shows a turbine or a channel. The time of an alarm does not carry over to it.
 * @param {Changes} changes
 * @returns {void}
 */
export function selectStream(changes) {
  const end = getParameter("raised") ? { end: "" } : {};
  navigate({ view: "", ...NO_ALARM, ...end, ...("device" in changes ? { log: "" } : {}), ...changes });
}

/**
 * Keeps the view, if that can show site.
 * @param {string} site Empty selects all sites.
 * @returns {void}
 */
export function selectSite(site) {
  const isKept = site === "" ? SPANNING_VIEWS.includes(getView()) : getView() !== "fleet";
  const view = isKept ? getParameter("view") : site === "" ? "fleet" : "";
  selectStream({ site, view, device: "", trend: "" });
}

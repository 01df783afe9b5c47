// The URL's fragment holds the selection, so that a view can be bookmarked. Browsers never send it.

/**
 * @typedef {"token" | "site" | "view" | "device" | "channel" | "power" | "colour" | "range" | "end" | "trend"
 *   | "log" | "filter" | "search" | "health" | "alarms"} Parameter
 */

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

/**
 * @param {Parameter} name
 * @param {...string} values Empty ones are left out.
 * @returns {void}
 */
export function setParameter(name, ...values) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.delete(name);
  values.filter(Boolean).forEach((value) => parameters.append(name, value));
  history.replaceState(null, "", `#${parameters}`);
}

/**
 * Selects a turbine, and with it its own announcements.
 * @param {string} device
 * @returns {void}
 */
export function selectDevice(device) {
  setParameter("device", device);
  setParameter("log", "");
}

/**
 * Keeps the value of a control and a parameter equal.
 * @param {HTMLInputElement} input
 * @param {Parameter} name
 * @returns {void}
 */
export function bindInput(input, name) {
  const loadValue = () => (input.value = getParameter(name) ?? "");
  loadValue();
  addEventListener("hashchange", loadValue);
  input.addEventListener("input", () => setParameter(name, input.value));
}

// The URL's fragment holds the selection, so that a view can be bookmarked. Browsers never send it.

/** @typedef {"token" | "site" | "device" | "channel" | "power"} Parameter */

/**
 * @param {Parameter} name
 * @returns {string | undefined}
 */
export function getParameter(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) || undefined;
}

/**
 * @param {Parameter} name
 * @param {string} value Empty removes the parameter.
 * @returns {void}
 */
export function setParameter(name, value) {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (value === "") {
    parameters.delete(name);
  } else {
    parameters.set(name, value);
  }
  history.replaceState(null, "", `#${parameters}`);
}

import { parseDuration } from "../api/wire.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */
/** @import {Session} from "../state/session.js" */

const USER_PREFIX = "user/";
const WARNING_MINUTE_COUNT = 30;

/**
 * Names the user under whom actions are journaled, and warns before the session or the token ends.
 * @param {{session: Session}} props
 * @returns {ComponentChildren}
 */
export function Account({ session }) {
  const { caller = "", expiresIn } = session.sites.reply ?? {};
  const minuteCount = expiresIn ? Math.ceil(parseDuration(expiresIn) / 60_000) : Infinity;
  return [
    caller.startsWith(USER_PREFIX) && h("span", { id: "user", title: caller }, caller.slice(USER_PREFIX.length)),
    minuteCount <= WARNING_MINUTE_COUNT &&
      h("span", { id: "expiry", class: "error", role: "status" }, `Signed out in ${minuteCount} min`),
  ];
}

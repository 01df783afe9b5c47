// The bar below the header. It has one height whatever it says, so that it never moves the page.

import { describeError } from "../api/node_pool.js";
import { formatCount, joinParts } from "../base/format.js";
import { navigate } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {ComponentChildren} from "preact" */
/** @import {AlarmSummary} from "../state/alarm_summary.js" */
/** @import {Session} from "../state/session.js" */

/**
 * @param {Session} session
 * @returns {string} Why the page is not live, or empty. A screen reader repeats each change, so it has no age.
 */
function describeOutage({ sites, siteName, isUnverified, site: { current: site } }) {
  if (isUnverified) {
    return site?.overview.error
      ? `No twin can show its last state (${describeError(site.overview.error)}).`
      : "Unverified: one twin's last state, which can lack what was saved later. All values are stale.";
  }
  if (site?.overview.isExpired) {
    return `All values are stale: no replica serves this site (${describeError(site.overview.error)}). Retrying.`;
  }
  if (site) {
    const isDown = site.linkSilenceMs !== undefined;
    return isDown ? "The link to this site is down: no gateway reports. Turbines keep their readings meanwhile." : "";
  }
  if (sites.reply) {
    return siteName === undefined ? "This token has access to no site." : `This token has no site "${siteName}".`;
  }
  return sites.error ? `Cannot list the sites: ${describeError(sites.error)}.` : "";
}

/**
 * @param {AlarmSummary} summary
 * @returns {ComponentChildren}
 */
function renderCritical({ critical: { reply, isExpired }, lacksRules }) {
  const { alarms = [], totalCount = 0 } = reply ?? {};
  const names = alarms.map(({ rule, stream, unacknowledged }) =>
    joinParts([rule, stream.replaceAll("/*", ""), !unacknowledged && "(acknowledged)"], " "),
  );
  let text = lacksRules ? "This site has no alarm rules" : "No critical alarm is active";
  if (totalCount > 0) {
    const tense = isExpired ? "when last known" : "active";
    const list = joinParts([...names, totalCount > names.length && "…"]);
    text = `${formatCount(totalCount, "critical alarm")} ${tense}: ${list}`;
  } else if (isExpired || !reply) {
    text = "Critical alarms are unknown";
  }
  const level = totalCount === 0 ? "none" : alarms[0].unacknowledged ? "unacknowledged" : "acknowledged";
  const onClick = () => navigate({ view: "alarms", alarms: totalCount > 0 ? "critical active" : "" });
  return h("button", { id: "critical", "data-level": level, "aria-live": "polite", onClick }, h("span", null, text));
}

/**
 * @param {{session: Session}} props
 * @returns {ComponentChildren}
 */
export function StatusBar({ session }) {
  const [summary, outage] = [session.site.current?.alarmSummary, describeOutage(session)];
  const { isUnverified } = session;
  const onClick = () => session.setUnverified(!isUnverified);
  const isOffered = isUnverified || session.site.current?.overview.isExpired;
  return h(
    "div",
    { id: "status-bar" },
    summary && renderCritical(summary),
    h("p", { id: "alarm", role: "alert", title: outage, hidden: outage === "" }, h("span", null, outage)),
    isOffered && h("button", { id: "unverified", onClick }, isUnverified ? "Hide unverified data" : "Show last values"),
  );
}

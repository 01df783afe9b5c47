// The bar below the header. It has one height whatever it says, so that it never moves the page.

import { describeError } from "../api/node_pool.js";
import { formatCount, formatNames, joinParts } from "../base/format.js";
import { countActiveAlarms, describeQualifier } from "../state/alarm_state.js";
import { navigate } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";

/** @import {Alarm} from "#messages" */
/** @import {ComponentChildren} from "preact" */
/** @import {AlarmTotals} from "../state/fleet_totals.js" */
/** @import {Session} from "../state/session.js" */

const MAX_NAMED_COUNT = 3;

/**
 * @param {Session | undefined} session
 * @returns {string} The window's title.
 */
export function getTitle(session) {
  const { criticalCount = 0, unknownSites = [] } = session?.fleet.isLoaded ? session.fleetAlarms : {};
  const counts = [
    criticalCount > 0 && `${criticalCount} critical`,
    unknownSites.length > 0 && `${formatCount(unknownSites.length, "site")} unknown`,
  ];
  return counts.some(Boolean) ? `(${joinParts(counts, ", ")}) twinsync` : "twinsync";
}

/**
 * @param {Session} session
 * @returns {string} Why the page is not live, or empty. A screen reader repeats each change, so it has no age.
 */
function describeOutage({ sites, siteName, isUnverified, spansSites, fleet, fleetAlarms, site: { current: site } }) {
  if (isUnverified) {
    return site?.overview.error
      ? `No twin can show its last state (${describeError(site.overview.error)}).`
      : "Unverified: one twin's last state, which can lack what was saved later. All values are stale.";
  }
  if (site?.outage) {
    return `All values are stale: no replica serves this site (${site.outage.reason}). Retrying.`;
  }
  if (site?.linkSilence?.condition === "reconnecting") {
    return "The twins had no quorum or did not answer, and the gateways have yet to reconnect.";
  }
  if (site) {
    const isDown = site.linkSilence !== undefined;
    return isDown ? "The link to this site is down: no gateway reports. Turbines keep their readings meanwhile." : "";
  }
  if (spansSites) {
    const isDown = fleet.error && fleetAlarms.unknownSites.length === fleetAlarms.siteCount;
    return isDown ? `No site is available (${describeError(fleet.error)}). Retrying.` : "";
  }
  if (sites.reply) {
    return siteName === undefined ? "You have access to no site." : `You have access to no site "${siteName}".`;
  }
  return sites.error ? `Cannot list the sites: ${describeError(sites.error)}.` : "";
}

/**
 * @param {Alarm} alarm It is active or unacknowledged.
 * @returns {string}
 */
function describeAlarm(alarm) {
  const note = describeQualifier(alarm);
  return joinParts([alarm.rule, alarm.stream.replaceAll("/*", ""), note && `(${note})`], " ");
}

/**
 * @param {AlarmTotals} totals
 * @returns {string} The number of the critical alarms, and their states.
 */
function describeCriticalCounts(totals) {
  const { criticalCount, criticalSilencedCount, criticalReturnedCount, lastKnownCriticalCount } = totals;
  const activeCount = countActiveAlarms(totals).criticalCount;
  if (lastKnownCriticalCount === criticalCount) {
    return `${formatCount(criticalCount, "critical alarm")} when last known`;
  }
  const returned = activeCount > 0 ? criticalReturnedCount : formatCount(criticalReturnedCount, "critical alarm");
  const share = criticalSilencedCount === activeCount ? " and" : `, ${criticalSilencedCount} of them`;
  const silenced = criticalSilencedCount > 0 ? `${share} silenced` : "";
  const parts = [
    activeCount > 0 && `${formatCount(activeCount, "critical alarm")} active${silenced}`,
    criticalReturnedCount > 0 && `${returned} returned unacknowledged`,
    lastKnownCriticalCount > 0 && `${lastKnownCriticalCount} of them when last known`,
  ];
  return joinParts(parts, ", ");
}

/**
 * @param {AlarmTotals} totals
 * @returns {string} What is unknown comes first, because the end of the text can be cut off.
 */
function describeCritical(totals) {
  const { criticalCount: count, unknownSites, unruledCount, siteCount } = totals;
  const isPartlyUnknown = unknownSites.length > 0 && unknownSites.length < siteCount;
  const unknown = isPartlyUnknown ? `Alarms are unknown at ${formatNames(unknownSites, MAX_NAMED_COUNT)}. ` : "";
  if (count > 0) {
    const names = totals.critical.slice(0, MAX_NAMED_COUNT).map(describeAlarm);
    return `${unknown}${describeCriticalCounts(totals)}: ${joinParts([...names, count > names.length && "…"])}`;
  }
  if (unknownSites.length > 0) {
    return isPartlyUnknown ? `${unknown}No other site has an active critical alarm` : "Critical alarms are unknown";
  }
  if (unruledCount === siteCount) {
    return siteCount === 1 ? "This site has no alarm rules" : "No site has alarm rules";
  }
  const unruled = unruledCount > 0 && `${formatCount(unruledCount, "site")} without alarm rules`;
  return joinParts(["No critical alarm is active", unruled]);
}

/**
 * @param {Session} session
 * @returns {ComponentChildren}
 */
function renderCritical({ fleetAlarms: totals, fleet }) {
  let level = totals.unknownSites.length > 0 && fleet.isLoaded ? "unknown" : "none";
  let alarms = "";
  if (totals.criticalCount > 0) {
    level = totals.criticalUnacknowledgedCount > 0 ? "unacknowledged" : "acknowledged";
    alarms = totals.criticalReturnedCount > 0 ? "critical" : "critical active";
  }
  const onClick = () => navigate({ view: "alarms", site: "", alarms });
  const text = h("span", null, describeCritical(totals));
  return h("button", { id: "critical", "data-level": level, "aria-live": "polite", onClick }, text);
}

/**
 * @param {{session: Session}} props
 * @returns {ComponentChildren}
 */
export function StatusBar({ session }) {
  const [outage, { isUnverified, annunciator }] = [describeOutage(session), session];
  const onClick = () => session.setUnverified(!isUnverified);
  const isOffered = isUnverified || session.site.current?.outage;
  const soundProps = {
    id: "sound",
    title: "Repeats a tone while a critical alarm is unacknowledged",
    "data-sound": annunciator.state,
    onClick: () => annunciator.toggle(),
  };
  return h(
    "div",
    { id: "status-bar" },
    session.fleetAlarms.siteCount > 0 && renderCritical(session),
    h("p", { id: "alarm", role: "alert", title: outage, hidden: outage === "" }, h("span", null, outage)),
    isOffered && h("button", { id: "unverified", onClick }, isUnverified ? "Hide unverified data" : "Show last values"),
    h("button", soundProps, `Sound ${annunciator.state}`),
  );
}

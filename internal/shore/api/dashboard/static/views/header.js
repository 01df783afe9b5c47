import { formatAge, formatTime, joinParts } from "../base/format.js";
import { SPANNING_VIEWS, VIEWS, getView, navigate, selectSite } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { Account } from "./account.js";
import { Badge, Select } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {Session} from "../state/session.js" */
/** @import {Badge as BadgeState} from "../state/values.js" */

/** @returns {ComponentChildren} */
export function Logo() {
  return h("h1", null, h("img", { src: "static/icon.svg", alt: "" }), h("span", null, "twinsync"));
}

/**
 * @param {Session} session
 * @returns {BadgeState}
 */
function getConnectionBadge(session) {
  const { sites, pool, isUnverified, spansSites, fleet, fleetAlarms, missingTwins } = session;
  const site = session.site.current;
  const missing = missingTwins.length > 0 && `${missingTwins.join(", ")} missing`;
  if (spansSites && fleet.isLoaded) {
    const { unknownSites, siteCount } = fleetAlarms;
    const label = joinParts([missing, `${siteCount - unknownSites.length} of ${siteCount} sites available`]);
    return { state: unknownSites.length > 0 ? "stale" : missing ? "fault" : "fresh", label };
  }
  if (isUnverified) {
    const node = site?.overview.reply && site.replicas.getNodeName(site.pool.currentUrl);
    return { state: "stale", label: joinParts(["Unverified", node], " from ") };
  }
  if (site?.outage) {
    const { ageMs } = site.outage;
    return { state: "stale", label: Number.isFinite(ageMs) ? `No data for ${formatAge(ageMs)}` : "No data" };
  }
  if (site?.linkSilence) {
    return { state: "stale", label: site.linkSilence.label };
  }
  if (site?.overview.reply) {
    const source = joinParts(["Live", site.replicas.getNodeName(pool.currentUrl)], " from ");
    return { state: missing ? "fault" : "fresh", label: joinParts([source, missing]) };
  }
  return { state: "stale", label: sites.reply && !site && !spansSites ? "No site" : "Connecting" };
}

/**
 * @param {Session} session
 * @returns {ComponentChildren}
 */
function renderTabs({ site: { current: site }, shownAlarms, fleet, hasSeveralSites, siteName, defaultName }) {
  const isUnknown = fleet.isLoaded && shownAlarms.unknownSites.length > 0;
  const knownCount = shownAlarms.unknownSites.length < shownAlarms.siteCount && shownAlarms.unacknowledgedCount;
  const unacknowledgedCount = joinParts([knownCount, isUnknown && "?"], "");
  /** @type {(view: string) => void} A view keeps the site that is shown, if it can. */
  const selectView = (view) => {
    const name = view === "fleet" ? "" : (siteName ?? (SPANNING_VIEWS.includes(view) ? "" : defaultName));
    navigate(hasSeveralSites ? { view, site: name } : { view });
  };
  /** @type {Record<string, [id: string, title: string, count: string | number | undefined]>} */
  const counters = {
    alarms: ["unacknowledged-count", "Unacknowledged alarms", unacknowledgedCount],
    health: ["problem-count", "Problems of the site", site && (site.health.problemCount ?? "?")],
  };
  const buttons = VIEWS.filter((view) => view !== "fleet" || hasSeveralSites).map((view) => {
    const [id, title, count] = counters[view] ?? [];
    return h(
      "button",
      { value: view, "aria-pressed": view === getView(), onClick: () => selectView(view) },
      view[0].toUpperCase() + view.slice(1),
      id && h("span", { id, title, class: "counter" }, count || ""),
    );
  });
  return h("nav", { id: "views", class: "segments", "aria-label": "View" }, buttons);
}

/**
 * @param {{session: Session, onSignOut: () => void}} props
 * @returns {ComponentChildren}
 */
export function Header({ session, onSignOut }) {
  const [date, time] = formatTime(session.nowMs).split(" ");
  const clock = [h("span", { class: "date" }, `${date} `), `${time} UTC`];
  const connection = getConnectionBadge(session);
  const names = session.sites.reply?.sites.map(({ name }) => name) ?? [];
  return h(
    "header",
    null,
    h(Logo, null),
    h(Select, {
      id: "site",
      label: "Site",
      values: session.hasSeveralSites ? ["", ...names] : names,
      selected: session.siteName ?? "",
      emptyLabel: "All sites",
      onSelect: selectSite,
    }),
    renderTabs(session),
    h(Badge, { id: "connection", title: connection.label, ...connection }),
    h("span", { id: "clock", title: "Cluster time" }, session.isTimeKnown && session.nowMs > 0 && clock),
    h(Account, { session }),
    h("button", { id: "sign-out", class: "link", onClick: onSignOut }, "Sign out"),
  );
}

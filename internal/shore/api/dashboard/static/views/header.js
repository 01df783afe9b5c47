import { formatAge, formatTime, joinParts } from "../base/format.js";
import { VIEWS, getView, navigate, selectSite } from "../state/route.js";
import { h } from "../third_party/preact/preact.mjs";
import { Account } from "./account.js";
import { Badge, Select } from "./controls.js";

/** @import {ComponentChildren} from "preact" */
/** @import {Session} from "../state/session.js" */
/** @import {SiteState} from "../state/site.js" */
/** @import {Badge as BadgeState} from "../state/values.js" */

/** @returns {ComponentChildren} */
export function Logo() {
  return h("h1", null, h("img", { src: "static/icon.svg", alt: "" }), h("span", null, "twinsync"));
}

/**
 * @param {Session} session
 * @returns {BadgeState}
 */
function getConnectionBadge({ sites, pool, isUnverified, site: { current: site } }) {
  if (isUnverified) {
    const node = site?.overview.reply && site.replicas.getNodeName(site.pool.currentUrl);
    return { state: "stale", label: joinParts(["Unverified", node], " from ") };
  }
  if (site?.overview.isExpired) {
    return { state: "stale", label: `No data for ${formatAge(site.overview.elapsedMs)}` };
  }
  if (site?.linkSilenceMs !== undefined) {
    return { state: "stale", label: `Link down for ${formatAge(site.linkSilenceMs)}` };
  }
  if (site?.overview.reply) {
    return { state: "fresh", label: joinParts(["Live", site.replicas.getNodeName(pool.currentUrl)], " from ") };
  }
  return { state: "stale", label: sites.reply && !site ? "No site" : "Connecting" };
}

/**
 * @param {SiteState | undefined} site
 * @returns {ComponentChildren}
 */
function renderTabs(site) {
  const alarms = site?.alarmSummary.critical;
  const unacknowledgedCount = alarms?.isExpired ? "?" : alarms?.reply?.unacknowledgedCount;
  /** @type {Record<string, [id: string, title: string, count: string | number | undefined]>} */
  const counters = {
    alarms: ["unacknowledged-count", "Unacknowledged alarms", unacknowledgedCount],
    health: ["problem-count", "Devices and gateways with problems", site && (site.health.problemCount ?? "?")],
  };
  const buttons = VIEWS.map((view) => {
    const [id, title, count] = counters[view] ?? [];
    return h(
      "button",
      { value: view, "aria-pressed": view === getView(), onClick: () => navigate({ view }) },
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
  const site = session.site.current;
  const names = session.sites.reply?.sites.map(({ name }) => name) ?? [];
  return h(
    "header",
    null,
    h(Logo, null),
    h(Select, { id: "site", label: "Site", values: names, selected: site?.name ?? "", onSelect: selectSite }),
    renderTabs(site),
    h(Badge, { id: "connection", ...getConnectionBadge(session) }),
    h("span", { id: "clock", title: "Cluster time" }, site?.status && `${formatTime(site.range.nowMs)} UTC`),
    h(Account, { session }),
    h("button", { id: "sign-out", class: "link", onClick: onSignOut }, "Sign out"),
  );
}

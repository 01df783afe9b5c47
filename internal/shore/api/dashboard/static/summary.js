// The cards for farm power, the link and backfill.

import { describeError, hasCode } from "./api.js";
import { getElement, getTypedElement, setAttribute, setBadge, setText } from "./dom.js";
import { formatAge, formatCount, formatInterval, formatTime } from "./format.js";
import { describeEnum, parseDuration } from "./messages.js";

/** @import {Aggregate, GatewayTotals, SiteStatus, Value} from "./messages.js" */
/** @import {Poller} from "./poller.js" */
/** @import {ReplicaMonitor} from "./replicas.js" */

/** A gateway reports every second, unless the link is down. */
const GATEWAY_REPORT_LIFETIME_MS = 4000;

/**
 * @param {Value[]} values One turbine's.
 * @returns {string | undefined} The channel that "Farm power" sums unless the user chooses one.
 */
export function findPowerChannel(values) {
  const match =
    values.find(({ stream }) => stream.endsWith("/active_power")) ?? values.find(({ unit }) => /^[kM]?W$/.test(unit));
  return match?.stream.split("/")[2];
}

/**
 * @param {Poller<Aggregate> | undefined} power Undefined if there is no power channel.
 * @returns {void}
 */
export function renderPower(power) {
  const { reply, error, elapsedMs = 0, isExpired } = power ?? {};
  const badge = getElement("power-state");
  if (!reply?.sum) {
    setText(getElement("power"), "—");
    setText(getElement("power-bound"), "");
    const problem = error && !hasCode(error, "unavailable") ? describeError(error) : "No value";
    setBadge(badge, "stale", power && !hasCode(error, "not_found") ? problem : "Choose a channel");
    return;
  }
  const [unit, shift] = reply.unit === "kW" ? ["MW", -3] : [reply.unit, 0];
  const { value, bound } = formatInterval(Number(reply.sum.value), Number(reply.sum.bound), shift);
  setText(getElement("power"), value);
  setText(getElement("power-bound"), `± ${bound} ${unit}`);
  const age = `oldest ${formatAge(parseDuration(reply.maxAge ?? "0s") + elapsedMs)}`;
  const members = `${reply.memberCount} of ${reply.memberCount + reply.badMembers.length}`;
  setAttribute(badge, "title", `The sum of ${members} turbines, ${age}`);
  if (isExpired || elapsedMs >= parseDuration(reply.freshFor ?? "0s")) {
    setBadge(badge, "stale", reply.badMembers.length > 0 ? `Stale · ${members}, ${age}` : `Stale · ${age}`);
  } else if (reply.badMembers.length > 0) {
    setBadge(badge, "fault", `${members}, ${age}`);
  } else if (reply.decimated) {
    setBadge(badge, "decimated", `Decimated · ${members}, ${age}`);
  } else if (reply.widenedCount > 0) {
    setBadge(badge, "widened", `${reply.widenedCount} widened · ${members}, ${age}`);
  } else {
    setBadge(badge, "fresh", `${members}, ${age}`);
  }
}

/**
 * @param {ReturnType<ReplicaMonitor["getNewestStatus"]>} newest
 * @returns {number | undefined} How long no gateway has reported, if a current status shows the link to be down.
 */
export function getLinkSilenceMs(newest) {
  const agesMs = newest?.status.gateways.map(({ age }) => parseDuration(age)) ?? [];
  const silenceMs = Math.min(...agesMs) + (newest?.elapsedMs ?? 0);
  return agesMs.length > 0 && !newest?.isExpired && silenceMs > GATEWAY_REPORT_LIFETIME_MS ? silenceMs : undefined;
}

/** Shows the totals of the gateways' reports. */
export class LinkView {
  /** The largest backlog since it was last empty or covered other turbines, against which progress is measured. */
  #peak = { pendingCount: 0, deviceCount: 0, timeMs: 0 };

  /**
   * @param {ReturnType<ReplicaMonitor["getNewestStatus"]>} newest
   * @param {number} turbineCount With the planned turbines that have never connected.
   * @returns {void}
   */
  render(newest, turbineCount) {
    const totals = newest?.status.gatewayTotals;
    const badges = [getElement("link-state"), getElement("backfill-state")];
    this.#renderUse(Number(totals?.sendKbps ?? 0), Number(totals?.capacityKbps ?? 0));
    if (!newest || !totals) {
      setText(getElement("backfill"), "—");
      getTypedElement("backfill-progress", HTMLProgressElement).value = 0;
      return badges.forEach((badge) => setBadge(badge, "stale", "No turbine reports"));
    }
    const { status, elapsedMs, isExpired, clusterTimeMs } = newest;
    const ageMs = parseDuration(totals.age) + elapsedMs;
    this.#renderLanes(status, totals);
    this.#renderBackfill(totals, Math.max(status.deviceCount, turbineCount), clusterTimeMs - ageMs);
    if (isExpired || ageMs > GATEWAY_REPORT_LIFETIME_MS) {
      badges.forEach((badge) => setBadge(badge, "stale", `Stale · ${formatAge(ageMs)} old`));
    }
  }

  /**
   * @param {number} sendKbps
   * @param {number} capacityKbps
   * @returns {void}
   */
  #renderUse(sendKbps, capacityKbps) {
    setText(getElement("link-rate"), capacityKbps > 0 ? String(sendKbps) : "—");
    setText(getElement("link-capacity"), capacityKbps > 0 ? `of ${capacityKbps} kbps` : "");
    getTypedElement("link-use", HTMLProgressElement).value = capacityKbps > 0 ? sendKbps / capacityKbps : 0;
  }

  /**
   * @param {SiteStatus} status
   * @param {GatewayTotals} totals
   * @returns {void}
   */
  #renderLanes({ lanes }, { liveKbps }) {
    /** @type {(field: "decimated" | "shed") => string[]} */
    const listLanes = (field) =>
      lanes.filter((counts) => counts[field] > 0).map((counts) => `${counts[field]} ${describeEnum(counts.priority)}`);
    const [shedLanes, decimatedLanes] = [listLanes("shed"), listLanes("decimated")];
    if (shedLanes.length > 0) {
      setBadge(getElement("link-state"), "partial", `Shed lanes: ${shedLanes.join(", ")}`);
    } else if (decimatedLanes.length > 0) {
      setBadge(getElement("link-state"), "decimated", `Decimated lanes: ${decimatedLanes.join(", ")}`);
    } else {
      setBadge(getElement("link-state"), "fresh", `${liveKbps} kbps live data`);
    }
  }

  /**
   * @param {GatewayTotals} totals
   * @param {number} siteDeviceCount
   * @param {number} timeMs The cluster time of totals.
   * @returns {void}
   */
  #renderBackfill(totals, siteDeviceCount, timeMs) {
    const [pendingCount, lostCount] = [Number(totals.backfillPending), Number(totals.spoolLost)];
    const deviceCount = Number(totals.deviceCount);
    if (pendingCount === 0 || pendingCount > this.#peak.pendingCount || deviceCount !== this.#peak.deviceCount) {
      this.#peak = { pendingCount, deviceCount, timeMs };
    }
    const missingCount = siteDeviceCount - deviceCount;
    const progress = pendingCount > 0 ? 1 - pendingCount / this.#peak.pendingCount : Number(missingCount <= 0);
    const badge = getElement("backfill-state");
    setText(getElement("backfill"), pendingCount.toLocaleString("en"));
    getTypedElement("backfill-progress", HTMLProgressElement).value = progress;
    const problems = [
      lostCount > 0 && `${formatCount(lostCount, "row")} lost from spools`,
      missingCount > 0 && `Unknown for ${formatCount(missingCount, "turbine")}`,
    ].filter(Boolean);
    if (problems.length > 0) {
      setBadge(badge, lostCount > 0 ? "fault" : "partial", problems.join(" · "));
    } else if (pendingCount === 0) {
      setBadge(badge, "fresh", "Complete");
    } else {
      const change = `Down ${Math.floor(progress * 100)}% since ${formatTime(this.#peak.timeMs).slice(-8)}`;
      setBadge(badge, "widened", progress > 0 ? change : "Waiting to be sent");
    }
  }
}

// The cards for farm power, the link and backfill.

import { describeError, hasCode } from "./api.js";
import { getElement, getTypedElement, setAttribute, setBadge, setText } from "./dom.js";
import { formatAge, formatCount, formatInterval } from "./format.js";
import { describeEnum, parseDuration } from "./messages.js";

/** @import {Aggregate, Gateway, Value} from "./messages.js" */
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

/** Shows the gateways' reports. */
export class LinkView {
  /** The largest backlog since it was last empty, against which progress is measured. */
  #peakPendingCount = 0;

  /**
   * @param {ReturnType<ReplicaMonitor["getNewestStatus"]>} newest
   * @returns {void}
   */
  render(newest) {
    if (!newest || newest.status.gateways.length === 0) {
      this.#renderUse(0, 0);
      setText(getElement("backfill"), "—");
      setBadge(getElement("link-state"), "stale", "No report");
      setBadge(getElement("backfill-state"), "stale", "No report");
      return;
    }
    const { status, elapsedMs, isExpired } = newest;
    const newestAgeMs = Math.min(...status.gateways.map(({ age }) => parseDuration(age)));
    // A gateway that has stopped keeps its last report, and a standby gateway has no devices.
    const reporting = status.gateways.filter(
      ({ age }) => parseDuration(age) < newestAgeMs + GATEWAY_REPORT_LIFETIME_MS,
    );
    const gateways = reporting.filter(({ deviceCount }) => deviceCount !== "0");
    /** @type {(field: "decimated" | "shed") => string[]} */
    const listLanes = (field) =>
      status.lanes.filter((lanes) => lanes[field] > 0).map((lanes) => `${lanes[field]} ${describeEnum(lanes.priority)}`);
    const [shedLanes, decimatedLanes] = [listLanes("shed"), listLanes("decimated")];
    this.#renderUse(sumField(gateways, "sendKbps"), sumField(gateways, "capacityKbps"));
    if (shedLanes.length > 0) {
      setBadge(getElement("link-state"), "partial", `Shed lanes: ${shedLanes.join(", ")}`);
    } else if (decimatedLanes.length > 0) {
      setBadge(getElement("link-state"), "decimated", `Decimated lanes: ${decimatedLanes.join(", ")}`);
    } else {
      setBadge(getElement("link-state"), "fresh", `${sumField(gateways, "liveKbps")} kbps live data`);
    }
    this.#renderBackfill(sumField(gateways, "backfillPending"), sumField(gateways, "spoolLost"));
    if (isExpired || newestAgeMs + elapsedMs > GATEWAY_REPORT_LIFETIME_MS) {
      for (const id of ["link-state", "backfill-state"]) {
        setBadge(getElement(id), "stale", `Stale · ${formatAge(newestAgeMs + elapsedMs)} old`);
      }
    }
  }

  /**
   * @param {number} sendKbps
   * @param {number} capacityKbps The sum of the shares that the gateways estimate for themselves.
   * @returns {void}
   */
  #renderUse(sendKbps, capacityKbps) {
    setText(getElement("link-rate"), capacityKbps > 0 ? String(sendKbps) : "—");
    setText(getElement("link-capacity"), capacityKbps > 0 ? `of ${capacityKbps} kbps` : "");
    getTypedElement("link-use", HTMLProgressElement).value = capacityKbps > 0 ? sendKbps / capacityKbps : 0;
  }

  /**
   * @param {number} pendingCount
   * @param {number} lostCount
   * @returns {void}
   */
  #renderBackfill(pendingCount, lostCount) {
    this.#peakPendingCount = pendingCount > 0 ? Math.max(this.#peakPendingCount, pendingCount) : 0;
    const progress = pendingCount > 0 ? 1 - pendingCount / this.#peakPendingCount : 1;
    const badge = getElement("backfill-state");
    setText(getElement("backfill"), pendingCount.toLocaleString("en"));
    getTypedElement("backfill-progress", HTMLProgressElement).value = progress;
    if (lostCount > 0) {
      setBadge(badge, "fault", `${formatCount(lostCount, "row")} lost from spools`);
    } else {
      setBadge(
        badge,
        pendingCount > 0 ? "widened" : "fresh",
        pendingCount > 0 ? `${Math.floor(progress * 100)}% of peak sent` : "Complete",
      );
    }
  }
}

/**
 * @param {Gateway[]} gateways
 * @param {"sendKbps" | "capacityKbps" | "liveKbps" | "backfillPending" | "spoolLost"} field
 * @returns {number}
 */
function sumField(gateways, field) {
  return gateways.reduce((sum, gateway) => sum + Number(gateway[field]), 0);
}

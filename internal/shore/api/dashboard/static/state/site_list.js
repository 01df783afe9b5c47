import { SEVERITIES } from "../api/wire.js";
import { filterItems, listLabelTags, parseSearch } from "../base/search.js";
import { getActiveSeverity, getCurrentTotals } from "./fleet.js";
import { getParameter } from "./route.js";
import { isLinkSilent } from "./site_condition.js";
import { getSorting, sortItems } from "./sorting.js";
import { StableOrder } from "./stable_order.js";

/** @import {SiteRow} from "./fleet.js" */
/** @import {SiteCondition} from "./site_condition.js" */

/** @type {SiteCondition[]} The worst first. */
const CONDITIONS = [
  "unavailable",
  "reconnecting",
  "link down",
  "stale",
  "partly stale",
  "no turbines",
  "degraded",
  "fresh",
];

/** @type {(row: SiteRow) => number} */
const getSeverityRank = (row) => SEVERITIES.length - 1 - SEVERITIES.indexOf(getActiveSeverity(row));

/**
 * @param {SiteRow} row
 * @returns {number} A site whose alarms cannot be known follows only those with a critical one.
 */
function getUrgencyRank(row) {
  const isBlind = row.state === "stale" || isLinkSilent(row);
  const rank = getActiveSeverity(row) === "critical" ? 0 : isBlind ? 1 : 1 + getSeverityRank(row);
  return (rank * 2 + Number(!row.last?.alarmCounts?.unacknowledgedCount)) * 10 + CONDITIONS.indexOf(row.condition);
}

/** @type {Record<string, (row: SiteRow) => number | string | undefined>} The keys by which each column ascends. */
const SORT_KEYS = {
  alarm: getUrgencyRank,
  name: ({ name }) => name,
  data: ({ condition }) => CONDITIONS.indexOf(condition),
  power: ({ current }) => current?.power?.watts && -current.power.watts.value,
  link: (row) => {
    const totals = getCurrentTotals(row);
    return totals && -totals.sendKbps / Number(totals.capacityKbps);
  },
  unacknowledged: ({ last }) => -(last?.alarmCounts?.unacknowledgedCount ?? 0),
};

/** @returns {import("./sorting.js").Sorting} */
export const getSiteSorting = () => getSorting("sitesort", Object.keys(SORT_KEYS));

/** The sites that the Fleet view's filter selects, in its order. */
export class SiteList {
  order = new StableOrder();
  /** @type {SiteRow[]} By name. */
  matches = [];
  #selection = "";

  /**
   * @param {SiteRow[]} rows
   * @returns {void}
   */
  update(rows) {
    const [text, sorting] = [getParameter("sites"), getSiteSorting()];
    const labelTags = rows.flatMap(({ labels }) => listLabelTags(labels));
    this.matches = filterItems(rows, parseSearch(text, [...CONDITIONS, ...SEVERITIES, ...labelTags]), (row) => ({
      text: row.name,
      tags: [row.condition, getActiveSeverity(row), ...listLabelTags(row.labels)],
    }));
    if (this.#selection !== JSON.stringify([text, sorting])) {
      this.#selection = JSON.stringify([text, sorting]);
      this.order.reset();
    }
    this.order.update(sortItems(this.matches, SORT_KEYS[sorting.column], sorting).map(({ name }) => name));
  }
}

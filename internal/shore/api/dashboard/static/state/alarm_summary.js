import { ALARM_INTERVAL_MS } from "./alarm_list.js";
import { Poller, ResourceSlot } from "./poller.js";

/** @import {NodePool} from "../api/node_pool.js" */

const MAX_NAMED_COUNT = 3;
const RULES_INTERVAL_MS = 10_000;

/** What every view shows of a site's alarms: the active critical ones that nobody has silenced, and the counts. */
export class AlarmSummary {
  /** @type {ResourceSlot<Poller<number>>} */
  #ruleCount = new ResourceSlot();
  #pool;
  #site;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    this.#site = site;
    const listCritical = () =>
      pool.call("ListAlarms", {
        streams: [`${site}/*/*`],
        severities: ["SEVERITY_CRITICAL"],
        states: ["ALARM_STATE_UNACKNOWLEDGED", "ALARM_STATE_ACKNOWLEDGED", "ALARM_STATE_UNDETERMINED"],
        active: true,
        limit: MAX_NAMED_COUNT,
      });
    this.critical = new Poller(listCritical, ALARM_INTERVAL_MS);
  }

  /** @returns {boolean} Whether the site is known to have no rule, so that an empty list proves nothing. */
  get lacksRules() {
    return this.#ruleCount.current?.reply === 0;
  }

  /** @returns {void} */
  update() {
    const countRules = async () => (await this.#pool.call("ListAlarmRules", { site: this.#site })).rules.length;
    const isEmpty = this.critical.reply?.unfilteredCount === 0;
    this.#ruleCount.select(isEmpty ? this.#site : undefined, () => new Poller(countRules, RULES_INTERVAL_MS));
  }

  /** @returns {void} */
  stop() {
    this.critical.stop();
    this.#ruleCount.stop();
  }
}

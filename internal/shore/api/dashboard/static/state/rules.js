import { SEVERITIES, describeEnum } from "../api/wire.js";
import { filterItems, parseSearch } from "../base/search.js";
import { Poller } from "./poller.js";
import { getParameter } from "./route.js";
import { StableOrder } from "./stable_order.js";

/** @import {AlarmRule, ListAlarmRulesResponse} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */

const RULES_INTERVAL_MS = 10_000;
const SOURCES = ["plan", "api"];

/** The alarm rules that match a search. */
export class RuleList {
  order = new StableOrder();
  /** @type {Map<string, AlarmRule>} */
  ruleByKey = new Map();
  /** @type {{reply?: ListAlarmRulesResponse, search?: string}} What ruleByKey was made of. */
  #inputs = {};

  /**
   * @param {NodePool} pool
   * @param {string} site A name, or * for all sites.
   */
  constructor(pool, site) {
    this.poller = new Poller(() => pool.call("ListAlarmRules", { site }, true), RULES_INTERVAL_MS);
  }

  /** @returns {void} */
  stop() {
    this.poller.stop();
  }

  /** @returns {void} */
  update() {
    const [{ reply }, search] = [this.poller, getParameter("rules")];
    if (search !== this.#inputs.search) {
      this.order.reset();
    }
    if (search !== this.#inputs.search || reply !== this.#inputs.reply) {
      this.#inputs = { reply, search };
      const matches = filterItems(reply?.rules ?? [], parseSearch(search, [...SEVERITIES, ...SOURCES]), (rule) => ({
        text: [rule.site, rule.name, rule.condition, rule.message].join(" "),
        tags: [describeEnum(rule.severity), rule.planned ? "plan" : "api"],
      }));
      this.ruleByKey = new Map(matches.map((rule) => [`${rule.site}/${rule.name}`, rule]));
    }
    this.order.update([...this.ruleByKey.keys()]);
  }
}

import { splitStream } from "../api/wire.js";
import { ActionDraft, DURATION_UNITS_MS, MAX_DURATION_MS } from "./action_draft.js";
import { AlarmList } from "./alarm_list.js";
import { Journal } from "./journal.js";
import { ResourceSlot } from "./poller.js";
import { getParameter, getView } from "./route.js";
import { RuleList } from "./rules.js";

/** @import {Site} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/** @import {Action, AlarmCommands} from "./alarm_commands.js" */

const SHIFT_HOURS = 8;

/** The alarms, the rules and the journal of one site or of all, and what the operator has prepared for them. */
export class AlarmScope {
  /** @type {ResourceSlot<AlarmList>} */
  list = new ResourceSlot();
  /** @type {ResourceSlot<Journal>} */
  journal = new ResourceSlot();
  /** @type {ResourceSlot<RuleList>} */
  rules = new ResourceSlot();
  /** @type {ActionDraft | undefined} */
  draft;
  /** The comment for the next command. It ends with the scope, and so with the sign-in. */
  comment = "";
  /** @type {Set<string>} Those of its sites at which the user may give commands. */
  operableSites = new Set();

  /**
   * @param {NodePool} pool
   * @param {string} site A name, or * for all sites.
   */
  constructor(pool, site) {
    this.pool = pool;
    this.site = site;
  }

  /** @returns {void} */
  stop() {
    [this.list, this.journal, this.rules].forEach((resource) => resource.stop());
  }

  /**
   * @param {number} nowMs Cluster time, or 0 if it is unknown.
   * @param {Site[]} sites
   * @returns {void}
   */
  update(nowMs, sites) {
    const [{ pool, site }, view] = [this, getView()];
    const operable = sites.filter(({ name, role }) => role !== "read" && [name, "*"].includes(site));
    this.operableSites = new Set(operable.map(({ name }) => name));
    const search = view === "alarms" ? (getParameter("alarms") ?? "") : "";
    const key = ["alarms", "fleet", "farm"].includes(view) ? `${view} ${search}` : undefined;
    this.list.select(key, () => new AlarmList(pool, site, search))?.update(view === "alarms");
    this.journal
      .select(view === "journal" && nowMs > 0 ? site : undefined, () => new Journal(pool, site))
      ?.update(nowMs);
    this.rules.select(view === "rules" ? site : undefined, () => new RuleList(pool, site))?.update();
  }

  /**
   * @param {{stream: string}} alarm
   * @returns {boolean}
   */
  canOperate({ stream }) {
    return this.operableSites.has(splitStream(stream).site);
  }

  /**
   * Prepares action for the selected alarms or, without a selection, for all that match the filter.
   * @param {Action} action
   * @param {AlarmList} list
   * @returns {void}
   */
  draftForAlarms(action, list) {
    this.draft = new ActionDraft(action, this.comment);
    if (list.selection.size > 0) {
      this.draft.setAlarms([...list.selection.values()], true);
    } else {
      const matches = list.listAllMatches(action === "ACKNOWLEDGE" ? { unacknowledged: true } : {});
      void this.draft.loadAlarms(matches, (alarm) => this.canOperate(alarm));
    }
  }

  /**
   * @param {Action} action
   * @param {string} device A turbine of the scope's site.
   * @param {number} remainingMs The time for which it is already out of service. A command replaces that.
   * @returns {void}
   */
  draftForTurbine(action, device, remainingMs) {
    const { hours } = DURATION_UNITS_MS;
    const amount = String(Math.min(Math.ceil(remainingMs / hours) + SHIFT_HOURS, MAX_DURATION_MS / hours));
    this.draft = Object.assign(new ActionDraft(action, ""), { turbine: { site: this.site, device }, amount });
  }

  /**
   * @param {AlarmCommands} commands
   * @returns {void}
   */
  sendDraft(commands) {
    const { draft, pool } = this;
    if (!draft?.isSendable) {
      return;
    }
    this.draft = undefined;
    if (draft.turbine) {
      void commands.sendForTurbine(pool, draft, draft.turbine);
    } else {
      void commands.sendForAlarms(pool, draft, draft.listIncludedAlarms());
      this.list.current?.selection.clear();
      this.comment = "";
    }
  }
}

import { describeError } from "./api.js";
import { KeyedChildren, createElement, filterItems, getElement, getTypedElement, setBadge, setText } from "./dom.js";
import { formatAge, formatMatchCount, formatReading, formatSampleTime, formatTime } from "./format.js";
import { describeEnum } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, selectDevice, setParameter } from "./route.js";

/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/**
 * @typedef {object} Alarm
 * @property {string} rule
 * @property {string} stream
 * @property {string} severity
 * @property {string} condition
 * @property {string} message
 * @property {string} state
 * @property {boolean} active
 * @property {boolean} unacknowledged
 * @property {string} cause
 * @property {string} [shelvedUntil]
 * @property {string} raiseSequence
 * @property {string} [raiseTime]
 * @property {boolean} late
 * @property {number} [value]
 * @property {number} bound
 * @property {string} unit
 */

const ALARM_INTERVAL_MS = 500;
const MAX_ROW_COUNT = 500;
const SHELVING_DURATION = "3600s";
/** @type {Record<string, State>} */
const BADGE_STATES = {
  unacknowledged: "stale",
  acknowledged: "partial",
  returned: "widened",
  undetermined: "fault",
  shelved: "fresh",
  suppressed: "fresh",
};

/**
 * @param {Alarm} alarm
 * @returns {string} The state, and what it alone does not say.
 */
function describeState({ state, active, unacknowledged, cause, shelvedUntil, late }) {
  const name = describeEnum(state);
  const hidesFlags = ["undetermined", "shelved", "suppressed"].includes(name);
  const parts = [
    shelvedUntil && name === "shelved" ? `shelved until ${formatTime(Date.parse(shelvedUntil))}` : name,
    cause !== "CAUSE_UNSPECIFIED" && describeEnum(cause),
    hidesFlags && active && "active",
    hidesFlags && unacknowledged && "unacknowledged",
    late && (active || unacknowledged) && "late",
  ];
  return parts.filter(Boolean).join(" · ");
}

/**
 * @param {Alarm} alarm
 * @returns {[label: string, action: string]} The command of the row's second button.
 */
function getSilencingCommand({ state }) {
  if (state === "ALARM_STATE_SUPPRESSED") {
    return ["Unsuppress", "UNSUPPRESS"];
  }
  return state === "ALARM_STATE_SHELVED" ? ["Unshelve", "UNSHELVE"] : ["Shelve 1 h", "SHELVE"];
}

/** @returns {HTMLTableRowElement} */
function createRow() {
  return createElement(
    "tr",
    "",
    createElement("td", "", createElement("span", "badge")),
    createElement("td", "", createElement("button", "link")),
    ...["", "", "", "number", "problems"].map((className) => createElement("td", className)),
    createElement("td", "", createElement("button", "acknowledge", "Acknowledge"), " ", createElement("button")),
  );
}

/** Shows the alarms that are not normal, the most urgent first, and sends the operator's commands. */
export class AlarmList {
  #rows = new KeyedChildren(getElement("alarm-rows"), createRow);
  #commandProblem = "";
  #pool;

  /**
   * @param {NodePool} pool
   * @param {string} site
   */
  constructor(pool, site) {
    this.#pool = pool;
    const request = { streams: [`${site}/*/*`], limit: MAX_ROW_COUNT };
    this.alarms = new Poller(() => pool.call("ListAlarms", request), ALARM_INTERVAL_MS);
  }

  /**
   * @param {string} action
   * @param {Alarm} alarm As the operator sees it, so that a later raise is not acknowledged.
   * @returns {Promise<void>}
   */
  async #sendCommand(action, { stream, rule, raiseSequence }) {
    const comment = getTypedElement("alarm-comment", HTMLInputElement);
    try {
      await this.#pool.call("UpdateAlarms", {
        action: `ALARM_ACTION_${action}`,
        streams: [stream],
        rule,
        duration: SHELVING_DURATION,
        throughSequence: raiseSequence,
        comment: comment.value,
        // The pool can send the request to several nodes.
        requestId: crypto.randomUUID(),
      });
      this.#commandProblem = comment.value = "";
    } catch (error) {
      this.#commandProblem = describeError(error);
    }
  }

  /**
   * @param {boolean} isVisible Otherwise only the number of unacknowledged alarms is shown.
   * @returns {void}
   */
  render(isVisible) {
    const { reply: { alarms = [], totalCount = 0 } = {}, error, isExpired, elapsedMs } = this.alarms;
    const count = alarms.filter(({ unacknowledged }) => unacknowledged).length;
    const countText = count === MAX_ROW_COUNT && totalCount > count ? `${count}+` : String(count || "");
    setText(getElement("unacknowledged-count"), isExpired ? "?" : countText);
    if (!isVisible) {
      return;
    }
    const matches = filterItems(alarms, getParameter("alarms") ?? "", (alarm) => ({
      text: [alarm.stream, alarm.rule, alarm.message, describeState(alarm)].join(" "),
      tags: [describeEnum(alarm.state), describeEnum(alarm.severity)],
    }));
    setText(getElement("alarm-count"), formatMatchCount(matches.length, totalCount, "alarm"));
    const readProblem = isExpired ? `${formatAge(elapsedMs)} old: ${describeError(error)}` : "";
    setText(getElement("alarm-problem"), readProblem || this.#commandProblem);
    const rows = this.#rows.update(matches.map(({ rule, stream }) => `${rule}/${stream}`));
    rows.forEach((row, index) => this.#renderRow(row, matches[index]));
  }

  /**
   * @param {HTMLTableRowElement} row
   * @param {Alarm} alarm
   * @returns {void}
   */
  #renderRow(row, alarm) {
    const [, device, channel] = alarm.stream.split("/");
    const { value, bound } = formatReading({ value: alarm.value, bound: alarm.bound, quality: "QUALITY_GOOD" });
    const cells = [
      describeEnum(alarm.severity),
      alarm.rule,
      alarm.raiseTime ? formatSampleTime(Date.parse(alarm.raiseTime)) : "—",
      alarm.value === undefined ? "—" : `${value} ${alarm.bound > 0 ? bound : ""} ${alarm.unit}`,
      alarm.message || alarm.condition,
    ];
    setBadge(row.cells[0].children[0], BADGE_STATES[describeEnum(alarm.state)], describeState(alarm));
    cells.forEach((text, column) => setText(row.cells[column + 2], text));

    const [link, acknowledge, silence] = row.querySelectorAll("button");
    setText(link, alarm.stream.replaceAll("/*", ""));
    link.onclick = () => {
      if (device !== "*") {
        selectDevice(device);
      }
      setParameter("channel", channel === "*" ? "" : channel);
      setParameter("view", "");
    };
    const [label, action] = getSilencingCommand(alarm);
    acknowledge.disabled = !alarm.unacknowledged;
    acknowledge.onclick = () => this.#sendCommand("ACKNOWLEDGE", alarm);
    setText(silence, label);
    silence.onclick = () => this.#sendCommand(action, alarm);
  }
}

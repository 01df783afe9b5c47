import { describeError } from "./api.js";
import { ClickGuard } from "./click_guard.js";
import { createElement, getElement, setBadge, setText } from "./dom.js";
import { formatAge, formatMatchCount, formatReading, formatSampleTime, formatTime } from "./format.js";
import { HeldRows } from "./held_rows.js";
import { describeEnum } from "./messages.js";
import { Poller } from "./poller.js";
import { getParameter, selectDevice, setParameter } from "./route.js";
import { parseSearch } from "./search.js";

/** @import {AlarmCommands} from "./alarm_commands.js" */
/** @import {NodePool} from "./api.js" */
/** @import {State} from "./dom.js" */
/** @import {Replies} from "./messages.js" */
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
 * @property {boolean} chattering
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
/** The search words that the twin matches exactly. A flag holds in every state, also in "undetermined". */
const FLAG_TAGS = ["active", "unacknowledged", "chattering"];
const STATE_TAGS = ["acknowledged", "returned", "undetermined", "shelved", "suppressed"];
const SEVERITY_TAGS = ["low", "medium", "high", "critical"];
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
function describeState({ state, active, unacknowledged, cause, shelvedUntil, late, chattering }) {
  const name = describeEnum(state);
  const hidesFlags = ["undetermined", "shelved", "suppressed"].includes(name);
  const parts = [
    shelvedUntil && name === "shelved" ? `shelved until ${formatTime(Date.parse(shelvedUntil))}` : name,
    cause !== "CAUSE_UNSPECIFIED" && describeEnum(cause),
    hidesFlags && active && "active",
    hidesFlags && unacknowledged && "unacknowledged",
    late && (active || unacknowledged) && "late",
    chattering && "chattering",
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
    createElement("td", "actions", createElement("button", "acknowledge", "Acknowledge"), " ", createElement("button")),
  );
}

/**
 * @param {string} text
 * @returns {object[]} The filters of ListAlarms for each meaning of text, the preferred one first. A tag among other
 *   words can be part of a message. The twin applies them, because the page has only some alarms.
 */
function createFilters(text) {
  const { tags } = parseSearch(text, [...FLAG_TAGS, ...STATE_TAGS, ...SEVERITY_TAGS]);
  // The twin converts the letter case, because JavaScript's rules differ from its own.
  const typedWords = text.split(" ").filter(Boolean);
  const words = typedWords.filter((word) => !tags.includes(word.toLowerCase()));
  /** @type {(known: string[], prefix: string) => string[]} */
  const listEnums = (known, prefix) =>
    tags.filter((tag) => known.includes(tag)).map((tag) => prefix + tag.toUpperCase());
  const filters = {
    ...Object.fromEntries(tags.filter((tag) => FLAG_TAGS.includes(tag)).map((tag) => [tag, true])),
    states: listEnums(STATE_TAGS, "ALARM_STATE_"),
    severities: listEnums(SEVERITY_TAGS, "SEVERITY_"),
    words,
  };
  return tags.length > 0 && words.length > 0 ? [{ words: [typedWords.join(" ")] }, filters] : [filters];
}

/** Shows the alarms that are not normal, the most urgent first. */
export class AlarmList {
  #rows = new HeldRows(getElement("alarm-rows"), createRow);
  #clickGuard = new ClickGuard();
  /** @type {{search: string, alarms: Poller<Replies["ListAlarms"]>} | undefined} */
  #list;
  #pool;
  #streams;
  #counts;
  #commands;

  /**
   * @param {NodePool} pool
   * @param {string} site
   * @param {AlarmCommands} commands
   */
  constructor(pool, site, commands) {
    this.#pool = pool;
    this.#streams = [`${site}/*/*`];
    this.#counts = this.#startPoller([{}], 1);
    this.#commands = commands;
  }

  /** @returns {void} */
  stop() {
    this.#counts.stop();
    this.#list?.alarms.stop();
  }

  /**
   * @param {object[]} alternatives The first of these filters with a match applies.
   * @param {number} limit
   * @returns {Poller<Replies["ListAlarms"]>}
   */
  #startPoller(alternatives, limit) {
    /** @type {(remaining: object[]) => Promise<Replies["ListAlarms"]>} */
    const listAlarms = async ([filters, ...others]) => {
      const reply = await this.#pool.call("ListAlarms", { streams: this.#streams, ...filters, limit });
      return reply.totalCount === 0 && others.length > 0 ? listAlarms(others) : reply;
    };
    return new Poller(() => listAlarms(alternatives), ALARM_INTERVAL_MS);
  }

  /**
   * @param {boolean} isVisible Otherwise only the number of unacknowledged alarms is shown.
   * @returns {void}
   */
  render(isVisible) {
    const { reply, error, isExpired } = this.#counts;
    setText(getElement("unacknowledged-count"), isExpired ? "?" : String(reply?.unacknowledgedCount || ""));
    this.#commands.render(!error && !isExpired);
    const search = isVisible ? (getParameter("alarms") ?? "") : undefined;
    if (search !== this.#list?.search) {
      this.#list?.alarms.stop();
      this.#rows.clear();
      const follow = () => this.#startPoller(createFilters(search ?? ""), MAX_ROW_COUNT);
      this.#list = search === undefined ? undefined : { search, alarms: follow() };
    }
    if (this.#list) {
      this.#renderList(this.#list.alarms);
    }
    this.#clickGuard.update([...getElement("alarm-rows").querySelectorAll("button")].filter((button) => button.value));
  }

  /**
   * @param {Poller<Replies["ListAlarms"]>} list
   * @returns {void}
   */
  #renderList({ reply, error, isExpired, elapsedMs }) {
    const alarmByKey = new Map(reply?.alarms.map((alarm) => [`${alarm.rule}/${alarm.stream}`, alarm]));
    const isHeld = this.#rows.update([...alarmByKey.keys()], (row, key) => this.#renderRow(row, alarmByKey.get(key)));
    const notes = [
      reply && formatMatchCount(reply.totalCount, reply.unfilteredCount, "alarm"),
      reply && reply.totalCount > alarmByKey.size && `the ${alarmByKey.size} most urgent are shown`,
      isHeld && "the order is held under the pointer, with new alarms at the end",
    ];
    setText(getElement("alarm-count"), notes.filter(Boolean).join("; "));
    const age = reply ? `${formatAge(elapsedMs)} old: ` : "";
    setText(getElement("alarm-problem"), isExpired || (error && !reply) ? age + describeError(error) : "");
  }

  /**
   * @param {HTMLTableRowElement} row
   * @param {Alarm | undefined} alarm Undefined if it has left the list, and the row stays only under the pointer.
   * @returns {void}
   */
  #renderRow(row, alarm) {
    const [link, acknowledge, silence] = row.querySelectorAll("button");
    acknowledge.disabled = !alarm?.unacknowledged;
    silence.disabled = !alarm;
    if (!alarm) {
      return setBadge(row.cells[0].children[0], "fresh", "no longer listed");
    }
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

    setText(link, alarm.stream.replaceAll("/*", ""));
    link.onclick = () => {
      if (device !== "*") {
        selectDevice(device);
      }
      setParameter("channel", channel === "*" ? "" : channel);
      setParameter("view", "");
    };
    const [label, action] = getSilencingCommand(alarm);
    /** @type {(button: HTMLButtonElement, action: string) => (click: MouseEvent) => void} */
    const createHandler = (button, action) => (click) =>
      this.#clickGuard.isIntended(button, click)
        ? this.#commands.send(action, alarm)
        : this.#commands.refuseClick(alarm);
    acknowledge.value = `ACKNOWLEDGE ${alarm.raiseSequence}`;
    acknowledge.onclick = createHandler(acknowledge, "ACKNOWLEDGE");
    setText(silence, label);
    silence.value = action;
    silence.onclick = createHandler(silence, action);
  }
}

import { describeError, hasCode } from "../api/node_pool.js";
import { describeEnum, splitStream } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";

/** @import {Alarm} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/**
 * @typedef {keyof typeof PARTICIPLES} Action
 *
 * @typedef {object} Command
 * @property {string} requestId With it, a request that is repeated or sent to several nodes applies once.
 * @property {Action} action
 * @property {Alarm} alarm As the operator saw it, so that a later raise is not acknowledged.
 * @property {string} comment
 * @property {string} token The journal names it as the comment's author, so no other may repeat the command.
 * @property {number} createdMs
 *
 * @typedef {object} Notice The outcome of a command that did not simply succeed. It stays until it is dismissed.
 * @property {string} text It names the alarm.
 * @property {string} [outage] Why no replica answered, which is shown only until one does.
 * @property {Command} [failed] A command that can be repeated.
 */

/** The twins recognize a repeated request ID for 10 minutes. The margin covers the request's transit. */
const RETRY_LIMIT_MS = 9 * 60_000;
const SHELVING_DURATION = "3600s";
const PARTICIPLES = {
  ACKNOWLEDGE: "acknowledged",
  SHELVE: "shelved",
  UNSHELVE: "unshelved",
  UNSUPPRESS: "unsuppressed",
};

/**
 * @param {Alarm} alarm
 * @returns {string}
 */
function describeAlarm({ rule, stream }) {
  return `Alarm "${rule}" of ${stream.replaceAll("/*", "")}`;
}

/** Sends the operator's commands, and keeps what became of each across views, sites and sign-ins. */
export class AlarmCommands {
  /** @type {Map<string, Notice>} By request ID. */
  notices = new Map();

  /**
   * @param {NodePool} pool
   * @param {Action} action
   * @param {Alarm} alarm
   * @param {string} comment
   * @returns {Promise<void>}
   */
  send(pool, action, alarm, comment) {
    const command = { requestId: crypto.randomUUID(), action, alarm, comment, token: pool.token };
    return this.attempt(pool, { ...command, createdMs: getNowMs() });
  }

  /**
   * @param {Alarm} alarm Its button changed its command just before a click.
   * @returns {void}
   */
  refuseClick(alarm) {
    this.notices.set("changed", {
      text: `${describeAlarm(alarm)} changed just before the click, so nothing was sent.`,
    });
  }

  /**
   * @param {NodePool} pool It has the token of command.
   * @param {Command} command
   * @returns {Promise<void>}
   */
  async attempt(pool, command) {
    const { requestId, action, alarm, comment, createdMs } = command;
    const [name, participle] = [describeAlarm(alarm), PARTICIPLES[action]];
    const unsaved = comment === "" ? "" : ` Comment: ${comment}`;
    /** @type {(text: string, details?: Partial<Notice>) => void} */
    const setNotice = (text, details) => void this.notices.set(requestId, { text, ...details });
    if (getElapsedMs(createdMs) > RETRY_LIMIT_MS) {
      return setNotice(`${name}: the command is too old to be repeated safely. Check the alarm's state.${unsaved}`);
    }
    this.notices.delete("changed");
    setNotice(`${name} is being ${participle}…`);
    try {
      const { alarmCount, unacknowledgedCount } = await pool.call("UpdateAlarms", {
        action: `ALARM_ACTION_${action}`,
        streams: [alarm.stream],
        rule: alarm.rule,
        duration: SHELVING_DURATION,
        throughSequence: alarm.raiseSequence,
        comment,
        requestId,
      });
      const saved = comment === "" ? "" : " Your comment was saved.";
      const silencing = action === "ACKNOWLEDGE" && alarmCount === 0 && (await findSilencing(pool, alarm));
      if (silencing) {
        setNotice(`${name} is ${silencing}, so it was not acknowledged.${saved}`);
      } else if (action === "ACKNOWLEDGE" && unacknowledgedCount > 0) {
        setNotice(`${name} was raised again, and is not acknowledged.${saved}`);
      } else if (alarmCount === 0) {
        setNotice(`${name} was already ${participle}.${saved}`);
      } else {
        this.notices.delete(requestId);
      }
    } catch (error) {
      if (hasCode(error, "unavailable")) {
        // Without a reply, the command can still have been saved.
        const details = { failed: command, outage: describeError(error) };
        setNotice(`${name} was not confirmed as ${participle}.${unsaved}`, details);
      } else {
        setNotice(`${name} was not ${participle}: ${describeError(error)}.${unsaved}`, { failed: command });
      }
    }
  }

  /** @returns {void} */
  endOutages() {
    this.notices.forEach((notice) => delete notice.outage);
  }
}

/**
 * @param {NodePool} pool
 * @param {Alarm} alarm
 * @returns {Promise<string | undefined>} Its present state, if that is one in which it cannot be acknowledged.
 */
async function findSilencing(pool, { rule, stream }) {
  const { alarms } = await pool.call("ListAlarms", {
    streams: [`${splitStream(stream).site}/*/*`],
    states: ["ALARM_STATE_SHELVED", "ALARM_STATE_SUPPRESSED"],
    keys: [{ rule, stream }],
  });
  return alarms[0] && describeEnum(alarms[0].state);
}

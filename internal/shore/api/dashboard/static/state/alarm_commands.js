import { describeError, hasCode } from "../api/node_pool.js";
import { describeEnum, splitStream } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { formatCount, formatNames, formatNumber, joinParts } from "../base/format.js";
import { MAX_KEY_COUNT } from "./alarm_list.js";

/** @import {Alarm, SeenAlarm, UpdateAlarmsRequest} from "#messages" */
/** @import {NodePool} from "../api/node_pool.js" */
/**
 * @typedef {keyof typeof PARTICIPLES} Action
 *
 * @typedef {object} Command
 * @property {string} id
 * @property {Action} action
 * @property {string} subject Names its alarm or turbine, or counts its alarms.
 * @property {number} size The number of its alarms, or 1 for a turbine.
 * @property {Partial<UpdateAlarmsRequest>[]} requests Those without a reply. Each has an ID, with which it applies once
 *   if it is repeated or sent to several nodes.
 * @property {number} changedCount The sum over the replies.
 * @property {number} unacknowledgedCount The same.
 * @property {string} comment
 * @property {string} token The journal names it as the comment's author, so no other may repeat the command.
 * @property {number} createdMs
 *
 * @typedef {object} Notice The outcome of a command that did not simply succeed. It stays until it is dismissed.
 * @property {string} text It names the subject.
 * @property {string} [outage] Why no replica answered, which is shown only until one does.
 * @property {Command} [failed] A command that can be repeated.
 */

/** The twins recognize a repeated request ID for 10 minutes. The margin covers the request's transit. */
const RETRY_LIMIT_MS = 9 * 60_000;
/** A browser opens six HTTP/1.1 connections to a node, and live reads need some. */
const MAX_RUNNING_REQUEST_COUNT = 3;
const MAX_NAMED_SITE_COUNT = 10;
const PARTICIPLES = {
  ACKNOWLEDGE: "acknowledged",
  SHELVE: "shelved",
  UNSHELVE: "unshelved",
  UNSUPPRESS: "unsuppressed",
  REMOVE_FROM_SERVICE: "taken out of service",
  RETURN_TO_SERVICE: "returned to service",
};

/**
 * @param {Alarm} alarm
 * @returns {string}
 */
function describeAlarm({ rule, stream }) {
  return `Alarm "${rule}" of ${stream.replaceAll("/*", "")}`;
}

/**
 * @param {Alarm[]} alarms
 * @returns {SeenAlarm[][]} The alarms of each request, which are of one site.
 */
function splitAlarms(alarms) {
  /** @type {SeenAlarm[][]} */
  const parts = [];
  /** @type {Map<string, SeenAlarm[]>} */
  const openPartBySite = new Map();
  for (const { rule, stream, raiseSequence } of alarms) {
    const { site } = splitStream(stream);
    let part = openPartBySite.get(site);
    if (!part || part.length === MAX_KEY_COUNT) {
      parts.push((part = []));
      openPartBySite.set(site, part);
    }
    part.push({ rule, stream, raiseSequence });
  }
  return parts;
}

/**
 * @param {NodePool} pool
 * @param {Command} command It keeps the requests that fail.
 * @returns {Promise<unknown>} The last failure, if any.
 */
async function sendRequests(pool, command) {
  const waiting = command.requests.splice(0);
  let failure;
  const sendWaiting = async () => {
    for (let request; (request = waiting.shift());) {
      try {
        const { alarmCount, unacknowledgedCount } = await pool.call("UpdateAlarms", request);
        command.changedCount += alarmCount;
        command.unacknowledgedCount += unacknowledgedCount;
      } catch (error) {
        command.requests.push(request);
        failure = error;
      }
    }
  };
  await Promise.all(Array.from({ length: MAX_RUNNING_REQUEST_COUNT }, sendWaiting));
  return failure;
}

/**
 * @param {NodePool} pool
 * @param {SeenAlarm} alarm
 * @returns {Promise<string | undefined>} Its present state, if that is one in which it cannot be acknowledged.
 */
async function findSilencing(pool, { rule, stream }) {
  const { alarms } = await pool.call("ListAlarms", {
    streams: [`${splitStream(stream).site}/*/*`],
    states: ["ALARM_STATE_SHELVED", "ALARM_STATE_SUPPRESSED", "ALARM_STATE_OUT_OF_SERVICE"],
    keys: [{ rule, stream }],
  });
  return alarms[0] && describeEnum(alarms[0].state);
}

/**
 * @param {Command} command
 * @returns {string} What its replies say, unless it has no alarm that they left unchanged.
 */
function describeReplies({ action, subject, size, requests, changedCount, unacknowledgedCount }) {
  const participle = PARTICIPLES[action];
  const raisedCount = action === "ACKNOWLEDGE" || action === "SHELVE" ? unacknowledgedCount : 0;
  const unsentCount = requests.reduce((sum, { alarms }) => sum + (alarms?.length ?? 1), 0);
  const otherCount = size - unsentCount - changedCount - raisedCount;
  if (raisedCount === 0 && otherCount <= 0) {
    return "";
  }
  if (size === 1) {
    return `${subject} ${raisedCount > 0 ? "was raised again, and is not" : "was already"} ${participle}.`;
  }
  const counts = [
    `${formatNumber(changedCount)} ${participle}`,
    raisedCount > 0 && `${formatNumber(raisedCount)} raised again and not ${participle}`,
    otherCount > 0 && `${formatNumber(otherCount)} changed by someone else or ended`,
  ];
  return `Of ${subject}: ${joinParts(counts, ", ")}.`;
}

/**
 * @param {Command} command
 * @returns {string} The subject and the verb for the part of command that has failed.
 */
function describeFailedPart({ subject, size, requests }) {
  if (size === 1) {
    return `${subject} was`;
  }
  const alarms = requests.flatMap((request) => request.alarms ?? []);
  const verb = alarms.length === 1 ? "was" : "were";
  const sites = [...new Set(alarms.map(({ stream }) => splitStream(stream).site))].sort();
  return `${formatNumber(alarms.length)} of ${subject}, at ${formatNames(sites, MAX_NAMED_SITE_COUNT)}, ${verb}`;
}

/** Sends the operator's commands, and keeps what became of each across views, sites and sign-ins. */
export class AlarmCommands {
  /** @type {Map<string, Notice>} By command ID. */
  notices = new Map();

  /**
   * @param {NodePool} pool
   * @param {{action: Action, comment: string, duration?: string}} order
   * @param {Alarm[]} alarms As the operator saw them, so that no later raise is acknowledged or shelved.
   * @returns {Promise<void>}
   */
  sendForAlarms(pool, order, alarms) {
    const subject = alarms.length === 1 ? describeAlarm(alarms[0]) : formatCount(alarms.length, "alarm");
    const selections = splitAlarms(alarms).map((part) => ({ alarms: part }));
    return this.#send(pool, order, { subject, size: alarms.length }, selections);
  }

  /**
   * @param {NodePool} pool
   * @param {{action: Action, comment: string, duration?: string}} order
   * @param {{site: string, device: string}} turbine
   * @returns {Promise<void>}
   */
  sendForTurbine(pool, order, { site, device }) {
    return this.#send(pool, order, { subject: `${site}/${device}`, size: 1 }, [{ streams: [`${site}/${device}/*`] }]);
  }

  /**
   * @param {NodePool} pool
   * @param {{action: Action, comment: string, duration?: string}} order
   * @param {Pick<Command, "subject" | "size">} description
   * @param {Partial<UpdateAlarmsRequest>[]} selections One for each request.
   * @returns {Promise<void>}
   */
  #send(pool, { action, comment, duration }, description, selections) {
    /** @type {Command["requests"]} */
    const requests = selections.map((selection) => ({
      ...selection,
      action: `ALARM_ACTION_${action}`,
      duration,
      comment,
      requestId: crypto.randomUUID(),
    }));
    const command = { ...description, id: crypto.randomUUID(), action, comment, requests, token: pool.token };
    return this.attempt(pool, { ...command, changedCount: 0, unacknowledgedCount: 0, createdMs: getNowMs() });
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
    const { id, action, subject, size, comment, createdMs } = command;
    const [participle, firstAlarm] = [PARTICIPLES[action], command.requests[0]?.alarms?.[0]];
    const unsaved = comment && `Comment: ${comment}`;
    /** @type {(parts: string[], details?: Partial<Notice>) => void} */
    const setNotice = (parts, details) => void this.notices.set(id, { text: joinParts(parts, " "), ...details });
    if (getElapsedMs(createdMs) > RETRY_LIMIT_MS) {
      return setNotice([`${subject}: the command is too old to be repeated safely. Check the state.`, unsaved]);
    }
    this.notices.delete("changed");
    setNotice([`${subject} ${size === 1 ? "is" : "are"} being ${participle}…`]);
    const error = await sendRequests(pool, command);
    let outcome = describeReplies(command);
    if (error && hasCode(error, "unavailable")) {
      // Without a reply, a request can still have been saved.
      const details = { failed: command, outage: describeError(error) };
      setNotice([outcome, `${describeFailedPart(command)} not confirmed as ${participle}.`, unsaved], details);
    } else if (error) {
      const text = `${describeFailedPart(command)} not ${participle}: ${describeError(error)}.`;
      setNotice([outcome, text, unsaved], { failed: command });
    } else if (outcome) {
      const isLookedUp = size === 1 && action === "ACKNOWLEDGE" && firstAlarm;
      const silencing = isLookedUp && (await findSilencing(pool, firstAlarm).catch(() => undefined));
      outcome = silencing ? `${subject} is ${silencing}, so it was not acknowledged.` : outcome;
      setNotice([outcome, comment && "Your comment was saved."]);
    } else {
      this.notices.delete(id);
    }
  }

  /** @returns {void} */
  endOutages() {
    this.notices.forEach((notice) => delete notice.outage);
  }
}

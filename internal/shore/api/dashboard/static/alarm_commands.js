import { describeError, hasCode } from "./api.js";
import { getElapsedMs, getNowMs } from "./clock.js";
import { KeyedChildren, createElement, getElement, getTypedElement, setText } from "./dom.js";
import { describeEnum } from "./messages.js";

/** @import {Alarm} from "./alarms.js" */
/** @import {NodePool} from "./api.js" */
/**
 * @typedef {object} Notice The outcome of a command that did not simply succeed. It stays until it is dismissed.
 * @property {string} text It names the alarm.
 * @property {string} [outage] Why no replica answered, which is shown only until one does.
 * @property {() => void} [retry]
 * @property {string} [token] The only token with which retry cannot apply twice, if that matters.
 */

/** The twins recognize a repeated request ID for 10 minutes. The margin covers the request's transit. */
const RETRY_LIMIT_MS = 9 * 60_000;
const SHELVING_DURATION = "3600s";
/** @type {Record<string, string>} */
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

/** Sends the operator's commands, and shows what became of each in every view, site and sign-in. */
export class AlarmCommands {
  /** @type {Map<string, Notice>} By request ID. */
  #notices = new Map();
  #items = new KeyedChildren(getElement("alarm-notices"), (id) => {
    const [retry, dismiss] = [createElement("button", "retry", "Try again"), createElement("button", "", "Dismiss")];
    retry.onclick = () => this.#notices.get(id)?.retry?.();
    dismiss.onclick = () => this.#notices.delete(id);
    return createElement("li", "", createElement("span", "error"), retry, dismiss);
  });
  #pool;

  /** @param {NodePool} pool */
  constructor(pool) {
    this.#pool = pool;
  }

  /**
   * @param {NodePool} pool That of a new sign-in.
   * @returns {void}
   */
  setPool(pool) {
    this.#pool = pool;
  }

  /**
   * @param {string} action
   * @param {Alarm} alarm As the operator sees it, so that a later raise is not acknowledged.
   * @returns {void}
   */
  send(action, alarm) {
    const input = getTypedElement("alarm-comment", HTMLInputElement);
    // The comment belongs to this command from now on, also if it fails.
    this.#attempt(crypto.randomUUID(), action, alarm, input.value, getNowMs());
    input.value = "";
  }

  /**
   * @param {Alarm} alarm Its button moved or changed under the pointer just before a click.
   * @returns {void}
   */
  refuseClick(alarm) {
    const text = `${describeAlarm(alarm)} moved or changed under the pointer before the click, so nothing was sent.`;
    this.#notices.set("moved", { text });
  }

  /**
   * @param {string} requestId With it, a request that is repeated or sent to several nodes applies once.
   * @param {string} action
   * @param {Alarm} alarm
   * @param {string} comment
   * @param {number} firstAttemptMs
   * @returns {Promise<void>}
   */
  async #attempt(requestId, action, alarm, comment, firstAttemptMs) {
    const [name, participle] = [describeAlarm(alarm), PARTICIPLES[action]];
    const retry = () => this.#attempt(requestId, action, alarm, comment, firstAttemptMs);
    const unsaved = comment === "" ? "" : ` Comment: ${comment}`;
    if (getElapsedMs(firstAttemptMs) > RETRY_LIMIT_MS) {
      const text = `${name}: the command is too old to be repeated safely. Check the alarm's state.${unsaved}`;
      this.#notices.set(requestId, { text });
      return;
    }
    // The twins recognize a repeated request ID only from the same token. An acknowledgement names its raise.
    const token = action === "ACKNOWLEDGE" ? undefined : this.#pool.token;
    this.#notices.delete("moved");
    this.#notices.set(requestId, { text: `${name} is being ${participle}…` });
    try {
      const { alarmCount, unacknowledgedCount } = await this.#pool.call("UpdateAlarms", {
        action: `ALARM_ACTION_${action}`,
        streams: [alarm.stream],
        rule: alarm.rule,
        duration: SHELVING_DURATION,
        throughSequence: alarm.raiseSequence,
        comment,
        requestId,
      });
      const saved = comment === "" ? "" : " Your comment was saved.";
      const silencing = action === "ACKNOWLEDGE" && alarmCount === 0 && (await this.#findSilencing(alarm));
      if (silencing) {
        this.#notices.set(requestId, { text: `${name} is ${silencing}, so it was not acknowledged.${saved}` });
      } else if (action === "ACKNOWLEDGE" && unacknowledgedCount > 0) {
        this.#notices.set(requestId, { text: `${name} was raised again, and is not acknowledged.${saved}` });
      } else if (alarmCount === 0) {
        this.#notices.set(requestId, { text: `${name} was already ${participle}.${saved}` });
      } else {
        this.#notices.delete(requestId);
      }
    } catch (error) {
      // Without a reply, the command can still have been saved.
      const notice = hasCode(error, "unavailable")
        ? { text: `${name} was not confirmed as ${participle}.${unsaved}`, outage: describeError(error) }
        : { text: `${name} was not ${participle}: ${describeError(error)}.${unsaved}` };
      this.#notices.set(requestId, { ...notice, retry, token });
    }
  }

  /**
   * @param {Alarm} alarm
   * @returns {Promise<string | undefined>} Its present state, if that is one in which it cannot be acknowledged.
   */
  async #findSilencing({ rule, stream }) {
    const states = ["ALARM_STATE_SHELVED", "ALARM_STATE_SUPPRESSED"];
    // The stream of a site's or a removed channel's alarm is no valid pattern, so it is a search word.
    const request = { streams: [`${stream.split("/")[0]}/*/*`], states, words: [rule, stream] };
    const { alarms } = await this.#pool.call("ListAlarms", request);
    const silenced = alarms.find((other) => other.rule === rule && other.stream === stream);
    return silenced && describeEnum(silenced.state);
  }

  /**
   * @param {boolean} isServed Whether a replica serves the site at present.
   * @returns {void}
   */
  render(isServed) {
    const notices = [...this.#notices.values()];
    this.#items.update([...this.#notices.keys()]).forEach((item, index) => {
      const notice = notices[index];
      if (isServed) {
        notice.outage = undefined;
      }
      setText(item.children[0], notice.outage ? `${notice.text} (${notice.outage})` : notice.text);
      const hasOtherToken = notice.token !== undefined && notice.token !== this.#pool.token;
      item.children[1].toggleAttribute("hidden", !notice.retry || hasOtherToken);
    });
  }
}

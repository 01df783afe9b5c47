import { parseDuration } from "../api/wire.js";
import { getElapsedMs, getNowMs } from "../base/clock.js";
import { notifyChange } from "./changes.js";

/** @typedef {{elapsedMs: number, isExpired: boolean}} ReplyAge */

/** With the render interval, this keeps the time from the last reply to "stale" under 2 s. */
export const REPLY_LIFETIME_MS = 1600;
/** The time that an early request has for its reply. */
const REFRESH_MARGIN_MS = 150;
const MIN_INTERVAL_MS = 150;
const MAX_RETRY_INTERVAL_MS = 3000;

/**
 * @param {boolean} spansSites Each request then passes a barrier of every site, and can take SITE_TIMEOUT.
 * @returns {{intervalMs: number, lifetimeMs: number}} Those of a read of alarms or of the fleet's overview.
 */
export function getFleetTiming(spansSites) {
  return spansSites ? { intervalMs: 1000, lifetimeMs: 4000 } : { intervalMs: 500, lifetimeMs: REPLY_LIFETIME_MS };
}

/**
 * Repeats one request, never two at once. Each reply is at least as new as the previous one, whichever replica sends
 * it, unless it is unverified.
 * @template Reply
 */
export class Poller {
  /** @type {Reply | undefined} The newest reply. It remains after a failure. */
  reply;
  /** @type {unknown} The failure of the newest request, if any. */
  error;
  /** When the request for reply was sent. Counting from then includes every delay of the reply. */
  sentMs = getNowMs();
  /** The age from which reply is too old to describe the present. */
  lifetimeMs = REPLY_LIFETIME_MS;
  #isStopped = false;

  /**
   * @param {() => Promise<Reply>} load
   * @param {number | (() => number)} interval Milliseconds from the start of one request to that of the next.
   * @param {(reply: Reply) => (string | undefined)[]} [listFreshDurations] The times until parts of a
   *   reply turn stale. The next request precedes the first, so that polling does not cause staleness.
   */
  constructor(load, interval, listFreshDurations = () => []) {
    this.#run(load, () => {
      const durations = this.reply === undefined ? [] : listFreshDurations(this.reply);
      const freshMs = Math.min(
        ...durations.map((duration) => parseDuration(duration)).filter((durationMs) => durationMs > 0),
      );
      const intervalMs = typeof interval === "number" ? interval : interval();
      return Math.min(intervalMs, Math.max(freshMs - REFRESH_MARGIN_MS, MIN_INTERVAL_MS));
    });
  }

  /**
   * @param {() => Promise<Reply>} load
   * @param {() => number} getIntervalMs
   * @returns {Promise<void>}
   */
  async #run(load, getIntervalMs) {
    while (!this.#isStopped) {
      const sentMs = getNowMs();
      try {
        const isFirst = this.reply === undefined;
        this.reply = await load();
        this.sentMs = sentMs;
        this.error = undefined;
        if (isFirst) {
          notifyChange();
        }
      } catch (error) {
        this.error = error;
      }
      const intervalMs = this.error ? Math.min(getIntervalMs(), MAX_RETRY_INTERVAL_MS) : getIntervalMs();
      await new Promise((resolve) => setTimeout(resolve, intervalMs - getElapsedMs(sentMs)));
    }
  }

  /** @returns {number} What to add to an age in reply. */
  get elapsedMs() {
    return getElapsedMs(this.sentMs);
  }

  /** @returns {boolean} Whether reply is unverified, or too old to describe the present. */
  get isExpired() {
    return this.elapsedMs > this.lifetimeMs || Boolean(Object(this.reply).unverified);
  }

  /** @returns {void} */
  stop() {
    this.#isStopped = true;
  }
}

/**
 * Holds the resource that a selection needs, and stops it when the selection changes.
 * @template {{stop(): void}} Resource
 */
export class ResourceSlot {
  /** @type {Resource | undefined} */
  current;
  /** @type {string | undefined} */
  #key;

  /**
   * @param {string | undefined} key Identifies the selection. Undefined needs no resource.
   * @param {(key: string) => Resource} startResource
   * @returns {Resource | undefined}
   */
  select(key, startResource) {
    if (key !== this.#key) {
      this.stop();
      this.#key = key;
      this.current = key === undefined ? undefined : startResource(key);
    }
    return this.current;
  }

  /** @returns {void} */
  stop() {
    this.current?.stop();
    this.current = this.#key = undefined;
  }
}

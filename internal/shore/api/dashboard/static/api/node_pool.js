import { SitePosition } from "./read_positions.js";
import { splitStream } from "./wire.js";

/** @import {Methods} from "#messages" */

/** A call also goes to the next node after hedgeMs without a reply, and fails after timeoutMs. */
const LIVE_LIMITS = { hedgeMs: 400, timeoutMs: 3000 };
const QUERY_LIMITS = { hedgeMs: 3000, timeoutMs: 30_000 };
/** A read of several sites waits this long for each, so that one without a quorum delays no other. */
export const SITE_TIMEOUT = "1s";
const FLEET_LIMITS = { hedgeMs: 1500, timeoutMs: 5000 };
/** A measurement of costs takes seconds of a core, which an early hedge would take from every twin. */
const COST_LIMITS = { hedgeMs: 20_000, timeoutMs: 60_000 };
/** @type {Record<string, typeof LIVE_LIMITS | undefined>} The methods that are no live reads. */
const LIMITS_BY_METHOD = {
  GetHistory: QUERY_LIMITS,
  GetWindows: QUERY_LIMITS,
  ListAnnouncements: QUERY_LIMITS,
  ListDecisions: QUERY_LIMITS,
  SummarizeAlarmEvents: QUERY_LIMITS,
  GetChannelCosts: COST_LIMITS,
};
const UNVERIFIED_HEADERS = { "Twinsync-Unverified": "true" };
/** The methods that a twin can answer without a quorum. */
const UNVERIFIED_METHODS = [
  "GetValues",
  "GetOverview",
  "GetFleetOverview",
  "GetHistory",
  "GetWindows",
  "ListAlarms",
  "ListAlarmRules",
];

/** A browser opens six HTTP/1.1 connections to a node. Reads of history must leave some to live reads. */
const MAX_HISTORY_CALL_COUNT = 3;

/** An error that a server returned. */
export class ApiError extends Error {
  /**
   * @param {string} code The Connect code, such as "unavailable".
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * @param {unknown} error
 * @param {string} code
 * @returns {boolean} A failure without a reply has the code "unavailable".
 */
export function hasCode(error, code) {
  return (error instanceof ApiError ? error.code : "unavailable") === code;
}

/**
 * @param {unknown} error
 * @returns {string}
 */
export function describeError(error) {
  return error instanceof ApiError ? error.message : "no reply";
}

/**
 * @param {string} url
 * @param {string} token
 * @param {RequestInit} options
 * @returns {Promise<any>} The decoded JSON.
 */
export async function fetchJson(url, token, options) {
  const response = await fetch(url, {
    ...options,
    headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json", ...options.headers },
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(body.code, body.message);
  }
  return body;
}

/** Calls the API on the node that answered last, and moves to another when it fails or is silent. */
export class NodePool {
  /** @type {(() => void)[]} Starts each call of callHistory that has not ended. The first ones are running. */
  #historyCalls = [];
  /** @type {Map<string, SitePosition>} */
  #positionBySite = new Map();

  /**
   * @param {string[]} urls Base URLs, in order of preference. The owner may replace them.
   * @param {string} token
   * @param {boolean} [isUnverified] Reads then show a twin's last state, even without a quorum.
   */
  constructor(urls, token, isUnverified = false) {
    this.isUnverified = isUnverified;
    this.urls = urls;
    this.token = token;
    this.currentUrl = urls[0];
  }

  /**
   * Runs call once fewer than MAX_HISTORY_CALL_COUNT earlier calls of this method are running.
   * @template {"GetHistory" | "GetWindows"} Method
   * @param {Method} method
   * @param {Methods[Method]["request"]} request
   * @returns {Promise<Methods[Method]["reply"]>}
   */
  async callHistory(method, request) {
    await new Promise((resolve) => {
      if (this.#historyCalls.push(() => resolve(undefined)) <= MAX_HISTORY_CALL_COUNT) {
        resolve(undefined);
      }
    });
    return this.call(method, request).finally(() => {
      this.#historyCalls.shift();
      this.#historyCalls[MAX_HISTORY_CALL_COUNT - 1]?.();
    });
  }

  /**
   * Reads values that are no older than those of any earlier call, without a quorum's round trip.
   * @param {string[]} streams Patterns of one site.
   * @param {boolean} [isPartOfQuery] As in call.
   * @returns {Promise<Methods["GetValues"]["reply"]>}
   */
  getValues(streams, isPartOfQuery = false) {
    const { site } = splitStream(streams[0]);
    const position = this.#positionBySite.get(site) ?? new SitePosition();
    this.#positionBySite.set(site, position);
    return position.read((positions) => this.call("GetValues", { streams, positions }, isPartOfQuery));
  }

  /**
   * @template {keyof Methods} Method
   * @param {Method} method
   * @param {Methods[Method]["request"]} request
   * @param {boolean} [isPartOfQuery] A live read then has the timeout of a query.
   * @returns {Promise<Methods[Method]["reply"]>}
   */
  call(method, request, isPartOfQuery = false) {
    const liveLimits = Object(request).siteTimeout ? FLEET_LIMITS : LIVE_LIMITS;
    const limits = LIMITS_BY_METHOD[method] ?? liveLimits;
    const [hedgeMs, timeoutMs] = [limits.hedgeMs, (isPartOfQuery ? QUERY_LIMITS : limits).timeoutMs];
    const start = Math.max(this.urls.indexOf(this.currentUrl), 0);
    const untriedUrls = [...this.urls.slice(start), ...this.urls.slice(0, start)];
    const headers = this.isUnverified && UNVERIFIED_METHODS.includes(method) ? UNVERIFIED_HEADERS : undefined;
    const attempts = new AbortController();
    const signal = AbortSignal.any([attempts.signal, AbortSignal.timeout(timeoutMs)]);
    let pendingCount = 0;
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let hedgeTimer;
    /** @type {unknown} A server's explanation is preferred to a network error. */
    let failure;
    return new Promise((resolve, reject) => {
      const startAttempt = async () => {
        const url = untriedUrls.shift();
        if (url === undefined || signal.aborted) {
          return pendingCount === 0 ? reject(failure) : undefined;
        }
        clearTimeout(hedgeTimer);
        hedgeTimer = setTimeout(startAttempt, hedgeMs);
        pendingCount++;
        try {
          resolve(
            await fetchJson(`${url}/twinsync.v1.TwinService/${method}`, this.token, {
              method: "POST",
              headers,
              body: JSON.stringify(request),
              signal,
            }),
          );
          // A slow query must not undo a move that a later call has made.
          if (url !== this.urls[start]) {
            this.currentUrl = url;
          }
        } catch (error) {
          pendingCount--;
          failure = failure instanceof ApiError ? failure : error;
          return hasCode(error, "unavailable") ? void startAttempt() : reject(error);
        }
      };
      startAttempt();
    }).finally(() => {
      clearTimeout(hedgeTimer);
      attempts.abort();
    });
  }
}

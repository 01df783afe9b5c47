// Turns a search into filters of the API. The twin applies them, because the page has only some alarms and events.

import { ApiError } from "../api/node_pool.js";
import { SEVERITIES } from "../api/wire.js";
import { splitSearch } from "../base/search.js";

/** @import {AlarmState, Severity, SiteError} from "#messages" */
/**
 * @typedef {Partial<Record<typeof FLAG_TAGS[number], boolean>> & {states?: AlarmState[], severities?: Severity[],
 *   wordPatterns?: string[]}} SearchFilter An alarm must pass each of its fields.
 * @typedef {SearchFilter[]} Union It selects what any of its filters does. No alarm passes two, so their counts add up.
 */

/** The search words that the twin matches exactly. A flag holds in every state, also in "undetermined". */
const FLAG_TAGS = /** @type {const} */ (["active", "unacknowledged", "chattering", "late", "stale"]);
const STATE_TAGS = ["acknowledged", "returned", "undetermined", "shelved", "suppressed", "out_of_service"];
export const ALARM_TAGS = [...FLAG_TAGS, ...STATE_TAGS, ...SEVERITIES];
/** The fields that list accepted values, with the prefix of those, their tags, and the values without a tag. */
const ENUM_FIELDS = /** @type {const} */ ([
  ["states", "ALARM_STATE_", STATE_TAGS, ["normal", "unacknowledged"]],
  ["severities", "SEVERITY_", SEVERITIES, []],
]);
const LABEL_WORD = /^[A-Za-z_]\w*=[^=]+$/;
/** Each filter of a union takes a request of its own. */
const MAX_FILTER_COUNT = 8;
/** A word without alternatives matches nothing. An empty union needs it, for the other fields of a reply. */
export const EMPTY_FILTER = { wordPatterns: [","] };

/**
 * @param {string} name
 * @returns {string} A search word that finds name, even if that is also a tag.
 */
export function escapeName(name) {
  return ALARM_TAGS.includes(name.toLowerCase()) ? `${name}*` : name;
}

/**
 * @param {string[]} terms The alternatives of one word.
 * @param {string[]} tags
 * @returns {Union} Each filter excludes what the earlier ones select. Text cannot be excluded, so it is last.
 */
function expandWord(terms, tags) {
  // The twin converts the letter case of a text, because JavaScript's rules differ from its own.
  const patterns = terms.filter((term) => !tags.includes(term.toLowerCase()));
  const chosen = terms.map((term) => term.toLowerCase()).filter((term) => tags.includes(term));
  /** @type {SearchFilter} */
  const remainder = {};
  /** @type {Union} */
  const union = [];
  for (const flag of FLAG_TAGS.filter((tag) => chosen.includes(tag))) {
    union.push({ ...remainder, [flag]: true });
    remainder[flag] = false;
  }
  for (const [field, prefix, known, untagged] of ENUM_FIELDS) {
    /** @type {(names: string[]) => SearchFilter} */
    const selectValues = (names) => ({ [field]: names.map((name) => prefix + name.toUpperCase()) });
    if (known.some((name) => chosen.includes(name))) {
      union.push({ ...remainder, ...selectValues(known.filter((name) => chosen.includes(name))) });
      Object.assign(remainder, selectValues([...known.filter((name) => !chosen.includes(name)), ...untagged]));
    }
  }
  return patterns.length > 0 ? [...union, { ...remainder, wordPatterns: [patterns.join(",")] }] : union;
}

/**
 * @param {SearchFilter} a
 * @param {SearchFilter} b
 * @returns {Union} What both select. It is empty if they contradict each other.
 */
export function intersectFilters(a, b) {
  /** @type {<Name>(first?: Name[], second?: Name[]) => Name[] | undefined} */
  const intersect = (first, second) => (first && second ? first.filter((x) => second.includes(x)) : (first ?? second));
  const [states, severities] = [intersect(a.states, b.states), intersect(a.severities, b.severities)];
  const hasConflict = FLAG_TAGS.some((flag) => a[flag] !== undefined && b[flag] === !a[flag]);
  const wordPatterns = [...(a.wordPatterns ?? []), ...(b.wordPatterns ?? [])];
  const isEmpty = hasConflict || states?.length === 0 || severities?.length === 0;
  return isEmpty ? [] : [{ ...a, ...b, states, severities, wordPatterns }];
}

/**
 * @param {{unavailableSites: SiteError[]}[]} replies
 * @returns {SiteError[]} One for each site that any of them lacks.
 */
export function mergeSiteErrors(replies) {
  const errors = replies.flatMap(({ unavailableSites }) => unavailableSites);
  return [...new Map(errors.map((error) => [error.site, error])).values()];
}

/** A search of alarms or of their journal. */
export class AlarmSearch {
  /** @type {Union[]} One for each meaning of the text, the preferred one first. */
  #meanings;
  /** Why the search cannot be made, or empty. */
  #problem = "";

  /**
   * @param {string} site A name, or * for all sites.
   * @param {string} text A word such as feeder=A,B selects turbines by a label.
   * @param {string[]} tags The words that select exactly.
   */
  constructor(site, text, tags) {
    const allWords = splitSearch(text);
    const selectors = allWords.filter((word) => LABEL_WORD.test(word)).map((word) => word.replaceAll(",", "|"));
    this.streams = [`${site}/${selectors.length > 0 ? `*{${selectors.join(",")}}` : "*"}/*`];
    const phrase = allWords.filter((word) => !LABEL_WORD.test(word)).join(" ");
    const joined = tags.includes("out_of_service") ? phrase.replace(/\bout of service\b/gi, "out_of_service") : phrase;
    const words = splitSearch(joined)
      .map((word) => word.split(",").filter(Boolean))
      .filter(({ length }) => length > 0);
    /** @type {Union} */
    let union = [{}];
    for (const terms of words) {
      union = union.flatMap((filter) => expandWord(terms, tags).flatMap((other) => intersectFilters(filter, other)));
      if (union.length > MAX_FILTER_COUNT) {
        this.#problem = "The filter has too many alternatives of different kinds.";
        break;
      }
    }
    if (words.flat().some((term) => LABEL_WORD.test(term))) {
      this.#problem = "A label's only alternatives are other values of it, as in feeder=A,B.";
    }
    union = union.length > 0 ? union : [EMPTY_FILTER];
    // A tag among other words can be part of a message. A pattern cannot hold that message's commas.
    const tagCount = words.filter((terms) => terms.every((term) => tags.includes(term.toLowerCase()))).length;
    const isAmbiguous = tagCount > 0 && tagCount < words.length;
    this.#meanings = isAmbiguous ? [[{ wordPatterns: [phrase.replaceAll(",", "*")] }], union] : [union];
  }

  /**
   * @template Reply
   * @param {(union: Union) => Promise<Reply>} load
   * @param {(reply: Reply) => boolean} hasMatch
   * @returns {Promise<{union: Union, reply: Reply}>} Those of the first meaning with a match, or else of the last.
   */
  async run(load, hasMatch) {
    if (this.#problem) {
      throw new ApiError("invalid_argument", this.#problem);
    }
    for (let index = 0; ; index++) {
      const union = this.#meanings[index];
      const reply = await load(union);
      if (hasMatch(reply) || index === this.#meanings.length - 1) {
        return { union, reply };
      }
    }
  }
}

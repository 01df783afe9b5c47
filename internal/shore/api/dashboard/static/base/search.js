// The syntax of the search fields: every word must match, in any letter case. In a word, * stands for any text and
// a comma separates alternatives.

/** @typedef {{tags: string[], words: string[], knownTags: Set<string>}} Search All are in lower case. */

/**
 * @param {string} text
 * @returns {string[]} Its words. A space beside a comma separates none.
 */
export function splitSearch(text) {
  return text.replace(/ *, */g, ",").split(" ").filter(Boolean);
}

/**
 * @param {Record<string, string>} labels
 * @returns {string[]} As in feeder=A, sorted.
 */
export function listLabelTags(labels) {
  return Object.entries(labels)
    .map(([name, value]) => `${name}=${value}`)
    .sort();
}

/**
 * A known tag selects by that tag alone, even if no item has it. So "A" finds a unit and not every name with that
 * letter, and "connected" never finds "disconnected".
 * @param {string | undefined} text
 * @param {string[]} knownTags A tag can have several words.
 * @returns {Search}
 */
export function parseSearch(text, knownTags) {
  const known = new Set(knownTags.map((tag) => tag.toLowerCase()));
  const remaining = splitSearch((text ?? "").toLowerCase());
  /** @type {Search} */
  const search = { tags: [], words: [], knownTags: known };
  while (remaining.length > 0) {
    const wordCount = remaining.findLastIndex((_, index) => known.has(remaining.slice(0, index + 1).join(" "))) + 1;
    const term = remaining.splice(0, wordCount || 1).join(" ");
    (known.has(term) ? search.tags : search.words).push(term);
  }
  return search;
}

/**
 * @param {string} text
 * @param {string} pattern
 * @returns {boolean} Whether text contains the parts of pattern between its wildcards, in order.
 */
function containsPattern(text, pattern) {
  let start = 0;
  return pattern.split("*").every((part) => {
    const index = text.indexOf(part, start);
    start = index + part.length;
    return index >= 0;
  });
}

/**
 * @template Item
 * @param {Item[]} items
 * @param {Search} search
 * @param {(item: Item) => {text: string, tags: string[]}} describe
 * @returns {Item[]} The items that have every tag, and every word in their text or their tags.
 */
export function filterItems(items, search, describe) {
  if (search.tags.length + search.words.length === 0) {
    return items;
  }
  return items.filter((item) => {
    const description = describe(item);
    const tags = description.tags.map((tag) => tag.toLowerCase());
    const text = [description.text.toLowerCase(), ...tags].join(" ");
    /** @type {(term: string) => boolean} */
    const hasTerm = (term) => (search.knownTags.has(term) ? tags.includes(term) : containsPattern(text, term));
    return [...search.tags, ...search.words].every((word) =>
      word.split(",").some((term) => term !== "" && hasTerm(term)),
    );
  });
}

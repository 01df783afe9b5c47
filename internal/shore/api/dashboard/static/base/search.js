// The syntax of the search fields: every word must match, in any letter case. In a word, * stands for any text and
// a comma separates alternatives.

/** @typedef {{words: string[][], knownTags: Set<string>}} Search A word is its alternatives. All are in lower case. */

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
  // Each part is a term with the separator that follows it.
  const parts = splitSearch((text ?? "").toLowerCase())
    .join(" ")
    .split(/(?<=[ ,])/);
  /** @type {(count: number) => string} */
  const joinTerm = (count) => parts.slice(0, count).join("").replace(/[ ,]$/, "");
  /** @type {string[][]} */
  const words = [[]];
  while (parts.length > 0) {
    const partCount = parts.findLastIndex((_, index) => known.has(joinTerm(index + 1))) + 1 || 1;
    words[words.length - 1].push(joinTerm(partCount));
    if (parts.splice(0, partCount).join("").endsWith(" ")) {
      words.push([]);
    }
  }
  return { words: words.map((terms) => terms.filter(Boolean)).filter(({ length }) => length > 0), knownTags: known };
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
 * @returns {Item[]} The items that have an alternative of every word.
 */
export function filterItems(items, search, describe) {
  if (search.words.length === 0) {
    return items;
  }
  return items.filter((item) => {
    const description = describe(item);
    const tags = description.tags.map((tag) => tag.toLowerCase());
    const text = [description.text.toLowerCase(), ...tags].join(" ");
    /** @type {(term: string) => boolean} */
    const hasTerm = (term) => (search.knownTags.has(term) ? tags.includes(term) : containsPattern(text, term));
    return search.words.every((terms) => terms.some(hasTerm));
  });
}

// The order of a table, which the URL holds as a column's name, after "-" if it is reversed.

import { getParameter, setParameters } from "./route.js";

/** @import {Parameter} from "./route.js" */
/** @typedef {{parameter: Parameter, column: string, isReversed: boolean}} Sorting */

/**
 * @param {Parameter} parameter
 * @param {string[]} columns The first is the default.
 * @returns {Sorting}
 */
export function getSorting(parameter, columns) {
  const text = getParameter(parameter);
  const reversed = columns.includes(text ?? "") ? undefined : columns.find((name) => `-${name}` === text);
  const column = reversed ?? columns.find((name) => name === text) ?? columns[0];
  return { parameter, column, isReversed: reversed !== undefined };
}

/**
 * @param {Sorting} sorting
 * @param {string} name Choosing the present column reverses it.
 * @returns {void}
 */
export function selectColumn({ parameter, column, isReversed }, name) {
  setParameters({ [parameter]: name === column && !isReversed ? `-${name}` : name });
}

/**
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => number | string | undefined} getKey An item without a key is last in both directions.
 * @param {Sorting} sorting
 * @returns {Item[]} Items with equal keys keep their order.
 */
export function sortItems(items, getKey, { isReversed }) {
  const sign = isReversed ? -1 : 1;
  return items
    .map((item) => ({ item, key: getKey(item) ?? NaN }))
    .sort(
      ({ key: a }, { key: b }) =>
        Number(Number.isNaN(a)) - Number(Number.isNaN(b)) || sign * (Number(a > b) - Number(a < b)),
    )
    .map(({ item }) => item);
}

import { selectColumn } from "../state/sorting.js";
import { Component, Fragment, createRef, h } from "../third_party/preact/preact.mjs";
import { PointerHold, renderHoldNote } from "./pointer_hold.js";

/** @import {ComponentChildren, RefObject} from "preact" */
/** @import {Sorting} from "../state/sorting.js" */
/** @import {StableOrder} from "../state/stable_order.js" */

/** The rows that exist beyond each end of the viewport, for the keyboard and for fast scrolling. */
const OVERSCAN_ROW_COUNT = 15;

/**
 * @param {ComponentChildren} content
 * @param {string} [className]
 * @returns {ComponentChildren} A cell of a StableTable, whose content cannot change the row's height.
 */
export function renderCell(content, className) {
  return h("td", { class: className }, h("div", { class: "cell" }, content));
}

/**
 * @param {number} heightPx
 * @returns {ComponentChildren} The part of a table that stands for its rows outside the viewport.
 */
export function renderSpacer(heightPx) {
  return h("tbody", { "aria-hidden": true }, h("tr", { class: "spacer-row", style: { height: `${heightPx}px` } }));
}

/**
 * @param {string} name
 * @returns {ComponentChildren} The row of an item that no longer exists.
 */
export function renderRemovedRow(name) {
  return h("tr", { class: "ended" }, renderCell(name), renderCell("removed"));
}

/**
 * @param {Sorting} sorting
 * @param {string} name
 * @param {string} title
 * @param {ComponentChildren} [suffix]
 * @returns {ComponentChildren} The heading of a column, which sorts by it.
 */
export function renderSortHeading(sorting, name, title, suffix) {
  const order = name !== sorting.column ? "none" : sorting.isReversed ? "descending" : "ascending";
  const parts = title.split(/(?<=[_.])(?=.)/).map((part, index) => [index > 0 && h("wbr", null), part]);
  const button = h("button", { class: "link", value: name, title, onClick: () => selectColumn(sorting, name) }, parts);
  return h("th", { "aria-sort": order }, button, suffix);
}

/**
 * @param {{order: StableOrder}} props
 * @returns {ComponentChildren}
 */
export function SortButton({ order }) {
  const title = "Rows in view never move. New ones wait below them until you sort again.";
  const props = { class: "sort-again", title, "aria-disabled": order.isSorted, onClick: () => order.reset() };
  return h("button", props, "Sort again");
}

/**
 * A table whose rows have one height and keep their position. Only the rows near the viewport exist, so its cost
 * does not depend on their number. A click on a cell that is cut off shows its whole text below the table.
 * With followsOrder, which is for rows without commands, they keep their position only under a pointer.
 * @extends {Component<{id: string, order: StableOrder, headings: ComponentChildren, followsOrder?: boolean,
 *   renderRow: (key: string) => ComponentChildren}>}
 */
export class StableTable extends Component {
  /** @type {RefObject<HTMLDivElement | null>} */
  #scroller = createRef();
  #viewport = { top: 0, height: innerHeight, rowHeight: 30 };
  /** @type {{order?: StableOrder, resetCount?: number}} What the scroll position belongs to. */
  #scrolled = {};
  #detail = "";
  #hold = new PointerHold();

  /** @returns {void} */
  componentDidMount() {
    this.componentDidUpdate();
  }

  /** @returns {void} */
  componentDidUpdate() {
    const { order } = this.props;
    if (order !== this.#scrolled.order || order.resetCount !== this.#scrolled.resetCount) {
      this.#scrolled = { order, resetCount: order.resetCount };
      this.#scroller.current?.scrollTo({ top: 0 });
    }
    this.#measureViewport();
  }

  /** @returns {void} */
  #measureViewport() {
    const scroller = this.#scroller.current;
    // A scroll event can follow the table's removal.
    if (!scroller) {
      return;
    }
    const rowHeight = parseFloat(getComputedStyle(scroller).getPropertyValue("--row-height"));
    this.#viewport = { top: scroller.scrollTop, height: scroller.clientHeight, rowHeight };
    const { order, followsOrder } = this.props;
    const viewportEnd = Math.ceil((scroller.scrollTop + scroller.clientHeight) / rowHeight);
    order.pinnedCount = !followsOrder || this.#hold.hasPointer ? viewportEnd : 0;
    // The headings cover the first rows of a scrolled list, and the window can cut off both ends.
    const { top } = scroller.getBoundingClientRect();
    const headingsBottom = top + (scroller.querySelector("thead")?.offsetHeight ?? 0);
    /** @type {(y: number) => number} */
    const getRowIndex = (y) => Math.max(Math.round((y - headingsBottom + scroller.scrollTop) / rowHeight), 0);
    order.visible = {
      start: getRowIndex(Math.max(headingsBottom, 0)),
      end: getRowIndex(Math.min(top + scroller.clientHeight, innerHeight)),
    };
  }

  /**
   * @param {MouseEvent} click
   * @returns {void}
   */
  #showDetail({ target }) {
    const cell = target instanceof Element ? target.closest(".cell") : null;
    /** @type {(part: Element) => boolean} */
    const isCutOff = (part) => part.scrollHeight > part.clientHeight || part.scrollWidth > part.clientWidth;
    if (cell instanceof HTMLElement && [cell, ...cell.querySelectorAll("div, small")].some(isCutOff)) {
      this.#detail = cell.innerText;
    }
  }

  /** @returns {ComponentChildren} */
  render() {
    const { id, order, headings, followsOrder, renderRow } = this.props;
    const { top, height, rowHeight } = this.#viewport;
    const start = Math.min(Math.max(Math.floor(top / rowHeight) - OVERSCAN_ROW_COUNT, 0), order.keys.length);
    const keys = order.keys.slice(start, Math.ceil((top + height) / rowHeight) + OVERSCAN_ROW_COUNT);
    const table = h(
      "table",
      { "aria-rowcount": order.keys.length },
      h("thead", null, h("tr", null, headings)),
      renderSpacer(start * rowHeight),
      h(
        "tbody",
        { id, onClick: (/** @type {MouseEvent} */ click) => this.#showDetail(click) },
        keys.map((key) => h(Fragment, { key }, renderRow(key))),
      ),
      renderSpacer((order.keys.length - start - keys.length) * rowHeight),
    );
    const onScroll = () => {
      this.#measureViewport();
      this.forceUpdate();
    };
    // A list that gets shorter must not make the browser scroll.
    const style = { minHeight: top > 0 ? `${Math.floor(top + height)}px` : "0" };
    const closeButton = h("button", { onClick: () => (this.#detail = "") }, "Close");
    return [
      h(
        "div",
        { class: "scroll stable", ref: this.#scroller, onScroll, ...this.#hold.listeners },
        h("div", { style }, table),
      ),
      this.#detail && h("p", { class: "detail" }, h("span", null, this.#detail), closeButton),
      renderHoldNote(Boolean(followsOrder) && !order.isSorted),
    ];
  }
}

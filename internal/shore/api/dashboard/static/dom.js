// Text reaches the page only as text nodes and attribute values, never as markup.

/**
 * @template {Element} Type
 * @param {string} id
 * @param {new () => Type} type
 * @returns {Type}
 */
export function getTypedElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} with id ${id}`);
  }
  return element;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return getTypedElement(id, HTMLElement);
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} [className]
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, className = "", ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Writes only a change, so that rendering at a fixed rate causes no layout and keeps a selection.
 * @param {Element} element
 * @param {string} text
 * @returns {void}
 */
export function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/**
 * @param {Element} element
 * @param {string} name
 * @param {string} value
 * @returns {void}
 */
export function setAttribute(element, name, value) {
  if (element.getAttribute(name) !== value) {
    element.setAttribute(name, value);
  }
}

/**
 * The style sheet gives each state a shape as well as a colour.
 * @typedef {"fresh" | "widened" | "decimated" | "fault" | "partial" | "stale"} State
 */

/**
 * @param {Element} element
 * @param {State} state
 * @param {string} text
 * @returns {void}
 */
export function setBadge(element, state, text) {
  setAttribute(element, "data-state", state);
  setText(element, text);
}

/**
 * Keeps one child of a parent per key, in the keys' order. Children are reused, so they keep focus.
 * @template {HTMLElement} Child
 */
export class KeyedChildren {
  /** @type {Map<string, Child>} */
  #childByKey = new Map();
  #parent;
  #createChild;

  /**
   * @param {HTMLElement} parent
   * @param {(key: string) => Child} createChild
   */
  constructor(parent, createChild) {
    this.#parent = parent;
    this.#createChild = createChild;
    parent.replaceChildren();
  }

  /**
   * @param {string[]} keys Distinct.
   * @returns {Child[]} The child of each key.
   */
  update(keys) {
    const previous = this.#childByKey;
    this.#childByKey = new Map(keys.map((key) => [key, previous.get(key) ?? this.#createChild(key)]));
    previous.forEach((child, key) => this.#childByKey.has(key) || child.remove());
    let next = this.#parent.firstElementChild;
    for (const child of this.#childByKey.values()) {
      if (child === next) {
        next = next.nextElementSibling;
      } else {
        this.#parent.insertBefore(child, next);
      }
    }
    return [...this.#childByKey.values()];
  }
}

/** The options of a select element or a datalist. */
export class OptionList {
  #element;
  #options;

  /**
   * @param {string} id
   * @param {string} [emptyLabel] The label of the option with the empty value.
   */
  constructor(id, emptyLabel = "") {
    this.#element = getElement(id);
    this.#options = new KeyedChildren(this.#element, (value) => new Option(value || emptyLabel, value));
  }

  /**
   * @param {string[]} values
   * @param {string} [selected] It is added if values lacks it.
   * @returns {void}
   */
  update(values, selected) {
    this.#options.update([...new Set(selected === undefined ? values : [...values, selected])]);
    // Assigning an unchanged value would move the highlight of an open list.
    if (this.#element instanceof HTMLSelectElement && selected !== undefined && this.#element.value !== selected) {
      this.#element.value = selected;
    }
  }
}

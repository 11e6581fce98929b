// Builds and updates elements. A string always becomes a text node or an attribute value, never markup.

/**
 * @typedef {Node | string | false | undefined} Child
 * @typedef {Record<string, string | number>} Attributes
 */

const SVG_TAGS = new Set(["svg", "path", "rect", "title"]);
/** @type {Set<string>} */
const contentIds = new Set();

/**
 * An attribute whose name starts with "--" sets a CSS variable, because the content security policy
 * forbids style attributes.
 * @param {string} selector A tag name with optional classes, such as "td.number".
 * @param {Attributes} attributes
 * @param {...Child} children
 */
export function createElement(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) {
      element.style.setProperty(name, String(value));
    } else {
      element.setAttribute(name, String(value));
    }
  }
  element.append(...children.filter((child) => child !== false && child !== undefined));
  return element;
}

/** @type {(id: string) => HTMLElement} */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Replaces the content of the element with the given id. Nodes are reused where possible, so focus,
 * selection, tooltips and a click in progress outlast a refresh. A node with data-key is reused only for that key.
 * @param {string} id
 * @param {...Child} children
 */
export function setContent(id, ...children) {
  const focused = document.activeElement;
  contentIds.add(id);
  patchChildren(getElement(id), createElement("div", {}, ...children));
  if (focused instanceof HTMLElement && focused !== document.activeElement) {
    focused.focus({ preventScroll: true }); // Its row has moved.
  }
}

/** Removes everything that setContent has written. */
export const clearAllContent = () => contentIds.forEach((id) => getElement(id).replaceChildren());

/** @param {Node} node */
const getKey = (node) => (node instanceof Element ? node.getAttribute("data-key") : null);

/** @type {(target: Node, source: Node) => void} */
function patchChildren(target, source) {
  const replacements = [...source.childNodes];
  replacements.forEach((replacement, index) => {
    const key = getKey(replacement);
    if (key !== null && target.childNodes[index] && getKey(target.childNodes[index]) !== key) {
      target.insertBefore([...target.childNodes].find((child) => getKey(child) === key) ?? replacement.cloneNode(), target.childNodes[index]);
    }
    const node = target.childNodes[index];
    if (!node) {
      target.appendChild(replacement);
    } else if (node.nodeName !== replacement.nodeName) {
      node.replaceWith(replacement);
    } else if (node instanceof Element && replacement instanceof Element) {
      patchAttributes(node, replacement);
      patchChildren(node, replacement);
    } else if (node.nodeValue !== replacement.nodeValue) {
      node.nodeValue = replacement.nodeValue;
    }
  });
  while (target.childNodes.length > replacements.length) {
    target.lastChild?.remove();
  }
}

/** @type {(target: Element, source: Element) => void} */
function patchAttributes(target, source) {
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (value === null) {
      target.removeAttribute(name);
    } else if (name === "style") {
      /** @type {HTMLElement} */ (target).style.cssText = value;
    } else if (value !== target.getAttribute(name)) {
      target.setAttribute(name, value);
    }
  }
}

/**
 * @template Row
 * @param {{title: string, isNumber?: boolean, createCell: (row: Row) => Child | Child[]}[]} columns
 * @param {Row[]} rows
 * @param {string} emptyText Shown instead of a table without rows.
 * @param {(row: Row) => string} [getRowKey]
 */
export function createTable(columns, rows, emptyText, getRowKey) {
  if (rows.length === 0) {
    return createElement("p.empty", {}, emptyText);
  }
  const headings = columns.map((column) => createElement(column.isNumber ? "th.number" : "th", {}, column.title));
  /** @param {Row} row */
  const createCells = (row) => columns.map((column) => createElement(column.isNumber ? "td.number" : "td", {}, ...[column.createCell(row)].flat()));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows.map((row) => createElement("tr", getRowKey ? { "data-key": getRowKey(row) } : {}, ...createCells(row)))));
}

/** @typedef {{color: string, title: string, text: string}} Notice The color is a class in widgets.css. */

/** @param {Notice} notice */
export const createNotice = ({ color, title, text }) => createElement(`p.notice.${color}`, {}, createElement("strong", {}, title), " ", text);

// Builds and updates elements. A string always becomes a text node or an attribute value, never markup.

/**
 * @typedef {Node | string | false | undefined} Child
 * @typedef {Record<string, string | number>} Attributes
 */

const SVG_TAGS = new Set(["svg", "path", "rect", "title"]);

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
 * selection, tooltips and a click in progress outlast a refresh.
 * @param {string} id
 * @param {...Child} children
 */
export function setContent(id, ...children) {
  patchChildren(getElement(id), createElement("div", {}, ...children));
}

/** @type {(target: Node, source: Node) => void} */
function patchChildren(target, source) {
  const replacements = [...source.childNodes];
  while (target.childNodes.length > replacements.length) {
    target.lastChild?.remove();
  }
  replacements.forEach((replacement, index) => {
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
 */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p.empty", {}, emptyText);
  }
  const headings = columns.map((column) => createElement(column.isNumber ? "th.number" : "th", {}, column.title));
  /** @param {Row} row */
  const createCells = (row) => columns.map((column) => createElement(column.isNumber ? "td.number" : "td", {}, ...[column.createCell(row)].flat()));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows.map((row) => createElement("tr", {}, ...createCells(row)))));
}

/** @typedef {{color: string, title: string, text: string}} Notice The color is a class in widgets.css. */

/** @param {Notice} notice */
export const createNotice = ({ color, title, text }) => createElement(`p.notice.${color}`, {}, createElement("strong", {}, title), " ", text);

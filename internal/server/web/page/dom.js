// Every string reaches the page through these functions, as a text node or an attribute's value.

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 * @returns {T}
 */
function byID(id, type) {
  const found = document.getElementById(id);
  if (!(found instanceof type)) throw new Error(`the page has no #${id}`);
  return found;
}

/** @param {string} id */
const part = (id) => byID(id, HTMLElement);

/**
 * Spells out the characters that would be invisible, or would reorder the text around them.
 * @param {string} text
 */
function visible(text) {
  return text.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string | false | undefined} Child */

/**
 * Replaces an element's children.
 * @template {Element} T
 * @param {T} element
 * @param {Child[]} children
 */
function fill(element, ...children) {
  element.replaceChildren(...children.flatMap((c) => (!c ? [] : [typeof c === "string" ? visible(c) : c])));
  return element;
}

/**
 * Is fill for children with no handlers. It changes only what differs, so a selection, the focus and a scroll position stay.
 * @param {Element} element
 * @param {Child[]} children
 */
function refill(element, ...children) {
  const wanted = [...fill(document.createElement("div"), ...children).childNodes];
  wanted.forEach((node, i) => {
    const old = element.childNodes[i];
    if (!old) element.append(node);
    else if (old.isEqualNode(node)) return;
    else if (!(old instanceof Element && node instanceof Element) || old.tagName !== node.tagName)
      old.replaceWith(node);
    else {
      for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of node.attributes) old.setAttribute(name, value);
      refill(old, ...node.childNodes);
    }
  });
  while (element.childNodes.length > wanted.length) element.lastChild?.remove();
}

/**
 * Sets an element's text, unless it has that already. So a selection in it stays, and a screen reader is not told twice.
 * @type {(element: HTMLElement, text: string) => HTMLElement}
 */
const say = (element, text) => (element.textContent === visible(text) ? element : fill(element, text));

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 */
function withAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => HTMLElement} */
const html = (tag, attributes, ...children) =>
  fill(withAttributes(document.createElement(tag), attributes), ...children);

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
const svg = (tag, attributes, ...children) =>
  fill(withAttributes(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes), ...children);

/** @param {string | false | undefined} text */
const quiet = (text) => text && html("span", { class: "quiet" }, text);

/** @param {string} outcome */
const badge = (outcome) => html("span", { class: `badge ${outcome}` }, outcome);

/**
 * Cuts out the middle, since names tend to differ at the end.
 * @type {(text: string, most: number) => string}
 */
const shorten = (text, most) => {
  const letters = text.length > most ? [...text] : [];
  if (letters.length <= most) return text;
  return `${letters.slice(0, Math.ceil(most / 2) - 1).join("")}…${letters.slice(-Math.floor(most / 2)).join("")}`;
};

/** @param {number} n */
const count = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

/** @type {(n: number, noun: string) => string} */
const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @type {<T>(list: Iterable<T>, value: (item: T) => number) => number} */
const sum = (list, value) => [...list].reduce((total, item) => total + value(item), 0);

/** @type {(ms: number) => Promise<void>} */
const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** @param {number} then by performance.now */
const secondsSince = (then) => Math.round((performance.now() - then) / 1000);

/** @param {unknown} error */
const messageOf = (error) => (error instanceof Error ? error.message : String(error));

/** @param {number} ms since 1970, or NaN */
function minuteOrDate(ms) {
  if (Number.isNaN(ms)) return "–";
  const today = new Date(ms).toDateString() === new Date().toDateString();
  return (today ? MINUTE_FORMAT : DATE_FORMAT).format(ms).replace(/(?<!,) /g, "\u00a0");
}

const MINUTE_FORMAT = new Intl.DateTimeFormat([], { hour: "numeric", minute: "2-digit" });
const DATE_FORMAT = new Intl.DateTimeFormat([], { month: "short", day: "numeric", hour: "numeric", minute: "2-digit" });

/** @param {string} [time] */
function timeOrDate(time) {
  if (!time) return "–";
  const at = new Date(time);
  return at.toDateString() === new Date().toDateString() ? at.toLocaleTimeString() : at.toLocaleString();
}

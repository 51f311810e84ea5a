// Builds elements. Strings only ever become text nodes, so names and messages cannot add markup.

/** The class that gives each state its color. */
const TONES = new Map(
  Object.entries({
    good: ["up", "passed", "deployed", "accepted", "holds", "routed", "selected", "gained", "converged"],
    warning: ["recovering", "committed", "unknown", "converging", "down", "warning"],
    bad: ["unreachable", "rejected", "refused", "fails", "prohibited", "lost", "error", "incomplete", "split"],
    active: ["changed", "leader", "verifying", "preparing", "activating"],
  }).flatMap(([tone, states]) => states.map((state) => [state, tone])),
);

/** @param {string} state */
export const getTone = (state) => TONES.get(state) ?? "";

/** @param {number} count */
export const formatCount = (count) => count.toLocaleString("en-US");

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** Returns a form control. @param {string} id */
export const getControl = (id) => /** @type {HTMLInputElement} */ (getElement(id));

/**
 * Replaces the children of `element`.
 * @template {Element} T
 * @param {T} element
 * @param {Content[]} content
 */
export function setContent(element, ...content) {
  /** @type {(item: Content) => (Node | string)[]} */
  const listNodes = (item) => {
    if (Array.isArray(item)) return item.flatMap(listNodes);
    if (typeof item === "number") return [formatCount(item)];
    return item ? [item] : [];
  };
  element.replaceChildren(...listNodes(content));
  return element;
}

/**
 * @param {string} selector A tag with optional classes, such as `div.card`.
 * @param {Content[]} content
 */
export function createElement(selector, ...content) {
  const [tag, ...classes] = selector.split(".");
  return setContent(Object.assign(document.createElement(tag), { className: classes.join(" ") }), content);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Content[]} content
 */
export function createShape(tag, attributes, ...content) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  return setContent(shape, content);
}

/** @param {string} state */
export const createBadge = (state, label = state) =>
  createElement(`span.badge.${getTone(state)}`, label.replaceAll("_", " "));

/** @type {(title: Content, ...content: Content[]) => HTMLElement} */
export const createCard = (title, ...content) => createElement("div.card", createElement("h2", title), content);

/** @type {(label: string, value: Content, isBad?: boolean) => HTMLElement} */
export const createTile = (label, value, isBad) =>
  createElement(
    `div.card.tile.${isBad ? "bad" : ""}`,
    createElement("span.muted", label),
    createElement("strong", value),
  );

/** @type {(label: string, onclick: () => void, disabled?: boolean) => HTMLElement} */
export const createButton = (label, onclick, disabled = false) =>
  Object.assign(createElement("button", label), { onclick, disabled });

/** @param {unknown} error */
export const describeError = (error) => (error instanceof Error ? error.message : String(error));

/** @param {unknown} error */
export const createErrorNotice = (error) => createElement("pre.notice.bad", describeError(error));

/** @param {string[]} path Router names; empty if there is no route. */
export const createPath = (path) =>
  path.length
    ? createElement(
        "span.path",
        path.map((name) => createElement("code", name)),
      )
    : createBadge("prohibited");

/**
 * @param {string[]} headers A leading `#` marks a column of numbers.
 * @param {Content[][]} rows
 */
export function createTable(headers, rows) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      cells.map((cell, index) => createElement(headers[index].startsWith("#") ? `${tag}.number` : tag, cell)),
    );
  const labels = headers.map((header) => header.replace("#", ""));
  return createElement(
    "table",
    createRow("th", labels),
    rows.map((row) => createRow("td", row)),
  );
}

/**
 * Returns a card with a table, or nothing if there are no rows.
 * @type {(title: string, headers: string[], rows: Content[][]) => Content}
 */
export const createTableCard = (title, headers, rows) =>
  rows.length > 0 && createCard(title, createTable(headers, rows));

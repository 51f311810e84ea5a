// Builds elements. Strings only ever become text nodes, so names and messages cannot add markup.

import { ApiError } from "./api.js";

/** The class that gives each state its color. */
const TONES = new Map(
  Object.entries({
    good: [
      "up",
      "passed",
      "deployed",
      "accepted",
      "holds",
      "routed",
      "selected",
      "multipath",
      "gained",
      "converged",
      "recovery",
    ],
    warning: ["recovering", "committed", "unknown", "converging", "down", "warning", "events"],
    bad: ["unreachable", "rejected", "refused", "fails", "prohibited", "lost", "error", "failure"],
    active: ["changed", "leader", "verifying", "preparing", "activating", "rollout"],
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
 * Replaces the children of `element`. If one had the focus, the equal link or button among the new ones gets it.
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
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  element.replaceChildren(...listNodes(content));
  if (focused && !focused.isConnected) {
    const getKey = (/** @type {Element} */ control) =>
      control.getAttribute("href") ?? control.ariaLabel ?? control.textContent;
    const controls = /** @type {HTMLElement[]} */ ([...element.querySelectorAll("a, button")]);
    controls.find((control) => getKey(control) === getKey(focused))?.focus({ preventScroll: true });
  }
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

/** A button with a `disabledReason` is disabled. @type {(label: string, onclick: () => void, disabledReason?: string) => HTMLElement} */
export const createButton = (label, onclick, disabledReason = "") =>
  Object.assign(createElement("button", label), { onclick, disabled: Boolean(disabledReason), title: disabledReason });

/** @type {(href: string, label: string) => HTMLElement} */
export const createLink = (href, label) => Object.assign(createElement("a", label), { href });

/** Returns an area that the keyboard can scroll. @type {(label: string, ...content: Content[]) => HTMLElement} */
export const createScrollArea = (label, ...content) =>
  Object.assign(createElement("div.scroll", content), { tabIndex: 0, role: "group", ariaLabel: label });

/** Returns a message for the user. Any error but an `ApiError` is a bug, and goes to the console. @param {unknown} error */
export function describeError(error) {
  if (error instanceof ApiError) return error.message;
  reportError(error);
  return "The page cannot show the controller's response. Reload it; the browser's console has the details.";
}

/** The function that repeats each failed request, by its notice. @type {Map<Element, () => void>} */
const retries = new Map();

/** If `error` is transient, `retryFailedRequests` calls `retry`. @type {(error: unknown, retry?: () => void) => HTMLElement} */
export const createErrorNotice = (error, retry) => {
  const notice = createElement("pre.notice.bad", describeError(error));
  if (retry && error instanceof ApiError && ["unavailable", "busy", "timeout"].includes(error.kind))
    retries.set(notice, retry);
  return notice;
};

/** Repeats each request whose transient error is still on the page. */
export function retryFailedRequests() {
  const entries = [...retries];
  retries.clear();
  for (const [notice, retry] of entries) if (notice.isConnected) retry();
}

/** @param {string} time In RFC 3339. */
export const createTime = (time) => createElement("time", new Date(time).toLocaleString());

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
  const labels = headers.map((header) => header.replace("#", ""));
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      cells.map((content, index) => {
        const cell = createElement(headers[index].startsWith("#") ? `${tag}.number` : tag, content);
        // A narrow window shows the label in the cell.
        cell.dataset.label = labels[index];
        return cell;
      }),
    );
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
  rows.length > 0 && createCard(title, createScrollArea(title, createTable(headers, rows)));

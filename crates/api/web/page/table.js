// A card with a long table that scrolls and has a filter. New rows keep the filter and the scroll position.

import { createButton, createElement, createScrollArea, createTable, setContent } from "./dom.js";

const INITIAL_ROW_LIMIT = 200;

/** @type {(content: Content) => string} */
const extractText = (content) =>
  Array.isArray(content)
    ? content.map(extractText).join(" ")
    : String(content instanceof Node ? content.textContent : content || "");

export class FilteredTable {
  /** @type {Content[][]} */
  #rows = [];
  #isPending = false;
  #rowLimit = INITIAL_ROW_LIMIT;
  #heading = createElement("h2.grow");
  #filter = Object.assign(document.createElement("input"), { type: "search", placeholder: "Filter", size: 12 });

  /**
   * @param {HTMLElement} card
   * @param {string} title
   * @param {string[]} headers
   * @param {(row: Content[]) => Content[]} decorateRow
   */
  constructor(card, title, headers, decorateRow = (row) => row) {
    this.decorateRow = decorateRow;
    this.card = card;
    this.title = title;
    this.headers = headers;
    this.area = createScrollArea(title);
    this.#filter.ariaLabel = `Filter ${title.toLowerCase()}`;
    this.#filter.oninput = () => this.showRows(this.#rows, this.#isPending);
    setContent(card, createElement("div.row", this.#heading, this.#filter), this.area).hidden = true;
  }

  /**
   * Hides the card if there are no rows. A row may be text, which `decorateRow` turns into elements only if it is shown.
   * @param {Content[][]} rows
   * @param {boolean} isPending Whether rows will follow. A card that is shown then stays, with its height and its filter.
   */
  showRows(rows, isPending = false) {
    this.area.style.minHeight = isPending ? `${this.area.offsetHeight}px` : "";
    [this.#rows, this.#isPending] = [rows, isPending];
    const query = this.#filter.value.trim().toLowerCase();
    const matches = query ? rows.filter((row) => extractText(row).toLowerCase().includes(query)) : rows;
    const showAllRows = () => {
      this.#rowLimit = Infinity;
      this.showRows(rows);
      this.area.focus();
    };
    this.card.hidden = !rows.length && (this.card.hidden || !isPending);
    const count = isPending ? "updating" : [query && [matches.length, " of "], rows.length];
    setContent(this.#heading, `${this.title} (`, count, ")");
    setContent(
      this.area,
      createTable(this.headers, matches.slice(0, this.#rowLimit).map(this.decorateRow)),
      matches.length > this.#rowLimit && createButton("Show all rows", showAllRows),
    );
  }
}

// The undo history of one file. The browser has a single history for the page, and a change of file clears it.

/** Edits within this interval of each other are one step. */
const GROUP_INTERVAL_MS = 700;
const MAX_STEP_COUNT = 100;

export class UndoHistory {
  /** The texts that each direction restores, nearest last. @type {Record<"undo" | "redo", string[]>} */
  #texts = { undo: [], redo: [] };
  #editTime = -Infinity;

  /** @param {string} oldText The text before the edit. */
  recordEdit(oldText) {
    const isNewStep = performance.now() - this.#editTime > GROUP_INTERVAL_MS;
    if (isNewStep) this.#texts = { undo: [...this.#texts.undo, oldText].slice(-MAX_STEP_COUNT), redo: [] };
    this.#editTime = performance.now();
  }

  /**
   * Returns the text one step from `currentText`, if there is one, and the offset of the first difference.
   * @param {"undo" | "redo"} direction
   * @param {string} currentText
   */
  takeStep(direction, currentText) {
    const text = this.#texts[direction].pop();
    if (text === undefined) return;
    this.#texts[direction === "undo" ? "redo" : "undo"].push(currentText);
    this.#editTime = -Infinity;
    let offset = 0;
    while (offset < text.length && text[offset] === currentText[offset]) offset++;
    return { text, offset };
  }
}

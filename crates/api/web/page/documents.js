// The text area of the editor: one CodeMirror document for each file, with its own selection and undo history.

import {
  Compartment,
  EditorState,
  EditorView,
  defaultKeymap,
  drawSelection,
  history,
  historyKeymap,
  keymap,
  lineNumbers,
} from "./codemirror.js";

const THEME = EditorView.theme({
  "&": { height: "100%" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { font: "var(--mono)" },
  ".cm-gutters": { border: "none", background: "var(--page)", color: "var(--muted)" },
  ".cm-cursor": { borderColor: "var(--text)" },
  ".cm-selectionBackground": { background: "color-mix(in srgb, var(--accent) 30%, var(--card)) !important" },
});

/**
 * Returns the offset in `newText` that corresponds to `offset` in `oldText`: the same column of the nearest equal
 * line, preferably one with equal neighbors. Without an equal line, the line number stays.
 * @type {(offset: number, oldText: EditorState["doc"], newText: EditorState["doc"]) => number}
 */
const mapOffset = (offset, oldText, newText) => {
  const { number, from } = oldText.lineAt(offset);
  const [oldLines, newLines] = [oldText.toJSON(), newText.toJSON()];
  /** Returns the numbers of the lines that equal the old one, with `radius` lines on each side. @param {number} radius */
  const findLines = (radius) =>
    newLines.flatMap((_, index) =>
      [-radius, 0, radius].every((delta) => newLines[index + delta] === oldLines[number - 1 + delta]) ? index + 1 : [],
    );
  const numbers = [1, 0].map(findLines).find((matches) => matches.length) ?? [Math.min(number, newText.lines)];
  const line = newText.line(numbers.sort((left, right) => Math.abs(left - number) - Math.abs(right - number))[0]);
  return Math.min(line.from + offset - from, line.to);
};

export class Documents {
  /** The name of the file that is shown. */
  name = "";
  /** @type {Sources["files"]} */
  #files = {};
  /** The last state of each file that has been shown. The view has that of the shown one. @type {Map<string, EditorState>} */
  #states = new Map();
  #readOnly = new Compartment();

  /**
   * @param {HTMLElement} host
   * @param {(name: string, text: string) => void} onEdit
   * @param {Record<string, () => boolean>} commands By key. If one returns false, CodeMirror's own command runs.
   */
  constructor(host, onEdit, commands) {
    const bindings = Object.entries(commands).map(([key, run]) => ({ key, run }));
    this.extensions = [
      THEME,
      lineNumbers(),
      drawSelection(),
      history(),
      keymap.of([...bindings, ...defaultKeymap, ...historyKeymap]),
      this.#readOnly.of([]),
      // Chromium delivers mutation records only after some script has run. If that were CodeMirror's scroll handler, it
      // would read the typed text with the old selection, and leave the caret before it.
      EditorView.domEventObservers({ input: () => {} }),
      EditorView.contentAttributes.of({ "aria-label": "Policy source" }),
      EditorView.updateListener.of((update) => update.docChanged && onEdit(this.name, update.state.sliceDoc())),
    ];
    // In a shadow root CodeMirror needs no `style` element, which the content security policy prohibits.
    const root = host.attachShadow({ mode: "open" });
    this.view = new EditorView({ root, parent: root });
  }

  /** @param {string} name */
  getState(name) {
    if (name === this.name) return this.view.state;
    const state = this.#states.get(name) ?? EditorState.create({ doc: this.#files[name], extensions: this.extensions });
    this.#states.set(name, state);
    return state;
  }

  /**
   * Replaces the files. Each keeps its selection, and an unchanged one also its undo history.
   * @param {Sources} sources
   */
  loadSources({ root, files }) {
    /** @type {(name: string, doc: string) => EditorState} */
    const createState = (name, doc) => {
      const old = this.getState(name);
      if (old.sliceDoc() === doc) return old;
      const state = EditorState.create({ doc, extensions: this.extensions });
      const { main } = old.selection;
      const [anchor, head] = [main.anchor, main.head].map((offset) => mapOffset(offset, old.doc, state.doc));
      return state.update({ selection: { anchor, head } }).state;
    };
    const scroll = this.view.scrollSnapshot();
    const names = [...this.#states.keys()].filter((name) => name in files);
    this.#states = new Map(names.map((name) => [name, createState(name, files[name])]));
    this.#files = files;
    if (!this.#states.has(this.name)) return this.#showState(root);
    this.#showState(this.name);
    this.view.dispatch({ effects: scroll });
    if (this.view.hasFocus) this.view.dispatch({ scrollIntoView: true });
  }

  /**
   * Shows a file, with `selection` or else its last one in the center. The focus stays where it is.
   * @param {string} name
   * @param {{ anchor: number, head: number }} selection
   */
  showFile(name, selection = this.getState(name).selection.main) {
    this.#states.set(this.name, this.view.state);
    this.#showState(name);
    const { anchor, head } = selection;
    this.view.dispatch({ selection: { anchor, head } });
    this.view.dispatch({ effects: EditorView.scrollIntoView(this.view.state.selection.main, { y: "center" }) });
  }

  /** @param {boolean} isReadOnly */
  setReadOnly(isReadOnly) {
    if (isReadOnly === this.view.state.readOnly) return;
    this.view.dispatch({ effects: this.#readOnly.reconfigure(EditorState.readOnly.of(isReadOnly)) });
  }

  /** @param {string} name */
  #showState(name) {
    const [{ readOnly }, state] = [this.view.state, this.#states.get(name) ?? this.getState(name)];
    this.name = name;
    if (state !== this.view.state) this.view.setState(state);
    this.setReadOnly(readOnly);
  }
}

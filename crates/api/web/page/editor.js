// The policy editor: the draft's files, with line numbers, search and undo.

import { getControl, getElement, setContent } from "./dom.js";
import { addDraftListener, editFile, getDraft, getNewestVersion, isEdited, isLocked, startDraft } from "./draft.js";
import { scheduleCheck } from "./proof.js";
import { UndoHistory } from "./undo.js";

/** The size of a character of the font `--mono`, in pixels. */
const [CHARACTER_WIDTH, LINE_HEIGHT] = [7.82, 20];

const source = getControl("source");
const fileSelector = getControl("file");
let shownDraft = getDraft();
let shownLineCount = 0;
/** By file name. @type {Map<string, UndoHistory>} */
let undoHistories = new Map();

const getText = () => getDraft().sources.files[fileSelector.value];

export function initializeEditor() {
  source.oninput = () => {
    undoHistories.get(fileSelector.value)?.recordEdit(getText());
    editFile(fileSelector.value, source.value);
  };
  source.onkeydown = (event) => {
    const key = (event.ctrlKey || event.metaKey) && !event.altKey && event.key.toLowerCase();
    if (key === "z" || key === "y") restoreText(event, key === "y" || event.shiftKey ? "redo" : "undo");
  };
  source.onbeforeinput = (event) => {
    if (event.inputType.startsWith("history")) restoreText(event, event.inputType === "historyUndo" ? "undo" : "redo");
  };
  source.onscroll = () => (getElement("line-numbers").scrollTop = source.scrollTop);
  fileSelector.onchange = () => showFile(fileSelector.value);
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    setContent(getElement("search-result"), !selectNextMatch(getControl("search-text").value) && "Not found");
  };
  getElement("reset").onclick = () => openVersion(getNewestVersion());
  addDraftListener(showDraft);
}

/**
 * Shows the editor with a draft of `version`, unless a request is in progress or the user keeps their edits.
 * @param {VersionSource} version
 */
export function openVersion(version) {
  if (!isLocked()) {
    if (isEdited() && !confirm("Discard the edits in the policy editor?")) return;
    startDraft(version);
  }
  location.hash = "policy";
}

function showDraft() {
  const [{ sources, base }, previous] = [getDraft(), shownDraft];
  shownDraft = getDraft();
  source.readOnly = getControl("reset").disabled = isLocked();
  if (sources === previous.sources) return;
  if (base !== previous.base || sources === base.source) {
    const [names, selectedName] = [Object.keys(sources.files), fileSelector.value];
    undoHistories = new Map(names.map((name) => [name, new UndoHistory()]));
    setContent(
      fileSelector,
      names.map((name) => new Option(name, name)),
    );
    showFile(names.includes(selectedName) ? selectedName : sources.root);
  }
  showLineNumbers();
  scheduleCheck(sources, selectLocation);
}

/** @param {string} name */
function showFile(name) {
  fileSelector.value = name;
  source.value = getText();
  showLineNumbers();
}

function showLineNumbers() {
  const lines = getText().split("\n");
  if (lines.length === shownLineCount) return;
  shownLineCount = lines.length;
  setContent(getElement("line-numbers"), lines.map((_, index) => index + 1).join("\n"));
}

/** Replaces the browser's undo or redo in `event`. @type {(event: Event, direction: "undo" | "redo") => void} */
const restoreText = (event, direction) => {
  event.preventDefault();
  const step = !isLocked() && undoHistories.get(fileSelector.value)?.takeStep(direction, getText());
  if (!step) return;
  source.value = step.text;
  editFile(fileSelector.value, step.text);
  selectRange(step.offset, step.offset);
};

/** Searches from the cursor through every file, ignoring case. Returns whether it found `query`. @param {string} query */
function selectNextMatch(query) {
  const { files } = getDraft().sources;
  const names = Object.keys(files);
  const index = names.indexOf(fileSelector.value);
  const pattern = new RegExp(query.replace(/\W/g, "\\$&"), "gi");
  pattern.lastIndex = source.selectionEnd ?? 0;
  for (const name of [...names.slice(index), ...names.slice(0, index + 1)]) {
    const match = pattern.exec(files[name]);
    if (!match) continue;
    showFile(name);
    selectRange(match.index, pattern.lastIndex);
    return true;
  }
  return false;
}

/** @param {SourceLocation} location */
function selectLocation({ file, line, column, end_line, end_column }) {
  showFile(file);
  const lines = source.value.split("\n");
  /** @type {(line: number, column: number) => number} */
  const getOffset = (line, column) =>
    [...lines.slice(0, line - 1), [...(lines[line - 1] ?? "")].slice(0, column - 1).join("")].join("\n").length;
  selectRange(getOffset(line, column), getOffset(end_line, end_column));
}

/** Selects the text between two offsets, and scrolls it to the center. @type {(start: number, end: number) => void} */
const selectRange = (start, end) => {
  const lines = getText().slice(0, start).split("\n");
  source.setSelectionRange(start, end);
  source.focus();
  source.scrollTo(
    lines[lines.length - 1].length * CHARACTER_WIDTH - source.clientWidth / 2,
    lines.length * LINE_HEIGHT - source.clientHeight / 2,
  );
};

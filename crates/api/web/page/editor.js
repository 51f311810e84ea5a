// The policy editor: the draft's files, with a search through all of them.

import { fetchBaseInventory } from "./api.js";
import { Documents } from "./documents.js";
import { describeError, formatCount, getControl, getElement, setContent } from "./dom.js";
import {
  addBaseFiles,
  addDraftListener,
  editFile,
  getDraft,
  getNewestVersion,
  isEdited,
  isLocked,
  startDraft,
  undoMerge,
  updateDraft,
} from "./draft.js";
import { scheduleCheck } from "./proof.js";
import { isInventoryFile, listEditedFiles } from "./sources.js";

/** The most files that the selector lists. */
const MAX_LISTED_COUNT = 200;

const fileSelector = getControl("file");
const fileFilter = getControl("file-filter");
const searchField = getControl("search-text");
/** The sources that `documents` has. */
let shownSources = getDraft().sources;
/** Whether the draft is changing because of an edit in `documents`. */
let isTyping = false;

const documents = new Documents(
  getElement("source"),
  (name, text) => {
    isTyping = true;
    editFile(name, text);
    isTyping = false;
  },
  { "Mod-f": focusSearch, "Mod-z": undoMerge },
);

export const focusEditor = () => documents.view.focus();

function focusSearch() {
  searchField.focus();
  searchField.select();
  return true;
}

export function initializeEditor() {
  fileSelector.onchange = () => documents.showFile(fileSelector.value);
  fileFilter.oninput = () => {
    const [first] = listMatchingFiles();
    if (first !== undefined && fileFilter.value.trim()) documents.showFile(first);
    showFileNames();
  };
  getElement("search").onsubmit = (event) => {
    event.preventDefault();
    setContent(getElement("search-result"), !selectNextMatch(searchField.value) && "Not found");
  };
  searchField.onkeydown = (event) => void (event.key === "Escape" && focusEditor());
  getElement("reset").onclick = () => openVersion(getNewestVersion());
  getElement("open-inventory").onclick = () =>
    openInventory().catch((error) => setContent(getElement("search-result"), describeError(error)));
  addDraftListener(showDraft);
}

/** Adds the inventory of the draft's base to its files, unless it has it, and shows the links. */
async function openInventory() {
  const { base } = getDraft();
  if (!Object.keys(base.source.files).some(isInventoryFile)) {
    const extended = await fetchBaseInventory(base);
    if (getDraft().base !== base || isLocked()) return;
    addBaseFiles(extended);
  }
  documents.showFile(Object.keys(shownSources.files).filter(isInventoryFile)[1]);
  showFileNames();
}

/**
 * Shows the editor with a draft of `version`, unless a request is in progress or the user keeps their edits.
 * @param {VersionSource} version
 * @param {Pick<Draft, "sources" | "message" | "assertions" | "overrides">} [edit] That of a change request.
 */
export function openVersion(version, edit) {
  if (!isLocked()) {
    if (isEdited() && !confirm("Discard the edits in the policy editor?")) return;
    startDraft(version, edit?.sources, edit?.message);
    if (edit) {
      updateDraft({ assertions: edit.assertions, overrides: edit.overrides });
      const [name] = listEditedFiles(version.source, edit.sources);
      if (name) documents.showFile(name);
      showFileNames();
    }
  }
  location.hash = "policy";
}

/** @param {string} name */
const isFileEdited = (name) => shownSources.files[name] !== getDraft().base.source.files[name];

/** @param {string} name */
const formatFileLabel = (name) => (isFileEdited(name) ? `${name} (edited)` : name);

function listMatchingFiles() {
  const query = fileFilter.value.trim().toLowerCase();
  return Object.keys(shownSources.files).filter((name) => formatFileLabel(name).toLowerCase().includes(query));
}

/** Lists the shown file and those that match the filter, with the edited ones first. */
function showFileNames() {
  const names = [...new Set([...listMatchingFiles(), documents.name])];
  names.sort((left, right) => Number(isFileEdited(right)) - Number(isFileEdited(left)));
  const listed = names.filter((name, index) => index < MAX_LISTED_COUNT || name === documents.name);
  const omittedLabel = `${formatCount(names.length - listed.length)} more: use "Find a file"`;
  setContent(
    fileSelector,
    listed.map((name) => new Option(formatFileLabel(name), name, false, name === documents.name)),
    listed.length < names.length && Object.assign(new Option(omittedLabel), { disabled: true }),
  );
}

function showDraft() {
  const { sources } = getDraft();
  getControl("reset").disabled = isLocked();
  documents.setReadOnly(isLocked());
  if (sources === shownSources) return;
  shownSources = sources;
  if (isTyping) {
    const option = fileSelector.querySelector("option:checked");
    if (option) option.textContent = formatFileLabel(documents.name);
  } else {
    documents.loadSources(sources);
    showFileNames();
  }
  scheduleCheck(sources, selectLocation);
}

/** @type {(name: string, anchor: number, head: number) => void} */
const selectRange = (name, anchor, head) => {
  documents.showFile(name, { anchor, head });
  showFileNames();
};

/** Searches from the cursor through every file, ignoring case. Returns whether it found `query`. @param {string} query */
function selectNextMatch(query) {
  const names = Object.keys(shownSources.files);
  const index = names.indexOf(documents.name);
  // The JSON of bgpq4 has `\/` for the `/` of a prefix.
  const parts = query.split("/").map((part) => part.replace(/\W/g, "\\$&"));
  const pattern = new RegExp(parts.join("\\\\?/"), "gi");
  pattern.lastIndex = documents.view.state.selection.main.to;
  for (const name of [...names.slice(index), ...names.slice(0, index + 1)]) {
    const match = pattern.exec(shownSources.files[name]);
    if (!match) continue;
    selectRange(name, match.index, pattern.lastIndex);
    return true;
  }
  return false;
}

/** @param {SourceLocation} location */
function selectLocation({ file, line, column, end_line, end_column }) {
  if (!(file in shownSources.files)) return;
  const { doc } = documents.getState(file);
  /** @type {(line: number, column: number) => number} */
  const getOffset = (line, column) => {
    const { from, text } = doc.line(Math.min(line, doc.lines));
    return from + [...text].slice(0, column - 1).join("").length;
  };
  selectRange(file, getOffset(line, column), getOffset(end_line, end_column));
  focusEditor();
}

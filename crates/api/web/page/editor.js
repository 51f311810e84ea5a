// The policy editor: the draft's files, with diagnostics and the derivation tree while typing.

import { requestJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createErrorNotice,
  createTable,
  getControl,
  getElement,
  getTone,
  setContent,
} from "./dom.js";
import { addDraftListener, editFile, getDraft, getNewestVersion, isEdited, isLocked, startDraft } from "./draft.js";

const CHECK_DELAY_MS = 200;

const source = getControl("source");
const fileSelector = getControl("file");
let shownSources = getDraft().sources;
/** The timer of the newest check, which also identifies its response. */
let checkTimer = 0;

export function initializeEditor() {
  source.oninput = () => editFile(fileSelector.value, source.value);
  source.onscroll = () => (getElement("line-numbers").scrollTop = source.scrollTop);
  fileSelector.onchange = () => showFile(fileSelector.value);
  getElement("reset").onclick = () => openVersion(getNewestVersion());
  addEventListener("beforeunload", (event) => isEdited() && event.preventDefault());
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
  const { sources, base } = getDraft();
  source.readOnly = getControl("reset").disabled = isLocked();
  if (sources === shownSources) return;
  shownSources = sources;
  if (sources === base.source) {
    setContent(
      fileSelector,
      Object.keys(sources.files).map((name) => new Option(name, name)),
    );
    showFile(sources.root);
  }
  showLineNumbers();
  scheduleCheck();
}

/** @param {string} name */
function showFile(name) {
  fileSelector.value = name;
  source.value = getDraft().sources.files[name];
  showLineNumbers();
}

function showLineNumbers() {
  const numbers = source.value.split("\n").map((_, index) => index + 1);
  setContent(getElement("line-numbers"), numbers.join("\n"));
}

function scheduleCheck() {
  clearTimeout(checkTimer);
  document.querySelector("#proof h2 .badge")?.replaceWith(createBadge("checking"));
  const timer = window.setTimeout(async () => {
    const [notices, proof] = await requestJson("check", shownSources).then(createProof, (error) => [
      createErrorNotice(error),
    ]);
    if (timer !== checkTimer) return;
    setContent(getElement("diagnostics"), notices);
    setContent(getElement("proof"), proof);
  }, CHECK_DELAY_MS);
  checkTimer = timer;
}

/** @param {SourceReport} report */
function createProof({ diagnostics, check }) {
  const notices = diagnostics.map(({ severity, rendered, location }) => {
    const notice = createElement(`button.notice.${getTone(severity)}`, createElement("pre", rendered));
    return Object.assign(notice, { title: "Select in the editor", onclick: () => selectLocation(location) });
  });
  const title = ["Derivation ", createBadge(check?.accepted ? "accepted" : "rejected")];
  const headers = ["Expression", "Monotonic", "Strictly monotonic", "Isotonic"];
  return [notices, check && createCard(title, createTable(headers, listDerivationRows(check.derivation)))];
}

/**
 * Returns a row for `node` and each descendant. `branch` precedes its label, and `indent` those of its children.
 * @param {Derivation} node
 * @returns {Content[][]}
 */
function listDerivationRows({ name, constructor, properties, children }, branch = "", indent = "") {
  const label = createElement(
    "pre",
    createElement("span.muted", branch),
    name && [createElement("strong", name), " = "],
    constructor,
  );
  const verdicts = [properties.monotonic, properties.strictly_monotonic, properties.isotonic];
  const descendants = children.flatMap((child, index) =>
    index < children.length - 1
      ? listDerivationRows(child, `${indent}├ `, `${indent}│ `)
      : listDerivationRows(child, `${indent}└ `, `${indent}  `),
  );
  // A property that fails is no error, so it has no color.
  return [
    [label, ...verdicts.map((verdict) => createBadge(verdict === "fails" ? "" : verdict, verdict))],
    ...descendants,
  ];
}

/** @param {SourceLocation} location */
function selectLocation({ file, line, column, end_line, end_column }) {
  showFile(file);
  const lines = source.value.split("\n");
  /** @type {(line: number, column: number) => number} */
  const getOffset = (line, column) =>
    [...lines.slice(0, line - 1), [...(lines[line - 1] ?? "")].slice(0, column - 1).join("")].join("\n").length;
  source.focus();
  source.setSelectionRange(getOffset(line, column), getOffset(end_line, end_column));
  source.scrollTop = (source.scrollHeight * line) / lines.length - source.clientHeight / 2;
}

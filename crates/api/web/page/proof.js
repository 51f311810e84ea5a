// The diagnostics and the derivation tree of the draft, which follow each edit.

import { requestJson } from "./api.js";
import { encodeDraft } from "./draft.js";
import { parseLocation } from "./location.js";
import { createDiagnostic } from "./diagnostic.js";
import {
  createBadge,
  createCard,
  createElement,
  createErrorNotice,
  createScrollArea,
  createTable,
  getElement,
  getTone,
  setContent,
} from "./dom.js";

const CHECK_DELAY_MS = 400;

let checkTimer = 0;
let pendingCheck = new AbortController();

/**
 * Checks `sources` after a pause in typing, and cancels the previous check. Every version changes the draft of every open
 * tab, so the check waits until the editor is shown.
 * @type {(sources: Sources, onSelect: (location: SourceLocation) => void) => void}
 */
export const scheduleCheck = (sources, onSelect) => {
  clearTimeout(checkTimer);
  pendingCheck.abort();
  const { signal } = (pendingCheck = new AbortController());
  document.querySelector("#proof h2 :is(.good, .bad)")?.replaceWith(createBadge("checking"));
  checkTimer = window.setTimeout(async () => {
    if (parseLocation().view !== "policy")
      return addEventListener("hashchange", () => scheduleCheck(sources, onSelect), { once: true, signal });
    const [notices, proof] = await requestJson("check-edit", encodeDraft(sources), signal).then(
      (report) => createProof(report, onSelect),
      (error) => [createErrorNotice(error, () => signal.aborted || scheduleCheck(sources, onSelect))],
    );
    if (signal.aborted) return;
    setContent(getElement("diagnostics"), notices);
    setContent(getElement("proof"), proof);
  }, CHECK_DELAY_MS);
};

/**
 * @param {SourceReport} report
 * @param {(location: SourceLocation) => void} onSelect
 */
function createProof({ diagnostics, check }, onSelect) {
  const notices = diagnostics.map(({ severity, rendered, location }) => {
    const notice = createElement(`button.notice.${getTone(severity)}`, createDiagnostic(rendered));
    return Object.assign(notice, { title: "Select in the editor", onclick: () => onSelect(location) });
  });
  const title = ["Derivation ", createBadge(check?.accepted ? "accepted" : "rejected")];
  const headers = ["Expression", "Monotonic", "Strictly monotonic", "Isotonic"];
  return [
    notices,
    check &&
      createCard(title, createScrollArea("Derivation", createTable(headers, listDerivationRows(check.derivation)))),
  ];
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

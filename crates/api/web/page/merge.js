// The versions that were committed after the draft's base, and their merge into the draft.

import { describeMissingRight, fetchMerge, requireBase } from "./api.js";
import { createButton, createElement, createErrorNotice, getControl, getElement, setContent } from "./dom.js";
import { addDraftListener, applyMerge, getDraft, getNewestVersion, isEdited, isLocked, undoMerge } from "./draft.js";
import { focusEditor, openVersion } from "./editor.js";
import { isInventoryFile, listEditedFiles } from "./sources.js";
import { fetchComparison } from "./version.js";

/** Matches a conflict that has no position, with the name of its file. */
const FILE_CONFLICT_PATTERN = /^ +yours: +(.*): edited$/m;

const conflictOutput = getElement("conflicts");
let missingRight = "";
/** The base and the newest version of the comparison on the page. */
let shownRange = "";
/** The sources of the last merge request. @type {Sources | undefined} */
let mergedSources;

/** @param {Identity} identity */
export function initializeMerge(identity) {
  missingRight = describeMissingRight(identity, "verify", "Merging");
  Object.assign(getElement("merge"), { onclick: mergeDraft, title: missingRight });
  getElement("load-newest").onclick = () => openVersion(getNewestVersion());
  getElement("undo-merge").onclick = () => {
    undoMerge();
    focusEditor();
  };
  addDraftListener(showNewerVersions);
  showNewerVersions();
}

async function showNewerVersions() {
  const [{ base, sources, beforeMerge }, newest] = [getDraft(), getNewestVersion()];
  const range =
    newest.version > base.version && !base.isDiscarded ? `${base.version}-${newest.version}-${newest.source_hash}` : "";
  getElement("newer-versions").hidden = !range;
  // Only the gate merges inventories.
  const isMergeable = isEdited() && !listEditedFiles(base.source, sources).some(isInventoryFile);
  Object.assign(getElement("merge"), { hidden: !isMergeable, disabled: isLocked() || Boolean(missingRight) });
  Object.assign(getElement("undo-merge"), { hidden: !beforeMerge, disabled: isLocked() });
  getControl("load-newest").disabled = isLocked();
  if (range !== shownRange || sources !== mergedSources || isLocked()) setContent(conflictOutput);
  if (range === shownRange) return;
  shownRange = range;
  const output = setContent(getElement("newer-changes"));
  if (!range) return;
  // A rollback that was merged differs from the version that it names.
  const restoredVersion = !newest.verdict?.merge_base_version && newest.verdict?.rollback_version;
  setContent(
    getElement("load-newest"),
    restoredVersion ? `Load the restored source of version ${restoredVersion}` : `Load version ${newest.version}`,
  );
  setContent(
    getElement("merge-notice"),
    `Version ${newest.version} is the newest, and the draft is based on version ${base.version}. ` +
      "Verify and Roll out merge your edits into the newest version.",
  );
  const retry = () => {
    shownRange = "";
    showNewerVersions();
  };
  const content = await fetchComparison(base.version, newest.version).catch((error) => createErrorNotice(error, retry));
  if (range === shownRange) setContent(output, content);
}

/** Makes the newest version the draft's base. With conflicts, it asks first. */
async function mergeDraft() {
  const [{ base, sources }, newest] = [getDraft(), getNewestVersion()];
  mergedSources = sources;
  const merge = await requireBase(base)
    .then(() => fetchMerge({ base, sources }, newest))
    .catch((error) => void setContent(conflictOutput, createErrorNotice(error)));
  if (!merge || sources !== getDraft().sources || isLocked()) return;
  /** @param {Sources} policy */
  const acceptMerge = (policy) => {
    applyMerge(newest, policy);
    focusEditor();
  };
  const { policy, theirPolicy } = merge;
  if (!merge.conflicts.length) return acceptMerge(policy);
  if (!theirPolicy)
    return void setContent(
      conflictOutput,
      createElement("pre.notice.bad", "The texts merge, but their effects conflict:\n\n", merge.conflicts.join("\n\n")),
      createElement(
        "div.row",
        createButton("Keep both edits, and correct the result", () => acceptMerge(policy)),
      ),
    );
  setContent(
    conflictOutput,
    createElement("pre.notice.bad", "These edits conflict (at most 10 are listed):\n\n", merge.conflicts.join("\n\n")),
    merge.conflicts.map((conflict) => {
      const name = conflict.match(FILE_CONFLICT_PATTERN)?.[1];
      return (
        name &&
        createElement(
          "p.notice.warning",
          `All of ${name} is one conflict. Either choice drops every edit of that file by the other side.`,
        )
      );
    }),
    createElement(
      "div.row",
      createButton("Keep mine at each conflict", () => acceptMerge(policy)),
      createButton("Take theirs at each conflict", () => acceptMerge(theirPolicy)),
    ),
  );
}

// Keeps each user's draft in the tab's session storage, so that it survives a reload.

import { fetchBaseInventory, fetchVersion } from "./api.js";
import { getElement } from "./dom.js";
import {
  addDraftListener,
  discardBase,
  getDraft,
  getNewestVersion,
  isEdited,
  isLocked,
  setNewestVersion,
  startDraft,
  updateDraft,
} from "./draft.js";
import { isInventoryFile } from "./sources.js";

/**
 * A file is null if it equals that of the base. `rollout` is that of a submission whose outcome is outstanding.
 * `hash` is that of the base. Release 0.5.0 stored none.
 * @typedef {{ version: number, hash?: string, root: string, files: [string, string | null][] }} StoredEdit
 * @typedef {StoredEdit & { message: string, assertions?: string, rollout?: RequestFields, mayComplete?: boolean, requestId?: string, beforeMerge?: StoredEdit }} StoredDraft
 */

/** Is stored instead of a draft that exceeds the quota. */
const OVERFLOW_MARKER = "overflow";
const OVERFLOW_NOTICE = "The last draft was too large for the tab's storage, and is lost.";
const SAVE_DELAY_MS = 1000;

let storageKey = "";
let saveTimer = 0;

export function initializeStorage() {
  let wasLocked = false;
  addDraftListener(() => {
    // A tab that crashes gets no `beforeunload`, so a rollout is stored before it is sent.
    if (isLocked() && !wasLocked) saveDraft();
    wasLocked = isLocked();
    // Progress updates must not postpone the timer.
    saveTimer ||= window.setTimeout(() => {
      saveTimer = 0;
      saveDraft();
    }, SAVE_DELAY_MS);
  });
  addEventListener("beforeunload", (event) => {
    saveDraft();
    if (isEdited()) event.preventDefault();
  });
}

/** @type {(edit: SourceEdit) => StoredEdit} */
const encodeEdit = ({ base, sources }) => ({
  version: base.version,
  hash: base.source_hash,
  root: sources.root,
  files: Object.entries(sources.files).map(([name, text]) => [name, text === base.source.files[name] ? null : text]),
});

/** @type {(stored: StoredEdit, newest: VersionSource) => Promise<SourceEdit>} */
const decodeEdit = async (stored, newest) => {
  const { version, hash, root } = stored;
  const record = version === newest.version ? newest : await fetchVersion(version, newest);
  let base = record && (hash ?? record.source_hash) === record.source_hash ? record : undefined;
  if (base && stored.files.some(([name]) => isInventoryFile(name))) base = await fetchBaseInventory(base);
  const getBaseText = (/** @type {string} */ name) => (base ?? newest).source.files[name] ?? "";
  const sources = {
    root,
    files: Object.fromEntries(stored.files.map(([name, text]) => [name, text ?? getBaseText(name)])),
  };
  if (base) return { base, sources };
  // The unedited files are lost with the base. The editor shows those of the newest version.
  const files = Object.fromEntries(
    stored.files.flatMap(([name, text]) => (text === null ? [[name, getBaseText(name)]] : [])),
  );
  return { base: { version, source_hash: hash ?? "", source: { root, files }, isDiscarded: true }, sources };
};

/** Replaces the draft by the stored one of `identity`, or else by the newest version. @param {Identity} identity */
export async function restoreDraft(identity) {
  const key = `metaroute-draft:${identity.name}`;
  const text = sessionStorage.getItem(key);
  /** @type {StoredDraft | null} */
  const stored = text && text !== OVERFLOW_MARKER ? JSON.parse(text) : null;
  const newest = await fetchVersion();
  const [edit, beforeMerge] = await Promise.all(
    [stored, stored?.beforeMerge].map((edit) => (edit && newest ? decodeEdit(edit, newest) : undefined)),
  );
  storageKey = key;
  Object.assign(getElement("lost-draft"), { hidden: text !== OVERFLOW_MARKER, textContent: OVERFLOW_NOTICE });
  if (!newest) return;
  setNewestVersion(newest);
  if (!stored || !edit) return startDraft(newest);
  startDraft(edit.base, edit.sources, stored.message);
  const { rollout, mayComplete, requestId, assertions = "" } = stored;
  updateDraft({ submission: { rollout, mayComplete }, beforeMerge, requestId, assertions });
  if (edit.base.isDiscarded) discardBase(edit.base);
}

/** Stores the draft for its user's next session, and removes it from the page. Returns a notice if it had edits. */
export function closeDraft() {
  updateDraft({ submission: isLocked() ? { rollout: getDraft().submission.rollout, mayComplete: true } : {} });
  const notice = saveDraft()
    ? "Your draft stays in this tab, and returns when you sign in with a token of the same name."
    : OVERFLOW_NOTICE;
  const hadEdits = isEdited();
  storageKey = "";
  startDraft(getNewestVersion());
  return hadEdits ? notice : "";
}

/** Returns false if the draft exceeds the quota. */
function saveDraft() {
  if (!storageKey) return true;
  const draft = getDraft();
  const { base, message, assertions, submission, beforeMerge, requestId } = draft;
  getElement("storage-warning").hidden = true;
  getElement("lost-draft").hidden ||= isEdited();
  sessionStorage.removeItem(storageKey);
  if (!isEdited() && !message && !beforeMerge && base.version === getNewestVersion().version) return true;
  /** @type {StoredDraft} */
  const stored = {
    ...encodeEdit(draft),
    message,
    assertions,
    requestId,
    rollout: isLocked() ? submission.rollout : undefined,
    mayComplete: submission.mayComplete,
  };
  if (
    (beforeMerge && storeText(JSON.stringify({ ...stored, beforeMerge: encodeEdit(beforeMerge) }))) ||
    storeText(JSON.stringify(stored))
  )
    return true;
  storeText(OVERFLOW_MARKER);
  getElement("storage-warning").hidden = false;
  return false;
}

/** Returns false if `text` exceeds the quota. @param {string} text */
function storeText(text) {
  try {
    sessionStorage.setItem(storageKey, text);
    return true;
  } catch {
    return false;
  }
}

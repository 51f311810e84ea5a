// Keeps each user's draft in the tab's session storage, so that it survives a reload.

import { fetchVersion } from "./api.js";
import { getElement } from "./dom.js";
import {
  addDraftListener,
  getDraft,
  getNewestVersion,
  isEdited,
  isLocked,
  setNewestVersion,
  startDraft,
  updateDraft,
} from "./draft.js";

/**
 * A file is null if it equals that of the base. `rollout` is that of a submission whose outcome is outstanding.
 * @typedef {{ version: number, root: string, files: [string, string | null][], message: string, rollout?: object }} StoredDraft
 */

const SAVE_DELAY_MS = 1000;

let storageKey = "";
let saveTimer = 0;

export function initializeStorage() {
  addDraftListener(() => {
    clearTimeout(saveTimer);
    saveTimer = window.setTimeout(saveDraft, SAVE_DELAY_MS);
  });
  addEventListener("beforeunload", (event) => {
    saveDraft();
    if (isEdited()) event.preventDefault();
  });
}

/** Replaces the draft by the stored one of `identity`, or else by the newest version. @param {Identity} identity */
export async function restoreDraft(identity) {
  const key = `metaroute-draft:${identity.name}`;
  /** @type {StoredDraft | null} */
  const stored = JSON.parse(sessionStorage.getItem(key) ?? "null");
  const [newest, storedBase] = await Promise.all([fetchVersion(), stored && fetchVersion(stored.version)]);
  storageKey = key;
  if (!newest) return;
  setNewestVersion(newest);
  if (!stored) return startDraft(newest);
  // A cluster that was restored from a backup may lack the base.
  const base = storedBase ?? newest;
  const files = Object.fromEntries(stored.files.map(([name, text]) => [name, text ?? base.source.files[name] ?? ""]));
  startDraft(base, { root: stored.root, files }, stored.message);
  updateDraft({ submission: { rollout: stored.rollout } });
}

/** Stores the draft for its user's next session, and removes it from the page. */
export function closeDraft() {
  updateDraft({ submission: {} });
  saveDraft();
  storageKey = "";
  startDraft(getNewestVersion());
}

function saveDraft() {
  if (!storageKey) return;
  const { base, sources, message, submission } = getDraft();
  const rollout = isLocked() ? submission.rollout : undefined;
  getElement("storage-warning").hidden = true;
  if (!isEdited() && !message) return sessionStorage.removeItem(storageKey);
  const files = Object.entries(sources.files).map(([name, text]) => [
    name,
    text === base.source.files[name] ? null : text,
  ]);
  try {
    sessionStorage.setItem(
      storageKey,
      JSON.stringify({ version: base.version, root: sources.root, files, message, rollout }),
    );
  } catch {
    getElement("storage-warning").hidden = false;
  }
}

// The change that is being prepared. Its base, overrides and verdict belong to its sources, and change with them.

import { NO_OVERRIDES, formatOverrides } from "./overrides.js";

/** @type {(base: VersionSource) => Draft} */
const createDraft = (base) => ({ base, sources: base.source, message: "", overrides: NO_OVERRIDES, submission: {} });

/** @type {VersionSource} */
let newest = { version: 0, source: { root: "", files: { "": "" } }, source_hash: "" };
let draft = createDraft(newest);
/** @type {string[]} */
let eventsHash = "";
let assertionsHash = "";
/** @type {Set<() => void>} */
const listeners = new Set();

export const getDraft = () => draft;
export const getNewestVersion = () => newest;

export const isEdited = () =>
  Object.entries(draft.sources.files).some(([name, text]) => text !== draft.base.source.files[name]);

/** Returns whether the draft has become a version whose source, which may be a merge, is not loaded yet. */
const isCommitted = () => (draft.submission.verdict?.version ?? 0) > draft.base.version;

/** Returns whether the draft must not change, because the outcome of a rollout is outstanding. */
export function isLocked() {
  const { rollout, progress, mayComplete } = draft.submission;
  return Boolean(rollout && (progress || mayComplete)) || isCommitted();
}

/** @param {() => void} listener Called after each change of the draft, the newest version or the events. */
export const addDraftListener = (listener) => void listeners.add(listener);

/** @param {Draft} value */
function setDraft(value) {
  draft = value;
  if (isCommitted() && newest.version >= (draft.submission.verdict?.version ?? 0)) {
    draft = { ...createDraft(newest), submission: draft.submission };
  }
  for (const listener of listeners) listener();
}

/** @param {Partial<Pick<Draft, "message" | "overrides" | "submission" | "beforeMerge" | "requestId">>} fields */
export const updateDraft = (fields) => setDraft({ ...draft, ...fields });

/** Replaces the draft by one with `sources`, which is an edit of `base`. @param {VersionSource} base */
export const startDraft = (base, sources = base.source, message = "") =>
  setDraft({ ...createDraft(base), sources, message });

/** Replaces the draft by its merge into `base`. @type {(base: VersionSource, sources: Sources) => void} */
export const applyMerge = (base, sources) =>
  setDraft({
    ...createDraft(base),
    sources,
    message: draft.message,
    requestId: draft.requestId,
    beforeMerge: { base: draft.base, sources: draft.sources },
  });

/**
 * Undoes the draft's last change if that was a merge, and returns whether it was. It also restores the old base: the
 * old text on the new base would revert the versions that were merged.
 */
export function undoMerge() {
  if (!draft.beforeMerge || isLocked()) return false;
  const { beforeMerge, message, requestId } = draft;
  setDraft({ ...createDraft(beforeMerge.base), sources: beforeMerge.sources, message, requestId });
  return true;
}

/** @type {(name: string, text: string) => void} */
export const editFile = (name, text) => {
  const sources = { ...draft.sources, files: { ...draft.sources.files, [name]: text } };
  setDraft({ ...createDraft(draft.base), sources, message: draft.message, requestId: draft.requestId });
};

/** Records that a restore discarded `base`. @param {VersionSource} base */
export function discardBase(base) {
  if (base !== draft.base) return;
  if (!isEdited()) return startDraft(newest, newest.source, draft.message);
  setDraft({ ...draft, base: { ...base, isDiscarded: true }, submission: {} });
}

/**
 * An unedited draft of the newest version follows it. Any other keeps its base and loses its overrides, because the
 * merge has another result now.
 * @param {VersionSource} version
 */
export function setNewestVersion(version) {
  const isFollowing = draft.base.version === newest.version && !isEdited() && !isLocked();
  newest = version;
  const { message, beforeMerge } = draft;
  setDraft(isFollowing ? { ...createDraft(newest), message, beforeMerge } : { ...draft, overrides: NO_OVERRIDES });
}

/** @param {Status} status */
export function setGateInputs({ events_hash = "", assertions_hash }) {
  [eventsHash, assertionsHash] = [events_hash, assertions_hash];
  setDraft(draft);
}

/** Returns why a `passed` verdict no longer applies, if it does not. @param {Verdict | undefined} verdict */
export function describeOutdatedVerdict(verdict) {
  if (verdict?.state !== "passed") return;
  if (newest.version > verdict.base_version)
    return `Version ${newest.version} was committed after the verdict. Verify again.`;
  if ((verdict.events_hash ?? "") !== eventsHash) return "The events in force changed after the verdict. Verify again.";
  if (verdict.assertions_hash !== assertionsHash)
    return "The stored assertions changed after the verdict. Verify again.";
}

/** Returns why the draft's `passed` verdict does not describe a rollout of the draft, if it does not. */
export function describeOutdatedSubmission() {
  const { verdict, overrides = NO_OVERRIDES } = draft.submission;
  if (verdict?.state !== "passed") return;
  if (!isEdited() && verdict.base_version !== draft.base.version) return describeMissingEdit();
  const reason = describeOutdatedVerdict(verdict);
  if (reason) return reason;
  if (formatOverrides(overrides) !== formatOverrides(draft.overrides))
    return "The overrides changed after the verdict. Verify again.";
}

export const describeMissingEdit = () =>
  `The draft has no edit of version ${draft.base.version}, so there is no change to verify. ` +
  "To check and deploy that version's source, select Roll back in History.";

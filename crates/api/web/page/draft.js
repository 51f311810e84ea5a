// The change that is being prepared. Its base, overrides and verdict belong to its sources, and change with them.

import { NO_OVERRIDES, formatOverrides } from "./overrides.js";
import { encodePolicyEdit, listEditedFiles } from "./sources.js";

/** @type {(base: VersionSource) => Draft} */
const createDraft = (base) => ({
  base,
  sources: base.source,
  message: "",
  assertions: "",
  overrides: NO_OVERRIDES,
  submission: {},
});

/** @type {VersionSource} */
let newest = { version: 0, source: { root: "", files: { "": "" } }, source_hash: "" };
let draft = createDraft(newest);
let eventsHash = "";
let assertionsHash = "";
/** @type {ApprovalRule} */
let approvalRule = "none";
/** @type {Set<() => void>} */
const listeners = new Set();

export const getDraft = () => draft;
export const getNewestVersion = () => newest;

export const isEdited = () => listEditedFiles(draft.base.source, draft.sources).length > 0;

/** Returns `sources` as an edit of a version that the cluster has. */
export const encodeDraft = (sources = draft.sources) =>
  encodePolicyEdit(draft.base.isDiscarded ? newest : draft.base, sources);

/** Lists the assertions that the draft attaches to its version. */
export const listAttachedAssertions = () => draft.assertions.split(";").flatMap((text) => text.trim() || []);

export const getApprovalRule = () => approvalRule;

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

/** @param {Partial<Pick<Draft, "message" | "assertions" | "overrides" | "submission" | "beforeMerge" | "requestId">>} fields */
export const updateDraft = (fields) => setDraft({ ...draft, ...fields });

/** Replaces the draft by one with `sources`, which is an edit of `base`. @param {VersionSource} base */
export const startDraft = (base, sources = base.source, message = "") =>
  setDraft({ ...createDraft(base), sources, message });

/** `base` is that of the draft with its inventory. @param {VersionSource} base */
export const addBaseFiles = (base) =>
  setDraft({ ...draft, base, sources: { ...draft.sources, files: { ...base.source.files, ...draft.sources.files } } });

/** Replaces the draft by its merge into `base`. @type {(base: VersionSource, sources: Sources) => void} */
export const applyMerge = (base, sources) =>
  setDraft({
    ...createDraft(base),
    sources,
    message: draft.message,
    assertions: draft.assertions,
    requestId: draft.requestId,
    beforeMerge: { base: draft.base, sources: draft.sources },
  });

/**
 * Undoes the draft's last change if that was a merge, and returns whether it was. It also restores the old base: the
 * old text on the new base would revert the versions that were merged.
 */
export function undoMerge() {
  if (!draft.beforeMerge || isLocked()) return false;
  const { beforeMerge, message, assertions, requestId } = draft;
  setDraft({ ...createDraft(beforeMerge.base), sources: beforeMerge.sources, message, assertions, requestId });
  return true;
}

/** @type {(name: string, text: string) => void} */
export const editFile = (name, text) => {
  const sources = { ...draft.sources, files: { ...draft.sources.files, [name]: text } };
  const { base, message, assertions, requestId } = draft;
  setDraft({ ...createDraft(base), sources, message, assertions, requestId });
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
  const { message, assertions, beforeMerge } = draft;
  setDraft(
    isFollowing ? { ...createDraft(newest), message, assertions, beforeMerge } : { ...draft, overrides: NO_OVERRIDES },
  );
}

/** @param {Status} status */
export function setGateInputs({ events_hash = "", assertions_hash }) {
  [eventsHash, assertionsHash] = [events_hash, assertions_hash];
  setDraft(draft);
}

/** @param {ApprovalRule} rule */
export function setApprovalRule(rule) {
  if (rule === approvalRule) return;
  approvalRule = rule;
  setDraft(draft);
}

/** Returns why a `passed` verdict no longer applies, if it does not. @param {Verdict | undefined} verdict */
export function describeOutdatedVerdict(verdict) {
  if (verdict?.state !== "passed") return;
  const advice = verdict.edit_hash ? "A rollout judges the edit again." : "Verify again.";
  if (newest.version > verdict.base_version)
    return `Version ${newest.version} was committed after the verdict. ${advice}`;
  if ((verdict.events_hash ?? "") !== eventsHash) return `The events in force changed after the verdict. ${advice}`;
  if (verdict.assertions_hash !== assertionsHash) return `The stored assertions changed after the verdict. ${advice}`;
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
  if ((verdict.attached_assertions ?? []).join(";") !== listAttachedAssertions().join(";"))
    return "The attached assertions changed after the verdict. Verify again.";
}

export const describeMissingEdit = () =>
  `The draft has no edit of version ${draft.base.version}, so there is no change to verify. ` +
  "To check and deploy that version's source, select Roll back in History.";

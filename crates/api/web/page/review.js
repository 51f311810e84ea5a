// The draft's base, message, overrides and verdict, and the buttons that submit it.

import {
  createInputError,
  describeDiscardedBase,
  describeMissingRight,
  fetchMerge,
  fetchVersion,
  requestWithIdleTimeout,
  requireBase,
} from "./api.js";
import { createElement, getControl, getElement, setContent } from "./dom.js";
import {
  addDraftListener,
  describeMissingEdit,
  describeOutdatedSubmission,
  getApprovalRule,
  getDraft,
  getNewestVersion,
  isEdited,
  isLocked,
  listAttachedAssertions,
  updateDraft,
} from "./draft.js";
import { OverrideControls, confirmChange, formatOverrides } from "./overrides.js";
import { createRequestPanel } from "./request.js";
import { encodePolicyEdit, findEditedInventory } from "./sources.js";
import { resolveRollout, showSubmission, submitChange } from "./submission.js";
import { MERGE_ADVICE } from "./verdict.js";

const APPROVAL_NOTICE =
  "This change needs a second author. Verify makes a change request, which a colleague can approve.";

const overrideControls = new OverrideControls(getElement("overrides"));
let missingDeployRight = "";
/** The submission on the page, or the notice that replaces it. @type {Submission | string} */
let shownOutput = "";
/** The verdict whose change request is on the page. @type {Verdict | undefined} */
let shownRequest;
/** Ends the request in progress when a change of the draft discards its submission. */
let pendingRequest = new AbortController();

/** @param {Identity} identity */
export function initializeReview(identity) {
  const missingVerifyRight = describeMissingRight(identity, "verify", "Verify");
  missingDeployRight = describeMissingRight(identity, "deploy", "Roll out");
  setContent(getElement("editor-rights"), `${missingVerifyRight} ${missingDeployRight}`.trim());
  overrideControls.disableAllowance("assertion", describeMissingRight(identity, "admin", "This override"));
  getElement("message").oninput = () => updateDraft({ message: getControl("message").value });
  getElement("attached").oninput = () => updateDraft({ assertions: getControl("attached").value });
  getElement("overrides").oninput = () => updateDraft({ overrides: overrideControls.readOverrides() });
  Object.assign(getElement("verify"), { disabled: Boolean(missingVerifyRight), title: missingVerifyRight });
  getElement("verify").onclick = () => {
    if (!isEdited() && getDraft().base.version !== getNewestVersion().version)
      return updateDraft({ submission: { error: createInputError(describeMissingEdit()) } });
    const kind = getControl("failure-kind").value;
    submitDraft({ message: getDraft().message, ...(kind && { sweep: { kinds: [kind], compare: true } }) });
  };
  getElement("roll-out").onclick = () => {
    const { message, overrides, requestId = crypto.randomUUID() } = getDraft();
    // Overrides accept the harm of a merge into this version, not that of a merge into a later one.
    const expect_version = formatOverrides(overrides) ? getNewestVersion().version : undefined;
    if (confirmChange("Verify this change and deploy it to every router?", overrides))
      submitDraft({ message, expect_version, request_id: requestId });
  };
  addDraftListener(showReview);
  showReview();
  // A request with a known ID joins that rollout, so a draft that was restored in this state is not deployed twice.
  const { rollout } = getDraft().submission;
  if (rollout) submitDraft(rollout);
}

/** Rolls out the draft if `fields` has a `request_id`, and verifies it otherwise. @param {RequestFields} fields */
const submitDraft = (fields) => {
  const requestId = fields.request_id;
  const draft = getDraft();
  const [{ overrides }, attached_assertions] = [draft, listAttachedAssertions()];
  const { signal } = (pendingRequest = new AbortController());
  /** @type {Submission} */
  const inputs = { overrides, rollout: requestId ? { ...overrides, ...fields } : undefined };
  /** @param {Submission} submission */
  const onUpdate = (submission) =>
    signal.aborted ||
    updateDraft({
      submission: { ...submission, ...inputs },
      ...(requestId && { requestId: submission.verdict || submission.isRefusalStored ? undefined : requestId }),
    });
  const createBody = async () => {
    await requireBase(draft.base);
    const edit = await preparePolicy(draft, fields.expect_version);
    return { ...edit, attached_assertions, ...overrides, ...fields };
  };
  if (requestId && draft.submission.mayComplete) resolveRollout(requestId, onUpdate, signal);
  else submitChange(requestId, createBody, onUpdate, signal);
};

/**
 * Returns the policy and the base to submit. The server does not merge into an `expectedVersion`, so this does.
 * @type {(draft: Draft, expectedVersion: number | undefined) => Promise<object>}
 */
const preparePolicy = async ({ base, sources }, expectedVersion) => {
  // "Keep mine" keeps an edited file that the base lacks. The server refuses only unused edits of the base's files.
  const addedNames = Object.keys(sources.files).filter((name) => !(name in base.source.files));
  /** @type {SourceReport | false} */
  const report = addedNames.length > 0 && (await requestWithIdleTimeout("check-edit", encodePolicyEdit(base, sources)));
  const unusedNames = report ? report.unused_files : [];
  const policy = { ...sources, files: { ...sources.files } };
  for (const name of addedNames.filter((name) => unusedNames.includes(name))) {
    if (policy.files[name].trim()) {
      throw createInputError(
        `${name} was edited, but the policy no longer uses it, so the edit would have no effect. ` +
          "Refer to the file again, or delete all of its text.",
      );
    }
    delete policy.files[name];
  }
  const network = findEditedInventory(base.source, sources);
  if (expectedVersion === undefined || expectedVersion === base.version)
    return { policy_edit: encodePolicyEdit(base, policy), network, base_version: base.version };
  if (network)
    throw createInputError(
      'To merge an edit of the inventory with overrides, select Verify, then "Deploy this request".',
    );
  const newest = getNewestVersion();
  const target = newest.version === expectedVersion ? newest : await fetchVersion(expectedVersion, newest);
  if (!target) throw createInputError(`Version ${expectedVersion} is not in the history.`);
  const merge = await fetchMerge({ base, sources: policy }, target);
  if (merge.conflicts.length) {
    throw createInputError(
      `The draft conflicts with version ${expectedVersion}:\n${merge.conflicts.join("\n")}\n${MERGE_ADVICE}`,
    );
  }
  return { policy_edit: encodePolicyEdit(target, merge.policy), base_version: expectedVersion };
};

function showReview() {
  const { base, message, assertions, overrides, submission } = getDraft();
  if (!submission.progress && !submission.mayComplete) pendingRequest.abort();
  setContent(getElement("draft-state"), `Based on version ${base.version}`, isEdited() && ", edited");
  Object.assign(getElement("discarded-base"), { hidden: !base.isDiscarded, textContent: describeDiscardedBase(base) });
  getControl("message").value = message;
  getControl("attached").value = assertions;
  overrideControls.showOverrides(overrides);
  getControl("editor-actions").disabled = isLocked() || Boolean(submission.progress);
  const needsApproval =
    getApprovalRule() === "all" || (getApprovalRule() === "overrides" && formatOverrides(overrides));
  const approvalNotice = needsApproval ? APPROVAL_NOTICE : "";
  setContent(getElement("editor-approval"), approvalNotice);
  const disabledReason = missingDeployRight || approvalNotice || (isEdited() ? "" : "The draft has no edits.");
  Object.assign(getElement("roll-out"), { disabled: Boolean(disabledReason), title: disabledReason });

  // Another version outdates the verdict, but not its change request.
  const request =
    submission.verdict?.state === "passed" && submission.verdict.edit_hash ? submission.verdict : undefined;
  if (request !== shownRequest) setContent(getElement("editor-request"), request && createRequestPanel(request));
  shownRequest = request;

  const output = describeOutdatedSubmission() ?? submission;
  if (output === shownOutput) return;
  shownOutput = output;
  if (typeof output === "string") setContent(getElement("verdict"), createElement("p.notice.warning", output));
  else showSubmission(output, getElement("verdict"), overrideControls);
}

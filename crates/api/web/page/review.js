// The draft's base, message, overrides and verdict, and the buttons that submit it.

import { ApiError, describeMissingRight, requestRepeatedly } from "./api.js";
import { createElement, getControl, getElement, setContent } from "./dom.js";
import {
  addDraftListener,
  describeMissingEdit,
  describeOutdatedSubmission,
  getDraft,
  getNewestVersion,
  isEdited,
  isLocked,
  setStoredAssertions,
  updateDraft,
} from "./draft.js";
import { OverrideControls, confirmChange, formatOverrides } from "./overrides.js";
import { showSubmission, submitChange } from "./submission.js";
import { MERGE_ADVICE } from "./verdict.js";

/** @typedef {(path: string, body?: object) => ReturnType<typeof requestRepeatedly>} JsonRequester */

const overrideControls = new OverrideControls(getElement("overrides"));
let missingDeployRight = "";
/** The submission on the page, or the notice that replaces it. @type {Submission | string} */
let shownOutput = "";
/** Ends the request in progress when a change of the draft discards its submission. */
let pendingRequest = new AbortController();

/** @param {Identity} identity */
export function initializeReview(identity) {
  const missingVerifyRight = describeMissingRight(identity, "verify", "Verify");
  missingDeployRight = describeMissingRight(identity, "deploy", "Roll out");
  setContent(getElement("editor-rights"), `${missingVerifyRight} ${missingDeployRight}`.trim());
  getElement("message").oninput = () => updateDraft({ message: getControl("message").value });
  getElement("overrides").oninput = () => updateDraft({ overrides: overrideControls.readOverrides() });
  Object.assign(getElement("verify"), { disabled: Boolean(missingVerifyRight), title: missingVerifyRight });
  getElement("verify").onclick = () => {
    if (!isEdited() && getDraft().base.version !== getNewestVersion().version)
      return updateDraft({ submission: { error: createInputError(describeMissingEdit()) } });
    const kind = getControl("failure-kind").value;
    submitDraft("verify", kind ? { sweep: { kinds: [kind], compare: true } } : {});
  };
  getElement("roll-out").onclick = () => {
    const { message, overrides } = getDraft();
    // Overrides accept the harm of a merge into this version, not that of a merge into a later one.
    const expect_version = formatOverrides(overrides) ? getNewestVersion().version : undefined;
    if (confirmChange("Verify this change and deploy it to every router?", overrides))
      submitDraft("rollouts", { message, expect_version, request_id: crypto.randomUUID() });
  };
  addDraftListener(showReview);
  showReview();
  // A request with a known ID joins that rollout, so a draft that was restored in this state is not deployed twice.
  const { rollout } = getDraft().submission;
  if (rollout) submitDraft("rollouts", rollout);
}

/** @param {string} message */
const createInputError = (message) => new ApiError({ kind: "bad_input", message });

/** @type {(path: "verify" | "rollouts", fields: RequestFields) => void} */
const submitDraft = (path, fields) => {
  const draft = getDraft();
  const { overrides } = draft;
  const { signal } = (pendingRequest = new AbortController());
  /** @type {Submission} */
  const inputs = { overrides, rollout: path === "rollouts" ? { ...overrides, ...fields } : undefined };
  /** @param {Submission} submission */
  const onUpdate = (submission) => signal.aborted || updateDraft({ submission: { ...submission, ...inputs } });
  /** @type {JsonRequester} */
  const request = (path, body) => requestRepeatedly(path, body, (progress) => onUpdate({ progress }), signal);
  const createBody = async () => {
    if (path === "verify") setStoredAssertions((inputs.assertions = (await request("assertions")).text));
    return { ...(await preparePolicy(draft, fields.expect_version, request)), ...overrides, ...fields };
  };
  submitChange(path, createBody(), onUpdate, signal);
};

/**
 * Returns the policy and the base to submit. The server does not merge into an `expectedVersion`, so this does.
 * @type {(draft: Draft, expectedVersion: number | undefined, request: JsonRequester) => Promise<object>}
 */
const preparePolicy = async ({ base, sources }, expectedVersion, request) => {
  // "Keep mine" keeps an edited file that the base lacks. The server refuses only unused edits of the base's files.
  const addedNames = Object.keys(sources.files).filter((name) => !(name in base.source.files));
  /** @type {string[]} */
  const unusedNames = addedNames.length ? (await request("check", sources)).unused_files : [];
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
  const edit = { policy, base_version: base.version };
  if (expectedVersion === undefined || expectedVersion === base.version) return edit;
  const merge = await request("merge", { ...edit, target_version: expectedVersion });
  if (merge.conflicts.length) {
    throw createInputError(
      `The draft conflicts with version ${expectedVersion}:\n${merge.conflicts.join("\n")}\n${MERGE_ADVICE}`,
    );
  }
  return { policy: merge.policy, base_version: expectedVersion };
};

function showReview() {
  const { base, message, overrides, submission } = getDraft();
  if (!submission.progress) pendingRequest.abort();
  setContent(getElement("draft-state"), `Based on version ${base.version}`, isEdited() && ", edited");
  getControl("message").value = message;
  overrideControls.showOverrides(overrides);
  getControl("editor-actions").disabled = isLocked() || Boolean(submission.progress);
  const disabledReason = missingDeployRight || (isEdited() ? "" : "The draft has no edits.");
  Object.assign(getElement("roll-out"), { disabled: Boolean(disabledReason), title: disabledReason });

  const output = describeOutdatedSubmission() ?? submission;
  if (output === shownOutput) return;
  shownOutput = output;
  if (typeof output === "string") setContent(getElement("verdict"), createElement("p.notice.warning", output));
  else showSubmission(output, getElement("verdict"), overrideControls);
}

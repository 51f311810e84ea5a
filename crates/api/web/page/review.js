// The draft's base, message, overrides and verdict, and the buttons that submit it.

import { describeMissingRight } from "./api.js";
import { createElement, getControl, getElement, setContent } from "./dom.js";
import { addDraftListener, describeOutdatedVerdict, getDraft, isEdited, isLocked, updateDraft } from "./draft.js";
import { OverrideControls, confirmChange } from "./overrides.js";
import { showSubmission, submitChange } from "./submission.js";

const overrideControls = new OverrideControls(getElement("overrides"));
let missingDeployRight = "";
/** The submission on the page, or the notice that replaces it. @type {Submission | string} */
let shownOutput = "";

/** @param {Identity} identity */
export function initializeReview(identity) {
  const missingVerifyRight = describeMissingRight(identity, "verify", "Verify");
  missingDeployRight = describeMissingRight(identity, "deploy", "Roll out");
  setContent(getElement("editor-rights"), `${missingVerifyRight} ${missingDeployRight}`.trim());
  getElement("message").oninput = () => updateDraft({ message: getControl("message").value });
  getElement("overrides").oninput = () => updateDraft({ overrides: overrideControls.readOverrides() });
  Object.assign(getElement("verify"), { disabled: Boolean(missingVerifyRight), title: missingVerifyRight });
  getElement("verify").onclick = () => {
    const kind = getControl("failure-kind").value;
    submitDraft("verify", kind ? { sweep: { kinds: [kind], compare: true } } : {});
  };
  getElement("roll-out").onclick = () => {
    const { message, overrides } = getDraft();
    if (confirmChange("Verify this change and deploy it to every router?", overrides))
      submitDraft("rollouts", { message, request_id: crypto.randomUUID() });
  };
  addDraftListener(showReview);
  showReview();
  // A request with a known ID joins that rollout, so a draft that was restored in this state is not deployed twice.
  const { rollout } = getDraft().submission;
  if (rollout) submitDraft("rollouts", rollout);
}

/** @type {(path: "verify" | "rollouts", fields: object) => void} */
const submitDraft = (path, fields) => {
  const { sources, base, overrides } = getDraft();
  const body = { policy: sources, base_version: base.version, ...overrides, ...fields };
  const rollout = path === "rollouts" ? { ...overrides, ...fields } : undefined;
  submitChange(path, body, (submission) => updateDraft({ submission: { ...submission, rollout } }));
};

function showReview() {
  const { base, message, overrides, submission } = getDraft();
  setContent(getElement("draft-state"), `Based on version ${base.version}`, isEdited() && ", edited");
  getControl("message").value = message;
  overrideControls.showOverrides(overrides);
  getControl("editor-actions").disabled = isLocked();
  const disabledReason = missingDeployRight || (isEdited() ? "" : "The draft has no edits.");
  Object.assign(getElement("roll-out"), { disabled: Boolean(disabledReason), title: disabledReason });

  const output = describeOutdatedVerdict(submission.verdict) ?? submission;
  if (output === shownOutput) return;
  shownOutput = output;
  if (typeof output === "string") setContent(getElement("verdict"), createElement("p.notice.warning", output));
  else showSubmission(output, getElement("verdict"), overrideControls);
}

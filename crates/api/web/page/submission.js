// Sends a change to the gate, and shows the request's progress, error or verdict.

import { ApiError, requestVerdict } from "./api.js";
import { createCard, createElement, createErrorNotice, setContent } from "./dom.js";
import { recordOutcome } from "./rollouts.js";
import { createVerdict } from "./verdict.js";

/**
 * @param {"verify" | "rollouts"} path
 * @param {object & { message?: string }} body
 * @param {(submission: Submission) => void} onUpdate Receives each progress update, and then the outcome.
 */
export async function submitChange(path, body, onUpdate) {
  const isRollout = path === "rollouts";
  const request_id = crypto.randomUUID();
  const request = isRollout ? { ...body, request_id } : body;
  onUpdate({ progress: { stage: "submitting", completed_count: 0, total_count: 0 } });
  await requestVerdict(path, request, (progress) => onUpdate({ progress })).then(
    (verdict) => {
      if (isRollout) recordOutcome({ request_id, author: "you", message: body.message ?? "" }, verdict);
      onUpdate({ verdict });
    },
    (error) => {
      const isRefused = error instanceof ApiError && !["unavailable", "timeout", "internal"].includes(error.kind);
      onUpdate({ error, mayComplete: isRollout && !isRefused });
    },
  );
}

/** @type {(submission: Submission, output: HTMLElement) => void} */
export const showSubmission = ({ progress, verdict, error, mayComplete }, output) => {
  const wasInProgress = Boolean(output.querySelector("progress"));
  setContent(
    output,
    progress && createProgress(progress),
    verdict && createVerdict(verdict),
    error && createErrorNotice(error),
    mayComplete && createElement("p.notice.warning", "The rollout may still complete. See the history before a retry."),
  );
  if (!output.firstElementChild || (progress && wasInProgress)) return;
  // The button that started the request is disabled, and would drop the focus.
  if (progress) output.focus({ preventScroll: true });
  output.firstElementChild.scrollIntoView({ block: "center" });
};

/** @param {ProgressUpdate} progress */
function createProgress({ stage, completed_count, total_count }) {
  const bar = Object.assign(createElement("progress"), total_count ? { max: total_count, value: completed_count } : {});
  return createCard(`${stage}…`, bar);
}

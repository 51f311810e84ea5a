// Sends a change to the gate, and shows the request's progress, error or verdict.

import { ApiError, requestVerdict } from "./api.js";
import { createDiagnostic } from "./diagnostic.js";
import { createCard, createElement, describeError, setContent } from "./dom.js";
import { createVerdict } from "./verdict.js";

/**
 * @param {"verify" | "rollouts"} path
 * @param {object | Promise<object>} body That of a rollout has a `request_id`.
 * @param {(submission: Submission) => void} onUpdate Receives each progress update, and then the outcome.
 */
export async function submitChange(path, body, onUpdate, signal = new AbortController().signal) {
  onUpdate({ progress: { stage: "submitting", completed_count: 0, total_count: 0 } });
  const sendChange = async () => requestVerdict(path, await body, (progress) => onUpdate({ progress }), signal);
  await sendChange().then(
    (verdict) => onUpdate({ verdict }),
    (error) => {
      const isRefused = error instanceof ApiError && !["unavailable", "timeout", "internal"].includes(error.kind);
      onUpdate({ error, mayComplete: path === "rollouts" && !isRefused });
    },
  );
}

/** @type {(submission: Submission, output: HTMLElement, controls: import("./overrides.js").OverrideControls) => void} */
export const showSubmission = ({ progress, verdict, error, mayComplete }, output, controls) => {
  const wasInProgress = Boolean(output.querySelector("progress"));
  setContent(
    output,
    progress && createProgress(progress),
    verdict && createVerdict(verdict, (allowance) => controls.addAllowance(allowance)),
    error && createElement("div.notice.bad", createDiagnostic(describeError(error))),
    mayComplete && createElement("p.notice.warning", "The rollout may still complete. See the history before a retry."),
  );
  if (!output.firstElementChild || (progress && wasInProgress)) return;
  // The button that started the request is disabled, and would drop the focus.
  if (progress) output.focus({ preventScroll: true });
  // The controls above the outcome stay in view, as far as both fit.
  for (const element of [output.previousElementSibling, output.firstElementChild])
    element?.scrollIntoView({ block: "nearest" });
};

/** @param {ProgressUpdate} progress */
function createProgress({ stage, completed_count, total_count }) {
  const bar = Object.assign(createElement("progress"), total_count ? { max: total_count, value: completed_count } : {});
  return createCard(`${stage}…`, bar);
}

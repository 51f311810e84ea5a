// Sends a change to the gate, and shows the request's progress, error or verdict.

import { ApiError, createInputError, hasStoredRefusal, pollOutcome, requestVerdict } from "./api.js";
import { createDiagnostic } from "./diagnostic.js";
import { createCard, createElement, describeError, setContent } from "./dom.js";
import { createVerdict } from "./verdict.js";

/** These errors do not say whether an earlier attempt was received. */
const INCONCLUSIVE_ERROR_KINDS = ["unavailable", "timeout", "internal", "busy", "unauthenticated"];

/**
 * @param {string | undefined} requestId That of a rollout. Without one, the change is only verified.
 * @param {() => Promise<object>} createBody
 * @param {(submission: Submission) => void} onUpdate Receives each progress update, and then the outcome.
 */
export async function submitChange(requestId, createBody, onUpdate, signal = new AbortController().signal) {
  onUpdate({ progress: { stage: "submitting", completed_count: 0, total_count: 0 } });
  await requestVerdict(
    requestId ? "rollouts" : "verify",
    createBody,
    (progress) => onUpdate({ progress }),
    signal,
  ).then(
    (verdict) => onUpdate({ verdict }),
    async (error) => {
      if (!requestId) return onUpdate({ error });
      const isRefused = error instanceof ApiError && !INCONCLUSIVE_ERROR_KINDS.includes(error.kind);
      if (isRefused) onUpdate({ error, isRefusalStored: await hasStoredRefusal(requestId) });
      else await resolveRollout(requestId, onUpdate, signal, error);
    },
  );
}

/**
 * Waits for the outcome of a rollout that failed with `error`. It does not resend it, because the user may have left.
 * @type {(requestId: string, onUpdate: (submission: Submission) => void, signal: AbortSignal, error?: Error) => Promise<void>}
 */
export const resolveRollout = async (requestId, onUpdate, signal, error) => {
  onUpdate({ error, mayComplete: true });
  const outcome = await pollOutcome(requestId, signal);
  const cause = error ? `\nIts last attempt failed: ${error.message}` : "";
  onUpdate(outcome ?? { error: createInputError(`The cluster has no record of the rollout.${cause}`) });
};

/** @type {(submission: Submission, output: HTMLElement, controls?: import("./overrides.js").OverrideControls) => void} */
export const showSubmission = ({ progress, verdict, error, mayComplete, rollout }, output, controls) => {
  const wasInProgress = Boolean(output.querySelector("progress"));
  setContent(
    output,
    progress && createProgress(progress),
    verdict && (describeRace(verdict, rollout) ?? createVerdict(verdict, controls)),
    error && createElement("div.notice.bad", createDiagnostic(describeError(error))),
    mayComplete &&
      createElement("p.notice.warning", "The rollout may still complete. The page is waiting for its outcome."),
  );
  if (!output.firstElementChild || (progress && wasInProgress)) return;
  // The button that started the request is disabled, and would drop the focus.
  if (progress) output.focus({ preventScroll: true });
  // The controls above the outcome stay in view, as far as both fit.
  for (const element of [output.previousElementSibling, output.firstElementChild])
    element?.scrollIntoView({ block: "nearest" });
};

/**
 * Replaces the refusal of a rollout that expected an earlier version, whose diff would revert the newer one.
 * @type {(verdict: Verdict, rollout: RequestFields | undefined) => HTMLElement | undefined}
 */
const describeRace = ({ state, base_version }, rollout) => {
  if (state !== "refused" || base_version <= (rollout?.expect_version ?? Infinity)) return;
  const cause = `Version ${base_version} was committed after you confirmed this change, so nothing was deployed.`;
  return createElement("p.notice.bad", `${cause} Review that version, then submit the change again.`);
};

/** @param {ProgressUpdate} progress */
function createProgress({ stage, completed_count, total_count }) {
  const bar = Object.assign(createElement("progress"), total_count ? { max: total_count, value: completed_count } : {});
  return createCard(`${stage}…`, bar);
}

// The rollouts in progress, and those that were refused, until the user dismisses them.

import { ApiError, requestJson } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createLink,
  createTableCard,
  getElement,
  setContent,
} from "./dom.js";
import { formatUrl } from "./location.js";

/** @typedef {{ request_id: string, author: string, message: string }} RolloutSummary */

const REFUSALS_KEY = "metaroute-refusals";
const MAX_REFUSAL_COUNT = 20;
const MAX_REASON_LENGTH = 300;

/** @type {RolloutStatus[]} */
let pendingRollouts = [];

/** @returns {(RolloutSummary & { state: string, reason: string })[]} */
const readRefusals = () => JSON.parse(sessionStorage.getItem(REFUSALS_KEY) ?? "[]");

/** Shows `rollouts`, and fetches the outcome of each one that has ended. @param {RolloutStatus[]} rollouts */
export async function showRollouts(rollouts) {
  const rows = rollouts.map(({ stage, version, author, message, pending_workers }) => [
    [createBadge(stage), stage === "activating" && [" ", createBadge("committed", `committed as v${version}`)]],
    author,
    createElement("p.message", message),
    pending_workers.join(", "),
  ]);
  setContent(
    getElement("rollouts"),
    createTableCard("Rollouts in progress", ["Stage", "Author", "Message", "Waiting for"], rows),
  );
  for (const rollout of pendingRollouts) {
    const { request_id } = rollout;
    if (rollouts.some((other) => other.request_id === request_id)) continue;
    const verdict = await requestJson(formatUrl("verdict", { request_id })).catch((error) => {
      if (error instanceof ApiError && error.kind === "bad_input") return { state: "unknown", reason: error.message };
      throw error;
    });
    recordOutcome(rollout, verdict);
  }
  pendingRollouts = rollouts;
  showRefusals(readRefusals());
}

/** @type {(rollout: RolloutSummary, verdict: Verdict) => void} */
export const recordOutcome = ({ request_id, author, message }, { state, reason }) => {
  const refusals = readRefusals();
  if (["deployed", "committed"].includes(state) || refusals.some((other) => other.request_id === request_id)) return;
  reason ??= "";
  if (reason.length > MAX_REASON_LENGTH) reason = `${reason.slice(0, MAX_REASON_LENGTH)}…`;
  showRefusals([{ request_id, author, message, state, reason }, ...refusals].slice(0, MAX_REFUSAL_COUNT));
};

/** @param {ReturnType<typeof readRefusals>} refusals */
function showRefusals(refusals) {
  sessionStorage.setItem(REFUSALS_KEY, JSON.stringify(refusals));
  const rows = refusals.map(({ request_id, author, message, state, reason }, index) => [
    createBadge(state),
    author,
    createElement("p.message", message && createElement("strong", message, ": "), reason),
    createElement(
      "div.actions",
      createLink(formatUrl("#history", { verdict: request_id }), "Verdict"),
      createButton("Dismiss", () => showRefusals(refusals.toSpliced(index, 1))),
    ),
  ]);
  setContent(
    getElement("refusals"),
    createTableCard("Rollouts that were not deployed", ["Outcome", "Author", "Reason", ""], rows),
  );
}

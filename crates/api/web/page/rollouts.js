// The rollouts in progress, and those that were refused.

import {
  createBadge,
  createButton,
  createElement,
  createLink,
  createScrollArea,
  createTableCard,
  createTime,
  getElement,
  setContent,
} from "./dom.js";
import { formatUrl } from "./location.js";
import { FilteredTable } from "./table.js";
import { replacePullAdvice } from "./verdict.js";

const DISMISSED_KEY = "metaroute-dismissed-refusals";
/** An older refusal is listed only in the history. */
const MAX_NOTICE_AGE_MS = 24 * 3600_000;

const refusalTable = new FilteredTable(getElement("refusal-history"), "Refused rollouts", ["Newest first"]);

/** @param {RolloutStatus[]} rollouts */
export function showRollouts(rollouts) {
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
}

/** @param {Refusal} refusal */
const createRefusal = ({ request_id, state, author, time, message, reason }) =>
  createElement(
    "div.refusal",
    createElement(
      "div.row",
      createBadge(state),
      createElement("strong", author),
      time && createTime(time),
      createElement("span.message", message),
      createLink(formatUrl("#history", { verdict: request_id }), "Verdict"),
    ),
    createElement("p.message", replacePullAdvice(reason)),
  );

/** Lists `refusals` in the history, and the recent ones on every view until they are dismissed. @param {Refusal[]} refusals */
export function showRefusals(refusals) {
  refusalTable.showRows(refusals.map((refusal) => [createRefusal(refusal)]));
  const dismissedIds = JSON.parse(sessionStorage.getItem(DISMISSED_KEY) ?? "[]");
  const recent = refusals.filter(
    ({ request_id, time }) =>
      !dismissedIds.includes(request_id) && !(time && Date.now() - Date.parse(time) > MAX_NOTICE_AGE_MS),
  );
  const dismissRefusals = () => {
    sessionStorage.setItem(DISMISSED_KEY, JSON.stringify(refusals.map((refusal) => refusal.request_id)));
    showRefusals(refusals);
  };
  const title = `Refused in the last day: ${recent.length}`;
  setContent(
    getElement("refusals"),
    recent.length > 0 && [
      createElement("div.row", createElement("h2.grow", title), createButton("Dismiss", dismissRefusals)),
      createScrollArea(title, recent.map(createRefusal)),
    ],
  );
}

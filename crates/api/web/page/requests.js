// The Requests view: the list of change requests, and the approval rule.

import { requestWithIdleTimeout } from "./api.js";
import { createElement, createErrorNotice, createLink, createTime, getControl, getElement, setContent } from "./dom.js";
import { formatUrl, parseLocation } from "./location.js";
import { createRequestBadge, createRequestPanel } from "./request.js";
import { FilteredTable } from "./table.js";
import { fetchLinkedVerdict } from "./version.js";

/** @type {Record<ApprovalRule, string>} */
const RULE_TEXTS = {
  none: "No change needs a second author.",
  overrides: "Changes with overrides need a second author.",
  all: "All changes need a second author.",
};

const table = new FilteredTable(getElement("requests"), "Change requests", [
  "Request",
  "State",
  "Author",
  "Time",
  "Approved by",
  "Overrides",
]);
/** The JSON text of the list on the page. */
let shownList = "";

export function initializeRequests() {
  const refresh = () => refreshRequests().catch(() => {});
  getElement("all-requests").onchange = refresh;
  addEventListener("hashchange", () => {
    showRequestDetail();
    refresh();
  });
}

/** Fetches the list, if it is in view. */
export async function refreshRequests() {
  if (parseLocation().view !== "requests") return;
  const all = getControl("all-requests").checked;
  /** @type {{ approval_rule: ApprovalRule, requests: ChangeRequest[] }} */
  const list = await requestWithIdleTimeout(formatUrl("requests", { all }));
  const text = JSON.stringify(list);
  if (text === shownList || all !== getControl("all-requests").checked) return;
  shownList = text;
  const notice = !list.requests.length && " No change request is open. Verify makes one.";
  setContent(getElement("approval-rule"), RULE_TEXTS[list.approval_rule], notice);
  table.showRows(
    list.requests.map((request) => [
      createLink(formatUrl("#requests", { id: request.id }), request.subject || request.id),
      createRequestBadge(request),
      request.author,
      createTime(request.time),
      request.approvals.map(({ name }) => name).join(", "),
      createElement("code", request.overrides),
    ]),
  );
}

/** Shows the request that the URL names. */
export async function showRequestDetail() {
  const [{ view, parameters }, { hash }] = [parseLocation(), location];
  const [output, { id }] = [setContent(getElement("request-detail")), parameters];
  if (view !== "requests" || !id) return;
  const content = await requestWithIdleTimeout(`requests/${encodeURIComponent(id)}`)
    .then(async ({ kind }) => (kind === "edit" ? fetchLinkedVerdict(id) : createRequestPanel(id)))
    .catch((error) => createErrorNotice(error, showRequestDetail));
  if (hash === location.hash) setContent(output, content).focus();
}

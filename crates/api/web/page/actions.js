// The writes that created no version.

import { requestWithIdleTimeout } from "./api.js";
import { createElement, createTime, getControl, getElement } from "./dom.js";
import { formatUrl, parseLocation } from "./location.js";
import { FilteredTable } from "./table.js";

const LIMIT = 100;

const table = new FilteredTable(getElement("actions"), "Other changes", ["Time", "Author", "Approved by", "Change"]);
/** The kind and the newest action of the list on the page. */
let shownKey = "";

/** Fetches the last actions of the selected kind, if they are in view and have changed. */
export async function refreshActions() {
  if (parseLocation().view !== "history") return;
  const kind = getControl("action-kind").value;
  /** @type {(limit: number) => Promise<ActionRecord[]>} */
  const fetchActions = (limit) => requestWithIdleTimeout(formatUrl("actions", { limit, ...(kind && { kind }) }));
  const key = JSON.stringify([kind, await fetchActions(1)]);
  if (key === shownKey) return;
  table.showRows(
    (await fetchActions(LIMIT)).map(({ time, author, approvers = [], summary, detail }) => [
      createTime(time),
      author,
      approvers.join(", "),
      detail ? createElement("details", createElement("summary", summary), createElement("pre", detail)) : summary,
    ]),
  );
  shownKey = key;
}

// The committed versions, with rollback.

import { describeMissingRight, fetchVersion, requestJson } from "./api.js";
import { createButton, createElement, createTable, createTime, getControl, getElement, setContent } from "./dom.js";
import { openVersion } from "./editor.js";
import { formatUrl } from "./location.js";
import { NO_OVERRIDES, OverrideControls, confirmChange } from "./overrides.js";
import { showSubmission, submitChange } from "./submission.js";
import { createVersionLink, createVersionNotes, showHistoryDetail, watchLinkedVerdict } from "./version.js";

const PAGE_SIZE = 20;
const HEADERS = ["Version", "Policy", "Author", "Time", "Message", "#Lost", "#Gained", "#Changed", ""];

const output = getElement("history-verdict");
const overrideControls = new OverrideControls(getElement("rollback-overrides"));

/** @param {Error} error */
const showError = (error) => showSubmission({ error }, output, overrideControls);

export function initializeHistory() {
  watchLinkedVerdict();
  getElement("compare").onsubmit = (event) => {
    event.preventDefault();
    location.hash = formatUrl("#history", {
      base: getControl("old-version").value,
      version: getControl("new-version").value,
    });
  };
  addEventListener("hashchange", () => {
    if (!getControl("history-actions").disabled) setContent(output);
    showHistoryDetail();
  });
}

/**
 * Loads and shows the page of versions that follows `newerRecords`. Returns all that are shown.
 * @param {Identity} identity
 * @param {VersionRecord[]} newerRecords
 */
export async function loadHistory(identity, newerRecords = []) {
  const oldest = newerRecords.at(-1);
  /** @type {{ versions: VersionRecord[] }} */
  const { versions } = await requestJson(
    `versions?limit=${PAGE_SIZE}${oldest ? `&max_version=${oldest.version - 1}` : ""}`,
  );
  const records = [...newerRecords, ...versions];
  const missingRight = describeMissingRight(identity, "deploy", "Roll back");
  const rows = records.map((record, index) => {
    const { version, author, time, verdict } = record;
    const buttons = [
      createButton("Open in editor", () => fetchVersion(version).then((base) => base && openVersion(base), showError)),
      ...(index ? [createButton("Roll back", () => rollBack(version, records[0].version), missingRight)] : []),
    ];
    for (const button of buttons) button.ariaLabel = `${button.textContent}: version ${version}`;
    const counts = [verdict.diff?.lost_count, verdict.diff?.gained_count, verdict.diff?.changed_count];
    return [
      createVersionLink(version),
      verdict.policy_name,
      author,
      createTime(time),
      createVersionNotes(record),
      ...counts,
      createElement("div.actions", buttons),
    ];
  });
  setContent(getElement("versions"), createTable(HEADERS, rows));
  setContent(getElement("history-rights"), missingRight);
  const onclick = () => loadHistory(identity, records).catch(showError);
  Object.assign(getElement("older"), { hidden: (versions.at(-1)?.version ?? 1) === 1, onclick });
  return records;
}

/** @type {(version: number, newestVersion: number) => Promise<void>} */
const rollBack = async (version, newestVersion) => {
  const overrides = overrideControls.readOverrides();
  const rollback_inventory = getControl("rollback-inventory").checked;
  const parts = rollback_inventory ? "the source and the inventory" : "the source";
  const note = rollback_inventory ? "" : " The inventory stays as it is.";
  if (!confirmChange(`Deploy ${parts} of version ${version} as a new version?${note}`, overrides)) return;
  // The next rollback can be to another version, so it starts without options.
  overrideControls.showOverrides(NO_OVERRIDES);
  getControl("rollback-inventory").checked = false;
  const message = `Roll back to version ${version}`;
  const request_id = crypto.randomUUID();
  const body = {
    rollback_version: version,
    rollback_inventory,
    expect_version: newestVersion,
    message,
    request_id,
    ...overrides,
  };
  await submitChange(
    request_id,
    async () => body,
    (submission) => {
      getControl("history-actions").disabled = Boolean(submission.progress || submission.mayComplete);
      showSubmission({ ...submission, rollout: body }, output, overrideControls);
    },
  );
};

// The committed versions, with rollback.

import { describeMissingRight, fetchVersion, requestJson } from "./api.js";
import { createButton, createElement, createTable, createTime, getControl, getElement, setContent } from "./dom.js";
import { getNewestVersion } from "./draft.js";
import { openVersion } from "./editor.js";
import { formatUrl } from "./location.js";
import { NO_OVERRIDES, OverrideControls, confirmChange } from "./overrides.js";
import { createRequestPanel } from "./request.js";
import { showSubmission, submitChange } from "./submission.js";
import { createVersionLink, createVersionNotes, showHistoryDetail, watchLinkedVerdict } from "./version.js";

const PAGE_SIZE = 20;
const HEADERS = ["Version", "Policy", "Author", "Time", "Message", "#Lost", "#Gained", "#Changed", ""];

const output = getElement("history-verdict");
const overrideControls = new OverrideControls(getElement("rollback-overrides"));

/** Newest first. @type {VersionRecord[]} */
let firstPage = [];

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

/** @type {(limit: number, maxVersion?: number) => Promise<VersionRecord[]>} */
const fetchRecords = async (limit, maxVersion) =>
  (await requestJson(formatUrl("versions", { limit, ...(maxVersion && { max_version: maxVersion }) }))).versions;

/**
 * Shows the first page of versions, and returns it. Usually only the newest is new to the page.
 * @param {Identity} identity
 */
export async function loadHistory(identity) {
  const latest = await fetchRecords(2);
  const index = firstPage.findIndex(
    ({ version, time }) => version === latest.at(-1)?.version && time === latest.at(-1)?.time,
  );
  firstPage =
    index < 0 ? await fetchRecords(PAGE_SIZE) : [...latest, ...firstPage.slice(index + 1)].slice(0, PAGE_SIZE);
  showVersions(identity, firstPage);
  return firstPage;
}

/** @type {(identity: Identity, records: VersionRecord[]) => void} */
const showVersions = (identity, records) => {
  const missingRight = describeMissingRight(identity, "deploy", "Roll back");
  const rows = records.map((record, index) => {
    const { version, author, time, verdict } = record;
    const openSource = () =>
      fetchVersion(version, getNewestVersion()).then((base) => base && openVersion(base), showError);
    const buttons = [
      createButton("Open in editor", openSource),
      index > 0 &&
        createButton("Roll back", () => rollBack(version, { expect_version: records[0].version }), missingRight),
      verdict.base_version > 0 &&
        createButton("Undo", () => rollBack(verdict.base_version, { base_version: version }), missingRight),
    ].filter((button) => button !== false);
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
  const olderVersion = records.at(-1)?.verdict.base_version;
  const onclick = () =>
    fetchRecords(PAGE_SIZE, olderVersion).then((older) => showVersions(identity, [...records, ...older]), showError);
  Object.assign(getElement("older"), { hidden: !olderVersion, onclick });
};

/**
 * Returns to `version`. With `base_version`, it undoes only the changes up to that one.
 * @type {(version: number, base: { expect_version?: number, base_version?: number }) => Promise<void>}
 */
const rollBack = async (version, { expect_version, base_version }) => {
  const mode = getControl("rollback-mode").value;
  const overrides = mode === "emergency" ? NO_OVERRIDES : overrideControls.readOverrides();
  const rollback_inventory = getControl("rollback-inventory").checked;
  const parts = rollback_inventory ? "the source and the inventory" : "the source";
  const question = [
    base_version
      ? `Undo what version ${base_version} changed in ${parts}, and keep later changes?`
      : `Deploy ${parts} of version ${version} as a new version?`,
    !rollback_inventory && "The inventory stays as it is.",
    mode === "emergency" && "As an emergency, it needs no approval and accepts the findings that the undoing implies.",
  ];
  if (mode !== "request" && !confirmChange(question.filter(Boolean).join(" "), overrides)) return;
  // The next rollback can be to another version, so it starts without options.
  overrideControls.showOverrides(NO_OVERRIDES);
  getControl("rollback-inventory").checked = false;
  getControl("rollback-mode").value = "";
  const message = base_version ? `Undo version ${base_version}` : `Roll back to version ${version}`;
  const request_id = mode === "request" ? undefined : crypto.randomUUID();
  /** @type {RequestFields} */
  const body = {
    ...{ rollback_version: version, rollback_inventory, base_version, message, ...overrides },
    ...(request_id && { request_id, expect_version, emergency: mode === "emergency" }),
  };
  await submitChange(
    request_id,
    async () => body,
    (submission) => {
      getControl("history-actions").disabled = Boolean(submission.progress || submission.mayComplete);
      showSubmission({ ...submission, rollout: body }, output, overrideControls);
      if (submission.verdict?.edit_hash) output.prepend(createRequestPanel(submission.verdict));
    },
  );
};

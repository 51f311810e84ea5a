// The committed versions, with rollback.

import { hasRight, requestJson } from "./api.js";
import {
  createButton,
  createElement,
  createErrorNotice,
  createTable,
  getControl,
  getElement,
  setContent,
} from "./dom.js";
import { setNewestVersion } from "./draft.js";
import { openVersion } from "./editor.js";
import { NO_OVERRIDES, OverrideControls, confirmChange, formatOverrides } from "./overrides.js";
import { showSubmission, submitChange } from "./submission.js";

const PAGE_SIZE = 20;
const HEADERS = ["Version", "Policy", "Author", "Time", "Message", "#Lost", "#Gained", "#Changed", ""];

const output = getElement("history-verdict");
const overrideControls = new OverrideControls(getElement("rollback-overrides"), ["leak", "unknown-name", "assertion"]);

/**
 * Loads and shows the page of versions that follows `newerRecords`.
 * @param {Identity} identity
 * @param {VersionRecord[]} newerRecords
 */
export async function loadHistory(identity, newerRecords = []) {
  const oldest = newerRecords.at(-1);
  /** @type {{ versions: VersionRecord[] }} */
  const { versions } = await requestJson(
    `history?limit=${PAGE_SIZE}${oldest ? `&max_version=${oldest.version - 1}` : ""}`,
  );
  const records = [...newerRecords, ...versions];
  if (!oldest && records.length) setNewestVersion(records[0]);

  const rows = records.map((record, index) => {
    const { version, author, time, message, verdict } = record;
    const actions = [
      createButton("Verdict", () => showSubmission({ verdict }, output)),
      createButton("Open in editor", () => openVersion(record)),
      index > 0 &&
        createButton("Roll back", () => rollBack(version, records[0].version), !hasRight(identity, "deploy")),
    ];
    const counts = [verdict.diff?.lost_count, verdict.diff?.gained_count, verdict.diff?.changed_count];
    const notes = [message, createElement("pre.muted", formatOverrides(verdict.overrides))];
    return [`v${version}`, verdict.policy_name, author, new Date(time).toLocaleString(), notes, ...counts, actions];
  });
  setContent(getElement("versions"), createTable(HEADERS, rows));
  const onclick = () => loadHistory(identity, records).catch((error) => setContent(output, createErrorNotice(error)));
  Object.assign(getElement("older"), { hidden: (versions.at(-1)?.version ?? 1) === 1, onclick });
}

/** @type {(version: number, newestVersion: number) => Promise<void>} */
const rollBack = async (version, newestVersion) => {
  const overrides = overrideControls.readOverrides();
  // The next rollback can be to another version, so it starts without overrides.
  overrideControls.showOverrides(NO_OVERRIDES);
  if (!confirmChange(`Deploy the source of version ${version} as a new version?`, overrides)) return;
  const message = `Roll back to version ${version}`;
  const body = { rollback_version: version, expect_version: newestVersion, message, ...overrides };
  await submitChange("rollouts", body, (submission) => {
    getControl("history-actions").disabled = Boolean(submission.progress);
    showSubmission(submission, output);
  });
};

// The version, comparison or verdict that the URL names.

import { ApiError, requestJson } from "./api.js";
import { createInventoryDiff, fetchSourceDiffs, listChangedTables } from "./diff.js";
import {
  createBadge,
  createCard,
  createElement,
  createErrorNotice,
  createLink,
  createTime,
  getElement,
  setContent,
} from "./dom.js";
import { addDraftListener, describeOutdatedVerdict } from "./draft.js";
import { formatUrl, parseLocation } from "./location.js";
import { formatOverrides } from "./overrides.js";
import { createRequestPanel } from "./request.js";
import { createVerdict } from "./verdict.js";

const MAX_LISTED_COUNT = 20;

/** The last verdict that a link named. `version` is the one that has deployed its change request. @type {{ verdict: Verdict, element: HTMLElement, version?: number | null, shownState?: string } | undefined} */
let linked;

/** Shows the linked verdict again whenever it becomes outdated, or is deployed. */
function updateLinkedVerdict() {
  if (!linked) return;
  const { verdict, element, version } = linked;
  const state = String(version ?? describeOutdatedVerdict(verdict));
  if (state !== linked.shownState) setContent(element, createVerdict(verdict, undefined, version));
  linked.shownState = state;
}

export const watchLinkedVerdict = () => addDraftListener(updateLinkedVerdict);

/** Returns a stored verdict, below its change request if it has one. @param {string} requestId */
export async function fetchLinkedVerdict(requestId) {
  /** @type {Verdict} */
  const verdict = await requestJson(formatUrl("verdict", { request_id: requestId }));
  const current = (linked = { verdict, element: createElement("div.stack") });
  updateLinkedVerdict();
  const onChange = (/** @type {ChangeRequest} */ { version }) => {
    Object.assign(current, { version });
    updateLinkedVerdict();
  };
  return [verdict.edit_hash && createRequestPanel(verdict, onChange), current.element];
}

/** @param {number} version */
export const createVersionLink = (version) => createLink(formatUrl("#history", { version }), `v${version}`);

/** Returns a version's message, with badges for how it was made. @param {VersionRecord} record */
export function createVersionNotes({ message, verdict }) {
  const overrides = formatOverrides(verdict.overrides);
  const { is_emergency, approvers = [] } = verdict.authorization ?? {};
  const badges = [
    is_emergency && createBadge("error", "emergency"),
    approvers.length > 0 && createBadge("passed", `approved by ${approvers.join(", ")}`),
    verdict.attached_assertions && createBadge("", "with assertions"),
    verdict.rollback_version && createBadge("changed", `rollback to v${verdict.rollback_version}`),
    listChangedTables(verdict.inventory_diff).length > 0 && createBadge("changed", "inventory"),
    verdict.merge_base_version && createBadge("", `merged from v${verdict.merge_base_version}`),
    overrides && [createBadge("warning", "override"), " ", createElement("code.muted", overrides)],
  ];
  return createElement(
    "p.message",
    message,
    badges.map((badge) => badge && [" ", badge]),
  );
}

/** @type {(maxVersion: number, limit: number) => Promise<VersionRecord[]>} */
const fetchRecords = async (maxVersion, limit) =>
  (await requestJson(formatUrl("versions", { max_version: maxVersion, limit }))).versions;

/**
 * Returns the versions after the older of two, up to the newer, and the source diff of each file.
 * @type {(oldVersion: number, newVersion: number) => Promise<Content>}
 */
export const fetchComparison = async (oldVersion, newVersion) => {
  const versionCount = Math.abs(newVersion - oldVersion);
  const [records, diffs] = await Promise.all([
    fetchRecords(Math.max(oldVersion, newVersion), Math.min(versionCount, MAX_LISTED_COUNT)),
    fetchSourceDiffs(oldVersion, newVersion),
  ]);
  const omittedCount = versionCount - records.length;
  return [
    records.map((record) => [
      createByline(record),
      record.verdict.inventory_diff && createInventoryDiff(record.verdict.inventory_diff),
    ]),
    omittedCount > 0 && createElement("p.muted", "Earlier versions not listed: ", omittedCount),
    diffs,
  ];
};

/** @param {VersionRecord} record */
const createByline = (record) =>
  createElement(
    "div.row",
    createVersionLink(record.version),
    createElement("strong", record.author),
    createElement("span.muted", createTime(record.time)),
    createVersionNotes(record),
  );

/** @param {string} text */
function parseVersion(text = "") {
  if (/^0*[1-9]\d{0,14}$/.test(text)) return Number(text);
  throw new ApiError({ kind: "bad_input", message: `"${text}" is not a version. Versions are numbered from 1.` });
}

/** @param {Record<string, string | undefined>} parameters */
async function fetchDetail({ verdict, version, base }) {
  if (verdict) return fetchLinkedVerdict(verdict);
  if (base) {
    const comparison = await fetchComparison(parseVersion(base), parseVersion(version));
    return createCard(`From version ${base} to version ${version}`, createElement("div.stack", comparison));
  }
  const [record] = await fetchRecords(parseVersion(version), 1);
  if (record?.version !== Number(version))
    throw new ApiError({ kind: "bad_input", message: `Version ${version} does not exist.` });
  return [createCard(`Version ${version}`, createByline(record)), createVerdict(record.verdict)];
}

export async function showHistoryDetail() {
  const [{ view, parameters }, { hash }] = [parseLocation(), location];
  const output = setContent(getElement("history-detail"));
  if (view !== "history" || !(parameters.verdict || parameters.version)) return;
  setContent(output, createCard("Loading…", createElement("progress")));
  const content = await fetchDetail(parameters).catch((error) => createErrorNotice(error, showHistoryDetail));
  if (hash !== location.hash) return;
  setContent(output, content).focus({ preventScroll: true });
  output.firstElementChild?.scrollIntoView({ block: "nearest" });
}

// The route explorer: its form, and the lookup that the URL names.

import { createInputError, fetchMerge, requestJson, requireBase } from "./api.js";
import { findRuleEdit } from "./causes.js";
import { createCard, createElement, createErrorNotice, getControl, getElement, setContent } from "./dom.js";
import { encodeDraft, getDraft, getNewestVersion, isEdited } from "./draft.js";
import { createExplanation } from "./explanation.js";
import { hasWorkers } from "./incidents.js";
import { formatUrl, parseLocation } from "./location.js";
import { MERGE_ADVICE, replacePullAdvice } from "./verdict.js";

/** @typedef {import("./map.js").RegionMap} RegionMap */

const SUGGESTION_LIMIT = 200;
const SIMILAR_NAME_LIMIT = 8;
const NO_WORKERS_MESSAGE = "No worker is up, so there are no routes and nothing can be simulated. Start a worker.";

/** The state that lookups describe. `key` differs whenever a route can. @type {{ map: RegionMap, status: Status, key: string } | undefined} */
let network;
/** The last lookup, with the inputs of its result. @type {{ hash: string, policy: Sources | null, key: string } | undefined} */
let shownLookup;
/** Newest first. @type {VersionRecord[]} */
let recentVersions = [];

const usesDraft = () => parseLocation().parameters.policy === "draft";
const getPolicy = () => (usesDraft() ? getDraft().sources : null);

/** Puts a lookup and the selected policy in the URL. @param {{ router?: string, destination?: string }} query */
function setLocation({ router, destination }) {
  const parameters = Object.entries({ router, destination, policy: getControl("use-draft").checked && "draft" });
  location.hash = formatUrl("#routes", Object.fromEntries(parameters.filter(([, value]) => value)));
}

/** @param {VersionRecord[]} records */
export const setRecentVersions = (records) => void (recentVersions = records);

/** @type {(status: Status, map: RegionMap, routesKey: string) => void} */
export const setExploredNetwork = (status, map, routesKey) => {
  network = { map, status, key: routesKey + status.is_quiescent };
  refreshLookup();
};

/** Removes the lookup of an earlier state while the map of this one loads. @type {(status: Status, routesKey: string) => void} */
export const clearOutdatedLookup = (status, routesKey) => {
  if (network?.key === routesKey + status.is_quiescent) return;
  shownLookup = undefined;
  setContent(getElement("explanation"));
};

const listRouters = () => [...(network?.map.routerRegions.keys() ?? [])];

export function initializeExplorer() {
  const input = getControl("router");
  input.oninput = input.onfocus = () => {
    const query = input.value.trim().toLowerCase();
    const labels = listRouters().map((name) => [name, `${name} in ${network?.map.findRegionName(name)}`]);
    const matches = labels.filter(([, label]) => label.toLowerCase().includes(query)).slice(0, SUGGESTION_LIMIT);
    setContent(
      getElement("router-names"),
      matches.map(([name, label]) => new Option(label, name)),
    );
  };
  getElement("lookup").onsubmit = (event) => {
    event.preventDefault();
    const text = input.value.trim();
    const matches = listRouters().filter((name) => name.toLowerCase() === text.toLowerCase());
    const router = matches.length === 1 ? matches[0] : text;
    setLocation({ router, destination: getControl("destination").value.trim() });
    repeatLookup();
  };
  getElement("use-draft").onchange = () => setLocation(parseLocation().parameters);
  addEventListener("hashchange", showLocation);
  showLocation();
}

/** Fills the form from the URL. The view's link keeps that URL, so that the lookup returns with the view. */
function showLocation() {
  const { view, parameters } = parseLocation();
  if (view !== "routes") return;
  for (const name of ["router", "destination"]) getControl(name).value = parameters[name] ?? getControl(name).value;
  getControl("use-draft").checked = usesDraft();
  getElement("routes-link").setAttribute("href", location.hash);
  refreshLookup();
}

function repeatLookup() {
  shownLookup = undefined;
  refreshLookup();
}

/** Runs the lookup that the URL names, unless its result is shown and its inputs are unchanged. */
function refreshLookup() {
  const {
    view,
    parameters: { router, destination },
  } = parseLocation();
  if (view !== "routes") return;
  if (!router || !destination) {
    shownLookup = undefined;
    setContent(
      getElement("explanation"),
      destination && createElement("p.notice", `Enter the router whose route to ${destination} you want to see.`),
    );
  } else if (
    shownLookup?.hash !== location.hash ||
    shownLookup.key !== network?.key ||
    shownLookup.policy !== getPolicy()
  ) {
    showLookup({ router, destination });
  }
}

/**
 * Returns the merge to which the line numbers of an explanation refer, or nothing if the token may not merge.
 * @type {(edit: SourceEdit, newest: VersionSource) => Promise<SourceEdit | undefined>}
 */
const fetchMergedEdit = (edit, newest) =>
  fetchMerge(edit, newest).then(
    ({ policy }) => ({ base: newest, sources: policy }),
    () => undefined,
  );

/**
 * Restricts `findEdit` to the edits before which the router had a route. A rule that only moved, or that repeats the
 * effect of an older one, is an ordinary cause.
 * @type {(findEdit: RuleEditFinder, explanation: Explanation, query: object) => Promise<RuleEditFinder>}
 */
const keepCausalEdits = async (findEdit, { stops }, query) => {
  const versions = new Set(stops.flatMap(({ source }) => (source && findEdit(source)?.previousVersion) ?? []));
  for (const version of [...versions]) {
    const [record] = (await requestJson(formatUrl("versions", { max_version: version, limit: 1 }))).versions;
    const policy_edit = { version, root: record.source.root, files: {} };
    // An old policy may not fit the inventory.
    const before = await requestJson("explain", { query, policy_edit }).catch(() => undefined);
    if (!before?.path.length) versions.delete(version);
  }
  return (rule) => [findEdit(rule)].find((edit) => edit && versions.has(edit.previousVersion));
};

/** Names the routers that contain `name`, or else the longest start of it that any contains. @param {string} name */
function describeUnknownRouter(name) {
  for (let part = name.toLowerCase(); part; part = part.slice(0, -1)) {
    const matches = listRouters().filter((other) => other.toLowerCase().includes(part));
    if (matches.length)
      return `There is no router "${name}". Similar names: ${matches.slice(0, SIMILAR_NAME_LIMIT).join(", ")}.`;
  }
  return `There is no router "${name}".`;
}

/** @param {{ router: string, destination: string }} query */
async function showLookup(query) {
  if (!network) return;
  const [{ map, status, key }, policy] = [network, getPolicy()];
  const lookup = (shownLookup = { hash: location.hash, policy, key });
  const output = getElement("explanation");
  if (!hasWorkers(status)) return void setContent(output, createElement("p.notice.bad", NO_WORKERS_MESSAGE));
  setContent(output, createCard("Explaining…", createElement("progress")));
  const [newest, records] = [getNewestVersion(), recentVersions];
  const edit = policy ? getDraft() : { base: newest, sources: newest.source };
  // An unedited old version is explained as it is, because its merge is the newest version.
  const base_version = policy && isEdited() ? edit.base.version : undefined;
  const needsMerge = base_version !== undefined && base_version !== newest.version;
  const policy_edit = policy && encodeDraft(policy);
  const fetchExplanation = async () => {
    if (!map.routerRegions.has(query.router)) throw createInputError(describeUnknownRouter(query.router));
    if (base_version) await requireBase(edit.base);
    const explanation = await requestJson("explain", { query, policy_edit, base_version });
    const explained = needsMerge ? await fetchMergedEdit(edit, newest) : edit;
    /** @type {RuleEditFinder} */
    const findEdit = (rule) => explained && findRuleEdit(rule, explained, records);
    return createExplanation(explanation, map, status, await keepCausalEdits(findEdit, explanation, query));
  };
  const content = await fetchExplanation().catch((error) => {
    error.message = replacePullAdvice(error.message, MERGE_ADVICE);
    return createErrorNotice(error, repeatLookup);
  });
  const subject = policy
    ? `The policy in the editor, ${needsMerge ? `merged into version ${newest.version} and ` : ""}simulated with every worker up.`
    : "The running network.";
  if (lookup === shownLookup) setContent(output, createElement("p.muted", subject), content);
}

// Signs in, switches between the views, and polls the cluster's state.

import { refreshActions } from "./actions.js";
import {
  ApiError,
  POLL_TIMEOUT_MS,
  fetchOverview,
  fetchVersion,
  getToken,
  isInHistory,
  requestJson,
  setToken,
} from "./api.js";
import { saveControllers, showConnected, showDisconnected } from "./connection.js";
import { getControl, getElement, retryFailedRequests, setContent } from "./dom.js";
import {
  discardBase,
  getDraft,
  getNewestVersion,
  isEdited,
  setApprovalRule,
  setGateInputs,
  setNewestVersion,
  startDraft,
} from "./draft.js";
import { initializeEditor } from "./editor.js";
import { clearOutdatedLookup, initializeExplorer, setExploredNetwork, setRecentVersions } from "./explorer.js";
import { initializeHistory, loadHistory } from "./history.js";
import { hasWorkers, showIncidents } from "./incidents.js";
import { pollLoads } from "./loads.js";
import { parseLocation } from "./location.js";
import { RegionMap } from "./map.js";
import { initializeMerge } from "./merge.js";
import { showStatus, showTotals } from "./overview.js";
import { showConvergence } from "./plot.js";
import { initializeRegions, showRegions } from "./region.js";
import { refreshRequestPanels, setReviewer } from "./request.js";
import { initializeRequests, refreshRequests, showRequestDetail } from "./requests.js";
import { initializeReview } from "./review.js";
import { showRefusals, showRollouts } from "./rollouts.js";
import { closeDraft, initializeStorage, restoreDraft } from "./storage.js";
import { refreshAges } from "./verdict.js";
import { showHistoryDetail } from "./version.js";

const POLL_INTERVAL_MS = 1000;
/** Holds the reason for the end of a session across the reload. */
const END_REASON_KEY = "metaroute-session-end";

/** @type {Overview | undefined} */
let shownOverview;
/** The notice about the loads on the page, and the committed and deployed versions of its history. */
let shownNotice = "";
let shownVersions = "";
/** @type {Promise<unknown> | undefined} */
let reviewRefresh;

function showView() {
  const { view } = parseLocation();
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = link.getAttribute("href")?.startsWith(`#${view}`) ? "page" : null;
  for (const section of document.querySelectorAll("section")) section.hidden = section.dataset.view !== view;
}

/** @param {boolean} isSignedIn */
function showSession(isSignedIn) {
  getElement("login").hidden = isSignedIn;
  for (const element of document.querySelectorAll("[data-session]")) element.toggleAttribute("hidden", !isSignedIn);
}

/**
 * Fetches the overview, and shows it if it has changed.
 * @param {Identity} identity
 */
async function refreshState(identity) {
  const overview = await fetchOverview();
  const { status, convergence, refusals, regions } = overview;
  setApprovalRule(overview.approval_rule);
  saveControllers(status.nodes.filter((node) => node.role === "controller"));
  const versions = `${status.committed_version} ${status.deployed_version}`;
  const routesKey = JSON.stringify([versions, status.state_id, status.events, status.outage, hasWorkers(status)]);
  const loads = pollLoads(status, hasWorkers(status));
  if (overview !== shownOverview || loads.notice !== shownNotice) {
    clearOutdatedLookup(status, routesKey);
    showIncidents(status, loads);
    showStatus(status);
    showRollouts(status.rollouts);
    showRefusals(refusals);
    showConvergence(convergence);
    setGateInputs(status);
    const graph = regions ?? { regions: [], links: [] };
    const newest =
      status.committed_version !== getNewestVersion().version && (await fetchVersion(undefined, getNewestVersion()));
    if (newest) setNewestVersion(newest);
    const { base } = getDraft();
    if (versions !== shownVersions && !base.isDiscarded && !(await isInHistory(base))) discardBase(base);
    const map = new RegionMap(graph, loads.overloads);
    showTotals(status, graph);
    showRegions(map, loads);
    if (versions !== shownVersions) setRecentVersions(await loadHistory(identity));
    setExploredNetwork(status, map, routesKey);
    if (!shownVersions) [showHistoryDetail, showRequestDetail].forEach((show) => show());
    [shownOverview, shownNotice, shownVersions] = [overview, loads.notice, versions];
  }
  // A slow or failed read of these says nothing about the cluster, and the next poll repeats it.
  reviewRefresh ??= Promise.allSettled([refreshRequests(), refreshRequestPanels(), refreshActions()]).finally(
    () => (reviewRefresh = undefined),
  );
  showConnected();
  retryFailedRequests();
}

async function startSession() {
  /** @type {Identity} */
  const identity = await requestJson("identity", undefined, AbortSignal.timeout(POLL_TIMEOUT_MS));
  await restoreDraft(identity);
  setContent(getElement("identity"), `${identity.name} (${identity.right})`);
  setReviewer(identity);
  initializeReview(identity);
  initializeMerge(identity);
  showSession(true);
  return identity;
}

/** Reloads the page, so that the next user of the tab gets nothing of this session. @param {string} reason */
function endSession(reason) {
  sessionStorage.setItem(END_REASON_KEY, [reason, closeDraft()].filter(Boolean).join(". "));
  location.reload();
}

/** @param {string | null} reason */
function showLogin(reason) {
  sessionStorage.removeItem(END_REASON_KEY);
  setContent(getElement("alert"), reason);
  showSession(false);
}

/** Polls until the token is refused. */
async function runSession() {
  /** @type {Identity | undefined} */
  let identity;
  getElement("login").hidden = true;
  for (;;) {
    try {
      identity ??= await startSession();
      await refreshState(identity);
    } catch (error) {
      shownOverview = undefined;
      if (error instanceof ApiError && error.kind === "unauthenticated") {
        setToken("");
        return identity ? endSession(error.message) : showLogin(error.message);
      }
      await showDisconnected(error);
    }
    refreshAges();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  setToken(getControl("token").value.trim());
  getControl("token").value = "";
  runSession();
};
getElement("sign-out").onclick = () => {
  if (isEdited() && !confirm("Sign out and discard the edits in the policy editor?")) return;
  startDraft(getNewestVersion());
  sessionStorage.clear();
  location.reload();
};
addEventListener("hashchange", showView);
initializeStorage();
initializeEditor();
initializeExplorer();
initializeHistory();
initializeRegions();
initializeRequests();
showView();
if (getToken()) runSession();
else showLogin(sessionStorage.getItem(END_REASON_KEY));

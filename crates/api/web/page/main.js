// Signs in, switches between the views, and polls the cluster's state.

import { ApiError, fetchVersion, getToken, requestJson, setToken } from "./api.js";
import { showConnected, showDisconnected } from "./connection.js";
import { getControl, getElement, setContent } from "./dom.js";
import { getNewestVersion, isEdited, setNewestVersion, startDraft } from "./draft.js";
import { initializeEditor } from "./editor.js";
import { initializeExplorer, setExploredNetwork } from "./explorer.js";
import { initializeHistory, loadHistory } from "./history.js";
import { parseLocation } from "./location.js";
import { RegionMap } from "./map.js";
import { initializeMerge } from "./merge.js";
import { showStatus, showTotals } from "./overview.js";
import { showConvergence } from "./plot.js";
import { initializeRegions, showRegions } from "./region.js";
import { initializeReview, setEventsInForce } from "./review.js";
import { showRollouts } from "./rollouts.js";
import { initializeStorage, restoreDraft } from "./storage.js";
import { showHistoryDetail } from "./version.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;

/** The JSON text of the state on the page, and the committed and deployed versions of its history. */
let shownState = "";
let shownVersions = "";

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

/** @param {string} path */
const fetchState = (path) => requestJson(path, undefined, AbortSignal.timeout(POLL_TIMEOUT_MS));

/**
 * Fetches the status, and the larger parts of the state only if that has changed.
 * @param {Identity} identity
 */
async function refreshState(identity) {
  /** @type {[Status, ConvergenceSample[]]} */
  const [status, samples] = await Promise.all([fetchState("status"), fetchState("convergence")]);
  const [state, versions] = [
    JSON.stringify([status, samples]),
    `${status.committed_version} ${status.deployed_version}`,
  ];
  if (state !== shownState) {
    showStatus(status);
    showConvergence(samples);
    setEventsInForce(status.events);
    const [graph, newest] = await Promise.all([
      fetchState("regions"),
      status.committed_version !== getNewestVersion().version && fetchVersion(),
      showRollouts(status.rollouts),
    ]);
    if (newest) setNewestVersion(newest);
    const map = new RegionMap(graph);
    showTotals(status, graph);
    showRegions(map);
    setExploredNetwork(status, map);
    if (versions !== shownVersions) await loadHistory(identity);
    [shownState, shownVersions] = [state, versions];
  }
  showConnected(status);
}

async function startSession() {
  /** @type {Identity} */
  const identity = await fetchState("identity");
  await restoreDraft(identity);
  setContent(getElement("identity"), `${identity.name} (${identity.right})`);
  initializeReview(identity);
  initializeMerge(identity);
  shownVersions = "";
  showSession(true);
  showHistoryDetail();
  return identity;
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
      shownState = "";
      if (error instanceof ApiError && error.kind === "unauthenticated") {
        setContent(getElement("alert"), error.message);
        return showSession(false);
      }
      showDisconnected(error);
    }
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
showView();
if (getToken()) runSession();
else showSession(false);

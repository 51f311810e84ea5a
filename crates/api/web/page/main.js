// Signs in, switches between the views, and polls the cluster's state.

import { ApiError, getToken, requestJson, setToken } from "./api.js";
import { createBadge, describeError, getControl, getElement, setContent } from "./dom.js";
import { initializeEditor } from "./editor.js";
import { initializeExplorer, setExploredNetwork } from "./explorer.js";
import { loadHistory } from "./history.js";
import { RegionMap } from "./map.js";
import { showRegions, showStatus, showTotals } from "./overview.js";
import { initializeReview, setEventsInForce } from "./review.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;

/** The JSON text of the state on the page, and the newest version in its history. */
let shownState = "";
let shownVersion = -1;

function showView() {
  const links = [...document.querySelectorAll("a")];
  const { hash } = links.find((link) => link.hash === location.hash) ?? links[0];
  for (const link of links) link.ariaCurrent = link.hash === hash ? "page" : null;
  for (const section of document.querySelectorAll("section")) section.hidden = `#${section.dataset.view}` !== hash;
}

/** @param {boolean} isSignedIn */
function showSession(isSignedIn) {
  getElement("login").hidden = isSignedIn;
  for (const element of document.querySelectorAll("[data-session]")) element.toggleAttribute("hidden", !isSignedIn);
}

/**
 * Fetches the status, and the larger parts of the state only if that has changed.
 * @param {Identity} identity
 */
async function refreshState(identity) {
  const fetchState = (/** @type {string} */ path) => requestJson(path, undefined, POLL_TIMEOUT_MS);
  /** @type {[Status, ConvergenceSample[]]} */
  const [status, samples] = await Promise.all([fetchState("status"), fetchState("convergence")]);
  const state = JSON.stringify([status, samples]);
  if (state === shownState) return;
  showStatus(status);
  setEventsInForce(status.events);
  const [graph] = await Promise.all([
    fetchState("regions"),
    status.committed_version !== shownVersion && loadHistory(identity),
  ]);
  const map = new RegionMap(graph);
  showTotals(status, graph, samples);
  showRegions(map);
  setExploredNetwork(status, map);
  [shownState, shownVersion] = [state, status.committed_version];
}

/**
 * Polls until the token is refused.
 * @param {Identity} identity
 */
async function pollState(identity) {
  for (;;) {
    try {
      if (!document.hidden) await refreshState(identity);
      setContent(getElement("alert"));
    } catch (error) {
      if (error instanceof ApiError && error.kind === "unauthenticated") throw error;
      setContent(getElement("alert"), `The page shows the last known state. ${describeError(error)}`);
      setContent(getElement("summary"), createBadge("unknown"));
      shownState = "";
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function runSession() {
  try {
    /** @type {Identity} */
    const identity = await requestJson("identity");
    setContent(getElement("identity"), `${identity.name} (${identity.right})`);
    initializeReview(identity);
    [shownState, shownVersion] = ["", -1];
    showSession(true);
    await pollState(identity);
  } catch (error) {
    setContent(getElement("alert"), describeError(error));
    showSession(false);
  }
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  setToken(getControl("token").value.trim());
  getControl("token").value = "";
  runSession();
};
getElement("sign-out").onclick = () => {
  setToken("");
  location.reload();
};
initializeEditor();
initializeExplorer();
addEventListener("hashchange", showView);
showView();
if (getToken()) runSession();
else showSession(false);

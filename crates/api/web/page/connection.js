// What the page shows while it cannot read the cluster's state: the cause, the remedy and the age of its data.

import { fetchControllerStates } from "./api.js";
import { createBadge, createElement, createLink, describeError, getElement, setContent } from "./dom.js";
import { isEdited } from "./draft.js";

/** @typedef {Pick<NodeStatus, "id" | "state" | "api_url">} Controller */

const CONTROLLERS_KEY = "metaroute-controller-states";

/** @type {Date | undefined} */
let refreshTime;

/** @returns {Controller[]} */
const loadControllers = () => JSON.parse(sessionStorage.getItem(CONTROLLERS_KEY) ?? "[]");

/** A controller without an `api_url` keeps its last one. @param {Controller[]} nodes */
export function saveControllers(nodes) {
  const urls = new Map(loadControllers().map(({ id, api_url }) => [id, api_url]));
  const controllers = nodes.map(({ id, state, api_url }) => ({ id, state, api_url: api_url ?? urls.get(id) ?? null }));
  sessionStorage.setItem(CONTROLLERS_KEY, JSON.stringify(controllers));
}

/** Records a successful refresh. */
export function showConnected() {
  refreshTime = new Date();
  document.body.classList.remove("stale");
  setContent(getElement("alert"));
}

/** Describes the controllers as the serving one sees them. If that does not answer, no state is known. */
async function describeControllers() {
  const known = loadControllers();
  const states = await fetchControllerStates();
  if (!states) {
    const serving = known.find((node) => node.api_url === location.origin);
    return [
      serving && `${serving.id} is down or cut off. `,
      known.length > 1 && "The state of the other controllers is unknown. ",
      createControllerLinks(known),
    ];
  }
  saveControllers(Object.entries(states).map(([id, state]) => ({ id, state, api_url: null })));
  return describeRemedy(loadControllers());
}

/** Each controller is another origin, with its own storage, so the links leave this tab open. @param {Controller[]} controllers */
function createControllerLinks(controllers) {
  const links = controllers
    .filter(({ api_url }) => api_url && api_url !== location.origin)
    .map(({ api_url }) => [
      " ",
      Object.assign(createLink(`${api_url}/${location.hash}`, api_url ?? ""), { target: "_blank" }),
    ]);
  const notice = isEdited() && ". Your draft stays in this tab; copy your edits to use them there.";
  return links.length > 0 && ["Other controllers:", links, notice];
}

/** A controller in a minority cannot tell whether the others are down, or have a majority without it. @param {Controller[]} controllers */
function describeRemedy(controllers) {
  const down = controllers.filter((node) => node.state !== "up");
  const names = down.map(({ id, api_url }) => (api_url ? `${id} (${api_url})` : id)).join(", ");
  const count =
    down.length > 0 && `${down.length} of ${controllers.length} controllers are down or cut off: ${names}. `;
  const missingCount = Math.floor(controllers.length / 2) + 1 - (controllers.length - down.length);
  if (count && missingCount > 0) {
    return [
      count,
      `Start or reconnect at least ${missingCount} of them. Routers keep forwarding. `,
      "If those controllers are only cut off from this one, they may still deploy changes. ",
      createControllerLinks(down),
    ];
  }
  return [count, createControllerLinks(controllers.filter((node) => node.state === "up"))];
}

/** @param {unknown} error Why a refresh failed. */
export async function showDisconnected(error) {
  document.body.classList.add("stale");
  setContent(getElement("summary"), createBadge("unknown"));
  const remedy = await describeControllers();
  setContent(
    getElement("alert"),
    createElement("p", describeError(error)),
    createElement("p", remedy),
    refreshTime &&
      createElement(
        "p",
        `The data below is from ${refreshTime.toLocaleTimeString()}, `,
        Math.round((Date.now() - refreshTime.getTime()) / 1000),
        " s ago.",
      ),
  );
}

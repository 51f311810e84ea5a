// The route explorer: the path of one route, and why it won.

import { requestJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createErrorNotice,
  createPath,
  createTableCard,
  getControl,
  getElement,
  setContent,
} from "./dom.js";
import { getDraft } from "./draft.js";

/** @typedef {import("./map.js").RegionMap} RegionMap */

const SUGGESTION_LIMIT = 20;

/** The state that lookups describe. `key` differs whenever a route can. @type {{ map: RegionMap, outage: Outage, key: string } | undefined} */
let network;
/** The last lookup, with the inputs of its result. @type {{ query: object, policy: Sources | null, key: string } | undefined} */
let shownLookup;

const getPolicy = () => (getControl("use-draft").checked ? getDraft().sources : null);

/** @type {(status: Status, map: RegionMap) => void} */
export const setExploredNetwork = ({ committed_version, deployed_version, events, outage, is_quiescent }, map) => {
  network = { map, outage, key: JSON.stringify([committed_version, deployed_version, events, outage, is_quiescent]) };
  refreshLookup();
};

export function initializeExplorer() {
  const router = getControl("router");
  router.oninput = router.onfocus = () => {
    const names = [...(network?.map.routerRegions.keys() ?? [])].filter((name) => name.includes(router.value));
    setContent(
      getElement("router-names"),
      names.slice(0, SUGGESTION_LIMIT).map((name) => new Option(name)),
    );
  };
  getElement("lookup").onsubmit = (event) => {
    event.preventDefault();
    showLookup({ router: router.value.trim(), destination: getControl("destination").value.trim() });
  };
  getElement("use-draft").onchange = refreshLookup;
  addEventListener("hashchange", refreshLookup);
}

/** Repeats the last lookup if it is in view and its inputs have changed. */
function refreshLookup() {
  if (!shownLookup || location.hash !== "#routes") return;
  if (shownLookup.key !== network?.key || shownLookup.policy !== getPolicy()) showLookup(shownLookup.query);
}

/** @param {object} query */
async function showLookup(query) {
  if (!network) return;
  const [{ map, outage, key }, policy] = [network, getPolicy()];
  const lookup = (shownLookup = { query, policy, key });
  const output = setContent(getElement("explanation"), createCard("Explaining…", createElement("progress")));
  const content = await requestJson("explain", { query, policy }).then(
    (explanation) => createExplanation(explanation, map, outage),
    createErrorNotice,
  );
  const subject = policy ? "The policy in the editor, simulated with every worker up." : "The running network.";
  if (lookup === shownLookup) setContent(output, createElement("p.muted", subject), content);
}

/** Returns the routers and links of `path` that are in `outage`. @type {(path: string[], outage: Outage) => string[]} */
const listMissingParts = (path, { routers, links }) => [
  ...path.filter((name) => routers.includes(name)),
  ...links
    .filter((ends) => path.some((name, index) => ends.includes(name) && ends.includes(path[index + 1])))
    .map((ends) => ends.join(" – ")),
];

/** Returns a card if packets leave the route's path. @param {Explanation} explanation */
function createForwarding({ path, forwarding_address, forwarding_path, forwarding_matches }) {
  if (!forwarding_matches.length || forwarding_path.join(" ") === path.join(" ")) return;
  return createCard(
    `Packets to ${forwarding_address} take another path`,
    createPath(forwarding_path),
    forwarding_matches.map(({ router, prefix }) => createElement("p.muted", `${router} matches ${prefix}.`)),
  );
}

/** @type {(explanation: Explanation, map: RegionMap, outage: Outage) => Content} */
const createExplanation = (explanation, map, outage) => {
  const { prefix, router, status, path, origins } = explanation;
  const missingParts = listMissingParts(path, outage).join(", ");
  const hops = path.map((name) =>
    createElement("li.row", createElement("code.grow", name), createElement("span.muted", map.findRegionName(name))),
  );
  const summary = createCard(
    [`${prefix} at ${router} `, createBadge(missingParts ? "down" : status)],
    missingParts &&
      createElement("p.notice.bad", `These parts of the path are down in the running network: ${missingParts}.`),
    explanation.prohibited_longer_matches.map((match) =>
      createElement("p.notice.warning", `The longer match ${match} is prohibited.`),
    ),
    createElement("ol.hops", hops),
    createElement("p.muted", origins.length ? `Originated by ${origins.join(", ")}.` : "No live router originates it."),
  );
  const stops = explanation.stops.map((stop) => [createPath([stop.router, stop.next_hop]), stop.reason]);
  const candidates = explanation.candidates.map(({ outcome, next_hop, reason, weight, path }) => [
    createBadge(outcome === "lost" ? "worse" : outcome),
    createElement("pre", next_hop),
    [createElement("p", reason), createElement("code.muted", weight)],
    path.length > 0 && createPath(path),
  ]);
  const details = createElement(
    "div.stack",
    summary,
    createForwarding(explanation),
    createTableCard("Where routes were stopped", ["Link", "Reason"], stops),
  );
  return [
    createElement("div.columns", createCard("Regions on the path", map.drawRoute(explanation)), details),
    createTableCard("Candidates, best first", ["Outcome", "Next hop", "Reason and weight", "Path"], candidates),
  ];
};

// The path of one route, and why it won or where it was stopped.

import { findAbsence, rankStops } from "./causes.js";
import { createBadge, createCard, createElement, createLink, createPath, createTableCard } from "./dom.js";
import { formatUrl, parseLocation } from "./location.js";
import { MapViewport } from "./map.js";

/** @typedef {import("./map.js").RegionMap} RegionMap */

const viewport = new MapViewport("Regions on the path");

/** Moves the candidates that the policy prohibits to the front. @param {Candidate[]} candidates */
const sortProhibitedFirst = (candidates) =>
  candidates.toSorted((left, right) => Number(right.outcome === "prohibited") - Number(left.outcome === "prohibited"));

/** @param {Candidate} stop */
const describeOffer = ({ router, next_hop }) =>
  router === next_hop ? `${router} originates` : `${router} from ${next_hop}`;

/** Lists the routers of the path, with a break at `stop`. @type {(explanation: Explanation, stop: Candidate | undefined, map: RegionMap) => Content} */
const createHops = ({ router, path }, stop, map) => {
  const createHop = (/** @type {string} */ name, style = "") =>
    createElement(
      `li.row.${style}`,
      createElement("code.grow", name),
      createElement("span.muted", map.findRegionName(name)),
    );
  if (!stop) return path.map((name) => createHop(name));
  return [
    [...new Set([router, stop.router])].map((name) => createHop(name, "unreached")),
    createElement(
      "li.break.bad",
      stop.router === stop.next_hop
        ? `✕ Stopped at its origin, ${stop.router}`
        : `✕ Stopped between ${stop.next_hop} and ${stop.router}`,
    ),
    stop.path.slice(1).map((name) => createHop(name)),
  ];
};

/** Returns the routers and links of `path` that are in `outage`. @type {(path: string[], outage: Outage) => string[]} */
const listMissingParts = (path, { routers, links }) => [
  ...path.filter((name) => routers.includes(name)),
  ...links
    .filter((ends) => path.some((name, index) => ends.includes(name) && ends.includes(path[index + 1])))
    .map((ends) => ends.join(" – ")),
];

/** Returns a card if packets leave the route's path or are not delivered. @param {Explanation} explanation */
function createForwarding(explanation) {
  const { path, forwarding_address, forwarding_path, forwarding_matches, forwarding_outcome } = explanation;
  const rule = explanation.discarding_rule;
  const isDelivered = forwarding_outcome === "delivered";
  if (!forwarding_matches.length || (isDelivered && forwarding_path.join(" ") === path.join(" "))) return;
  return createCard(
    `${explanation.has_delivering_branch ? "Some packets" : "Packets"} to ${forwarding_address} ${isDelivered ? "take another path" : `are ${forwarding_outcome}`}`,
    createPath(forwarding_path),
    forwarding_matches.map(({ router, prefix }) => createElement("p.muted", `${router} matches ${prefix}.`)),
    rule && createElement("p", `Discarded by ${rule.file}:${rule.line}: `, createElement("code", rule.text)),
  );
}

/** Links to the destinations within a prefix that is none itself. @param {Explanation} explanation */
const createInnerDestinations = ({ router, inner_destinations, inner_destination_count }) =>
  inner_destination_count > 0 &&
  createElement(
    "p.notice",
    ["The prefix that you gave is no destination. Destinations within it (", inner_destination_count, "): "],
    inner_destinations.map((destination) => [
      createLink(formatUrl("#routes", { ...parseLocation().parameters, router, destination }), destination),
      " ",
    ]),
    inner_destination_count > inner_destinations.length && "…",
  );

/** @type {(explanation: Explanation, map: RegionMap, status: Status, findEdit: RuleEditFinder) => Content} */
export const createExplanation = (explanation, map, status, findEdit) => {
  const { prefix, router, path, origins, path_without_failures } = explanation;
  const missingParts = listMissingParts(path, status.outage).join(", ");
  const absence = findAbsence(explanation, status);
  const causes = absence ? [] : rankStops(explanation, findEdit);
  // Behind a crashed router or a second failure, no stop is the cause.
  const stop = causes.find(
    ({ stop, isProbable }) => !path_without_failures.length || (isProbable && stop.outcome === "down"),
  )?.stop;
  const intactPath =
    path_without_failures.length > 0 &&
    createElement(
      "p.notice.bad",
      "With every link and router up, the path would be ",
      createPath(path_without_failures),
    );
  const failure = absence?.[0] ?? (path_without_failures.length > 0 && "unreachable");
  viewport.showDrawing(map.drawRoute(explanation, stop));
  const summary = createCard(
    [
      `${prefix} at ${router} `,
      failure ? createBadge("error", failure) : createBadge(missingParts ? "down" : explanation.status),
    ],
    absence && createElement("p.notice.bad", absence[1]),
    createInnerDestinations(explanation),
    !stop && intactPath,
    causes.map(({ stop, label, isProbable }, index) =>
      createElement(
        `p.notice.${isProbable || !(index || intactPath) ? "bad" : ""}`,
        `${describeOffer(stop)}: ${stop.reason}`,
        label && [" ", createElement("strong", `(${label})`)],
      ),
    ),
    stop && intactPath,
    missingParts &&
      createElement("p.notice.bad", `These parts of the path are down in the running network: ${missingParts}.`),
    explanation.prohibited_longer_matches.map((match) =>
      createElement("p.notice.warning", `The longer match ${match} is prohibited.`),
    ),
    createElement("ol.hops", createHops(explanation, stop, map)),
    origins.length > 0 && createElement("p.muted", `Originated by ${origins.join(", ")}.`),
  );
  const stops = explanation.stops.map((stop) => [
    stop.router === stop.next_hop ? describeOffer(stop) : createPath([stop.router, stop.next_hop]),
    stop.reason,
  ]);
  const sortedCandidates = stop ? sortProhibitedFirst(explanation.candidates) : explanation.candidates;
  const candidates = sortedCandidates.map(({ outcome, next_hop, reason, weight, path }) => [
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
    createElement("div.columns.reversed", details, viewport.element),
    createTableCard(
      stop ? "Candidates, prohibited first" : "Candidates, best first",
      ["Outcome", "Next hop", "Reason and weight", "Path"],
      candidates,
    ),
  ];
};

// The header's summary of the network, and the notices of every incident, which appear on all views.

import { createBadge, createElement, createLink, formatCount, getElement, getTone, setContent } from "./dom.js";
import { formatUtilization } from "./traffic.js";

/** The state that gives the color, the label in the header, and the notice. @typedef {[string, string, string]} Incident */

/** @param {Status} status */
export const hasWorkers = ({ nodes }) => nodes.some((node) => node.role === "worker" && node.state === "up");

/** The banner names at most this many workers. */
const MAX_NAMED_COUNT = 10;

/** @param {string[]} names */
const summarizeNames = (names) =>
  names.slice(0, MAX_NAMED_COUNT).join(", ") +
  (names.length > MAX_NAMED_COUNT ? ` and ${formatCount(names.length - MAX_NAMED_COUNT)} more` : "");

/** @type {(fleet: Fleet, nodes: NodeStatus[]) => (Incident | false | "" | null)[]} */
const listFleetIncidents = (fleet, nodes) => {
  const faults = fleet.faulty_workers.slice(0, MAX_NAMED_COUNT).map(({ id, fault, is_host, successor }) => {
    const replacement = fleet.replacements.findLast(({ worker }) => worker === id);
    const state = nodes.some((node) => node.id === id && node.state === "stopped") ? "stopped" : fault;
    if (successor) return `${id} is ${state}, and ${successor} is taking over.`;
    if (is_host) return `${id} is ${state}.`;
    return `${id} is ${state}, and ${replacement ? `${replacement.successor} has replaced it` : "has no routers"}.`;
  });
  const omittedCount = fleet.faulty_workers.length - faults.length;
  if (omittedCount > 0) faults.push(`${formatCount(omittedCount)} more workers are faulty.`);
  const sentences = [
    ...faults,
    "Start or repair each, or run `cluster evict ID` if it is permanently lost.",
    fleet.is_partitioned
      ? "So many are silent that none is replaced."
      : `${fleet.available_standby_count} of ${fleet.standby_count} standbys are available.`,
    !fleet.rollout_blocker && "Rollouts are not blocked.",
  ];
  return [
    faults.length > 0 && [
      "warning",
      `faulty workers: ${formatCount(fleet.faulty_workers.length)}`,
      sentences.filter(Boolean).join(" "),
    ],
    fleet.rollout_blocker && ["error", "rollouts blocked", `Rollouts are blocked: ${fleet.rollout_blocker}.`],
  ];
};

/** @type {(status: Status, overloads: LinkLoad[]) => Incident[]} */
const listIncidents = (status, overloads) => {
  const { workers, routers, links, partitions } = status.outage;
  const controllers = status.nodes.filter((node) => node.role === "controller");
  const downIds = controllers.filter((node) => node.state !== "up").map((node) => node.id);
  const [busiest] = overloads;
  /** @type {(Incident | false | "" | null)[]} */
  const incidents = [
    !hasWorkers(status) && ["error", "outage", "No worker is up, so the network has no routes. Start the workers."],
    status.mismatch && ["error", "mismatch", `The running network may have wrong routes: ${status.mismatch}`],
    routers.length > 0 && [
      "error",
      `incomplete: ${formatCount(routers.length)} routers down`,
      `${formatCount(routers.length)} routers are down, because these workers host no routes: ${summarizeNames(workers)}.`,
    ],
    links.length > 0 && [
      "error",
      "incomplete",
      `${formatCount(links.length)} links are down, because their workers cannot reach each other.`,
    ],
    partitions.length > 0 && [
      "error",
      "split",
      `The network is split: ${partitions.slice(0, MAX_NAMED_COUNT).map(summarizeNames).join(" | ")}${partitions.length > MAX_NAMED_COUNT ? " | …" : "."}`,
    ],
    ...(status.fleet ? listFleetIncidents(status.fleet, status.nodes) : []),
    busiest && [
      "warning",
      `overloaded links: ${formatCount(overloads.length)}`,
      `Link directions over their capacity: ${formatCount(overloads.length)}. ` +
        `The busiest is ${busiest.router} → ${busiest.neighbor}, at ${formatUtilization(busiest.utilization ?? 0)}.`,
    ],
    downIds.length > 0 && [
      "warning",
      `${downIds.length} of ${controllers.length} controllers down`,
      `These controllers are not up: ${downIds.join(", ")}. ` +
        (2 * downIds.length < controllers.length
          ? "Changes still work. Start them, because another failure would stop all changes."
          : "Start them: without a majority, no change is possible."),
    ],
    !status.is_version_confirmed && [
      "warning",
      "version unconfirmed",
      "No majority of the controllers has confirmed this version, so a newer one may exist.",
    ],
  ];
  const faulty = status.nodes.filter((node) => node.error);
  for (const { id, error } of faulty.slice(0, MAX_NAMED_COUNT))
    incidents.push(["warning", `fault on ${id}`, `${id}: ${error}`]);
  const omittedCount = formatCount(faulty.length - MAX_NAMED_COUNT);
  if (faulty.length > MAX_NAMED_COUNT)
    incidents.push(["warning", `${omittedCount} more faults`, `${omittedCount} more nodes report a fault; see Nodes.`]);
  return incidents.filter((incident) => Array.isArray(incident));
};

/** @type {(status: Status, loads: Loads) => void} */
export const showIncidents = (status, { overloads, notice }) => {
  const incidents = listIncidents(status, overloads);
  setContent(
    getElement("summary"),
    [
      `${status.policy_name} v${status.committed_version}`,
      // During an incident, or while one may be hidden by unknown loads, no color may suggest health.
      status.converged && createBadge(incidents.length || notice ? "" : "converged", "converged"),
      !status.is_quiescent && hasWorkers(status) && createBadge("converging"),
      ...incidents.map(([state, label]) => createBadge(state, label)),
      notice && createBadge("", "loads unknown"),
      status.committed_version > status.deployed_version &&
        createBadge("committed", `committed, v${status.deployed_version} deployed`),
      status.event_count > 0 && createLink("#network", `events in force: ${formatCount(status.event_count)}`),
    ].map((item) => item && [item, " "]),
  );
  setContent(
    getElement("outage"),
    incidents.map(([state, , text]) => createElement(`p.notice.${getTone(state)}`, text)),
  );
};

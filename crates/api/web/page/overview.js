// The state of the running network: the header, totals, nodes and events.

import { createBadge, createElement, createLink, createTile, formatCount, getElement, setContent } from "./dom.js";
import { FilteredTable } from "./table.js";

const nodeTable = new FilteredTable(getElement("nodes"), "Nodes", ["Node", "State", "#Version", "#Routers"]);
const eventTable = new FilteredTable(getElement("events"), "Events in force", ["Event"]);

/** @param {Status} status */
const listNetworkStates = ({ converged, is_quiescent, outage }) =>
  Object.entries({
    converged,
    converging: !is_quiescent,
    incomplete: outage.routers.length + outage.links.length > 0,
    split: outage.partitions.length > 0,
  }).flatMap(([state, holds]) => (holds ? [state] : []));

/** @type {(outage: Outage) => Content} */
const describeOutage = ({ workers, routers, links, partitions }) =>
  [
    routers.length > 0 && [
      routers.length,
      ` routers are down, because these workers host no routes: ${workers.join(", ")}.`,
    ],
    links.length > 0 && [links.length, " links are down, because their workers cannot reach each other."],
    partitions.length > 0 && `The network is split: ${partitions.map((side) => side.join(", ")).join(" | ")}.`,
  ].map((text) => text && createElement("p", text));

/** @param {Status} status */
export function showStatus(status) {
  const summary = `${status.policy_name} v${status.committed_version} `;
  setContent(
    getElement("summary"),
    summary,
    listNetworkStates(status).map((state) => [createBadge(state), " "]),
    status.outage.routers.length > 0 && [
      createBadge("error", `${formatCount(status.outage.routers.length)} routers down`),
      " ",
    ],
    status.committed_version > status.deployed_version && [
      createBadge("committed", `committed, v${status.deployed_version} deployed`),
      " ",
    ],
    status.events.length > 0 && createLink("#network", `events in force: ${formatCount(status.events.length)}`),
  );
  setContent(getElement("outage"), describeOutage(status.outage));

  const isHealthy = (/** @type {NodeStatus} */ node) => Number(node.state === "up" && !node.error);
  const nodes = status.nodes
    .toSorted((left, right) => isHealthy(left) - isHealthy(right))
    .map((node) => [
      node.id,
      [createBadge(node.state), " ", node.is_leader && createBadge("leader"), " ", node.error],
      node.version,
      node.role === "worker" && node.routers.length,
    ]);
  nodeTable.showRows(nodes);

  const isIsolate = (/** @type {string} */ event) => Number(event.startsWith("isolate"));
  eventTable.showRows(
    status.events.toSorted((left, right) => isIsolate(right) - isIsolate(left)).map((event) => [event]),
  );
}

/** @type {(status: Status, graph: RegionGraph) => void} */
export const showTotals = (status, { regions, links }) => {
  /** @type {(label: string, counts: number[][]) => Content} */
  const createHealthTile = (label, counts) => {
    const [upCount, count] = [0, 1].map((index) => counts.reduce((sum, pair) => sum + pair[index], 0));
    return createTile(label, [upCount, upCount < count && [" of ", count]], upCount < count);
  };
  setContent(
    getElement("totals"),
    createTile("Deployed version", status.deployed_version),
    createHealthTile(
      "Live routers",
      regions.map((region) => [region.live_router_count, region.routers.length]),
    ),
    createHealthTile(
      "Links up",
      links.map((link) => [link.up_count, link.link_count]),
    ),
    createTile("Routes", status.routed_count ?? "–"),
    createTile("Prohibited", status.prohibited_count ?? "–"),
  );
};

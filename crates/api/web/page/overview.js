// The state of the running network: the totals, nodes and events.

import { createBadge, createTile, getElement, setContent } from "./dom.js";
import { FilteredTable } from "./table.js";

const nodeTable = new FilteredTable(getElement("nodes"), "Nodes", ["Node", "State", "#Version", "#Routers"]);
const eventTable = new FilteredTable(getElement("events"), "Events in force", ["Event"]);

/** @param {Status} status */
export function showStatus(status) {
  const isHealthy = (/** @type {NodeStatus} */ node) => Number(node.state === "up" && !node.error);
  const nodes = status.nodes
    .toSorted((left, right) => isHealthy(left) - isHealthy(right))
    .map((node) => [
      node.id,
      [createBadge(node.state), " ", node.is_leader && createBadge("leader"), " ", node.error],
      node.version?.toString(),
      node.role === "worker" && node.router_count,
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
    createTile("Deployed version", String(status.deployed_version)),
    createHealthTile(
      "Live routers",
      regions.map((region) => [region.live_router_count, region.routers.length]),
    ),
    createHealthTile(
      "Links up",
      links.map((link) => [link.up_count, link.link_count]),
    ),
    createTile("Routes", status.routed_count ?? "–"),
    createTile("Without a route", status.prohibited_count ?? "–"),
  );
};

// The state of the running network: totals, regions, nodes, events and rollouts in progress.

import { createBadge, createElement, createTableCard, createTile, getElement, setContent } from "./dom.js";
import { describeRegion } from "./map.js";
import { drawConvergence } from "./plot.js";

const ROW_LIMIT = 12;

/** @type {string | undefined} */
let selectedRegionName;

/** @type {(title: string, headers: string[], rows: Content[][]) => Content} */
const createShortTable = (title, headers, rows) =>
  createTableCard(
    rows.length > ROW_LIMIT ? `${title} (${ROW_LIMIT} of ${rows.length})` : title,
    headers,
    rows.slice(0, ROW_LIMIT),
  );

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
  setContent(getElement("nodes"), createShortTable("Nodes", ["Node", "State", "#Version", "#Routers"], nodes));

  const events = status.events.map((event) => [event]);
  setContent(getElement("events"), createShortTable("Events in force", ["Event"], events));

  const rollouts = status.rollouts.map((rollout) => [
    createBadge(rollout.stage),
    rollout.policy_name,
    rollout.author,
    rollout.message,
    createElement("span.muted", rollout.pending_workers.slice(0, ROW_LIMIT).join(", ")),
  ]);
  const headers = ["Stage", "Policy", "Author", "Message", "Waiting for"];
  setContent(getElement("rollouts"), createShortTable("Rollouts in progress", headers, rollouts));
}

/** @type {(status: Status, graph: RegionGraph, samples: ConvergenceSample[]) => void} */
export const showTotals = (status, { regions, links }, samples) => {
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
  setContent(getElement("plot"), drawConvergence(samples));
};

/** @param {import("./map.js").RegionMap} map */
export function showRegions(map) {
  const drawing = map.drawHealth(selectedRegionName, ({ name }) => {
    selectedRegionName = name === selectedRegionName ? undefined : name;
    showRegions(map);
  });
  const region = map.regions.find(({ name }) => name === selectedRegionName);
  const legend = "Amber: some routers or links are down. Red: all are. Select a region for its links and workers.";
  setContent(getElement("network-map"), drawing);
  setContent(getElement("region-detail"), region ? describeRegion(region) : legend);
}

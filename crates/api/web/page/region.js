// The map and the list of the regions, the busiest links, and the routers and links of the selected region.

import { requestJson } from "./api.js";
import { createBadge, createElement, createErrorNotice, createLink, getElement, setContent } from "./dom.js";
import { describeRegion } from "./health.js";
import { formatUrl, parseLocation } from "./location.js";
import { MapViewport } from "./map.js";
import { FilteredTable } from "./table.js";
import { createUtilization, formatRate } from "./traffic.js";

const TONES_WORST_FIRST = ["bad", "warning", "good"];

const viewport = new MapViewport("Map of the regions");
const regionTable = new FilteredTable(getElement("regions"), "Regions", ["Region", "State", "#Routers", "#Links"]);
const loadTable = new FilteredTable(
  getElement("loads"),
  "Busiest links",
  ["Link", "#Load", "#Utilization"],
  ([link, load, utilization]) => [link, load, createUtilization(/** @type {number | null} */ (utilization))],
);
const routerTable = new FilteredTable(getElement("region-routers"), "Routers", ["Router", "State", "Worker"]);
const linkTable = new FilteredTable(getElement("region-links"), "Links", [
  "Link",
  "State",
  "#Load →",
  "#Load ←",
  "#Utilization",
]);

/** @type {import("./map.js").RegionMap | undefined} */
let map;
/** @type {LinkLoad[]} */
let loads = [];
/** Cancels the requests for the region that was selected before. */
let selection = new AbortController();

export function initializeRegions() {
  setContent(getElement("network-map"), viewport.element);
  addEventListener("hashchange", () => {
    for (const table of [routerTable, linkTable]) table.showRows([]);
    showSelection().then(() => getElement("region").focus());
  });
}

/**
 * @param {import("./map.js").RegionMap} newMap
 * @param {Loads} newLoads
 */
export function showRegions(newMap, { links, notice }) {
  setContent(getElement("load-state"), notice);
  if (links !== loads || !links.length) {
    loadTable.showRows(
      links.map(({ router, neighbor, load_mbps, utilization }) => [
        `${router} → ${neighbor}`,
        formatRate(load_mbps),
        utilization,
      ]),
      Boolean(notice),
    );
  }
  [map, loads] = [newMap, links];
  const regions = map.regions.toSorted(
    (left, right) => TONES_WORST_FIRST.indexOf(left.tone) - TONES_WORST_FIRST.indexOf(right.tone),
  );
  regionTable.showRows(
    regions.map(({ name, tone, state, routers, live_router_count, internal, external }) => [
      createLink(formatUrl("#network", { region: name }), name),
      createElement(`span.badge.${tone}`, state),
      [live_router_count, "/", routers.length],
      [internal.upCount + external.upCount, "/", internal.count + external.count],
    ]),
  );
  showSelection();
}

/** Shows the region that the URL names. */
async function showSelection() {
  selection.abort();
  const { signal } = (selection = new AbortController());
  const { view, parameters } = parseLocation();
  if (!map || view !== "network") return;
  const name = parameters.region;
  viewport.showDrawing(map.drawHealth(name));
  getElement("region").hidden = name === undefined;
  if (name === undefined) return;
  const region = map.regions.find((region) => region.name === name);
  setContent(getElement("region-detail"), region && describeRegion(region));
  const showError = (/** @type {unknown} */ error) =>
    void (signal.aborted || setContent(getElement("region-detail"), createErrorNotice(error, showSelection)));
  /** @type {RegionDetail | undefined} */
  const detail = await requestJson(formatUrl("region", { name }), undefined, signal).catch(showError);
  if (!detail) return;
  const routers = detail.routers.toSorted((left, right) => Number(left.is_live) - Number(right.is_live));
  routerTable.showRows(
    routers.map(({ name, is_live, worker }) => [
      createLink(formatUrl("#routes", { router: name }), name),
      createBadge(is_live ? "up" : "down"),
      worker,
    ]),
  );
  showLinks(detail.links);
}

/** Lists the links that are down first, then the busiest. @type {(links: RouterLink[]) => void} */
const showLinks = (links) => {
  const loadsByDirection = Map.groupBy(loads, (load) => `${load.router}\n${load.neighbor}`);
  const rows = links.map(({ router, neighbor, link_count, up_count }) => {
    const directions = [`${router}\n${neighbor}`, `${neighbor}\n${router}`].map(
      (key) => loadsByDirection.get(key) ?? [],
    );
    const utilization = Math.max(0, ...directions.flat().map((load) => load.utilization ?? 0));
    const downCount = link_count - up_count;
    const cells = [
      `${router} – ${neighbor}`,
      [createBadge(downCount ? "down" : "up"), link_count > 1 && ` ${up_count} of ${link_count} up`],
      ...directions.map(
        (parallel) => loads.length > 0 && formatRate(parallel.reduce((sum, load) => sum + load.load_mbps, 0)),
      ),
      utilization > 0 && createUtilization(utilization),
    ];
    return { downCount, utilization, cells };
  });
  rows.sort((left, right) => right.downCount - left.downCount || right.utilization - left.utilization);
  linkTable.showRows(rows.map((row) => row.cells));
};

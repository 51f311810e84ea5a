// Draws the regions and the links between them.

import { createButton, createElement, createScrollArea, createShape, setContent } from "./dom.js";
import { abbreviateVersions, assessRegions, describeRegion } from "./health.js";
import { computeGridLayout } from "./layout.js";
import { formatUrl } from "./location.js";

const CURVATURE = 0.18;
/** In pixels at scale 1. */
const [CHARACTER_WIDTH, MIN_BOX_WIDTH, BOX_HEIGHT, GAP] = [8.5, 62, 36, 12];
/** Without zoom, the map scrolls instead of shrinking below this scale. */
const MIN_SCALE = 0.85;
const ZOOM_FACTOR = 1.3;
const MAX_ZOOM_LEVEL = 5;

/** A scroll area with zoom buttons. A new drawing keeps the zoom and the scroll position. */
export class MapViewport {
  #zoomLevel = 0;

  /** @param {string} title */
  constructor(title) {
    this.area = createScrollArea(title);
    const buttons = [
      createButton("Zoom out", () => this.#changeZoom(-1)),
      createButton("Zoom in", () => this.#changeZoom(1)),
    ];
    this.element = createElement(
      "div.card.map",
      createElement("div.row", createElement("h2.grow", title), buttons),
      this.area,
    );
  }

  /** @param {Element} drawing */
  showDrawing(drawing) {
    setContent(this.area, drawing);
  }

  /** @param {number} levelChange */
  #changeZoom(levelChange) {
    if (Math.abs(this.#zoomLevel + levelChange) <= MAX_ZOOM_LEVEL) this.#zoomLevel += levelChange;
    this.area.style.setProperty("--zoom", String(ZOOM_FACTOR ** this.#zoomLevel));
  }
}

export class RegionMap {
  /**
   * @param {RegionGraph} graph
   * @param {LinkLoad[]} overloads
   */
  constructor(graph, overloads) {
    const { regions, links } = graph;
    const indexes = new Map(regions.map((region, index) => [region.name, index]));
    this.regions = assessRegions(graph, overloads);
    this.links = links
      .filter((link) => link.region !== link.neighbor)
      .map((link) => ({ ...link, ends: [link.region, link.neighbor].map((name) => indexes.get(name) ?? 0) }));
    /** The index of each router's region. */
    this.routerRegions = new Map(regions.flatMap((region, index) => region.routers.map((router) => [router, index])));
    this.boxWidth = Math.max(MIN_BOX_WIDTH, ...regions.map(({ name }) => (name.length + 1) * CHARACTER_WIDTH));
    const cellSize = { x: this.boxWidth + GAP, y: BOX_HEIGHT + GAP };
    this.layout = computeGridLayout(
      regions.length,
      this.links.map((link) => link.ends),
      cellSize,
    );
  }

  /** @param {string} router */
  findRegionName(router) {
    return this.regions[this.routerRegions.get(router) ?? -1]?.name;
  }

  /**
   * Draws the health and version of each region, and highlights the links of the selected one.
   * @param {string | undefined} selectedName
   */
  drawHealth(selectedName) {
    const links = this.links.map(({ region, neighbor, up_count, link_count, ends }) => {
      const healthyTone = region === selectedName || neighbor === selectedName ? "active" : "";
      const tone = up_count === link_count ? healthyTone : up_count ? "warning" : "bad";
      return this.#drawLink(ends, tone, `${region} – ${neighbor}: ${up_count} of ${link_count} links up`);
    });
    const regions = this.regions.map((region, index) => {
      const caption = region.state === "up" ? abbreviateVersions(region) : region.state;
      const shape = this.#drawRegion(index, region.tone, caption);
      return createShape("a", { href: formatUrl("#network", { region: region.name }) }, shape);
    });
    return this.#createDrawing(links, regions);
  }

  /**
   * Draws the regions that a route passes. A prohibited route is a dashed line that ends at `stop`.
   * @param {Explanation} explanation
   * @param {Candidate | undefined} stop
   */
  drawRoute({ router, path, origins, candidates }, stop) {
    const listRegions = (/** @type {string[]} */ routers) =>
      routers.flatMap((name) => this.routerRegions.get(name) ?? []);
    const route = listRegions(stop?.path ?? path);
    const branches = candidates.filter(({ outcome }) => outcome === "multipath").map(({ path }) => listRegions(path));
    const visited = [route, ...branches].flat();
    const stopped = listRegions(stop ? [stop.router] : []);
    const captions = Object.entries({ stopped, start: listRegions([router]), origin: listRegions(origins) });
    const regions = this.regions.map((_, index) => {
      const tone = stopped.includes(index) ? "bad" : visited.includes(index) ? "active" : "";
      return this.#drawRegion(index, tone, captions.find(([, indexes]) => indexes.includes(index))?.[0]);
    });
    const hops = [route, ...branches].flatMap((branch) =>
      branch.slice(1).map((region, index) => this.#drawLink([branch[index], region], stop ? "bad broken" : "active")),
    );
    return this.#createDrawing(
      this.links.map((link) => this.#drawLink(link.ends, "")),
      // The route covers the regions that it does not pass, so that it does not seem to enter them.
      regions.filter((_, index) => !visited.includes(index)),
      hops,
      regions.filter((_, index) => visited.includes(index)),
    );
  }

  /**
   * @param {number[]} ends
   * @param {string} tone
   */
  #drawLink(ends, tone, title = "") {
    const [from, to] = [Math.min(...ends), Math.max(...ends)].map((index) => this.layout.points[index]);
    // A curve, so that a link is not mistaken for two links through a region that lies between its ends.
    const control = [
      (from.x + to.x) / 2 + (to.y - from.y) * CURVATURE,
      (from.y + to.y) / 2 - (to.x - from.x) * CURVATURE,
    ];
    const attributes = { class: `link ${tone}`, d: `M${from.x},${from.y} Q${control} ${to.x},${to.y}` };
    return createShape("path", attributes, createShape("title", {}, title));
  }

  /**
   * @param {number} index
   * @param {string} tone
   */
  #drawRegion(index, tone, caption = "") {
    const [region, { x, y }, width] = [this.regions[index], this.layout.points[index], this.boxWidth];
    return createShape(
      "g",
      { class: `region ${tone}`, transform: `translate(${x} ${y})` },
      createShape("title", {}, describeRegion(region)),
      createShape("rect", { x: -width / 2, y: -BOX_HEIGHT / 2, width, height: BOX_HEIGHT, rx: 8 }),
      createShape("text", { class: "name", y: caption ? -2 : 5 }, region.name),
      createShape("text", { y: 12 }, caption),
    );
  }

  /** @param {Content[]} shapes */
  #createDrawing(...shapes) {
    const { x, y } = this.layout.size;
    const drawing = createShape("svg", { viewBox: `0 0 ${x} ${y}` }, shapes);
    drawing.style.setProperty("--min-width", `${x * MIN_SCALE}px`);
    return drawing;
  }
}

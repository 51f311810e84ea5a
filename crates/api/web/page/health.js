// The health of each region, from the state of its routers and links.

/** @param {RegionLink[]} links */
const countLinks = (links) => ({
  upCount: links.reduce((sum, link) => sum + link.up_count, 0),
  count: links.reduce((sum, link) => sum + link.link_count, 0),
});

/** Returns each region's connected component. @type {(regions: Region[], links: RegionLink[]) => Map<string, string[]>} */
const findComponents = (regions, links) => {
  const components = new Map(regions.map(({ name }) => [name, [name]]));
  for (const link of links) {
    const [first, second] = [link.region, link.neighbor].map((name) => components.get(name) ?? []);
    if (first === second) continue;
    first.push(...second);
    for (const name of second) components.set(name, first);
  }
  return components;
};

/**
 * A region is isolated if it reaches at most half of the regions that it reaches with every link up.
 * @param {RegionGraph} graph
 * @param {LinkLoad[]} overloads
 * @returns {RegionHealth[]}
 */
export function assessRegions({ regions, links }, overloads) {
  const overloadedRouters = new Set(overloads.map((link) => link.router));
  const intended = findComponents(regions, links);
  const actual = findComponents(
    regions,
    links.filter((link) => link.up_count > 0),
  );
  return regions.map((region) => {
    const { name, routers, live_router_count } = region;
    const ownLinks = links.filter((link) => link.region === name || link.neighbor === name);
    const internal = countLinks(ownLinks.filter((link) => link.region === link.neighbor));
    const external = countLinks(ownLinks.filter((link) => link.region !== link.neighbor));
    /** Worst first. @type {[boolean, string, string][]} */
    const faults = [
      [!live_router_count, "bad", "down"],
      [2 * (actual.get(name)?.length ?? 0) <= (intended.get(name)?.length ?? 0), "bad", "isolated"],
      [internal.count > 0 && !internal.upCount, "bad", "no links"],
      [live_router_count < routers.length || internal.upCount < internal.count, "warning", "degraded"],
      [2 * external.upCount < external.count, "warning", "degraded"],
      [routers.some((router) => overloadedRouters.has(router)), "warning", "overload"],
    ];
    const [, tone, state] = faults.find(([isPresent]) => isPresent) ?? [true, "good", "up"];
    return { ...region, internal, external, tone, state };
  });
}

/** @param {Region} region */
const formatVersions = (region) => region.versions.map((version) => `v${version}`).join(" ") || "no version";

/** Keeps the last 4 digits of a long version, such as one after a restore. @param {Region} region */
export const abbreviateVersions = (region) => formatVersions(region).replaceAll(/\d{2,}(\d{4})/g, "…$1");

/** @param {RegionHealth} region */
export const describeRegion = (region) =>
  `${region.name}: ${region.live_router_count} of ${region.routers.length} routers live, ` +
  `${formatVersions(region)}, on ${region.workers.join(", ")}. ` +
  `${region.internal.upCount} of ${region.internal.count} internal links and ` +
  `${region.external.upCount} of ${region.external.count} external links are up.`;

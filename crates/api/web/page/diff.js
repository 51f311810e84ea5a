// What a change does to the source, the inventory and the routes.

import { createBadge, createCard, createElement, createPath, createTableCard, createTile } from "./dom.js";

/** The class of a line of a unified diff, by its first character. @type {Record<string, string>} */
const LINE_TONES = { "+": "good", "-": "bad", "@": "active" };

/** @param {SourceDiff} diff */
export function createSourceDiff({ text, added_line_count, removed_line_count, is_truncated }) {
  if (!text) return createCard("The source is unchanged");
  const lines = text.split("\n").map((line) => createElement(`div.${LINE_TONES[line[0]] ?? ""}`, line));
  return createCard(
    ["Source lines: ", added_line_count, " added, ", removed_line_count, " removed"],
    createElement("pre.source-diff", lines),
    is_truncated && createElement("p.notice.warning", "Only the start of the diff is shown."),
  );
}

/** @param {InventoryDiff} diff */
export function createInventoryDiff(diff) {
  const rows = Object.entries(diff)
    .filter(([, table]) => table.added_count + table.removed_count + table.changed_count > 0)
    .map(([name, table]) => [
      name,
      table.added_count,
      table.removed_count,
      table.changed_count,
      createElement("pre", table.samples.join("\n")),
    ]);
  return createTableCard("Inventory", ["Table", "#Added", "#Removed", "#Changed", "Examples"], rows);
}

/** @param {Diff} diff */
export function createRouteDiff(diff) {
  const causes = diff.causes.map((cause) => [
    createBadge(cause.kind),
    [cause.is_estimate && "about ", cause.route_count],
    createElement("code", cause.description),
  ]);
  const samples = diff.samples.map((sample) => [
    createBadge(sample.kind),
    `${sample.prefix} at ${sample.router}`,
    createPath(sample.old_path),
    createPath(sample.new_path),
  ]);
  const hasEstimate = diff.causes.some((cause) => cause.is_estimate);
  return [
    createElement(
      "div.tiles",
      createTile("Lost routes", diff.lost_count, diff.lost_count > 0),
      createTile("Gained routes", diff.gained_count),
      createTile("Routes with another next hop", diff.changed_count),
      createTile("No longer reachable", diff.unreachable_count, diff.unreachable_count > 0),
      createTile("Delivered at another router", diff.origin_changed_count),
    ),
    createTableCard(hasEstimate ? "Causes, estimated from a sample" : "Causes", ["Change", "#Routes", "Cause"], causes),
    createElement(
      "div.cards",
      createGroups("Region", diff.regions),
      createGroups("Prefix group", diff.prefix_groups),
      createLinks("Links that gain the most", diff.links_gaining),
      createLinks("Links that lose the most", diff.links_losing),
    ),
    createTableCard("Sample paths", ["Change", "Route", "Before", "After"], samples),
  ];
}

/** @type {(label: string, groups: DiffGroup[]) => Content} */
const createGroups = (label, groups) => {
  const rows = groups.map((group) => [group.name, group.lost_count, group.gained_count, group.changed_count]);
  return createTableCard(`Most affected ${label.toLowerCase()}s`, [label, "#Lost", "#Gained", "#Changed"], rows);
};

/** @type {(title: string, links: LinkLoadChange[]) => Content} */
const createLinks = (title, links) => {
  const rows = links.map((link) => [`${link.router} – ${link.neighbor}`, link.route_count_change]);
  return createTableCard(title, ["Link", "#Routes"], rows);
};

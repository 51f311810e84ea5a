// What a change does to the source, the inventory and the routes.

import { requestJson } from "./api.js";
import {
  createBadge,
  createCard,
  createElement,
  createPath,
  createScrollArea,
  createTableCard,
  createTile,
} from "./dom.js";
import { formatUrl } from "./location.js";

const UNCHANGED_TITLE = "The source is unchanged";
/** The class of a line of a unified diff, by its first character. @type {Record<string, string>} */
const LINE_TONES = { "+": "good", "-": "bad", "@": "active" };

/** Returns the name and the lines of each file in a unified diff. @param {string} text */
export const splitSourceDiff = (text) =>
  text
    .split(/^(?=--- .*\n\+\+\+ .*\n@@)/m)
    .filter(Boolean)
    .map((file) => {
      const [oldHeader, newHeader, ...lines] = file.trimEnd().split("\n");
      return { name: (newHeader === "+++ /dev/null" ? oldHeader : newHeader).slice("+++ ".length), lines };
    });

/** Returns one card for each file. @param {SourceDiff} diff */
export function createSourceDiff({ text, changed_file_count, added_line_count, removed_line_count, is_truncated }) {
  if (!text && !is_truncated) return createCard(UNCHANGED_TITLE);
  const cards = splitSourceDiff(text).map(({ name, lines }, index, files) => {
    const countLines = (/** @type {string} */ sign) => lines.filter((line) => line[0] === sign).length;
    const rows = lines.map((line) => createElement(`div.${LINE_TONES[line[0]] ?? ""}`, line));
    const [addedCount, removedCount] =
      changed_file_count === 1 ? [added_line_count, removed_line_count] : ["+", "-"].map(countLines);
    const qualifier = is_truncated && changed_file_count !== 1 && index === files.length - 1 && "at least ";
    return createCard(
      [`${name}: `, qualifier, addedCount, " added, ", qualifier, removedCount, " removed"],
      createScrollArea(`Diff of ${name}`, createElement("pre.source-diff", rows)),
    );
  });
  const totals = [added_line_count, " added and ", removed_line_count, " removed lines."];
  return [
    cards,
    is_truncated && createElement("p.notice.warning", "The diff is too large to show in full. It has ", totals),
  ];
}

/** @type {(oldVersion: number, newVersion: number) => Promise<Content>} */
export const fetchSourceDiffs = async (oldVersion, newVersion) => {
  /** @type {SourceDiff[]} */
  const diffs = await requestJson(formatUrl("source-diff", { old_version: oldVersion, new_version: newVersion }));
  return diffs.length ? diffs.map(createSourceDiff) : createCard(UNCHANGED_TITLE);
};

/** @param {InventoryDiff | null} diff */
export const listChangedTables = (diff) =>
  Object.entries(diff ?? {}).filter(([, table]) => table.added_count + table.removed_count + table.changed_count > 0);

/** @param {InventoryDiff} diff */
export function createInventoryDiff(diff) {
  const rows = listChangedTables(diff).map(([name, table]) => [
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
    createElement("code", sample.cause),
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
    createTableCard("Sample paths", ["Change", "Route", "Before", "After", "Cause"], samples),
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

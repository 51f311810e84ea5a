// Why a router has no route, with the most probable cause first.

import { splitSourceDiff } from "./diff.js";

/** The lines `start..=end` of a file. `file` is null for the root, whose name can change. @typedef {{ file: string | null, start: number, end: number }} LineRange */

/**
 * Returns the position of `range` before `record`, "edited" if `record` changed it, or nothing if its diff is too short to tell.
 * @type {(range: LineRange, record: VersionRecord) => LineRange | "edited" | undefined}
 */
const mapToBaseVersion = (range, { source, verdict: { source_diff } }) => {
  if (!source_diff) return;
  const diffs = splitSourceDiff(source_diff.text);
  const diff = diffs.find(({ name }) => name === (range.file ?? source.root));
  let [oldNumber, newNumber] = [1, 1];
  for (const line of diff?.lines ?? []) {
    const hunk = line.match(/^@@ -(\d+),\d+ \+(\d+),\d+ @@/);
    if (hunk) [oldNumber, newNumber] = [Number(hunk[1]), Number(hunk[2])];
    if (newNumber > range.end) break;
    if ((line[0] === "+" && newNumber >= range.start) || (line[0] === "-" && newNumber > range.start)) return "edited";
    if (/^[ -]/.test(line)) oldNumber++;
    if (/^[ +]/.test(line)) newNumber++;
  }
  if (source_diff.is_truncated && newNumber <= range.end && (!diff || diff === diffs.at(-1))) return;
  return { ...range, start: range.start + oldNumber - newNumber, end: range.end + oldNumber - newNumber };
};

/** Returns the position in `target` of the lines that `range` has in `sources`. @type {(range: LineRange, sources: Sources, target: Sources) => LineRange | undefined} */
const findEqualLines = (range, sources, target) => {
  const [lines, targetLines] = [sources, target].map(({ root, files }) =>
    (files[range.file ?? root] ?? "").split("\n"),
  );
  const ruleLines = lines.slice(range.start - 1, range.end);
  const index = targetLines.findIndex((_, start) =>
    ruleLines.every((line, offset) => line === targetLines[start + offset]),
  );
  return index < 0 ? undefined : { ...range, start: index + 1, end: index + ruleLines.length };
};

/**
 * Names the last edit of `rule`, which is in the sources of `edit`, if that is `edit` itself or one of `records`.
 * @type {(rule: SourceLine, edit: SourceEdit, records: VersionRecord[]) => RuleEdit | undefined}
 */
export const findRuleEdit = ({ file, line, end_line }, { base, sources }, records) => {
  const position = { file: file === sources.root ? null : file, start: line, end: end_line };
  let range = sources === base.source ? position : findEqualLines(position, sources, base.source);
  if (!range) return { label: "new in the draft", version: base.version + 1, previousVersion: base.version };
  for (const record of records.filter(({ version, verdict }) => version <= base.version && verdict.base_version > 0)) {
    const { version, author } = record;
    const previous = mapToBaseVersion(range, record);
    if (previous === "edited")
      return {
        label: `new in version ${version}, by ${author}`,
        version,
        previousVersion: record.verdict.base_version,
      };
    if (!previous) return;
    range = previous;
  }
};

/**
 * Returns the nearest stop for each distinct reason. Failures on the path that the route would take come first, then
 * edited rules, newest first, then other `deny` rules. The rest is usually normal, such as a peer that passes on only its
 * customers' routes.
 * @type {(explanation: Explanation, findEdit: RuleEditFinder) => { stop: Candidate, label?: string, isProbable: boolean }[]}
 */
export const rankStops = ({ stops, path_without_failures: path }, findEdit) => {
  const causes = [...Map.groupBy(stops, (stop) => stop.reason).values()].map((group) => {
    const failure = group.find(
      ({ outcome, router, next_hop }) =>
        outcome === "down" && path.some((name, index) => name === router && path[index + 1] === next_hop),
    );
    const stop = failure ?? group[0];
    const edit = stop.source ? findEdit(stop.source) : undefined;
    const signs = [failure, edit, stop.source?.text.startsWith("deny")];
    const rank = [...signs, stop.outcome !== "down", true].findIndex(Boolean);
    return { stop, rank, version: edit?.version ?? 0, label: edit?.label, isProbable: rank < signs.length };
  });
  return causes.sort((left, right) => left.rank - right.rank || right.version - left.version);
};

/**
 * Returns the state and the description of a cause that leaves the router without a route under every policy.
 * @type {(explanation: Explanation, status: Status) => string[] | undefined}
 */
export const findAbsence = (
  { router, prefix, path, inner_destination_count, origins, crashed_origins, candidates, stops },
  { outage, events },
) => {
  if (path.length) return;
  if (outage.routers.includes(router)) return ["router down", `${router} is down, because its worker hosts no routes.`];
  if (candidates.some(({ reason }) => reason === `${router} has crashed`))
    return ["router crashed", `${router} has crashed, so it has no routes.`];
  if (origins.length) return stops.length ? undefined : ["unreachable", "No path of live links leads to an origin."];
  const withdrawals = events.filter((event) => `${event} `.startsWith(`withdraw ${prefix} `));
  const crashes = crashed_origins.map((name) =>
    outage.routers.includes(name) ? `${name} is down, because its worker hosts no routes` : `${name} has crashed`,
  );
  if (crashes.length)
    return ["origin down", `No live router originates ${prefix}: ${[...crashes, ...withdrawals].join("; ")}.`];
  if (inner_destination_count && !withdrawals.length)
    return ["no destination", `No destination covers all of ${prefix}.`];
  return withdrawals.length
    ? ["withdrawn", `${prefix} is withdrawn by an event in force: ${withdrawals.join(", ")}.`]
    : ["no origin", `No live router originates ${prefix}.`];
};

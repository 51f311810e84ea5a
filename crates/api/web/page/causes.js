// Why a router has no route, with the most probable cause first.

/** A rule is identified by this many of its first characters, because the explanation abbreviates a long one. */
const RULE_KEY_LENGTH = 60;

/** @param {string} text */
const removeWhitespace = (text) => text.replace(/\s/g, "");

/** Returns the lines that each version added. @type {(records: VersionRecord[]) => Addition[]} */
export const listVersionAdditions = (records) =>
  records
    .filter(({ verdict }) => verdict.base_version > 0)
    .map(({ version, author, verdict }) => ({
      label: `new in version ${version}, by ${author}`,
      text: removeWhitespace(verdict.source_diff?.text.match(/(?<=^\+).*/gm)?.join("") ?? ""),
    }));

/** Returns the lines of `draft` that its base lacks. @type {(draft: Draft) => Addition} */
export const getDraftAddition = ({ base, sources }) => {
  const listLines = (/** @type {Sources} */ { files }) => Object.values(files).flatMap((text) => text.split("\n"));
  const baseLines = new Set(listLines(base.source));
  const lines = listLines(sources).filter((line) => !baseLines.has(line));
  return { label: "new in the draft", text: removeWhitespace(lines.join("")) };
};

/**
 * Returns the nearest stop for each distinct reason. Failures come first, then the rules of `additions` in their order,
 * then other `deny` rules. The rest is usually normal, such as a peer that passes on only its customers' routes.
 * @type {(stops: Candidate[], additions: Addition[]) => { stop: Candidate, label?: string, isProbable: boolean }[]}
 */
export const rankStops = (stops, additions) => {
  const causes = [...Map.groupBy(stops, (stop) => stop.reason).values()].map(([stop]) => {
    const rule = removeWhitespace(stop.source?.text.slice(0, RULE_KEY_LENGTH) ?? "");
    const isAdded = additions.map(({ text }) => Boolean(rule) && text.includes(rule));
    const rank = [stop.outcome === "down", ...isAdded, rule.startsWith("deny"), true].indexOf(true);
    return { stop, rank, label: additions[isAdded.indexOf(true)]?.label, isProbable: rank <= additions.length + 1 };
  });
  return causes.sort((left, right) => left.rank - right.rank);
};

/**
 * Returns the state and the description of a cause that leaves the router without a route under every policy.
 * @type {(explanation: Explanation, status: Status) => string[] | undefined}
 */
export const findAbsence = ({ router, prefix, path, origins, candidates, stops }, { outage, events }) => {
  if (path.length) return;
  if (outage.routers.includes(router)) return ["router down", `${router} is down, because its worker hosts no routes.`];
  if (candidates.some(({ reason }) => reason === `${router} has crashed`))
    return ["router crashed", `${router} has crashed, so it has no routes.`];
  if (origins.length) return stops.length ? undefined : ["unreachable", "No path of live links leads to an origin."];
  const withdrawals = events.filter((event) => event.startsWith(`withdraw ${prefix} `));
  return withdrawals.length
    ? ["withdrawn", `${prefix} is withdrawn by an event in force: ${withdrawals.join(", ")}.`]
    : ["no origin", `No live router originates ${prefix}.`];
};

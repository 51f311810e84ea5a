// What a change does to link loads, to latency and to the effect of failures.

import { createBadge, createElement, createPath, createTableCard, createTile, formatCount } from "./dom.js";

const MAX_FAILURE_COUNT = 100;

/** @param {number} value */
const formatRounded = (value) => formatCount(Number(value.toPrecision(3)));

/** @param {number} mbps */
export const formatRate = (mbps) =>
  Math.abs(mbps) < 1000 ? `${formatRounded(mbps)} Mb/s` : `${formatRounded(mbps / 1000)} Gb/s`;

/** @param {number} microseconds */
const formatDelay = (microseconds) => `${formatCount(microseconds / 1000)} ms`;

/** @param {number} utilization */
export const formatUtilization = (utilization) => `${(100 * utilization).toFixed(1)}%`;

/** @param {number | null} utilization 1 is full. */
export const createUtilization = (utilization) =>
  utilization === null
    ? createElement("span", "unknown")
    : createElement(utilization > 1 ? "span.badge.bad" : "span", formatUtilization(utilization));

/** @type {(change: TrafficChange, maxUtilization: number | null) => Content} */
export const createTrafficChange = (change, maxUtilization) => {
  const rows = change.links.map(({ link, old_load_mbps, old_utilization, demands }) => [
    createPath([link.router, link.neighbor]),
    `${formatRate(old_load_mbps)} → ${formatRate(link.load_mbps)}`,
    [createUtilization(old_utilization), " → ", createUtilization(link.utilization ?? 0)],
    demands.map(({ router, destination, mbps, cause }) =>
      createElement(
        "p.message",
        `${formatRate(mbps)} from ${router} to ${destination}: `,
        createElement("code.muted", cause),
      ),
    ),
  ]);
  return [
    createElement(
      "div.tiles",
      createTile("Moved traffic", formatRate(change.moved_mbps)),
      createTile("Newly dropped", formatRate(change.newly_dropped_mbps), change.newly_dropped_mbps > 0),
      createTile("Newly delivered", formatRate(change.newly_delivered_mbps)),
      createTile("Highest utilization", [
        createUtilization(change.base_max_utilization),
        " → ",
        createUtilization(maxUtilization),
      ]),
    ),
    createTableCard(
      "Links whose utilization rises most",
      ["Link", "#Load", "#Utilization", "Largest new demands"],
      rows,
    ),
  ];
};

/** @param {LatencyChange} change */
export function describeLatency(change) {
  if (!change.unknown_path_count) return describeKnownLatency(change);
  const suffix = `is unknown on ${formatCount(change.unknown_path_count)} of the changed paths, which cross a link without a delay`;
  return change.distribution.length ? `${describeKnownLatency(change)}. It ${suffix}` : `Latency ${suffix}`;
}

/** @param {LatencyChange} change */
function describeKnownLatency({ distribution, mean_change_us }) {
  if (!distribution.length) return "Latency is unchanged";
  // With demands, `mean_change_us` is weighted by traffic.
  if (distribution.every(({ mbps }) => mbps === 0)) {
    const directions = new Set(distribution.map(({ min_change_us }) => ((min_change_us ?? 0) > 0 ? "rises" : "falls")));
    return `Latency ${[...directions].join(" or ")} on some paths, which carry no traffic`;
  }
  if (!mean_change_us) return "Latency changes on some paths, but not on average";
  const direction = mean_change_us < 0 ? "falls" : "rises";
  return `Latency ${direction} by ${formatDelay(Math.abs(mean_change_us))} on average, on the paths where it changes`;
}

/** Describes a range of changes that have one sign. Its bounds are inclusive, or null. @type {(min: number | null, max: number | null) => Content} */
const createLatencyRange = (min, max) => {
  const isFaster = max !== null && max <= 0;
  const [near, far] = (isFaster ? [max, min] : [min, max]).map(
    (bound) => bound && Math.abs(bound) > 1 && formatDelay(Number(Math.abs(bound).toPrecision(1))),
  );
  const range = near && far ? `${near} to ${far}` : near ? `over ${near}` : `up to ${far}`;
  return [isFaster ? createBadge("gained", "faster") : createBadge("warning", "slower"), ` by ${range}`];
};

/** @param {LatencyChange} change */
export function createLatencyChange(change) {
  const { distribution, worst_increases } = change;
  const buckets = distribution.map(({ min_change_us, max_change_us, path_count, mbps }) => [
    createLatencyRange(min_change_us, max_change_us),
    path_count,
    mbps !== null && formatRate(mbps),
  ]);
  const increases = worst_increases.map(({ from_region, to_region, old_delay_us, delay_us, example }) => [
    createPath([from_region, to_region]),
    `${formatDelay(old_delay_us)} → ${formatDelay(delay_us)}`,
    `${example.prefix} at ${example.router}`,
  ]);
  return createElement(
    "div.cards",
    createTableCard(describeLatency(change), ["Change", "#Paths", "#Traffic"], buckets),
    createTableCard("Largest increases of latency", ["Regions", "#Delay", "Route"], increases),
  );
}

/** Returns the dropped and the excess traffic that the change adds to a failure, in Mb/s. @param {FailureImpact} failure */
const compareTraffic = ({ traffic, base_traffic, added_overload_mbps }) => {
  const [dropped, overload] = /** @type {const} */ (["dropped_mbps", "overload_mbps"]).map(
    (field) => Math.round(1000 * ((traffic?.[field] ?? 0) - (base_traffic?.[field] ?? 0))) / 1000,
  );
  return [dropped ?? 0, Math.round(1000 * added_overload_mbps) / 1000 || (overload ?? 0)];
};

/** A failure is worse if the change adds any harm to it, whatever else it prevents. @param {SweepReport} report */
const groupFailures = ({ failures }) =>
  Object.groupBy(failures, (failure) =>
    [failure.lost_count, failure.broken_assertions.length, ...compareTraffic(failure)].some((harm) => harm > 0)
      ? "worse"
      : "better",
  );

/** @param {SweepReport} report A comparison with the base. */
export function describeFailures(report) {
  const { worse = [], better = [] } = groupFailures(report);
  return [
    "Of ",
    report.failure_count,
    " failures, the change makes ",
    worse.length,
    " worse and ",
    better.length,
    " better.",
  ];
}

/** @param {SweepReport} report A comparison with the base. */
export function createFailureComparison(report) {
  const groups = groupFailures(report);
  const headers = ["Failure", "#Newly lost routes", "#Newly kept routes", "#Drops", "#Overload", "Assertions"];
  return /** @type {const} */ (["worse", "better"]).map((direction) => {
    const failures = groups[direction] ?? [];
    const rows = failures.slice(0, MAX_FAILURE_COUNT).map((failure) => [
      [createBadge(failure.kind), " ", failure.name],
      failure.lost_count,
      failure.kept_count,
      ...compareTraffic(failure).map((mbps) => mbps !== 0 && `${mbps > 0 ? "+" : ""}${formatRate(mbps)}`),
      createElement(
        "p.message",
        failure.broken_assertions.map(({ text }) => ["Breaks ", createElement("code", text), ". "]),
        failure.prevented_violation_count > 0 && ["Violations prevented: ", failure.prevented_violation_count],
      ),
    ]);
    const suffix = failures.length > rows.length ? `: the first ${rows.length} of ${formatCount(failures.length)}` : "";
    return createTableCard(`Failures that the change makes ${direction}${suffix}`, headers, rows);
  });
}

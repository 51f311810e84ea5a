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

/** @param {number | null} utilization 1 is full. */
export const createUtilization = (utilization) =>
  utilization === null
    ? createElement("span", "unknown")
    : createElement(utilization > 1 ? "span.badge.bad" : "span", `${(100 * utilization).toFixed(1)}%`);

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
export function createLatencyChange({ distribution, mean_change_us, worst_increases }) {
  const buckets = distribution.map(({ min_change_us, max_change_us, path_count, mbps }) => [
    [
      min_change_us !== null && `from ${formatDelay(min_change_us)} `,
      max_change_us !== null && `up to ${formatDelay(max_change_us)}`,
    ],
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
    createTableCard(
      `Latency changes by ${formatDelay(mean_change_us)} on average`,
      ["Change", "#Paths", "#Traffic"],
      buckets,
    ),
    createTableCard("Largest increases of latency", ["Regions", "#Delay", "Route"], increases),
  );
}

/** @param {SweepReport} report A comparison with the base. */
export function createFailureComparison({ failure_count, failures }) {
  const rows = failures
    .slice(0, MAX_FAILURE_COUNT)
    .map((failure) => [
      [createBadge(failure.kind), " ", failure.name],
      failure.lost_count,
      failure.kept_count,
      .../** @type {const} */ (["dropped_mbps", "overload_mbps"]).map(
        (field) => failure.traffic && formatRate(failure.traffic[field] - (failure.base_traffic?.[field] ?? 0)),
      ),
      failure.broken_assertions.map(({ text }) => createElement("p", createElement("code", text))),
    ]);
  const title = `The change alters the effect of ${formatCount(failures.length)} of ${formatCount(failure_count)} failures`;
  const headers = [
    "Failure",
    "#Newly lost routes",
    "#Newly kept routes",
    "#Added drops",
    "#Added overload",
    "Broken assertions",
  ];
  const suffix = failures.length > rows.length ? `; these are the worst ${rows.length}` : "";
  return createTableCard(title + suffix, headers, rows) || createElement("p.notice.good", `${title}.`);
}

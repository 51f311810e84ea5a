// The gate's answer to a change.

import { createInventoryDiff, createRouteDiff, createSourceDiff } from "./diff.js";
import { createBadge, createElement, createLink, createPath, createTableCard, getTone } from "./dom.js";
import { formatUrl } from "./location.js";
import { formatOverrides } from "./overrides.js";
import { createFailureComparison, createLatencyChange, createTrafficChange } from "./traffic.js";

/** @type {(verdict: Verdict) => Content} */
export const createVerdict = (verdict) => [
  createSummary(verdict),
  verdict.warnings.map((warning) => createElement("p.notice.warning", warning)),
  verdict.source_diff && createSourceDiff(verdict.source_diff),
  verdict.inventory_diff && createInventoryDiff(verdict.inventory_diff),
  createFindings(verdict.findings),
  createStates(verdict.comparisons),
  createAssertions(verdict.assertions),
  createTableCard(
    "Assertions not checked in full",
    ["Assertion", "Reason"],
    verdict.undecided_assertions.map(({ text, reason }) => [createElement("code", text), reason]),
  ),
  verdict.sweep && createFailureComparison(verdict.sweep),
  verdict.diff?.traffic &&
    createTrafficChange(verdict.diff.traffic, verdict.phases[0]?.traffic?.max_utilization ?? null),
  verdict.diff?.latency && createLatencyChange(verdict.diff.latency),
  verdict.diff && createRouteDiff(verdict.diff),
];

/** @param {Verdict} verdict */
function createSummary(verdict) {
  const [phase] = verdict.phases;
  const overrides = formatOverrides(verdict.overrides);
  const title = [
    createBadge(verdict.state),
    ` ${verdict.policy_name}`,
    verdict.version && ` as version ${verdict.version}`,
  ];
  return createElement(
    `div.notice.${getTone(verdict.state)}`,
    createElement("h2", title, verdict.diff && `, compared with version ${verdict.base_version}`),
    verdict.merge_base_version &&
      createElement(
        "p",
        `The edits of version ${verdict.merge_base_version} were merged into version ${verdict.base_version}.`,
      ),
    verdict.reason && createElement("pre", verdict.reason),
    overrides && createElement("p", "Overrides: ", createElement("code", overrides)),
    phase &&
      createElement(
        "p.muted",
        phase.routed_count,
        ` routes converged in ${phase.convergence_seconds.toFixed(2)} s, with `,
        phase.violation_count,
        " audit violations and ",
        verdict.events.length,
        " events in force.",
      ),
    verdict.request_id && createLink(formatUrl("#history", { verdict: verdict.request_id }), "Link to this verdict"),
  );
}

/** @param {RouteExample | null} example */
const createExample = (example) =>
  example && [
    `${example.prefix} at ${example.router}`,
    example.failure && ` if ${example.failure} fails`,
    ": ",
    createPath(example.path),
  ];

/** @param {Finding[]} findings */
function createFindings(findings) {
  const rows = findings.map(({ is_allowed, description, allowance }) => [
    createBadge(is_allowed ? "allowed" : "refused"),
    description,
    allowance && createElement("code", allowance),
  ]);
  return createTableCard("Findings", ["Decision", "Finding", "Override that accepts it"], rows);
}

/** Lists the states of the network in which the change does harm. @param {StateComparison[]} states */
function createStates(states) {
  const rows = states
    .filter(({ error, lost_count, leaks, overloads }) => error || lost_count + leaks.count + overloads.count > 0)
    .map(({ phase, error, lost_count, unexpected_losses, leaks, overloads }) => [
      phase === null ? "Without events" : phase === 0 ? "Current" : `Phase ${phase}`,
      lost_count,
      leaks.count,
      overloads.count,
      error ??
        createExample(unexpected_losses.example ?? leaks.example) ??
        (overloads.example && createPath([overloads.example.router, overloads.example.neighbor])),
    ]);
  return createTableCard(
    "Losses, leaks and overloads",
    ["State of the network", "#Lost", "#Leaked", "#Overloaded links", "Example"],
    rows,
  );
}

/** @param {AssertionResult[]} results */
function createAssertions(results) {
  const rows = results
    .toSorted((left, right) => Number(left.holds) - Number(right.holds))
    .map((result) => [
      createBadge(result.holds ? "holds" : "fails"),
      [createElement("code", result.text), createElement("p", result.error ?? result.warning)],
      [result.violation_count, result.no_alternative_count > 0 && [" (", result.no_alternative_count, " unavoidable)"]],
      result.preexisting_count,
      [createExample(result.example), result.measured_value !== null && [", measured ", result.measured_value]],
    ]);
  return createTableCard("Assertions", ["Result", "Assertion", "#Violations", "#Also in the base", "Example"], rows);
}

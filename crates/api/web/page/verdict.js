// The gate's answer to a change.

import { createDiagnostic } from "./diagnostic.js";
import { createInventoryDiff, createRouteDiff, createSourceDiff } from "./diff.js";
import {
  createBadge,
  createButton,
  createElement,
  createLink,
  createPath,
  createTableCard,
  createTime,
  getTone,
} from "./dom.js";
import { describeOutdatedVerdict } from "./draft.js";
import { formatUrl } from "./location.js";
import { formatOverrides } from "./overrides.js";
import {
  createFailureComparison,
  createLatencyChange,
  createTrafficChange,
  describeFailures,
  describeLatency,
} from "./traffic.js";

/** @typedef {import("./overrides.js").OverrideControls} OverrideControls */

/** The length of each unit in seconds, longest first. @type {[Intl.RelativeTimeFormatUnit, number][]} */
const AGE_UNITS = [
  ["day", 86400],
  ["hour", 3600],
  ["minute", 60],
];

export const MERGE_ADVICE = 'Select "Merge into the draft" to resolve the conflicts.';

/** Replaces the server's advice for users of the command line. @param {string} reason */
export const replacePullAdvice = (reason, advice = "") =>
  reason
    .replace(/Run `pull --out DIR` and repeat the edit on version \d+\./, advice)
    .replace("; `pull` writes the merged files", "")
    .replace(/Run `pull --verdict \w+ --out DIR`/, "Open the request in the editor");

/**
 * With `controls`, each refused finding has a button that enters its override. `deployedVersion` is that of its change request.
 * @type {(verdict: Verdict, controls?: OverrideControls, deployedVersion?: number | null) => Content}
 */
export const createVerdict = (verdict, controls, deployedVersion) => [
  createSummary(verdict, controls, deployedVersion),
  verdict.warnings.map((warning) => createElement("p.notice.warning", warning)),
  verdict.source_diff && createSourceDiff(verdict.source_diff),
  verdict.inventory_diff && createInventoryDiff(verdict.inventory_diff),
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

/** @param {string} time */
function formatAge(time) {
  const seconds = (Date.now() - Date.parse(time)) / 1000;
  const unit = AGE_UNITS.find(([, length]) => seconds >= length);
  return unit
    ? new Intl.RelativeTimeFormat("en").format(-Math.floor(seconds / unit[1]), unit[0])
    : "under a minute ago";
}

/** @param {string} time */
function createAge(time) {
  const element = createElement("span", formatAge(time));
  element.dataset.ageOf = time;
  return [" (", element, ")"];
}

export function refreshAges() {
  for (const element of document.querySelectorAll("[data-age-of]")) {
    const age = formatAge(element.getAttribute("data-age-of") ?? "");
    if (age !== element.textContent) element.textContent = age;
  }
}

/**
 * @param {Verdict} verdict
 * @param {OverrideControls} [controls]
 * @param {number | null} [deployedVersion]
 */
function createSummary(verdict, controls, deployedVersion) {
  const outdatedReason = !deployedVersion && describeOutdatedVerdict(verdict);
  const lossCause = verdict.diff?.causes.find(({ kind }) => kind === "lost");
  const [phase] = verdict.phases;
  const overrides = formatOverrides(verdict.overrides);
  const title = [
    createBadge(outdatedReason ? "warning" : verdict.state, outdatedReason ? "passed, outdated" : verdict.state),
    deployedVersion && [" ", createBadge("deployed", `since deployed as version ${deployedVersion}`)],
    ` ${verdict.policy_name}`,
    verdict.version && `${verdict.is_unchanged ? " already" : ""} as version ${verdict.version}`,
  ];
  return createElement(
    `div.notice.${outdatedReason ? "warning" : getTone(verdict.state)}`,
    createElement("h2", title, verdict.diff && `, compared with version ${verdict.base_version}`),
    verdict.time &&
      createElement(
        "p",
        `By ${verdict.author}, `,
        createTime(verdict.time),
        createAge(verdict.time),
        verdict.message && `: ${verdict.message}`,
      ),
    verdict.is_unchanged && createElement("p", createElement("strong", "It changes nothing, so it made no version.")),
    outdatedReason && createElement("p", createElement("strong", outdatedReason)),
    verdict.merge_base_version &&
      verdict.diff &&
      createElement(
        "p",
        `The edits of version ${verdict.merge_base_version} were merged into version ${verdict.base_version}.`,
      ),
    verdict.reversals.map((reversal) =>
      createElement("p", createElement("strong", reversal.replace(/^(?=version )/, "It undoes "))),
    ),
    verdict.reason && createDiagnostic(replacePullAdvice(verdict.reason, controls && MERGE_ADVICE)),
    lossCause && createElement("p", "Main cause of the losses: ", createElement("code", lossCause.description)),
    createAuthorization(verdict),
    verdict.findings.map((finding) => createFinding(finding, controls)),
    verdict.sweep && createElement("p", createElement("strong", describeFailures(verdict.sweep))),
    verdict.diff?.latency && createElement("p", `${describeLatency(verdict.diff.latency)}.`),
    verdict.undecided_assertions.length > 0 &&
      createElement("p", "Assertions not checked in full: ", verdict.undecided_assertions.length, "."),
    overrides && createElement("p", "Overrides: ", createElement("code", overrides)),
    phase &&
      createElement(
        "p.muted",
        phase.routed_count,
        ` routes converged in ${phase.convergence_seconds.toFixed(2)} s, with `,
        phase.violation_count,
        " audit violations and ",
        Math.max(verdict.event_count, verdict.events.length),
        " events in force.",
      ),
    verdict.request_id && createLink(formatUrl("#history", { verdict: verdict.request_id }), "Link to this verdict"),
  );
}

/** @param {Verdict} verdict */
function createAuthorization({
  authorization,
  attached_assertions = [],
  detached_versions = [],
  restored_assertions = [],
}) {
  const { is_emergency, change_request: id, approvers = [], deployer } = authorization ?? {};
  const lines = [
    is_emergency && createElement("strong", "Emergency rollback, without approval."),
    id && [
      createLink(formatUrl("#requests", { id }), "Change request"),
      ` approved by ${approvers.join(", ") || "nobody"}, submitted by ${deployer}.`,
    ],
    ...attached_assertions.map((text) => ["Until it is undone: ", createElement("code", text)]),
    ...restored_assertions.map(({ version, text }) => [
      `Again until version ${version} is undone: `,
      createElement("code", text),
    ]),
    ...detached_versions.map((version) => `It ends the assertions that are attached to version ${version}.`),
  ];
  return lines.map((line) => line && createElement("p", line));
}

/** @param {RouteExample | null} example */
const createExample = (example) =>
  example && [
    `${example.prefix} at ${example.router}`,
    example.failure && ` if ${example.failure} fails`,
    ": ",
    createPath(example.path),
  ];

/** The verdict's reason describes a refused finding. @type {(finding: Finding, controls?: OverrideControls) => Content} */
const createFinding = ({ kind, is_allowed, description, allowance }, controls) =>
  createElement(
    "div.row.finding",
    createBadge(is_allowed ? "warning" : "refused", `${kind}: ${is_allowed ? "allowed" : "refused"}`),
    allowance ? createElement("code", allowance) : description,
    allowance &&
      controls &&
      createButton(`Allow this ${kind}`, () => controls.addAllowance(allowance), controls.disabledReasons[kind]),
  );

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
      [createElement("code", result.text), createElement("p", result.error ?? result.announcement ?? result.warning)],
      [result.violation_count, result.no_alternative_count > 0 && [" (", result.no_alternative_count, " unavoidable)"]],
      result.preexisting_count,
      [
        result.router ?? createExample(result.example),
        result.measured_value !== null && [", measured ", result.measured_value],
      ],
    ]);
  return createTableCard("Assertions", ["Result", "Assertion", "#Violations", "#Also in the base", "Example"], rows);
}

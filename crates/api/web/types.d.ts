// The fields of the HTTP API that the page reads. /v1/openapi.json describes all of them.

type Right = "read" | "verify" | "deploy" | "admin";
type Identity = { name: string; right: Right };
type Sources = { root: string; files: Record<string, string> };
/** New texts, and byte ranges of the old text. */
type TextEdit = (string | [number, number])[];
type PolicyEdit = { version: number; root: string; files: Record<string, TextEdit | null> };
type ApprovalRule = "none" | "overrides" | "all";
type ChangeRequest = {
  id: string;
  kind: string;
  state: string;
  author: string;
  subject: string;
  time: string;
  overrides: string;
  edit_hash: string;
  approvals: { name: string; time: string }[];
  version: number | null;
  missing_approval_count: number;
  diff: string | null;
};
type ActionRecord = { time: string; author: string; approvers?: string[]; summary: string; detail?: string };
type ProgressUpdate = { stage: string; completed_count: number; total_count: number };

type NodeStatus = {
  id: string;
  role: string;
  state: string;
  pid: number | null;
  api_url: string | null;
  is_leader: boolean;
  version: number | null;
  routers: string[];
  router_count: number;
  plane: number | null;
  error: string | null;
};
type RolloutStatus = {
  request_id: string;
  version: number | null;
  author: string;
  message: string;
  stage: string;
  pending_workers: string[];
};
type Refusal = {
  request_id: string;
  state: string;
  author: string;
  message: string;
  time: string | null;
  reason: string;
};
type Outage = { workers: string[]; routers: string[]; links: string[][]; partitions: string[][] };
type Fleet = {
  standby_count: number;
  available_standby_count: number;
  is_partitioned: boolean;
  rollout_blocker: string | null;
  faulty_workers: { id: string; fault: string; is_host: boolean; successor: string | null }[];
  replacements: { time: string; worker: string; successor: string; fault: string }[];
};
type Status = {
  deployed_version: number;
  committed_version: number;
  policy_name: string;
  is_version_confirmed: boolean;
  mismatch: string | null;
  converged: boolean;
  is_quiescent: boolean;
  assertions_hash: string;
  state_id: string | null;
  outage: Outage;
  fleet: Fleet | null;
  routed_count: number | null;
  prohibited_count: number | null;
  nodes: NodeStatus[];
  events: string[];
  event_count: number;
  events_hash?: string;
  rollouts: RolloutStatus[];
};
type Region = { name: string; routers: string[]; live_router_count: number; versions: number[]; workers: string[] };
type RegionLink = { region: string; neighbor: string; link_count: number; up_count: number };
type RegionGraph = { regions: Region[]; links: RegionLink[] };
type RouterLink = { router: string; neighbor: string; link_count: number; up_count: number };
type RegionDetail = { routers: { name: string; worker: string | null; is_live: boolean }[]; links: RouterLink[] };
type ConvergenceSample = {
  cause: string;
  time: string;
  version: number;
  convergence_seconds: number;
  route_change_count: number;
  routed_count: number;
  prohibited_count: number;
};

type SourceLocation = { file: string; line: number; column: number; end_line: number; end_column: number };
type Diagnostic = { severity: string; location: SourceLocation; rendered: string };
type Derivation = {
  name: string | null;
  constructor: string;
  properties: Record<string, string>;
  children: Derivation[];
};
type SourceReport = {
  diagnostics: Diagnostic[];
  unused_files: string[];
  check: { accepted: boolean; derivation: Derivation } | null;
};

type ChangeCounts = { lost_count: number; gained_count: number; changed_count: number };
type DiffGroup = ChangeCounts & { name: string };
type LinkLoadChange = { router: string; neighbor: string; route_count_change: number };
type LinkLoad = { router: string; neighbor: string; load_mbps: number; utilization: number | null };
type MovedDemand = { router: string; destination: string; mbps: number; cause: string };
type TrafficChange = {
  moved_mbps: number;
  newly_dropped_mbps: number;
  newly_delivered_mbps: number;
  base_max_utilization: number | null;
  links: { link: LinkLoad; old_load_mbps: number; old_utilization: number; demands: MovedDemand[] }[];
};
type LatencyChange = {
  distribution: {
    min_change_us: number | null;
    max_change_us: number | null;
    path_count: number;
    mbps: number | null;
  }[];
  mean_change_us: number;
  unknown_path_count: number;
  worst_increases: {
    from_region: string;
    to_region: string;
    old_delay_us: number;
    delay_us: number;
    example: RouteExample;
  }[];
};
type FailureTraffic = { dropped_mbps: number; overload_mbps: number };
type FailureImpact = {
  kind: string;
  name: string;
  lost_count: number;
  kept_count: number;
  prevented_violation_count: number;
  broken_assertions: AssertionResult[];
  traffic: FailureTraffic | null;
  base_traffic: FailureTraffic | null;
  added_overload_mbps: number;
};
type SweepReport = { failure_count: number; failures: FailureImpact[] };
type Diff = ChangeCounts & {
  traffic: TrafficChange | null;
  latency: LatencyChange | null;
  origin_changed_count: number;
  unreachable_count: number;
  regions: DiffGroup[];
  prefix_groups: DiffGroup[];
  causes: { kind: string; description: string; route_count: number; is_estimate: boolean }[];
  links_gaining: LinkLoadChange[];
  links_losing: LinkLoadChange[];
  samples: { kind: string; prefix: string; router: string; old_path: string[]; new_path: string[]; cause: string }[];
};
type RouteExample = { prefix: string; router: string; path: string[]; failure?: string | null };
type RouteCount = { count: number; example: RouteExample | null };
type StateComparison = {
  phase: number | null;
  error: string | null;
  lost_count: number;
  unexpected_losses: RouteCount;
  leaks: RouteCount;
  overloads: { count: number; example: LinkLoad | null };
};
type AssertionResult = {
  text: string;
  holds: boolean;
  violation_count: number;
  preexisting_count: number;
  error: string | null;
  warning: string | null;
  no_alternative_count: number;
  measured_value: number | null;
  router?: string | null;
  announcement?: string | null;
  example: RouteExample | null;
};
type SourceDiff = {
  changed_file_count: number;
  added_line_count: number;
  removed_line_count: number;
  text: string;
  is_truncated: boolean;
};
type TableDiff = { added_count: number; removed_count: number; changed_count: number; samples: string[] };
type InventoryDiff = Record<string, TableDiff>;
type Finding = { kind: string; is_allowed: boolean; description: string; allowance: string | null };
type Overrides = { allow_loss: boolean; allow_loss_to: string[]; allow: string[] };
type Verdict = {
  state: string;
  reason: string | null;
  policy_name: string;
  base_version: number;
  request_id: string | null;
  author?: string;
  message?: string;
  time?: string;
  reversals: string[];
  rollback_version: number | null;
  sweep: SweepReport | null;
  merge_base_version: number | null;
  source_diff: SourceDiff | null;
  inventory_diff: InventoryDiff | null;
  overrides: Overrides;
  version: number | null;
  phases: {
    convergence_seconds: number;
    routed_count: number;
    violation_count: number;
    traffic: { max_utilization: number | null } | null;
  }[];
  diff: Diff | null;
  comparisons: StateComparison[];
  findings: Finding[];
  assertions_hash?: string;
  edit_hash?: string;
  authorization?: {
    change_request: string | null;
    approvers: string[];
    deployer: string | null;
    is_emergency: boolean;
  };
  attached_assertions?: string[];
  is_unchanged?: boolean;
  restored_assertions?: { version: number; text: string }[];
  detached_versions?: number[];
  undecided_assertions: { text: string; reason: string }[];
  assertions: AssertionResult[];
  warnings: string[];
  events: string[];
  event_count: number;
  events_hash?: string;
};
/** After a restore, another source can have the same `version`. `isDiscarded` is set once the history is known to lack this one. */
type VersionSource = {
  version: number;
  source: Sources;
  source_hash: string;
  isDiscarded?: boolean;
  verdict?: Verdict;
};
type VersionRecord = VersionSource & { author: string; message: string; time: string; verdict: Verdict };

type SourceLine = { file: string; line: number; end_line: number; text: string };
type Candidate = {
  router: string;
  next_hop: string;
  outcome: string;
  weight: string | null;
  source: SourceLine | null;
  path: string[];
  reason: string;
};
type Explanation = {
  router: string;
  prefix: string;
  status: string;
  path: string[];
  forwarding_address: string;
  forwarding_path: string[];
  has_delivering_branch: boolean;
  discarding_rule: SourceLine | null;
  forwarding_outcome: "delivered" | "discarded" | "dropped";
  forwarding_matches: { router: string; prefix: string }[];
  prohibited_longer_matches: string[];
  inner_destinations: string[];
  inner_destination_count: number;
  origins: string[];
  crashed_origins: string[];
  path_without_failures: string[];
  candidates: Candidate[];
  stops: Candidate[];
};

// The page's own types.

type LinkCounts = { upCount: number; count: number };
/** `internal` counts the links within the region, and `external` those to other regions. */
type RegionHealth = Region & { internal: LinkCounts; external: LinkCounts; tone: string; state: string };

/** The links that carry traffic in the current state, busiest first. If they are unknown, `notice` says why. */
type Loads = { links: LinkLoad[]; overloads: LinkLoad[]; notice: string };
/** The last edit of a rule. That of a draft counts as the version after its base. */
type RuleEdit = { label: string; version: number; previousVersion: number };
type RuleEditFinder = (rule: SourceLine) => RuleEdit | undefined;

/** The state of a verify or rollout request; empty if there is none. `rollout` has the fields that repeat a rollout. */
type Submission = {
  progress?: ProgressUpdate;
  verdict?: Verdict;
  error?: Error;
  mayComplete?: boolean;
  /** The cluster has stored a refusal under the request ID, so the next rollout needs another ID. */
  isRefusalStored?: boolean;
  rollout?: RequestFields;
  /** The overrides of the request. */
  overrides?: Overrides;
};
type RequestFields = { expect_version?: number; request_id?: string; [name: string]: unknown };
/** `sources` is an edit of `base`. */
type SourceEdit = { base: VersionSource; sources: Sources };
/** `overrides` and `submission` are for exactly these sources. */
type Draft = SourceEdit & {
  message: string;
  /** Those to attach to its version, separated by semicolons. */
  assertions: string;
  overrides: Overrides;
  submission: Submission;
  beforeMerge?: SourceEdit;
  /** The ID of a rollout whose outcome was not seen. The next rollout reuses it, so that at most one of them commits. */
  requestId?: string;
};

/** The content of an element. A string is always text, and a falsy value other than 0 is omitted. */
type Content = Node | string | number | false | null | undefined | Content[];

type Overview = {
  status: Status;
  convergence: ConvergenceSample[];
  refusals: Refusal[];
  approval_rule: ApprovalRule;
  regions: RegionGraph | null;
};

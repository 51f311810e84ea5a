//! `never receive` and `never send`: assertions about every route that could cross a session with an external router.

use super::claim_results::{ClaimResults, SessionResult};
use super::{Assertions, describe_failure};
use crate::AssertionResult;
use crate::error::{AnalysisError, Result};
use crate::gate::{StateFinding, Subject};
use crate::scenario::PolicyVersion;
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_engine::Model;
use metaroute_network::{ArcId, RouterId};
use metaroute_policy::{Claims, Direction, Sources};
use metaroute_report::{MemberSet, abbreviate_text};
use metaroute_selector::{RouterSelector, RouterTable, select_routers};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Claim {
    line: u32,
    /// Abbreviated for reports.
    text: String,
    direction: Direction,
    condition: String,
    /// The internal ends of the sessions.
    routers: RouterSelector,
}

/// The sessions on which a claim is not proved, or why it does not apply to a version.
type Outcome = Result<Sessions, String>;

#[derive(Default)]
struct Sessions {
    count: usize,
    /// Those on which the condition is false whatever the route.
    vacuous_count: usize,
    violations: Vec<Violation>,
}

/// A session on which the claim at `index` of `claims` is not proved.
struct Violation {
    claims: Arc<ClaimResults>,
    index: usize,
    arc: ArcId,
}

impl Violation {
    /// Returns the names of the sender and the receiver.
    fn get_ends(&self) -> [&str; 2] {
        let network = &self.claims.network;
        [network.get_sender(self.arc), network.get_receiver(self.arc)].map(|router| network.get_router_name(router))
    }

    /// Searches for a route that crosses the session in `direction`. That costs more than to find that there is no proof.
    fn describe_route(&self, direction: Direction) -> String {
        let (ClaimResults { compiled, bindings, .. }, [sender, receiver]) = (&*self.claims, self.get_ends());
        let create_context = |prefix| self.claims.create_context(self.arc, prefix);
        let Some((prefix, route)) = self.claims.create_prover().find_counterexample(self.index, create_context) else {
            return format!("no proof was found for the routes from {sender} to {receiver}");
        };
        let route = compiled.format_route(direction, &route, bindings.symbols());
        match direction {
            Direction::Receive => format!("{sender} sends {prefix} {route}, and {receiver} accepts it"),
            Direction::Send => format!("{sender} has {prefix} {route}, and sends it to {receiver}"),
        }
    }
}

impl Claim {
    /// `text` starts with `never`.
    pub(super) fn parse(line: u32, text: &str) -> Result<Self, String> {
        let usage = || format!("`{text}`: expected `never receive CONDITION` or `never send CONDITION`");
        let split_word = |text| str::trim_start(text).split_once(char::is_whitespace);
        let (direction, rest) = split_word(text).and_then(|(_, rest)| split_word(rest)).ok_or_else(usage)?;
        let direction = Direction::from_name(direction).ok_or_else(usage)?;
        // A selector has no quotes, so this `from` is not within a quoted symbol.
        let clause =
            rest.to_ascii_lowercase().replace('\t', " ").rfind(" from ").filter(|&index| !rest[index..].contains('"'));
        let (condition, routers) = match clause {
            Some(index) => (&rest[..index], rest[index + " from ".len()..].trim().parse()?),
            None => (rest, RouterSelector::default()),
        };
        Ok(Self { line, text: abbreviate_text(text), direction, condition: condition.to_owned(), routers })
    }

    fn select_routers(&self, table: &RouterTable) -> Result<Vec<bool>, String> {
        let (is_selected, errors) = select_routers(&self.routers, table);
        errors.into_iter().next().map_or(Ok(is_selected), Err)
    }

    /// `base` is the outcome without the change. Also returns the sessions of the new violations.
    fn to_result(&self, outcome: Outcome, base: Option<&Outcome>) -> (AssertionResult, MemberSet) {
        let result = AssertionResult { line: self.line, text: self.text.clone(), holds: true, ..Default::default() };
        let Sessions { count, vacuous_count, violations } = match outcome {
            Ok(sessions) => sessions,
            Err(error) if base.is_some_and(Result::is_ok) => {
                let members = MemberSet::from_items([(error.clone(), 0)]);
                return (AssertionResult { holds: false, phase: Some(0), error: Some(error), ..result }, members);
            }
            // Only a stored assertion applies to no version, and it must not prevent a change.
            Err(error) => {
                return (AssertionResult { warning: Some(error), is_partial: true, ..result }, MemberSet::default());
            }
        };
        let old: HashSet<_> =
            base.into_iter().flatten().flat_map(|base| &base.violations).map(Violation::get_ends).collect();
        let (preexisting, new): (Vec<_>, Vec<_>) = violations.iter().partition(|own| old.contains(&own.get_ends()));
        let result = AssertionResult {
            holds: violations.is_empty(),
            phase: (!violations.is_empty()).then_some(0),
            violation_count: violations.len() as u64,
            preexisting_count: preexisting.len() as u64,
            announcement: new.first().or(preexisting.first()).map(|violation| violation.describe_route(self.direction)),
            warning: (count == vacuous_count).then(|| match count {
                0 => "it selects no session with an external router".to_owned(),
                _ => "its condition is false on every session, so it tests no rule".to_owned(),
            }),
            ..result
        };
        let sessions = new.iter().map(|own| (format!("the session from {}", own.get_ends().join(" to ")), 0));
        (result, MemberSet::from_items(sessions))
    }
}

fn list_conditions(claims: &[Claim]) -> Vec<(Direction, &str)> {
    claims.iter().map(|claim| (claim.direction, claim.condition.as_str())).collect()
}

/// Compiles `claims` in as few groups as their errors allow.
fn compile_groups<'a>(claims: &'a [Claim], sources: &Sources) -> Vec<(&'a [Claim], Result<Claims, String>)> {
    match Claims::compile(sources, &list_conditions(claims)) {
        Err(_) if claims.len() > 1 && Claims::compile(sources, &[]).is_ok() => {
            claims.chunks(claims.len().div_ceil(2)).flat_map(|half| compile_groups(half, sources)).collect()
        }
        result => vec![(claims, result)],
    }
}

/// Without `versions`, every router runs the policy of `model`. `base` has a policy from which those may differ little.
fn decide_claims(claims: &[Claim], [model, base]: [&Model; 2], versions: &[PolicyVersion]) -> Vec<Outcome> {
    let table = RouterTable::new(model);
    // With `routers`, it decides only their sessions.
    let decide_version = |sources: &Sources, routers: Option<&HashSet<RouterId>>| {
        let decide_compiled =
            |(group, compiled): (&[Claim], Result<Claims, String>)| match compiled.and_then(|compiled| {
                ClaimResults::new((&list_conditions(group), compiled), (model, routers.is_none()), base)
            }) {
                Ok(results) => decide_group(group, &results, routers, &table),
                Err(error) => group.iter().map(|_| Err(error.clone())).collect(),
            };
        compile_groups(claims, sources).into_iter().flat_map(decide_compiled).collect_vec()
    };
    let merge_outcomes = |(left, right): (Outcome, Outcome)| {
        let (mut left, right) = (left?, right?);
        left.count += right.count;
        left.vacuous_count += right.vacuous_count;
        left.violations.extend(right.violations);
        Ok(left)
    };
    (versions.iter())
        .map(|(policy, routers)| decide_version(&policy.sources, Some(&routers.iter().copied().collect())))
        .reduce(|left, right| left.into_iter().zip(right).map(merge_outcomes).collect())
        .or_else(|| Some(decide_group(claims, &ClaimResults::find(&list_conditions(claims), model)?, None, &table)))
        .unwrap_or_else(|| decide_version(model.compiled_policy().sources(), None))
}

fn decide_group(
    claims: &[Claim],
    results: &Arc<ClaimResults>,
    routers: Option<&HashSet<RouterId>>,
    table: &RouterTable,
) -> Vec<Outcome> {
    let (network, mut prover) = (table.network, None);
    let decide_claim = |(index, claim): (usize, &Claim)| {
        let is_router_selected = claim.select_routers(table)?;
        let is_selected = |arc| {
            let router =
                if claim.direction == Direction::Receive { network.get_receiver(arc) } else { network.get_sender(arc) };
            is_router_selected[router.index()] && routers.is_none_or(|routers| routers.contains(&router))
        };
        let sessions = results.decide_claim(index, is_selected, &mut prover);
        let list_arcs = |expected| sessions.iter().filter(move |(_, result)| *result == expected).map(|&(arc, _)| arc);
        Ok(Sessions {
            count: sessions.len(),
            vacuous_count: list_arcs(SessionResult::Vacuous).count(),
            violations: list_arcs(SessionResult::Unproved)
                .map(|arc| Violation { claims: results.clone(), index, arc })
                .collect(),
        })
    };
    claims.iter().enumerate().map(decide_claim).collect()
}

impl Assertions {
    /// Refuses a `never` that applies to none of the versions that `tables` and `sources` describe.
    pub(super) fn validate_claims(&self, tables: &[RouterTable], sources: &[&Sources]) -> Result<()> {
        let list_errors = |version: usize| {
            let groups = compile_groups(&self.claims, sources[version]).into_iter();
            let errors = groups.flat_map(|(group, compiled)| {
                let error = compiled.err();
                group.iter().map(move |claim| error.clone().or_else(|| claim.select_routers(&tables[version]).err()))
            });
            errors.collect_vec()
        };
        let errors = if self.claims.is_empty() { Vec::new() } else { list_errors(0) };
        let base_errors = if errors.iter().any(Option::is_some) { list_errors(tables.len() - 1) } else { Vec::new() };
        let mut rows = itertools::izip!(&self.claims, errors, base_errors);
        let invalid = rows.find_map(|(claim, error, base_error)| Some((claim.line, base_error.and(error)?)));
        invalid.map_or(Ok(()), |(line, message)| Err(AnalysisError::from_line(&self.file_name, line, message)))
    }

    /// Returns the result of each `never`. It reads no routes. `versions` are those that a `canary` has mixed in `model`.
    pub(crate) fn check_claims(
        &self,
        model: &Model,
        versions: &[PolicyVersion],
        base: Option<&Model>,
    ) -> Vec<(AssertionResult, MemberSet)> {
        if self.claims.is_empty() {
            return Vec::new();
        }
        let outcomes = decide_claims(&self.claims, [model, base.unwrap_or(model)], versions);
        let is_proved = |outcome: &Outcome| outcome.as_ref().is_ok_and(|sessions| sessions.violations.is_empty());
        let base = base
            .filter(|_| !outcomes.iter().all(is_proved))
            .map(|base| decide_claims(&self.claims, [base, model], &[]));
        let results = self.claims.iter().zip(outcomes).enumerate();
        results
            .map(|(index, (claim, outcome))| claim.to_result(outcome, base.as_ref().map(|base| &base[index])))
            .collect()
    }
}

/// Yields a finding for each of `results` that is a regression.
pub(crate) fn list_claim_findings(
    results: &[(AssertionResult, MemberSet)],
    is_allowed: bool,
) -> impl Iterator<Item = StateFinding> {
    results.iter().filter(|(result, _)| result.is_regression()).map(move |(result, sessions)| StateFinding {
        members: Some(sessions.clone()),
        count: result.new_violation_count().max(1),
        detail: result.error.iter().chain(&result.announcement).map(|text| format!(": {text}")).collect(),
        ..StateFinding::new(Subject::Assertion(result.line), is_allowed, describe_failure(&result.text))
    })
}

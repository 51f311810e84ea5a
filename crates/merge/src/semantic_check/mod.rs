//! Checks a merge on the compiled policies: it must treat every route as both edits imply.
//!
//! An *input* is a link or an origination, a prefix and a route. For each input, a version runs some operations on each
//! component, and some rules prohibit it. The merge must have what either side added to those, and lack what either removed.
//!
//! A search divides the inputs by the conditions of the rules in which the versions differ. It ends wherever one side equals
//! the base and the merge equals the other side, so its cost follows the smaller edit. Each approximation adds inputs, and
//! so can only add conflicts.

mod assumptions;
mod comparison;
mod formula;
mod intervals;
mod links;
mod list_edits;
mod prefixes;
mod report;
mod search;
mod solver;
mod step;
mod version;

use crate::conflict::{MERGED, merge_value};
use crate::source_merge::apply_common_refreshes;
use crate::{MergeVersions, has_changed_files};
use assumptions::Assumptions;
use comparison::Comparison;
use intervals::Intervals;
use itertools::Itertools;
use links::Links;
use list_edits::ListEdits;
use metaroute_network::Network;
use metaroute_policy::ir::{Fingerprint, compute_fingerprint};
use metaroute_policy::{
    Action, Component, DISCARD_TEST, DependencyKind, Diagnostics, Policy, Sources, compile, compile_uncached, memo,
};
use quick_cache::sync::Cache;
pub use report::SemanticConflict;
use report::Violation;
use search::Search;
use solver::{Budget, BudgetExceeded, Solver};
use std::sync::{Arc, LazyLock};
use step::Converter;
use version::{Projection, Version};

/// The number of committed versions that stay compiled. Each edit of a burst may have another base.
const RECENT_VERSION_COUNT: usize = 24;

/// The bases and deployed versions of recent checks.
static RECENT_POLICIES: LazyLock<Cache<Fingerprint, Arc<Version>>> = LazyLock::new(|| Cache::new(RECENT_VERSION_COUNT));

fn load_version(
    sources: &Sources,
    compile: fn(&Sources) -> Result<Policy, Diagnostics>,
) -> Result<Arc<Version>, CheckError> {
    let key = compute_fingerprint(&(memo::get_generation(), &sources.root, &sources.files));
    let load = || compile(sources).map(|policy| Version::new(policy).into());
    RECENT_POLICIES.get_or_insert_with(&key, load).map_err(|errors| CheckError::InvalidVersion(errors.into()))
}

/// Does the work of [`MergeChecker::compile`] for a committed version, which will be the base of later edits.
pub fn prepare_merge_checks(committed: &Sources) {
    drop(load_version(committed, compile));
}

/// Why a merge is not known to be right.
#[derive(Debug)]
pub enum CheckError {
    Conflict(Box<SemanticConflict>),
    /// The local policy does not compile.
    InvalidLocal(Box<Diagnostics>),
    /// The base or the deployed policy does not compile.
    InvalidVersion(Box<Diagnostics>),
}

/// Fails unless `merged` behaves as both edits of `versions` imply. See [`MergeChecker::check_merge`].
pub fn check_merge(
    versions: MergeVersions<&Sources>,
    merged: &Policy,
    network: Option<&Network>,
) -> Result<(), CheckError> {
    let Some(checker) = MergeChecker::compile(versions)? else { return Ok(()) };
    checker.check_merge(merged, network).map_err(CheckError::Conflict)
}

/// The compiled inputs of a merge.
pub struct MergeChecker(MergeVersions<Arc<Version>>);

#[derive(Clone, Copy, PartialEq)]
enum Scope {
    AllInputs,
    LocalEdit,
}

impl MergeChecker {
    /// Returns `None` if the merge is one of the sides, and needs no check.
    pub fn compile(versions: MergeVersions<&Sources>) -> Result<Option<Self>, CheckError> {
        if !versions.has_two_edits() {
            return Ok(None);
        }
        let (deployed, base) =
            (load_version(versions.deployed, compile)?, load_version(versions.base, compile_uncached)?);
        let local = compile_uncached(versions.local).map_err(|errors| CheckError::InvalidLocal(errors.into()))?;
        let local = Version::new(local).into();
        Ok(Some(Self(MergeVersions { base, local, deployed })))
    }

    /// Fails unless `merged` behaves as both edits imply. `network` excludes the combinations of attributes that none of its
    /// links has.
    pub fn check_merge(&self, merged: &Policy, network: Option<&Network>) -> Result<(), Box<SemanticConflict>> {
        self.check_inputs(merged, network, Scope::AllInputs)
    }

    /// As [`Self::check_merge`], but only for the routes that the deployed version treats as the base does.
    pub fn check_local_edit(&self, merged: &Policy, network: Option<&Network>) -> Result<(), Box<SemanticConflict>> {
        self.check_inputs(merged, network, Scope::LocalEdit)
    }

    fn check_inputs(
        &self,
        merged: &Policy,
        network: Option<&Network>,
        scope: Scope,
    ) -> Result<(), Box<SemanticConflict>> {
        let MergeVersions { base, local, deployed } = &self.0;
        let versions = [&**base, local, deployed, &Version::new(merged.clone())];
        let violation = search_inputs(versions, network, scope).unwrap_or(Some(Violation::TooComplex));
        let Some(violation) = violation else { return Ok(()) };
        // Only a conflict pays for the second base.
        let [base, local, deployed, merged] = versions;
        let [base_files, local_files, deployed_files] = [base, local, deployed].map(|version| &version.policy.sources);
        let refreshed =
            apply_common_refreshes(MergeVersions { base: base_files, local: local_files, deployed: deployed_files });
        let is_correct = refreshed.and_then(|sources| compile_uncached(&sources).ok()).is_some_and(|policy| {
            let versions = [&Version::new(policy), local, deployed, merged];
            matches!(search_inputs(versions, network, scope), Ok(None))
        });
        if is_correct { Ok(()) } else { Err(violation.to_conflict(versions).into()) }
    }
}

impl MergeVersions<&Sources> {
    /// Whether all three differ.
    pub fn has_two_edits(self) -> bool {
        [self.base, self.local, self.deployed]
            .into_iter()
            .tuple_combinations()
            .all(|(old, new)| has_changed_files(old, new))
    }
}

/// As [`find_violation`], but tries [`ListEdits`] once the search is long.
fn search_inputs<'a>(
    versions: [&'a Version; 4],
    network: Option<&'a Network>,
    scope: Scope,
) -> Result<Option<Violation<'a>>, BudgetExceeded> {
    let is_correct =
        |versions: [&Version; 4]| matches!(find_violation(versions, network, scope, Budget::default()), Ok(None));
    find_violation(versions, network, scope, Budget::SHORT).or_else(|BudgetExceeded| {
        let list_edits = (scope == Scope::AllInputs).then(|| ListEdits::find(versions)).flatten();
        match list_edits.is_some_and(|edits| edits.check_separately(is_correct)) {
            true => Ok(None),
            false => find_violation(versions, network, scope, Budget::default()),
        }
    })
}

fn find_violation<'a>(
    versions: [&'a Version; 4],
    network: Option<&'a Network>,
    scope: Scope,
    budget: Budget,
) -> Result<Option<Violation<'a>>, BudgetExceeded> {
    // A generated component comes and goes with its uses, so it counts only if all versions have it.
    let is_common =
        |name: &str| versions.iter().all(|version| version.program.components.iter().any(|other| other.name == name));
    let [base, local, deployed, merged] = versions.map(|version| {
        let compared =
            version.program.components.iter().filter(|component| !component.is_generated || is_common(&component.name));
        compared.map(|component| &*component.name).collect_vec()
    });
    let names = [&base, &local, &deployed, &merged].into_iter().flatten().copied().unique().collect_vec();
    if merge_value([base, local, deployed]) != Some(merged) {
        return Ok(Some(Violation::Components));
    }
    if !has_merged_multipath(versions) {
        return Ok(Some(Violation::Multipath));
    }
    if !has_merged_dependencies(versions) {
        return Ok(Some(Violation::Dependencies));
    }
    let find_components =
        |name| versions.map(|version| version.program.components.iter().find(|component| component.name == name));
    for &name in &names {
        let components = find_components(name);
        let [base, local, deployed, merged] =
            std::array::from_fn(|index| components[index].map(|component| versions[index].hash_order(component)));
        // Both sides can change the costs of different tags.
        if merge_value([base, local, deployed]).map_or(merged.is_none(), |expected| merged != expected) {
            return Ok(Some(Violation::Components));
        }
    }

    let declarations = assume_declarations(versions);
    let links = Links::new(network, versions[MERGED], declarations.clone());
    let mut solver = Solver { budget, prefixes: Default::default(), links };
    for is_extension in [true, false] {
        let get_action = |component: &'a Component| -> &'a Action {
            if is_extension { &component.extend } else { &component.originate }
        };
        let convert = |version, projection, component: &'a Component| {
            Converter { version, projection, has_symbols: component.kind.has_symbols() }
                .convert_action(get_action(component))
        };
        let prohibitions = versions.map(|version| {
            let projection = Projection::Prohibitions;
            let converter = Converter { version, projection, has_symbols: false };
            let denials = is_extension.then(|| converter.convert_denials(&version.program.denials));
            version
                .program
                .components
                .iter()
                .map(|component| convert(version, projection, component))
                .chain(denials)
                .collect()
        });
        let operations = names.iter().map(|&name| {
            let components = find_components(name);
            let actions = std::array::from_fn(|index| {
                Vec::from_iter(
                    components[index].map(|component| convert(versions[index], Projection::Operations, component)),
                )
            });
            (Some(name), Comparison::new(Projection::Operations, actions))
        });
        let discards = is_extension.then(|| {
            let steps = versions.map(|version| {
                let converter = Converter { version, projection: Projection::Prohibitions, has_symbols: false };
                vec![
                    converter.convert_denials(version.program.route_tests.get(DISCARD_TEST).map_or(&[], Vec::as_slice)),
                ]
            });
            (None, Comparison::new(Projection::Prohibitions, steps))
        });
        for (component, comparison) in [(None, Comparison::new(Projection::Prohibitions, prohibitions))]
            .into_iter()
            .chain(discards)
            .chain(operations)
        {
            let mut search = Search::new(&mut solver, &declarations, is_extension, scope);
            if let Some((input, steps)) = search.find_counterexample(comparison)? {
                return Ok(Some(Violation::Route { component, input: input.into(), steps }));
            }
        }
    }
    Ok(None)
}

/// Whether the merge has the edit of each side in each of these: the presence of `multipath`, `max`, `weight`, and whether
/// a component must tie.
fn has_merged_multipath(versions: [&Version; 4]) -> bool {
    let programs = versions.map(|version| &*version.program);
    let must_tie = |name: &String| {
        programs.map(|program| {
            let id = program.components.iter().position(|component| component.name == *name)?;
            Some(id < program.multipath?.component_count)
        })
    };
    // A side that adds a component to a policy without `multipath` has not decided whether it must tie.
    let mut components = programs[MERGED].components.iter().filter(|component| !component.is_generated);
    is_merged(programs.map(|program| program.multipath.map(|multipath| multipath.max_link_count)))
        && is_merged(programs.map(|program| Some(&program.attributes[program.multipath?.weight?].name)))
        && components.all(|component| is_merged(must_tie(&component.name)))
}

/// Whether at most one side has changed the `aggregate` and `advertise` rules of each prefix, and the merge has those of that side.
fn has_merged_dependencies(versions: [&Version; 4]) -> bool {
    let hashes = versions.map(|version| {
        let hash_test = |index: usize| version.hash_condition(&version.program.route_tests[index][0].condition);
        let rules = version.program.list_dependencies().flat_map(|(_, rule)| {
            let watched = match &rule.kind {
                DependencyKind::Aggregate(_) => None,
                DependencyKind::Advertisement { probes, needs_route, .. } => Some((probes, needs_route)),
            };
            let hash = version::compute_hash((watched, hash_test(rule.router_test()), hash_test(rule.route_test())));
            rule.kind.controlled_prefixes().iter().map(move |prefix| (prefix, hash))
        });
        rules.into_grouping_map().fold(0, |sum: u64, _, hash| sum.wrapping_add(hash))
    });
    hashes
        .iter()
        .flat_map(|hashes| hashes.keys())
        .all(|prefix| is_merged(hashes.each_ref().map(|hashes| hashes.get(prefix))))
}

fn is_merged<T: PartialEq>([base, local, deployed, merged]: [T; 4]) -> bool {
    merge_value([base, local, deployed]) == Some(merged)
}

/// Allows each value of an attribute that some version declares.
fn assume_declarations<'a>(versions: [&Version; 4]) -> Assumptions<'a> {
    let domains = versions.iter().flat_map(|version| {
        version.list_operands().map(|(operand, _)| (version.get_variable(operand), version.compute_domain(operand)))
    });
    let mut assumptions = Assumptions::default();
    for (variable, domains) in domains.into_group_map() {
        assumptions
            .domains
            .insert(variable, Intervals::from_iter(domains.iter().flat_map(Intervals::ranges).copied()).into());
    }
    assumptions
}

//! The result of checking a policy, as plain data.

use std::collections::BTreeMap;

use ipnet::IpNet;
use metaroute_policy::{Algebra, DiagnosticReport, Location, Policy};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::decision::Version;
use crate::hierarchy::Bands;
use crate::proof::prove_to_depth;
use crate::{Proof, Rejection, prove};

/// Whether a property holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = PropertyVerdict)]
pub enum Verdict {
    Holds,
    Fails,
    /// The proof exceeded its budget.
    Unknown,
}

/// The algebraic properties of a policy or sub-expression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Properties {
    /// No extension ranks better than the weight that it extends.
    pub monotonic: Verdict,
    /// Every extension ranks worse or is prohibited.
    pub strictly_monotonic: Verdict,
    /// Extension preserves the order of any two weights.
    pub isotonic: Verdict,
}

/// The properties of a sub-expression on its own, and of its operands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Derivation {
    /// The `let` or `policy` that binds the sub-expression.
    pub name: Option<String>,
    /// Such as `lex` or `distance`.
    pub constructor: String,
    pub file: String,
    pub line: usize,
    pub properties: Properties,
    #[schema(no_recursion)]
    pub children: Vec<Derivation>,
}

/// An extension that does not rank worse than the weight that it extends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Witness {
    /// Maps an operand such as `neighbor.region` to its value as a CSV cell: unquoted, and empty if absent.
    pub attributes: BTreeMap<String, String>,
    /// Present if the policy has prefix lists.
    #[schema(value_type = Option<String>)]
    pub prefix: Option<IpNet>,
    pub before: String,
    pub after: String,
    /// The first component that improves, or `None` if the weights tie.
    pub improved_component: Option<String>,
    /// An origination, and the links after which the route has the weight `before`. Empty if none was found.
    #[serde(default)]
    pub path: Vec<WitnessStep>,
}

/// An origination or a link on the path to a witness, and the weight after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WitnessStep {
    pub attributes: BTreeMap<String, String>,
    pub weight: String,
}

/// An edit after which the policy compiles and is accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repair {
    pub description: String,
    /// How the edit changes routing.
    pub effect: String,
    /// The text to replace.
    pub location: Location,
    pub replacement: String,
}

/// The verdict on a policy, with its explanation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckReport {
    /// The name of the policy.
    pub policy: String,
    pub accepted: bool,
    pub properties: Properties,
    pub derivation: Derivation,
    /// The conditions that every route satisfies and that the proof relies on. Empty if it holds for all weights.
    pub invariant: Vec<String>,
    /// If rejected, why, in one line.
    pub reason: Option<String>,
    /// If rejected, the action that causes the violation; the whole policy if the proof exceeded its budget.
    pub culprit: Option<Location>,
    pub witness: Option<Witness>,
    pub repair: Option<Repair>,
    /// The compiler's warnings, then the rejection.
    pub diagnostics: Vec<DiagnosticReport>,
}

const NO_REFLECTION: &str = "no router has reflected the route; a network with a reflector is refused";

/// Derives the properties of `policy`, and accepts it if it is strictly monotonic.
pub fn check(policy: &Policy) -> CheckReport {
    build_report(policy, prove(policy))
}

/// As [`check`], but the derivation has no sub-expressions, whose properties can take much longer than the verdict.
/// Also returns the [`crate::compute_compatibility_key`] of an accepted policy.
pub fn check_root(policy: &Policy) -> (CheckReport, Option<String>) {
    let version = Version::new(policy);
    (build_report(policy, prove_to_depth(&version, 0)), version.decision.is_accepted().then(|| version.format_key()))
}

fn build_report(policy: &Policy, proof: Proof) -> CheckReport {
    let rejection = Rejection::explain(policy, &proof);
    let error = rejection.as_ref().map(|rejection| &rejection.diagnostic);
    CheckReport {
        policy: policy.name.clone(),
        accepted: rejection.is_none(),
        properties: proof.to_properties(),
        derivation: build_derivation(policy, &policy.algebra, &proof),
        invariant: proof
            .invariant
            .iter()
            .flat_map(|invariant| invariant.format_clauses(&policy.program).into_iter().chain(describe_bands(policy)))
            .chain(policy.program.forbids_reflectors().then(|| NO_REFLECTION.to_owned()))
            .collect(),
        reason: error.map(|error| error.message.clone()),
        culprit: error.map(|error| policy.sources.locate_span(error.span)),
        diagnostics: policy
            .warnings
            .iter()
            .chain(error)
            .map(|diagnostic| diagnostic.to_report(&policy.sources))
            .collect(),
        witness: rejection.as_ref().and_then(|rejection| rejection.witness.clone()),
        repair: rejection.and_then(|rejection| rejection.repair),
    }
}

fn describe_bands(policy: &Policy) -> Option<String> {
    let bands = Bands::find(&policy.algebra)?;
    let (name, bound) = (&policy.program.components[bands.preference].name, bands.hierarchy.customers_above);
    Some(format!(
        "route.{name} > {bound} exactly for an own or a customer's route; a network with a cycle of providers is refused"
    ))
}

fn build_derivation(policy: &Policy, algebra: &Algebra, proof: &Proof) -> Derivation {
    let Location { file, line, .. } = policy.sources.locate_span(algebra.span);
    Derivation {
        name: algebra.name.clone(),
        constructor: algebra.get_constructor().to_owned(),
        file,
        line,
        properties: proof.to_properties(),
        children: algebra
            .children
            .iter()
            .zip(&proof.children)
            .filter(|(child, _)| !child.is_generated())
            .map(|(child, proof)| build_derivation(policy, child, proof))
            .collect(),
    }
}

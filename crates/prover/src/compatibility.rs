//! Whether routers can run two versions of a policy side by side.
//!
//! They can if both versions rank weights alike, and are strictly monotonic on one set of weights that both preserve.
//! Any mix of them is then one strictly monotonic policy, in which the version is an attribute of the router.

use itertools::{EitherOrBoth, Itertools};
use metaroute_policy::ir::compute_fingerprint;
use metaroute_policy::limits::MAX_INTEGER;
use metaroute_policy::memo::{Memoized, get_or_compute};
use metaroute_policy::{
    AbsentRank, ComponentId, ComponentKind, Diagnostic, DiagnosticReport, Domain, MemberDomain, Operand, Policy,
    Preference, Value,
};

use crate::Invariant;
use crate::abstraction::DataMode;
use crate::composition::derive_effect;
use crate::decision::Version;
use crate::encode::Layout;
use crate::hierarchy::Bands;
use crate::invariant::Verifier;
use crate::summary::Effect;

/// Returns `None` if `policy` is proved compatible with `base`, and otherwise a warning at the culprit in `policy`.
pub fn find_incompatibility(policy: &Policy, base: &Policy) -> Option<DiagnosticReport> {
    let [new, old] = [policy, base].map(Version::new);
    let cause = find_order_difference(&new, &old).or_else(|| {
        let has_other_overlay = new.format_overlay() != old.format_overlay();
        let reason = has_other_overlay.then_some("its `overlay` has another `advertise` or `within`");
        Some((None, reason.or_else(|| find_proof_gap(&new, &old))?.to_owned()))
    });
    cause.map(|(component, reason)| {
        let span = component.map_or(policy.body_span, |id| policy.program.components[id].span);
        let message = format!("`{}` is not proved compatible with the base: {reason}", policy.name);
        Diagnostic::warning(span, message).to_report(&policy.sources)
    })
}

/// Canonical text of the order of an accepted policy's weights, and of what its proof assumes about them. Any number
/// of policies with equal keys are safe together, if components correspond by position and symbols by text.
pub fn compute_compatibility_key(policy: &Policy) -> String {
    Version::new(policy).format_key()
}

/// The first component of `new` that ranks differently, if it has one, and the difference in words.
fn find_order_difference(new: &Version, old: &Version) -> Option<(Option<ComponentId>, String)> {
    let [components, base_components] = [new, old].map(|version| &version.policy.program.components);
    components.iter().zip_longest(base_components).enumerate().find_map(|(id, pair)| {
        let (name, base_name) = match pair {
            EitherOrBoth::Both(component, base) => (&component.name, &base.name),
            EitherOrBoth::Left(added) => {
                return Some((Some(id), format!("the base has no component `{}`", added.name)));
            }
            EitherOrBoth::Right(removed) => return Some((None, format!("it lacks the component `{}`", removed.name))),
        };
        let is_moved = [(name, base_components), (base_name, components)].iter().any(|(name, others)| {
            others.iter().enumerate().any(|(other_id, other)| other_id != id && other.name.eq_ignore_ascii_case(name))
        });
        let reason = if is_moved && name != base_name {
            format!("it compares `{name}` where the base compares `{base_name}`")
        } else if new.format_order(id) != old.format_order(id) {
            format!("`{name}` has other weights than in the base, or ranks them differently")
        } else {
            return None;
        };
        Some((Some(id), reason))
    })
}

/// For versions that rank weights alike: why no set of weights was found on which both are safe.
fn find_proof_gap(new: &Version, old: &Version) -> Option<&'static str> {
    let Some(new_invariant) = new.find_invariant() else { return Some("it is rejected") };
    let Some(old_invariant) = old.find_invariant() else { return Some("the base is rejected") };
    let is_shared = |owner: &Version, invariant| {
        [new, old].iter().all(|version| version.is_safe_for_any_members(invariant, owner.policy))
    };
    let is_proved =
        new.format_key() == old.format_key() || is_shared(old, &old_invariant) || is_shared(new, &new_invariant);
    (!is_proved).then_some("one version may yield a weight that the other's proof excludes")
}

/// Whether an invariant proves a policy.
struct IsVerified(bool);

impl Memoized for IsVerified {
    fn count_bytes(&self) -> usize {
        0
    }
}

impl Version<'_> {
    /// Returns `None` if the policy is rejected.
    fn find_invariant(&self) -> Option<Invariant> {
        self.decision.is_accepted().then(|| self.decision.invariant.clone())
    }

    /// Whether `invariant`, from the proof of `owner`, proves this policy even if another version adds members to
    /// its sets that are outside their declared domains.
    fn is_safe_for_any_members(&self, invariant: &Invariant, owner: &Policy) -> bool {
        let Policy { program, algebra, .. } = self.policy;
        if invariant.is_empty() && derive_effect(program, algebra) == Effect::Worsens {
            return true;
        }
        let mut program = program.as_ref().clone();
        let invariant = invariant.translate_symbols(&owner.program, &mut program);
        for component in &mut program.components {
            if let ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. } = &mut component.kind {
                *members = MemberDomain { domain: Domain::Integer { min: 0, max: MAX_INTEGER }, attribute: None };
            }
        }
        let layout = Layout::new(&program, algebra);
        let rules = compute_fingerprint(&(&layout, &invariant.clauses));
        let verify = |mode| IsVerified(Verifier::new(&layout, algebra, mode).verify_invariant(&invariant).is_ok());
        get_or_compute(&(rules, None::<()>), || verify(DataMode::Unconstrained)).0
            || get_or_compute(&(rules, Some(&program.prefix_lists)), || verify(DataMode::Exact)).0
    }

    pub(crate) fn format_key(&self) -> String {
        let invariant = &self.decision.invariant;
        let (program, ids) = (&self.policy.program, self.policy.algebra.components.clone());
        let mut lines = ids.clone().map(|id| self.format_order(id)).collect_vec();
        lines.extend(self.format_overlay());
        lines.extend(invariant.format_with_names(program, |id| id.to_string()));
        if !self.decision.holds_for_any_members && !self.is_safe_for_any_members(invariant, self.policy) {
            lines.extend(ids.filter_map(|id| self.format_members(id)));
        }
        lines.join("\n")
    }

    /// What an overlay selects by, apart from the order of the weights.
    fn format_overlay(&self) -> Option<String> {
        let (overlay, _) = self.policy.program.find_overlay()?;
        Some(format!("add-path {}, {:?}", overlay.has_add_path, overlay.within))
    }

    fn format_value(&self, id: ComponentId, value: Value) -> String {
        let program = &self.policy.program;
        if program.components[id].kind.has_symbols() {
            format!("\"{}\"", program.symbols[value as usize])
        } else {
            value.to_string()
        }
    }

    /// The weights of component `id` and their order, and the arms of unions outside which it holds its reset weight.
    fn format_order(&self, id: ComponentId) -> String {
        let component = &self.policy.program.components[id];
        let member_type = if component.kind.has_symbols() { "symbols" } else { "integers" };
        let kind = match &component.kind {
            ComponentKind::Ranked(values) => values.iter().map(|&value| self.format_value(id, value)).join(" < "),
            ComponentKind::Number { max, preference: Preference::Smaller } => format!("0 to {max}"),
            ComponentKind::Number { max, preference: Preference::Larger } => format!("{max} to 0"),
            ComponentKind::Tags { costs, default_cost, .. } => {
                let exceptions = costs.iter().filter(|(_, cost)| cost != default_cost);
                let rows = exceptions.map(|&(member, cost)| format!(" {}: {cost}", self.format_value(id, member)));
                format!("set of {member_type}{} _: {default_cost}", rows.sorted().join(""))
            }
            ComponentKind::Sequence { max_length, .. } => format!("sequence of {max_length} {member_type}"),
        };
        let absent =
            component.absent.map(|rank| format!("absent {}", if rank == AbsentRank::Best { "best" } else { "worst" }));
        let arms = self.layout.activations[id]
            .iter()
            .map(|&(selector, arm)| format!("arm {} of {selector}", self.format_value(selector, arm)));
        let bands = Bands::find(&self.policy.algebra).filter(|bands| bands.preference == id).map(|bands| {
            format!("customers of each {} above {}", bands.hierarchy.as_column, bands.hierarchy.customers_above)
        });
        [kind].into_iter().chain(bands).chain(absent).chain(arms).join(", ")
    }

    /// The members that the proof admits in component `id`, if it is a set or sequence.
    fn format_members(&self, id: ComponentId) -> Option<String> {
        let program = &self.policy.program;
        let (ComponentKind::Tags { members, .. } | ComponentKind::Sequence { members, .. }) =
            &program.components[id].kind
        else {
            return None;
        };
        let (domain, values) = match &members.domain {
            Domain::Integer { min, max } => (format!("{min}..{max}"), Vec::new()),
            Domain::Enum(values) => ("enum".to_owned(), values.clone()),
            Domain::Symbol { capacity } => {
                let quoted = self.layout.insertions.iter().filter_map(|&(owner, operand)| match operand {
                    Operand::Constant(symbol) if owner == id => Some(symbol),
                    _ => None,
                });
                (format!("{capacity} of {}", program.attributes[members.attribute?]), quoted.collect())
            }
        };
        Some(format!(
            "members of {id}: {domain} {}",
            values.into_iter().map(|value| self.format_value(id, value)).sorted().join(" ")
        ))
    }
}

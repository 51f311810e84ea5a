//! The components of a policy as BGP's attributes, and the settings that make BGP rank as the policy does.

use crate::{Refusal, refuse};
use metaroute_network::{Bindings, Network};
use metaroute_policy::{
    ABSENT, AbsentRank, Action, AlgebraKind, BgpAttribute, ComponentId, ComponentKind, Condition, Diagnostic, Operand,
    Operation, Overlay, Policy, PrefixList, PrefixListId, Program, Span, Value,
};
use std::collections::BTreeSet;

/// The attributes that rank routes, in the order of BGP's decision process.
const RANKED_ATTRIBUTES: [BgpAttribute; 3] = [BgpAttribute::LocalPreference, BgpAttribute::Path, BgpAttribute::Med];
/// If the MED also counts reflections, the policy's value is multiplied by this.
pub(crate) const MED_SCALE: Value = 256;
/// The largest `maximum-paths` of a default build of FRR.
const MAX_PATH_COUNT: usize = 64;

fn has_member_test(condition: &Condition, id: ComponentId) -> bool {
    match condition {
        Condition::Not(operand) => has_member_test(operand, id),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().any(|operand| has_member_test(operand, id))
        }
        _ => matches!(condition, Condition::RouteHas(own, _) if *own == id),
    }
}

pub(crate) struct Decision {
    /// The components before the IGP.
    pub attributes: Vec<(ComponentId, BgpAttribute)>,
    pub overlay: Overlay,
    pub overlay_span: Span,
    /// Whether each iBGP session adds 1 to the MED, which is the last attribute that BGP compares before the IGP.
    pub counts_reflections: bool,
    has_add_path: bool,
    pub is_missing_med_worst: bool,
    pub max_path_count: usize,
    /// The component by which a `hierarchy` marks the routes of peers and providers, if their preference does not tell them.
    pub upstream_flag: Option<ComponentId>,
    /// The RPKI export that the routers' cache stands for.
    pub vrp_table: Option<PrefixListId>,
    /// Each local preference that a route can have. FRR can only test it for equality.
    pub preferences: BTreeSet<Value>,
}

impl Decision {
    pub(crate) fn new(policy: &Policy, network: &Network) -> Result<Self, Refusal> {
        let (Some(boundary), Some(node)) = (policy.algebra.find_boundary(), policy.algebra.find_overlay()) else {
            let diagnostic =
                Diagnostic::error(policy.body_span, "FRR cannot express a policy without `external` and `overlay`");
            return Err(diagnostic
                .with_help("`export bird` runs other policies, with their weights in communities")
                .into());
        };
        let (AlgebraKind::Overlay(rules), Some((overlay, _))) = (&node.kind, policy.program.find_overlay()) else {
            unreachable!("`find_overlay` has matched the node")
        };
        let (mut attributes, mut remaining, mut is_missing_med_worst) = (Vec::new(), RANKED_ATTRIBUTES.iter(), false);
        for id in node.children[0].components.clone().filter(|&id| !policy.program.components[id].is_generated) {
            let (component, name) = (&policy.program.components[id], &policy.program.components[id].name);
            let refuse_with = |subject: &str, help: &str| {
                Err(Diagnostic::error(component.span, format!("FRR cannot express `{name}`, {subject}"))
                    .with_help(help)
                    .into())
            };
            let Some(&attribute) = boundary.bgp_attributes.get(&id) else {
                return refuse_with("which is no BGP attribute", "bind it with `as bgp.NAME`, or remove it");
            };
            if attribute == BgpAttribute::Communities && !component.kind.is_unranked_set() {
                return refuse_with("because BGP does not rank by communities", "write `rank = none`");
            } else if attribute != BgpAttribute::Communities && !remaining.any(|&next| next == attribute) {
                return refuse_with(
                    "at this position",
                    "BGP compares the local preference, then the AS path, then the MED",
                );
            } else if matches!(component.kind, ComponentKind::Sequence { is_simple: true, .. }) {
                return refuse_with("a simple sequence", "use `sequence`, and a `deny` rule");
            }
            match (component.absent, attribute) {
                (Some(AbsentRank::Worst), BgpAttribute::Med) => is_missing_med_worst = true,
                (Some(_), _) => {
                    return refuse_with("which is optional", "remove `optional`; BGP reads a missing MED as 0");
                }
                (None, _) => {}
            }
            attributes.push((id, attribute));
        }
        if attributes.iter().all(|entry| entry.1 != BgpAttribute::Path) {
            return refuse(node.children[0].span, "an order without `bgp.as_path`");
        }
        let counts_reflections = rules.ranks_reflections_first && !overlay.has_add_path && network.has_reflectors();
        let has_add_path = overlay.has_add_path && (overlay.within.is_some() || network.has_sessions_file());
        let (program, multipath) = (&policy.program, policy.algebra.find_multipath().map(|(_, node)| node.span));
        if let Some(span) = multipath.filter(|_| program.multipath.is_some_and(|own| own.weight.is_some())) {
            return refuse(span, "the `weight` of `multipath`");
        }
        let flag = program.components.iter().position(|component| component.name == "hierarchy class");
        let (overlay, preferences) = (overlay.clone(), BTreeSet::new());
        Ok(Self {
            attributes,
            overlay,
            overlay_span: rules.span,
            counts_reflections,
            has_add_path,
            is_missing_med_worst,
            max_path_count: program.multipath.map_or(1, |own| own.max_link_count.min(MAX_PATH_COUNT)),
            upstream_flag: flag
                .filter(|&id| program.denials.iter().any(|denial| has_member_test(&denial.condition, id))),
            vrp_table: program.prefix_lists.iter().position(PrefixList::is_vrp_table),
            preferences,
        })
    }

    pub(crate) fn find_component(&self, attribute: BgpAttribute) -> Option<ComponentId> {
        self.attributes.iter().find_map(|&(id, own)| (own == attribute).then_some(id))
    }

    pub(crate) fn find_attribute(&self, id: ComponentId) -> Option<BgpAttribute> {
        self.attributes.iter().find_map(|&(own, attribute)| (own == id).then_some(attribute))
    }

    pub(crate) fn collect_preferences(&mut self, program: &Program, bindings: &Bindings) {
        let component = self.find_component(BgpAttribute::LocalPreference).map(|id| &program.components[id]);
        let actions =
            component.into_iter().flat_map(|own| [&own.originate, &own.extend]).flat_map(Action::list_descendants);
        for action in actions {
            match *action {
                Action::Apply(Operation::Set(Operand::Constant(value)), _) => _ = self.preferences.insert(value),
                Action::Apply(Operation::Set(operand), _) => {
                    let values = operand.get_attribute().into_iter().flat_map(|id| bindings.get_column(id));
                    self.preferences.extend(values.filter(|&&value| value != ABSENT));
                }
                _ => {}
            }
        }
    }

    /// Whether FRR's MED is that of the policy, in a route that is being received or else in a selected one.
    pub(crate) fn can_test_med(&self, is_received: bool) -> bool {
        !self.is_missing_med_worst && (is_received || !self.counts_reflections && self.overlay.within.is_none())
    }

    /// Returns the lines of `router bgp`.
    pub(crate) fn list_settings(&self) -> Vec<&'static str> {
        let med = if self.overlay.within.is_some() { "bgp deterministic-med" } else { "bgp always-compare-med" };
        let missing_med = self.is_missing_med_worst.then_some("bgp bestpath med missing-as-worst");
        let relaxation = (self.max_path_count > 1).then_some("bgp bestpath as-path multipath-relax");
        [med, "bgp bestpath compare-routerid", "no bgp network import-check"]
            .into_iter()
            .chain(missing_med)
            .chain(relaxation)
            .collect()
    }

    /// Returns the setting of each iBGP session that advertises more than the best route. In a full mesh with a total order,
    /// no router can select any other route of an exit.
    pub(crate) fn find_add_path(&self) -> Option<&'static str> {
        self.has_add_path.then_some("addpath-tx-all-paths")
    }
}

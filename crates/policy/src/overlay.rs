//! `overlay`: iBGP over an IGP.
//!
//! Components after `OUTER` hold the number of iBGP sessions that a route has crossed, the IGP distance to its *exit*, that exit,
//! and whether a client has sent it. A derived attribute gives each link its [`LinkRole`]. On a session the program sets the
//! distance to 0, its best value, and the network supplies the real one. See `journal/overlay.md`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Action, Algebra, AlgebraKind, AttributeId, AttributeSource, Comparison, ComponentId, Condition, Denial, Domain,
    Operand, Operation, Policy, Program, Span, Value, Weight,
};

/// The name of the component that has the index of the exit among the routers.
pub const EXIT_NAME: &str = "overlay exit";
/// The largest such index, and the largest IGP distance.
pub const MAX_EXIT: Value = (1 << 24) - 1;
pub(crate) const MAX_DISTANCE: Value = u32::MAX as Value - 1;
pub(crate) const MAX_SESSION_COUNT: Value = 255;

/// Why an overlay that prefers the nearest exit cannot have reflectors, and the repairs.
pub const REFLECTION_HAZARD: &str = "reflectors that rank by IGP distance can oscillate: if each of three is nearer to the \
    next one's client than to its own, it selects that exit, and then stops advertising its own client's. \
    `check --counterexample DIR` writes that network";
pub const REFLECTION_REPAIRS: &str = "use a full mesh, or give `overlay` the argument `advertise = all` (add-path) or \
    `prefer = fewest_reflections`";
/// The same for `within` if a router advertises only its best route.
pub const MED_HAZARD: &str = "a MED can oscillate (RFC 3345): a route that eliminates another makes a reflector select a third, \
    which makes the first one's reflector stop advertising it. `check --counterexample DIR` writes that network";
pub const MED_REPAIRS: &str =
    "write `advertise = minimal` or `all`, or remove `within` to compare the MEDs of all neighbors";

/// What a network needs to know of a policy's `overlay`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Overlay {
    pub distance: ComponentId,
    pub exit: ComponentId,
    pub metric: Metric,
    /// Whether routers advertise every route that the rules of reflection permit, and not only their best.
    pub has_add_path: bool,
    /// Whether, with add-path, something ranks between the MED and the IGP distance. That is modeled only in a full mesh.
    pub requires_full_mesh: bool,
    pub within: Option<Within>,
}

impl Overlay {
    /// The component that counts the sessions that a route has crossed. Those before it are equal at all routers.
    pub fn session_count(&self) -> ComponentId {
        self.distance - 1
    }
}

/// `within(route.PATH first, MED)`: `med` ranks only routes whose `path` starts with the same AS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Within {
    pub path: ComponentId,
    pub med: ComponentId,
}

impl Within {
    /// Whether the routes are from one AS, tie before the MED, and `winner` has the better MED.
    pub fn eliminates(self, program: &Program, winner: &Weight, loser: &Weight) -> bool {
        let compare = |id: ComponentId| program.components[id].compare_values(&winner.0[id], &loser.0[id]);
        let [key, other_key] = [winner, loser].map(|weight| weight.0[self.path].list_members().next());
        key == other_key && compare(self.med).is_lt() && (0..self.med).all(|id| compare(id).is_eq())
    }
}

/// The IGP cost of a link.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Metric {
    Constant(Value),
    /// The link attribute of this name.
    Column(String),
}

/// How one direction of a link between internal routers carries routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkRole {
    Unused,
    /// A physical link under a full mesh. Each router then selects the nearest best exit, as does a protocol on these links.
    Physical,
    /// A session in a network without reflectors.
    Unreflected,
    /// A session in a network with reflectors, by what its sender is to its receiver.
    Peer,
    Client,
    Reflector,
}

impl Program {
    /// Returns the overlay, and the link attribute that has the [`LinkRole`].
    pub fn find_overlay(&self) -> Option<(&Overlay, AttributeId)> {
        self.attributes.iter().enumerate().rev().find_map(|(id, attribute)| match &attribute.source {
            AttributeSource::LinkRole { overlay, .. } => Some((overlay, id)),
            _ => None,
        })
    }

    /// Whether the policy has an overlay whose proof assumes that no router reflects.
    pub fn forbids_reflectors(&self) -> bool {
        self.find_overlay().is_some_and(|(_, id)| self.attributes[id].domain != create_role_domain(true))
    }
}

impl Policy {
    /// Returns the policy without the assumption of [`Program::forbids_reflectors`], if it has that. The prover rejects
    /// the result.
    pub fn permit_reflectors(&self) -> Option<Self> {
        let (_, id) = self.program.find_overlay().filter(|_| self.program.forbids_reflectors())?;
        let mut policy = self.clone();
        Arc::make_mut(&mut policy.program).attributes[id].domain = create_role_domain(true);
        Some(policy)
    }
}

impl Algebra {
    /// Returns the node of `overlay`.
    pub fn find_overlay(&self) -> Option<&Self> {
        self.list_nodes().into_iter().find(|node| matches!(node.kind, AlgebraKind::Overlay(_)))
    }
}

pub(crate) fn create_role_domain(permits_reflectors: bool) -> Domain {
    let last_role = if permits_reflectors { LinkRole::Reflector } else { LinkRole::Unreflected };
    Domain::Integer { min: 0, max: last_role as Value }
}

/// The generated rules of an overlay.
#[derive(Clone, Copy, Debug)]
pub struct OverlayRules {
    /// The name of the constructor.
    pub span: Span,
    pub(crate) role_attribute: AttributeId,
    pub(crate) index_attribute: AttributeId,
    /// Whether the number of sessions ranks before the distance. Otherwise only whether it is 0 does. With add-path
    /// it does, and only selects the session, because all offer the same route.
    pub ranks_reflections_first: bool,
    /// The first generated component. The distance and the exit follow.
    pub(crate) sessions: ComponentId,
    /// The last generated component.
    pub(crate) client_mark: ComponentId,
}

/// The `originate`, `extend` and `receive` of a generated component.
pub(crate) type GeneratedRules = [Action; 3];

impl OverlayRules {
    fn test_role(&self, roles: &[LinkRole]) -> Condition {
        Condition::test_membership(Operand::Link(self.role_attribute), roles.iter().map(|&role| role as Value))
    }

    fn test_session(&self) -> Condition {
        self.test_role(&[LinkRole::Unused, LinkRole::Physical]).negate()
    }

    fn apply(&self, operation: Operation) -> Action {
        Action::Apply(operation, self.span)
    }

    fn assign(&self, value: Value) -> Action {
        self.apply(Operation::Set(Operand::Constant(value)))
    }

    /// Returns the rules of the generated component `id`.
    pub(crate) fn build_rules(&self, id: ComponentId) -> GeneratedRules {
        let (keep, one) = (self.apply(Operation::Keep), Operand::Constant(1));
        let count_session = |otherwise| {
            Action::build_if(
                &self.test_session(),
                self.apply(Operation::Add { operand: one, saturates: false }),
                otherwise,
            )
        };
        let mark_internal = self.apply(Operation::Maximum(one));
        match id - self.sessions {
            0 if self.ranks_reflections_first => [self.assign(0), count_session(mark_internal), self.assign(0)],
            0 => [self.assign(0), mark_internal, self.assign(0)],
            2 => {
                let set_exit = self.apply(Operation::Set(Operand::Router(self.index_attribute)));
                [set_exit.clone(), keep, set_exit]
            }
            _ if id == self.client_mark => {
                let [clear, mark] = [Vec::new(), vec![one]].map(|members| self.apply(Operation::SetMembers(members)));
                let is_other = self.test_role(&[LinkRole::Peer, LinkRole::Reflector]);
                let otherwise = Action::build_if(&is_other, clear.clone(), keep);
                [clear.clone(), Action::build_if(&self.test_role(&[LinkRole::Client]), mark, otherwise), clear]
            }
            _ => [self.assign(0), count_session(keep), self.assign(0)],
        }
    }

    /// Returns the `receive` of the MED of [`Within`]. In a full mesh, it has eliminated other routes by then, and ranks no more.
    pub(crate) fn lower_med(&self, receive: Action, reset: Action) -> Action {
        let reset = Action::build_if(&self.test_role(&[LinkRole::Physical]), reset, self.apply(Operation::Keep));
        Action::build_steps([receive, reset], self.span)
    }

    /// Returns the action of the distance, given the IGP's own.
    pub(crate) fn lower_distance(&self, extend: Action) -> Action {
        Action::build_if(&self.test_session(), self.assign(0), extend)
    }

    /// A router passes a route that it has learned over iBGP only from a client, or to one.
    pub(crate) fn build_denials(&self) -> Vec<Denial> {
        let is_internal = Condition::RouteCompare(self.sessions, Comparison::Greater, Operand::Constant(0));
        let is_from_other = Condition::RouteHas(self.client_mark, Operand::Constant(1)).negate();
        [
            self.test_role(&[LinkRole::Unused]),
            Condition::conjoin([self.test_role(&[LinkRole::Unreflected]), is_internal.clone()]),
            Condition::conjoin([self.test_role(&[LinkRole::Peer, LinkRole::Client]), is_internal, is_from_other]),
        ]
        .map(|condition| Denial { condition, span: self.span })
        .into()
    }
}

//! A policy's `overlay` on one network: the role of each link, what it requires of the sessions, and the IGP.

use crate::add_path::Visibility;
use crate::igp::{INFINITE_COST, Igp};
use crate::schema::SESSIONS_FILE;
use crate::{ArcId, Bindings, Network, NetworkError, Problem, RouterId, SessionRole};
use metaroute_policy::{
    AttributeId, ComponentKind, ComponentValue, Condition, Context, LinkRole, Metric, Operand, Overlay, PrefixListId,
    Program, Scope, Value, Weight,
};
use std::sync::Arc;

#[derive(Clone, Debug)]
pub struct BoundOverlay {
    pub overlay: Overlay,
    /// Whether routes cross the links of `sessions.csv`. If each router hears every exit, they cross the physical links.
    /// With add-path, that depends on the failures.
    pub uses_sessions: bool,
    pub igp: Arc<Igp>,
    /// Only with add-path and without a full mesh.
    pub(crate) visibility: Option<Arc<Visibility>>,
    /// By router.
    is_external: Arc<[bool]>,
    pub(crate) roles: AttributeId,
}

impl BoundOverlay {
    pub fn is_external(&self, router: RouterId) -> bool {
        self.is_external[router.index()]
    }

    /// Returns the routers that can be the exit of a route that `origin` originates.
    pub fn list_exits(&self, network: &Network, origin: RouterId) -> Vec<RouterId> {
        let neighbors = network.get_incoming_arcs(origin).iter().map(|&arc| network.get_sender(arc));
        if self.is_external(origin) { neighbors.collect() } else { vec![origin] }
    }

    /// With add-path: whether `router` hears the routes that enter at `exit`.
    pub(crate) fn hears(&self, router: RouterId, exit: RouterId) -> bool {
        match &self.visibility {
            Some(visibility) => visibility.hears(router, exit),
            None => self.igp.get_partition(router) == self.igp.get_partition(exit),
        }
    }

    /// `other` must have the same routers.
    pub fn has_same_visibility(&self, other: &Self) -> bool {
        self.visibility == other.visibility
    }

    /// Whether routes cross sessions in this state of the network, or can under some failure.
    pub fn may_use_sessions(&self) -> bool {
        self.uses_sessions || self.visibility.is_some()
    }

    /// Whether a failure can change more than which arcs are up.
    pub fn depends_on_failures(&self) -> bool {
        self.may_use_sessions() || self.overlay.within.is_some()
    }

    /// Returns false for an arc whose role is [`LinkRole::Unused`], unless it has an external router.
    pub fn carries_routes(&self, network: &Network, arc: ArcId) -> bool {
        network.is_session(arc) == self.uses_sessions
            || self.is_external(network.get_receiver(arc))
            || self.is_external(network.get_sender(arc))
    }

    /// Sets the distance of a `weight` that `router` has learned over a session. Fails if it cannot reach the exit.
    pub(crate) fn set_distance(&self, router: RouterId, weight: &mut Weight) -> Option<()> {
        let ComponentValue::Scalar(exit) = weight.0[self.overlay.exit] else { unreachable!("the exit is a number") };
        let distance = self.igp.load_tree(RouterId(exit as u32)).get_distance(router)?;
        weight.0[self.overlay.distance] = ComponentValue::Scalar(distance.into());
        Some(())
    }
}

struct RouterContext<'a>(&'a [Arc<[Value]>], RouterId);

impl Context for RouterContext<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        self.0[operand.get_attribute().expect("the operand is no constant")][self.1.index()]
    }

    fn is_prefix_in(&self, _: PrefixListId) -> bool {
        unreachable!("`external` reads only `router`")
    }
}

impl Bindings {
    /// Returns the overlay of the policy, if its routes cross sessions.
    #[inline]
    pub fn find_session_overlay(&self) -> Option<&BoundOverlay> {
        self.overlay().filter(|overlay| overlay.uses_sessions)
    }

    /// Returns the overlay of the policy, if [`Network::find_eliminated_arcs`] applies its `within`.
    #[inline]
    pub fn find_eliminating_overlay(&self) -> Option<&BoundOverlay> {
        self.overlay().filter(|bound| bound.overlay.within.is_some() && bound.overlay.has_add_path)
    }

    /// Returns the overlay of the policy, if it has add-path and some router does not hear every exit.
    #[inline]
    pub fn find_add_path_overlay(&self) -> Option<&BoundOverlay> {
        self.find_session_overlay().filter(|bound| bound.overlay.has_add_path)
    }

    /// Whether an event can withdraw a prefix over `arc`. Under an overlay, that needs an external router: a link between
    /// internal ones stands for no single session.
    #[inline]
    pub fn permits_withdrawal(&self, network: &Network, arc: ArcId) -> bool {
        self.overlay().is_none_or(|bound| {
            bound.is_external(network.get_receiver(arc)) || bound.is_external(network.get_sender(arc))
        })
    }

    /// Returns the bindings with which an extension depends only on its own route and arc.
    pub fn without_overlay(mut self) -> Self {
        self.overlay = None;
        self
    }

    /// Whether each link has the same role in `other`, which is from a network with the same links.
    pub(crate) fn has_same_roles(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|side| side.overlay().map(|overlay| side.get_column(overlay.roles)));
        own.zip(others).is_none_or(|(own, others)| std::ptr::eq(own, others) || own == others)
    }
}

impl Network {
    /// Returns for each router whether `condition`, which reads only `router`, holds for the bound `values`.
    pub(crate) fn select_routers(
        &self,
        program: &Program,
        condition: &Condition,
        values: &[Arc<[Value]>],
    ) -> Vec<bool> {
        let test_router =
            |router| program.evaluate_condition(condition, &Weight(Vec::new()), &RouterContext(values, router));
        self.list_routers().map(test_router).collect()
    }

    /// Adds the overlay of `program` to `bindings`, which have its declared columns.
    pub(crate) fn bind_overlay(&self, program: &Program, bindings: &mut Bindings) -> Result<(), NetworkError> {
        let Some((overlay, id)) = program.find_overlay() else {
            return if self.has_sessions_file() { Err(Problem::NoOverlay.locate(SESSIONS_FILE, None)) } else { Ok(()) };
        };
        let is_external = program.attributes[id].source.find_external_condition().expect("a role has one");
        let is_external: Arc<[_]> = self.select_routers(program, is_external, &bindings.values).into();
        let uses_sessions = self
            .check_sessions(program, overlay, &is_external)
            .map_err(|problem| problem.locate(SESSIONS_FILE, None))?;
        let igp = self.derive_igp(program, bindings, (overlay, &is_external), None);
        let visibility = (uses_sessions && overlay.has_add_path).then(|| Arc::new(Visibility::new(self, &igp)));
        let uses_sessions = visibility.as_ref().map_or(uses_sessions, |visibility| !visibility.is_complete);
        let bound = BoundOverlay { overlay: overlay.clone(), uses_sessions, igp, visibility, is_external, roles: id };
        bindings.values[id] = self.list_roles(&bound);
        bindings.overlay = Some(bound);
        Ok(())
    }

    /// Returns the [`LinkRole`] of each arc.
    fn list_roles(&self, bound: &BoundOverlay) -> Arc<[Value]> {
        let (has_reflectors, has_add_path) = (self.has_reflectors(), bound.overlay.has_add_path);
        let get_role = |arc| match self.find_session_role(arc) {
            // On a link to an external router, this role only lets `within` clear the MED.
            None if !bound.uses_sessions || has_add_path && bound.carries_routes(self, arc) => LinkRole::Physical,
            _ if !bound.uses_sessions => LinkRole::Unused,
            None => LinkRole::Unused,
            // `Visibility` has applied the rules of reflection. The routers of a session that is up hear each other.
            Some(_) if has_add_path && bound.hears(self.get_receiver(arc), self.get_sender(arc)) => LinkRole::Reflector,
            Some(_) if has_add_path => LinkRole::Unused,
            Some(_) if !has_reflectors => LinkRole::Unreflected,
            Some(SessionRole::Peer) => LinkRole::Peer,
            Some(SessionRole::Client) => LinkRole::Client,
            Some(SessionRole::Reflector) => LinkRole::Reflector,
        };
        self.list_arcs().map(|arc| get_role(arc) as Value).collect()
    }

    /// Returns whether the sessions are other than a full mesh.
    fn check_sessions(&self, program: &Program, overlay: &Overlay, is_external: &[bool]) -> Result<bool, Problem> {
        let get_name = |router| self.get_router_name(router).to_owned();
        let mut ends = self.list_sessions().flat_map(|(arc, _)| [self.get_receiver(arc), self.get_sender(arc)]);
        if let Some(router) = ends.find(|router| is_external[router.index()]) {
            return Err(Problem::ExternalSession(get_name(router)));
        }
        let internal_count = is_external.iter().filter(|&&is_external| !is_external).count();
        let reflection = self.list_sessions().find(|&(_, role)| role != SessionRole::Peer);
        let has_all_pairs = 2 * self.list_sessions().count() == internal_count * internal_count.saturating_sub(1);
        match reflection {
            None if has_all_pairs || !self.has_sessions_file() => Ok(false),
            _ if overlay.requires_full_mesh => Err(Problem::NoFullMesh),
            Some((arc, role)) if program.forbids_reflectors() => {
                let arc = if role == SessionRole::Client { arc } else { arc.reverse() };
                Err(Problem::UnsafeReflector {
                    reflector: get_name(self.get_receiver(arc)),
                    client: get_name(self.get_sender(arc)),
                })
            }
            _ => Ok(true),
        }
    }

    fn derive_igp(
        &self,
        program: &Program,
        bindings: &Bindings,
        (overlay, is_external): (&Overlay, &[bool]),
        base: Option<&Arc<Igp>>,
    ) -> Arc<Igp> {
        let metric = match &overlay.metric {
            Metric::Constant(cost) => Operand::Constant(*cost),
            Metric::Column(name) => {
                let mut attributes = program.attributes.iter();
                Operand::Link(
                    attributes
                        .position(|own| own.scope == Scope::Link && own.name == *name)
                        .expect("the metric is declared"),
                )
            }
        };
        let physical_count = self.count_physical_links();
        let get_cost = |arc: ArcId| {
            let is_internal =
                [self.get_receiver(arc), self.get_sender(arc)].iter().all(|end| !is_external[end.index()]);
            let cost = match metric {
                _ if !is_internal || arc.link().index() >= physical_count || !self.is_arc_up(arc) => {
                    return INFINITE_COST;
                }
                Operand::Constant(cost) => cost,
                _ => bindings.get_link_value(metric.get_attribute().expect("it is a column"), arc),
            };
            cost.try_into().unwrap_or(INFINITE_COST)
        };
        let ComponentKind::Number { max, .. } = program.components[overlay.distance].kind else {
            unreachable!("the IGP is a distance")
        };
        Igp::derive(self, self.list_arcs().map(get_cost).collect(), max as u32, base)
    }

    /// Returns `bindings` with the IGP of this state, or `None` if they have that. They are for `program`, and from a network
    /// that differs at most in its failures. The IGP shares what it can with that of `base`.
    pub fn update_igp(&self, program: &Program, bindings: &Bindings, base: &Bindings) -> Option<Bindings> {
        let old = bindings.overlay()?;
        let igp = self.derive_igp(
            program,
            bindings,
            (&old.overlay, &old.is_external),
            Some(&base.overlay().unwrap_or(old).igp),
        );
        let mut updated = (!Arc::ptr_eq(&igp, &old.igp)).then(|| bindings.clone())?;
        let mut bound = BoundOverlay { igp, ..old.clone() };
        if old.visibility.is_some() && !bound.igp.has_same_partitions(&old.igp) {
            let visibility = bound.visibility.insert(Visibility::new(self, &bound.igp).into());
            bound.uses_sessions = !visibility.is_complete;
            if bound.uses_sessions || old.uses_sessions {
                updated.values[bound.roles] = self.list_roles(&bound);
            }
        }
        updated.overlay = Some(bound);
        Some(updated)
    }
}

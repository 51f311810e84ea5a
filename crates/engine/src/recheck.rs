//! The audit of one table with the reference evaluator, which checks the compiled policy and the packed table.

use crate::ties::Ties;
use crate::{Model, Selection, Table, ViolationKind};
use metaroute_network::{ArcContext, ArcId, DestinationId, OriginContext, RouterId};
use metaroute_policy::Weight;

/// Returns the violations in `table`, which hosts every router, at every `stride`-th router.
pub(crate) fn recheck_table(
    model: &Model,
    destination: DestinationId,
    table: &Table,
    stride: usize,
) -> Vec<(RouterId, ViolationKind)> {
    let router_count = model.network().router_count();
    let mut recheck = Recheck { model, destination, table, weights: Default::default() };
    let routers = (destination.index() % stride..router_count).step_by(stride).map(RouterId::from_index);
    routers.filter_map(|router| Some((router, recheck.find_violation(router)?))).collect()
}

/// Returns the ties of `table`, which hosts every router, whatever it has recorded.
pub(crate) fn evaluate_ties(model: &Model, destination: DestinationId, table: &Table) -> Ties {
    let (mut recheck, bundles) =
        (Recheck { model, destination, table, weights: Default::default() }, &table.format.bundles);
    let bits = bundles.items.iter().flat_map(|bundle| bundle.bits.clone());
    Ties::from_bits(bits.filter(|&bit| recheck.is_tie(bundles.get_arc(bit))))
}

/// As [`evaluate_ties`], for the routers that discard.
pub(crate) fn evaluate_discards(model: &Model, destination: DestinationId, table: &Table) -> Ties {
    let (mut recheck, program) =
        (Recheck { model, destination, table, weights: Default::default() }, &model.policy().program);
    let prefix = model.network().get_prefix(destination);
    let is_discarding = |&router: &RouterId| {
        recheck.replay_path(router);
        let context = OriginContext::for_router(program, model.bindings(), router, prefix);
        let is_originated = table.get_selection(router) == Selection::Originated;
        recheck.weights[&router]
            .as_ref()
            .is_some_and(|weight| program.find_discard((prefix, weight, is_originated), &context).is_some())
    };
    let routers = model.network().list_routers().take_while(|_| model.may_discard());
    Ties::from_bits(routers.filter(is_discarding).map(|router| router.0))
}

struct Recheck<'a> {
    model: &'a Model,
    destination: DestinationId,
    table: &'a Table,
    weights: foldhash::HashMap<RouterId, Option<Weight>>,
}

impl Recheck<'_> {
    fn find_violation(&mut self, router: RouterId) -> Option<ViolationKind> {
        metaroute_policy::poll_cancellation();
        let network = self.model.network();
        let mut best = self.originate(router).map(|weight| (weight, Selection::Originated));
        for &arc in network.get_incoming_arcs(router) {
            self.replay_path(network.get_sender(arc));
            if let Some(offer) = self.extend(arc)
                && best.as_ref().is_none_or(|(weight, _)| self.model.policy().program.compare(&offer, weight).is_lt())
            {
                best = Some((offer, Selection::Learned(arc)));
            }
        }
        let expected = best.map_or(Selection::Prohibited, |(_, selection)| selection);
        let has_wrong_tie =
            network.get_incoming_arcs(router).iter().any(|&arc| self.table.is_tie(arc) != self.is_tie(arc));
        (self.table.get_selection(router) != expected || has_wrong_tie).then_some(ViolationKind::NotBest)
    }

    fn is_tie(&mut self, arc: ArcId) -> bool {
        let network = self.model.network();
        let Selection::Learned(selected) = self.table.get_selection(network.get_receiver(arc)) else { return false };
        let program = &self.model.policy().program;
        selected != arc && (program.multipath.is_some() || network.get_sender(selected) == network.get_sender(arc)) && {
            [selected, arc].into_iter().for_each(|arc| self.replay_path(network.get_sender(arc)));
            let offers = self.extend(selected).zip(self.extend(arc));
            offers.is_some_and(|(selected, offer)| program.is_forwarding_tie(&offer, &selected))
        }
    }

    /// Computes the weights along the path of `router`, as far as they are not known.
    fn replay_path(&mut self, mut router: RouterId) {
        let mut unknown = Vec::new();
        while !self.weights.contains_key(&router) {
            self.weights.insert(router, None);
            unknown.push(router);
            if let Selection::Learned(arc) = self.table.get_selection(router) {
                router = self.model.network().get_sender(arc);
            }
        }
        for router in unknown.into_iter().rev() {
            let weight = match self.table.get_selection(router) {
                Selection::Prohibited => None,
                Selection::Originated => self.originate(router),
                Selection::Learned(arc) => self.extend(arc),
            };
            self.weights.insert(router, weight);
        }
    }

    fn originate(&self, router: RouterId) -> Option<Weight> {
        let (network, program) = (self.model.network(), &self.model.policy().program);
        let originations = network.get_originations(self.destination);
        let origination =
            *originations.iter().find(|entry| entry.router == router && network.is_router_live(router))?;
        let prefix = network.get_prefix(self.destination);
        program.originate(&OriginContext { program, bindings: self.model.bindings(), origination, prefix }).ok()
    }

    fn extend(&self, arc: ArcId) -> Option<Weight> {
        let (network, program) = (self.model.network(), &self.model.policy().program);
        let weight = self.weights[&network.get_sender(arc)].as_ref().filter(|_| network.is_arc_up(arc))?;
        let prefix = network.get_prefix(self.destination);
        program.extend(weight, &ArcContext { program, network, bindings: self.model.bindings(), arc, prefix }).ok()
    }
}

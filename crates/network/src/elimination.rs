//! `within`: the routes of one neighboring AS that another of its routes eliminates by a lower MED.
//!
//! In a full mesh that advertises all minimal routes, each exit hears every route that any other has received. Those depend on
//! no selection, so neither does the elimination, and it precedes the protocol as a filter on the arcs from external routers.

use crate::{ArcContext, ArcId, Bindings, DestinationId, Network, OriginContext};
use metaroute_policy::{Context, LinkRole, Operand, PrefixListId, Program, Prohibition, Value, Weight};

/// An extension from an external router that keeps the MED, and that no other route eliminates.
pub struct ReceiveContext<'a> {
    context: ArcContext<'a>,
    role: Operand,
}

impl Context for ReceiveContext<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        if operand == self.role { LinkRole::Unused as Value } else { self.context.get_value(operand) }
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.context.is_prefix_in(list)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.context.is_origin_authorized(list, asn)
    }

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.context.get_symbol(symbol)
    }
}

impl Network {
    /// Yields the arcs that are up and offer `destination` from an external router, if a route can be eliminated.
    pub fn list_eliminable_arcs(&self, bindings: &Bindings, destination: DestinationId) -> impl Iterator<Item = ArcId> {
        let origins = self.get_originations(destination).iter().map(|origination| origination.router);
        let overlay = bindings.find_eliminating_overlay();
        let arcs = origins.filter(move |&origin| overlay.is_some_and(|overlay| overlay.is_external(origin)));
        arcs.flat_map(|origin| self.get_incoming_arcs(origin))
            .map(|arc| arc.reverse())
            .filter(move |&arc| self.is_arc_up(arc) && !self.list_withdrawn_arcs(destination).any(|other| other == arc))
    }

    /// Returns the arcs whose route to `destination` is eliminated. `extend` is [`Program::extend`], or a faster equivalent.
    pub fn find_eliminated_arcs(
        &self,
        (program, bindings): (&Program, &Bindings),
        destination: DestinationId,
        extend: impl Fn(&Weight, &ReceiveContext) -> Result<Weight, Prohibition>,
    ) -> Vec<ArcId> {
        let arcs: Vec<_> = self.list_eliminable_arcs(bindings, destination).collect();
        let Some(bound) = bindings.find_eliminating_overlay().filter(|_| arcs.len() > 1) else { return Vec::new() };
        let (within, prefix) = (bound.overlay.within.expect("it eliminates"), self.get_prefix(destination));
        let mut candidates = Vec::new();
        for arcs in arcs.chunk_by(|&left, &right| self.get_sender(left) == self.get_sender(right)) {
            let originations = self.get_originations(destination);
            let origination = originations[originations.partition_point(|own| own.router < self.get_sender(arcs[0]))];
            let Ok(announced) = program.originate(&OriginContext { program, bindings, origination, prefix }) else {
                continue;
            };
            for &arc in arcs {
                let context = ArcContext { program, network: self, bindings, arc, prefix };
                let weight = extend(&announced, &ReceiveContext { context, role: Operand::Link(bound.roles) });
                candidates.extend(weight.map(|weight| (arc, bound.igp.get_partition(self.get_receiver(arc)), weight)));
            }
        }
        let is_eliminated = |(_, partition, weight): &&(ArcId, _, Weight)| {
            candidates.iter().any(|(_, other_partition, other)| {
                other_partition == partition && within.eliminates(program, other, weight)
            })
        };
        candidates.iter().filter(is_eliminated).map(|candidate| candidate.0).collect()
    }
}

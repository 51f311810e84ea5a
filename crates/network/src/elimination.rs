//! `within`: the routes of one neighboring AS that another of its routes eliminates by a lower MED.
//!
//! With add-path, the routes that an exit hears depend on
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
    /// Yields the arcs that are up and offer `destination` from an external router, if the policy has an overlay.
    pub fn list_entering_arcs(&self, bindings: &Bindings, destination: DestinationId) -> impl Iterator<Item = ArcId> {
        let origins = self.get_originations(destination).iter().map(|origination| origination.router);
        let overlay = bindings.overlay();
        let arcs = origins.filter(move |&origin| overlay.is_some_and(|overlay| overlay.is_external(origin)));
        arcs.flat_map(|origin| self.get_incoming_arcs(origin))
            .map(|arc| arc.reverse())
            .filter(move |&arc| self.is_arc_up(arc) && !self.list_withdrawn_arcs(destination).any(|other| other == arc))
    }

    /// Returns the routes that `receive` accepts over [`Self::list_entering_arcs`], before any elimination.
    pub(crate) fn list_received_routes(
        &self,
        (program, bindings): (&Program, &Bindings),
        destination: DestinationId,
        extend: impl Fn(&Weight, &ReceiveContext) -> Result<Weight, Prohibition>,
    ) -> Vec<(ArcId, Weight)> {
        let arcs: Vec<_> = self.list_entering_arcs(bindings, destination).collect();
        let (role, prefix) =
            (bindings.overlay().expect("the policy has an overlay").roles, self.get_prefix(destination));
        let mut routes = Vec::new();
        for arcs in arcs.chunk_by(|&left, &right| self.get_sender(left) == self.get_sender(right)) {
            let originations = self.get_originations(destination);
            let origination = originations[originations.partition_point(|own| own.router < self.get_sender(arcs[0]))];
            let Ok(announced) = program.originate(&OriginContext { program, bindings, origination, prefix }) else {
                continue;
            };
            for &arc in arcs {
                let context = ArcContext { program, network: self, bindings, arc, prefix };
                let weight = extend(&announced, &ReceiveContext { context, role: Operand::Link(role) });
                routes.extend(weight.map(|weight| (arc, weight)));
            }
        }
        routes
    }

    /// Returns the arcs whose route to `destination` is eliminated. `extend` is [`Program::extend`], or a faster equivalent.
    pub fn find_eliminated_arcs(
        &self,
        (program, bindings): (&Program, &Bindings),
        destination: DestinationId,
        extend: impl Fn(&Weight, &ReceiveContext) -> Result<Weight, Prohibition>,
    ) -> Vec<ArcId> {
        let Some(bound) = bindings.find_eliminating_overlay() else { return Vec::new() };
        let within = bound.overlay.within.expect("it eliminates");
        let routes = self.list_received_routes((program, bindings), destination, extend);
        let is_eliminated = |(arc, weight): &&(ArcId, Weight)| {
            routes.iter().any(|(other_arc, other)| {
                bound.hears(self.get_receiver(*arc), self.get_receiver(*other_arc))
                    && within.eliminates(program, other, weight)
            })
        };
        routes.iter().filter(is_eliminated).map(|route| route.0).collect()
    }
}

//! The inputs of the reference evaluator, read from a network.

use crate::{ArcId, Bindings, HeardRoutes, Network, Origination, ReceiveContext};
use ipnet::IpNet;
use metaroute_policy::{Context, Operand, PrefixListId, Program, Prohibition, Span, Value, Weight};

/// The prohibition of a prefix that an event has withdrawn on a session. No rule has an empty span.
pub const SESSION_WITHDRAWAL: Prohibition = Prohibition { span: Span { file: 0, start: 0, end: 0 } };

/// The context of an extension over `arc`. `bindings` is `network.bind(program)`.
#[derive(Clone, Copy)]
pub struct ArcContext<'a> {
    pub program: &'a Program,
    pub network: &'a Network,
    pub bindings: &'a Bindings,
    pub arc: ArcId,
    pub prefix: IpNet,
}

impl Context for ArcContext<'_> {
    #[inline]
    fn get_value(&self, operand: Operand) -> Value {
        match operand {
            Operand::Constant(value) => value,
            Operand::Link(id) => self.bindings.get_link_value(id, self.arc),
            Operand::Router(id) => self.bindings.get_router_value(id, self.network.get_receiver(self.arc)),
            Operand::Neighbor(id) => self.bindings.get_router_value(id, self.network.get_sender(self.arc)),
            Operand::Origin(_) => unreachable!("the type checker rejects `origin` outside `originate`"),
        }
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.program.prefix_lists[list].contains(&self.prefix)
    }

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.bindings.symbols().get(symbol as usize).map(String::as_str)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.program.prefix_lists[list].authorizes(&self.prefix, asn)
    }

    fn complete_extension(&self, mut weight: Weight) -> Result<Weight, Prohibition> {
        if self.network.is_withdrawn(&self.prefix, self.arc) && self.bindings.permits_withdrawal(self.network, self.arc)
        {
            return Err(SESSION_WITHDRAWAL);
        }
        let extend = |weight: &Weight, context: &ReceiveContext| self.program.extend(weight, context);
        if let Some(bound) = self.bindings.find_session_overlay().filter(|_| self.network.is_session(self.arc)) {
            let span = self.program.components[bound.overlay.distance].span;
            let router = self.network.get_receiver(self.arc);
            if let Some(destination) = self.network.find_destination(&self.prefix)
                && let Some(mut heard) =
                    HeardRoutes::new(self.network, (self.program, self.bindings), destination, extend)
            {
                return heard.replace_route(router, &weight).ok_or(Prohibition { span });
            }
            bound.set_distance(router, &mut weight).ok_or(Prohibition { span })?;
        }
        if let Some(bound) = self.bindings.find_eliminating_overlay()
            && let Some(within) = bound.overlay.within.filter(|_| bound.is_external(self.network.get_sender(self.arc)))
            && let Some(destination) = self.network.find_destination(&self.prefix)
            && self.network.find_eliminated_arcs((self.program, self.bindings), destination, extend).contains(&self.arc)
        {
            return Err(Prohibition { span: self.program.components[within.med].span });
        }
        Ok(weight)
    }
}

/// The context of an origination.
#[derive(Clone, Copy)]
pub struct OriginContext<'a> {
    pub program: &'a Program,
    pub bindings: &'a Bindings,
    pub origination: Origination,
    pub prefix: IpNet,
}

impl Context for OriginContext<'_> {
    #[inline]
    fn get_value(&self, operand: Operand) -> Value {
        match operand {
            Operand::Constant(value) => value,
            Operand::Router(id) => self.bindings.get_router_value(id, self.origination.router),
            Operand::Origin(id) => self.bindings.get_origin_value(id, self.origination.profile),
            Operand::Link(_) | Operand::Neighbor(_) => {
                unreachable!("the type checker rejects {operand:?} in `originate`")
            }
        }
    }

    fn is_prefix_in(&self, list: PrefixListId) -> bool {
        self.program.prefix_lists[list].contains(&self.prefix)
    }

    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        self.bindings.symbols().get(symbol as usize).map(String::as_str)
    }

    fn is_origin_authorized(&self, list: PrefixListId, asn: Value) -> bool {
        self.program.prefix_lists[list].authorizes(&self.prefix, asn)
    }
}

impl<'a> OriginContext<'a> {
    /// Returns the context of a route test at `router`, which reads no origin attribute.
    pub fn for_router(program: &'a Program, bindings: &'a Bindings, router: crate::RouterId, prefix: IpNet) -> Self {
        Self { program, bindings, origination: Origination { router, profile: 0 }, prefix }
    }
}

//! The prefixes that a router has withdrawn from one neighbor. They are part of the topology, like a link that is down for one prefix.

use crate::{ArcId, DestinationId, Event, Network, Problem, RouterId};
use ipnet::IpNet;

/// A destination, the router that withholds it, and the neighbor.
pub(crate) type SessionWithdrawal = (DestinationId, RouterId, RouterId);

impl Network {
    pub(crate) fn set_session_withdrawal(
        &mut self,
        (prefix, router, neighbor): (IpNet, &str, &str),
        is_withdrawn: bool,
    ) -> Result<(), Problem> {
        let destination = self.find_destination(&prefix).ok_or(Problem::UnknownDestination(prefix))?;
        let (sender, receiver) = (self.routers.require_router(router)?, self.routers.require_router(neighbor)?);
        if self.find_arcs(receiver, sender).is_empty() {
            return Err(Problem::UnknownLink(router.to_owned(), neighbor.to_owned()));
        }
        let (withdrawals, entry) = (&mut self.faults.make_mut().session_withdrawals, (destination, sender, receiver));
        _ = if is_withdrawn { withdrawals.insert(entry) } else { withdrawals.remove(&entry) };
        Ok(())
    }

    /// Whether some prefix is withdrawn on some session.
    #[inline]
    pub fn has_session_withdrawals(&self) -> bool {
        !self.faults.session_withdrawals.is_empty()
    }

    /// `other` must have the same routers and destinations.
    pub fn has_same_session_withdrawals(&self, other: &Self) -> bool {
        self.faults.shares_value_with(&other.faults)
            || self.faults.session_withdrawals == other.faults.session_withdrawals
    }

    /// Yields the arcs over which `destination` is withdrawn.
    #[inline]
    pub fn list_withdrawn_arcs(&self, destination: DestinationId) -> impl Iterator<Item = ArcId> + Clone {
        let get_bound = |id| (destination, RouterId(id), RouterId(id));
        let entries = self.faults.session_withdrawals.range(get_bound(0)..=get_bound(u32::MAX));
        entries.flat_map(|&(_, sender, receiver)| self.find_arcs(receiver, sender)).copied()
    }

    /// Whether `prefix` is withdrawn over `arc`.
    #[inline]
    pub fn is_withdrawn(&self, prefix: &IpNet, arc: ArcId) -> bool {
        self.has_session_withdrawals()
            && self.find_destination(prefix).is_some_and(|id| self.list_withdrawn_arcs(id).any(|other| other == arc))
    }

    /// Returns the arcs over which some destination is withdrawn.
    pub fn collect_withdrawing_arcs(&self) -> std::collections::BTreeSet<ArcId> {
        let entries = self.faults.session_withdrawals.iter();
        entries.flat_map(|&(_, sender, receiver)| self.find_arcs(receiver, sender)).copied().collect()
    }

    pub(crate) fn list_session_events(&self) -> impl Iterator<Item = Event> {
        self.faults.session_withdrawals.iter().map(|&(destination, sender, receiver)| {
            let [router, neighbor] = [sender, receiver].map(|id| self.get_router_name(id).to_owned());
            Event::WithdrawOnSession { prefix: self.get_prefix(destination), router, neighbor }
        })
    }
}

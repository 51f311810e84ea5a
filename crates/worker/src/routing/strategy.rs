//! The agreement on a repair strategy: the hosts of a plane sum their costs up a tree, and the root sends its choice down.

use metaroute_engine::{RepairCosts, RepairStrategy};

use super::host_graph::TreePosition;
use super::message::{Body, Header};
use super::peer_sessions::PeerSessions;

#[derive(Default)]
pub(super) struct StrategyAgreement {
    costs: RepairCosts,
    /// The number of terms in `costs`: this worker's, and one for each child.
    term_count: usize,
    pub(super) strategy: Option<RepairStrategy>,
}

impl StrategyAgreement {
    pub(super) fn add_costs(&mut self, costs: RepairCosts) {
        self.costs.merge(costs);
        self.term_count += 1;
    }

    /// Sends what is due. Returns the strategy once, when it is known.
    pub(super) fn poll_strategy(
        &mut self,
        (position, header): (&TreePosition, Header),
        sessions: &mut PeerSessions,
    ) -> Option<RepairStrategy> {
        if self.term_count > position.children.len() {
            let Self { costs, .. } = std::mem::take(self);
            match position.parent {
                Some(parent) => sessions.send_message(parent, header, Body::Costs(costs)),
                None => self.strategy = Some(costs.choose_strategy()),
            }
        }
        let strategy = self.strategy.take()?;
        for &child in &position.children {
            sessions.send_message(child, header, Body::Strategy(strategy.clone()));
        }
        Some(strategy)
    }
}

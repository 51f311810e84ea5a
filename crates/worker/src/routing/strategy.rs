//! The agreement on a repair strategy: the members sum their costs up the spanning tree, and the root sends its choice down.

use metaroute_engine::{RepairCosts, RepairStrategy};

use super::message::Body;
use super::peer_sessions::PeerSessions;
use super::view::View;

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
    pub(super) fn poll_strategy(&mut self, view: &View, sessions: &mut PeerSessions) -> Option<RepairStrategy> {
        if self.term_count > view.get_children().len() {
            let Self { costs, .. } = std::mem::take(self);
            match view.parent {
                Some(parent) => sessions.send_message(parent, view.header, Body::Costs(costs)),
                None => self.strategy = Some(costs.choose_strategy()),
            }
        }
        let strategy = self.strategy.take()?;
        for &child in view.get_children() {
            sessions.send_message(child, view.header, Body::Strategy(strategy.clone()));
        }
        Some(strategy)
    }
}

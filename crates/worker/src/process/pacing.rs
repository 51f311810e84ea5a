//! Limits the rate of routing messages.
//!
//! An idle worker answers each update at once, with a small message to many peers. With many peers the packets then take
//! more processor time than the routes. A pause after a turn lets updates accumulate for the next one.

use std::collections::BTreeSet;
use std::time::Duration;

use metaroute_protocol::ShardId;

/// The mean interval between two messages is at least this times the number of peers: 2,100 a second for 95 peers.
const INTERVAL_PER_PEER: Duration = Duration::from_micros(5);
/// Messages may run this far ahead of that rate, so a small convergence never pauses.
const MAX_BURST_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct MessagePacer {
    peers: BTreeSet<ShardId>,
    /// When the messages so far would have been sent at the limited rate.
    scheduled_time: Duration,
}

impl MessagePacer {
    pub(crate) fn record_message(&mut self, now: Duration, peer: ShardId) {
        self.peers.insert(peer);
        self.scheduled_time = self.scheduled_time.max(now) + INTERVAL_PER_PEER * self.peers.len() as u32;
    }

    /// Returns how long to wait before the next turn.
    pub(crate) fn get_delay(&self, now: Duration) -> Duration {
        self.scheduled_time.saturating_sub(now + MAX_BURST_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sum of the delays if each turn takes no time, and sends a message to each peer.
    fn sum_delays(peer_count: u32, turn_count: usize) -> Duration {
        let mut pacer = MessagePacer::default();
        (0..turn_count).fold(Duration::ZERO, |now, _| {
            (0..peer_count).for_each(|peer| pacer.record_message(now, ShardId(peer)));
            now + pacer.get_delay(now)
        })
    }

    #[test]
    fn only_many_turns_with_many_peers_are_delayed() {
        assert_eq!(sum_delays(7, 500), Duration::ZERO);
        assert_eq!(sum_delays(95, 4), Duration::ZERO);
        assert_eq!(sum_delays(95, 100).as_secs(), 4);
    }
}

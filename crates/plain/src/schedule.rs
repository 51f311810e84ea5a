//! Fair, periodic message schedules.

use metaroute_network::ArcId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The number of time slots in a round.
pub(crate) const SLOT_COUNT: usize = 8;

/// Assigns each arc the slot in which it delivers its sender's newest update, once in every round.
///
/// That is BGP's rate limit for each session. No update waits for more than one round, so the schedule is fair. All
/// rounds are alike, so a state that recurs at the end of a round recurs forever.
pub(crate) struct Schedule {
    slots: Vec<u8>,
}

impl Schedule {
    /// With `seed = 0` all arcs deliver simultaneously.
    pub(crate) fn new(arc_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let slot_count = if seed == 0 { 1 } else { SLOT_COUNT as u8 };
        Self { slots: (0..arc_count).map(|_| rng.random_range(0..slot_count)).collect() }
    }

    pub(crate) fn get_slot(&self, arc: ArcId) -> usize {
        self.slots[arc.index()].into()
    }
}

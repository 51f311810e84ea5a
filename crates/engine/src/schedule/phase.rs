//! The phases of a convergence, each of which runs until it is quiescent. In the last one every router does everything, so
//! any of the others may be skipped.

pub(crate) type Phase = u8;

/// Routes pass from their origins through the levels to the inner groups, in few lanes at each router.
pub(crate) const ASCENT_PHASE: Phase = 0;
/// They reach the transit group, which changes many times before it settles. An inner group has one sweep toward its center:
/// most routes that it would spread further are replaced in the next phase.
pub(crate) const TRANSIT_PHASE: Phase = 1;
/// The inner groups settle.
const INNER_PHASE: Phase = 2;
/// They offer their routes to the levels.
const DESCENT_PHASE: Phase = 3;
/// The levels settle.
pub(crate) const LAST_PHASE: Phase = 4;

/// The first phase in which the routers of a group do each of these.
#[derive(Clone, Copy)]
pub(crate) struct GroupPhases {
    /// Take a turn, apart from those on the way to the transit group.
    turn: Phase,
    /// Replace a route that has been withdrawn.
    pub(crate) reselection: Phase,
    /// Advertise over their deferred edges.
    pub(crate) deferred: Phase,
}

impl GroupPhases {
    pub(super) const TRANSIT: Self = Self { turn: TRANSIT_PHASE, reselection: TRANSIT_PHASE, deferred: INNER_PHASE };
    pub(super) const INNER: Self = Self { turn: INNER_PHASE, reselection: INNER_PHASE, deferred: DESCENT_PHASE };
    pub(super) const LEVEL: Self = Self { turn: LAST_PHASE, reselection: LAST_PHASE, deferred: LAST_PHASE };

    /// `is_ascending` says that the transit group has not had its turn yet.
    #[inline(always)]
    pub(crate) fn takes_turns_in(self, phase: Phase, is_ascending: bool) -> bool {
        match phase {
            ASCENT_PHASE => self.turn == LAST_PHASE,
            TRANSIT_PHASE if is_ascending => self.turn <= INNER_PHASE,
            _ => phase >= self.turn,
        }
    }
}

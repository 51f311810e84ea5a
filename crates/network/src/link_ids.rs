//! The ids of links and of their directions.

use crate::define_id;

define_id! {
    /// The index of a row of `links.csv`.
    LinkId
}

define_id! {
    /// One direction of a link. The two arcs of link `n` are `2n` and `2n + 1`.
    ArcId
}

impl LinkId {
    /// The arc over which the row's `router` learns from its `neighbor`.
    #[inline(always)]
    pub const fn forward_arc(self) -> ArcId {
        ArcId(2 * self.0)
    }

    /// The forward arc and its reverse.
    #[inline(always)]
    pub const fn arcs(self) -> [ArcId; 2] {
        [self.forward_arc(), self.forward_arc().reverse()]
    }
}

impl ArcId {
    /// The other direction of the same link.
    #[inline(always)]
    pub const fn reverse(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// The link of which this is a direction.
    #[inline(always)]
    pub const fn link(self) -> LinkId {
        LinkId(self.0 / 2)
    }
}

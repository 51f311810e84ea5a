//! Finds a change that removes the values from which leaks are found.

use metaroute_network::{ArcId, Network};

/// Returns whether `base` has a `relation` on some link, and `changed` lacks it on more links than `base` does.
pub(crate) fn removes_relations(base: &Network, changed: &Network) -> bool {
    let count_missing = |network: &Network| {
        (0..network.arc_count() as ArcId).filter(|&arc| network.get_link_attribute(arc, "relation").is_none()).count()
    };
    !base.shares_state_with(changed) && count_missing(base) < count_missing(changed).min(base.arc_count())
}

//! Finds the originations that have appeared, disappeared or changed their weight.

use super::lists::ListDifference;
use crate::model::{BoundPolicy, Change};
use itertools::{EitherOrBoth, Itertools};
use metaroute_network::{DestinationId, Network, Origination, RouterId};
use metaroute_policy::{Signatures, poll_cancellation};
use smallvec::SmallVec;
use std::sync::Arc;

/// Returns the routers of such originations for each of `destinations`, whose `signatures` cover the lists of the guard.
pub(super) fn compare_originations(
    change: &Change,
    destinations: &[DestinationId],
    signatures: &Signatures,
    lists: &ListDifference,
) -> Vec<SmallVec<[RouterId; 2]>> {
    let (old, new, guard) = (&change.old.bound, change.new, &change.programs.originations);
    let (mut origins, mut candidates) = (vec![SmallVec::new(); destinations.len()], Vec::new());
    let has_same_values = new.has_same_origin_values(old);
    let has_same_weights = has_same_values && guard.is_false() && lists.is_empty();
    if has_same_weights && new.network.shares_originations_with(&old.network) {
        return origins;
    }
    let skips_equal_sets = has_same_weights && new.network.shares_links_with(&old.network);
    for (class, &destination) in destinations.iter().enumerate() {
        poll_cancellation();
        if skips_equal_sets && new.network.has_same_origin_set(&old.network, destination) {
            continue;
        }
        let old_destination = change.translation.find_old_destination(destination);
        let old_entries = old_destination.into_iter().flat_map(|id| list_live_originations(&old.network, id));
        let old_entries =
            old_entries.filter_map(|entry| Some((change.translation.find_new_router(entry.router)?, entry)));
        let entries = list_live_originations(&new.network, destination);
        for pair in old_entries.merge_join_by(entries, |(router, _), entry| router.cmp(&entry.router)) {
            match pair {
                EitherOrBoth::Left((router, _)) | EitherOrBoth::Right(Origination { router, .. }) => {
                    origins[class].push(router)
                }
                EitherOrBoth::Both((_, old_entry), entry) => {
                    let (read_old, read) = (old.read_origination(old_entry), new.read_origination(entry));
                    let has_same_inputs = (has_same_values && old_entry == entry)
                        || guard.has_same_inputs((&old.translator, &read_old), (&new.translator, &read));
                    if !has_same_inputs
                        || lists.has_changed_facts(class)
                        || guard.holds(&new.translator, &read, signatures.get_signature(class))
                    {
                        candidates.push((class, [(old, old_entry), (new, entry)]));
                    }
                }
            }
        }
    }
    if candidates.is_empty() {
        return origins;
    }
    let prefixes = candidates.iter().map(|&(class, _)| new.network.get_prefix(destinations[class])).collect_vec();
    let find_signatures = |policy: &BoundPolicy| Signatures::new(policy.translator.list_origination_lists(), &prefixes);
    let new_signatures = find_signatures(new);
    let old_signatures = (!Arc::ptr_eq(&old.policy, &new.policy)).then(|| find_signatures(old));
    let signatures = [old_signatures.as_ref().unwrap_or(&new_signatures), &new_signatures];
    for (index, (class, sides)) in candidates.into_iter().enumerate() {
        poll_cancellation();
        let [old, new] =
            [0, 1].map(|side| sides[side].0.originate(sides[side].1, signatures[side].get_signature(index)));
        origins[class].extend((old != new).then_some(sides[1].1.router));
    }
    origins
}

fn list_live_originations(network: &Network, destination: DestinationId) -> impl Iterator<Item = Origination> {
    network.get_originations(destination).iter().copied().filter(|entry| network.is_router_live(entry.router))
}

//! The prefix lists of a policy. Rules refer to a list by its slot, or else by the hash of its node.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::{HashMap, quality::FixedState};

use super::{Encoded, EncodedNode, join_bytes, load_decoded};
use crate::weak_cache::get_or_build;
use crate::{ListKey, PrefixList};

/// The number of lists in a group, on average and at most.
const AVERAGE_GROUP_LENGTH: u64 = 64;
const MAX_GROUP_LENGTH: usize = 512;

/// Consecutive lists, each with the hash of its node.
pub(super) type ListGroup = Vec<(u128, Arc<PrefixList>)>;

/// Also returns the hash of the node of each list that has no slot.
pub(super) fn encode_lists<N: EncodedNode>(lists: &[PrefixList]) -> (Encoded<N>, HashMap<ListKey, u128>) {
    let ends_group =
        |list: &PrefixList| FixedState::default().hash_one(list.get_stable_bits()).is_multiple_of(AVERAGE_GROUP_LENGTH);
    let encode_list =
        |list: &PrefixList| get_or_build(&("list", list, list.slot()), || Encoded::from_bytes(list.encode_entries()));
    let encode_group = |group: &[PrefixList]| {
        let keys: Vec<_> = group.iter().map(|list| [list.key(), list.fact_key()]).collect();
        get_or_build(&("lists", keys.as_flattened()), || {
            Encoded::<N>::from_parts(group.iter().map(encode_list).collect())
        })
    };
    let groups = lists.split_inclusive(ends_group).flat_map(|group| group.chunks(MAX_GROUP_LENGTH));
    let encoded = Encoded::from_parts(groups.map(encode_group).collect());
    let nodes = encoded.node.children().iter().flat_map(N::children);
    let hashes = lists.iter().zip(nodes).filter(|(list, _)| list.slot().is_none());
    let hashes = hashes.map(|(list, node)| (list.key(), node.get_hash())).collect();
    (encoded, hashes)
}

pub(super) fn decode_lists<N: EncodedNode>(node: &N) -> Option<Vec<Arc<ListGroup>>> {
    let decode_list =
        |node: &N| Some((node.get_hash(), load_decoded(node, (), || PrefixList::decode_entries(&join_bytes(node)))?));
    let decode_group = |group: &N| load_decoded(group, (), || group.children().iter().map(decode_list).collect());
    node.children().iter().map(decode_group).collect()
}

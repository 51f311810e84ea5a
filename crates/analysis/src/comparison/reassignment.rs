//! The packets that only a default route covered, that carry no traffic, and that a change sends to another owner.
//!
//! They are a diversion only if their prefixes fill a block, which only the merged output of all slices can tell.

use crate::RouteCount;
use crate::gate::{FindingCounter, qualify_state};
use crate::route_counter::RouteCounter;
use crate::route_counter::format_pairs;
use ipnet::IpNet;
use metaroute_selector::PrefixTree;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const IPV4_BLOCK_LENGTH: u8 = 8;
const IPV6_BLOCK_LENGTH: u8 = 16;

/// Returns the block that contains `prefix`, or `prefix` if it is shorter than a block.
fn find_block(prefix: IpNet) -> IpNet {
    let length = if prefix.addr().is_ipv4() { IPV4_BLOCK_LENGTH } else { IPV6_BLOCK_LENGTH };
    IpNet::new_assert(prefix.addr(), prefix.prefix_len().min(length)).trunc()
}

/// By block: the prefixes, and their (prefix, router) pairs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Reassignments(BTreeMap<IpNet, (Vec<IpNet>, FindingCounter)>);

impl Reassignments {
    /// Calls `count_pairs` with those of `prefixes` in each block. `prefixes` must be in ascending order.
    pub(super) fn add_prefixes(
        &mut self,
        prefixes: &[IpNet],
        mut count_pairs: impl FnMut(&[IpNet], &mut FindingCounter),
    ) {
        for prefixes in prefixes.chunk_by(|&left, &right| find_block(left) == find_block(right)) {
            let (block_prefixes, counter) = self.0.entry(find_block(prefixes[0])).or_default();
            block_prefixes.extend(prefixes);
            count_pairs(prefixes, counter);
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (block, (prefixes, counter)) in other.0 {
            let entry = self.0.entry(block).or_default();
            entry.0.extend(prefixes);
            entry.1.merge(counter);
        }
    }

    /// Adds the pairs of the full blocks to `diverted`, and returns the others.
    pub(super) fn finish(self, diverted: &mut FindingCounter) -> Reassignment {
        let mut others = RouteCounter::default();
        for (block, (prefixes, counter)) in self.0 {
            match fills_block(block, prefixes) {
                true => diverted.merge(counter),
                false => others.merge(counter.into_total()),
            }
        }
        Reassignment { pairs: others.finish() }
    }
}

/// Returns whether `prefixes`, which are distinct, contain every address of `block`.
fn fills_block(block: IpNet, mut prefixes: Vec<IpNet>) -> bool {
    prefixes.contains(&block) || {
        prefixes.insert(0, block);
        !PrefixTree::new(&prefixes).has_packets[0]
    }
}

/// The pairs that are no finding.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Reassignment {
    pub(crate) pairs: RouteCount,
}

impl Reassignment {
    pub(crate) fn format_warning(self, phase: Option<u32>) -> Option<String> {
        let (pairs, example) = (format_pairs(self.pairs.count), self.pairs.example?);
        Some(format!(
            "the change moves packets from a default route to another owner{}: {pairs}, such as {} along {}",
            qualify_state(phase),
            example.prefix,
            example.path.join(" ")
        ))
    }
}

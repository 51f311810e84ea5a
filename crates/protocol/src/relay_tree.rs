//! The tree along which workers relay blobs, so that the leader sends each once.

use serde::{Deserialize, Serialize};

use crate::WorkerId;

/// Chunks pass through all levels at once, so a transfer takes as long as sending this many copies.
const CHILD_COUNT: usize = 2;
/// A worker asks the leader only after this many relays have failed.
const RELAY_COUNT: usize = 2;

/// A worker that serves a blob, and fetches it first if necessary.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Relay {
    pub id: WorkerId,
    pub address: String,
}

/// Lists the nearest ancestors of `worker` in the tree of `workers`, which are in ascending order. An ancestor has a
/// lower identifier, so requests form no cycle even while workers have different trees.
pub fn list_relays(workers: &[WorkerId], worker: WorkerId, get_address: impl Fn(WorkerId) -> String) -> Vec<Relay> {
    let get_parent = |index: &usize| Some(index.checked_sub(1)? / CHILD_COUNT);
    let ancestors = std::iter::successors(get_parent(&workers.partition_point(|&id| id < worker)), get_parent);
    ancestors
        .take(RELAY_COUNT)
        .map(|index| Relay { id: workers[index], address: get_address(workers[index]) })
        .collect()
}

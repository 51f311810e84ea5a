//! When a restore may take effect.
//!
//! `cluster restore` changes the disks of one machine, which may start at any later time, or return as an old copy. A
//! restore that all controllers have is unconditional. Any other discards only writes that its command has seen.

use super::lineage::Lineage;
use metaroute_protocol::{HistoryId, LogPosition};
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt};

/// Identifies the restored content, so that equal restores on several machines recognize each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreSource {
    /// The last entry of the file.
    pub(crate) position: LogPosition,
    /// The entries of the file that were skipped as not committed.
    pub(crate) skipped_count: usize,
}

/// A restore that has not taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingRestore {
    pub(crate) history_id: HistoryId,
    /// `None` if a release up to database format 9 ran the command.
    pub(crate) source: Option<RestoreSource>,
    /// While there is one, the other controllers treat this one as down, and continue their history.
    pub(crate) obstacle: Option<Obstacle>,
}

/// What a restore would replace on another node.
#[derive(Clone, Copy, Debug)]
pub(crate) enum NodeContent {
    Restore(Option<RestoreSource>),
    /// A controller's last write of a client, committed or not, or a worker's manifest. It is zero for an empty disk.
    Write(LogPosition),
}

/// Why a restore that some controller lacks does not take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obstacle {
    OtherRestore(NodeId),
    UnknownWrite(NodeId),
    MissingWorkers,
}

/// Whether a restore of `source` discards the content of any worker. `controllers` are all the others.
pub(crate) fn is_unanimous(source: Option<RestoreSource>, controllers: &[(NodeId, NodeContent)]) -> bool {
    source.is_some()
        && controllers.iter().all(|(_, content)| matches!(content, NodeContent::Restore(s) if *s == source))
}

/// Returns the first of `nodes` whose content a restore of `source` must not replace. `lineages` have every entry of the
/// restored file and of the databases that the command replaced.
pub(crate) fn find_obstacle(
    source: Option<RestoreSource>,
    lineages: &BTreeSet<Lineage>,
    nodes: impl IntoIterator<Item = (NodeId, NodeContent)>,
) -> Option<Obstacle> {
    nodes.into_iter().find_map(|(id, content)| match content {
        NodeContent::Restore(other) => (other != source).then_some(Obstacle::OtherRestore(id)),
        NodeContent::Write(position) => {
            let is_known =
                position == LogPosition::default() || lineages.iter().any(|lineage| lineage.has_entry(position));
            (!is_known).then_some(Obstacle::UnknownWrite(id))
        }
    })
}

impl PendingRestore {
    /// Tells the operator what the restore on `controller` waits for.
    pub(crate) fn describe(&self, controller: NodeId) -> String {
        match self.obstacle {
            None => format!("{controller} has a restored backup, and waits until all controllers run"),
            Some(obstacle) => format!(
                "{controller} has a restored backup, but {obstacle}: to discard every write since the backup, stop all \
                 controllers and run `cluster restore` with the same file on each; to abandon the restore, start \
                 {controller} with an empty data directory"
            ),
        }
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OtherRestore(id) => write!(formatter, "{id} has another"),
            Self::UnknownWrite(id) => write!(formatter, "{id} has a write that the replaced database lacked"),
            Self::MissingWorkers => write!(formatter, "most workers do not answer, and they may have later writes"),
        }
    }
}

//! Whether an entry was committed, judged from the databases of stopped controllers.
//!
//! Any of them may be an old copy, so a missing entry proves nothing. Only a committed entry of a later term can show that
//! another was discarded.

use super::lineage::Lineage;
use itertools::Itertools;
use metaroute_protocol::{ControllerId, LogPosition};

/// What one database shows about the log.
pub struct CommitEvidence {
    /// Has every entry of the snapshot and of the log.
    pub(crate) lineage: Lineage,
    /// The newest entry that this database alone proves committed.
    pub(crate) committed: LogPosition,
    /// The database's controller and last entry, if it stored that entry before it saw a later term.
    pub(crate) acknowledgment: Option<(ControllerId, LogPosition)>,
}

/// Returns whether the entry at `position` was committed, or `None` if `databases` show neither outcome.
pub fn decide_commit(position: LogPosition, databases: &[CommitEvidence]) -> Option<bool> {
    // Two controllers are a quorum.
    let pairs = databases.iter().filter_map(|database| database.acknowledgment).tuple_combinations();
    let replicated = pairs
        .filter(|((id, last), (other_id, other_last))| id != other_id && last.term == other_last.term)
        .map(|((_, last), (_, other_last))| last.min(other_last));
    let is_in_history_of = |committed: LogPosition| {
        if committed.term == position.term {
            return Some(true);
        }
        let lineages = databases.iter().map(|database| &database.lineage);
        lineages
            .filter(|lineage| lineage.has_entry(committed) == Some(true))
            .find_map(|lineage| lineage.has_entry(position))
    };
    let committed_positions = databases.iter().map(|database| database.committed).chain(replicated);
    committed_positions.filter(|&committed| committed >= position).filter_map(is_in_history_of).max()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The controller, if it has seen no later term, and the last `(term, index)` of each term of its log.
    type Log<'a> = (Option<ControllerId>, &'a [(u64, u64)]);

    fn create_evidence(&(id, entries): &Log) -> CommitEvidence {
        let (mut lineage, positions) =
            (Lineage::default(), entries.iter().map(|&(term, index)| LogPosition { term, index }));
        positions.clone().for_each(|position| lineage.add_entry(position));
        CommitEvidence { lineage, committed: LogPosition::default(), acknowledgment: id.zip(positions.max()) }
    }

    #[test]
    fn only_a_quorum_decides_an_entry() {
        let cases: [(&[Log], Option<bool>); 8] = [
            (&[(Some(ControllerId(1)), &[(2, 5)])], None),
            (&[(Some(ControllerId(1)), &[(2, 5)]), (Some(ControllerId(1)), &[(2, 5)])], None),
            (&[(Some(ControllerId(1)), &[(2, 5)]), (None, &[(2, 5)])], None),
            (
                &[
                    (Some(ControllerId(1)), &[(2, 5)]),
                    (Some(ControllerId(2)), &[(2, 4)]),
                    (Some(ControllerId(3)), &[(2, 4)]),
                ],
                None,
            ),
            (&[(Some(ControllerId(1)), &[(2, 5)]), (Some(ControllerId(2)), &[(2, 6)])], Some(true)),
            (&[(Some(ControllerId(2)), &[(2, 5), (3, 6)]), (Some(ControllerId(3)), &[(2, 5), (3, 6)])], Some(true)),
            (
                &[
                    (Some(ControllerId(1)), &[(2, 5)]),
                    (Some(ControllerId(2)), &[(2, 4), (3, 5)]),
                    (Some(ControllerId(3)), &[(2, 4), (3, 6)]),
                ],
                Some(false),
            ),
            // These two have a restored history, which knows no earlier term.
            (
                &[
                    (Some(ControllerId(1)), &[(2, 5)]),
                    (Some(ControllerId(2)), &[(9, 9)]),
                    (Some(ControllerId(3)), &[(9, 9)]),
                ],
                None,
            ),
        ];
        for (logs, expected) in cases {
            let databases = Vec::from_iter(logs.iter().map(create_evidence));
            assert_eq!(decide_commit(LogPosition { term: 2, index: 5 }, &databases), expected, "{logs:?}");
        }
    }
}

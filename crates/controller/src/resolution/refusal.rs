//! Why an edit cannot be applied to the newest version.

use std::fmt;

use itertools::Itertools;
use metaroute_merge::{Conflict, SemanticConflict};

use super::PartKind;
use crate::history::VersionSummary;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Refusal {
    /// The files have no base, and would replace `versions`, the newest of those that other authors have deployed since.
    NoBase {
        part: PartKind,
        newest: u64,
        versions: Vec<VersionSummary>,
        has_earlier_versions: bool,
    },
    /// A rollout from later files of the same directory has created `version`.
    Superseded {
        version: u64,
    },
    /// The request forbids a merge, and the files lack a change of `expected_version`.
    UnexpectedBase {
        part: PartKind,
        base_version: u64,
        expected_version: u64,
    },
    Conflicts {
        base_version: u64,
        newest: u64,
        conflicts: Vec<BlamedConflict>,
    },
    InvalidMerge {
        part: PartKind,
        target: VersionSummary,
        errors: String,
    },
    /// The base does not compile, so the merge cannot be checked.
    InvalidBase {
        base_version: u64,
        errors: String,
    },
    /// The files equal a base that is not the newest version.
    NoEdit {
        base_version: u64,
        newest: u64,
        needs_network_flag: bool,
    },
    /// The target of a rollback equals its base.
    EmptyRollback {
        target_version: u64,
        base_version: u64,
        newest: u64,
        has_inventory: bool,
    },
    /// The overrides are authorized only for the exact content of `version`.
    InexactRollback {
        part: PartKind,
        version: u64,
    },
    /// The emergency rollback has `problem` with `version`.
    UnapprovedEmergency {
        problem: &'static str,
        version: VersionSummary,
    },
    UnusedEdit {
        file: String,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct BlamedConflict {
    /// The version that made the deployed edit, if the history shows it.
    pub(crate) version: Option<VersionSummary>,
    pub(crate) kind: ConflictKind,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum ConflictKind {
    Textual(Conflict),
    Semantic(Box<SemanticConflict>),
}

impl fmt::Display for ConflictKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Textual(conflict) => conflict.fmt(formatter),
            Self::Semantic(conflict) => conflict.fmt(formatter),
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoBase { part, newest, versions, has_earlier_versions } => write!(
                formatter,
                "the {part} has no base version, and a rollout would replace what other authors have deployed:\n  {}{}\n\
                 To keep their changes, edit the files of `pull --out DIR`, or pass `--base-version N` with the version that \
                 you edited. To replace them, pass `--expect-version {newest}`.",
                versions.iter().format("\n  "),
                if *has_earlier_versions { "\n  and earlier versions" } else { "" },
            ),
            Self::Superseded { version } => write!(
                formatter,
                "a later rollout from the same directory was committed first, as version {version}, and replaces this one"
            ),
            Self::UnexpectedBase { part, base_version, expected_version } => write!(
                formatter,
                "the {part} is an edit of version {base_version}, not of the expected version {expected_version}. Run \
                 `pull --out DIR` first, or omit `--expect-version` to merge the edit."
            ),
            Self::Conflicts { base_version, newest, conflicts } => {
                writeln!(formatter, "the edit of version {base_version} cannot be merged.")?;
                for group in conflicts.chunk_by(|left, right| left.version == right.version) {
                    let source = group[0].version.as_ref().map_or("a later version".to_owned(), ToString::to_string);
                    writeln!(
                        formatter,
                        "It conflicts with {source}:\n{}",
                        group.iter().map(|conflict| &conflict.kind).format("\n")
                    )?;
                }
                write!(formatter, "Run `pull --out DIR` and repeat the edit on version {newest}.")
            }
            Self::InvalidMerge { part, target, errors } => {
                let problem = if *part == PartKind::Policy { "does not compile" } else { "is invalid" };
                write!(
                    formatter,
                    "merged into {target}, the {part} {problem}; `pull` writes the merged files\n{errors}"
                )
            }
            Self::InvalidBase { base_version, errors } => write!(
                formatter,
                "the files that were submitted for version {base_version} do not compile, so the merge cannot be checked; run \
                 `pull --out DIR` first\n{errors}"
            ),
            Self::NoEdit { base_version, newest, needs_network_flag } => write!(
                formatter,
                "the files have no edit since their base, version {base_version}, so a rollout would keep version {newest} as it \
                 is. To deploy them in its place, pass `--base-version {newest}{}`, or use `rollback`.",
                if *needs_network_flag { " --network DIR/network" } else { "" }
            ),
            Self::EmptyRollback { target_version, base_version, newest, has_inventory } => {
                let (parts, advice) = match has_inventory {
                    true => ("policy and inventory", ""),
                    false => ("policy", " To undo a change of the inventory, pass `--inventory`."),
                };
                write!(
                    formatter,
                    "versions {target_version} and {base_version} have the same {parts}, so the rollback would keep version \
                     {newest} as it is.{advice}"
                )
            }
            Self::InexactRollback { part, version } => write!(
                formatter,
                "`--allow assertion` needs `admin`, because the resulting {part} is not that of version {version}. \
                 `rollback {version} --inventory`, with no `--base-version`, restores that version exactly."
            ),
            Self::UnapprovedEmergency { problem, version } => write!(
                formatter,
                "this emergency rollback {problem} {version}. Repeat the command with `--dry-run` instead of `--emergency`, \
                 have a colleague run `request approve ID`, then run `rollout --verdict ID`"
            ),
            Self::UnusedEdit { file } => {
                write!(formatter, "the policy no longer uses {file}, so the edit of that file would have no effect")
            }
        }
    }
}

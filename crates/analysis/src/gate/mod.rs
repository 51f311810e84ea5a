//! The gate: it refuses what a change makes worse.

mod exemptions;
mod extent;
mod findings;
mod inventory;
mod truncation;
mod unknown_names;
mod unmatched_rules;

pub(crate) use exemptions::{Exemptions, PairSet, SenderExemptions};
pub(crate) use extent::Extent;
pub(crate) use findings::{FindingCounter, StateFinding, Subject, merge_findings};
pub(crate) use inventory::{count_rejected_originations, judge_inventory, list_unused_originations};
pub(crate) use metaroute_report::{Allowance, FindingKind, Overrides, format_count, qualify_state, summarize_names};
pub(crate) use truncation::find_truncation;
pub(crate) use unknown_names::list_new_unknown_names;
pub(crate) use unmatched_rules::describe_unmatched_rules;

//! Which parts of a change are which parts of its base. Every check of the gate and of a sweep uses these answers.
//!
//! Routers correspond by name.

mod links;
mod prefixes;

pub(crate) use links::{describe_ambiguous_links, has_same_links, match_arc};
pub(crate) use prefixes::PrefixCorrespondence;

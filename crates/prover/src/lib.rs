//! Derives a policy's algebraic properties, and explains why a policy is rejected.
//!
//! A property of a sub-expression holds if it follows from the operations that it uses, whichever of its rules run.
//! Otherwise it is a satisfiability question: is there a weight and a link that violate it? A violation counts only
//! after it has been replayed on the reference evaluator.
//!
//! Every function stops within milliseconds of a [`metaroute_policy::Cancellation`] of its thread.
//!
//! ```
//! use metaroute_policy::{Sources, compile};
//!
//! let text = "policy hops = distance(max = 15, overflow = saturate) { originate 0  extend add 1 }";
//! let report = metaroute_prover::check(&compile(&Sources::from_text("hops.mr", text))?);
//! assert!(!report.accepted);
//! assert_eq!(report.culprit.unwrap().text, "add 1");
//! assert_eq!(report.witness.unwrap().before, "hops=15");
//! # Ok::<(), metaroute_policy::Diagnostics>(())
//! ```

mod abstraction;
mod budget;
mod circuit;
mod claims;
mod compatibility;
mod composition;
mod decision;
mod encode;
mod exploration;
mod hierarchy;
mod invariant;
mod multipath;
mod prefix_classes;
mod proof;
mod rejection;
mod relaxation;
mod render;
mod repair;
mod report;
mod rules_hash;
mod sampling;
mod search;
mod summary;
mod violation;

pub use claims::{ClaimProof, ClaimProver};
pub use compatibility::{compute_compatibility_key, find_incompatibility};
pub use invariant::Invariant;
pub use metaroute_policy::{Cancellation, Cancelled};
pub use proof::{Finding, Proof, is_accepted, prove};
pub use rejection::Rejection;
pub use report::{CheckReport, Derivation, Properties, Repair, Verdict, Witness, WitnessStep, check, check_root};
pub use violation::Violation;

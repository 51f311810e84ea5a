//! Tests of the prover through its public API.

mod compatibility;
mod enumeration;
mod invariants;
mod large_policies;
mod multipath;
mod random;
mod repairs;
mod unrelated_rules;
mod verdicts;

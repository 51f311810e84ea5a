//! Tests of the prover through its public API.

mod enumeration;
mod large_policies;
mod random;
mod repairs;
mod verdicts;

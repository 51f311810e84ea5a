//! Ordinary path-vector routing with explicit paths and messages, on the reference evaluator.
//!
//! Unlike the engine, it assumes nothing about the policy. A [`Simulation`] either converges, or proves by a repeated
//! state that it never will under its schedule and reports a [`DisputeWheel`].

mod audit;
mod counterexample;
mod protocol;
mod route;
mod rules;
mod schedule;
mod simulation;
mod versions;
mod wheel;

pub use counterexample::{
    Counterexample, Finding, MixedCounterexample, WitnessValues, find_counterexample, find_mixed_counterexample,
};
pub use simulation::{Options, Simulation};
pub use wheel::{DisputeWheel, RimRoute, RimRouter};

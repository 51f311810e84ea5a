//! Tests of the leader and the workers together.

mod churn;
mod mixed_versions;
mod random_faults;
mod reads;
mod scheduling;
mod verdicts;

//! Tests of the leader and the workers together.

mod batches;
mod churn;
mod inventories;
mod long_jobs;
mod mixed_versions;
mod partitions;
mod random_faults;
mod reads;
mod rechecks;
mod replacements;
mod restores;
mod scheduling;
mod transfers;
mod verdicts;

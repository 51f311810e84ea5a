//! Real clusters, driven through the binary.

mod admin_requests;
mod ambiguous_files;
mod analysis;
mod backups;
mod bgp;
mod checkouts;
mod churn;
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod deadlines;
mod demo;
mod disaster_recovery;
mod disk_faults;
mod fixture;
mod gate;
mod lifecycle;
mod membership;
mod merges;
mod multipath;
mod operations;
mod outages;
mod outcomes;
mod overload;
mod replaced_machines;
mod requests;
mod retries;
mod rollouts;
mod snapshots;
mod standbys;
mod submissions;
mod teamwork;
mod tokens;
mod traffic;
mod verdicts;
mod workflow;

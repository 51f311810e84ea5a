//! Drives the production state machines and the real engine on a virtual clock, through seeded faults.

#![cfg(test)]

mod admin_writes;
mod cluster;
mod cluster_tests;
mod controllers;
mod edits;
mod fixtures;
mod promises;
mod read_checks;
mod route_checks;
mod uplink;
mod worker_tests;

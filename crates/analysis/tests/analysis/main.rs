//! Compares each kind of job with a brute-force computation over the rows of whole simulations.

mod assertions;
mod canary;
mod diff;
mod dry_run;
mod explain;
mod history;
mod overlay;
mod packets;
mod support;
mod sweep;
mod sweep_comparison;

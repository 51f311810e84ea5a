//! Compares each kind of job with a brute-force computation over the rows of whole simulations.

mod assertions;
mod diff;
mod dry_run;
mod explain;
mod packets;
mod support;
mod sweep;

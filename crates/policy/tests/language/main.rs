//! Tests of the compiler and the reference evaluator through their public API.

mod allow_lists;
mod collections;
mod diagnostics;
mod edit_cost;
mod examples;
mod fuzz;
mod limits;
mod loading;
mod narrowing;
mod prefix_lists;
mod registries;
mod reuse;
mod semantics;
mod support;

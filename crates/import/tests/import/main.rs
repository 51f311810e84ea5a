//! Tests of the public interface.

mod formats;
mod graphs;
mod inventories;
mod mrt;
mod support;
mod text_tables;
mod traffic;

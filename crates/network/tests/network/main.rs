//! Tests of the public interface.

mod demands;
mod events;
mod loading;
mod near_misses;
mod spreadsheets;
mod support;

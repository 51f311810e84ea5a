//! Tests of the public interface.

mod events;
mod loading;
mod spreadsheets;
mod support;

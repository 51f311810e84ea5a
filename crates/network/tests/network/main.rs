//! Tests of the public interface.

mod demands;
mod events;
mod loading;
mod spreadsheets;
mod support;

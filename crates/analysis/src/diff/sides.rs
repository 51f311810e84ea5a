//! The order of the two sides of a comparison.

/// The index of the base in each array of two sides.
pub(crate) const OLD: usize = 0;
/// The index of the changed state.
pub(crate) const NEW: usize = 1;

//! How long one computation may delay the start of the next.

use std::time::Duration;

const FIRST_TIME_SLICE: Duration = Duration::from_millis(250);

/// Returns the time after which a computation is *long*, so that the next starts beside it. It doubles with
/// `long_count`, the number of long ones that are running, so their number and memory grow only logarithmically.
pub fn get_time_slice(long_count: usize) -> Duration {
    FIRST_TIME_SLICE * 2u32.saturating_pow(long_count as u32)
}

//! The bandwidth that the messages of one node share.

use std::collections::BTreeMap;
use std::time::Duration;

use metaroute_protocol::Lane;

#[derive(Clone, Default)]
pub(crate) struct Uplink {
    /// `None` is unlimited.
    pub(crate) bytes_per_second: Option<f64>,
    pub(crate) sent_byte_count: u64,
    /// When the last control message has been sent.
    control_end_time: Duration,
    /// When the last bulk message to each receiver has been sent.
    bulk_end_times: BTreeMap<u32, Duration>,
}

impl Uplink {
    /// Returns when a message of `length` bytes has been sent. Control messages go first, one at a time. The
    /// connections that have bulk messages queued get equal shares of the rest, as under TCP.
    pub(crate) fn transmit_message(&mut self, now: Duration, receiver: u32, lane: Lane, length: usize) -> Duration {
        self.sent_byte_count += length as u64;
        self.bulk_end_times.retain(|_, end_time| *end_time > now);
        let duration = Duration::from_secs_f64(self.bytes_per_second.map_or(0.0, |rate| length as f64 / rate));
        if lane == Lane::Control {
            self.bulk_end_times.values_mut().for_each(|end_time| *end_time += duration);
            self.control_end_time = self.control_end_time.max(now) + duration;
            return self.control_end_time;
        }
        let start_time = self.bulk_end_times.remove(&receiver).unwrap_or(self.control_end_time.max(now));
        let end_time = start_time + duration * (1 + self.bulk_end_times.len() as u32);
        self.bulk_end_times.insert(receiver, end_time);
        end_time
    }
}

//! The cache is shared by the process, so this test has a binary of its own.

use metaroute_policy::memo::{Memoized, get_or_compute, is_cached};
use metaroute_policy::{Sources, compile};

struct ByteCount(usize);

impl Memoized for ByteCount {
    fn count_bytes(&self) -> usize {
        self.0
    }
}

#[test]
fn compilations_evict_only_large_unused_entries() {
    let entries = [("used", 1 << 16), ("unused", 1 << 16), ("small", 1), ("much larger than the policy", 1 << 24)];
    let use_entry = |(key, byte_count): (&str, usize)| drop(get_or_compute(&key, || ByteCount(byte_count)));
    entries.into_iter().for_each(use_entry);
    for max in 1..=5 {
        use_entry(entries[0]);
        let steps = "add 1, ".repeat(2000);
        let text = format!("policy hops = distance(max = {max}) {{ originate 0 extend do {{ {steps} }} }}");
        compile(&Sources::from_text("hops.mr", text)).unwrap();
    }
    assert_eq!(entries.map(|(key, _)| is_cached::<ByteCount>(&key)), [true, false, true, true]);
}

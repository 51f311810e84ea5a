//! The cache is shared by the process, so this test has a binary of its own.

use metaroute_policy::memo::{Memoized, get_or_compute, is_cached};
use metaroute_policy::{CompilationPin, Sources, compile};
use std::sync::Arc;

struct ByteCount(usize);

impl Memoized for ByteCount {
    fn count_bytes(&self) -> usize {
        self.0
    }
}

fn create_sources(max: u32) -> Sources {
    let steps = "add 1, ".repeat(2000);
    let text = format!("policy hops = distance(max = {max}) {{ originate 0 extend do {{ {steps} }} }}");
    Sources::from_text("hops.mr", text)
}

#[test]
fn compilations_evict_only_large_entries_that_are_neither_used_nor_pinned() {
    let entries = [("used", 1 << 16), ("unused", 1 << 16), ("small", 1), ("much larger than the policy", 1 << 24)];
    let use_entry = |(key, byte_count): (&str, usize)| drop(get_or_compute(&key, || ByteCount(byte_count)));
    entries.into_iter().for_each(use_entry);
    let _pin = CompilationPin::new(&create_sources(1));
    let compile_version = |max| compile(&create_sources(max)).unwrap().program;
    let programs = [1, 2, 3, 4, 5, 6].map(|max| {
        use_entry(entries[0]);
        compile_version(max)
    });
    assert_eq!(entries.map(|(key, _)| is_cached::<ByteCount>(&key)), [true, false, true, true]);
    assert!(Arc::ptr_eq(&compile_version(1), &programs[0]));
    assert!(!Arc::ptr_eq(&compile_version(2), &programs[1]));
}

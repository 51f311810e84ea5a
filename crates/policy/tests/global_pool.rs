//! A process has one global pool, so this test has a process of its own.

use metaroute_policy::{catch_panic, initialize_global_pool, is_panic_caught};

#[test]
fn panic_in_the_global_pool_fails_only_its_computation() {
    initialize_global_pool().unwrap();
    assert!(rayon::broadcast(|_| is_panic_caught()).into_iter().all(|is_caught| is_caught));
    let error = catch_panic(|| rayon::join(|| 1, || -> u8 { panic!("row 7") })).unwrap_err();
    assert!(error.to_string().contains("row 7"), "{error}");
    assert_eq!(rayon::join(|| 1, || 2), (1, 2));
}

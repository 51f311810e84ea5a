//! What a panic does to a node.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

thread_local! {
    static IS_OPENING_DATABASE: Cell<bool> = const { Cell::new(false) };
}

/// Makes a panic on any thread abort the process after `report_panic`, unless `is_caught` holds on that thread. A node with a
/// dead thread might keep sending heartbeats, whereas the cluster recovers from a crash.
pub fn abort_on_panic(report_panic: fn(&std::panic::PanicHookInfo), is_caught: fn() -> bool) {
    std::panic::set_hook(Box::new(move |panic| {
        if !IS_OPENING_DATABASE.get() {
            report_panic(panic);
            if !is_caught() {
                std::process::abort();
            }
        }
    }));
}

/// Turns a panic of `open_database` into an error. redb has assertions that fail on a truncated or damaged file.
pub fn catch_database_panic<T>(open_database: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let previous = IS_OPENING_DATABASE.replace(true);
    let result = catch_unwind(AssertUnwindSafe(open_database));
    IS_OPENING_DATABASE.set(previous);
    result.unwrap_or_else(|_| anyhow::bail!("the file is truncated or damaged"))
}

//! The worker node, which hosts routers and executes dry runs.

mod caches;
mod control;
mod process;
mod routing;
mod task;

pub use caches::Caches;
pub use control::*;
pub use process::run;
pub use routing::*;
pub use task::*;

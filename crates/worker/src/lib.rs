//! The worker node, which hosts routers and executes dry runs.

mod control;
mod process;
mod routing;
mod task;

pub use control::*;
pub use process::run;
pub use routing::*;
pub use task::*;

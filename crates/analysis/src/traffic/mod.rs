//! Link loads: demands follow the packets of their destinations.
//!
//! [`Flows`] sums the demands on the arcs that routers select, so a changed path corrects it. [`Loads`] then divides
//! those sums among parallel links, which depends on weights and so can change while no path does.

mod demand_index;
mod flows;
mod loads;

pub(crate) use demand_index::{DemandIndex, has_same_demands};
pub(crate) use flows::Flows;
pub use loads::write_loads_csv;
pub(crate) use loads::{LinkStates, Loads};

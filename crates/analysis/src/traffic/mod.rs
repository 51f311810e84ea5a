//! Link loads: demands follow the packets of their destinations.

mod demand_index;
mod flows;
mod loads;

pub(crate) use demand_index::{DemandIndex, Division, has_same_demands};
pub(crate) use flows::Flows;
pub use loads::write_loads_csv;
pub(crate) use loads::{LinkStates, Loads, UTILIZATION_TOLERANCE};

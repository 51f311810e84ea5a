//! Tests of the worker's state machines with the real engine, on a virtual clock and under a scripted leader.

mod jobs;
mod leader;
mod peers;
mod random_faults;
mod recovery;
mod retained_routes;
mod rollouts;

use self::leader::{Cluster, LEADER, place_routers};
use crate::cluster::{ControlModel, Disk, FAILURE_TIMEOUT};
use crate::fixtures::{create_network, load_policy};
use crate::route_checks::Intent;

//! Forwarding by longest match, and the outcome of each packet: where it ends, and whether that is its owner.
//!
//! A router that has no route to a destination forwards its packets by the longest covering route. The next hop has
//! that route too, so the match never gets shorter along a path. Hence packets cannot loop, only the first router
//! can lack a match, and from a router that has the destination's own route they follow that route's path. The only
//! exception is an overlay with sessions, whose paths end at [`dead_ends`].
//!
//! With `multipath` the paths of a router branch. Packets are delivered only if every branch delivers them, and a measure is
//! that of the worst branch.

mod branches;
mod classes;
mod dead_ends;
mod forest;
mod lanes;
mod owners;
mod packets;
mod view;
mod zones;

pub(crate) use branches::Branches;
pub(crate) use classes::{PacketClassId, PacketClasses};
pub(crate) use dead_ends::list_dead_end_differences;
pub(crate) use forest::PathForest;
pub(crate) use lanes::{ArcIndex, LaneMatch, LanePaths, LaneStep, RouterLanes};
pub(crate) use owners::{CLASS_COLUMN, CandidateScope, Origin, Owners, find_owner};
pub(crate) use view::{DeadEnd, Forwarding, Members, TableView};
pub(crate) use zones::Zones;

//! Looked-up routes and their explanations.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;
use utoipa::ToSchema;

/// Whether a router has a route to a prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RouteStatus {
    Routed,
    Prohibited,
}

/// One row of a routes CSV.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RouteRow {
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub router: String,
    pub status: RouteStatus,
    pub next_hop: String,
    /// Router names separated by spaces, from `router` to the origin.
    pub path: String,
    pub version: u64,
    /// The address that was looked up; empty for a lookup by prefix.
    pub address: String,
    /// For a lookup by address: longer matches that are prohibited, separated by spaces.
    pub prohibited_longer_matches: String,
    /// For a lookup by address: the routers that a packet to it visits, separated by spaces.
    #[serde(default)]
    pub forwarding_path: String,
    /// With `multipath`: the neighbors other than `next_hop` that get packets, separated by spaces.
    #[serde(default)]
    pub other_next_hops: String,
    /// Whether a `discard` or `aggregate` rule ends the packets at `router`.
    #[serde(default)]
    pub discards: bool,
}

/// Why a router selects its route to one destination.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub router: String,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub status: RouteStatus,
    /// The selected path, from `router` to the origin.
    pub path: Vec<String>,
    /// The address that was looked up. For a prefix: its first address that no longer destination contains, if any.
    #[schema(value_type = String)]
    pub forwarding_address: IpAddr,
    /// The routers that a packet to `forwarding_address` visits. It is `router` alone if that drops the packet. With
    /// `multipath`, it follows the selected routes, unless those deliver the packet and another branch does not.
    pub forwarding_path: Vec<String>,
    /// What happens to that packet at the last of those routers.
    pub forwarding_outcome: PacketOutcome,
    /// The `discard` or `aggregate` rule that ends the packet there, if one does.
    #[serde(default)]
    pub discarding_rule: Option<SourceLine>,
    /// Whether that packet is not delivered, but one on another branch of `multipath` is.
    #[serde(default)]
    pub has_delivering_branch: bool,
    /// The match at `router`, then each change of the match along `forwarding_path`; empty if the packet is dropped.
    pub forwarding_matches: Vec<ForwardingMatch>,
    /// For a lookup of anything but a destination: longer matches that are prohibited at `router`.
    #[schema(value_type = Vec<String>)]
    pub prohibited_longer_matches: Vec<IpNet>,
    /// For a lookup of a prefix that is no destination: the first destinations within it.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub inner_destinations: Vec<IpNet>,
    /// The number of all of those.
    #[serde(default)]
    pub inner_destination_count: usize,
    /// The routers that originate `prefix`.
    pub origins: Vec<String>,
    /// The routers that would originate `prefix`, but have crashed or have no worker.
    #[serde(default)]
    pub crashed_origins: Vec<String>,
    /// The router's origination and one entry for each link, best first.
    pub candidates: Vec<Candidate>,
    /// If the destination is prohibited: where routes were stopped, nearest to `router` first.
    pub stops: Vec<Candidate>,
    /// If only failures leave `router` without a route: a best path with every link and router up.
    #[serde(default)]
    pub path_without_failures: Vec<String>,
}

/// What happens to a packet. Assertions, the diff, traffic and sweeps all use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PacketOutcome {
    /// It ends at a router of its owner, or at a covering origination that hands it to its owner outside the network.
    Delivered,
    /// It ends at a `discard` rule, at an aggregate, or at any other covering origination.
    Discarded,
    /// It ends at a router that has no match, or at an origination of its own prefix that is not its owner's.
    Dropped,
    /// It returns to a router. Only an explanation tells this from `dropped`.
    Looping,
}

/// The longest destination that contains a packet's address and that `router` has a route to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ForwardingMatch {
    pub router: String,
    #[schema(value_type = String)]
    pub prefix: IpNet,
}

/// An origination, or a neighbor's route extended over one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Candidate {
    /// The router that selects.
    pub router: String,
    /// The neighbor that offers, or `router` for an origination.
    pub next_hop: String,
    pub outcome: CandidateOutcome,
    pub weight: Option<String>,
    /// From `router` to the origin; empty if the neighbor has no route.
    pub path: Vec<String>,
    /// The component on which the candidate lost.
    pub component: Option<String>,
    /// The rule or action that prohibited the candidate, or the definition of `component`.
    pub source: Option<SourceLine>,
    /// The outcome in words.
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CandidateOutcome {
    Selected,
    /// Is not advertised, but ties under `multipath` and carries a part of the packets.
    Multipath,
    /// Ranks equal to the selected route and loses the tie-break.
    Tied,
    /// Ranks worse than the selected route.
    Lost,
    Prohibited,
    /// The neighbor's path contains the router.
    Loop,
    /// The link is down or cut, or a router on it has crashed.
    Down,
    /// The neighbor has no route.
    NoRoute,
}

/// A position in a policy, with the source text there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SourceLine {
    pub file: String,
    pub line: u32,
    /// The last line of the text, which `text` may abbreviate.
    #[serde(default)]
    pub end_line: u32,
    pub text: String,
}

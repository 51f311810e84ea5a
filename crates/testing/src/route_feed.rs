//! An endless feed of announcements and withdrawals, like that of a carrier's BGP sessions.

use std::collections::VecDeque;
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use metaroute_network::{DestinationId, Event, Network, Origination};
use rand::Rng;

use crate::{TestRng, create_rng};

/// The column that an update changes, if the network has it.
const MED_COLUMN: &str = "med";

/// Of ten events, one announces a new prefix, three withdraw a route, three restore one, and three update one.
pub struct RouteFeed {
    inventory: Network,
    rng: TestRng,
    withdrawn: VecDeque<(DestinationId, Origination)>,
    added_count: u32,
}

impl RouteFeed {
    pub fn new(network: &Network, seed: u64) -> Self {
        Self { inventory: network.without_events(), rng: create_rng(seed), withdrawn: VecDeque::new(), added_count: 0 }
    }

    fn list_attributes(&self, origination: Origination) -> Vec<(String, String)> {
        let read_cell = |column: &String| {
            Some((column.clone(), self.inventory.get_origination_attribute(origination, column)?.to_owned()))
        };
        self.inventory.list_origin_columns().iter().filter_map(read_cell).collect()
    }
}

impl Iterator for RouteFeed {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        let (kind, index) =
            (self.rng.random_range(0..10), self.rng.random_range(0..self.inventory.destination_count()));
        let restored = (1..4).contains(&kind).then(|| self.withdrawn.pop_front()).flatten();
        let destination = restored.map_or(DestinationId::from_index(index), |(destination, _)| destination);
        let originations = self.inventory.get_originations(destination);
        let origination = restored.map_or(originations[self.rng.random_range(0..originations.len())], |(_, own)| own);
        let (mut prefix, mut attributes) = (self.inventory.get_prefix(destination), self.list_attributes(origination));
        let router = self.inventory.get_router_name(origination.router).to_owned();
        match kind {
            0 => {
                self.added_count += 1;
                prefix = Ipv4Net::new(Ipv4Addr::from((30 << 24) + (self.added_count << 8)), 24).ok()?.into();
            }
            _ if restored.is_some() => {}
            1..7 => {
                self.withdrawn.push_back((destination, origination));
                return Some(Event::Withdraw { prefix, router: Some(router) });
            }
            _ => {
                let med = attributes.iter_mut().find(|(column, _)| column == MED_COLUMN);
                med.into_iter().for_each(|(_, value)| *value = self.rng.random_range(0..100).to_string());
            }
        }
        Some(Event::Announce { prefix, router, attributes })
    }
}

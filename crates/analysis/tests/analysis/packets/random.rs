//! Random inventories with nested prefixes, random filters, and edits of both.

use crate::support::create_policy;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, NetworkFiles};
use metaroute_policy::Sources;
use metaroute_testing::TestRng;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use std::collections::BTreeMap;
use std::{net::IpAddr, sync::Arc};

#[derive(Clone)]
pub(super) struct Configuration {
    router_count: usize,
    /// Every prefix is within 10.0.0.0/`min_length`.
    min_length: u8,
    /// The cells `relation,delay_us` of each link, by its higher and its lower router.
    links: BTreeMap<(usize, usize), String>,
    /// The cells `class,origin_as` of each origination.
    originations: BTreeMap<(IpNet, usize), String>,
    /// The router whose region is the next one.
    moved_router: Option<usize>,
    demand_offset: usize,
    rules: Vec<String>,
    events: Vec<String>,
}

impl Configuration {
    pub(super) fn generate(rng: &mut TestRng, min_length: u8, prefix_count: usize) -> Self {
        // Only in a large network does a comparison skip most of the paths that change.
        let sizes = if rng.random_bool(0.15) { 50..80 } else { 5..24 };
        let (router_count, (links, originations, rules, events)) = (rng.random_range(sizes), Default::default());
        let mut configuration =
            Self { router_count, min_length, links, originations, moved_router: None, demand_offset: 0, rules, events };
        for router in (1..router_count).chain(router_count - 4..router_count).chain(2..router_count / 8) {
            configuration.add_link(rng, router);
        }
        (0..prefix_count).for_each(|_| configuration.add_originations(rng));
        (0..rng.random_range(2..12)).for_each(|_| configuration.add_rule(rng));
        if rng.random_bool(0.3) {
            configuration.originations.insert((IpNet::default(), rng.random_range(0..4)), ",".into());
        }
        if rng.random_bool(0.3) {
            configuration.events = configuration.generate_events(rng);
        }
        configuration
    }

    /// The events name only routers that no edit removes.
    pub(super) fn generate_events(&self, rng: &mut TestRng) -> Vec<String> {
        let (prefix, _) = self.originations.keys().choose(rng).unwrap();
        let events = [
            format!("withdraw {prefix}"),
            format!("announce {prefix} n01"),
            format!("announce {} n02 origin_as=1", self.generate_prefix(rng, 32)),
            "router-crash n03".into(),
            "link-down n01 n00".into(),
        ];
        events.into_iter().choose_multiple(rng, 2)
    }

    fn generate_prefix(&self, rng: &mut TestRng, max_length: u8) -> IpNet {
        let address = IpAddr::from([10, 0, 0, rng.random::<u8>() >> (self.min_length - 24)]);
        IpNet::new_assert(address, rng.random_range(self.min_length..=max_length)).trunc()
    }

    fn add_link(&mut self, rng: &mut TestRng, router: usize) {
        let relation = ["internal", "internal", "provider", "provider", "customer", "peer"].choose(rng).unwrap();
        self.links.insert((router, rng.random_range(0..router)), format!("{relation},{}", rng.random_range(1..6)));
    }

    /// Adds routers with two links each, so that an edit reroutes large subtrees instead of cutting them off.
    pub(super) fn add_dual_homed_routers(&mut self, rng: &mut TestRng, count: usize) {
        (self.router_count..self.router_count + count)
            .flat_map(|router| [router; 2])
            .for_each(|router| self.add_link(rng, router));
        self.router_count += count;
    }

    fn add_originations(&mut self, rng: &mut TestRng) {
        let prefix = self.generate_prefix(rng, 32);
        for _ in 0..rng.random_range(1..=2) {
            let cells =
                [["", "", "customer", "provider"], ["", "unknown", "1", "2"]].map(|cells| *cells.choose(rng).unwrap());
            self.originations.insert((prefix, rng.random_range(0..self.router_count)), cells.join(","));
        }
    }

    fn add_rule(&mut self, rng: &mut TestRng) {
        let &(high, low) = self.links.keys().choose(rng).unwrap();
        let (router, neighbor) = if rng.random() { (high, low) } else { (low, high) };
        let session = if rng.random() { format!("and neighbor.name == \"n{neighbor:02}\"") } else { String::new() };
        let block = self.generate_prefix(rng, 29);
        let length = rng.random_range(block.prefix_len()..=31);
        self.rules.push(format!("deny router.name == \"n{router:02}\" {session} and prefix in [{block} ge {length}]"));
    }

    /// Adds the destinations that the assertions name, because a sweep refuses assertions that select none.
    pub(super) fn add_named_destinations(&mut self) {
        self.originations
            .extend(["10.0.0.4/30", "10.0.0.8/29"].map(|prefix| ((prefix.parse().unwrap(), 1), ",".into())));
    }

    /// Adds an aggregate, and a longer prefix at a neighbor. The last rule filters that prefix, or the whole neighbor.
    pub(super) fn add_filtered_neighbor(&mut self, rng: &mut TestRng) {
        let &(neighbor, router) = self.links.keys().choose(rng).unwrap();
        if rng.random_bool(0.8) {
            self.links.insert((neighbor, router), "provider,1".into());
        }
        for (prefix, origin) in [("10.0.0.8/29", router), ("10.0.0.8/30", neighbor), ("10.0.0.0/32", neighbor)] {
            self.originations.insert((prefix.parse().unwrap(), origin), ",".into());
        }
        let condition = if rng.random_bool(0.3) { "and prefix in [10.0.0.8/30]" } else { "" };
        self.rules.push(format!("deny neighbor.name == \"n{neighbor:02}\" {condition}"));
    }

    /// Relabels links or originations so that fewer paths have a valley. New delays may move paths at the same time.
    fn edit_relations(&mut self, rng: &mut TestRng) {
        let (edits_links, edits_delays) = (rng.random_bool(0.7), rng.random_bool(0.8));
        for cells in self.links.values_mut() {
            let (relation, delay) = cells.split_once(',').unwrap();
            let relation = if edits_links && rng.random_bool(0.15) { "internal" } else { relation };
            *cells = format!("{relation},{}", if edits_delays && rng.random_bool(0.1) { "9" } else { delay });
        }
        for cells in self.originations.values_mut().filter(|_| !edits_links) {
            *cells = cells.replace("provider", "customer");
        }
    }

    pub(super) fn edit_policy(&mut self, rng: &mut TestRng) {
        if rng.random() {
            self.rules.pop();
        }
        self.add_rule(rng);
    }

    pub(super) fn edit_inventory(&mut self, rng: &mut TestRng) {
        match rng.random_range(0..9) {
            0 => self.add_link(rng, self.router_count - 1),
            1 => self.add_originations(rng),
            2 => {
                let &(removed, _) = self.originations.keys().choose(rng).unwrap();
                self.originations.retain(|&(prefix, _), _| prefix != removed);
                self.add_originations(rng);
            }
            3 => {
                self.add_link(rng, self.router_count);
                self.router_count += 1;
            }
            4 => self.moved_router = Some(rng.random_range(3..self.router_count)),
            5 => self.demand_offset += 4,
            6 | 7 => self.edit_relations(rng),
            _ => {
                self.router_count -= 1;
                self.links.retain(|&(router, _), _| router < self.router_count);
                self.originations.retain(|&(_, router), _| router < self.router_count);
                self.add_originations(rng);
            }
        }
    }

    /// The routers from 10 on are named `m10` and so on, so that adding or removing one changes the ids of others.
    pub(super) fn build_network(&self) -> Network {
        let mut routers = (0..self.router_count).map(|router| {
            format!("n{router:02},{}", ["x", "y", "z"][(router + usize::from(self.moved_router == Some(router))) % 3])
        });
        let mut links = self.links.iter().map(|((high, low), cells)| format!("n{high:02},n{low:02},{cells},50"));
        let mut originations =
            self.originations.iter().map(|((prefix, router), cells)| format!("{prefix},n{router:02},{cells}"));
        let pairs = (0..self.router_count).cartesian_product(0..17).step_by(3);
        let mut demands = pairs.map(|(router, host)| {
            format!("n{router:02},10.0.0.{host},{}", 1 + (router + host + self.demand_offset) % 9)
        });
        let files = NetworkFiles {
            routers: rename_routers(&format!("name,region\n{}", routers.join("\n"))),
            links: rename_routers(&format!("router,neighbor,relation,delay_us,bandwidth_mbps\n{}", links.join("\n"))),
            destinations: rename_routers(&format!("prefix,router,class,origin_as\n{}", originations.join("\n"))),
            demands: Some(rename_routers(&format!("router,destination,mbps\n{}", demands.join("\n")))),
            sessions: None,
        };
        let mut network = files.parse().unwrap();
        // An edit may have removed the prefix that an event withdraws.
        self.events.iter().for_each(|event| _ = network.apply(&event.parse().unwrap()));
        network
    }

    pub(super) fn build_policy(&self) -> Arc<Sources> {
        create_policy("delay, hops", &rename_routers(&self.rules.join("\n")))
    }
}

fn rename_routers(text: &str) -> String {
    text.replace("n1", "m1").replace("n2", "m2")
}

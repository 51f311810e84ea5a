//! A random accepted policy with a random network: the usual input of a property test.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_network::{DestinationId, Network, RouterId};
use metaroute_policy::Policy;
use rand::Rng;

use crate::*;

/// Prints its policy, network and events if the test panics.
pub struct RandomCase {
    pub rng: TestRng,
    pub policy: Arc<Policy>,
    pub network: Network,
    scale: Scale,
    schema: Schema,
    log: Vec<String>,
}

impl RandomCase {
    /// Equal seeds give equal cases.
    pub fn new(seed: u64) -> Self {
        let mut rng = create_rng(seed);
        let scale = [Scale::Medium, Scale::Large, Scale::Small][rng.random_range(0..9) / 4];
        let scale = if seed % 8 == 7 { Scale::Bgp } else { scale };
        Self::from_scale(rng, scale)
    }

    pub fn from_scale(mut rng: TestRng, scale: Scale) -> Self {
        let (schema, shape) = (Schema::from_scale(scale), NetworkShape::generate(&mut rng));
        let source = generate_policy(rng.random(), scale, Safety::Accepted);
        let files = generate_network(&mut rng, &schema, shape);
        let network = files.parse().unwrap_or_else(|error| panic!("{error}"));
        let policy = Arc::new(compile_policy(&source));
        Self { rng, policy, network, scale, schema, log: vec![source, files.routers, files.links, files.destinations] }
    }

    /// Applies one event or a few.
    pub fn apply_random_events(&mut self) {
        for _ in 0..if self.rng.random() { 1 } else { self.rng.random_range(2..6) } {
            let event = generate_event(&mut self.rng, &self.schema, &self.network);
            self.log.push(event.to_string());
            self.network.apply(&event).unwrap_or_else(|problem| panic!("{problem}"));
        }
        self.log.push("wait".to_owned());
    }

    /// Undoes all events.
    pub fn reset_events(&mut self) {
        self.log.push("# reset".to_owned());
        self.network.reset_events();
    }

    /// Replaces the policy with an unrelated accepted one that fits the network.
    pub fn replace_policy(&mut self) {
        let source = generate_policy(self.rng.random(), self.scale, Safety::Accepted);
        self.set_policy(source);
    }

    /// Replaces the policy with `edit(source)`.
    pub fn edit_policy(&mut self, edit: impl FnOnce(&str) -> String) {
        self.set_policy(edit(self.policy.sources.get_file_text(self.policy.body_span)));
    }

    /// Wraps the policy in `multipath`. At random, a further component then selects among the routes that tie.
    pub fn add_multipath(&mut self) {
        let suffix = match self.rng.random() {
            true => ", distance(max = 1_000) { originate 0  extend add 1 }",
            false => "",
        };
        self.edit_policy(|source| {
            let (definitions, policy) = source.rsplit_once("\npolicy ").expect("the policy is the last declaration");
            let (name, body) = policy.split_once('=').expect("a policy has a body");
            format!("{definitions}\npolicy {name} = lex(multipath({body}, max = 3){suffix})\n")
        });
    }

    /// Wraps the policy in a `filter` with `discard`, `aggregate` and `advertise` rules, which read a component of their own.
    pub fn add_route_rules(&mut self) {
        let (rng, network) = (&mut self.rng, &self.network);
        let mut prefixes = network.prefixes().to_vec();
        prefixes.sort_by_key(|prefix| prefix.prefix_len());
        let select_routers = |rng: &mut TestRng, probability| {
            let routers = network.list_routers().filter(|&router| router.0 == 0 || rng.random_bool(probability));
            format!(
                "router.name in [{}]",
                routers.map(|router| format!("{:?}", network.get_router_name(router))).join(", ")
            )
        };
        let select_routes = |rng: &mut TestRng| {
            let conditions = [
                "true",
                "route.marks has 1",
                "not route.marks has 2",
                "route.steps < 3",
                "prefix in [10.0.0.0/9 le 32]",
            ];
            conditions[rng.random_range(0..conditions.len())]
        };
        let mut rules = String::new();
        for _ in 0..rng.random_range(0..3) {
            rules += &format!(
                "discard {} and {} and {}\n",
                select_routers(rng, 0.3),
                select_routes(rng),
                select_routes(rng)
            );
        }
        // Each rule watches only prefixes that come later, so there is no cycle.
        for (index, prefix) in prefixes.iter().enumerate().take(12) {
            let (later, routers, routes) = (&prefixes[index + 1..], select_routers(rng, 0.6), select_routes(rng));
            if later.iter().any(|other| prefix.contains(other)) && rng.random_bool(0.8) {
                rules += &format!("aggregate {prefix} at {routers} from {routes}\n");
            } else if !later.is_empty() && rng.random_bool(0.4) {
                let (probe, links) = (later[rng.random_range(0..later.len())], select_routers(rng, 0.5));
                let keyword = if rng.random() { "while" } else { "unless" };
                rules += &format!("advertise {prefix} at {routers} to {links} {keyword} {probe} from {routes}\n");
            }
        }
        let [origins, inserters] = [0.5, 0.2].map(|probability| select_routers(rng, probability));
        self.edit_policy(|source| {
            let (definitions, policy) = source.rsplit_once("\npolicy ").expect("the policy is the last declaration");
            let (name, body) = policy.split_once('=').expect("a policy has a body");
            format!(
                "{definitions}
                let marks = tags(1..2, rank = none) {{
                  originate if {origins} then {{1}} else {{}}
                  extend if {inserters} then insert 2 else keep
                }}
                let steps = distance(max = 1_000) {{ originate 0  extend add 1 }}
                \npolicy {name} = filter(lex({body}, marks, steps)) {{\n{rules}}}\n"
            )
        });
    }

    fn set_policy(&mut self, source: String) {
        self.policy = Arc::new(compile_policy(&source));
        self.log.push(format!("# next policy\n{source}"));
    }

    /// The stable state of the current policy and network.
    pub fn solve_oracle(&self) -> Oracle {
        Oracle::solve(&self.policy.program, &self.network)
    }
}

impl Drop for RandomCase {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.log.join("\n"));
        }
    }
}

/// Every router, live or not, with every destination.
pub fn list_pairs(network: &Network) -> impl Iterator<Item = (RouterId, DestinationId)> + use<> {
    itertools::iproduct!(network.list_routers(), network.list_destinations())
}

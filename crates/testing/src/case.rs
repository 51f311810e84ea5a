//! A random accepted policy with a random network: the usual input of a property test.

use std::sync::Arc;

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

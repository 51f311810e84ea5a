//! Random versions of a policy and a network, each a small edit of the one before, over the whole language.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_network::{Event, Network, NetworkFiles};
use metaroute_policy::{Policy, Sources, compile};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::edit_sequence::{edit_rows, insert_row};
use crate::policy::EditablePolicy;
use crate::{NetworkShape, Scale, Schema, TestRng, create_rng, generate_event, generate_network};

/// What the `s` of the symbols `s0` to `s5` can be renamed to. The last two are one letter, in NFC and in NFD.
const SPELLINGS: [&str; 4] = ["s", "t", "\u{fc}", "u\u{308}"];
const SYMBOL_COUNT: usize = 6;

/// Prints its last two versions if the test panics.
pub struct VersionChain {
    pub rng: TestRng,
    pub policy: Arc<Policy>,
    pub network: Network,
    schema: Schema,
    draft: Draft,
    log: Vec<String>,
}

/// What a version is generated from.
#[derive(Clone)]
struct Draft {
    policy: EditablePolicy,
    vrps: Vec<String>,
    files: NetworkFiles,
    events: Vec<Event>,
    policy_spellings: [&'static str; SYMBOL_COUNT],
    network_spellings: [&'static str; SYMBOL_COUNT],
}

impl VersionChain {
    /// Equal seeds give equal chains.
    pub fn new(seed: u64) -> Self {
        let mut rng = create_rng(seed);
        let scale = if rng.random_bool(0.7) { Scale::Medium } else { Scale::Large };
        let (schema, mut shape) = (Schema::from_scale(scale), NetworkShape::generate(&mut rng));
        shape.destination_count = (shape.destination_count + 3).min(1500 / (shape.router_count + shape.hub_degree));
        let mut files = generate_network(&mut rng, &schema, shape);
        for covering_prefix in ["10.0.0.0/8", "10.64.0.0/10"] {
            let router = format!("n{}", rng.random_range(0..shape.router_count));
            insert_row(&mut rng, &mut files.destinations, &[covering_prefix, &router]);
        }
        let network = add_traffic(files.clone()).parse().expect("the network is valid");
        loop {
            let mut draft = Draft {
                policy: EditablePolicy::new(&mut rng, scale),
                vrps: (0..6).map(|_| generate_vrp(&mut rng, &network)).collect(),
                files: files.clone(),
                events: Vec::new(),
                policy_spellings: [SPELLINGS[0]; _],
                network_spellings: [SPELLINGS[0]; _],
            };
            if let Some(policy) = draft.compile_policy() {
                let log = vec![draft.format_version(&policy)];
                return Self { rng, policy, network, schema, draft, log };
            }
        }
    }

    /// Changes the policy, the inventory or the events in force, and sometimes several of them.
    pub fn apply_random_change(&mut self) {
        (self.draft, self.policy, self.network) =
            (0..100).find_map(|_| self.try_random_change()).expect("most changes are valid");
        self.log.push(self.draft.format_version(&self.policy));
    }

    /// Returns `None` if the result is invalid. As in a cluster, a policy or inventory that is not edited is shared.
    fn try_random_change(&mut self) -> Option<(Draft, Arc<Policy>, Network)> {
        let (mut draft, mut network, rng) = (self.draft.clone(), self.network.clone(), &mut self.rng);
        for _ in 0..if rng.random_bool(0.7) { 1 } else { rng.random_range(2..5) } {
            let (index, spelling) = (rng.random_range(0..SYMBOL_COUNT), *SPELLINGS.choose(rng)?);
            let old_inventory = (draft.files.clone(), draft.network_spellings);
            match rng.random_range(0..24) {
                0 | 1 => draft.files = edit_rows(rng, &network, &draft.files, network.router_count())?,
                2 => copy_cell(rng, &mut draft.files),
                3 => (draft.policy_spellings[index], draft.network_spellings[index]) = (spelling, spelling),
                4 => draft.policy_spellings[index] = spelling,
                5 => draft.vrps[index] = generate_vrp(rng, &network),
                6..=9 => {
                    draft.events.push(generate_event(rng, &self.schema, &network));
                    network.apply(draft.events.last()?).ok()?;
                }
                10 if !draft.events.is_empty() => {
                    draft.events.clear();
                    network.reset_events();
                }
                _ => draft.policy.apply_random_edit(rng),
            }
            if old_inventory != (draft.files.clone(), draft.network_spellings) {
                network = draft.load_network()?;
            }
        }
        let policy = draft.compile_policy()?;
        network.bind(&policy.program).ok()?;
        Some((draft, if policy.sources == self.policy.sources { self.policy.clone() } else { policy }, network))
    }
}

impl Draft {
    fn compile_policy(&mut self) -> Option<Arc<Policy>> {
        let source = rename_symbols(self.policy.generate_source(), '"', self.policy_spellings);
        let mut sources = Sources::from_text("test.mr", source);
        sources.files.insert("vrps.csv".to_owned(), format!("ASN,IP Prefix,Max Length\n{}", self.vrps.concat()).into());
        compile(&sources).ok().map(Arc::new)
    }

    fn load_network(&mut self) -> Option<Network> {
        let mut network = self.format_files().parse().ok()?;
        self.events.retain(|event| network.apply(event).is_ok());
        Some(network)
    }

    fn format_files(&self) -> NetworkFiles {
        add_traffic(self.files.clone().map_texts(|text| rename_symbols(text, ',', self.network_spellings)))
    }

    fn format_version(&self, policy: &Policy) -> String {
        let NetworkFiles { routers, links, destinations, .. } = self.format_files();
        let (sources, events) = (policy.sources.files.values().join("\n"), self.events.iter().join("\n"));
        format!("# version\n{sources}\n{routers}\n{links}\n{destinations}\n{events}")
    }
}

/// Each symbol in `text` follows `delimiter`.
fn rename_symbols(text: String, delimiter: char, spellings: [&str; SYMBOL_COUNT]) -> String {
    spellings.iter().enumerate().fold(text, |text, (index, spelling)| {
        text.replace(&format!("{delimiter}s{index}"), &format!("{delimiter}{spelling}{index}"))
    })
}

/// Adds a capacity to each link, and a demand for each origination.
fn add_traffic(files: NetworkFiles) -> NetworkFiles {
    let capacities = ["bandwidth_mbps"].into_iter().chain(std::iter::repeat("100"));
    let links = files.links.lines().zip(capacities).map(|(row, capacity)| format!("{row},{capacity}")).join("\n");
    let [routers, prefixes] =
        [&files.routers, &files.destinations].map(|text| text.lines().skip(1).filter_map(|row| row.split(',').next()));
    let demands = routers.cycle().zip(prefixes).map(|(router, prefix)| format!("{router},{prefix},35")).join("\n");
    NetworkFiles { links, demands: Some(format!("router,destination,mbps\n{demands}")), ..files }
}

fn generate_vrp(rng: &mut TestRng, network: &Network) -> String {
    let prefix = network.prefixes().choose(rng).expect("the network has destinations");
    format!("AS{},{prefix},{}\n", rng.random_range(0..4), prefix.prefix_len())
}

/// Replaces a random cell by another one of its column.
fn copy_cell(rng: &mut TestRng, files: &mut NetworkFiles) {
    let text = &mut *[&mut files.routers, &mut files.links, &mut files.destinations][rng.random_range(0..3)];
    let mut rows = text.lines().map(|line| line.split(',').collect_vec()).collect_vec();
    let (column, [source, target]) =
        (rng.random_range(1..rows[0].len()), [(); 2].map(|()| rng.random_range(1..rows.len())));
    rows[target][column] = rows[source][column];
    *text = rows.iter().map(|cells| cells.join(",")).join("\n");
}

impl Drop for VersionChain {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.log.iter().tail(2).join("\n"));
        }
    }
}

//! Policies of many rules and their inventories, edited one piece at a time as a team would.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_network::{DestinationId, Event, Network, NetworkFiles, RouterId};
use metaroute_policy::{Policy, Sources, compile};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::{NetworkShape, Schema, TestRng, compile_policy, create_rng, generate_event, generate_network};

/// Each `{}` takes the rules of one section. Whatever they are, `hops` makes the policy strictly monotonic.
const TEMPLATE: &str = "
attribute link.delay: 0..20
attribute link.relation: enum(customer, peer, provider, internal)
attribute router.region: symbol(6)
attribute router.asn: 0..30
attribute origin.class: enum(customer, peer)
let class = ranked(customer, peer, drained) { originate {} origin.class  extend {} keep }
let regions = tags(router.region, rank = cost { {} _: 1 }) { originate {router.region}  extend insert router.region }
let delay = distance(max = 2000) { originate 0  extend do { {} keep, {} add link.delay } }
let hops = distance(max = 400) { originate 0  extend add 1 }
let communities = tags(0..999, rank = none) { originate {} { }  extend do { {} keep, keep } }
let origin_as = origin_preference(max = 30) { originate router.asn  extend keep }
let origin_set = tags(router.asn, rank = none) { originate {router.asn}  extend keep }
policy rules = filter(lex(class, regions, delay, hops, communities, origin_as, origin_set)) {
  deny prefix in [192.0.2.0/24] {}
  deny link.relation != internal and ({} false) and not ({} false)
}";
const SECTION_COUNT: usize = 10;

/// A policy, an inventory and the events in force. Prints them and their history if the test panics.
pub struct EditSequence {
    pub rng: TestRng,
    pub policy: Arc<Policy>,
    pub network: Network,
    sections: [Vec<String>; SECTION_COUNT],
    /// The rows of `vrps.csv`.
    vrps: Vec<String>,
    /// The prefixes of `listed.txt`, and those of the definitions `first` and `second`.
    named_lists: [Vec<String>; 3],
    /// Whether the policy starts with an attribute that it does not read, which renumbers the others.
    has_unused_attribute: bool,
    /// The number of distinct communities, which decides how a route stores them.
    community_count: u32,
    schema: Schema,
    shape: NetworkShape,
    files: NetworkFiles,
    events: Vec<Event>,
    log: Vec<String>,
}

impl EditSequence {
    /// Equal seeds give equal sequences. A few have thousands of rules.
    pub fn new(seed: u64) -> Self {
        let (mut rng, policy) = (create_rng(seed), Arc::new(compile_policy(&TEMPLATE.replace("{}", ""))));
        let (schema, mut shape) = (Schema::from_program(&policy.program), NetworkShape::generate(&mut rng));
        let (rule_count, community_count) = match seed % 16 {
            0 => (5000, 700),
            1..=3 => (700, 150),
            _ => (rng.random_range(0..60), 4),
        };
        shape.destination_count = shape.destination_count.min(3000 / (shape.router_count + shape.hub_degree));
        if rule_count > 100 {
            shape =
                NetworkShape { router_count: 12, extra_link_count: 15, hub_degree: 0, destination_count: 6, ..shape };
        }
        let files = generate_network(&mut rng, &schema, shape);
        let (network, (sections, vrps, named_lists, has_unused_attribute, events, log)) =
            (files.parse().expect("the network is valid"), Default::default());
        let mut sequence = Self {
            rng,
            policy,
            network,
            sections,
            vrps,
            named_lists,
            has_unused_attribute,
            community_count,
            schema,
            shape,
            files,
            events,
            log,
        };
        // Without insertions, each set of communities is a constant of the policy.
        let sections = if seed % 16 == 1 { &[0, 1, 3, 4, 5, 5, 7][..] } else { &[0, 1, 2, 3, 4, 4, 5, 6, 7, 8, 9] };
        (0..6).for_each(|_| sequence.insert_vrp());
        (0..4).for_each(|_| sequence.edit_named_list());
        for _ in 0..rule_count {
            let section = *sections.choose(&mut sequence.rng).expect("there are sections");
            sequence.insert_rule(section);
        }
        sequence.compile_rules();
        sequence.load_inventory();
        sequence
    }

    /// Changes the policy, the inventory or the events in force, and sometimes several of them.
    pub fn apply_random_change(&mut self) {
        loop {
            match self.rng.random_range(0..4) {
                0 => self.edit_inventory(),
                1 => self.apply_event(),
                _ => self.edit_policy(),
            }
            if self.rng.random_bool(0.75) {
                return self.log.push("# converge".to_owned());
            }
        }
    }

    /// Inserts, removes or moves a rule, changes one of its conditions, prefix lists or amounts, or changes a data file.
    pub fn edit_policy(&mut self) {
        let section = self.rng.random_range(0..SECTION_COUNT);
        let (rule_count, prefix) = (self.sections[section].len(), self.choose_prefix());
        let [index, other] = [(); 2].map(|()| self.rng.random_range(0..rule_count.max(1)));
        let term = self.generate_term(matches!(section, 0 | 5));
        let rules = &mut self.sections[section];
        match self.rng.random_range(0..if rule_count == 0 { 1 } else { 17 }) {
            0..=2 => self.insert_rule(section),
            3 => _ = rules.remove(index),
            4 => rules.swap(index, other),
            5 => rules[index] = rules[index].replacen("prefix in [", &format!("prefix in [{prefix}, "), 1),
            6 => rules[index] = rules[index].replacen(" and ", &format!(" and {term} and "), 1),
            7 => rules[index] = rules[index].replacen(" and ", &format!(" or {term} and "), 1),
            8 => rules[index] = rules[index].replacen(" and ", " and not ", 1),
            9 | 10 => self.insert_vrp(),
            11 => self.vrps.retain(|_| self.rng.random_bool(0.7)),
            12 => self.has_unused_attribute ^= true,
            13..=15 => self.edit_named_list(),
            _ => rules[index] = rules[index].replacen("add ", "add 1", 1),
        }
        self.compile_rules();
    }

    /// Applies one random event.
    pub fn apply_event(&mut self) {
        let event = generate_event(&mut self.rng, &self.schema, &self.network);
        self.network.apply(&event).expect("the event is valid");
        self.log.push(event.to_string());
        self.events.push(event);
    }

    fn edit_inventory(&mut self) {
        if let Some(files) = edit_rows(&mut self.rng, &self.network, &self.files, self.shape.router_count) {
            self.files = files;
            self.load_inventory();
        }
    }

    fn load_inventory(&mut self) {
        self.network = self.files.parse().expect("the network is valid");
        self.events.retain(|event| self.network.apply(event).is_ok());
        self.log.extend([&self.files.routers, &self.files.links, &self.files.destinations].map(String::clone));
    }

    fn compile_rules(&mut self) {
        let sections = self.sections.iter().map(|rules| rules.iter().map(|rule| format!("\n  {rule}")).collect());
        let source: String = TEMPLATE.split("{}").map(str::to_owned).interleave(sections).collect();
        let source =
            if self.has_unused_attribute { format!("attribute link.unused: optional 0..1{source}") } else { source };
        let [listed, first, second] =
            self.named_lists.each_ref().map(|list| list.iter().chain([&"192.0.2.0/24".into()]).join(", "));
        let mut sources =
            Sources::from_text("test.mr", format!("{source}\nlet first = [{first}]\nlet second = [{second}]"));
        sources.files.insert("listed.txt".to_owned(), listed.replace(", ", "\n").into());
        let vrps = format!("ASN,IP Prefix,Max Length\nAS1,192.0.2.0/24,24\n{}", self.vrps.concat());
        sources.files.insert("vrps.csv".to_owned(), vrps.into());
        self.log.extend(sources.files.values().map(ToString::to_string));
        self.policy = Arc::new(compile(&sources).unwrap_or_else(|diagnostics| panic!("{diagnostics}")));
    }

    /// Inserts or removes a prefix, or makes two lists equal, or exchanges them.
    fn edit_named_list(&mut self) {
        let ([index, other], prefix) = ([(); 2].map(|()| self.rng.random_range(0..3)), self.choose_prefix());
        match self.rng.random_range(0..8) {
            0 | 1 => _ = self.named_lists[index].pop(),
            2 => self.named_lists[index] = self.named_lists[other].clone(),
            3 => self.named_lists.swap(index, other),
            _ => self.named_lists[index].insert(0, prefix),
        }
    }

    /// Inserts a VRP for a destination or its parent block. It often names the AS of an origin.
    fn insert_vrp(&mut self) {
        let (network, rng) = (&self.network, &mut self.rng);
        let destination = DestinationId(rng.random_range(0..network.destination_count() as u32));
        let (prefix, origin) = (network.get_prefix(destination), network.get_originations(destination).choose(rng));
        let asn = origin
            .filter(|_| rng.random_bool(0.7))
            .and_then(|origin| network.get_router_attribute(origin.router, "asn"));
        let block = prefix.supernet().filter(|_| rng.random_bool(0.3)).unwrap_or(prefix);
        let max_length = rng.random_range(block.prefix_len()..=prefix.prefix_len());
        self.vrps.push(format!("AS{},{block},{max_length}\n", asn.unwrap_or("0")));
    }

    fn insert_rule(&mut self, section: usize) {
        let (amount, community) = (self.rng.random_range(0..40), self.rng.random_range(0..self.community_count));
        let is_origination = matches!(section, 0 | 5);
        let term_count = self.rng.random_range(1..=3) + if self.community_count > 100 && section != 6 { 2 } else { 0 };
        let key = self.rng.random_bool(0.4).then(|| format!("router.name == {:?}", self.choose_router()));
        let terms = key
            .filter(|_| section != 6)
            .into_iter()
            .chain(std::iter::repeat_with(|| self.generate_term(is_origination)));
        let condition = terms.take(term_count).join(" and ");
        let rule = match section {
            0 => format!("if {condition} then {} else", if amount < 4 { "prohibit" } else { "drained" }),
            1 => format!("if {condition} then set drained else"),
            2 => {
                let key = format!("\"s{}\":", self.rng.random_range(0..6));
                self.sections[section].retain(|rule| !rule.starts_with(&key));
                format!("{key} {},", amount % 5)
            }
            3 if amount % 3 == 0 => format!("if not ({condition}) then keep else add {amount},"),
            3 if amount % 6 == 1 => {
                format!("if {condition} then add 2 else if {} then add 1 else keep,", self.generate_term(false))
            }
            3 => format!("if route.communities has {community} and {condition} then add {amount} else keep,"),
            4 => format!("if {condition} then add {amount} else"),
            5 => format!("if {condition} then {{{community}, {amount}}} else"),
            6 => format!("if {condition} then {} {community} else keep,", if amount < 8 { "remove" } else { "insert" }),
            8 | 9 => format!("{condition} and {} or", self.generate_term(false)),
            _ => format!("deny {condition} and {}", self.generate_term(false)),
        };
        let index = self.rng.random_range(0..=self.sections[section].len());
        self.sections[section].insert(index, rule);
    }

    fn generate_term(&mut self, is_origination: bool) -> String {
        let number = self.rng.random_range(0..6);
        if self.rng.random_bool(0.1) {
            let origins = ["router.asn", "neighbor.asn", "route.origin_as", "route.origin_set"];
            let origin = origins[if is_origination { 0 } else { self.rng.random_range(0..origins.len()) }];
            return format!("rpki_{}(\"vrps.csv\", {origin})", ["valid", "invalid", "not_found"][number % 3]);
        }
        match self.rng.random_range(0..if is_origination { 6 } else { 13 }) {
            1 if number < 4 => {
                let file = "prefixes(\"listed.txt\")";
                let lists = [file, "first", "second", "first exact", "[first, second]", "[second, 10.0.0.0/9]"];
                format!("prefix in {}", lists[self.rng.random_range(0..lists.len())])
            }
            0 | 1 => format!("prefix in [{}]", (0..=number / 2).map(|_| self.choose_prefix()).join(", ")),
            2 => format!("not prefix in [{}]", self.choose_prefix()),
            3 => format!(
                "router.name in [{}]",
                (0..=number / 2).map(|_| format!("{:?}", self.choose_router())).unique().join(", ")
            ),
            4 => format!("router.region == \"s{number}\""),
            5 => format!("({} or {})", self.generate_term(is_origination), self.generate_term(is_origination)),
            6 | 7 => format!("neighbor.name == {:?}", self.choose_router()),
            8 => format!("link.relation {} peer", if number < 3 { "==" } else { "!=" }),
            9 => format!("route.hops {} {}", if number < 3 { "==" } else { ">" }, number % 3),
            10 => format!("link.delay > {}", 3 * number),
            _ => format!("route.communities has {}", self.rng.random_range(0..self.community_count)),
        }
    }

    fn choose_router(&mut self) -> String {
        self.network.get_router_name(RouterId(self.rng.random_range(0..self.network.router_count() as u32))).to_owned()
    }

    fn choose_prefix(&mut self) -> String {
        self.network.prefixes().choose(&mut self.rng).expect("the network has destinations").to_string()
    }
}

/// Adds or removes a router, link or origination of `network`, which has `files`. Returns `None` if the result is invalid.
pub(crate) fn edit_rows(
    rng: &mut TestRng,
    network: &Network,
    files: &NetworkFiles,
    router_count: usize,
) -> Option<NetworkFiles> {
    let [router, neighbor] = [(); 2]
        .map(|()| network.get_router_name(RouterId(rng.random_range(0..network.router_count() as u32))).to_owned());
    let new_router = format!("n{}", rng.random_range(0..2 * router_count));
    let prefix = if rng.random() {
        network.prefixes().choose(rng)?.to_string()
    } else {
        format!("10.{}.0.0/16", rng.random::<u8>())
    };
    let mut files = files.clone();
    match rng.random_range(0..6) {
        0 => insert_row(rng, &mut files.links, &[&router, &neighbor]),
        1 => insert_row(rng, &mut files.destinations, &[&prefix, &router]),
        2 => {
            insert_row(rng, &mut files.routers, &[&new_router]);
            [router, neighbor].iter().for_each(|other| insert_row(rng, &mut files.links, &[&new_router, other]));
        }
        3 => {
            for text in [&mut files.routers, &mut files.links, &mut files.destinations] {
                *text = text.lines().filter(|line| !line.split(',').contains(&router.as_str())).join("\n");
            }
        }
        kind => {
            let text = if kind == 4 { &mut files.links } else { &mut files.destinations };
            let mut lines = text.lines().collect_vec();
            lines.remove(rng.random_range(1..lines.len()));
            *text = lines.join("\n");
        }
    }
    ([&files.links, &files.destinations].iter().all(|text| text.lines().count() > 1) && files.parse().is_ok())
        .then_some(files)
}

/// Inserts a copy of a random row of the CSV `text`, with `first_cells` replaced.
pub(crate) fn insert_row(rng: &mut TestRng, text: &mut String, first_cells: &[&str]) {
    let mut lines = text.lines().collect_vec();
    let other_cells = lines[rng.random_range(1..lines.len())].split(',').skip(first_cells.len());
    let row = first_cells.iter().copied().chain(other_cells).join(",");
    lines.insert(rng.random_range(1..=lines.len()), &row);
    *text = lines.join("\n");
}

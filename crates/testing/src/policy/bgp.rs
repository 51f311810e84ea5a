//! Random policies in the notation of BGP. Each term and each `deny` rule is one indented line, which an edit can remove.

use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Safety;
use crate::{TestRng, create_rng};

pub(super) const DECLARATIONS: &str = "\
attribute router.asn: 1..200
attribute router.region: symbol(6)
attribute router.groups: set_of(enum(gold, silver, bronze), max_size = 3)
attribute link.cost: 0..2
attribute link.mark: optional community
attribute link.tags: set_of(community, max_size = 3)
attribute link.blocked: set_of(1..200, max_size = 4)
attribute origin.communities: set_of(community, max_size = 4)
attribute origin.as_path: sequence_of(1..200, max_length = 3)
";

/// Enough for the engine to intern sets. The first six are the most frequent in a network.
pub(crate) fn list_communities() -> Vec<String> {
    let frequent = ["64500:1", "64500:2", "65535:666", "64500:1:1", "4200000000:2:3", "64501:1"].map(str::to_owned);
    frequent.into_iter().chain((3..90).map(|index| format!("{}:{index}", 64500 + index % 2))).collect()
}

const COMMUNITY_RANGES: &[&str] =
    &["64500:*", "*:1", "64500:2..40", "64501..65535:*", "*:*:*", "64500:1..2:*", "4200000000:*:3..9", "64501:50..60"];
const AS_RANGES: &[&str] = &["1..2", "2..30", "100..200", "3..150", "190..65534"];

struct Generator {
    rng: TestRng,
    safety: Safety,
}

pub(super) fn generate_bgp_policy(seed: u64, safety: Safety) -> String {
    let mut this = Generator { rng: create_rng(seed), safety };
    let [first_terms, second_terms] = [(); 2].map(|()| this.generate_terms());
    let denials = (0..this.rng.random_range(0..4))
        .map(|_| format!("  deny {} and {}\n", this.generate_condition(), this.generate_condition()))
        .join("");
    let path_start = this.choose(&["[]", "origin.as_path", "[router.asn, origin.as_path]", "[origin.as_path, 7]"]);
    let path_step = this.choose(&["prepend neighbor.asn", "prepend neighbor.asn times link.cost", "keep"]);
    let community_start =
        this.choose(&["{}", "origin.communities", "origin.communities", "{64500:2, origin.communities}"]);
    let order = match safety {
        Safety::Accepted => this.choose(&[
            "lex(penalty, as_path, hops, preference, communities)",
            "lex(as_path, communities, hops, preference, penalty)",
            "lex(scoped(router.region != neighbor.region, hops, distance(max = 99) { originate 0  extend add 1 }), \
             as_path, preference, penalty, communities)",
        ]),
        _ => "lex(preference, penalty, as_path, hops, communities)",
    };
    format!(
        "{DECLARATIONS}\
let preference = local_preference(max = 200) {{ originate 100  extend keep }}
let penalty = distance(max = 1000) {{ originate 0  extend add link.cost }}
let hops = distance(max = 400) {{ originate 0  extend add 1 }}
let as_path = sequence(router.asn, max_length = 255) {{ originate {path_start}  extend {path_step} }}
let communities = tags(community, rank = none) {{ originate {community_start}  extend keep }}
let first_terms =\n{first_terms}keep
let second_terms =\n{second_terms}keep
policy random = filter(route_map({order}, do {{ first_terms, second_terms }})) {{\n{denials}deny false\n}}\n"
    )
}

impl Generator {
    fn choose(&mut self, items: &[&'static str]) -> &'static str {
        items.choose(&mut self.rng).expect("items is not empty")
    }

    fn generate_community(&mut self) -> String {
        list_communities().swap_remove(self.rng.random_range(0..8))
    }

    fn generate_condition(&mut self) -> String {
        let (community, asn) = (self.generate_community(), self.rng.random_range(1..=4));
        let (communities, asns, end) =
            (self.choose(COMMUNITY_RANGES), self.choose(AS_RANGES), self.choose(&["first", "last"]));
        let condition = match self.rng.random_range(0..18) {
            0 => format!("route.communities has {community}"),
            1 | 2 => format!("route.communities has {communities}"),
            3 => format!("route.communities has any [{community}, {communities}, link.mark]"),
            4 => "route.communities has any link.tags".to_owned(),
            5 => format!("route.as_path has {asns}"),
            6 => format!("route.as_path has any [{asn}, link.blocked]"),
            7 => format!("route.as_path {end} == {asn}"),
            8 => format!("route.as_path {end} in [{asns}, link.blocked]"),
            9 => format!("route.as_path {end} != neighbor.asn"),
            10 => format!("route.as_path {end} > {asn}"),
            11 => format!("route.as_path length in [{asn}, 5..9]"),
            12 => format!("link.tags has {community}"),
            13 => "link.mark in link.tags".to_owned(),
            14 => format!("neighbor.asn in [{asns}, link.blocked]"),
            15 => format!("{}.groups has any [gold, bronze]", self.choose(&["router", "neighbor"])),
            16 => "prefix in [10.0.0.0/9 orlonger]".to_owned(),
            _ => format!("link.blocked has {asns}"),
        };
        if self.rng.random_bool(0.2) { format!("not {condition}") } else { condition }
    }

    fn generate_terms(&mut self) -> String {
        let generate_rule = |_| {
            let condition = (0..self.rng.random_range(1..=2)).map(|_| self.generate_condition()).join(" and ");
            let term = if self.rng.random_bool(0.06) { "prohibit".to_owned() } else { self.generate_term() };
            format!("  if {condition} then {term} else\n")
        };
        (0..6).map(generate_rule).join("")
    }

    fn generate_term(&mut self) -> String {
        let community = self.generate_community();
        let change = match self.rng.random_range(0..7) {
            0 => format!("insert [{community}, link.tags]"),
            1 | 2 => format!("remove {}", self.choose(COMMUNITY_RANGES)),
            3 => format!("remove [{community}, link.tags]"),
            4 => "set link.tags".to_owned(),
            _ => format!("insert {community}"),
        };
        let preference = match self.safety {
            Safety::UsuallyAccepted if self.rng.random_bool(0.9) => 0,
            _ => self.rng.random_range(0..=200),
        };
        let rows = [
            format!("preference: set {preference}"),
            format!("penalty: add {}", self.rng.random_range(1..=3)),
            format!("as_path: prepend {}", self.choose(&["router.asn", "3 times 2", "150"])),
        ];
        let rows = rows.into_iter().filter(|_| self.rng.random_bool(0.4));
        format!("{{ {} }}", rows.chain([format!("communities: {change}")]).join(", "))
    }
}

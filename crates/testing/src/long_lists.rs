//! A policy with a long list of each kind, and random edits of it. It fits a generated network.

use itertools::Itertools;
use metaroute_network::Network;
use metaroute_policy::Sources;
use rand::Rng;
use rand::seq::IndexedRandom;

/// `@N@` stands for list N, and each `«A|B»` for one of its alternatives.
const FILES: [(&str, &str); 7] = [
    (
        "main.mr",
        r#"«|# A comment.
        »import "«a|b»/rules.mr"
        attribute link.relation: enum(«customer, peer|peer, customer», provider, internal)
        attribute link.delay_us: 0..500_000  attribute link.metric: optional 0..1_000_000
        attribute router.asn: 0..4_294_967_295  attribute router.region: symbol(64)
        let hops = distance(max = 255) { originate 0  extend add 1 }
        let cost = distance(max = 1_000_000) {
            originate @0@ 0
            extend do { «chain|(if link.metric != absent then chain else add 2)», choose(«is_peer|route.hops > 2», add «1|2»),
                match router.name { @1@ _ => keep }, match link.metric { absent => keep, _ => steps }, steps } }
        let marks = tags(router.region, rank = «none|cost { "r01": 0, _: 0 }») { originate {}  extend do { @2@ } }
        let is_local = router.region == neighbor.region
        let chain = @3@ keep
        policy main = filter(lex(cost, hops, marks)) { @4@ deny is_peer and is_listed «|deny is_listed and is_slow» }
        «|let unused = is_listed or router.name == "unused"»"#,
    ),
    ("a/rules.mr", RULES),
    ("b/rules.mr", RULES),
    ("a/list.txt", "«@P@|@P@\n@P@ exact»"),
    ("b/list.txt", "@P@"),
    ("list.txt", "«@P@|@P@»"),
    ("«0|zz».txt", "# It shifts the indexes of the other files."),
];
const RULES: &str = r#"
    let is_peer = link.relation == «peer|provider»  let is_slow = link.delay_us > «900|2000»
    let extra = link.relation == customer  let fallback = add «3|4»
    let shared = [«@P@|@P@, @P@»]  let eight = [shared, shared, shared, shared, shared, shared, shared, shared]
    let large = [eight, eight, eight, @P@]
    let at(name) = «router|neighbor».name == name  «|let true = is_slow»
    let when(condition, action) = if condition then action else keep
    let choose(«extra|other», fallback) = @5@ fallback
    let steps = do { @6@ }
    let is_listed = @7@ false
    @8@"#;
const ITEMS: [&str; 9] = [
    "if router.name == R and prefix in [P] then N else",
    "\"K\" => A,",
    "if C then insert G else keep,",
    "if C then A else",
    "deny C",
    "if C then A else",
    "when(C, A),",
    "C or",
    "let dK = T",
];
const DEFINITION_COUNT: usize = 200;
const TESTS: [&str; 19] = [
    "is_local",
    "link.delay_us > N00",
    "link.delay_us <= N00 and link.delay_us != 7",
    "neighbor.name in [R, R, R]",
    "not neighbor.region in [G, R]",
    "router.region == G",
    "route.hops > N",
    "route.marks has G",
    "prefix in [P, P]",
    "not prefix in [P]",
    "prefix in [P, shared]",
    "prefix in shared",
    "prefix in prefixes(\"list.txt\") exact",
    "link.relation == peer",
    "link.metric != absent",
    "is_slow",
    "extra",
    "true",
    "(is_peer or at(R))",
];
const ACTIONS: [&str; 5] = ["add N", "keep", "fallback", "add link.delay_us", "when(T, add N)"];
const ERRORS: [&str; 6] = ["misspelled", "(", "link.metric", "10.0.0.1/8", "\"", "prefix in prefixes(\"missing.txt\")"];

#[derive(Clone)]
pub struct LongLists {
    routers: Vec<String>,
    prefixes: Vec<String>,
    lists: Vec<Vec<String>>,
    choices: [bool; 32],
    item_count: usize,
    separator: &'static str,
}

impl LongLists {
    /// One of the lists has `max_length` items, and the others a tenth as many.
    pub fn new(rng: &mut impl Rng, network: &Network, max_length: usize) -> Self {
        let mut policy = Self {
            routers: network.list_routers().map(|router| network.get_router_name(router).to_owned()).collect(),
            prefixes: network
                .list_destinations()
                .map(|destination| network.get_prefix(destination).to_string())
                .collect(),
            lists: Vec::new(),
            choices: rng.random(),
            item_count: 0,
            separator: [
                "\n",
                " ",
                "  # A long comment, so that the file has more chunks than it would have without it.\n",
            ]
            .choose(rng)
            .unwrap(),
        };
        let longest = rng.random_range(..ITEMS.len() - 1);
        for list in 0..ITEMS.len() {
            let length = if list == longest { max_length } else { max_length / 10 };
            policy.item_count = 0;
            let items = (0..if list == ITEMS.len() - 1 { DEFINITION_COUNT } else { length })
                .map(|_| policy.create_item(rng, list))
                .collect();
            policy.lists.push(items);
        }
        Self { item_count: max_length.max(DEFINITION_COUNT), ..policy }
    }

    fn create_item(&mut self, rng: &mut impl Rng, list: usize) -> String {
        let key = self
            .routers
            .get(self.item_count)
            .filter(|_| list == 1)
            .cloned()
            .unwrap_or_else(|| self.item_count.to_string());
        self.item_count += 1;
        self.expand_template(rng, ITEMS[list]).replace('K', &key)
    }

    fn expand_template(&self, rng: &mut impl Rng, template: &str) -> String {
        let expand_character = |character| match character {
            'C' => {
                let template = ["at(R) and T", "at(R) and dD", "at(R) and prefix in large"][[1, 2]
                    .into_iter()
                    .filter(|&power| rng.random_ratio(1, 20u32.pow(power)))
                    .max()
                    .unwrap_or(0)
                    as usize];
                self.expand_template(rng, &format!("{template} and T"))
            }
            'T' | 'A' => {
                let template = if character == 'T' { &TESTS[..] } else { &ACTIONS }.choose(rng).unwrap();
                self.expand_template(rng, template)
            }
            'R' => format!("{:?}", self.routers.choose(rng).unwrap()),
            'P' => self.prefixes.choose(rng).unwrap().clone(),
            'G' => format!("\"r0{}\"", rng.random_range(0..6)),
            'D' => rng.random_range(..DEFINITION_COUNT).to_string(),
            'N' => rng.random_range(1..10).to_string(),
            _ => String::from(character),
        };
        template.chars().map(expand_character).collect()
    }

    /// Inserts, removes, moves or replaces an item, or takes another alternative in a file.
    pub fn apply_edit(&mut self, rng: &mut impl Rng) {
        let list = rng.random_range(..ITEMS.len());
        let (item, items) = (self.create_item(rng, list), &mut self.lists[list]);
        let [index, other] = [(); 2].map(|()| rng.random_range(..items.len()));
        match rng.random_range(0..6) {
            0 => items.insert(index, item),
            1 => items.swap(index, other),
            2 | 3 if list == ITEMS.len() - 1 => {
                items[index] = [items[index].split_once('=').unwrap().0, item.split_once('=').unwrap().1].join("=")
            }
            2 => items[index] = item,
            3 => _ = items.remove(index),
            _ => self.choices[rng.random_range(..self.choices.len())] ^= true,
        }
    }

    /// Replaces a word of an item by one that is usually an error.
    pub fn insert_error(&mut self, rng: &mut impl Rng) {
        let items = &mut self.lists[rng.random_range(..ITEMS.len())];
        let index = rng.random_range(..items.len());
        let mut words = items[index].split(' ').collect_vec();
        let position = rng.random_range(..words.len());
        words[position] = ERRORS.choose(rng).unwrap();
        items[index] = words.join(" ");
    }

    pub fn to_sources(&self) -> Sources {
        let (mut choices, mut prefixes) = (self.choices.iter().cycle(), self.prefixes.iter().cycle());
        let mut expand_file = |template: &str| -> String {
            let expand_part = |(index, part): (usize, &str)| match part {
                _ if index % 2 == 0 => part.to_owned(),
                "P" => prefixes.next().unwrap().clone(),
                _ => self.lists[part.parse::<usize>().unwrap()].join(self.separator),
            };
            let text: String = template.split('@').enumerate().map(expand_part).collect();
            let parts = text.split(['«', '»']).map(|part| {
                part.split_once('|')
                    .map_or(part, |(first, second)| if *choices.next().unwrap() { first } else { second })
            });
            parts.collect()
        };
        Sources::new("main.mr", FILES.iter().map(|(name, text)| (expand_file(name), expand_file(text))).collect())
    }
}

//! A result that reuses the cache equals the result of an empty cache. The cache belongs to the process, so this is the
//! only test of its binary.

use itertools::Itertools;
use metaroute_policy::memo::clear_cache;
use metaroute_policy::{Sources, compile, compile_submission};
use metaroute_prover::check_root;
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use rand::seq::IndexedRandom;

/// Each file has one of the alternatives between `<` and `>`.
const TEMPLATES: [(&str, &str); 7] = [
    (
        "main.mr",
        r#"<|# A comment.
        >import "rules.mr" <|||import "a.mr">
        attribute link.cost: <0|1>..9  attribute router.asn: 1..99
        let marks = tags(0..<3|9>, rank = none) { originate <{}|{1}> extend if link.cost == 0 then insert <1|2> else keep }
        let cost = distance(max = 99) { originate 0 extend if <is_listed|router.name == "b" or is_listed> then <add 1|keep|set 5> else add link.cost }
        policy <p|renamed> = filter(lex(cost, marks)) {
            deny <route.marks has 1|route.marks has 2|not route.marks has 1|link.cost == 0>
            deny <rpki_invalid|not rpki_valid>("vrps.csv", neighbor.asn)
            deny <|not> prefix in <prefixes("list.txt")|prefixes("list.json")|blocks|[blocks, prefixes("list.txt")]> <|exact> }"#,
    ),
    (
        "rules.mr",
        r#"let blocks = [10.0.0.0/8<|, # A bracket ] in a comment.
            11.0.0.0/8 le 9|, 2001:db8::/32><|,|, more|||, 10.0.0.1/8>] let more = [12.0.0.0/8]
        let is_listed = <prefix in blocks|prefix in [10.0.0.0/8] exact|router.name == "a"|prefix in more|prefix in blokcs>"#,
    ),
    ("a.mr", "<|let extra = 1|let more = 2>"),
    ("b.txt", "<|10.0.0.0/8>"),
    ("list.txt", "<10.0.0.0/8|10.0.0.0/7|12.0.0.0/8 10.0.0.0/8|10.0.0.0/8 12.0.0.0/8|# Empty.|10.0.0.0/8 title>"),
    ("list.json", r#"{"list": [<|{"prefix": "10.0.0.0/8", "exact": true}|{"prefix": "12.0.0.0/8", "exact": true}>]}"#),
    ("vrps.csv", "ASN,IP Prefix,Max Length\nAS<7|100>,<10|12>.0.0.0/8,<8|24|32|32|32|33>\n"),
];

/// `choices` has a random number for each list of alternatives. A file without text is left out.
fn build_sources(choices: &[usize]) -> Sources {
    let mut choices = choices.iter();
    let files = TEMPLATES.map(|(name, template)| {
        let parts = template.split(['<', '>']).map(|part| part.split('|').collect_vec());
        let text: String =
            parts.map(|alternatives| alternatives[choices.next().unwrap() % alternatives.len()]).collect();
        (name.to_owned(), text)
    });
    Sources::new("main.mr", files.into_iter().filter(|(_, text)| !text.is_empty()).collect())
}

fn describe_results(sources: &Sources) -> String {
    let submission_errors = compile_submission(sources).err();
    let stored = compile(sources).map(|policy| (check_root(&policy), policy));
    format!("{submission_errors:?} {stored:?}")
}

#[test]
fn warm_results_equal_cold_results() {
    let mut results = Vec::new();
    for_each_seed(12, |seed| {
        let mut rng = create_rng(seed);
        let mut choices = [0; 64];
        let apply_edit = |_| {
            (0..3).for_each(|_| {
                choices[rng.random_range(..choices.len())] = *[0, 0, 1, 1, 2, 3, 4, 5].choose(&mut rng).unwrap()
            });
            build_sources(&choices)
        };
        let versions = (0..80).map(apply_edit).collect_vec();
        let warm_results = versions.iter().map(describe_results).collect_vec();
        for (sources, warm_result) in versions.iter().zip(&warm_results) {
            clear_cache();
            assert_eq!(*warm_result, describe_results(sources), "{sources:?}");
        }
        results.extend(warm_results);
    });
    for outcome in ["accepted: true", "accepted: false", "invariant: [\"", "has host bits set", "needs `exact`"] {
        assert!(results.iter().any(|result| result.contains(outcome)), "no result contains {outcome}");
    }

    let [old, new] = [[0; 64], [1; 64]].map(|mut choices| {
        choices[2..].fill(0);
        compile(&build_sources(&choices)).unwrap()
    });
    assert_ne!(old.sources, new.sources);
    for (old_list, new_list) in old.program.prefix_lists.iter().zip_eq(&new.program.prefix_lists) {
        assert!(std::ptr::eq(old_list.ranges(), new_list.ranges()), "two versions do not share {}", old_list.name);
    }
}

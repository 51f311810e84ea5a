//! Times each stage, cold and after an edit: `cargo bench -p metaroute-prover [-- /PATH/POLICY.mr...]`.
//! Without a path, it times the examples and generated policies.

use std::fs;
use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ipnet::Ipv4Net;
use itertools::Itertools;
use metaroute_policy::memo::clear_cache;
use metaroute_policy::{Sources, compile};
use metaroute_prover::{check, check_root};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/policies");
const COLUMNS: [&str; 7] =
    ["cold load", "cold compile", "cold check", "comment compile", "comment proof", "edit compile", "edit proof"];
const PREFIXES_PER_RULE: u32 = 100;

/// Scattered prefixes of lengths 16 to 24. Some contain those of other rules.
fn build_prefix_list(rule: u32) -> String {
    let build_prefix =
        |index: u32| Ipv4Net::new_assert(Ipv4Addr::from_bits(index.wrapping_mul(0x9e37_79b1)), 16 + (index % 9) as u8);
    format!(
        "[{}]",
        (rule * PREFIXES_PER_RULE..(rule + 1) * PREFIXES_PER_RULE).map(|index| build_prefix(index).trunc()).join(", ")
    )
}

/// The components of `rasmark.mr` under `rule_count` rules of several shapes.
fn build_large_policies(rule_count: u32) -> [(&'static str, Sources); 6] {
    let join_rules = |build_rule: &dyn Fn(u32, String) -> String| {
        (0..rule_count).map(|rule| build_rule(rule, build_prefix_list(rule))).join("\n")
    };
    let denials = join_rules(&|rule, list| {
        format!("deny router.name == \"edge{rule}\" and route.delay > {} and prefix in {list}", rule % 9)
    });
    let tag_denials = join_rules(&|rule, list| format!("deny route.regions has \"r{rule}\" and prefix in {list}"));
    let clauses = join_rules(&|rule, list| format!("if prefix in {list} then add {} else", rule + 1));
    let preferences =
        join_rules(&|rule, list| format!("if prefix in {list} and link.relation == peer then limit {rule} else"));
    let marks = join_rules(&|rule, list| format!("if prefix in {list} then insert {rule} else keep,"));
    let example = fs::read_to_string(format!("{EXAMPLES}/accepted/rasmark.mr")).unwrap();
    let declarations = example.split("policy ").next().unwrap();
    let bodies = [
        ("deny", format!("filter(lex(class, regions, delay, hops)) {{ {denials} }}")),
        (
            "deny, rejected",
            format!("filter(lex(class, regions, delay)) {{ {denials} deny not prefix in [10.0.0.0/8] }}"),
        ),
        ("deny by tag", format!("filter(lex(class, regions, delay, hops)) {{ {tag_denials} }}")),
        (
            "route map",
            format!(
                "lex(class, distance(max = 1000000) {{ originate 0 extend {clauses} keep }}, regions, delay, hops)"
            ),
        ),
        ("preference map", format!("lex(bandwidth(max = 1000) {{ originate 1000 extend {preferences} keep }}, hops)")),
        (
            "tagging",
            format!("lex(class, tags(0..1023, rank = count) {{ originate {{}} extend do {{ {marks} }} }}, hops)"),
        ),
    ];
    bodies.map(|(name, body)| (name, Sources::from_text("large.mr", format!("{declarations} policy large = {body}"))))
}

/// What the leader computes for a verdict. Returns the times of the compiler and of the prover.
fn time_verdict(sources: &Sources) -> [Duration; 2] {
    let (policy, compile_time) = measure_time(|| compile(sources).unwrap());
    [compile_time, measure_time(|| check_root(&policy)).1]
}

fn measure_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (black_box(run()), start.elapsed())
}

/// The edit declares an attribute in the root file, so no proof and no compiled rule can be reused.
fn print_timings(name: &str, load_sources: impl Fn() -> Sources) {
    let time_stages = |_| {
        clear_cache();
        let (mut sources, load_time) = measure_time(&load_sources);
        clear_cache();
        let (policy, compile_time) = measure_time(|| compile(&sources).unwrap());
        let check_time = measure_time(|| check(&policy)).1;
        time_verdict(&sources);
        let edit_times = ["\n# comment", "\nattribute link.unused: 0..1"].map(|line| {
            sources.files.get_mut(&sources.root).unwrap().push_str(line);
            time_verdict(&sources)
        });
        [&[load_time, compile_time, check_time], edit_times.as_flattened()].concat()
    };
    let runs = (0..5).map(time_stages).collect_vec();
    let get_median = |column| runs.iter().map(|times: &Vec<Duration>| times[column]).sorted().nth(2).unwrap();
    println!("{} {name}", (0..COLUMNS.len()).map(|column: usize| format!("{:>16.1?}", get_median(column))).join(""));
}

fn main() {
    println!("{}", COLUMNS.map(|column| format!("{column:>16}")).concat());
    let paths = std::env::args().filter(|argument| argument.ends_with(".mr")).collect_vec();
    if !paths.is_empty() {
        return paths.iter().for_each(|path| print_timings(path, || Sources::load(path.as_ref()).unwrap()));
    }
    for directory in ["accepted", "rejected"] {
        for path in fs::read_dir(format!("{EXAMPLES}/{directory}")).unwrap().map(|entry| entry.unwrap().path()).sorted()
        {
            print_timings(&path.file_name().unwrap().to_string_lossy(), || Sources::load(&path).unwrap());
        }
    }
    for rule_count in [10, 100, 1000] {
        for (name, sources) in build_large_policies(rule_count) {
            print_timings(&format!("{rule_count} x {name}"), || sources.clone());
        }
    }
}

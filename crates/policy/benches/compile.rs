//! Times compilation and prefix lookups at growing sizes: `cargo bench -p metaroute-policy`.

use std::hint::black_box;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ipnet::{IpNet, Ipv4Net};
use itertools::Itertools;
use metaroute_policy::{PrefixIndex, Sources, compile};

const PREFIXES_PER_RULE: u32 = 100;
const LOOKUP_COUNT: u32 = 1_000_000;

/// Distinct /24 prefixes in a scattered order.
fn build_prefix(index: u32) -> IpNet {
    Ipv4Net::new_assert(Ipv4Addr::from_bits(index.wrapping_mul(0x9e37_79b1) << 8), 24).into()
}

fn build_sources(rule_count: u32) -> Sources {
    let build_rule = |rule: u32| {
        let prefixes = (rule * PREFIXES_PER_RULE..(rule + 1) * PREFIXES_PER_RULE).map(build_prefix).join(", ");
        format!("deny router.name == \"edge{rule}\" and prefix in [{prefixes}]")
    };
    let rules = (0..rule_count).map(build_rule).join("\n");
    Sources::from_text(
        "large.mr",
        format!("policy large = filter(distance(max = 255) {{ originate 0 extend add 1 }}) {{ {rules} }}"),
    )
}

fn measure_median<T>(run: impl Fn() -> T) -> Duration {
    let durations = (0..5).map(|_| {
        metaroute_policy::memo::clear_cache();
        let start = Instant::now();
        black_box(run());
        start.elapsed()
    });
    durations.sorted().nth(2).unwrap()
}

fn main() {
    let probes = (0..LOOKUP_COUNT).map(build_prefix).collect_vec();
    println!("{:>6} {:>9} {:>10} {:>10} {:>12}", "rules", "prefixes", "compile", "index", "1M lookups");
    for rule_count in [1, 10, 100, 1000, 4000] {
        let sources = build_sources(rule_count);
        let lists = compile(&sources).unwrap().program.prefix_lists.clone();
        let index = PrefixIndex::new(&lists);
        let prefix_count = rule_count * PREFIXES_PER_RULE;
        let compile_time = measure_median(|| compile(&sources));
        let index_time = measure_median(|| PrefixIndex::new(&lists));
        let lookup_time = measure_median(|| {
            assert_eq!(probes.iter().map(|probe| index.find_lists(probe).len()).sum::<usize>(), prefix_count as usize);
        });
        println!("{rule_count:>6} {prefix_count:>9} {compile_time:>10.1?} {index_time:>10.1?} {lookup_time:>12.1?}");
    }
}

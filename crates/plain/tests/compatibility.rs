//! The proof of compatibility against runs in which each router has either version.

use metaroute_plain::find_mixed_counterexample;
use metaroute_prover::{compute_compatibility_key, find_incompatibility, is_accepted};
use metaroute_testing::{Safety, Scale, compile_policy, for_each_seed, generate_policy};

const TRIAL_COUNT: u64 = 60;

/// Pairs each accepted policy with the previous one, and with the previous one that ranks its weights alike.
#[test]
fn only_incompatible_pairs_are_unstable() {
    let mut sources_by_order = std::collections::HashMap::new();
    let (mut compatible_count, mut unstable_count) = (0, 0);
    for_each_seed(1500, |seed| {
        let source =
            generate_policy(seed, Scale::Small, if seed % 2 == 0 { Safety::Arbitrary } else { Safety::Accepted });
        let policy = compile_policy(&source);
        if !is_accepted(&policy) {
            return;
        }
        let order: String = compute_compatibility_key(&policy).lines().take(policy.program.components.len()).collect();
        for base_source in
            [order, String::new()].into_iter().filter_map(|key| sources_by_order.insert(key, source.clone()))
        {
            let base = compile_policy(&base_source);
            let is_compatible = find_incompatibility(&policy, &base).is_none();
            let example = find_mixed_counterexample(&policy, &base, TRIAL_COUNT);
            assert!(!is_compatible || example.is_none(), "{example:?}\n{source}\n{base_source}");
            compatible_count += usize::from(is_compatible);
            unstable_count += usize::from(example.is_some());
        }
    });
    println!("{compatible_count} pairs are compatible, and {unstable_count} others are unstable");
    assert!(compatible_count > 0 && unstable_count > 0);
}

//! The ties of `multipath`, from empty tables and after each kind of repair.

use metaroute_testing::{RandomCase, for_each_seed};
use rand::Rng;

use crate::{apply_model, assert_stable_state, converge_simulation, derive_model};

#[test]
fn ties_match_the_oracle_after_events_and_policy_changes() {
    let mut tie_count = 0;
    for_each_seed(300, |seed| {
        let mut case = RandomCase::new(seed);
        let single_path_policy = case.policy.clone();
        case.add_multipath();
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for _ in 0..6 {
            tie_count += assert_stable_state(&simulation).list_ties(&case.policy.program).concat().len();
            match case.rng.random_range(0..8) {
                0 => case.reset_events(),
                1 => {
                    simulation =
                        apply_model(&simulation, derive_model(&simulation, &single_path_policy, &case.network));
                    assert_stable_state(&simulation);
                }
                2 | 3 => {
                    let router = case.rng.random_range(0..case.network.router_count());
                    case.edit_policy(|source| {
                        let (head, body) = source.split_at(source.rfind("  = ").unwrap() + 4);
                        format!("{head}filter({body}) {{ deny neighbor.name == \"n{router}\" and prefix in [10.0.0.0/9 le 32] }}")
                    });
                }
                _ => case.apply_random_events(),
            }
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
        }
        assert_stable_state(&simulation);
    });
    assert!(tie_count > 10_000, "{tie_count}");
}

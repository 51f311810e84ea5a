//! `discard`, `aggregate` and `advertise`, from empty tables and after each kind of repair.

use metaroute_testing::{RandomCase, for_each_seed, list_pairs};
use rand::Rng;

use crate::{apply_model, assert_stable_state, converge_simulation, derive_model};

#[test]
fn route_rules_match_the_oracle_after_events_and_policy_changes() {
    let (mut discard_count, mut flip_count, mut suppressed_aggregate_count) = (0, 0, 0);
    for_each_seed(200, |seed| {
        let mut case = RandomCase::new(seed);
        if seed % 4 == 0 {
            case.add_multipath();
        }
        let first_policy = case.policy.clone();
        case.add_route_rules();
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for _ in 0..6 {
            let oracle = assert_stable_state(&simulation);
            let program = &case.policy.program;
            discard_count +=
                list_pairs(&case.network).filter(|&(router, id)| oracle.is_discarding(program, router, id)).count();
            let is_aggregate = |id: usize| program.attributes[id].name.starts_with("aggregate");
            suppressed_aggregate_count += oracle.suppressions().iter().filter(|&&(id, _)| is_aggregate(id)).count();
            match case.rng.random_range(0..10) {
                0 => case.reset_events(),
                1 => {
                    simulation = apply_model(&simulation, derive_model(&simulation, &first_policy, &case.network));
                    assert_stable_state(&simulation);
                }
                2 => {
                    case.policy = first_policy.clone();
                    case.add_route_rules();
                }
                3 => case.edit_policy(|source| source.replacen("then insert 2", "then insert 1", 1)),
                4 => case.edit_policy(|source| source.replacen("10.0.0.0/9 le 32", "10.128.0.0/9 le 32", 1)),
                _ => case.apply_random_events(),
            }
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
            flip_count += usize::from(simulation.model().bindings().suppressions() != oracle.suppressions());
        }
        assert_stable_state(&simulation);
    });
    println!("{discard_count} discards, {flip_count} flips, {suppressed_aggregate_count} suppressed aggregates");
    assert!(discard_count > 1_000 && flip_count > 100 && suppressed_aggregate_count > 50);
}

//! A compilation that reuses the segments and traces of other versions equals one that reuses nothing. The cache belongs to
//! the process, so this is the only test of its binary.

use itertools::Itertools;
use metaroute_network::{GeneratorOptions, generate_network};
use metaroute_policy::memo::clear_cache;
use metaroute_policy::{Action, Diagnostic, Operation, Policy, analyze, compile, compile_submission};
use metaroute_prover::check_root;
use metaroute_testing::{LongLists, create_rng, for_each_seed};
use rand::Rng;

fn describe_policy(policy: &Policy) -> String {
    let Policy { name, program, algebra, body_span, warnings, .. } = policy;
    format!("{:#?}", (name, body_span, warnings, check_root(policy)))
        + &format!("{program:?} {algebra:?}").replace("Span", "\n")
}

/// Both compilations have segments, so this checks their spans against the text.
fn assert_right_spans(Policy { program, sources, .. }: &Policy) {
    for denial in &program.denials {
        assert_eq!(sources.get_text(denial.span).rfind("deny "), Some(0));
    }
    for action in program.components.iter().flat_map(|component| component.extend.list_descendants()) {
        match action {
            Action::Apply(Operation::Keep, span) => assert_eq!(sources.get_text(*span), "keep"),
            Action::Apply(Operation::Add { .. }, span) => assert!(sources.get_text(*span).starts_with("add ")),
            _ => {}
        }
    }
    for &(symbol, span) in program.attributes.iter().flat_map(|attribute| &attribute.quoted_symbols) {
        assert_eq!(sources.get_text(span), format!("{:?}", program.symbols[symbol as usize]));
    }
}

#[test]
fn edits_of_long_lists_compile_as_from_an_empty_cache() {
    let network = generate_network(GeneratorOptions { destination_count: 100, ..GeneratorOptions::SMALL }).unwrap();
    let (network, mut cost_ratios, mut error_count) = (network.files.parse().unwrap(), Vec::new(), 0);
    for_each_seed(4, |seed| {
        let rng = &mut create_rng(seed);
        let mut policy = LongLists::new(rng, &network, 2000);
        let create_version = |_| {
            policy.apply_edit(rng);
            let mut version = policy.clone();
            if rng.random_ratio(1, 5) {
                version.insert_error(rng);
            }
            let sources = version.to_sources();
            (
                compile(&sources).ok(),
                compile_submission(&sources).err().map_or(Vec::new(), |errors| errors.items),
                sources,
            )
        };
        for (policy, errors, sources) in (0..30).map(create_version).collect_vec() {
            clear_cache();
            // An analysis uses no traces.
            let expected = analyze(&sources);
            assert_eq!(errors, [expected.errors, expected.submission_errors].concat());
            for Diagnostic { span, .. } in errors.iter().filter(|error| error.message.ends_with("`misspelled`")) {
                assert_eq!(sources.get_text(*span), "misspelled");
                error_count += 1;
            }
            let Some(expected) = expected.policy else { continue };
            let policy = policy.unwrap();
            let descriptions = [&policy, &expected].map(describe_policy);
            assert_eq!(
                descriptions[0].lines().zip_eq(descriptions[1].lines()).find(|(left, right)| left != right),
                None
            );
            assert_right_spans(&policy);
            cost_ratios.push(expected.checked_step_count / policy.checked_step_count);
        }
    });
    // The comparisons show nothing unless most of the work was reused.
    cost_ratios.sort_unstable();
    assert!(error_count > 0 && cost_ratios[cost_ratios.len() / 2] >= 2, "{error_count} errors, {cost_ratios:?}");
}

//! Mutation fuzzing of the parser, checker, evaluator and renderer. `PROPTEST_CASES` sets the case count.

use std::sync::LazyLock;

use metaroute_policy::{ABSENT, Context, Domain, Operand, Program, Sources, Value, analyze};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::load_examples;

static EXAMPLES: LazyLock<Vec<Sources>> = LazyLock::new(load_examples);
static DICTIONARY: LazyLock<Vec<&str>> = LazyLock::new(|| {
    let extras =
        ["281474976710656", "0", "absent", "clear", "prohibit", "true", "_", "\"", "é", "\u{feff}", "\r", "\t", "\0"];
    EXAMPLES
        .iter()
        .flat_map(|sources| sources.files.values())
        .flat_map(|text| split_tokens(text))
        .chain(extras.repeat(20))
        .collect()
});

/// Splits text, without its comments, into words and single characters.
fn split_tokens(text: &str) -> Vec<&str> {
    let is_separator = |character: char| !character.is_alphanumeric() && character != '_';
    let lines = text.split_inclusive('\n').filter(|line| !line.trim_start().starts_with('#'));
    let pieces = lines.flat_map(|line| line.trim_start().split_inclusive(is_separator));
    let tokens = pieces.flat_map(|piece| <[&str; 2]>::from(piece.split_at(piece.trim_end_matches(is_separator).len())));
    tokens.filter(|token| !token.is_empty()).collect()
}

fn mutate_tokens(tokens: &mut Vec<&str>, (kind, target, donor): (u8, Index, Index)) {
    let (index, other) = (target.index(tokens.len()), donor.index(tokens.len()));
    let classify = |token: &str| token.chars().next().map(|first| (first.is_alphabetic(), first.is_numeric()));
    match kind {
        0 => tokens[index] = "",
        1 => tokens.swap(index, other),
        2 => {
            _ = tokens
                .splice(index..index, DICTIONARY[donor.index(DICTIONARY.len())..].iter().take(other % 16).copied())
        }
        // Replacing a word by a word usually keeps the syntax valid, so the mutant reaches the checker.
        _ => {
            let Some(index) = (index..tokens.len()).find(|&index| tokens[index].starts_with(char::is_alphanumeric))
            else {
                return;
            };
            let donors = if kind % 2 == 0 { &tokens[other..] } else { &DICTIONARY[donor.index(DICTIONARY.len())..] };
            tokens[index] = donors.iter().find(|token| classify(token) == classify(tokens[index])).unwrap_or(&"0");
        }
    }
}

/// Values at the bounds of the declared domains, chosen by the bits of `seed`.
struct BoundaryContext<'a> {
    program: &'a Program,
    seed: u64,
}

impl Context for BoundaryContext<'_> {
    fn get_value(&self, operand: Operand) -> Value {
        let id = operand.get_attribute().unwrap();
        let choice =
            self.seed.rotate_right(8 * id as u32 + 4 * u32::from(matches!(operand, Operand::Neighbor(_)))) % 16;
        match &self.program.attributes[id].domain {
            _ if self.program.attributes[id].is_optional && choice < 4 => ABSENT,
            Domain::Integer { min, max } => [*min, *max][choice as usize % 2],
            Domain::Enum(values) => values[choice as usize % values.len()],
            Domain::Symbol { .. } => choice % 2,
        }
    }

    fn is_prefix_in(&self, list: usize) -> bool {
        self.seed.rotate_left(list as u32) & 1 == 1
    }
}

/// Sources with a policy either compile and evaluate, or have an error that renders.
fn exercise_compiler(sources: &Sources, has_policy: bool, seeds: &[u64]) {
    let analysis = analyze(sources);
    for error in &analysis.errors {
        assert!(error.to_report(sources).rendered.starts_with("error: "));
    }
    let Some(policy) = analysis.policy else {
        return assert!(!has_policy || !analysis.errors.is_empty(), "no policy and no error for {sources:?}");
    };
    let program = &policy.program;
    let Ok(mut weight) = program.originate(&BoundaryContext { program, seed: seeds[0] }) else { return };
    for &seed in seeds {
        if let Ok(extended) = program.extend(&weight, &BoundaryContext { program, seed }) {
            assert_eq!(program.compare(&weight, &extended), program.compare(&extended, &weight).reverse());
            weight = extended;
        }
    }
}

fn build_config() -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(5000, |count| count.parse().unwrap());
    ProptestConfig { cases, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn mutated_examples_never_panic(
        example: Index,
        file: Index,
        mutations in prop::collection::vec((0..10u8, any::<Index>(), any::<Index>()), 1..4),
        seeds: [u64; 6],
    ) {
        let mut sources = example.get(&EXAMPLES).clone();
        let file_index = file.index(sources.files.len());
        let text = sources.files.values_mut().nth(file_index).unwrap();
        let mut tokens = split_tokens(text);
        mutations.into_iter().for_each(|mutation| mutate_tokens(&mut tokens, mutation));
        *text = tokens.concat().into();
        exercise_compiler(&sources, sources.files[&sources.root].contains("\npolicy "), &seeds);
    }

    #[test]
    fn arbitrary_text_never_panics(text in r#"(let |policy |a = |[ -~]|[\r\n"/:.]|[0-9a-f]{1,3}|\PC){0,60}"#) {
        exercise_compiler(&Sources::from_text("fuzz.mr", text), false, &[0]);
    }
}

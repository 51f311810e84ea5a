//! Converts the regular expressions of AS-path and community lists to conditions.
//!
//! The spelling of an expression does not matter. Its DFA splits the numbers into intervals that it treats alike. A candidate
//! condition is derived from the transitions on those, and is used only if a search of the product automaton finds no difference.

use super::communities::{Pattern, get_field_max, subtract_patterns};
use super::condition::{Condition, format_range, test_members};
use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;
use itertools::Itertools;
use metaroute_frr::WELL_KNOWN_COMMUNITIES;
use regex_automata::dfa::{Automaton, StartKind, dense};
use regex_automata::util::{primitives::StateID, start, syntax};
use regex_automata::{Anchored, MatchKind};
use std::{collections::BTreeSet, hash::Hash, rc::Rc};

const MAX_DFA_BYTES: usize = 16 << 20;
const MAX_INTERVAL_COUNT: usize = 4096;
const MAX_TRANSITION_COUNT: usize = 1 << 22;

/// The states after a space and after a colon, and whether the text matches if it ends here.
type Outcome = (StateID, StateID, bool);
/// The first number of each interval with one outcome, in ascending order.
type Intervals = Rc<[(u64, Outcome)]>;

struct Expression {
    dfa: dense::DFA<Vec<u32>>,
    start: StateID,
    /// By state and number of digits, which may have leading zeros.
    intervals: HashMap<(StateID, u32), Intervals>,
}

impl Expression {
    /// Returns `None` for a syntax error, or for syntax that POSIX reads in another way.
    fn new(text: &str) -> Option<Self> {
        if text.contains('\\') || text.contains("(?") || !text.is_ascii() {
            return None;
        }
        let limit = Some(MAX_DFA_BYTES);
        let config = dense::Config::new().match_kind(MatchKind::All).start_kind(StartKind::Anchored).minimize(true);
        let dfa = (dense::Builder::new().configure(config.dfa_size_limit(limit).determinize_size_limit(limit)))
            .syntax(syntax::Config::new().unicode(false).utf8(false))
            .build(&format!(".*(?:{}).*$", text.replace('_', "(^|[,{}() ]|$)")))
            .ok()?;
        let start = dfa.start_state(&start::Config::new().anchored(Anchored::Yes)).ok()?;
        Some(Self { dfa, start, intervals: HashMap::default() })
    }

    fn compute_outcome(&self, state: StateID, text: &str) -> Outcome {
        let state = text.bytes().fold(state, |state, byte| self.dfa.next_state(state, byte));
        let is_match = self.dfa.is_match_state(self.dfa.next_eoi_state(state));
        (self.dfa.next_state(state, b' '), self.dfa.next_state(state, b':'), is_match)
    }

    fn is_match(&self, text: &str) -> bool {
        self.compute_outcome(self.start, text).2
    }

    /// Returns the intervals of the numbers that have one of `first_digits` and `count` further digits.
    fn split_by_digit(
        &mut self,
        state: StateID,
        first_digits: std::ops::Range<u8>,
        count: u32,
    ) -> Option<Vec<(u64, Outcome)>> {
        let mut result = Vec::new();
        for digit in first_digits {
            let next = self.dfa.next_state(state, b'0' + digit);
            if !self.intervals.contains_key(&(next, count)) {
                let intervals = match count.checked_sub(1) {
                    Some(count) => self.split_by_digit(next, 0..10, count)?,
                    None => vec![(0, self.compute_outcome(next, ""))],
                };
                self.intervals.insert((next, count), intervals.into());
            }
            let offset = u64::from(digit) * 10u64.pow(count);
            result.extend(self.intervals[&(next, count)].iter().map(|&(first, outcome)| (offset + first, outcome)));
        }
        result.dedup_by_key(|interval| interval.1);
        (result.len() <= MAX_INTERVAL_COUNT).then_some(result)
    }

    /// Returns the bounds and the outcome of each interval of `0..=max`.
    fn split_numbers(&mut self, state: StateID, max: u32) -> Option<Vec<([u32; 2], Outcome)>> {
        let parts = (0..=max.ilog10()).map(|count| self.split_by_digit(state, u8::from(count > 0)..10, count));
        let mut starts = parts.collect::<Option<Vec<_>>>()?.concat();
        starts.retain(|&(first, _)| first <= max.into());
        starts.dedup_by_key(|interval| interval.1);
        let ends = starts.iter().skip(1).map(|&(next, _)| next as u32 - 1).chain([max]);
        Some(starts.iter().zip(ends).map(|(&(first, outcome), last)| ([first as u32, last], outcome)).collect())
    }

    /// Returns the first number of each interval of `0..=max` that no state at the start of a number splits.
    fn list_interval_starts(&mut self, max: u32) -> Option<BTreeSet<u32>> {
        let (mut states, mut starts, mut index) = (IndexSet::from([self.start]), BTreeSet::new(), 0);
        while let Some(&state) = states.get_index(index) {
            for ([first, _], (after_space, after_colon, _)) in self.split_numbers(state, max)? {
                starts.insert(first);
                states.extend([after_space, after_colon]);
            }
            index += 1;
        }
        Some(starts)
    }

    /// Returns the automaton whose alphabet is `tokens`, which spaces separate.
    fn build_token_automaton(&self, tokens: &[String]) -> Option<TokenAutomaton> {
        let (mut states, mut transitions) = (IndexSet::from([self.start]), Vec::new());
        while let Some(&state) = states.get_index(transitions.len()) {
            let outcomes = tokens.iter().map(|token| self.compute_outcome(state, token));
            transitions.push(outcomes.map(|(next, _, is_match)| (states.insert_full(next).0, is_match)).collect());
            if states.len() * tokens.len() > MAX_TRANSITION_COUNT {
                return None;
            }
        }
        Some(TokenAutomaton(transitions))
    }

    /// Returns the values of `field_count` further fields with which the text matches.
    fn list_patterns(&mut self, state: StateID, field_count: usize, max: u32) -> Option<Vec<Pattern>> {
        let mut groups = Vec::<([u32; 2], Vec<Pattern>)>::new();
        for (bounds, (_, after_colon, is_match)) in self.split_numbers(state, max)? {
            let tails = match field_count {
                1 => Vec::from_iter(is_match.then(|| Pattern(Vec::new()))),
                _ => self.list_patterns(after_colon, field_count - 1, max)?,
            };
            match groups.last_mut() {
                Some((previous, previous_tails)) if *previous_tails == tails => previous[1] = bounds[1],
                _ => groups.push((bounds, tails)),
            }
        }
        let patterns = groups
            .iter()
            .flat_map(|(bounds, tails)| tails.iter().map(|tail| Pattern([&[*bounds], &tail.0[..]].concat())));
        Some(patterns.take(MAX_INTERVAL_COUNT + 1).collect_vec())
            .filter(|patterns| patterns.len() <= MAX_INTERVAL_COUNT)
    }
}

/// By state and token: the next state, and whether a list that ends with the token matches. State 0 is the start.
struct TokenAutomaton(Vec<Vec<(usize, bool)>>);

impl TokenAutomaton {
    /// Whether the automaton with the state `initial` and the transition function `step` matches the same nonempty lists.
    fn is_equivalent<S: Copy + Eq + Hash>(&self, initial: S, step: impl Fn(S, usize) -> (S, bool)) -> bool {
        let (mut pending, mut visited) = (vec![(0, initial)], HashSet::default());
        while let Some((state, other_state)) = pending.pop() {
            for (token, &(next, is_match)) in self.0[state].iter().enumerate() {
                let (other_next, is_other_match) = step(other_state, token);
                if is_match != is_other_match {
                    return false;
                }
                pending.extend(visited.insert((next, other_next)).then_some((next, other_next)));
            }
        }
        true
    }

    /// Whether a nonempty list matches exactly if one of its tokens does by itself.
    fn is_membership_test(&self) -> bool {
        self.is_equivalent(false, |has_member, token| [has_member || self.0[0][token].1; 2].into())
    }

    /// Returns the narrowest shape that each nonempty matching list has, or `None` if no list matches.
    fn find_narrowest_shape(&self) -> Option<Shape> {
        let (state_count, token_count) = (self.0.len(), self.0[0].len());
        let mut can_match = vec![false; state_count];
        while let Some(state) = (0..state_count).rfind(|&state| {
            !can_match[state] && self.0[state].iter().any(|&(next, is_match)| is_match || can_match[next])
        }) {
            can_match[state] = true;
        }
        let select_tokens = |rows: &[Vec<(usize, bool)>], allows_suffix: bool| {
            let is_used = |(next, is_match): (usize, bool)| is_match || allows_suffix && can_match[next];
            Some((0..token_count).map(|token| rows.iter().any(|row| is_used(row[token]))).collect())
        };
        let (mut states, mut lengths) = (BTreeSet::from([0]), Vec::new());
        for length in 1..=2 * state_count {
            lengths.extend(states.iter().flat_map(|&state| &self.0[state]).any(|step| step.1).then_some(length));
            states = states.iter().flat_map(|&state| &self.0[state]).map(|step| step.0).collect();
        }
        Some(Shape {
            tokens: [select_tokens(&self.0, true), select_tokens(&self.0[..1], true), select_tokens(&self.0, false)],
            // A matching list that is longer than the number of states has a part that can repeat.
            lengths: [Some(*lengths.first()?), lengths.last().copied().filter(|&length| length <= state_count)],
        })
    }

    /// Returns an equivalent shape without redundant parts.
    fn find_shape(&self) -> Option<Shape> {
        let mut shape = self.find_narrowest_shape().filter(|shape| shape.is_equivalent(self))?;
        for index in [0, 2, 1, 3, 4] {
            let mut wider = shape.clone();
            if index < 3 {
                wider.tokens[index] = None
            } else {
                wider.lengths[index - 3] = None
            }
            if wider.is_equivalent(self) {
                shape = wider;
            }
        }
        Some(shape)
    }
}

/// A conjunction of restrictions of a path. `None` restricts nothing.
#[derive(Clone)]
struct Shape {
    /// By token: whether it can be a member, the first member and the last member.
    tokens: [Option<Vec<bool>>; 3],
    /// The minimum and the maximum.
    lengths: [Option<usize>; 2],
}

impl Shape {
    fn is_equivalent(&self, automaton: &TokenAutomaton) -> bool {
        let [min, max] = self.lengths;
        automaton.is_equivalent((0, true), |(length, is_allowed): (usize, bool), token| {
            let [is_member, is_first, is_last] =
                self.tokens.each_ref().map(|own| own.as_ref().is_none_or(|own| own[token]));
            let is_allowed = is_allowed && is_member && (length > 0 || is_first);
            let length = (length + 1).min(min.max(max).unwrap_or(0) + 1);
            ((length, is_allowed), is_allowed && is_last && min <= Some(length) && max.is_none_or(|max| length <= max))
        })
    }

    fn matches_empty_path(&self) -> bool {
        self.tokens[1..] == [None, None] && self.lengths[0].is_none()
    }

    fn build_condition(&self, intervals: &[[u32; 2]]) -> Condition {
        let members = self.tokens[0].iter().map(|allowed| {
            test_members("route.path", format_intervals(intervals, allowed.iter().map(|is_allowed| !is_allowed)))
                .negate()
        });
        let ends = self.tokens[1..].iter().zip(["first", "last"]).filter_map(|(allowed, end)| {
            Some(Condition::new(match &format_intervals(intervals, allowed.as_ref()?.iter().copied())[..] {
                [asn] if !asn.contains('.') => format!("route.path {end} == {asn}"),
                items => format!("route.path {end} in [{}]", items.join(", ")),
            }))
        });
        let comparisons = match self.lengths {
            [min, max] if min == max => vec![("==", min)],
            [min, max] => vec![(">=", min), ("<=", max)],
        };
        let lengths = comparisons
            .into_iter()
            .filter_map(|(operator, bound)| Some(Condition::new(format!("route.path length {operator} {}", bound?))));
        Condition::conjoin(ends.chain(lengths).chain(members))
    }
}

/// Returns the selected `intervals`, with adjacent ones merged.
fn format_intervals(intervals: &[[u32; 2]], selection: impl Iterator<Item = bool>) -> Vec<String> {
    let selected = intervals.iter().zip(selection).filter_map(|(&bounds, is_selected)| is_selected.then_some(bounds));
    let merged =
        selected.coalesce(|own, next| if own[1] + 1 == next[0] { Ok([own[0], next[1]]) } else { Err((own, next)) });
    merged.map(|bounds| format_range(&bounds)).collect()
}

/// Returns the condition that holds exactly if `text` matches the path, and whether it matches the empty path.
pub(super) fn convert_path_expression(text: &str) -> Option<(Condition, bool)> {
    let mut expression = Expression::new(text)?;
    let matches_empty = expression.is_match("");
    let convert_alternatives = || {
        let alternatives = split_alternatives(text);
        let conditions =
            alternatives.iter().map(|own| Some(convert_path_expression(Some(own).filter(|own| **own != text)?)?.0));
        Some(Condition::disjoin(conditions.collect::<Option<Vec<_>>>()?))
    };
    Some((convert_whole_path(&mut expression, matches_empty).or_else(convert_alternatives)?, matches_empty))
}

fn convert_whole_path(expression: &mut Expression, matches_empty: bool) -> Option<Condition> {
    // No path has the AS 0.
    let starts = expression.list_interval_starts(u32::MAX)?.into_iter().map(|first| first.max(1)).dedup().collect_vec();
    let ends = starts.iter().skip(1).map(|next| next - 1).chain([u32::MAX]);
    let intervals = starts.iter().zip(ends).map(|(&first, last)| [first, last]).collect_vec();
    let automaton = expression.build_token_automaton(&starts.iter().map(u32::to_string).collect_vec())?;
    let (condition, holds_for_empty) = match automaton.find_shape() {
        Some(shape) => (shape.build_condition(&intervals), shape.matches_empty_path()),
        None if automaton.is_membership_test() => {
            (test_members("route.path", format_intervals(&intervals, automaton.0[0].iter().map(|step| step.1))), false)
        }
        None => return None,
    };
    Some(match (matches_empty, holds_for_empty) {
        (true, false) => Condition::disjoin([Condition::new("route.path length == 0"), condition]),
        (false, true) => Condition::conjoin([Condition::new("route.path length > 0"), condition]),
        _ => condition,
    })
}

/// Splits `text` at each `|` outside parentheses.
fn split_alternatives(text: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_separator = |character| {
        depth += i32::from(character == '(') - i32::from(character == ')');
        character == '|' && depth == 0
    };
    text.split(is_separator).collect()
}

/// What the expression of an expanded community list matches.
#[derive(Clone)]
pub(super) struct CommunityExpression {
    /// The communities that match by themselves.
    pub patterns: Vec<Pattern>,
    /// Whether it matches every list, even the empty one.
    pub matches_all: bool,
    /// Whether a list matches exactly if it has one of `patterns`. FRR matches the text of the whole list.
    pub is_membership_test: bool,
}

pub(super) fn convert_community_expression(text: &str, field_count: usize) -> Option<CommunityExpression> {
    let (mut expression, max) = (Expression::new(text)?, get_field_max(field_count));
    let mut patterns = expression.list_patterns(expression.start, field_count, max)?;
    let names = WELL_KNOWN_COMMUNITIES.iter().filter(|_| field_count == 2);
    for (fields, name) in names.clone() {
        // FRR prints these by name.
        let community = [Pattern::parse(name)?];
        match (expression.is_match(&fields.iter().join(":")), expression.is_match(name)) {
            (true, false) => patterns = subtract_patterns(patterns, &community),
            (false, true) => patterns.extend(community),
            _ => {}
        }
    }
    let starts = expression
        .list_interval_starts(max)
        .filter(|starts| starts.len().pow(field_count as u32) <= MAX_TRANSITION_COUNT);
    let automaton = starts.and_then(|starts| {
        let numbers =
            vec![&starts; field_count].into_iter().multi_cartesian_product().map(|fields| fields.iter().join(":"));
        expression.build_token_automaton(&numbers.chain(names.map(|(_, name)| name.to_string())).collect_vec())
    });
    let matches_empty = expression.is_match("");
    let matches_all = matches_empty && automaton.as_ref().is_some_and(|own| own.is_equivalent((), |(), _| ((), true)));
    let is_membership_test = !matches_empty && automaton.is_some_and(|own| own.is_membership_test());
    Some(CommunityExpression { patterns, matches_all, is_membership_test })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn path_expression_becomes_its_condition() {
        for (text, expected) in [
            (".*", Some("true")),
            ("^$", Some("route.path length == 0")),
            (".+", Some("route.path length > 0")),
            ("_64501_", Some("route.path has 64501")),
            (".*_(174|3356)_.*", Some("route.path has any [174, 3356]")),
            ("_6451[2-9]_|_645[2-9][0-9]_|_64[6-9][0-9][0-9]_", Some("route.path has 64512..64999")),
            ("^64501_", Some("route.path first == 64501")),
            ("_64501$", Some("route.path last == 64501")),
            ("^64501$", Some("route.path first == 64501 and route.path length <= 1")),
            ("^7(_7)*$", Some("route.path length > 0 and not route.path has any [1..6, 8..4294967295]")),
            ("^7(_[0-9]+)*_(8|9|20)$", Some("route.path first == 7 and route.path last in [8..9, 20]")),
            ("^([0-9]+ ){3}", Some("route.path length >= 4")),
            ("^7_|_8$", Some("route.path first == 7 or route.path last == 8")),
            ("_7_8_", None),
            ("64501", None),
            (r"^([0-9]+)(_\1)*$", None),
            ("(", None),
        ] {
            assert_eq!(convert_path_expression(text).map(|result| result.0.to_string()).as_deref(), expected, "{text}");
        }
    }

    #[test]
    fn community_expression_becomes_its_patterns() {
        for (text, field_count, expected, is_membership_test) in [
            ("64500:.*", 2, "64500:*", true),
            ("_64500:1[0-9]{3}_", 2, "64500:1000..1999", true),
            ("_64500:1...", 2, "64500:1000..1999 64500:10000..19999", false),
            ("^64500:", 2, "64500:*", false),
            ("64500:666", 2, "64500:666 64500:6660..6669", true),
            ("_65535:666_", 2, "", true),
            ("no-export", 2, "65535:65281", true),
            ("_64500:[0-9]+:7_", 3, "64500:*:7", true),
        ] {
            let result = convert_community_expression(text, field_count).unwrap();
            assert_eq!(
                (&*result.patterns.iter().join(" "), result.is_membership_test),
                (expected, is_membership_test),
                "{text}"
            );
        }
    }
}

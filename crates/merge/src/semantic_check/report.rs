//! Describes a wrong merge: a route that shows it, and the lines of both edits that concern that route.

use super::solver::Input;
use super::step::{Step, StepKind};
use super::version::{Version, compute_symbol_key};
use crate::conflict::{BASE, DEPLOYED, LOCAL, MAX_EXCERPT_BYTES, MERGED};
use crate::item_diff::Item;
use crate::source_diff::abbreviate_text;
use crate::{ChangeSet, ChangedLine, ItemDiff};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::{Location, Value};
use std::fmt;

const VERSION_NAMES: [&str; 4] = ["the base", "yours", "theirs", "the merge"];
const MAX_LISTED_VALUE_COUNT: usize = 4;

/// Two edits whose texts merge, but not their effects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SemanticConflict {
    /// The line of each edit that most probably causes it.
    pub local: Option<ChangedLine>,
    pub deployed: Option<ChangedLine>,
    pub cause: String,
}

/// One indented line for each side, and one for the cause.
impl fmt::Display for SemanticConflict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, line) in [("yours: ", &self.local), ("theirs:", &self.deployed)] {
            if let Some(line) = line {
                writeln!(formatter, "  {label} {line}{}", if line.is_added { "" } else { " (removed)" })?;
            }
        }
        write!(formatter, "  {}", self.cause)
    }
}

pub(super) enum Violation<'a> {
    /// The edits of the components, or of their order, do not combine.
    Components,
    /// Those of `multipath` do not.
    Multipath,
    /// Those of the `aggregate` and `advertise` rules of one prefix do not.
    Dependencies,
    TooComplex,
    Route {
        /// `None` if the merge is wrong about whether the route is prohibited.
        component: Option<&'a str>,
        input: Box<Input<'a>>,
        /// By version: what it does with the route, apart from what all versions do.
        steps: [Vec<Step<'a>>; 4],
    },
}

/// What relates a line to a violation.
#[derive(Default)]
struct Evidence {
    prefix: Option<IpNet>,
    /// The attributes that must have one of some listed values, and the first of those values.
    values: Vec<(String, Vec<String>)>,
    /// By version: the actions and `deny` rules that apply.
    locations: [Vec<Location>; 4],
}

impl Violation<'_> {
    pub(super) fn to_conflict(&self, versions: [&Version; 4]) -> SemanticConflict {
        let mut evidence = Evidence::default();
        let cause = match self {
            Self::Components => {
                "The edits change the components of the policy, or how they rank routes, in different ways.".to_owned()
            }
            Self::Multipath => {
                "The edits change the routes over which `multipath` forwards in different ways.".to_owned()
            }
            Self::Dependencies => "Both edits change the `aggregate` or `advertise` rules of one prefix.".to_owned(),
            Self::TooComplex => "The edits are too large to compare their effects.".to_owned(),
            Self::Route { component, input, steps } => {
                evidence = Evidence::collect(input, steps, versions);
                evidence.describe_route(*component, steps)
            }
        };
        let [local_edit, deployed_edit] = [LOCAL, DEPLOYED]
            .map(|side| ItemDiff::from_sources(&versions[BASE].policy.sources, &versions[side].policy.sources));
        let local = evidence.select_line(&local_edit, LOCAL, &deployed_edit.to_change_set());
        let deployed = evidence.select_line(&deployed_edit, DEPLOYED, &local_edit.to_change_set());
        SemanticConflict { local, deployed, cause }
    }
}

impl Evidence {
    fn collect(input: &Input, steps: &[Vec<Step>; 4], versions: [&Version; 4]) -> Self {
        let merged = &versions[MERGED];
        let values = merged.list_operands().filter_map(|(operand, name)| {
            let ranges = input.assumptions.domains[&merged.get_variable(operand)].ranges();
            let is_restricted = !merged.compute_domain(operand).is_subset(&ranges.iter().copied().collect());
            if !is_restricted || ranges.iter().any(|(first, last)| first != last) {
                return None;
            }
            let format_value = |&(value, _): &(Value, Value)| {
                let mut symbols = versions.iter().flat_map(|version| &version.program.symbols);
                match merged.has_symbols(operand) {
                    true => symbols.find(|symbol| compute_symbol_key(symbol) == value).cloned(),
                    false => Some(value.to_string()),
                }
            };
            let texts = ranges.iter().filter_map(format_value).take(MAX_LISTED_VALUE_COUNT + 1).sorted().collect_vec();
            (!texts.is_empty()).then_some((name, texts))
        });
        let locations = std::array::from_fn(|version| {
            let spans = steps[version]
                .iter()
                .filter_map(|step| if let StepKind::Effect { span, .. } = step.kind { span } else { None });
            spans.map(|span| versions[version].policy.sources.locate_span(span)).collect()
        });
        Self { prefix: input.prefix, values: values.collect(), locations }
    }

    fn describe_route(&self, component: Option<&str>, steps: &[Vec<Step>; 4]) -> String {
        let values = self.values.iter().map(|(name, texts)| match &texts[..] {
            [text] => format!("{name} = {text}"),
            _ if texts.len() > MAX_LISTED_VALUE_COUNT => {
                format!("{name} in [{}, ...]", texts[..MAX_LISTED_VALUE_COUNT].join(", "))
            }
            _ => format!("{name} in [{}]", texts.join(", ")),
        });
        let route = self.prefix.map(|prefix| format!("prefix {prefix}")).into_iter().chain(values).join(", ");
        let describe_version = |version: usize| {
            let actions = self.locations[version]
                .iter()
                .map(|location| format!("`{}`", abbreviate_text(&location.text, MAX_EXCERPT_BYTES)));
            let outcome = match (component, steps[version].is_empty()) {
                (None, true) => "allows it".to_owned(),
                (None, false) => "prohibits it".to_owned(),
                (Some(_), true) => "runs none of the changed actions".to_owned(),
                (Some(_), false) if self.locations[version].is_empty() => "runs an unchanged rule".to_owned(),
                (Some(_), false) => format!("runs {}", actions.format(", ")),
            };
            format!("{} {outcome}", VERSION_NAMES[version])
        };
        let subject = component.map(|name| format!("`{name}` of ")).unwrap_or_default();
        let condition = if route.is_empty() { route } else { format!(" with {route}") };
        format!("For {subject}a route{condition}, {}.", (0..4).map(describe_version).format(", "))
    }

    /// Returns the line of the edit of `side` that has the most evidence, with the items that have it. What `other_edit`
    /// did too is less likely to be the cause.
    fn select_line(&self, diff: &ItemDiff, side: usize, other_edit: &ChangeSet) -> Option<ChangedLine> {
        let score_line = |line: &ChangedLine| {
            let is_in_line = |location: &Location| {
                location.file.ends_with(&line.file)
                    && line.excerpt.line.is_some_and(|number| (location.line..=location.end_line).contains(&number))
            };
            let has_action = self.locations[if line.is_added { side } else { BASE }].iter().any(is_in_line);
            let item_score = line.items.iter().map(|item| self.score_text(&item.text) + usize::from(has_action)).max();
            let other_items = if line.is_added { &other_edit.added } else { &other_edit.removed };
            let is_own = item_score > Some(0) && line.items.iter().any(|item| !other_items.contains(&item.hash));
            let file_score = self.score_text(&line.file.replace(['/', '.'], " "));
            (is_own, item_score, self.score_text(&line.excerpt.text) + file_score, line.is_added)
        };
        let mut line = diff.lines.iter().rev().max_by_key(|line| score_line(line))?.clone();
        let score_item = |item: &Item| self.score_text(&item.text);
        line.items = line.items.into_iter().max_set_by_key(score_item);
        Some(line)
    }

    /// Counts the values of the route that `text` names.
    fn score_text(&self, text: &str) -> usize {
        // JSON escapes the `/` of a prefix.
        let text = text.replace('\\', "");
        let words =
            text.split(|character: char| !character.is_alphanumeric() && !"_-.:/".contains(character)).collect_vec();
        let has_prefix =
            |prefix: &IpNet| words.iter().any(|word| word.parse().is_ok_and(|block: IpNet| block.contains(prefix)));
        let is_named = |value: &String| words.iter().any(|word| word == value || word.replace('_', "") == *value);
        let has_value = |(_, values): &&(String, Vec<String>)| values.iter().any(is_named);
        usize::from(self.prefix.as_ref().is_some_and(has_prefix)) + self.values.iter().filter(has_value).count()
    }
}

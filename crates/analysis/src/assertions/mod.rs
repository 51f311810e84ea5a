//! Assertions files: statements of intent that every policy must satisfy.

mod alternatives;
mod bind;
mod binding;
mod check;
mod difference;
mod examples;

mod claim_results;
mod fallback;
mod increase;
mod lanes;
mod limits;
mod measure;
mod never;
mod outcomes;
mod parse;
mod results;
mod screen;
mod selection;
mod sweeps;
mod transit;

use crate::Allowance;
use crate::error::{AnalysisError, Result};
pub(crate) use check::{Check, CheckResults, Checks, Margins, Violation};
pub(crate) use difference::CheckDifference;
pub(crate) use increase::SumComparison;
pub(crate) use lanes::{LaneChecker, LaneViolations};
pub(crate) use limits::{RouterLimit, UtilizationLimit};
pub(crate) use measure::UNKNOWN_SUM;
use metaroute_network::{Network, hash_text, list_lines_with};
use metaroute_policy::{Sources, compile};
use metaroute_selector::PrefixTree;
use metaroute_selector::split_outside_quotes;
use metaroute_selector::{ColumnTypes, PrefixItem, PrefixSelector, RouterSelector, RouterTable};
pub(crate) use never::list_claim_findings;
pub(crate) use results::{AssertionOutputs, describe_failure};
pub(crate) use screen::ViolationScreen;
use serde::{Deserialize, Serialize};
use std::cell::OnceCell;

/// Each assertion can cost a pass over all routes.
const MAX_ASSERTION_COUNT: usize = 10_000;
/// The size of an assertions file, which each job carries to every worker.
const MAX_FILE_BYTES: usize = 16 << 20;

/// A parsed assertions file. The default has no assertions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Assertions {
    file_name: String,
    /// A cache key that does not retain the selectors, which can be megabytes long.
    pub(crate) text_hash: u64,
    items: Vec<Assertion>,
    claims: Vec<never::Claim>,
    /// The standing exceptions, each with its line.
    pub(crate) exceptions: Vec<(u32, Allowance)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Assertion {
    line: u32,
    /// Abbreviated for reports.
    text: String,
    rule: Rule,
    /// The `from` clause.
    routers: RouterSelector,
    /// The `to` clause.
    prefixes: Option<PrefixSelector>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Rule {
    /// Packets are delivered.
    Reachable,
    Unreachable,
    /// Packets end at no origination but those of these routers.
    Origin(RouterSelector),
    /// No packet enters these routers and leaves them again.
    Avoid(RouterSelector),
    /// The sum of a link column over a packet's path is at most `limit`.
    Maximum {
        column: String,
        limit: u64,
    },
    /// The sum of a link column over a packet's path exceeds that in the base by at most `limit`.
    MaximumIncrease {
        column: String,
        limit: IncreaseLimit,
    },
    /// No link's load exceeds this fraction of its capacity.
    Utilization(f64),
    /// No router has more routes.
    RouteCount(u64),
    /// Packets that are delivered still are after any single failure of these kinds.
    Survives(Vec<crate::FailureKind>),
    /// There is no route.
    Prohibited,
    /// No route from a peer or provider passes to a peer or provider.
    ValleyFree,
    /// Only the routes to these prefixes differ from those of the base.
    OnlyChange(PrefixSelector),
    /// Packets are discarded.
    Discarded,
}

/// A factor on a decimal limit, so that the rounding of `f64` does not put an equal value over it.
pub(crate) const ROUNDING_MARGIN: f64 = 1.0 + 1e-14;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum IncreaseLimit {
    Absolute(u64),
    Percent(f64),
}

impl Assertion {
    fn needs_base(&self) -> bool {
        matches!(self.rule, Rule::OnlyChange(_) | Rule::MaximumIncrease { .. })
    }

    fn judges_packets(&self) -> bool {
        !matches!(self.rule, Rule::Prohibited | Rule::ValleyFree | Rule::OnlyChange(_))
    }

    /// Returns the items of the `to` clause that must select a destination and do not. An assertion that forbids a
    /// destination may name one that does not exist yet.
    fn list_unmatched_items(&self, network: &Network, tree: &PrefixTree) -> Vec<PrefixItem> {
        let selector = self.prefixes.as_ref().filter(|_| !matches!(self.rule, Rule::Prohibited | Rule::Unreachable));
        selector.map(|selector| selector.list_unmatched_items(network, tree)).unwrap_or_default()
    }
}

impl Assertions {
    /// Parses one assertion on each line. `file_name` is for error messages.
    pub fn parse(file_name: &str, text: &str) -> Result<Self> {
        if text.len() > MAX_FILE_BYTES {
            return Err(AnalysisError::Input(format!("{file_name}: the file exceeds {} MiB", MAX_FILE_BYTES >> 20)));
        }
        let mut assertions = Self { file_name: file_name.to_owned(), ..Self::default() };
        for (line, content) in list_lines_with(text, |line| split_outside_quotes(line, |character| character == '#')[0])
        {
            assertions
                .add_line(line, &content)
                .map_err(|message| AnalysisError::from_line(file_name, line, message))?;
        }
        Ok(Self { text_hash: if assertions.is_empty() { 0 } else { hash_text(text) }, ..assertions })
    }

    fn add_line(&mut self, line: u32, content: &str) -> Result<(), String> {
        match content.split_once(char::is_whitespace) {
            Some((name, exception)) if name.eq_ignore_ascii_case("allow") => {
                self.exceptions.push((line, exception.parse()?))
            }
            Some((name, _)) if name.eq_ignore_ascii_case("never") => {
                self.claims.push(never::Claim::parse(line, content)?)
            }
            _ => self.items.push(parse::parse_assertion(line, content)?),
        }
        match self.len().max(self.exceptions.len()) <= MAX_ASSERTION_COUNT {
            true => Ok(()),
            false => Err(format!("the file has more than {MAX_ASSERTION_COUNT} assertions or exceptions")),
        }
    }

    pub fn len(&self) -> usize {
        self.items.len() + self.claims.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Refuses an assertion that names a router, column or prefix that both `version` and `base` lack, since it could never
    /// fail.
    pub fn validate(&self, version: (&Network, &Sources), base: Option<(&Network, &Sources)>) -> Result<()> {
        if self.is_empty() && self.exceptions.is_empty() {
            return Ok(());
        }
        let read_types = |sources| compile(sources).map(|policy| ColumnTypes::new(&policy.program)).unwrap_or_default();
        let versions = std::iter::once(version).chain(base);
        let (tables, sources): (Vec<_>, Vec<_>) =
            versions.map(|(network, sources)| (RouterTable { network, types: read_types(sources) }, sources)).unzip();
        self.validate_claims(&tables, &sources)?;
        self.validate_names(tables)
    }

    /// `tables` has the version, then its base if there is one.
    fn validate_names(&self, tables: Vec<RouterTable>) -> Result<()> {
        let locate_error = |line, message| AnalysisError::from_line(&self.file_name, line, message);
        for (line, exception) in &self.exceptions {
            exception
                .validate([&tables[0], &tables[tables.len() - 1]])
                .map_err(|message| locate_error(*line, message))?;
        }
        if self.is_empty() {
            return Ok(());
        }
        let (bindings, base_bindings) = (self.list_bindings(&tables[0]), OnceCell::new());
        for (index, (assertion, binding)) in self.items.iter().zip(&bindings).enumerate() {
            let error = binding.find_shared_error(binding).and_then(|error| match tables.get(1) {
                Some(base) => binding.find_shared_error(&base_bindings.get_or_init(|| self.list_bindings(base))[index]),
                None => Some(error),
            });
            error.map_or(Ok(()), |message| Err(locate_error(assertion.line, message)))?;
        }
        Ok(())
    }

    /// Returns true if an assertion compares with a base.
    pub fn needs_base(&self) -> bool {
        self.items.iter().any(Assertion::needs_base)
    }

    /// Returns a warning for each assertion that needs a base policy.
    pub(crate) fn list_missing_base_warnings(&self) -> impl Iterator<Item = String> {
        let assertions = self.items.iter().filter(|assertion| assertion.needs_base());
        assertions.map(|assertion| {
            let name = if assertion.judges_packets() { "max-increase" } else { "only-change" };
            format!("{}:{}: `{name}` has no effect without a base policy", self.file_name, assertion.line)
        })
    }
}

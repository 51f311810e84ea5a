//! All that a model needs of a policy: its declarations, its prefix lists and the terms of its rules.

use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::invariant::find_invariant_member;
use super::term_builder::Terms;
use super::translate::compute_symbol_key;
use super::{Fingerprint, ListTable, compute_fingerprint};
use crate::weak_cache::{Retained, run_isolated};
use crate::{
    Action, Attribute, AttributeSource, Component, Diagnostic, Operand, Policy, PrefixList, Program, Sources, Span,
    compile, time_stage,
};

/// A policy in the form that workers receive. It has no syntax and no positions, and versions share its unchanged parts.
pub struct CompiledPolicy {
    pub(super) declarations: Arc<Declarations>,
    pub(super) lists: Arc<ListTable>,
    /// Lets later versions find the lists that this one has decoded.
    _decoded_lists: Option<Retained>,
    pub(super) rules: Arc<Rules>,
    /// Of the declarations, the lists and the rules.
    fingerprint: Fingerprint,
    source: Source,
}

/// What [`CompiledPolicy::load_policy`] returns.
enum Source {
    Policy(Arc<Policy>),
    Decoded(Decoded),
}

/// The parts of a policy that was compiled on another node.
struct Decoded {
    /// See [`CompiledPolicy::get_key`].
    key: Arc<Sources>,
    summary: PolicySummary,
    locations: Locations,
    sources: OnceLock<Arc<Sources>>,
    /// `sources` are compiled on first use.
    policy: OnceLock<Arc<Policy>>,
}

/// What a node can read of an encoded policy without decoding it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicySummary {
    pub name: String,
    /// Whether a model of it may call [`CompiledPolicy::load_policy`] to compute routes.
    pub needs_sources: bool,
}

/// A computation has read the sources of a policy that was decoded without them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingSources;

impl MissingSources {
    /// Calls `compute`, which [`CompiledPolicy::sources`] may end by unwinding, as a cancellation does.
    pub fn catch<T>(compute: impl FnOnce() -> T) -> Result<T, Self> {
        catch_unwind(AssertUnwindSafe(compute))
            .map_err(|payload| *payload.downcast().unwrap_or_else(|other| resume_unwind(other)))
    }
}

/// What the warnings of a decoded policy need of its positions.
#[derive(Clone, Default)]
pub(super) struct Locations {
    /// Those of the compiler.
    pub(super) warnings: Vec<String>,
    /// Those of [`list_declared_spans`]. Decoded declarations have an index into this as the `start` of each span, so that
    /// versions share them although their rules move.
    pub(super) spans: Vec<Span>,
}

/// Yields the spans that a warning about a network can have.
fn list_declared_spans(attributes: &mut [Attribute]) -> impl Iterator<Item = &mut Span> {
    attributes.iter_mut().flat_map(|Attribute { span, quoted_symbols, .. }| {
        std::iter::once(span).chain(quoted_symbols.iter_mut().map(|(_, span)| span))
    })
}

pub(super) struct Declarations {
    /// Without rules and prefix lists.
    pub(super) program: Program,
    /// It ignores spans.
    fingerprint: Fingerprint,
    has_normal_symbols: bool,
}

/// The actions and `deny` rules of a program.
#[derive(Hash)]
pub(super) struct Rules {
    pub(super) terms: Terms,
    /// For each part of `terms`, an attribute whose value is in the neighbor's set.
    pub(super) known_members: Vec<Option<Operand>>,
}

impl Rules {
    pub(super) fn new(program: &Program, symbol_keys: &[u64]) -> Self {
        let known_members =
            program.components.iter().map(|component| find_invariant_member(component).map(Operand::Neighbor));
        Self { terms: Terms::new(program, symbol_keys), known_members: known_members.chain([None]).collect() }
    }
}

impl Declarations {
    fn new(
        Program { attributes, symbols, prefix_lists: _, components, denials: _, multipath, route_tests: _ }: &Program,
    ) -> Self {
        let remove_actions = |component: &Component| Component {
            originate: Action::create_keep(),
            extend: Action::create_keep(),
            ..component.clone()
        };
        let (attributes, symbols, components) =
            (attributes.clone(), symbols.clone(), components.iter().map(remove_actions).collect());
        Self::from_program(Program { attributes, symbols, components, multipath: *multipath, ..Program::default() })
    }

    fn from_program(program: Program) -> Self {
        Self {
            fingerprint: compute_fingerprint(&encode_declarations(&program)),
            has_normal_symbols: program.has_normal_symbols(),
            program,
        }
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        encode_declarations(&self.program)
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut attributes, symbols, components, multipath): (Vec<_>, _, _, _) = postcard::from_bytes(bytes).ok()?;
        list_declared_spans(&mut attributes).zip(0..).for_each(|(span, index)| span.start = index);
        Some(Self::from_program(Program { attributes, symbols, components, multipath, ..Program::default() }))
    }
}

fn encode_declarations(
    Program { attributes, symbols, prefix_lists: _, components, denials: _, multipath, route_tests: _ }: &Program,
) -> Vec<u8> {
    postcard::to_stdvec(&(attributes, symbols, components, multipath)).expect("the length of each sequence is known")
}

impl CompiledPolicy {
    /// Converts `policy`. It takes each run of rules that another version in memory has from that version.
    pub fn new(policy: Arc<Policy>) -> Self {
        let program = policy.program.clone();
        let symbol_keys = program.symbols.iter().map(|symbol| compute_symbol_key(symbol)).collect_vec();
        let (declarations, rules) = (Declarations::new(&program), Rules::new(&program, &symbol_keys));
        Self::from_parts(declarations.into(), program.prefix_lists.clone(), rules, Source::Policy(policy))
    }

    /// A policy that has been compiled on another node.
    pub(super) fn from_decoded(
        declarations: Arc<Declarations>,
        (prefix_lists, decoded_lists): (Vec<PrefixList>, Retained),
        rules: Rules,
        (key, summary, locations): (Arc<Sources>, PolicySummary, Locations),
    ) -> Self {
        let decoded = Decoded { key, summary, locations, sources: OnceLock::new(), policy: OnceLock::new() };
        let policy = Self::from_parts(declarations, prefix_lists, rules, Source::Decoded(decoded));
        Self { _decoded_lists: Some(decoded_lists), ..policy }
    }

    fn from_parts(
        declarations: Arc<Declarations>,
        prefix_lists: Vec<PrefixList>,
        rules: Rules,
        source: Source,
    ) -> Self {
        let keys = prefix_lists.iter().map(|list| [list.key(), list.fact_key()]).collect_vec();
        let fingerprint = compute_fingerprint(&(declarations.fingerprint, keys.as_flattened(), &rules));
        Self {
            declarations,
            lists: ListTable::new(prefix_lists),
            _decoded_lists: None,
            rules: rules.into(),
            fingerprint,
            source,
        }
    }

    /// The attributes, symbols and components. Every action is `keep`, and it has no `deny` rules and no prefix lists. Only
    /// [`Self::format_warnings`] can locate its spans.
    pub fn declarations(&self) -> &Program {
        &self.declarations.program
    }

    pub fn prefix_lists(&self) -> &[PrefixList] {
        self.lists.lists()
    }

    pub fn list_table(&self) -> &Arc<ListTable> {
        &self.lists
    }

    /// Unwinds to [`MissingSources::catch`] if the policy was decoded without them.
    pub fn sources(&self) -> &Sources {
        match &self.source {
            Source::Policy(policy) => &policy.sources,
            Source::Decoded(decoded) => {
                decoded.sources.get().unwrap_or_else(|| resume_unwind(Box::new(MissingSources)))
            }
        }
    }

    /// Gives a policy that was decoded without its sources those of `load_sources`, if there are any.
    pub fn attach_sources(&self, load_sources: impl FnOnce() -> Option<Arc<Sources>>) {
        if let Source::Decoded(Decoded { sources, .. }) = &self.source
            && sources.get().is_none()
        {
            load_sources().into_iter().for_each(|loaded| _ = sources.set(loaded));
        }
    }

    /// Returns what identifies the policy in a job: its sources, or the value that stands for them on a worker.
    pub fn get_key(&self) -> &Sources {
        match &self.source {
            Source::Policy(policy) => &policy.sources,
            Source::Decoded(decoded) => &decoded.key,
        }
    }

    pub(super) fn get_summary(&self) -> PolicySummary {
        // The reference evaluator counts the routes of `max_prefixes`, and finds those that `within` eliminates.
        let reads_rules = |attribute: &Attribute| {
            matches!(attribute.source, AttributeSource::ClosedSession | AttributeSource::LinkRole { .. })
        };
        match &self.source {
            Source::Policy(policy) => PolicySummary {
                name: policy.name.clone(),
                needs_sources: policy.program.attributes.iter().any(reads_rules),
            },
            Source::Decoded(decoded) => decoded.summary.clone(),
        }
    }

    /// Whether it spells each symbol as a network does, so that the key of a cell depends on the network alone.
    pub fn has_normal_symbols(&self) -> bool {
        self.declarations.has_normal_symbols
    }

    /// Whether both have one copy of their declarations, as two received versions do unless an edit changes those.
    pub fn shares_declarations_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.declarations, &other.declarations)
    }

    /// Returns the warnings of the compiler, then `network_warnings` about the declarations, each with its position.
    pub fn format_warnings(&self, network_warnings: &[Diagnostic]) -> Vec<String> {
        let format = |span, warning: &Diagnostic| format!("{}: {}", self.sources().locate_span(span), warning.message);
        match &self.source {
            Source::Policy(policy) => {
                policy.warnings.iter().chain(network_warnings).map(|warning| format(warning.span, warning)).collect()
            }
            Source::Decoded(Decoded { locations: Locations { warnings, spans }, .. }) => {
                let located =
                    network_warnings.iter().map(|warning| format(spans[warning.span.start as usize], warning));
                warnings.iter().cloned().chain(located).collect()
            }
        }
    }

    pub(super) fn get_locations(&self) -> Locations {
        match &self.source {
            Source::Policy(policy) => Locations {
                warnings: self.format_warnings(&[]),
                spans: list_declared_spans(&mut policy.program.attributes.clone()).map(|span| *span).collect(),
            },
            Source::Decoded(decoded) => decoded.locations.clone(),
        }
    }

    /// Returns the policy that this was converted from, unless that happened on another node.
    pub fn get_policy(&self) -> Option<&Arc<Policy>> {
        if let Source::Policy(policy) = &self.source { Some(policy) } else { None }
    }

    /// Returns the policy with its rules and positions, which the reference evaluator runs. If it was compiled on another
    /// node, this compiles [`Self::sources`], which takes a time and memory in proportion to them.
    pub fn load_policy(&self) -> &Arc<Policy> {
        match &self.source {
            Source::Policy(policy) => policy,
            Source::Decoded(Decoded { policy, .. }) => policy.get().unwrap_or_else(|| {
                // A thread that waited in `get_or_init` could block the rayon task that compiles.
                let sources = self.sources();
                let compiled = time_stage("worker: compile", || compile(sources));
                policy.get_or_init(|| compiled.expect("another node has compiled these sources").into())
            }),
        }
    }

    /// Compiles the sources again, and reuses nothing. Returns `None` if the result differs, which only a fault can cause.
    pub fn recompile(&self) -> Option<Self> {
        let sources = self.sources();
        let recompiled = run_isolated(|| Some(Self::new(Policy::compile_uncached(sources)?.into())))?;
        let has_same_program = |policy: &Arc<Policy>| policy.program == recompiled.load_policy().program;
        (recompiled.fingerprint == self.fingerprint && self.get_policy().is_none_or(has_same_program))
            .then_some(recompiled)
    }
}

impl PartialEq for CompiledPolicy {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || (self.fingerprint == other.fingerprint && self.get_key() == other.get_key())
    }
}

impl fmt::Debug for CompiledPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CompiledPolicy({}, {:032x})", self.get_key().root, self.fingerprint)
    }
}

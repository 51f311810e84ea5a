//! Type checking: from syntax trees to an [`Algebra`] and a [`Program`].
//!
//! Definitions are expanded at each use (`expand`). The policy is then checked in two passes, because a
//! condition may read a component that is declared later: `outline` determines every component's kind,
//! and `complete` checks the actions and conditions. The second pass reuses the work of earlier versions (`trace`).
//!
//! A method returns `None` after an error has been reported. Callers check all the operands of an
//! expression before they give up, so that one run reports every error.

mod action;
mod allow_list;
mod announcement;
mod arguments;
mod base;
mod boundary;
mod collection;
mod collection_action;
mod complete;
mod condition;
mod declaration;
mod definitions;
mod domain;
mod expand;
mod hierarchy;
mod list_attribute;
mod members;
mod multipath;
mod narrowing;
mod outline;
mod overlay;
mod pattern;
mod prefix;
mod route_map;
mod route_rules;
mod rpki;
mod symbols;
mod trace;
mod value;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;

use crate::compile::{Compilation, ModuleFile};
use crate::diagnostic::DiagnosticSink;
use crate::file_table::FileTable;
use crate::load::FileKind;
use crate::parsed_files::ParsedFile;
use crate::syntax::SyntaxSize;
use crate::syntax::ast::{ExprKind, Module};
use crate::{
    Algebra, Analysis, ComponentId, Diagnostic, NodeCache, Operand, Policy, Program, Reference, Scope, Sources, Span,
};
use allow_list::AllowLists;
use base::Signature;
use boundary::Sessions;
use definitions::Definitions;
use domain::ValueType;
pub(crate) use expand::Origin;
use expand::{Declared, Frame, Term};
use outline::Binding;
use prefix::PrefixLists;
use route_map::{RouteMap, RouteMapRole};
use route_rules::RouteRules;
use symbols::SymbolTable;
use trace::Tracer;

/// Some declarations of a file, and the position that their spans count from.
pub(crate) type ModulePart<'a> = (Origin, &'a Module);

/// An estimate of the memory of a program, for each unit of its expanded size.
const BYTES_PER_EXPRESSION: usize = 24;
/// A diagnostic can quote this much source text.
const BYTES_PER_DIAGNOSTIC: usize = 4096;

/// When an expression is evaluated, which determines what it may read.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Originate,
    Extend,
    /// As `Extend`, between the root of a route map and its terms.
    RouteMap(RouteMapRole),
    /// In a condition that the policy does not use.
    Unknown,
}

struct Checker<'a> {
    files: &'a FileTable<'a>,
    syntax_size: SyntaxSize,
    diagnostics: DiagnosticSink,
    /// See [`Analysis::submission_errors`].
    submission_errors: DiagnosticSink,
    /// The attributes, symbols and prefix lists so far.
    program: Program,
    symbol_table: SymbolTable,
    /// The attributes before `router.name`.
    declared_attribute_count: usize,
    /// `None` for an attribute whose declaration has an error.
    attribute_types: HashMap<(Scope, &'a str), Option<Rc<ValueType>>>,
    prefix_lists: PrefixLists,
    allow_lists: AllowLists,
    /// The files of lists that count toward `syntax_size`. One that only traces have used is `None`.
    data_files: HashMap<(u32, FileKind), Option<Arc<ParsedFile>>>,
    /// The optional attributes that the enclosing branches guarantee to have a value.
    present_operands: Vec<Operand>,
    definitions: Definitions<'a>,
    frames: Vec<Frame<'a>>,
    /// The arguments of all frames.
    arguments: Vec<Term<'a>>,
    /// One for each component, in order.
    signatures: Vec<Signature>,
    /// The `let`s that are part of the algebra.
    bindings: BTreeMap<&'a str, Binding>,
    /// `None` unless the caller needs them.
    references: Option<HashSet<Reference>>,
    tracer: Tracer,
    node_cache: NodeCache,
    /// The component whose actions are being checked.
    component: Option<ComponentId>,
    /// Those around that component, the outermost first.
    route_maps: Vec<RouteMap<'a>>,
    route_rules: RouteRules,
    sessions: Sessions<'a>,
    phase: Phase,
    depth: usize,
    expanded_size: usize,
    max_expanded_size: usize,
    /// A limit was exceeded, so nothing more is checked.
    is_aborted: bool,
    /// See [`Module::is_incomplete`].
    is_incomplete: bool,
    /// Checking a `let` that the policy does not use, where the rules that concern a whole policy do not apply.
    is_outside_policy: bool,
}

/// Checks a policy, and leaves its sources empty. `modules[0]` is the root file.
pub(crate) fn check_modules(
    files: &FileTable,
    modules: Vec<ModuleFile>,
    is_incomplete: bool,
    syntax_size: SyntaxSize,
    diagnostics: DiagnosticSink,
    records_references: bool,
) -> Compilation {
    let modules = Arc::new(modules);
    let mut checker = Checker::new(files, syntax_size, diagnostics, is_incomplete);
    checker.tracer = Tracer::new(files, &modules);
    checker.references = records_references.then(HashSet::default);
    let declaration = checker.declare_modules(&modules);
    let algebra = declaration.and_then(|declaration| checker.check_algebra(declaration));
    let unused = checker.definitions.list_in_file(modules[0].0).filter(|definition| !definition.is_used).collect_vec();
    let tables = if unused.is_empty() { std::mem::take(&mut checker.program) } else { checker.program.clone() };
    let route_rules = std::mem::take(&mut checker.route_rules);
    let mut warnings = checker.report_allow_lists();
    warnings.append(&mut checker.sessions.warnings);
    if let Some(declaration) = declaration {
        checker.report_equivalent_symbols(&tables, declaration.get_name_span());
    }
    let submission_errors = std::mem::take(&mut checker.submission_errors).into_sorted();
    warnings.extend(checker.check_unused_definitions(unused));
    let errors = checker.diagnostics.into_sorted();
    let data_files = checker.data_files.into_values().flatten().collect_vec();
    let parts = Arc::new((
        modules.clone(),
        data_files,
        checker.tracer.retained,
        checker.definitions.retain_index(),
        checker.node_cache,
    ));
    let policy = declaration.zip(algebra).filter(|_| errors.is_empty()).map(|(declaration, algebra)| {
        let (components, denials) = algebra.flatten();
        let multipath = algebra.find_multipath().map(|(multipath, _)| multipath);
        Policy {
            name: files.get_text(declaration.get_name_span()).into_owned(),
            program: route_rules.extend_program(Program { components, denials, multipath, ..tables }).into(),
            algebra,
            body_span: declaration.get_body().span(),
            warnings,
            sources: Sources::default(),
            checked_step_count: checker.tracer.step_count - checker.tracer.replayed_step_count,
            _parts: Some(parts.clone()),
        }
    });
    let references = checker.references.into_iter().flatten().collect();
    let byte_count = checker.expanded_size.max(checker.syntax_size.prefix_count) * BYTES_PER_EXPRESSION
        + (errors.len() + submission_errors.len()) * BYTES_PER_DIAGNOSTIC;
    Compilation { analysis: Analysis { policy, errors, submission_errors, references }, byte_count, _parts: parts }
}

impl<'a> Checker<'a> {
    fn new(
        files: &'a FileTable<'a>,
        syntax_size: SyntaxSize,
        diagnostics: DiagnosticSink,
        is_incomplete: bool,
    ) -> Self {
        Self {
            files,
            syntax_size,
            diagnostics,
            submission_errors: DiagnosticSink::default(),
            program: Program::default(),
            symbol_table: SymbolTable::default(),
            declared_attribute_count: 0,
            attribute_types: HashMap::default(),

            prefix_lists: PrefixLists::default(),
            allow_lists: AllowLists::default(),
            data_files: HashMap::default(),
            present_operands: Vec::new(),
            definitions: Definitions::default(),
            frames: Vec::new(),
            arguments: Vec::new(),
            signatures: Vec::new(),
            bindings: BTreeMap::new(),
            references: None,
            tracer: Tracer::default(),
            node_cache: NodeCache::default(),
            component: None,
            route_maps: Vec::new(),
            route_rules: RouteRules::default(),
            sessions: Sessions::default(),
            phase: Phase::Extend,
            depth: 0,
            expanded_size: 0,
            max_expanded_size: crate::limits::compute_max_expanded_size(files.count_bytes()),
            is_aborted: false,
            is_incomplete,
            is_outside_policy: false,
        }
    }

    fn check_algebra(&mut self, definition: Declared<'a>) -> Option<Algebra> {
        self.tracer.environment = None;
        self.signatures.clear();
        self.bindings.clear();
        self.route_rules = RouteRules::default();
        self.phase = Phase::Extend;
        self.declare_stage();
        let mut outline = self.outline_algebra(definition.get_body())?;
        self.assign_name(&mut outline, definition.get_name_span());
        self.name_anonymous_components();
        self.declare_ends();
        self.start_tracing();
        let algebra = self.complete_algebra(outline)?;
        ["hierarchy", "multipath"].into_iter().try_for_each(|name| self.check_unique_position(&algebra, name))?;
        self.check_overlay_position(&algebra)?;
        let algebra = self.add_boundary(algebra)?;
        self.check_dependencies(&algebra)?;
        self.record_external_routers(&algebra);
        self.append_ends(algebra)
    }

    /// Returns a warning for each `let` of the root that the policy does not use, and type-checks those that
    /// are algebras or conditions. The meaning of the others depends on where they are used.
    fn check_unused_definitions(&mut self, unused: Vec<Declared<'a>>) -> Vec<Diagnostic> {
        let mut warnings = DiagnosticSink::default();
        self.is_outside_policy = true;
        for definition in unused {
            let message = format!("the policy does not use `{}`", definition.syntax.name.text);
            warnings.push(Diagnostic::warning(definition.get_name_span(), message));
            self.allow_lists.pending.clear();
            match &definition.syntax.body.kind {
                _ if !definition.syntax.parameters.is_empty() => {}
                ExprKind::Call(call) if outline::list_constructors().contains(call.callee.text.as_str()) => {
                    self.check_algebra(definition);
                }
                ExprKind::Not(_) | ExprKind::And(_) | ExprKind::Or(_) | ExprKind::Compare(..) | ExprKind::In(..) => {
                    self.phase = Phase::Unknown;
                    self.check_condition(definition.get_body());
                }
                _ => {}
            }
        }
        warnings.into_sorted()
    }

    fn report_error<T>(&mut self, diagnostic: Diagnostic) -> Option<T> {
        self.diagnostics.push(diagnostic);
        None
    }

    /// Reports an error in `term`, together with the call that it was expanded from.
    fn report_in<T>(&mut self, term: Term<'a>, diagnostic: Diagnostic) -> Option<T> {
        self.report_error(match term.frame {
            Some(frame) => diagnostic.with_related(self.frames[frame].call_span, "in this call"),
            None => diagnostic,
        })
    }

    /// Reports that the expanded `term` is not `expected`. A misspelled name gets a suggestion from
    /// `keywords` and the definitions.
    fn report_mismatch<T>(&mut self, term: Term<'a>, expected: &str, keywords: &[&str]) -> Option<T> {
        let name = match term.kind() {
            ExprKind::Error => return None,
            ExprKind::Name(name) => Some((name, term.span())),
            ExprKind::Call(call) if !declaration::is_builtin(&call.callee.text) => {
                Some((&call.callee.text, term.locate_span(call.callee.span)))
            }
            _ => None,
        };
        let diagnostic = match name {
            Some(_) if self.is_incomplete => return None,
            Some((name, span)) => Diagnostic::error(span, format!("expected {expected}, found `{name}`"))
                .with_label("no `let` or parameter has this name")
                .with_optional_help(suggest_name(name, keywords.iter().copied().chain(self.definitions.list_names()))),
            None => {
                Diagnostic::error(term.span(), format!("expected {expected}, found {}", term.kind().describe_syntax()))
            }
        };
        self.report_in(term, diagnostic)
    }

    fn report_duplicate<T>(&mut self, description: &str, span: Span, first: Span) -> Option<T> {
        let message = format!("duplicate {description} `{}`", self.files.get_text(span));
        self.report_error(Diagnostic::error(span, message).with_related(first, "first occurrence"))
    }

    /// Checks every item, even after one has failed.
    fn check_each<I, T>(
        &mut self,
        items: impl IntoIterator<Item = I>,
        mut check_item: impl FnMut(&mut Self, I) -> Option<T>,
    ) -> Option<Vec<T>> {
        let items = items.into_iter();
        let (mut results, mut has_error) = (Vec::with_capacity(items.size_hint().0), false);
        for item in items {
            match check_item(self, item) {
                Some(result) => results.push(result),
                None => has_error = true,
            }
        }
        (!has_error).then_some(results)
    }
}

/// The help text that names the candidate most similar to the misspelled `name`.
fn suggest_name<'a>(name: &str, candidates: impl Iterator<Item = &'a str>) -> Option<String> {
    // Edit distance is quadratic, so both the length and the number of candidates are bounded.
    let max_distance = name.len().div_ceil(4);
    let similar =
        candidates.filter(|candidate| name.len() <= 32 && candidate.len().abs_diff(name.len()) <= max_distance);
    let (distance, best) =
        similar.k_smallest(1000).map(|candidate| (strsim::osa_distance(name, candidate), candidate)).min()?;
    (distance <= max_distance && (1..name.len()).contains(&distance)).then(|| format!("did you mean `{best}`?"))
}

/// A short list for a message, such as "`a`, `b`, `c`".
fn format_list(items: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let mut items = items.into_iter();
    let text = items.by_ref().take(8).map(|item| format!("`{item}`")).join(", ");
    if items.next().is_some() { text + ", ..." } else { text }
}

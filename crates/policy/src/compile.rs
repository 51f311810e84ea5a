//! The compiler's entry points.

use std::sync::Arc;

use foldhash::HashSet;

use crate::check::check_modules;
use crate::diagnostic::DiagnosticSink;
use crate::load::{FileKind, FileTable};
use crate::memo::{Memoized, end_generation, get_or_compute};
use crate::parsed_files::{SyntaxFile, prefetch_files};
use crate::syntax::SyntaxSize;
use crate::syntax::ast::Module;
use crate::{Algebra, Diagnostic, Diagnostics, Program, SourceText, Sources, Span};

/// A policy that compiled. It has not yet been proved safe.
#[derive(Clone, Debug)]
pub struct Policy {
    pub name: String,
    pub program: Program,
    /// The expression after `policy NAME =`; `program` holds its [`Algebra::flatten`].
    pub algebra: Algebra,
    /// The text after `policy NAME =`. It differs from `algebra.span` if it is a name or a call.
    pub body_span: Span,
    pub warnings: Vec<Diagnostic>,
    pub sources: Sources,
}

/// A use or declaration of a definition, parameter or attribute, or the path of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Reference {
    pub span: Span,
    /// The name in the declaration, or the empty span at the start of the file.
    pub target: Span,
    /// The declaration, from its name to the end of its body.
    pub declaration: Span,
}

/// Everything that the compiler knows about sources that may have errors: the input of an editor.
#[derive(Debug, Default)]
pub struct Analysis {
    /// `None` if there is an error, or if the root is a library without a `policy` declaration.
    pub policy: Option<Policy>,
    pub errors: Vec<Diagnostic>,
    /// The further errors of [`compile_submission`]. They leave `policy` in place.
    pub submission_errors: Vec<Diagnostic>,
    /// In no particular order.
    pub references: Vec<Reference>,
}

/// Compiles a policy that a user supplies now: [`compile`], and the rules that stored sources are exempt from.
pub fn compile_submission(sources: &Sources) -> Result<Policy, Diagnostics> {
    compile_sources(sources, true)
}

/// Parses, type-checks and lowers a policy. Whatever an earlier release stored compiles, with the same meaning.
///
/// Compiling the same sources again takes one lookup in [`crate::memo`]. After an edit, the rules are checked again,
/// but unchanged files and lists are not read.
pub fn compile(sources: &Sources) -> Result<Policy, Diagnostics> {
    compile_sources(sources, false)
}

/// An [`Analysis`] without references, and whose policy lacks its sources.
pub(crate) struct Compilation {
    pub analysis: Analysis,
    pub byte_count: usize,
}

impl Memoized for Compilation {
    fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

fn compile_sources(sources: &Sources, is_submission: bool) -> Result<Policy, Diagnostics> {
    let compilation = get_or_compute(&(&sources.root, &sources.files, &sources.read_errors), || {
        let compilation = check_sources(sources, false);
        end_generation();
        compilation
    });
    let Analysis { policy, errors, submission_errors, .. } = &compilation.analysis;
    let mut items: Vec<_> = errors.iter().chain(submission_errors.iter().filter(|_| is_submission)).cloned().collect();
    match policy {
        Some(policy) if items.is_empty() => return Ok(Policy { sources: sources.clone(), ..policy.clone() }),
        None if items.is_empty() => {
            let error = Diagnostic::error(sources.get_root_span(), "the file has no `policy` declaration");
            items.push(error.with_help("add `policy NAME = ALGEBRA`"));
        }
        _ => {}
    }
    Err(Diagnostics { items, sources: sources.clone() })
}

/// As [`compile`], but also accepts a library, and resolves names even if there are errors.
pub fn analyze(sources: &Sources) -> Analysis {
    let analysis = check_sources(sources, true).analysis;
    Analysis { policy: analysis.policy.map(|policy| Policy { sources: sources.clone(), ..policy }), ..analysis }
}

fn check_sources(sources: &Sources, records_references: bool) -> Compilation {
    let (files, mut size, mut diagnostics) =
        (FileTable::new(sources), SyntaxSize::default(), DiagnosticSink::default());
    let message = match (sources.check_size(), files.find_file(&sources.root)) {
        (Some(message), _) => message,
        (None, None) => format!("the sources lack their root file `{}`", sources.root),
        (None, Some(root)) => {
            prefetch_files(&files);
            let modules = parse_modules(&files, root, &mut size, &mut diagnostics);
            return check_modules(&files, &modules, size, diagnostics, records_references);
        }
    };
    let errors = vec![Diagnostic::error(sources.get_root_span(), message)];
    Compilation { analysis: Analysis { errors, ..Analysis::default() }, byte_count: 0 }
}

/// Parses the root, then each file that it imports directly or indirectly, once.
fn parse_modules(
    files: &FileTable,
    root: (u32, &SourceText),
    size: &mut SyntaxSize,
    diagnostics: &mut DiagnosticSink,
) -> Vec<Arc<Module>> {
    let mut modules = Vec::new();
    let mut visited = HashSet::from_iter([root.0]);
    let mut pending = vec![root];
    while let Some((index, text)) = pending.pop() {
        let module = SyntaxFile { text, index, size, diagnostics }.parse_module();
        modules.push(module.clone());
        for (path, span) in &module.imports {
            match files.find_dependency(*span, path, FileKind::Module) {
                Ok(import) => pending.extend(visited.insert(import.0).then_some(import)),
                Err(diagnostic) => {
                    diagnostics.push(*diagnostic);
                    modules.push(Module { is_incomplete: true, ..Module::default() }.into());
                }
            }
        }
    }
    modules
}

//! The compiler's entry points.

use std::collections::HashSet;

use crate::check::check_modules;
use crate::diagnostic::DiagnosticSink;
use crate::load::{FileKind, FileTable};
use crate::syntax::ast::Module;
use crate::syntax::{Parser, SyntaxSize};
use crate::{Algebra, Diagnostic, Diagnostics, Program, Sources, Span};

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
    let mut analysis = analyze(sources);
    analysis.errors.append(&mut analysis.submission_errors);
    extract_policy(analysis, sources)
}

/// Parses, type-checks and lowers a policy. Whatever an earlier release stored compiles, with the same meaning.
pub fn compile(sources: &Sources) -> Result<Policy, Diagnostics> {
    extract_policy(analyze(sources), sources)
}

fn extract_policy(Analysis { policy, mut errors, .. }: Analysis, sources: &Sources) -> Result<Policy, Diagnostics> {
    policy.filter(|_| errors.is_empty()).ok_or_else(|| {
        if errors.is_empty() {
            let error = Diagnostic::error(sources.get_root_span(), "the file has no `policy` declaration");
            errors.push(error.with_help("add `policy NAME = ALGEBRA`"));
        }
        Diagnostics { items: errors, sources: sources.clone() }
    })
}

/// As [`compile`], but also accepts a library, and resolves names even if there are errors.
pub fn analyze(sources: &Sources) -> Analysis {
    let (files, mut size, mut diagnostics) =
        (FileTable::new(sources), SyntaxSize::default(), DiagnosticSink::default());
    let message = match (sources.check_size(), files.find_file(&sources.root)) {
        (Some(message), _) => message,
        (None, None) => format!("the sources lack their root file `{}`", sources.root),
        (None, Some(root)) => {
            let modules = parse_modules(&files, root, &mut size, &mut diagnostics);
            return check_modules(&files, &modules, size, diagnostics);
        }
    };
    Analysis { errors: vec![Diagnostic::error(sources.get_root_span(), message)], ..Analysis::default() }
}

/// Parses the root, then each file that it imports directly or indirectly, once.
fn parse_modules(
    files: &FileTable,
    root: (u32, &str),
    size: &mut SyntaxSize,
    diagnostics: &mut DiagnosticSink,
) -> Vec<Module> {
    let mut modules = Vec::new();
    let mut visited = HashSet::from([root.0]);
    let mut pending = vec![root];
    while let Some((file, text)) = pending.pop() {
        let mut module = Parser::new(text, file, size, diagnostics).parse_module();
        for (path, span) in &module.imports {
            match files.find_dependency(*span, path, FileKind::Module) {
                Ok(import) => pending.extend(visited.insert(import.0).then_some(import)),
                Err(diagnostic) => {
                    diagnostics.push(*diagnostic);
                    module.is_incomplete = true;
                }
            }
        }
        modules.push(module);
    }
    modules
}

//! The compiler's entry points.

use std::sync::{Arc, LazyLock, OnceLock};

use crate::check::{ModulePart, Origin, check_modules};
use crate::diagnostic::DiagnosticSink;
use crate::file_table::FileTable;
use crate::ir::{Fingerprint, compute_fingerprint};
use crate::load::{FileKind, list_paths};
use crate::memo::{Memoized, count_compilation, get_or_compute};
use crate::parsed_files::{FileContent, ParsedFile};
use crate::syntax::SyntaxSize;
use crate::weak_cache::{Retained, find_value, get_or_build};
use crate::{Algebra, Diagnostic, Diagnostics, Program, SourceText, Sources, Span};

/// A policy that compiled. It has not yet been proved safe.
#[derive(Clone, Debug)]
pub struct Policy {
    pub name: String,
    pub program: Arc<Program>,
    /// The expression after `policy NAME =`; `program` holds its [`Algebra::flatten`].
    pub algebra: Algebra,
    /// The text after `policy NAME =`. It differs from `algebra.span` if it is a name or a call.
    pub body_span: Span,
    pub warnings: Vec<Diagnostic>,
    pub sources: Sources,
    /// The work of the type checker. It depends on the versions that were in memory, unlike the other fields.
    pub checked_step_count: usize,
    /// Keeps the parsed and checked parts of the sources, for the compilation of an edit.
    pub(crate) _parts: Option<Retained>,
}

impl Policy {
    /// Compiles `sources` without [`crate::memo`].
    pub(crate) fn compile_uncached(sources: &Sources) -> Option<Self> {
        check_sources(sources, false).analysis.policy.map(|policy| Self { sources: sources.clone(), ..policy })
    }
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
/// Compiling the same sources again takes one lookup in [`crate::memo`]. After an edit, only the rules near it and those
/// that depend on it are parsed and checked, if another version of the policy is still in memory.
pub fn compile(sources: &Sources) -> Result<Policy, Diagnostics> {
    compile_sources(sources, false)
}

/// As [`compile`], for sources that are needed once. It evicts no other version from [`crate::memo`].
pub fn compile_uncached(sources: &Sources) -> Result<Policy, Diagnostics> {
    extract_policy(&check_sources(sources, false), sources, false)
}

/// An [`Analysis`] without references, and whose policy lacks its sources.
pub(crate) struct Compilation {
    pub analysis: Analysis,
    pub byte_count: usize,
    /// See [`Policy::_parts`]. A version with an error has them too.
    pub _parts: Retained,
}

impl Memoized for Compilation {
    fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

/// The number of versions that are pinned at most. A further pin has no effect.
const MAX_PINNED_COUNT: usize = 32;

/// While it exists, [`compile`] computes the result for its sources only once, whatever [`crate::memo`] evicts.
#[derive(Default)]
pub struct CompilationPin {
    _slot: Option<Arc<PinnedSlot>>,
}

struct PinnedSlot {
    compilation: OnceLock<Arc<Compilation>>,
    _count: Arc<()>,
}

impl CompilationPin {
    pub fn new(sources: &Sources) -> Self {
        /// Has a clone for each slot.
        static COUNT: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
        let create_slot = || PinnedSlot { compilation: OnceLock::new(), _count: COUNT.clone() };
        let has_capacity = Arc::strong_count(&COUNT) <= MAX_PINNED_COUNT;
        Self { _slot: has_capacity.then(|| get_or_build(&hash_sources(sources), create_slot)) }
    }
}

impl std::fmt::Debug for CompilationPin {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CompilationPin").finish_non_exhaustive()
    }
}

fn hash_sources(sources: &Sources) -> Fingerprint {
    compute_fingerprint(&(&sources.root, &sources.files, &sources.read_errors))
}

fn load_compilation(sources: &Sources) -> Arc<Compilation> {
    let key = hash_sources(sources);
    let slot = find_value::<PinnedSlot>(&key);
    let pinned = slot.as_ref().and_then(|slot| slot.compilation.get().cloned());
    let compilation = pinned.unwrap_or_else(|| {
        get_or_compute(&key, || {
            let compilation = check_sources(sources, false);
            count_compilation(compilation.byte_count);
            compilation
        })
    });
    slot.inspect(|slot| _ = slot.compilation.set(compilation.clone()));
    compilation
}

fn compile_sources(sources: &Sources, is_submission: bool) -> Result<Policy, Diagnostics> {
    extract_policy(&load_compilation(sources), sources, is_submission)
}

fn extract_policy(compilation: &Compilation, sources: &Sources, is_submission: bool) -> Result<Policy, Diagnostics> {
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
            let (modules, is_incomplete) = parse_modules(&files, root, &mut size, &mut diagnostics);
            return check_modules(&files, modules, is_incomplete, size, diagnostics, records_references);
        }
    };
    let errors = vec![Diagnostic::error(sources.get_root_span(), message)];
    Compilation { analysis: Analysis { errors, ..Analysis::default() }, byte_count: 0, _parts: Arc::new(()) }
}

/// The index and the content of a policy file.
pub(crate) struct ModuleFile(pub u32, Arc<ParsedFile>);

impl ModuleFile {
    /// Yields its first declarations, then those of each segment.
    pub(crate) fn list_parts(&self) -> impl Iterator<Item = ModulePart<'_>> {
        let Ok(FileContent::Module(module)) = &self.1.content else { unreachable!("the file was parsed as a module") };
        let segments = module.segments.iter().map(|(offset, segment)| (*offset, &segment.content));
        [(0, module)].into_iter().chain(segments).map(|(offset, part)| (Origin { file: self.0, offset }, part))
    }
}

/// Parses the root, then each file that it imports directly or indirectly, once. Also returns whether a declaration was
/// lost to an error.
fn parse_modules(
    files: &FileTable,
    root: u32,
    size: &mut SyntaxSize,
    diagnostics: &mut DiagnosticSink,
) -> (Vec<ModuleFile>, bool) {
    let (mut modules, mut is_incomplete) = (Vec::new(), false);
    let (mut visited, mut pending) = (foldhash::HashSet::from_iter([root]), vec![root]);
    pending.splice(..0, files.find_file(crate::claims::CLAIMS_FILE));
    let mut first_files = foldhash::HashMap::default();
    while let Some(file) = pending.pop() {
        let module = ModuleFile(file, files.load_syntax(file, FileKind::Module, size, diagnostics));
        for (origin, part) in module.list_parts() {
            is_incomplete |= part.is_incomplete;
            for (path, span) in &part.imports {
                match files.find_dependency(origin.locate_span(*span), path, FileKind::Module) {
                    Ok(import) => pending.extend(visited.insert(import).then_some(import)),
                    Err(diagnostic) => {
                        diagnostics.push(*diagnostic);
                        is_incomplete = true;
                    }
                }
            }
        }
        // One file can have several keys, such as `a.mr` and `../DIRECTORY/a.mr`. Only its content shows that.
        let first_file = *first_files.entry(files.get_file_text(file).fingerprint()).or_insert(file);
        if first_file == file || list_data_texts(files, first_file).ne(list_data_texts(files, file)) {
            modules.push(module);
        }
    }
    (modules, is_incomplete)
}

/// Yields the text of each prefix list and RPKI export that the policy file `file` names, in the order of its paths.
fn list_data_texts<'a>(files: &FileTable<'a>, file: u32) -> impl Iterator<Item = Option<&'a SourceText>> {
    let paths = list_paths(files.get_key(file), files.get_file_text(file));
    paths
        .filter(|(.., kind)| *kind != FileKind::Module)
        .map(|(_, key, _)| Some(files.get_file_text(files.find_file(&key)?)))
}

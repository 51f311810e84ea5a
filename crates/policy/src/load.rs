//! Reads a policy and the files that it refers to, and resolves the paths between them.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::limits::{MAX_EXPORT_BYTES, MAX_FILE_COUNT, MAX_PATH_BYTES, MAX_SOURCE_BYTES};
use crate::registry::{DataFile, bgpq4, is_json};
use crate::syntax::lexer::{Lexer, TokenKind};
use crate::{Diagnostic, SourceText, Sources, Span};

/// The root file of a policy could not be read.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {}: {cause}", path.display())]
pub struct LoadError {
    pub path: PathBuf,
    pub cause: io::Error,
}

/// What a policy uses another file for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileKind {
    Module,
    PrefixList,
    Vrps,
}

/// The conditions whose first argument is the path of a [`FileKind::Vrps`].
pub(crate) const RPKI_CONDITIONS: [&str; 3] = ["rpki_valid", "rpki_invalid", "rpki_not_found"];

impl FileKind {
    /// The text to store for the file `name`. A `.json` or `.csv` file of another format must not become a source.
    fn prepare_text(self, name: &str, text: String) -> Result<String, String> {
        match self {
            Self::Vrps => Ok(DataFile::parse_vrps(name, &text)?.render()),
            Self::PrefixList if is_json(name) => bgpq4::parse_prefix_list(&text).map(|_| text),
            _ => Ok(text),
        }
    }
}

/// Reads a source file within its size limit, without its byte-order mark.
pub fn read_source_file(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    let is_export = path
        .extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("csv") || extension.eq_ignore_ascii_case("json"));
    let limit = if is_export { MAX_EXPORT_BYTES } else { MAX_SOURCE_BYTES };
    if File::open(path)?.take(limit as u64 + 1).read_to_end(&mut bytes)? > limit {
        return Err(io::Error::other(format!("the file exceeds the limit of {} MiB", limit >> 20)));
    }
    Ok(normalize_line_ends(encoding_rs::UTF_8.decode(&bytes).0.into_owned()))
}

/// The hash and the diff of a policy must not depend on the line ends of a checkout.
fn normalize_line_ends(text: String) -> String {
    if has_carriage_return(&text) { text.replace("\r\n", "\n").replace('\r', "\n") } else { text }
}

fn has_carriage_return(text: &str) -> bool {
    memchr::memchr(b'\r', text.as_bytes()).is_some()
}

impl Sources {
    /// Reads the policy at `path` with its imports and prefix-list files. If one of those cannot be read,
    /// [`crate::compile`] reports it at the line that names it.
    pub fn load(path: &Path) -> Result<Self, LoadError> {
        Self::load_with(path, read_source_file)
    }

    /// As [`Sources::load`], but through `read_file`. An editor supplies unsaved text this way.
    pub fn load_with(path: &Path, read_file: impl Fn(&Path) -> io::Result<String>) -> Result<Self, LoadError> {
        let text = read_file(path).map_err(|cause| LoadError { path: path.to_owned(), cause })?;
        let root = path.file_name().unwrap_or_default().to_string_lossy();
        let mut pending = find_dependencies(&root, &text);
        let mut sources = Self { directory: path.parent().unwrap_or(path).to_owned(), ..Self::from_text(root, text) };
        let mut byte_count = sources.count_bytes();
        while let Some((name, kind)) = pending.pop_first()
            && byte_count <= MAX_SOURCE_BYTES
            && sources.count_files() <= MAX_FILE_COUNT
        {
            if sources.files.contains_key(&name) {
                continue;
            }
            let text = read_file(&sources.directory.join(&name)).map_err(|cause| cause.to_string());
            match text.and_then(|text| kind.prepare_text(&name, text)) {
                Ok(text) => {
                    if kind == FileKind::Module {
                        pending.extend(find_dependencies(&name, &text));
                    }
                    byte_count += text.len();
                    sources.files.insert(name, text.into());
                }
                Err(cause) => _ = sources.read_errors.insert(name, cause),
            };
        }
        Ok(sources)
    }

    /// Gives the files of a request the form in which [`read_source_file`] returns them.
    pub fn normalize_files(mut self) -> Self {
        for text in self.files.values_mut().filter(|text| text.starts_with('\u{feff}') || has_carriage_return(text)) {
            *text = normalize_line_ends(text.strip_prefix('\u{feff}').unwrap_or(text).to_owned()).into();
        }
        self
    }

    /// Returns the first of `names` that the root does not refer to, directly or through its imports.
    pub fn find_unused_file<'a>(&self, mut names: BTreeSet<&'a str>) -> Option<&'a str> {
        let (mut visited, mut pending) = (BTreeSet::new(), vec![self.root.clone()]);
        names.remove(self.root.as_str());
        while !names.is_empty()
            && let Some(module) = pending.pop()
        {
            for (name, kind) in find_dependencies(&module, self.files.get(&module).map_or("", |text| text)) {
                names.remove(name.as_str());
                pending.extend((kind == FileKind::Module && visited.insert(name.clone())).then_some(name));
            }
        }
        names.first().copied()
    }

    /// The error message if the sources exceed a size limit.
    pub(crate) fn check_size(&self) -> Option<String> {
        if self.count_files() > MAX_FILE_COUNT {
            return Some(format!("the policy has more than {MAX_FILE_COUNT} files"));
        }
        if self.files.keys().any(|path| path.len() > MAX_PATH_BYTES) {
            return Some(format!("the path of a file is longer than {MAX_PATH_BYTES} bytes"));
        }
        (self.count_bytes() > MAX_SOURCE_BYTES)
            .then(|| format!("the files of the policy exceed {} MiB in total", MAX_SOURCE_BYTES >> 20))
    }

    fn count_files(&self) -> usize {
        self.files.len() + self.read_errors.len()
    }

    fn count_bytes(&self) -> usize {
        self.files.values().map(|text| text.len()).sum()
    }
}

/// The files of [`Sources`] in an array, because a map finds a file by its index only in linear time.
pub(crate) struct FileTable<'a> {
    pub sources: &'a Sources,
    /// The key and text of each file, sorted by key.
    files: Vec<(&'a String, &'a SourceText)>,
}

impl<'a> FileTable<'a> {
    pub(crate) fn new(sources: &'a Sources) -> Self {
        Self { sources, files: sources.files.iter().collect() }
    }

    pub(crate) fn get_text(&self, span: Span) -> &'a str {
        &self.files[span.file as usize].1[span.range()]
    }

    /// The index and text of the file with the key `name`.
    pub(crate) fn find_file(&self, name: &str) -> Option<(u32, &'a str)> {
        let index = self.files.binary_search_by_key(&name, |(key, _)| key).ok()?;
        Some((index as u32, self.files[index].1))
    }

    /// The index and text of the file that `path`, written at `span`, refers to.
    pub(crate) fn find_dependency(
        &self,
        span: Span,
        path: &str,
        kind: FileKind,
    ) -> Result<(u32, &'a str), Box<Diagnostic>> {
        let name = resolve_path(self.files[span.file as usize].0, path, kind)
            .map_err(|message| Diagnostic::error(span, message))?;
        self.find_file(&name).ok_or_else(|| {
            let cause =
                self.sources.read_errors.get(&name).map_or("it was not submitted with the policy", String::as_str);
            Diagnostic::error(span, format!("cannot read `{path}`: {cause}"))
                .with_note("a path is relative to the file that names it")
                .into()
        })
    }
}

/// The key of `path` as written in the file with the key `referrer`.
///
/// The extension is required because sources are uploaded and quoted in errors: without it, a policy under
/// review could make a CI job disclose a credentials file.
fn resolve_path(referrer: &str, path: &str, kind: FileKind) -> Result<String, String> {
    let extensions: &[&str] = match kind {
        FileKind::Module => &[".mr"],
        FileKind::PrefixList => &[".txt", ".json"],
        FileKind::Vrps => &[".csv", ".json"],
    };
    let has_extension = |extension: &&str| path.to_ascii_lowercase().ends_with(extension);
    if kind == FileKind::PrefixList && has_extension(&".csv") {
        return Err(format!(
            "`prefixes` reads no CSV; for an RPKI export, write `rpki_invalid(\"{path}\", ORIGIN_AS)`"
        ));
    }
    if path.starts_with('/') || path.contains(['\\', ':']) || !extensions.iter().any(has_extension) {
        let extensions = extensions.join("` or `");
        return Err(format!("the path `{path}` must be relative, use `/` as its separator and end in `{extensions}`"));
    }
    let mut segments: Vec<&str> = referrer.split('/').collect();
    segments.pop();
    for segment in path.split('/') {
        match segment {
            "" | "." => {}
            ".." if segments.last().is_some_and(|last| *last != "..") => _ = segments.pop(),
            _ => segments.push(segment),
        }
    }
    Ok(segments.join("/"))
}

/// The keys named by `import`, `prefixes` and [`RPKI_CONDITIONS`]. Works on tokens, so syntax errors do not hide any.
fn find_dependencies(name: &str, text: &str) -> BTreeSet<(String, FileKind)> {
    let (mut lexer, mut previous, mut dependencies) = (Lexer::new(text, 0), ["", ""], BTreeSet::new());
    loop {
        let token = lexer.read_token();
        let kind = match (token.kind, previous) {
            (TokenKind::End, _) => return dependencies,
            _ if dependencies.len() > MAX_FILE_COUNT => return dependencies,
            (TokenKind::String, [_, word]) if word.eq_ignore_ascii_case("import") => Some(FileKind::Module),
            (TokenKind::String, [word, "("]) if word.eq_ignore_ascii_case("prefixes") => Some(FileKind::PrefixList),
            (TokenKind::String, [word, "("]) if RPKI_CONDITIONS.iter().any(|name| word.eq_ignore_ascii_case(name)) => {
                Some(FileKind::Vrps)
            }
            _ => None,
        };
        let token_text = &text[token.span.range()];
        if let Some(kind) = kind
            && let Ok(key) = resolve_path(name, token_text.trim_matches('"'), kind)
        {
            dependencies.insert((key, kind));
        }
        previous = [previous[1], token_text];
    }
}

//! What the compiler and the prover know about one version of a document, in the protocol's terms.

use std::path::Path;

use itertools::Itertools;
use lsp_types::{
    DiagnosticRelatedInformation, DiagnosticSeverity, Hover, HoverContents, Location, MarkupContent, MarkupKind,
    Position, Range, Url,
};
use metaroute_policy::{Analysis, Diagnostic, Reference, Severity, Sources, Span, analyze, sanitize_text};

use crate::position::{offset_to_position, position_to_offset};
use crate::proof::ProvedPolicy;

/// The number of lines of a declaration that a hover shows.
const MAX_HOVER_LINE_COUNT: usize = 12;

pub(crate) struct Snapshot {
    url: Url,
    /// The document is the root file.
    pub sources: Sources,
    errors: Vec<Diagnostic>,
    references: Vec<Reference>,
    /// `None` for a library, and for a policy that does not compile.
    proof: Option<ProvedPolicy>,
}

/// The URL of an absolute path, without `..` segments.
pub(crate) fn build_file_url(path: &Path) -> Option<Url> {
    Url::parse(Url::from_file_path(path).ok()?.as_str()).ok()
}

impl Snapshot {
    pub(crate) fn new(url: Url, sources: Sources) -> Self {
        let Analysis { policy, mut errors, submission_errors, references } = analyze(&sources);
        errors.extend(submission_errors);
        Self { url, sources, errors, references, proof: policy.map(ProvedPolicy::new) }
    }

    pub(crate) fn list_diagnostics(&self) -> Vec<lsp_types::Diagnostic> {
        let findings = self.proof.as_ref().map(ProvedPolicy::list_diagnostics).unwrap_or_default();
        self.errors.iter().chain(&findings).map(|diagnostic| self.convert_diagnostic(diagnostic)).collect()
    }

    pub(crate) fn find_definition(&self, position: Position) -> Option<Location> {
        self.convert_span(self.find_reference(self.locate_cursor(position))?.target)
    }

    /// Shows the declaration of the name under the cursor, and the properties of the algebra there.
    pub(crate) fn build_hover(&self, position: Position) -> Option<Hover> {
        let cursor = self.locate_cursor(position);
        let reference = self.find_reference(cursor);
        let declaration = reference.map(|reference| sanitize_text(self.sources.get_text(reference.declaration)));
        let excerpt = declaration.filter(|text| !text.is_empty()).map(|text| {
            let ellipsis = text.lines().nth(MAX_HOVER_LINE_COUNT).map(|_| "...");
            text.lines().take(MAX_HOVER_LINE_COUNT).chain(ellipsis).join("\n")
        });
        let properties = self.proof.as_ref().and_then(|proof| proof.describe_algebra(cursor, reference));
        // Plain text, so that a comment or symbol in the excerpt is never interpreted as Markdown.
        let value = properties.into_iter().chain(excerpt).reduce(|first, second| first + "\n\n" + &second)?;
        Some(Hover {
            contents: HoverContents::Markup(MarkupContent { kind: MarkupKind::PlainText, value }),
            range: None,
        })
    }

    fn locate_cursor(&self, position: Position) -> Span {
        let root = self.sources.get_root_span();
        let offset = position_to_offset(self.sources.get_file_text(root), position) as u32;
        Span { start: offset, end: offset, ..root }
    }

    fn find_reference(&self, cursor: Span) -> Option<&Reference> {
        self.references.iter().filter(|reference| reference.span.contains(cursor)).min()
    }

    fn convert_span(&self, span: Span) -> Option<Location> {
        let is_in_document = span.file == self.sources.get_root_span().file;
        let url =
            if is_in_document { self.url.clone() } else { build_file_url(self.sources.get_file_name(span).as_ref())? };
        let [start, end] =
            [span.start, span.end].map(|offset| offset_to_position(self.sources.get_file_text(span), offset as usize));
        Some(Location::new(url, Range::new(start, end)))
    }

    /// A diagnostic in another file is shown at the start of this document, with a link to its position.
    fn convert_diagnostic(&self, diagnostic: &Diagnostic) -> lsp_types::Diagnostic {
        let local = self.convert_span(diagnostic.span).filter(|location| location.uri == self.url);
        let mut lines = vec![diagnostic.message.clone(), diagnostic.label.clone()];
        lines.extend(diagnostic.notes.iter().map(|note| format!("note: {note}")));
        lines.extend(diagnostic.help.iter().map(|help| format!("help: {help}")));
        let mut related = diagnostic.related.iter().map(|related| (related.span, &related.label)).collect_vec();
        if local.is_none() {
            lines[0] = format!("{}: {}", self.sources.locate_span(diagnostic.span), diagnostic.message);
            related.insert(0, (diagnostic.span, &diagnostic.message));
        }
        let related = related.into_iter().filter_map(|(span, message)| {
            Some(DiagnosticRelatedInformation { location: self.convert_span(span)?, message: message.clone() })
        });
        lsp_types::Diagnostic {
            range: local.map(|location| location.range).unwrap_or_default(),
            severity: Some(match diagnostic.severity {
                Severity::Error => DiagnosticSeverity::ERROR,
                Severity::Warning => DiagnosticSeverity::WARNING,
            }),
            source: Some("metaroute".to_owned()),
            message: lines.iter().filter(|line| !line.is_empty()).join("\n"),
            related_information: Some(related.collect()),
            ..Default::default()
        }
    }
}

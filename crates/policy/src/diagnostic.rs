//! Errors and warnings as data, and their rendering with source excerpts.

use std::fmt;

use annotate_snippets::{AnnotationKind, Group, Level, Renderer};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::excerpt::{Label, build_excerpts};
use crate::limits::MAX_DIAGNOSTIC_COUNT;
use crate::sanitize::is_bidirectional_control;
use crate::{Location, Sources, Span, sanitize_text};

/// Whether a diagnostic stops compilation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Error,
    Warning,
}

/// One error or warning. Its texts have bounded length and no control characters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diagnostic {
    pub severity: Severity,
    pub message: String,
    pub span: Span,
    /// The text under `span`; may be empty.
    pub label: String,
    pub related: Vec<RelatedSpan>,
    pub notes: Vec<String>,
    pub help: Option<String>,
}

/// Other source text that explains a diagnostic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RelatedSpan {
    pub span: Span,
    pub label: String,
}

/// A diagnostic that can be shown without the sources: the form for JSON output.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiagnosticReport {
    pub severity: Severity,
    pub message: String,
    pub location: Location,
    /// The whole diagnostic with its source excerpt, as plain text.
    pub rendered: String,
}

/// Why a policy does not compile. `Display` renders every diagnostic as plain text.
#[derive(Clone)]
pub struct Diagnostics {
    /// At least one error, in source order.
    pub items: Vec<Diagnostic>,
    pub sources: Sources,
}

impl Diagnostic {
    /// An error at `span`.
    pub fn error(span: Span, message: impl Into<String>) -> Self {
        let message = sanitize_text(&message.into());
        Self {
            severity: Severity::Error,
            message,
            span,
            label: String::new(),
            related: Vec::new(),
            notes: Vec::new(),
            help: None,
        }
    }

    /// A warning at `span`.
    pub fn warning(span: Span, message: impl Into<String>) -> Self {
        Self { severity: Severity::Warning, ..Self::error(span, message) }
    }

    /// Sets the text under the primary span.
    pub fn with_label(self, label: impl Into<String>) -> Self {
        Self { label: sanitize_text(&label.into()), ..self }
    }

    /// Adds a secondary span.
    pub fn with_related(mut self, span: Span, label: impl Into<String>) -> Self {
        self.related.push(RelatedSpan { span, label: sanitize_text(&label.into()) });
        self
    }

    /// Adds a `note:` line.
    pub fn with_note(mut self, note: impl Into<String>) -> Self {
        self.notes.push(sanitize_text(&note.into()));
        self
    }

    /// Sets the `help:` line.
    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(sanitize_text(&help.into())), ..self }
    }

    /// Sets or clears the `help:` line.
    pub fn with_optional_help(self, help: Option<impl Into<String>>) -> Self {
        Self { help: help.map(|help| sanitize_text(&help.into())), ..self }
    }

    /// The diagnostic with its source excerpt, without a final line break.
    pub fn render(&self, sources: &Sources, use_color: bool) -> String {
        let level = match self.severity {
            Severity::Error => Level::ERROR,
            Severity::Warning => Level::WARNING,
        };
        let mut labels = vec![Label { kind: AnnotationKind::Primary, span: self.span, text: &self.label }];
        for RelatedSpan { span, label } in &self.related {
            labels.push(Label { kind: AnnotationKind::Context, span: *span, text: label });
        }
        let snippets = labels.iter().map(|label| label.span.file).unique().flat_map(|file| {
            build_excerpts(sources, &labels.iter().filter(|label| label.span.file == file).collect_vec())
        });
        let group = Group::with_title(level.primary_title(&self.message))
            .elements(snippets)
            .elements(self.notes.iter().map(|note| Level::NOTE.message(note)))
            .elements(self.help.iter().map(|help| Level::HELP.message(help)));
        let renderer = if use_color { Renderer::styled() } else { Renderer::plain() };
        // In an excerpt, the renderer replaces only some of these characters.
        let is_unprintable =
            |character| is_bidirectional_control(character) || ('\u{80}'..='\u{9f}').contains(&character);
        // It also prints an empty position before a snippet that has no path.
        let rendered = renderer.render(&[group]);
        rendered.lines().filter(|line| line.trim() != ":::").join("\n").replace(is_unprintable, "\u{fffd}")
    }

    /// The form for JSON output.
    pub fn to_report(&self, sources: &Sources) -> DiagnosticReport {
        DiagnosticReport {
            severity: self.severity,
            message: self.message.clone(),
            location: sources.locate_span(self.span),
            rendered: self.render(sources, false),
        }
    }
}

impl Diagnostics {
    /// Every diagnostic with its source excerpt, without a final line break.
    pub fn render(&self, use_color: bool) -> String {
        self.items.iter().map(|item| item.render(&self.sources, use_color)).join("\n\n")
    }

    /// The form for JSON output.
    pub fn to_reports(&self) -> Vec<DiagnosticReport> {
        self.items.iter().map(|item| item.to_report(&self.sources)).collect()
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.render(false))
    }
}

impl fmt::Debug for Diagnostics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\n{self}")
    }
}

impl std::error::Error for Diagnostics {}

/// An error in a definition recurs at each use. This bounds the work spent on such duplicates.
const MAX_REPORT_COUNT: usize = 2000;

/// Collects at most [`MAX_DIAGNOSTIC_COUNT`] diagnostics, and one for each span.
#[derive(Default)]
pub(crate) struct DiagnosticSink {
    items: Vec<Diagnostic>,
    report_count: usize,
    has_fatal_error: bool,
}

impl DiagnosticSink {
    pub(crate) fn report_count(&self) -> usize {
        self.report_count
    }

    pub(crate) fn is_full(&self) -> bool {
        self.has_fatal_error || self.items.len() == MAX_DIAGNOSTIC_COUNT || self.report_count >= MAX_REPORT_COUNT
    }

    pub(crate) fn push(&mut self, diagnostic: Diagnostic) {
        if !self.is_full() && self.items.iter().all(|reported| reported.span != diagnostic.span) {
            self.items.push(diagnostic);
        }
        self.report_count += 1;
    }

    /// Reports an error after which nothing more is parsed or checked.
    pub(crate) fn push_fatal(&mut self, diagnostic: Diagnostic) {
        self.push(diagnostic);
        self.has_fatal_error = true;
    }

    pub(crate) fn into_sorted(mut self) -> Vec<Diagnostic> {
        self.items.sort_by_key(|diagnostic| diagnostic.span);
        if self.is_full()
            && !self.has_fatal_error
            && let Some(last) = self.items.last_mut()
        {
            last.notes.push("there are too many diagnostics to report them all".to_owned());
        }
        self.items
    }
}

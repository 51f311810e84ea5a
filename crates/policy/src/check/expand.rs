//! Expansion of definitions and parameters, within the limits on depth and size.

use smallvec::SmallVec;

use super::Checker;
use super::trace::Event;
use crate::file_table::FileTable;
use crate::ir::{Fingerprint, compute_fingerprint};
use crate::limits::MAX_NESTING_DEPTH;
use crate::syntax::Items;
use crate::syntax::ast::{Call, Definition, Expr, ExprKind, RelativeSpan};
use crate::{Diagnostic, Reference, Span, poll_cancellation};

/// An index into [`Checker::frames`].
pub(super) type FrameId = usize;

/// An index into [`Checker::definitions`].
pub(super) type DefinitionId = usize;

/// The position that the spans of some syntax count from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub file: u32,
    pub offset: u32,
}

impl Origin {
    pub(crate) fn locate_span(self, span: RelativeSpan) -> Span {
        Span { file: self.file, start: self.offset + span.start, end: self.offset + span.end }
    }
}

/// A `let` or a `policy` at its position in the sources.
#[derive(Clone, Copy)]
pub(super) struct Declared<'a> {
    pub syntax: &'a Definition,
    pub origin: Origin,
    pub span: Span,
    pub is_used: bool,
    /// Its last use was too small for a trace.
    pub is_small: bool,
}

impl<'a> Declared<'a> {
    pub(super) fn new(syntax: &'a Definition, origin: Origin) -> Self {
        Self { syntax, origin, span: origin.locate_span(syntax.span), is_used: false, is_small: false }
    }

    /// Identifies its text, and the directory that its paths are relative to.
    pub(super) fn compute_fingerprint(&self, files: &FileTable) -> Fingerprint {
        compute_fingerprint(&(self.syntax.fingerprint, files.get_directory(self.origin.file)))
    }

    pub(super) fn get_name_span(&self) -> Span {
        self.origin.locate_span(self.syntax.name.span)
    }

    pub(super) fn get_body(&self) -> Term<'a> {
        Term::new(&self.syntax.body, self.origin)
    }

    /// The use of its name at `span`.
    pub(super) fn to_reference(self, span: Span) -> Reference {
        let target = self.get_name_span();
        Reference { span, target, declaration: target.join(self.get_body().span()) }
    }
}

/// The arguments of one call of a definition. They are passed unevaluated, each with its caller's frame.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub call_span: Span,
    pub caller: Option<FrameId>,
    pub definition: &'a Definition,
    origin: Origin,
    /// An index into [`Checker::arguments`].
    pub first_argument: usize,
}

/// An expression, and the frame that binds the parameters in it.
#[derive(Clone, Copy)]
pub(super) struct Term<'a> {
    expression: &'a Expr,
    origin: Origin,
    pub frame: Option<FrameId>,
    /// The definition whose whole body it is, if expansion has led to it.
    pub definition: Option<DefinitionId>,
}

impl<'a> Term<'a> {
    /// An expression outside any definition with parameters.
    pub(super) fn new(expression: &'a Expr, origin: Origin) -> Self {
        Self { expression, origin, frame: None, definition: None }
    }

    /// A sub-expression of this term that is in no further segment.
    pub(super) fn with_expression(self, expression: &'a Expr) -> Self {
        Self { expression, definition: None, ..self }
    }

    /// The term to take the sub-expressions in the segment at `offset` from. It has no span of its own.
    pub(super) fn enter_segment(self, offset: u32) -> Self {
        Self { origin: Origin { offset: self.origin.offset + offset, ..self.origin }, ..self }
    }

    /// Yields each of `items`, which are part of this term, with the term that locates it.
    pub(super) fn list_items<T>(self, items: &'a Items<T>) -> impl Iterator<Item = (Self, &'a T)> {
        let segments =
            items.segments().iter().map(move |(offset, segment)| (self.enter_segment(*offset), &segment.content[..]));
        let parts = [(self, &*items.first)].into_iter().chain(segments);
        parts.flat_map(|(term, items)| items.iter().map(move |item| (term, item)))
    }

    pub(super) fn kind(self) -> &'a ExprKind {
        &self.expression.kind
    }

    pub(super) fn span(self) -> Span {
        self.locate_span(self.expression.span)
    }

    /// Converts a span of the syntax tree, of this term or of a part of it that is in no further segment.
    pub(super) fn locate_span(self, span: RelativeSpan) -> Span {
        self.origin.locate_span(span)
    }

    pub(super) fn as_name(self) -> Option<&'a str> {
        if let ExprKind::Name(name) = self.kind() { Some(name) } else { None }
    }
}

/// A `let` without parameters that expansion passed through, and where it was named.
pub(super) type Alias = (DefinitionId, Span);

impl<'a> Checker<'a> {
    /// Replaces parameters and definitions until the outermost expression is neither.
    pub(super) fn expand_term(&mut self, term: Term<'a>) -> Option<Term<'a>> {
        self.expand_unless(term, |_, _| false)
    }

    /// As [`Self::expand_term`], but a name that satisfies `is_literal` hides a `let` of the same name.
    pub(super) fn expand_unless(
        &mut self,
        term: Term<'a>,
        is_literal: impl Fn(&Self, &str) -> bool,
    ) -> Option<Term<'a>> {
        match term.kind() {
            ExprKind::Name(_) | ExprKind::Call(_) => self.expand_names(term, is_literal, drop),
            _ => self.charge_size(1, term.span()).map(|()| term),
        }
    }

    pub(super) fn expand_with_aliases(&mut self, term: Term<'a>) -> Option<(Term<'a>, SmallVec<[Alias; 2]>)> {
        let mut aliases = SmallVec::new();
        Some((self.expand_names(term, |_, _| false, |alias| aliases.push(alias))?, aliases))
    }

    fn expand_names(
        &mut self,
        mut term: Term<'a>,
        is_literal: impl Fn(&Self, &str) -> bool,
        mut visit_alias: impl FnMut(Alias),
    ) -> Option<Term<'a>> {
        for _ in 0..MAX_NESTING_DEPTH {
            self.charge_size(1, term.span())?;
            term = match term.kind() {
                ExprKind::Name(name) => match self.find_argument(term.frame, name, term.span()) {
                    Some(argument) => argument,
                    None => match self.find_definition(name) {
                        Some(id) if !is_literal(self, name) => {
                            visit_alias((id, term.span()));
                            self.expand_name(term, id)?
                        }
                        _ => return Some(term),
                    },
                },
                ExprKind::Call(call) => match self.find_definition(&call.callee.text) {
                    Some(id) if !super::declaration::is_builtin(&call.callee.text) => {
                        self.expand_call(term, call, id)?
                    }
                    _ => return Some(term),
                },
                _ => return Some(term),
            };
        }
        self.abort_at_max_depth(term.span())
    }

    fn find_definition(&mut self, name: &compact_str::CompactString) -> Option<DefinitionId> {
        let id = self.definitions.get_index_of(name.as_str());
        if id.is_none() {
            self.tracer.log_event(Event::UndefinedName(name.clone()));
        }
        id
    }

    /// Returns the body of the definition that is named at `span`.
    fn enter_definition(&mut self, id: DefinitionId, span: Span) -> Term<'a> {
        self.tracer.log_event(Event::Definition(id));
        self.record_reference(span, id);
        Term { definition: Some(id), ..self.definitions[id].get_body() }
    }

    fn expand_name(&mut self, term: Term<'a>, id: DefinitionId) -> Option<Term<'a>> {
        let (body, definition) = (self.enter_definition(id, term.span()), &self.definitions[id]);
        if definition.syntax.parameters.is_empty() {
            return Some(body);
        }
        let diagnostic = Diagnostic::error(term.span(), format!("`{}` needs arguments", definition.syntax.name.text));
        self.report_in(term, diagnostic.with_related(definition.get_name_span(), "defined with parameters"))
    }

    fn expand_call(&mut self, term: Term<'a>, call: &'a Call, id: DefinitionId) -> Option<Term<'a>> {
        let body = self.enter_definition(id, term.locate_span(call.callee.span));
        let Declared { syntax: definition, origin, .. } = self.definitions[id];
        self.charge_size(definition.parameters.len(), term.span())?;
        self.reject_block(term, call)?;
        let parameters: SmallVec<[_; 8]> =
            definition.parameters.iter().map(|parameter| parameter.text.as_str()).collect();
        let arguments = self.match_arguments(term, call, &parameters, parameters.len())?;
        let first_argument = self.arguments.len();
        self.frames.push(Frame { call_span: term.span(), caller: term.frame, definition, origin, first_argument });
        self.arguments.extend(arguments.iter().flatten());
        Some(Term { frame: Some(self.frames.len() - 1), ..body })
    }

    /// The argument for the parameter `name`, which is used at `span`.
    pub(super) fn find_argument(&mut self, frame: Option<FrameId>, name: &str, span: Span) -> Option<Term<'a>> {
        let Frame { definition, origin, first_argument, .. } = self.frames[frame?];
        let index = definition.parameters.iter().position(|parameter| parameter.text == name)?;
        let target = origin.locate_span(definition.parameters[index].span);
        self.add_reference(Reference { span, target, declaration: target });
        self.tracer.log_event(Event::Argument(frame?, index));
        Some(self.arguments[first_argument + index])
    }

    pub(super) fn add_reference(&mut self, reference: Reference) {
        self.references.iter_mut().for_each(|references| _ = references.insert(reference));
    }

    pub(super) fn record_reference(&mut self, span: Span, id: DefinitionId) {
        self.definitions[id].is_used = true;
        if self.references.is_some() {
            self.add_reference(self.definitions[id].to_reference(span));
        }
    }

    pub(super) fn record_file_reference(&mut self, span: Span, file: u32) {
        let target = Span { file, start: 0, end: 0 };
        self.add_reference(Reference { span, target, declaration: target });
    }

    /// Runs `check` with the depth increased by `level_count`. Every recursive cycle of the checker passes through here.
    pub(super) fn check_nested<T>(
        &mut self,
        level_count: usize,
        span: Span,
        check: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        poll_cancellation();
        if self.depth + level_count > MAX_NESTING_DEPTH {
            return self.abort_at_max_depth(span);
        }
        self.depth += level_count;
        self.tracer.max_depth = self.tracer.max_depth.max(self.depth);
        let result = check(self);
        self.depth -= level_count;
        result
    }

    /// Counts `size` expressions toward `max_expanded_size`. Fails once checking has stopped.
    #[inline]
    pub(super) fn charge_size(&mut self, size: usize, span: Span) -> Option<()> {
        self.expanded_size += size;
        self.tracer.step_count += 1;
        if self.expanded_size > self.max_expanded_size && !self.is_aborted {
            self.abort_at_max_size(span);
        }
        (!self.is_aborted && !self.diagnostics.is_full()).then_some(())
    }

    #[cold]
    fn abort_at_max_size(&mut self, span: Span) {
        self.is_aborted = true;
        let message = format!("the policy expands to more than {} expressions", self.max_expanded_size);
        self.diagnostics.push(Diagnostic::error(span, message).with_label("the limit was reached here"));
    }

    fn abort_at_max_depth<T>(&mut self, span: Span) -> Option<T> {
        if std::mem::replace(&mut self.is_aborted, true) {
            return None;
        }
        let message = format!("the expression is nested more than {MAX_NESTING_DEPTH} levels deep after expansion");
        self.report_error(Diagnostic::error(span, message).with_note("a definition cannot refer to itself"))
    }
}

//! Expansion of definitions and parameters, within the limits on depth and size.

use smallvec::SmallVec;

use super::Checker;
use crate::limits::{MAX_EXPANDED_SIZE, MAX_NESTING_DEPTH};
use crate::syntax::ast::{Call, Definition, Expr, ExprKind};
use crate::{Diagnostic, Reference, Span, poll_cancellation};

/// An index into [`Checker::frames`].
pub(super) type FrameId = usize;

/// The arguments of one call of a definition. They are passed unevaluated, each with its caller's frame.
pub(super) struct Frame<'a> {
    pub call_span: Span,
    definition: &'a Definition,
    /// An index into [`Checker::arguments`].
    first_argument: usize,
}

/// An expression, and the frame that binds the parameters in it.
#[derive(Clone, Copy)]
pub(super) struct Term<'a> {
    expression: &'a Expr,
    pub frame: Option<FrameId>,
}

impl<'a> Term<'a> {
    /// An expression outside any definition with parameters.
    pub(super) fn new(expression: &'a Expr) -> Self {
        Self { expression, frame: None }
    }

    /// A sub-expression of this term.
    pub(super) fn with_expression(self, expression: &'a Expr) -> Self {
        Self { expression, ..self }
    }

    pub(super) fn kind(self) -> &'a ExprKind {
        &self.expression.kind
    }

    pub(super) fn span(self) -> Span {
        self.expression.span
    }

    pub(super) fn as_name(self) -> Option<&'a str> {
        if let ExprKind::Name(name) = self.kind() { Some(name) } else { None }
    }
}

/// A `let` without parameters that expansion passed through, and where it was named.
pub(super) type Alias<'a> = (&'a Definition, Span);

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

    pub(super) fn expand_with_aliases(&mut self, term: Term<'a>) -> Option<(Term<'a>, SmallVec<[Alias<'a>; 2]>)> {
        let mut aliases = SmallVec::new();
        Some((self.expand_names(term, |_, _| false, |alias| aliases.push(alias))?, aliases))
    }

    fn expand_names(
        &mut self,
        mut term: Term<'a>,
        is_literal: impl Fn(&Self, &str) -> bool,
        mut visit_alias: impl FnMut(Alias<'a>),
    ) -> Option<Term<'a>> {
        for _ in 0..MAX_NESTING_DEPTH {
            self.charge_size(1, term.span())?;
            term = match term.kind() {
                ExprKind::Name(name) => {
                    let argument = self.find_argument(term.frame, name, term.span());
                    match (argument, argument.map_or_else(|| self.definitions.get(name.as_str()), |_| None)) {
                        (Some(argument), _) => argument,
                        (None, Some(&definition)) if !is_literal(self, name) => {
                            visit_alias((definition, term.span()));
                            self.expand_name(term, definition)?
                        }
                        _ => return Some(term),
                    }
                }
                ExprKind::Call(call) => match self.definitions.get(call.callee.text.as_str()) {
                    Some(definition) if !super::declaration::is_builtin(&call.callee.text) => {
                        self.expand_call(term, call, definition)?
                    }
                    _ => return Some(term),
                },
                _ => return Some(term),
            };
        }
        self.abort_at_max_depth(term.span())
    }

    fn expand_name(&mut self, term: Term<'a>, definition: &'a Definition) -> Option<Term<'a>> {
        self.record_reference(term.span(), definition);
        if definition.parameters.is_empty() {
            return Some(Term::new(&definition.body));
        }
        let diagnostic = Diagnostic::error(term.span(), format!("`{}` needs arguments", definition.name.text));
        self.report_in(term, diagnostic.with_related(definition.name.span, "defined with parameters"))
    }

    fn expand_call(&mut self, term: Term<'a>, call: &'a Call, definition: &'a Definition) -> Option<Term<'a>> {
        self.record_reference(call.callee.span, definition);
        self.charge_size(definition.parameters.len(), term.span())?;
        self.reject_block(term, call)?;
        let parameters: SmallVec<[_; 8]> =
            definition.parameters.iter().map(|parameter| parameter.text.as_str()).collect();
        let arguments = self.match_arguments(term, call, &parameters, parameters.len())?;
        self.frames.push(Frame { call_span: term.span(), definition, first_argument: self.arguments.len() });
        self.arguments.extend(arguments.iter().flatten());
        Some(Term { expression: &definition.body, frame: Some(self.frames.len() - 1) })
    }

    /// The argument for the parameter `name`, which is used at `span`.
    pub(super) fn find_argument(&mut self, frame: Option<FrameId>, name: &str, span: Span) -> Option<Term<'a>> {
        let Frame { definition, first_argument, .. } = self.frames[frame?];
        let (parameter, &argument) = definition
            .parameters
            .iter()
            .zip(&self.arguments[first_argument..])
            .find(|(parameter, _)| parameter.text == name)?;
        self.add_reference(Reference { span, target: parameter.span, declaration: parameter.span });
        Some(argument)
    }

    pub(super) fn add_reference(&mut self, reference: Reference) {
        self.references.iter_mut().for_each(|references| _ = references.insert(reference));
    }

    pub(super) fn record_reference(&mut self, span: Span, definition: &Definition) {
        let target = definition.name.span;
        self.unused_definitions.remove(&target);
        self.add_reference(Reference { span, target, declaration: target.join(definition.body.span) });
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
        let result = check(self);
        self.depth -= level_count;
        result
    }

    /// Counts `size` expressions toward [`MAX_EXPANDED_SIZE`]. Fails once checking has stopped.
    #[inline]
    pub(super) fn charge_size(&mut self, size: usize, span: Span) -> Option<()> {
        self.expanded_size += size;
        if self.expanded_size > MAX_EXPANDED_SIZE && !self.is_aborted {
            self.abort_at_max_size(span);
        }
        (!self.is_aborted && !self.diagnostics.is_full()).then_some(())
    }

    #[cold]
    fn abort_at_max_size(&mut self, span: Span) {
        self.is_aborted = true;
        let message = format!("the policy expands to more than {MAX_EXPANDED_SIZE} expressions");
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

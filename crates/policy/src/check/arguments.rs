//! Matches the arguments of a call with parameters, and evaluates constant arguments.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

use super::{Checker, Term};
use crate::Diagnostic;
use crate::syntax::ast::{Call, ExprKind};

impl<'a> Checker<'a> {
    /// The argument for each of `parameters`, by position or by name. The first `required_count` are present.
    pub(super) fn match_arguments(
        &mut self,
        term: Term<'a>,
        call: &'a Call,
        parameters: &[&str],
        required_count: usize,
    ) -> Option<SmallVec<[Option<Term<'a>>; 4]>> {
        let callee = &call.callee.text;
        let build_error = |span, message: String| {
            Diagnostic::error(term.locate_span(span), message)
                .with_note(format!("the signature is `{callee}({})`", parameters.join(", ")))
        };
        if let Some(excess) = call.positional.get(parameters.len()) {
            return self.report_in(term, build_error(excess.span, format!("too many arguments for `{callee}`")));
        }
        let mut arguments: SmallVec<[_; 4]> =
            call.positional.iter().map(|argument| Some(term.with_expression(argument))).collect();
        arguments.resize(parameters.len(), None);
        for (name, argument) in &call.named {
            let Some(index) = parameters.iter().position(|parameter| *parameter == name.text) else {
                return self
                    .report_in(term, build_error(name.span, format!("`{callee}` has no parameter `{}`", name.text)));
            };
            if let Some(first) = arguments[index].replace(term.with_expression(argument)) {
                return self.report_duplicate("argument", term.locate_span(name.span), first.span());
            }
        }
        match arguments[..required_count].iter().position(Option::is_none) {
            Some(index) => {
                let message = format!("`{callee}` needs the argument `{}`", parameters[index]);
                self.report_in(term, build_error(call.callee.span, message))
            }
            None => Some(arguments),
        }
    }

    /// The arguments of a built-in constructor, which has at most one `optional` parameter.
    pub(super) fn bind_arguments<const COUNT: usize>(
        &mut self,
        term: Term<'a>,
        call: &'a Call,
        required: [&str; COUNT],
        optional: Option<&str>,
    ) -> Option<([Term<'a>; COUNT], Option<Term<'a>>)> {
        let parameters: Vec<_> = required.into_iter().chain(optional).collect();
        let mut arguments = self.match_arguments(term, call, &parameters, COUNT)?.into_iter().flatten();
        let required = std::array::from_fn(|_| arguments.next().expect("required arguments are present"));
        Some((required, arguments.next()))
    }

    pub(super) fn reject_block(&mut self, term: Term<'a>, call: &Call) -> Option<()> {
        if call.block.is_none() {
            return self.reject_binding(term, call);
        }
        let diagnostic = Diagnostic::error(
            term.locate_span(call.callee.span),
            format!("`{}` takes no `{{ ... }}` block", call.callee.text),
        );
        self.report_in(
            term,
            diagnostic.with_note("`originate` and `extend` follow a base algebra, and `deny` follows `filter(...)`"),
        )
    }

    /// Evaluates an integer literal that must lie in `range`.
    pub(super) fn check_integer(
        &mut self,
        term: Term<'a>,
        description: &str,
        range: RangeInclusive<u64>,
    ) -> Option<u64> {
        let term = self.expand_term(term)?;
        match term.kind() {
            ExprKind::Integer(value) if range.contains(value) => Some(*value),
            ExprKind::Integer(value) => {
                let message = format!("{description} must be in {}..{}, but is {value}", range.start(), range.end());
                self.report_in(term, Diagnostic::error(term.span(), message))
            }
            _ => self.report_mismatch(term, "an integer literal", &[]),
        }
    }

    /// Evaluates an argument that is one of some keywords.
    pub(super) fn check_choice<T: Copy, const COUNT: usize>(
        &mut self,
        term: Term<'a>,
        choices: [(&str, T); COUNT],
    ) -> Option<T> {
        let keywords = choices.map(|(keyword, _)| keyword);
        let term = self.expand_unless(term, |_, name| keywords.contains(&name))?;
        match choices.iter().find(|(keyword, _)| term.as_name() == Some(keyword)) {
            Some(&(_, choice)) => Some(choice),
            None => self.report_mismatch(term, &format!("`{}`", keywords.join("` or `")), &keywords),
        }
    }
}

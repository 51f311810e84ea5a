//! Origin validation (RFC 6811).

use super::condition::Subject;
use super::prefix::{ListCharge, compute_slot};
use super::trace::Event;
use super::{Checker, Term};
use crate::load::FileKind;
use crate::parsed_files::ParsedFile;
use crate::syntax::ast::{Call, Expr, ExprKind};
use crate::{ComponentId, ComponentKind, Condition, Diagnostic, Domain, PrefixListId, Source};

impl<'a> Checker<'a> {
    /// Checks a call of one of [`crate::load::RPKI_CONDITIONS`].
    pub(super) fn check_origin_validation(&mut self, term: Term<'a>, call: &'a Call) -> Option<Condition> {
        self.reject_block(term, call)?;
        let name = call.callee.text.as_str();
        let ([file @ Expr { kind: ExprKind::Symbol(path), .. }, origin], []) = (&call.positional[..], &call.named[..])
        else {
            let diagnostic = Diagnostic::error(term.span(), format!("`{name}` takes a quoted path and the origin AS"));
            return self.report_in(term, diagnostic.with_help(format!("write `{name}(\"vrps.csv\", router.asn)`")));
        };
        let Subject { source, value_type, implicit_measure, is_end, .. } =
            self.check_subject(term.with_expression(origin))?;
        if !matches!(value_type.domain, Domain::Integer { .. }) {
            let message = format!("the origin AS must be an integer, but this is {}", value_type.describe_kind());
            return self.report_in(term, Diagnostic::error(term.locate_span(origin.span), message));
        }
        if let Source::Route(id) = source {
            self.check_origin_component(term.with_expression(origin), id, implicit_measure.is_some() || is_end)?;
        }
        let table = self.load_vrps(term.with_expression(file), path)?;
        let is_covered = Condition::PrefixIn(table);
        if name == "rpki_not_found" {
            return Some(is_covered.negate());
        }
        let is_valid = Condition::Authorizes(table, source);
        Some(if name == "rpki_valid" { is_valid } else { Condition::conjoin([is_covered, is_valid.negate()]) })
    }

    /// Checks the component `id`, which `term` names as the origin AS. `is_whole` is false for the cost of a set.
    fn check_origin_component(&mut self, term: Term<'a>, id: ComponentId, is_whole: bool) -> Option<()> {
        match &*self.signatures[id].kind {
            ComponentKind::Number { .. } => Some(()),
            kind @ ComponentKind::Tags { .. } if is_whole && !kind.has_symbols() => Some(()),
            _ => {
                let diagnostic = Diagnostic::error(term.span(), "the origin AS must be a number or a set of numbers");
                let help = "write `route.NAME last` for the last AS of a path";
                self.report_in(term, diagnostic.with_help(help))
            }
        }
    }

    fn load_vrps(&mut self, term: Term<'a>, path: &str) -> Option<PrefixListId> {
        let (key, parsed) = self.load_data_file(term, path, FileKind::Vrps)?;
        Some(self.add_table(self.files.find_file(key)?, &parsed))
    }

    /// Adds the table of the RPKI export `file` to the program.
    pub(super) fn add_table(&mut self, file: u32, parsed: &ParsedFile) -> PrefixListId {
        let table = parsed.get_table().expect("the file was parsed as VRPs");
        let slot = *self
            .prefix_lists
            .table_slots
            .entry(file)
            .or_insert_with(|| compute_slot([(self.files.get_key(file), None)]));
        let id = self.insert_list(&table.with_slot(slot), ListCharge { key: table.key(), size: 0 });
        self.tracer.log_event(Event::Table(id, file));
        id
    }
}

//! Origin validation (RFC 6811), lowered to one prefix list for each AS and a binary search for the origin AS.

use std::rc::Rc;

use super::condition::{Source, Subject};
use super::{Checker, Term};
use crate::load::FileKind;
use crate::registry::rpki::{Vrp, parse_vrps};
use crate::syntax::ast::{Call, Expr, ExprKind};
use crate::{
    Comparison, ComponentId, ComponentKind, Condition, Diagnostic, Domain, Operand, PrefixList, PrefixListId,
    PrefixRange,
};

/// The expressions that [`build_search`] generates for each AS.
const EXPRESSIONS_PER_AS: usize = 8;

/// The prefix lists of one export.
pub(super) struct VrpLists {
    /// The prefixes that any payload covers.
    covered: PrefixListId,
    /// The prefixes that each AS may originate, sorted by AS number.
    authorized: Vec<(u32, PrefixListId)>,
}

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
        let Subject { source, value_type, .. } = self.check_subject(term.with_expression(origin))?;
        if !matches!(value_type.domain, Domain::Integer { .. }) {
            let message = format!("the origin AS must be an integer, but this is {}", value_type.describe_kind());
            return self.report_in(term, Diagnostic::error(origin.span, message));
        }
        let set_id = match source {
            Source::Route(id) => self.check_origin_component(term.with_expression(origin), id)?.then_some(id),
            _ => None,
        };
        let lists = self.load_vrps(term.with_expression(file), path)?;
        let is_covered = Condition::PrefixIn(lists.covered);
        if name == "rpki_not_found" {
            return Some(is_covered.negate());
        }
        self.charge_size(lists.authorized.len() * EXPRESSIONS_PER_AS, term.span())?;
        let is_valid = set_id
            .map_or_else(|| build_search(source, &lists.authorized), |id| build_member_test(id, &lists.authorized));
        Some(if name == "rpki_valid" { is_valid } else { Condition::conjoin([is_covered, is_valid.negate()]) })
    }

    /// Returns whether the component `id`, which `term` names as the origin AS, is a tag set.
    fn check_origin_component(&mut self, term: Term<'a>, id: ComponentId) -> Option<bool> {
        match &*self.signatures[id].kind {
            ComponentKind::Number { .. } => Some(false),
            kind @ ComponentKind::Tags { .. } if !kind.has_symbols() => Some(true),
            _ => {
                let diagnostic = Diagnostic::error(term.span(), "the origin AS must be a number or a set of numbers");
                let help = "carry it in `tags(router.asn, rank = none) { originate {router.asn}  extend keep }`";
                self.report_in(term, diagnostic.with_help(help))
            }
        }
    }

    fn load_vrps(&mut self, term: Term<'a>, path: &str) -> Option<Rc<VrpLists>> {
        let (file, text) = self.open_file(term, path, FileKind::Vrps)?;
        if let Some(lists) = self.vrp_lists.get(&file) {
            return Some(lists.clone());
        }
        let vrps = self.accept_entries(term, path, parse_vrps(path, text))?;
        let covered =
            vrps.iter().map(|Vrp { range, .. }| PrefixRange { max_length: range.prefix.max_prefix_len(), ..*range });
        let covered = self.add_prefix_list(PrefixList::new("rpki_covered".to_owned(), covered.collect()));
        // A payload for AS 0 covers its prefixes, but matches no route.
        let groups = vrps.chunk_by(|left, right| left.asn == right.asn).filter(|group| group[0].asn != 0);
        let add_group = |group: &[Vrp]| {
            let list = PrefixList::new(format!("rpki_as{}", group[0].asn), group.iter().map(|vrp| vrp.range).collect());
            (group[0].asn, self.add_prefix_list(list))
        };
        let lists = Rc::new(VrpLists { covered, authorized: groups.map(add_group).collect() });
        self.vrp_lists.insert(file, lists.clone());
        Some(lists)
    }
}

/// The condition that the list of any AS in the tag set `id` contains the prefix.
fn build_member_test(id: ComponentId, lists: &[(u32, PrefixListId)]) -> Condition {
    Condition::disjoin(lists.iter().map(|&(asn, list)| {
        Condition::conjoin([Condition::RouteHas(id, Operand::Constant(asn.into())), Condition::PrefixIn(list)])
    }))
}

/// The condition that the list of the AS `origin` contains the prefix. It is evaluated in logarithmic time.
fn build_search(origin: Source, lists: &[(u32, PrefixListId)]) -> Condition {
    let guard = |comparison, asn: u32, condition| {
        Condition::conjoin([origin.build_comparison(comparison, Operand::Constant(asn.into())), condition])
    };
    match *lists {
        [] => Condition::Constant(false),
        [(asn, list)] => guard(Comparison::Equal, asn, Condition::PrefixIn(list)),
        [(first, _), .., (last, _)] => {
            // Splitting at the highest differing bit keeps the other subtrees unchanged when an AS is added.
            let pivot = last & (u32::MAX << (first ^ last).ilog2());
            let (lower, upper) = lists.split_at(lists.partition_point(|&(asn, _)| asn < pivot));
            Condition::disjoin([
                guard(Comparison::Less, pivot, build_search(origin, lower)),
                guard(Comparison::GreaterOrEqual, pivot, build_search(origin, upper)),
            ])
        }
    }
}

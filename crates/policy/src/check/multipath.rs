//! `multipath(ALGEBRA, max = N, weight = link.ATTRIBUTE)`.

use super::outline::{Body, Children};
use super::{Checker, Term};
use crate::limits::MAX_MULTIPATH_LINK_COUNT;
use crate::syntax::ast::Call;
use crate::{AttributeId, Diagnostic, Domain, Multipath, Scope};

impl<'a> Checker<'a> {
    pub(super) fn outline_multipath(&mut self, term: Term<'a>, call: &'a Call) -> Option<(Body<'a>, Children<'a>)> {
        self.reject_block(term, call)?;
        let ([algebra, max], weight) = self.bind_arguments(term, call, ["algebra", "max"], Some("weight"))?;
        let max_link_count = self.check_integer(max, "`max`", 1..=MAX_MULTIPATH_LINK_COUNT)? as usize;
        let weight = match weight {
            Some(weight) => Some(self.check_weight_attribute(weight)?),
            None => None,
        };
        let (start, child) = (self.signatures.len(), self.outline_algebra(algebra));
        // The components of an overlay after its distance only break ties.
        let component_count = self.sessions.igp.filter(|&id| id >= start).map_or(self.signatures.len(), |id| id + 1);
        let multipath = Multipath { component_count, max_link_count, weight };
        Some((Body::Multipath(multipath), vec![child]))
    }

    fn check_weight_attribute(&mut self, term: Term<'a>) -> Option<AttributeId> {
        let id = self.check_required_attribute(term, Scope::Link)?;
        if matches!(self.program.attributes[id].domain, Domain::Integer { min: 1.., .. }) {
            return Some(id);
        }
        let diagnostic =
            Diagnostic::error(term.span(), "`weight` must be an integer attribute whose minimum is at least 1");
        self.report_in(
            term,
            diagnostic.with_note("a link's share of the traffic is its weight divided by the sum of the weights"),
        )
    }
}

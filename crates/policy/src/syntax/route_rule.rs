//! The rules `discard`, `aggregate` and `advertise`. Their words are keywords only where a rule or its next clause can start.

use super::ast::{Advertisement, Expr, ExprKind, RouteRule};
use super::parser::Parser;

impl Parser<'_> {
    pub(super) fn is_at_route_rule(&self) -> bool {
        ["discard", "aggregate", "advertise"].into_iter().any(|keyword| self.is_at(keyword))
    }

    pub(super) fn parse_route_rule(&mut self) -> Option<Expr> {
        let (start, is_discard, is_aggregate) =
            (self.peek_token(0).span, self.is_at("discard"), self.is_at("aggregate"));
        self.consume_token();
        let rule = if is_discard {
            RouteRule::Discard(self.parse_expression()?)
        } else {
            let prefixes = self.parse_expression()?;
            self.expect_token("at")?;
            let routers = self.parse_expression()?;
            let advertisement = if is_aggregate { None } else { Some(self.parse_advertisement()?) };
            RouteRule::Dependency { prefixes, routers, advertisement, routes: self.parse_optional_clause("from")? }
        };
        Some(Expr { kind: ExprKind::RouteRule(rule.into()), span: self.close_span(start) })
    }

    fn parse_advertisement(&mut self) -> Option<Advertisement> {
        let (links, needs_route) = (self.parse_optional_clause("to")?, self.consume_if("while"));
        if !needs_route && !self.consume_if("unless") {
            return self.report_unexpected("`while` or `unless`");
        }
        Some(Advertisement { links, needs_route, probes: self.parse_expression()? })
    }

    /// Returns `None` after an error.
    fn parse_optional_clause(&mut self, keyword: &str) -> Option<Option<Expr>> {
        if self.consume_if(keyword) { self.parse_expression().map(Some) } else { Some(None) }
    }
}

//! The grammar of expressions.

use super::ast::{Block, Call, Expr, ExprKind, Name, Property, RelativeSpan, Verb};
use super::lexer::TokenKind;
use super::{Items, Parser};
use crate::{Comparison, Direction, Span};

const COMPARISONS: [(&str, Comparison); 6] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    ("<", Comparison::Less),
    ("<=", Comparison::LessOrEqual),
    (">", Comparison::Greater),
    (">=", Comparison::GreaterOrEqual),
];

/// Whether a `{` after an expression belongs to it. After the subject of a `match`, it opens the arms.
#[derive(Clone, Copy, PartialEq)]
enum TrailingBrace {
    Consume,
    Ignore,
}

impl Parser<'_> {
    pub(super) fn parse_expression(&mut self) -> Option<Expr> {
        self.parse_chain("or", ExprKind::Or, |parser| parser.parse_chain("and", ExprKind::And, Self::parse_negation))
    }

    fn parse_chain(
        &mut self,
        operator: &str,
        build: fn(Items<Expr>) -> ExprKind,
        parse_operand: impl Fn(&mut Self) -> Option<Expr>,
    ) -> Option<Expr> {
        let start = self.peek_token(0).span;
        let first = parse_operand(self)?;
        if !self.is_at(operator) {
            return Some(first);
        }
        let append_operand = |parser: &mut Self, operands: &mut Vec<Expr>| {
            parser.consume_token();
            parse_operand(parser).map(|operand| operands.push(operand))
        };
        let operands = self.parse_items(operator, vec![first], |parser| parser.is_at(operator), append_operand)?;
        Some(Expr { kind: build(operands), span: self.close_span(start) })
    }

    fn parse_negation(&mut self) -> Option<Expr> {
        let start = self.peek_token(0).span;
        if !self.consume_if("not") {
            return self.parse_comparison();
        }
        let operand = self.parse_nested(Self::parse_negation)?;
        Some(Expr { kind: ExprKind::Not(Box::new(operand)), span: self.close_span(start) })
    }

    fn parse_comparison(&mut self) -> Option<Expr> {
        let start = self.peek_token(0).span;
        let left = self.parse_primary(TrailingBrace::Consume)?;
        let kind = if let Some(&(_, comparison)) = COMPARISONS.iter().find(|(operator, _)| self.consume_if(operator)) {
            ExprKind::Compare(Box::new(left), comparison, self.parse_operand()?)
        } else if self.consume_if("in") {
            ExprKind::In(Box::new(left), self.parse_range_operand()?)
        } else if self.consume_if("has") {
            // `any` can also be a name, or a definition with parameters.
            let is_any = self.is_at("any") && self.peek_text(1) != "(" && self.is_operand(1) && self.consume_if("any");
            (if is_any { ExprKind::HasAny } else { ExprKind::Has })(Box::new(left), self.parse_range_operand()?)
        } else if self.consume_if("..") {
            ExprKind::Range(Box::new(left), self.parse_operand()?)
        } else {
            return Some(left);
        };
        Some(Expr { kind, span: self.close_span(start) })
    }

    fn parse_operand(&mut self) -> Option<Box<Expr>> {
        self.parse_primary(TrailingBrace::Consume).map(Box::new)
    }

    /// Parses an operand, or a range of two.
    fn parse_range_operand(&mut self) -> Option<Box<Expr>> {
        let start = self.peek_token(0).span;
        let first = self.parse_operand()?;
        if !self.consume_if("..") {
            return Some(first);
        }
        Some(Box::new(Expr { kind: ExprKind::Range(first, self.parse_operand()?), span: self.close_span(start) }))
    }

    fn parse_primary(&mut self, brace: TrailingBrace) -> Option<Expr> {
        self.parse_nested(|parser| {
            let start = parser.peek_token(0).span;
            let primary = if parser.consume_if("(") {
                let inner = parser.parse_expression()?;
                parser.expect_token(")").map(|()| inner)?
            } else {
                Expr { kind: parser.parse_primary_kind(brace)?, span: parser.close_span(start) }
            };
            Some(parser.parse_qualifier(primary, start))
        })
    }

    /// Parses an optional [`Property`], `exact` or `orlonger` after `list`. A prefix has already consumed its own.
    fn parse_qualifier(&mut self, list: Expr, start: Span) -> Expr {
        if matches!(list.kind, ExprKind::Field(_) | ExprKind::Name(_))
            && let Some(property) = Property::ALL.into_iter().find(|property| self.consume_if(property.as_str()))
        {
            return Expr { kind: ExprKind::Property(Box::new(list), property), span: self.close_span(start) };
        }
        if !matches!(list.kind, ExprKind::Prefixes(_))
            && let Some(match_type) = self.parse_match_type()
        {
            return Expr { kind: ExprKind::Qualified(Box::new(list), match_type), span: self.close_span(start) };
        }
        list
    }

    fn parse_list_item(&mut self) -> Option<Expr> {
        self.item_start = Some(self.peek_token(0).span);
        self.parse_expression()
    }

    fn parse_primary_kind(&mut self, brace: TrailingBrace) -> Option<ExprKind> {
        match self.peek_token(0).kind {
            _ if self.is_at_community() => self.parse_community(false),
            TokenKind::Integer => self.parse_integer().map(ExprKind::Integer),
            TokenKind::String => self.parse_string("a symbol").map(ExprKind::Symbol),
            TokenKind::Prefix => self.parse_prefix_entries().map(ExprKind::Prefixes),
            _ if self.is_at("[") => self.parse_delimited(["[", "]"], Self::parse_list_item).map(ExprKind::List),
            _ if self.is_at("{") && self.is_name(1) && self.peek_text(2) == ":" => {
                self.parse_pairs(":").map(ExprKind::Term)
            }
            _ if self.is_at("{") => self.parse_delimited(["{", "}"], Self::parse_expression).map(ExprKind::Set),
            _ if self.is_at("if") => self.parse_if(),
            _ if self.is_at("match") => self.parse_match(),
            _ => self.parse_named(brace),
        }
    }

    /// Parses an expression that starts with a name or a contextual keyword.
    fn parse_named(&mut self, brace: TrailingBrace) -> Option<ExprKind> {
        let name = self.parse_name("an expression")?;
        let has_block = brace == TrailingBrace::Consume && self.is_at("{");
        let verb = Verb::ALL.into_iter().find(|verb| verb.as_str() == name.text);
        match (name.text.as_str(), verb) {
            (_, Some(verb)) if has_block || self.is_operand(0) => self.parse_operation(verb),
            ("do", _) if has_block => self.parse_braced("do", Self::parse_expression).map(ExprKind::Do),
            ("map", _) if has_block => self.parse_pairs("->").map(ExprKind::Map),
            ("cost", _) if has_block => self.parse_pairs(":").map(ExprKind::Cost),
            ("prefixes", _) if self.consume_if("(") => {
                let path = self.parse_string("a quoted path")?;
                self.expect_token(")").map(|()| ExprKind::PrefixFile(path))
            }
            _ if self.is_at("(") => self.parse_call(name, brace),
            _ if self.consume_if(".") => Some(ExprKind::Field(Box::new((name, self.parse_name("a name")?)))),
            _ => Some(ExprKind::Name(name.text)),
        }
    }

    /// Tells `limit link.speed` from a parameter or enum value that is named `limit`.
    fn is_operand(&self, offset: usize) -> bool {
        let is_literal = |offset| matches!(self.peek_token(offset).kind, TokenKind::Integer | TokenKind::String);
        let is_among =
            |offset, texts: &[&str]| texts.iter().any(|text| self.peek_text(offset).eq_ignore_ascii_case(text));
        let starts_denial = || {
            is_among(offset, &["deny"])
                && (offset > 0 || self.is_name(1) || is_literal(1) || is_among(1, &["(", "not"]))
        };
        is_literal(offset) || is_among(offset, &["[", "(", "*"]) || (self.is_name(offset) && !starts_denial())
    }

    fn parse_operation(&mut self, verb: Verb) -> Option<ExprKind> {
        let operand = self.parse_range_operand()?;
        let count = if verb == Verb::Prepend && self.consume_if("times") { Some(self.parse_operand()?) } else { None };
        Some(ExprKind::Operation { verb, operand, count })
    }

    fn parse_if(&mut self) -> Option<ExprKind> {
        let append_branch = |parser: &mut Self, branches: &mut Vec<_>| {
            parser.consume_token();
            let condition = parser.parse_expression()?;
            parser.expect_token("then")?;
            branches.push((condition, parser.parse_expression()?));
            parser.expect_token("else")
        };
        let branches = self.parse_items("if", Vec::new(), |parser| parser.is_at("if"), append_branch)?;
        Some(ExprKind::If { branches, otherwise: Box::new(self.parse_expression()?) })
    }

    fn parse_match(&mut self) -> Option<ExprKind> {
        self.expect_token("match")?;
        let subject = Box::new(self.parse_primary(TrailingBrace::Ignore)?);
        Some(ExprKind::Match { subject, arms: self.parse_pairs("=>")? })
    }

    fn parse_pairs(&mut self, separator: &str) -> Option<Items<(Expr, Expr)>> {
        self.parse_braced(separator, |parser| {
            let key = match parser.peek_token(0).kind {
                TokenKind::Integer if separator == ":" => parser.parse_cost_key()?,
                _ => parser.parse_primary(TrailingBrace::Consume)?,
            };
            parser.expect_token(separator)?;
            Some((key, parser.parse_expression()?))
        })
    }

    /// In `cost { 5:10, 65535:666:10 }` the last `:` of a row is its separator.
    fn parse_cost_key(&mut self) -> Option<Expr> {
        self.parse_nested(|parser| {
            let start = parser.peek_token(0).span;
            let kind = match parser.peek_text(1) == ":" && parser.peek_text(3) == ":" {
                true => parser.parse_community(true)?,
                false => ExprKind::Integer(parser.parse_integer()?),
            };
            Some(Expr { kind, span: parser.close_span(start) })
        })
    }

    fn parse_call(&mut self, callee: Name, brace: TrailingBrace) -> Option<ExprKind> {
        let mut call = Box::new(Call { callee, positional: Vec::new(), named: Vec::new(), binding: None, block: None });
        self.parse_delimited(["(", ")"], |parser| {
            if parser.peek_text(1) == "=" {
                let span = parser.peek_span();
                let name = match parser.consume_if("extend") {
                    true => Name { span, text: "extend".into() },
                    false => parser.parse_name("a parameter name")?,
                };
                parser.consume_token();
                call.named.push((name, parser.parse_expression()?));
            } else {
                call.positional.push(parser.parse_expression()?);
            }
            Some(())
        })?;
        if self.peek_text(2) == "." && self.consume_if("as") {
            self.expect_token("bgp")?;
            self.consume_token();
            call.binding = Some(self.parse_name("the name of a BGP attribute")?);
        }
        if brace == TrailingBrace::Consume && self.consume_if("{") {
            let has_denials = call.callee.text == "filter" || self.is_at("deny");
            call.block = Some(if has_denials { self.parse_denials()? } else { self.parse_rules()? });
        }
        Some(ExprKind::Call(call))
    }

    fn parse_rules(&mut self) -> Option<Block> {
        self.expect_token("originate")?;
        let originate = self.parse_or_resume_at("extend")?;
        let mut sessions = [None, None];
        self.parse_session_rules(&mut sessions)?;
        self.expect_token("extend")?;
        let extend = self.parse_expression()?;
        self.parse_session_rules(&mut sessions)?;
        self.expect_token("}")?;
        Some(Block::Rules { originate, extend, sessions })
    }

    /// Parses a `receive` and a `send`, if they come next and `sessions` lacks them.
    fn parse_session_rules(&mut self, sessions: &mut [Option<Expr>; 2]) -> Option<()> {
        while let Some(direction) = Direction::from_name(self.peek_text(0))
            && sessions[direction as usize].is_none()
        {
            self.consume_token();
            sessions[direction as usize] = Some(self.parse_expression()?);
        }
        Some(())
    }

    /// Parses what follows `deny`. `receive` and `send` can also be names, and only the checker can tell `send (A or B)`
    /// from a call.
    fn parse_denied_condition(&mut self) -> Option<Expr> {
        let start = self.peek_token(0).span;
        let is_followed_by = |texts: &[&str]| texts.iter().any(|text| self.peek_text(1).eq_ignore_ascii_case(text));
        let direction = Direction::from_name(self.peek_text(0)).filter(|_| {
            is_followed_by(&["not"])
                || (self.is_operand(1) && !is_followed_by(&["(", "in", "first", "last", "length", "cost"]))
        });
        if direction.is_none() && !self.is_at("extend") {
            return self.parse_or_resume_at("deny");
        }
        self.consume_token();
        let condition = Box::new(self.parse_or_resume_at("deny")?);
        Some(Expr { kind: ExprKind::Directed(direction, condition), span: self.close_span(start) })
    }

    fn parse_denials(&mut self) -> Option<Block> {
        let denials = self.parse_items("deny", Vec::new(), |parser| !parser.is_at("}"), Self::append_denial)?;
        self.expect_token("}").map(|()| Block::Denials(denials))
    }

    fn append_denial(&mut self, denials: &mut Vec<(Expr, RelativeSpan)>) -> Option<()> {
        let start = self.peek_token(0).span;
        let is_route_rule = self.is_at_route_rule();
        if is_route_rule || self.consume_if("deny") {
            let rule = if is_route_rule { self.parse_route_rule() } else { self.parse_denied_condition() };
            let denial = (rule?, self.close_span(start));
            if self.is_at("deny") || self.is_at("}") || self.is_at_route_rule() {
                denials.push(denial);
                return Some(());
            }
        }
        // The rule probably continues here, so type-checking its first part would mislead.
        self.report_unexpected::<()>("`deny` or `}`");
        self.skip_until(Some("deny")).then_some(())
    }
}

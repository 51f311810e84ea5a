//! Builds a [`Tree`] from the compiler's syntax tree.

use super::tree::{Kind, ListKind, Node, TokenRange, Tree};
use itertools::Itertools;

use metaroute_policy::syntax::ast::{Block, Call, Expr, ExprKind, Module, RelativeSpan};
use metaroute_policy::syntax::{self, TokenKind};

impl<'a> Tree<'a> {
    /// Returns `None` if `text` has a syntax error.
    pub(super) fn parse(text: &'a str, is_prefix_file: bool) -> Option<Self> {
        Self::parse_large_nodes(text, is_prefix_file, 0)
    }

    pub(super) fn parse_large_nodes(text: &'a str, is_prefix_file: bool, min_parent_bytes: usize) -> Option<Self> {
        let module = match is_prefix_file {
            true => syntax::parse_prefix_file(text).map(|_| None),
            false => syntax::parse_module(text).map(Some),
        }?;
        let mut tree =
            Self { text, tokens: syntax::list_tokens(text).collect(), root: Node::default(), min_parent_bytes };
        let mut root = module.map_or_else(|| tree.build_prefix_file(), |module| tree.build_module(&module));
        tree.attach_comments(&mut root);
        tree.root = root;
        Some(tree)
    }

    fn build_prefix_file(&self) -> Node {
        let starts = self.tokens.iter().positions(|token| token.kind == TokenKind::Prefix);
        let entries = starts.map(|start| {
            let is_qualifier = |index: &usize| matches!(self.tokens[*index].kind, TokenKind::Word | TokenKind::Integer);
            let rest = (start + 1..self.tokens.len()).take_while(|&index| self.tokens[index].kind != TokenKind::Prefix);
            Node::new(Kind::Expression, start..rest.filter(is_qualifier).last().unwrap_or(start) + 1, Vec::new())
        });
        Node::new(Kind::List(ListKind::PrefixFile), 0..self.tokens.len(), entries.collect())
    }

    fn build_module(&self, module: &Module) -> Node {
        let imports = module.imports.iter().map(|(_, span)| ([*span; 2], None));
        let attributes = module.attributes.iter().map(|item| ([item.scope.span, item.name.span], Some(&item.domain)));
        let definitions = module.definitions.iter().chain(&module.policies);
        let externals = module.externals.iter().map(|condition| ([condition.span; 2], None));
        let declarations = imports
            .chain(attributes)
            .chain(externals)
            .chain(definitions.map(|item| ([item.name.span; 2], Some(&item.body))));
        let (mut items, mut end) = (Vec::new(), self.tokens.len());
        for ([first, last], body) in declarations.sorted_by_key(|(name, _)| name[0].start).rev() {
            // The span of a condition lacks the parentheses around it.
            let mut before = (0..self.locate_span(first).start).rev();
            let keyword =
                before.find(|&index| self.tokens[index].kind == TokenKind::Word).expect("a keyword comes first");
            let children = body.into_iter().map(|body| self.build_expression(body)).collect();
            let item = Node::new(Kind::Expression, self.trim_comments(keyword..end), children);
            items.push(Node { key_end: self.locate_span(last).end, ..item });
            end = keyword;
        }
        items.reverse();
        Node::new(Kind::List(ListKind::Declarations), 0..self.tokens.len(), items)
    }

    fn build_expression(&self, expression: &Expr) -> Node {
        let tokens = self.locate_span(expression.span);
        let build = |child: &Expr| self.build_expression(child);
        let build_bracketed =
            |kind, open: usize, items: Vec<Node>| self.build_entries(kind, open + 1..tokens.end - 1, items);
        let build_items = |items: &[Expr]| items.iter().map(|item| self.build_item(item)).collect_vec();
        let build_table = |start: usize, rows: &[(Expr, Expr)]| {
            let rows = rows.iter().map(|(pattern, result)| self.build_row(pattern, result));
            build_bracketed(ListKind::Set, self.find_token(start.., "{"), rows.collect())
        };
        let children = match &expression.kind {
            _ if expression.span.range().len() < self.min_parent_bytes => Vec::new(),
            ExprKind::Qualified(list, _) | ExprKind::In(_, list) | ExprKind::HasAny(_, list) => vec![build(list)],
            ExprKind::Not(operand) | ExprKind::Directed(_, operand) | ExprKind::Operation { operand, .. } => {
                vec![build(operand)]
            }
            ExprKind::And(operands) => operands.iter().map(build).collect(),
            ExprKind::List(items) => {
                // One `Prefixes` spans several entries.
                let items = items.iter().filter(|item| !matches!(item.kind, ExprKind::Prefixes(_)));
                // Where the list is used as a sequence, the semantic check finds that the order matters.
                vec![build_bracketed(ListKind::Set, tokens.start, items.map(|item| self.build_item(item)).collect())]
            }
            ExprKind::Set(items) => vec![build_bracketed(ListKind::Set, tokens.start, build_items(items))],
            ExprKind::Do(steps) => {
                vec![build_bracketed(ListKind::Sequence, self.find_token(tokens.start.., "{"), build_items(steps))]
            }
            ExprKind::Cost(rows) | ExprKind::Map(rows) | ExprKind::Term(rows) => vec![build_table(tokens.start, rows)],
            ExprKind::Match { subject, arms } => vec![build_table(self.locate_span(subject.span).end, arms)],
            ExprKind::Or(operands) => return self.build_entries(ListKind::Alternatives, tokens, build_items(operands)),
            ExprKind::If { branches, otherwise } => {
                return Node::new(Kind::Chain, tokens, vec![self.build_branches(branches), build(otherwise)]);
            }
            ExprKind::Call(call) => return self.build_call(call, tokens),
            _ => self.build_bracketed_lists(tokens.clone()),
        };
        Node::new(Kind::Expression, tokens, children)
    }

    /// Finds the lists in an expression of any other kind. The rest of it is indivisible.
    fn build_bracketed_lists(&self, tokens: TokenRange) -> Vec<Node> {
        let (mut lists, mut start) = (Vec::new(), None);
        for index in tokens {
            match self.get_token(index) {
                "[" => start = Some(index + 1),
                "(" | "{" => start = None,
                "]" => {
                    lists.extend(start.take().map(|start| self.build_entries(ListKind::Set, start..index, Vec::new())))
                }
                _ => {}
            }
        }
        lists
    }

    fn build_item(&self, expression: &Expr) -> Node {
        let child = self.build_expression(expression);
        Node::new(Kind::Expression, child.tokens.clone(), vec![child])
    }

    fn build_row(&self, key: &Expr, value: &Expr) -> Node {
        let children = [key, value].map(|child| self.build_expression(child));
        let (tokens, key_end) = (children[0].tokens.start..children[1].tokens.end, children[0].tokens.end);
        Node { kind: Kind::Expression, tokens, key_end, children: children.into() }
    }

    fn build_branches(&self, branches: &[(Expr, Expr)]) -> Node {
        let build_branch = |(condition, action): &(Expr, Expr)| {
            let row = self.build_row(condition, action);
            let tokens =
                self.find_token((0..row.tokens.start).rev(), "if")..self.find_token(row.tokens.end.., "else") + 1;
            Node { tokens, ..row }
        };
        let items = branches.iter().map(build_branch).collect_vec();
        Node::new(Kind::List(ListKind::Branches), items[0].tokens.start..items[items.len() - 1].tokens.end, items)
    }

    /// Splits `tokens` at the separators outside `parsed`. Each of those items gains the parentheses around it.
    fn build_entries(&self, kind: ListKind, tokens: TokenRange, parsed: Vec<Node>) -> Node {
        let separator = if kind == ListKind::Alternatives { "or" } else { "," };
        let (mut parsed, mut items, mut index) = (parsed.into_iter().peekable(), Vec::new(), tokens.start);
        while index < tokens.end {
            let (start, mut item) = (index, Node::default());
            while index < tokens.end && !self.get_token(index).eq_ignore_ascii_case(separator) {
                item = parsed.next_if(|next| next.tokens.start == index).unwrap_or(item);
                index = item.tokens.end.max(index + 1);
            }
            let body = self.trim_comments(start..index);
            let key_end = if item.key_end == item.tokens.end { body.end } else { item.key_end };
            items.extend((!body.is_empty()).then_some(Node { tokens: body, key_end, ..item }));
            index += 1;
        }
        Node::new(Kind::List(kind), tokens, items)
    }

    fn build_call(&self, call: &Call, tokens: TokenRange) -> Node {
        let build = |child: &Expr| self.build_expression(child);
        let arguments = call.positional.iter().chain(call.named.iter().map(|(_, value)| value));
        let arguments = arguments.sorted_by_key(|argument| argument.span.start).map(build).collect_vec();
        let Some(block) = &call.block else { return Node::new(Kind::Expression, tokens, arguments) };
        let open = self.find_token(arguments.last().map_or(tokens.start, |last| last.tokens.end).., "{");
        let mut children = vec![Node::new(Kind::Expression, tokens.start + 1..open, arguments)];
        match block {
            Block::Rules { originate, extend, sessions } => {
                let rules = [originate, extend].into_iter().chain(sessions.iter().flatten());
                children.extend(rules.sorted_by_key(|rule| rule.span.start).map(build))
            }
            Block::Denials(rules) => {
                let rules = rules.iter().map(|(condition, span)| {
                    Node::new(Kind::Expression, self.locate_span(*span), vec![build(condition)])
                });
                children.push(Node::new(Kind::List(ListKind::Denials), open + 1..tokens.end - 1, rules.collect()));
            }
        }
        Node::new(Kind::Block, tokens, children)
    }

    /// Extends nodes over adjacent comments, so that the comments around the items of a list are in the list.
    fn attach_comments(&self, node: &mut Node) {
        let (mut cursor, end, is_list) = (node.tokens.start, node.tokens.end, node.is_list());
        for child in &mut node.children {
            while !is_list && child.tokens.start > cursor && self.is_comment(child.tokens.start - 1) {
                child.tokens.start -= 1;
            }
            while child.kind == Kind::List(ListKind::Branches)
                && child.tokens.end < end
                && self.is_comment(child.tokens.end)
            {
                child.tokens.end += 1;
            }
            cursor = child.tokens.end;
            self.attach_comments(child);
        }
    }

    fn locate_span(&self, span: RelativeSpan) -> TokenRange {
        let [start, end] =
            [span.start, span.end].map(|offset| self.tokens.partition_point(|token| token.span.start < offset));
        start..end
    }

    fn find_token(&self, mut indexes: impl Iterator<Item = usize>, text: &str) -> usize {
        indexes.find(|&index| self.get_token(index).eq_ignore_ascii_case(text)).expect("the parser requires the token")
    }

    fn trim_comments(&self, tokens: TokenRange) -> TokenRange {
        let mut code = tokens.clone().filter(|&index| !self.is_comment(index));
        code.next().map_or(tokens.start..tokens.start, |first| first..code.next_back().unwrap_or(first) + 1)
    }
}

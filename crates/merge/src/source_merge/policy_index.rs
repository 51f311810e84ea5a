//! What the names and paths in each version of a policy refer to.

use super::expansion::ExpandedBodies;
use super::is_module;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::syntax::ast::{Block, Definition, Expr, ExprKind, Module};
use metaroute_policy::syntax::{TokenKind, list_tokens, parse_module};
use metaroute_policy::{SourceText, Sources};

/// Bounds what inlining adds to a text, which could otherwise double at each level of calls.
const MAX_INLINED_BYTES: usize = 16 << 10;
/// The arguments of a call may add this multiple of the length of its definition.
const MAX_GROWTH_FACTOR: usize = 8;
const MAX_INLINING_DEPTH: usize = 4;

/// The distinct modules of several policies, each with its file name and text. One with a syntax error is absent.
pub(super) struct Modules<'a>(Vec<(&'a str, &'a SourceText, Module)>);

/// One version of a policy.
#[derive(Clone)]
pub(super) struct PolicyIndex<'a> {
    /// By name, with the file name and text of the module. The key of a policy is `policy NAME`.
    definitions: HashMap<String, (&'a str, &'a str, &'a Definition)>,
    /// By the last segment of the path.
    files: HashMap<&'a str, Vec<(&'a str, &'a SourceText)>>,
    /// These replace the bodies of `definitions`.
    expanded_bodies: Option<&'a ExpandedBodies>,
}

/// An expression, with its module and its version of the policy.
#[derive(Clone, Copy)]
pub(super) struct Expression<'a> {
    pub(super) node: &'a Expr,
    pub(super) file: &'a str,
    pub(super) module_text: &'a str,
    pub(super) policy: &'a PolicyIndex<'a>,
}

impl<'a> Modules<'a> {
    pub(super) fn parse(policies: &[&'a Sources]) -> Self {
        let files = policies
            .iter()
            .flat_map(|policy| policy.files.iter().filter(|(name, _)| **name == policy.root || is_module(name)));
        Self(files.unique().filter_map(|(name, text)| Some((name.as_str(), text, parse_module(text)?))).collect())
    }

    pub(super) fn build_index(&'a self, policy: &'a Sources) -> PolicyIndex<'a> {
        let (mut definitions, mut files) = (HashMap::default(), HashMap::<_, Vec<_>>::default());
        for (file, text, module) in self.0.iter().filter(|(file, text, _)| policy.files.get(*file) == Some(text)) {
            for (keyword, items) in [("", &module.definitions), ("policy ", &module.policies)] {
                let entries =
                    items.iter().map(|item| (format!("{keyword}{}", item.name.text), (*file, text.as_str(), item)));
                definitions.extend(entries);
            }
        }
        for (name, text) in &policy.files {
            files.entry(get_file_name(name)).or_default().push((name.as_str(), text));
        }
        PolicyIndex { definitions, files, expanded_bodies: None }
    }
}

pub(super) fn get_file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}

/// Whether two paths can name one file, if each is relative to any module. If `right` is `/KEY`, it names only that file.
pub(super) fn can_name_same_file(left: &str, right: &str) -> bool {
    if let Some(key) = right.strip_prefix('/') {
        return left == key;
    }
    let [left, right] = [left, right].map(|path| {
        path.rsplit('/').filter(|segment| !["", "."].contains(segment)).take_while(|segment| *segment != "..")
    });
    left.zip(right).all(|(left, right)| left == right)
}

/// An expression that is in no file of a policy.
pub(super) struct ParsedExpression {
    module_text: String,
    node: Expr,
}

impl ParsedExpression {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let module_text = format!("let expression = {text}");
        Some(Self { node: parse_module(&module_text)?.definitions.into_iter().next()?.body, module_text })
    }

    pub(super) fn to_expression<'a>(&'a self, policy: &'a PolicyIndex<'a>) -> Expression<'a> {
        Expression { node: &self.node, file: "", module_text: &self.module_text, policy }
    }
}

impl<'a> PolicyIndex<'a> {
    /// Inlines the calls in `condition`, which may come from either of `policies`, until it grows too long. A call
    /// remains if it is too long itself, or if both policies define it, and differently.
    pub(super) fn inline_unambiguous_calls(policies: [&PolicyIndex; 2], condition: &str) -> String {
        let inline_outer_calls = |text: &str, index: usize| {
            let parsed = (text.len() <= MAX_INLINED_BYTES).then(|| ParsedExpression::parse(text))??;
            let other = policies[1 - index];
            let is_unambiguous = |call: &Expression| {
                let ExprKind::Call(node) = &call.node.kind else { return false };
                let code = call.substitute_arguments(&mut { MAX_INLINED_BYTES });
                code.as_ref().is_some_and(|code| code.len() <= MAX_INLINED_BYTES)
                    && (other.find_body(&node.callee.text).is_none()
                        || Expression { policy: other, ..*call }.inline_call() == code)
            };
            parsed.to_expression(policies[index]).inline_outer_calls(is_unambiguous, &mut (2 * MAX_INLINED_BYTES))
        };
        let inline_in_both = |text: &String| {
            let result = inline_outer_calls(text, 0);
            inline_outer_calls(result.as_ref().unwrap_or(text), 1).or(result)
        };
        let results = std::iter::successors(Some(condition.to_owned()), inline_in_both);
        results.take(1 + MAX_INLINING_DEPTH).last().unwrap_or_default()
    }

    pub(super) fn with_bodies(&self, bodies: &'a ExpandedBodies) -> Self {
        Self { expanded_bodies: Some(bodies), ..self.clone() }
    }

    pub(super) fn has_inlined_calls(&self, name: &str) -> bool {
        self.expanded_bodies.is_some_and(|bodies| bodies.contains_key(name))
    }

    pub(super) fn list_names(&self) -> impl Iterator<Item = &str> {
        self.definitions.keys().map(String::as_str).sorted_unstable()
    }

    pub(super) fn find_body(&'a self, name: &str) -> Option<Expression<'a>> {
        let &(file, module_text, definition) = self.definitions.get(name)?;
        Some(match self.expanded_bodies.and_then(|bodies| bodies.get(name)) {
            Some(body) => Expression { file, ..body.to_expression(self) },
            None => Expression { node: &definition.body, file, module_text, policy: self },
        })
    }

    pub(super) fn list_parameters(&self, name: &str) -> Vec<&'a str> {
        let parameters = self.definitions.get(name).into_iter().flat_map(|(_, _, definition)| &definition.parameters);
        parameters.map(|parameter| parameter.text.as_str()).collect()
    }

    /// Yields the name and text of every file that `path` can name, relative to any module.
    pub(super) fn find_files(&self, path: &str) -> impl Iterator<Item = (&'a str, &'a SourceText)> {
        let files = self.files.get(get_file_name(path)).into_iter().flatten().copied();
        files.filter(move |(name, _)| can_name_same_file(name, path))
    }
}

impl<'a> Expression<'a> {
    pub(super) fn with_node(self, node: &'a Expr) -> Self {
        Self { node, ..self }
    }

    pub(super) fn get_text(self) -> &'a str {
        &self.module_text[self.node.span.range()]
    }

    /// Whether the expression is the pattern `_`.
    pub(super) fn is_wildcard(self) -> bool {
        matches!(&self.node.kind, ExprKind::Name(name) if name == "_")
    }

    /// Returns the text without comments and layout.
    pub(super) fn format_code(self) -> String {
        list_code(self.get_text()).join(" ")
    }

    /// Returns the code of the callee with its arguments substituted, if the expression is a call of a definition.
    pub(super) fn inline_call(self) -> Option<String> {
        let ExprKind::Call(call) = &self.node.kind else { return None };
        let body_length = self.policy.find_body(&call.callee.text)?.get_text().len();
        self.substitute_arguments(&mut MAX_INLINED_BYTES.max(MAX_GROWTH_FACTOR * body_length))
    }

    /// Returns the text with its outermost calls that satisfy `is_selected` inlined. Subtracts their length from
    /// `remaining_bytes`, and returns `None` if that reaches 0 or if there is no such call.
    pub(super) fn inline_outer_calls(
        self,
        is_selected: impl Fn(&Self) -> bool,
        remaining_bytes: &mut usize,
    ) -> Option<String> {
        let (mut result, mut offset) = (String::new(), self.node.span.start as usize);
        for call in self.list_descendants().filter(is_selected).sorted_by_key(|call| call.node.span.start) {
            let range = call.node.span.range();
            if let Some(body) = (range.start >= offset).then(|| call.substitute_arguments(remaining_bytes)).flatten() {
                result += &format!("{}({body})", &self.module_text[offset..range.start]);
                *remaining_bytes = remaining_bytes.saturating_sub(body.len());
                offset = range.end;
            }
            (*remaining_bytes > 0).then_some(())?;
        }
        (!result.is_empty()).then(|| result + &self.module_text[offset..self.node.span.end as usize])
    }

    /// As [`Self::inline_call`]. Subtracts what the arguments add from `remaining_bytes`, which must not reach 0.
    fn substitute_arguments(self, remaining_bytes: &mut usize) -> Option<String> {
        let ExprKind::Call(call) = &self.node.kind else { return None };
        let body = self.policy.find_body(&call.callee.text).filter(|_| call.block.is_none())?;
        let parameters = self.policy.list_parameters(&call.callee.text);
        let named = call.named.iter().map(|(name, value)| (name.text.as_str(), value));
        let arguments = parameters.iter().copied().zip(&call.positional).chain(named).collect_vec();
        (arguments.len() == parameters.len()).then_some(())?;
        let mut code = String::new();
        let tokens = ["", ""].into_iter().chain(list_code(body.get_text())).chain([""]);
        for (scope, previous, token, next) in tokens.tuple_windows() {
            // `route.NAME` is the only field whose name can be a parameter.
            let is_value = (previous != "." || scope.eq_ignore_ascii_case("route")) && ![".", "="].contains(&next);
            let argument = arguments.iter().find(|(name, _)| is_value && name.eq_ignore_ascii_case(token));
            let text = argument.map_or(token, |(_, node)| self.with_node(node).get_text());
            *remaining_bytes = remaining_bytes.saturating_sub(text.len().saturating_sub(token.len()));
            (*remaining_bytes > 0).then_some(())?;
            let needs_parentheses = argument.is_some() && list_code(text).nth(1).is_some();
            code.extend(if needs_parentheses { ["(", text, ") "] } else { ["", text, " "] });
        }
        Some(code)
    }

    /// Yields the name of each definition and prefix file that the expression may refer to directly.
    pub(super) fn list_references(self) -> impl Iterator<Item = &'a str> {
        self.list_descendants().filter_map(|expression| match &expression.node.kind {
            ExprKind::Name(name) => Some(name.as_str()),
            ExprKind::Call(call) => Some(call.callee.text.as_str()),
            ExprKind::PrefixFile(path) if path.starts_with('/') => Some(path.as_str()),
            ExprKind::PrefixFile(path) => Some(get_file_name(path)),
            _ => None,
        })
    }

    /// Yields the expression and all those within it.
    pub(super) fn list_descendants(self) -> impl Iterator<Item = Self> {
        let mut pending = vec![self.node];
        std::iter::from_fn(move || {
            let node = pending.pop()?;
            push_children(node, &mut pending);
            Some(self.with_node(node))
        })
    }
}

fn push_children<'a>(node: &'a Expr, children: &mut Vec<&'a Expr>) {
    let flatten_rows = |rows: &'a [(Expr, Expr)]| rows.iter().flat_map(|(key, value)| [key, value]);
    match &node.kind {
        ExprKind::Error
        | ExprKind::Integer(_)
        | ExprKind::Symbol(_)
        | ExprKind::Community(_)
        | ExprKind::Name(_)
        | ExprKind::Field(_)
        | ExprKind::Prefixes(_)
        | ExprKind::PrefixFile(_) => {}
        ExprKind::Qualified(operand, _) | ExprKind::Property(operand, _) | ExprKind::Not(operand) => {
            children.push(operand)
        }
        ExprKind::Range(left, right)
        | ExprKind::Compare(left, _, right)
        | ExprKind::In(left, right)
        | ExprKind::HasAny(left, right)
        | ExprKind::Has(left, right) => children.extend([&**left, &**right]),
        ExprKind::List(items) | ExprKind::Set(items) => children.extend(items),
        ExprKind::And(items) | ExprKind::Or(items) | ExprKind::Do(items) => children.extend(items.iter()),
        ExprKind::Cost(rows) | ExprKind::Map(rows) | ExprKind::Term(rows) => children.extend(flatten_rows(rows)),
        ExprKind::If { branches: rows, otherwise: operand } | ExprKind::Match { subject: operand, arms: rows } => {
            children.extend(flatten_rows(rows).chain([&**operand]));
        }
        ExprKind::Operation { operand, count, .. } => children.extend(count.as_deref().into_iter().chain([&**operand])),
        ExprKind::Call(call) => {
            children.extend(call.positional.iter().chain(call.named.iter().map(|(_, value)| value)));
            match &call.block {
                Some(Block::Rules { originate, extend }) => children.extend([originate, extend]),
                Some(Block::Denials(rules)) => children.extend(rules.iter().map(|(condition, _)| condition)),
                None => {}
            }
        }
    }
}

/// Yields the tokens of `text` other than comments.
pub(super) fn list_code(text: &str) -> impl Iterator<Item = &str> {
    list_tokens(text).filter(|token| token.kind != TokenKind::Comment).map(|token| &text[token.span.range()])
}

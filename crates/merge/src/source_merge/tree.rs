//! A file as the compiler parses it, reduced to what a merge needs: nested ranges of tokens, some of which are lists.

use itertools::Itertools;
use metaroute_policy::syntax::{Token, TokenKind};
use std::borrow::Cow;
use std::ops::Range;

/// Indexes into [`Tree::tokens`].
pub(super) type TokenRange = Range<usize>;

pub(super) struct Tree<'a> {
    pub(super) text: &'a str,
    /// Includes comments. The white space before a token belongs to it.
    pub(super) tokens: Vec<Token>,
    pub(super) root: Node,
    /// A shorter expression has no children.
    pub(super) min_parent_bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Node {
    pub(super) kind: Kind,
    pub(super) tokens: TokenRange,
    /// For an item of a list, the end of the tokens that identify it: a name, a pattern, a condition, or all of it.
    pub(super) key_end: usize,
    pub(super) children: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Kind {
    /// Each child affects the meaning of the others, as in a condition.
    #[default]
    Expression,
    /// A constructor's arguments and the parts of its block, which are independent.
    Block,
    /// An `if`: the list of its branches, and its last `else`.
    Chain,
    List(ListKind),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ListKind {
    Declarations,
    PrefixFile,
    Denials,
    /// The operands of `or`.
    Alternatives,
    /// Comma-separated entries whose order has no meaning.
    Set,
    /// Other comma-separated entries.
    Sequence,
    Branches,
}

impl ListKind {
    pub(super) fn is_ordered(self) -> bool {
        matches!(self, Self::Sequence | Self::Branches)
    }
}

impl Node {
    pub(super) fn new(kind: Kind, tokens: TokenRange, children: Vec<Self>) -> Self {
        Self { kind, key_end: tokens.end, tokens, children }
    }

    pub(super) fn is_list(&self) -> bool {
        matches!(self.kind, Kind::List(_))
    }

    /// Returns the node's own tokens before the child at `index`, or after the last child.
    pub(super) fn get_gap(&self, index: usize) -> TokenRange {
        let start = index.checked_sub(1).map_or(self.tokens.start, |previous| self.children[previous].tokens.end);
        start..self.children.get(index).map_or(self.tokens.end, |child| child.tokens.start)
    }

    /// Returns the outermost lists within the key of this item.
    pub(super) fn list_key_lists(&self) -> Vec<&Self> {
        let (mut lists, mut pending) = (Vec::new(), vec![self]);
        while let Some(node) = pending.pop() {
            if node.is_list() {
                lists.push(node);
            } else {
                pending.extend(node.children.iter().rev().filter(|child| child.tokens.start < self.key_end));
            }
        }
        lists
    }
}

/// Gives the versions of an expression one kind: any expression is an `if` with no branch, and an `or` of one operand.
pub(super) fn unify_kinds<const N: usize>(nodes: [&Node; N]) -> [Cow<'_, Node>; N] {
    let kinds = [Kind::Chain, Kind::List(ListKind::Alternatives)];
    let kind = kinds.into_iter().find(|&kind| nodes.iter().any(|node| node.kind == kind));
    nodes.map(|node| {
        let Some(kind) = kind.filter(|&kind| kind != node.kind) else { return Cow::Borrowed(node) };
        let start = node.tokens.start;
        let children = match kind {
            Kind::Chain => vec![Node::new(Kind::List(ListKind::Branches), start..start, Vec::new()), node.clone()],
            _ => vec![Node::new(Kind::Expression, node.tokens.clone(), vec![node.clone()])],
        };
        Cow::Owned(Node::new(kind, node.tokens.clone(), children))
    })
}

impl<'a> Tree<'a> {
    pub(super) fn get_token(&self, index: usize) -> &'a str {
        &self.text[self.tokens[index].span.range()]
    }

    pub(super) fn is_comment(&self, index: usize) -> bool {
        self.tokens[index].kind == TokenKind::Comment
    }

    /// Returns the byte offset of the token at `index`, or the length of the text if there is none.
    pub(super) fn get_offset(&self, index: usize) -> usize {
        self.tokens.get(index).map_or(self.text.len(), |token| token.span.start as usize)
    }

    /// Returns the white space before the token at `index`, or that after the last token.
    pub(super) fn get_space(&self, index: usize) -> &'a str {
        &self.text[self.get_boundary(index)..self.get_offset(index)]
    }

    /// Returns `tokens` as they are written, with the white space before the first.
    pub(super) fn get_text(&self, tokens: &TokenRange) -> &'a str {
        &self.text[self.get_boundary(tokens.start)..self.get_boundary(tokens.end)]
    }

    fn get_boundary(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.tokens[previous].span.end as usize)
    }

    pub(super) fn list_comments(&self, tokens: &TokenRange) -> Vec<&'a str> {
        tokens.clone().filter(|&index| self.is_comment(index)).map(|index| self.get_token(index)).collect()
    }

    /// Returns `tokens` without comments and layout.
    pub(super) fn format_code(&self, tokens: &TokenRange) -> String {
        let mut code = String::with_capacity(self.get_text(tokens).len() + tokens.len());
        for index in tokens.clone().filter(|&index| !self.is_comment(index)) {
            code.push_str(self.get_token(index));
            code.push(' ');
        }
        code
    }

    /// Returns the code of `node` between its children.
    pub(super) fn format_gaps(&self, node: &Node) -> Vec<String> {
        (0..=node.children.len()).map(|index| self.format_code(&node.get_gap(index))).collect()
    }

    /// Returns the key of `item` without the contents of its lists. An edit that changes it replaces the item.
    pub(super) fn format_key(&self, item: &Node) -> String {
        let lists = item.list_key_lists().into_iter().flat_map(|list| [list.tokens.start, list.tokens.end]);
        let boundaries = [item.tokens.start].into_iter().chain(lists).chain([item.key_end]);
        boundaries.tuples().map(|(start, end)| self.format_code(&(start..end))).join("\n")
    }
}

//! Where a line is in a module, in terms that edits of other rules do not change. It needs no valid syntax.

use itertools::Itertools;
use metaroute_network::hash_text;
use std::str::Lines;

/// A line is identified by this many of its first bytes.
const MAX_LINE_BYTES: usize = 200;
/// The most enclosing lines that count.
const MAX_PARENT_COUNT: usize = 8;

/// Reads a module once, from its start. The history stores the resulting hashes, so their input must not change.
pub(crate) struct LineContexts<'a> {
    lines: Lines<'a>,
    line_number: usize,
    /// The name of the last declaration.
    declaration: &'a str,
    /// The last line in `declaration` that starts an `if` branch or a `deny` rule, and its number.
    rule: (&'a str, usize),
    /// The current line, preceded by the enclosing lines, each with its indentation.
    parents: Vec<(usize, &'a str)>,
}

impl<'a> LineContexts<'a> {
    pub(crate) fn new(text: &'a str) -> Self {
        Self { lines: text.lines(), line_number: 0, declaration: "", rule: ("", 0), parents: Vec::new() }
    }

    /// Returns a hash of the declaration and rule that line `number` continues, and one of the less indented lines
    /// around it. Calls must have ascending numbers. Returns `None` after the last line.
    pub(crate) fn hash_contexts(&mut self, number: usize) -> Option<[u64; 2]> {
        while self.line_number < number {
            let line = self.lines.next()?;
            self.read_line(line);
        }
        let rule = if self.rule.1 == number { "" } else { self.rule.0 };
        let parents = self.parents.iter().rev().skip(1).take(MAX_PARENT_COUNT).map(|(_, line)| line);
        Some(
            [
                format!("rule {} {rule}", self.declaration),
                format!("parents {} {}", self.declaration, parents.format("\n")),
            ]
            .map(|text| hash_text(&text)),
        )
    }

    fn read_line(&mut self, line: &'a str) {
        self.line_number += 1;
        let code = line.trim_start();
        let indentation = line.len() - code.len();
        let code = code[..code.floor_char_boundary(MAX_LINE_BYTES)].split('#').next().unwrap_or_default().trim_end();
        let mut words = code
            .split(|character: char| !character.is_alphanumeric() && character != '_')
            .filter(|word| !word.is_empty());
        let (Some(first), second) = (words.next(), words.next().unwrap_or_default()) else { return };
        let is_keyword =
            |word: &str, keywords: [&str; 2]| keywords.iter().any(|keyword| keyword.eq_ignore_ascii_case(word));
        if is_keyword(first, ["let", "policy"]) {
            (self.declaration, self.rule) = (second, ("", 0));
        } else if [first, second].iter().any(|word| is_keyword(word, ["if", "deny"])) {
            self.rule = (code, self.line_number);
        }
        self.parents
            .truncate(self.parents.partition_point(|&(parent_indentation, _)| parent_indentation < indentation));
        self.parents.push((indentation, code));
    }
}

//! A document of headings, paragraphs and tables, written as terminal text or as Markdown.

use comfy_table::{CellAlignment, Table, presets};
use itertools::Itertools;

/// The markup of a rendered report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    /// GitHub-flavored Markdown.
    Markdown,
}

/// A column of a table: its header and its alignment.
#[derive(Clone, Copy)]
pub(super) enum Column<'a> {
    Left(&'a str),
    Right(&'a str),
}

/// Every string that is added is escaped, so names from input files cannot add markup or terminal controls.
pub(super) struct Document {
    format: Format,
    text: String,
}

impl Document {
    /// Returns the text of the document that `write` fills.
    pub(super) fn render(format: Format, write: impl FnOnce(&mut Self)) -> String {
        let mut document = Self { format, text: String::new() };
        write(&mut document);
        document.text
    }

    pub(super) fn add_heading(&mut self, heading: &str) {
        let heading = self.escape_text(heading);
        self.text += &match self.format {
            Format::Text => format!("{heading}\n"),
            Format::Markdown => format!("### {heading}\n\n"),
        };
    }

    pub(super) fn add_paragraph(&mut self, paragraph: &str) {
        self.text += &format!("{}\n\n", self.escape_text(paragraph));
    }

    /// Adds one line for each item, or nothing if there are none.
    pub(super) fn add_list(&mut self, items: &[String]) {
        let marker = if self.format == Format::Markdown { "- " } else { "" };
        for item in items {
            self.text += &format!("{marker}{}\n", self.escape_text(item));
        }
        self.text.extend(items.first().map(|_| '\n'));
    }

    /// Adds `text` with its line breaks and alignment. Markdown interprets nothing in an indented block.
    pub(super) fn add_code_block(&mut self, text: &str) {
        for line in text.lines() {
            self.text += &format!("    {}\n", line.replace(char::is_control, " "));
        }
        self.text.push('\n');
    }

    /// Adds a table under `heading`, or nothing if `rows` is empty.
    pub(super) fn add_table<const N: usize>(
        &mut self,
        heading: &str,
        columns: [Column; N],
        rows: impl IntoIterator<Item = [String; N]>,
    ) {
        let rows = rows.into_iter().map(|row| row.map(|cell| self.escape_text(&cell))).collect_vec();
        if rows.is_empty() {
            return;
        }
        self.add_heading(heading);
        let headers = columns.map(|(Column::Left(header) | Column::Right(header))| header.to_owned());
        let is_right_aligned = columns.map(|column| matches!(column, Column::Right(_)));
        self.text += &match self.format {
            Format::Text => {
                let mut table = Table::new();
                table.load_preset(presets::NOTHING).set_header(headers).add_rows(rows);
                for (column, _) in table.column_iter_mut().zip(is_right_aligned).filter(|(_, is_right)| *is_right) {
                    column.set_cell_alignment(CellAlignment::Right);
                }
                table.trim_fmt()
            }
            Format::Markdown => {
                let rule = is_right_aligned.map(|is_right| if is_right { "--:" } else { "---" }.to_owned());
                [headers, rule].into_iter().chain(rows).map(|row| format!("| {} |", row.join(" | "))).join("\n")
            }
        };
        self.text += "\n\n";
    }

    fn escape_text(&self, text: &str) -> String {
        let mut escaped = String::with_capacity(text.len());
        for character in text.chars() {
            match (character, self.format) {
                _ if character.is_control() => escaped.push(' '),
                ('\\' | '`' | '*' | '_' | '[' | ']' | '<' | '>' | '|' | '~' | '&' | '$', Format::Markdown) => {
                    escaped.extend(['\\', character]);
                }
                // GitHub finds mentions and references after unescaping. A word joiner prevents both.
                ('@' | '#', Format::Markdown) => escaped.extend([character, '\u{2060}']),
                _ => escaped.push(character),
            }
        }
        match self.format {
            Format::Text => escaped,
            Format::Markdown => escaped.replace("://", ":\u{2060}//").replace("www.", "www\u{2060}."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn render_cell(format: Format, cell: &str) -> String {
        Document::render(format, |document| document.add_table("T", [Column::Left("name")], [[cell.to_owned()]]))
    }

    #[test]
    fn markdown_escapes_markup_in_cells() {
        assert_eq!(
            render_cell(Format::Markdown, "<b>|[x](y)\n`z` @all"),
            "### T\n\n| name |\n| --- |\n| \\<b\\>\\|\\[x\\](y) \\`z\\` @\u{2060}all |\n\n"
        );
    }

    #[test]
    fn code_block_indents_every_line() {
        let text = Document::render(Format::Markdown, |document| document.add_code_block("a\r# b\n```\n  ^"));
        assert_eq!(text, "    a # b\n    ```\n      ^\n\n");
    }

    #[test]
    fn text_replaces_terminal_controls() {
        assert_eq!(render_cell(Format::Text, "a\u{1b}[2Jb"), "T\n name\n a [2Jb\n\n");
    }
}

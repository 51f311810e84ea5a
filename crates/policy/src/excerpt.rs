//! The source excerpts of a diagnostic. Their size is bounded, because the renderer uses tens of bytes of memory for
//! each byte that it is given.

use annotate_snippets::{Annotation, AnnotationKind, Element, Origin, Snippet};

use crate::{SourceText, Sources, Span};

/// The most text that is shown as whole lines.
const MAX_EXCERPT_BYTES: usize = 4096;
/// The bytes of a line that a clipped excerpt shows before the start of a span, and from its start.
const CLIPPED_BYTES: (usize, usize) = (40, 80);

/// A span to underline.
pub(crate) struct Label<'a> {
    pub kind: AnnotationKind,
    pub span: Span,
    pub text: &'a str,
}

impl<'a> Label<'a> {
    fn to_annotation(&self, start: usize, length: usize) -> Annotation<'a> {
        self.kind.span(start..start + length).label(Some(self.text).filter(|text| !text.is_empty()))
    }
}

/// The excerpts for `labels`, of which there is at least one, all in one file.
pub(crate) fn build_excerpts<'a>(sources: &'a Sources, labels: &[&Label<'a>]) -> Vec<Element<'a>> {
    let hull = labels
        .iter()
        .fold(labels[0].span, |hull, label| Span { start: hull.start.min(label.span.start), ..hull.join(label.span) });
    let text = sources.get_source_text(hull);
    let start = find_line_start(text, hull.start as usize, 2 * MAX_EXCERPT_BYTES);
    let end = find_line_end(text, hull.end as usize, 2 * MAX_EXCERPT_BYTES);
    if end - start > MAX_EXCERPT_BYTES {
        return labels.iter().flat_map(|label| build_clipped_excerpt(sources, label)).collect();
    }
    let location = sources.locate_span(hull);
    let annotations =
        labels.iter().map(|label| label.to_annotation(label.span.start as usize - start, label.span.range().len()));
    vec![
        Snippet::source(text.get_range(start..end))
            .path(location.file)
            .line_start(location.line)
            .annotations(annotations)
            .into(),
    ]
}

/// The position of `label`, and the part of its first line around its start.
fn build_clipped_excerpt<'a>(sources: &'a Sources, label: &Label<'a>) -> [Element<'a>; 2] {
    let (text, offset) = (sources.get_source_text(label.span), label.span.start as usize);
    let (start, end) = (find_line_start(text, offset, CLIPPED_BYTES.0), find_line_end(text, offset, CLIPPED_BYTES.1));
    let leading = if start == 0 || text.count_lines(start - 1..start) > 0 { "" } else { "..." };
    let trailing = if find_line_end(text, end, size_of::<char>()) == end { "" } else { "..." };
    let annotation = label.to_annotation(leading.len() + offset - start, label.span.range().len().min(end - offset));
    let location = sources.locate_span(Span { end: label.span.start, ..label.span });
    let snippet = Snippet::source([leading, &text.get_range(start..end), trailing].concat());
    [
        Origin::path(location.file).line(location.line).char_column(location.column).into(),
        snippet.line_start(location.line).annotation(annotation).into(),
    ]
}

/// The start of the line that contains `offset`, but at most `max_distance` bytes before it.
fn find_line_start(text: &SourceText, offset: usize, max_distance: usize) -> usize {
    let is_boundary = |&index: &usize| text.floor_char_boundary(index) == index;
    let bound = (offset.saturating_sub(max_distance)..offset).find(is_boundary).unwrap_or(offset);
    text.list_line_ends(bound..offset).next_back().unwrap_or(bound)
}

/// The end of the line that contains `offset`, but at most `max_distance` bytes after it.
fn find_line_end(text: &SourceText, offset: usize, max_distance: usize) -> usize {
    let bound = text.floor_char_boundary(offset + max_distance);
    text.get_range(offset..bound).find(['\r', '\n']).map_or(bound, |index| offset + index)
}

//! Assertions that are attached to a version. Each is a line of the stored assertions with a comment that names the version.

use std::collections::BTreeSet;

const MARKER_START: &str = " # until version ";
const MARKER_END: &str = " is undone";

fn parse_version(line: &str) -> Option<u64> {
    line.trim_end().strip_suffix(MARKER_END)?.rsplit_once(MARKER_START)?.1.parse().ok()
}

fn append_lines(text: &str, lines: impl Iterator<Item = impl AsRef<str>>) -> String {
    lines.fold(text.to_owned(), |text, line| {
        let separator = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
        text + separator + line.as_ref() + "\n"
    })
}

/// Lists the versions to which some of `assertions` are attached.
pub(crate) fn list_attached_versions(assertions: &str) -> BTreeSet<u64> {
    assertions.lines().filter_map(parse_version).collect()
}

/// Returns `assertions` without those of the versions that are `is_detached`, and with `lines` attached to their versions.
pub(crate) fn update_attachments<'a>(
    assertions: &str,
    is_detached: impl Fn(u64) -> bool,
    lines: impl IntoIterator<Item = (&'a str, u64)>,
) -> String {
    let kept = assertions.split_inclusive('\n').filter(|line| !parse_version(line).is_some_and(&is_detached));
    append_lines(
        &String::from_iter(kept),
        lines.into_iter().map(|(line, version)| format!("{line}{MARKER_START}{version}{MARKER_END}")),
    )
}

/// Returns `new` with the attached assertions of `old` that it lacks.
pub(crate) fn keep_attachments(old: &str, new: &str) -> String {
    let present = BTreeSet::from_iter(new.lines().filter(|line| parse_version(line).is_some()));
    append_lines(new, old.lines().filter(|line| parse_version(line).is_some() && !present.contains(line)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn attached_lines_survive_a_replacement_and_end_with_their_version() {
        let text = update_attachments("valley-free", |_| false, [("avoid name=a", 2)]);
        let text = update_attachments(&text, |_| false, [("avoid name=b", 13)]);
        assert_eq!(list_attached_versions(&text), [2, 13].into());
        assert_eq!(keep_attachments(&text, &text), text);
        let text = update_attachments(&keep_attachments(&text, "reachable\n"), |version| version == 2, []);
        assert_eq!(text, "reachable\navoid name=b # until version 13 is undone\n");
    }
}

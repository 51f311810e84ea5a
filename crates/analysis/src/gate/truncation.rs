//! Finds an RPKI export in CSV that was cut off between two rows. The format has no end mark, so only its base shows that.

use super::{StateFinding, Subject, format_count};
use metaroute_policy::{DataFormat, Sources};
use thousands::Separable;

/// An export may shrink by this share of its entries, or by fewer than [`MIN_MISSING_COUNT`].
const MAX_MISSING_PERCENT: usize = 2;
const MIN_MISSING_COUNT: usize = 100;

/// Counts the entries of the CSV exports of `policy` that `other` lacks, or has with another text. Returns the first name too.
fn count_changed_entries<'a>(policy: &'a Sources, other: &Sources) -> (Option<&'a String>, usize) {
    let header = DataFormat::VrpCsv.get_header_and_footer().0;
    let mut exports = policy
        .files
        .iter()
        .filter(|&(name, text)| {
            name.to_ascii_lowercase().ends_with(".csv")
                && other.files.get(name) != Some(text)
                && text.get_range(0..text.floor_char_boundary(header.len().min(text.len()))) == header
        })
        .peekable();
    (exports.peek().map(|(name, _)| *name), exports.map(|(_, text)| text.count_lines(0..text.len()) - 1).sum())
}

/// The exports are counted together, because a refresh may rename one.
pub(crate) fn find_truncation([base, policy]: [&Sources; 2]) -> Option<StateFinding> {
    let (name, count) = count_changed_entries(policy, base);
    let (name, old_count) = (name?, count_changed_entries(base, policy).1);
    let missing_count = old_count.saturating_sub(count);
    (missing_count >= MIN_MISSING_COUNT && 100 * missing_count > MAX_MISSING_PERCENT * old_count).then(|| {
        let [rows, old_rows] = [format_count(count as u64, "ROA"), old_count.separate_with_commas()];
        let summary = format!("{name} has {rows} instead of {old_rows}, as if its download was cut off");
        StateFinding { count: missing_count as u64, ..StateFinding::new(Subject::Truncation, false, summary) }
    })
}

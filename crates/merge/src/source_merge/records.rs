//! Merges RPKI exports and bgpq4 lists as sets of records.

use super::blocks::Blocks;
use crate::conflict::{MAX_CONFLICT_COUNT, merge_value};
use crate::{Conflict, Excerpt, Merge, MergeVersions};
use itertools::Itertools;
use metaroute_policy::{DataFile, DataFormat, DataRecord, SourceText, Sources};
use std::collections::BTreeSet;

/// Merges the data file `name`. The error is a conflict of the whole file.
pub(super) fn merge_records(name: &str, texts: [&str; 3]) -> Result<Merge<SourceText>, Conflict> {
    let [Ok(base), Ok(local), Ok(deployed)] = texts.map(|text| DataFile::parse(name, text)) else {
        return Err(Conflict::describe_invalid_file(
            name,
            "the file is invalid",
            DataFile::parse(name, texts[1]).is_err(),
        ));
    };
    let format = merge_value([base.format, local.format, deployed.format])
        .ok_or_else(|| Conflict::describe_file(name, "the formats or list names differ"))?;
    let (base, sides) = (base.records, [local.records, deployed.records]);
    let [added, removed] = [sides.each_ref().map(|side| side - &base), sides.each_ref().map(|side| &base - side)];

    // Where both sides removed a record, a new one for its addresses may be an edit that contradicts the other side.
    let blocks = Blocks::from_iter(removed[0].intersection(&removed[1]).map(|record| record.range.prefix));
    let replacements = [0, 1].map(|side| {
        let records = added[side].difference(&added[1 - side]).filter(|record| blocks.overlaps(&record.range.prefix));
        records.copied().sorted_by_key(|record| record.range).collect_vec()
    });
    let pairs = replacements[0]
        .iter()
        .merge_join_by(&replacements[1], |left, right| left.range.prefix.network().cmp(&right.range.prefix.network()));
    let conflicts = Vec::from_iter(pairs.take(MAX_CONFLICT_COUNT).map(|pair| {
        let [local, deployed] =
            <[_; 2]>::from(pair.left_and_right()).map(|record| Some(Excerpt::from_text(&record?.to_string())));
        Conflict { file: name.to_owned(), local, deployed }
    }));

    let mut records = &(&sides[1] - &removed[0]) | &added[0];
    replacements[1].iter().for_each(|record| _ = records.remove(record));
    let text = DataFile { format, records }.render();
    match DataFile::parse(name, &text) {
        Ok(merged) if !conflicts.is_empty() || is_correct(&base, &sides, &merged.records) => {
            Ok(Merge { result: text.into(), conflicts })
        }
        Ok(_) => Err(Conflict::describe_file(name, super::CHECK_FAILURE)),
        Err(cause) => Err(Conflict::describe_file(name, &format!("after both edits, {cause}"))),
    }
}

/// Returns `base` with the RPKI records that both sides added or removed, or `None` if there are none.
///
/// Those changes are the validator's and neither author's, so no rule that one side added replaces them.
pub(crate) fn apply_common_refreshes(
    MergeVersions { base, local, deployed }: MergeVersions<&Sources>,
) -> Option<Sources> {
    let refresh_file = |(name, text): (&String, &SourceText)| {
        let sides = [local.files.get(name)?, deployed.files.get(name)?];
        (super::is_export(name) && !sides.contains(&text)).then_some(())?;
        let [old, local, deployed] = [text, sides[0], sides[1]].map(|text| DataFile::parse(name, &text.to_text()).ok());
        let old = old.filter(|file| matches!(file.format, DataFormat::VrpCsv | DataFormat::VrpJson))?;
        let common = &(&old.records ^ &local?.records) & &(&old.records ^ &deployed?.records);
        (!common.is_empty()).then(|| (name.clone(), DataFile { records: &old.records ^ &common, ..old }.render()))
    };
    let (refreshed, mut sources) = (base.files.iter().filter_map(refresh_file).collect_vec(), base.clone());
    (!refreshed.is_empty()).then_some(())?;
    refreshed.into_iter().for_each(|(name, text)| _ = sources.files.insert(name, text.into()));
    Some(sources)
}

/// Whether `merged` differs from each side by exactly what only the other side changed.
fn is_correct(base: &BTreeSet<DataRecord>, sides: &[BTreeSet<DataRecord>; 2], merged: &BTreeSet<DataRecord>) -> bool {
    let edits = sides.each_ref().map(|side| base ^ side);
    (0..2).all(|side| merged.symmetric_difference(&sides[side]).eq(edits[1 - side].difference(&edits[side])))
}

//! Merges RPKI exports and bgpq4 lists as sets of records.

use super::blocks::Blocks;
use crate::conflict::merge_value;
use crate::{Conflict, Excerpt};
use metaroute_policy::{DataFile, DataRecord};
use std::collections::BTreeSet;

/// Returns the merged text of the data file `name`.
pub(super) fn merge_records(name: &str, texts: [&str; 3]) -> Result<String, Conflict> {
    let [Ok(base), Ok(local), Ok(deployed)] = texts.map(|text| DataFile::parse(name, text)) else {
        return Err(Conflict::describe_file(name, "a version of the file is invalid"));
    };
    let format = merge_value([base.format, local.format, deployed.format])
        .ok_or_else(|| Conflict::describe_file(name, "the formats or list names differ"))?;
    let (base, sides) = (base.records, [local.records, deployed.records]);
    let [added, removed] = [sides.each_ref().map(|side| side - &base), sides.each_ref().map(|side| &base - side)];

    // Where both sides removed a record, a new one for its addresses may be an edit that contradicts the other side.
    let blocks = Blocks::from_iter(removed[0].intersection(&removed[1]).map(|record| record.range.prefix));
    let [local, deployed] = [0, 1].map(|side| {
        let record = added[side].difference(&added[1 - side]).find(|record| blocks.overlaps(&record.range.prefix))?;
        Some(Excerpt::from_text(&record.to_string()))
    });
    if local.is_some() || deployed.is_some() {
        return Err(Conflict { file: name.to_owned(), local, deployed });
    }

    let text = DataFile { format, records: &(&sides[1] - &removed[0]) | &added[0] }.render();
    match DataFile::parse(name, &text) {
        Ok(merged) if is_correct(&base, &sides, &merged.records) => Ok(text),
        Ok(_) => Err(Conflict::describe_file(name, super::CHECK_FAILURE)),
        Err(cause) => Err(Conflict::describe_file(name, &format!("after both edits, {cause}"))),
    }
}

/// Whether `merged` differs from each side by exactly what only the other side changed.
fn is_correct(base: &BTreeSet<DataRecord>, sides: &[BTreeSet<DataRecord>; 2], merged: &BTreeSet<DataRecord>) -> bool {
    let edits = sides.each_ref().map(|side| base ^ side);
    (0..2).all(|side| merged.symmetric_difference(&sides[side]).eq(edits[1 - side].difference(&edits[side])))
}

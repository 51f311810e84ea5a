//! Merges AS-set files. Their members are independent, so two edits never conflict.

use std::collections::BTreeSet;

use metaroute_policy::AsSet;

use crate::conflict::merge_value;

/// Returns `None` unless the base, local and deployed `texts` and the result are AS-sets. A text file keeps its comments.
pub(super) fn merge_as_sets(name: &str, texts: [&str; 3]) -> Option<String> {
    let [base, local, deployed] = texts.map(|text| AsSet::parse(name, text).ok());
    let [base, local, deployed] = [base?, local?, deployed?];
    let list_name = merge_value([base.list_name, local.list_name, deployed.list_name])?;
    let asns = &(&deployed.asns - &(&base.asns - &local.asns)) | &(&local.asns - &base.asns);
    let expected = AsSet { list_name, asns };
    let text = expected.render_json().unwrap_or_else(|| {
        let [base_lines, local_lines, deployed_lines] = texts.map(|text| BTreeSet::from_iter(text.lines()));
        let kept = texts[2].lines().filter(|line| local_lines.contains(line) || !base_lines.contains(line));
        let added = texts[1].lines().filter(|line| !base_lines.contains(line) && !deployed_lines.contains(line));
        // One side may have removed an AS whose comment the other has edited.
        let is_expected = |line: &&str| AsSet::parse(name, line).iter().all(|own| own.asns.is_subset(&expected.asns));
        kept.chain(added).filter(is_expected).flat_map(|line| [line, "\n"]).collect()
    });
    (AsSet::parse(name, &text).ok()? == expected).then_some(text)
}

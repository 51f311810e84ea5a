//! Resolutions against a history in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{LazyLock, Mutex};

use itertools::Itertools;
use metaroute_protocol::{BlobId, Bytes, RolloutRequest, Timestamp, VerdictState};

use super::refusal::ConflictKind;
use super::*;
use crate::history::{ChangeIndex, StoredVersion};
use crate::leader::{Environment, Submission};
use crate::state::{State, encode_json, format_version_key};

#[derive(Default)]
struct Archive {
    records: BTreeMap<String, Bytes>,
    newest: u64,
    change_index: Arc<ChangeIndex>,
    read_keys: Mutex<BTreeSet<String>>,
}

impl Environment for Archive {
    fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>> {
        self.read_keys.lock().unwrap().insert(key.to_owned());
        Ok(self.records.get(key).cloned())
    }

    fn get_change_index(&self) -> Arc<ChangeIndex> {
        self.change_index.clone()
    }

    fn get_timestamp(&self) -> Timestamp {
        Timestamp::UNIX_EPOCH
    }
}

impl Archive {
    fn get_history(&self) -> HistoryReader<'_> {
        static STATE: LazyLock<State> = LazyLock::new(State::default);
        HistoryReader { environment: self, state: &STATE }
    }

    /// Merges `policy` and, if it compiles, checks the merge.
    fn merge_policy(&self, author: &str, policy: &Sources, base_version: Option<u64>) -> MergedEdit {
        let (policy, base) = (Some(Arc::new(policy.clone()).into()), Base { base_version, ..Base::default() });
        let edit = Edit { author: author.to_owned(), policy, base, ..Edit::default() };
        let mut merged = edit.merge_into(self.get_history(), self.newest).unwrap();
        if let (None, Ok(compiled)) = (&merged.refusal, metaroute_policy::compile(merged.policy.load_value().unwrap()))
        {
            let ((), checker) = merged.run_with_checker(|| ()).unwrap();
            merged.refusal = merged.check_merge(self.get_history(), checker, &compiled).unwrap();
        }
        merged
    }

    fn count_read_policies(&self, ids: &[BlobId]) -> usize {
        let keys = self.read_keys.lock().unwrap();
        ids.iter().filter(|id| keys.iter().any(|key| key.ends_with(&format!("{id:?}")))).count()
    }

    /// Stores ada's `policy` as the next version, with no proof.
    fn commit_policy(&mut self, policy: &Sources) -> BlobId {
        self.commit_edit("ada", policy, None)
    }

    fn commit_edit(&mut self, author: &str, policy: &Sources, base_version: Option<u64>) -> BlobId {
        let (merged, mut records) = (self.merge_policy(author, policy, base_version), BTreeMap::new());
        assert_eq!(merged.refusal, None);
        let blob = merged.policy.load_blob();
        self.get_history().add_contents([blob], &mut records).unwrap();
        self.newest += 1;
        let version = StoredVersion {
            version: self.newest,
            author: merged.record.author.clone(),
            message: String::new(),
            time: Timestamp::UNIX_EPOCH,
            source_hash: policy.compute_hash(),
            source_id: Some(blob.id()),
            source: None,
            verdict: merged.summary.clone(),
        };
        self.records.extend(records);
        self.records.insert(format_version_key(self.newest), encode_json(&version));
        self.records.insert(crate::history::format_edit_key(self.newest), encode_json(&merged.record));
        blob.id()
    }
}

fn create_policy(rules: &str, list: &str) -> Sources {
    let text = format!(
        "policy p = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{\n\
         deny prefix in prefixes(\"list.txt\")\n{rules}\n}}"
    );
    Sources::new("p.mr", [("p.mr".to_owned(), text), ("list.txt".to_owned(), list.to_owned())].into())
}

#[test]
fn versions_that_a_restore_discarded_do_not_affect_later_edits() {
    let create_list = |list| create_policy("", list);
    for last_version in [3, 1] {
        let mut archive = Archive::default();
        archive.commit_policy(&create_list("1::/16\n2::/16"));
        let backup = archive.records.clone();
        archive.commit_policy(&create_list("1::/16"));
        archive.commit_policy(&create_list("1::/16\n2::/16"));
        archive.merge_policy("ada", &create_list("1::/16"), None);

        (archive.records, archive.newest) = (backup, 1);
        while archive.newest < last_version {
            archive.commit_policy(&create_list("1::/16\n2::/16\n3::/16"));
        }
        // Version 1 is nobody's edit, so only the removal of `3::/16` is a reversal.
        let reversals = archive.merge_policy("bob", &create_list("1::/16"), Some(last_version)).summary.reversals;
        let expected = (last_version > 1).then_some("It undoes version 2 by ada: removes list.txt:3: 3::/16");
        assert_eq!(reversals, Vec::from_iter(expected), "last_version is {last_version}");
    }
}

#[test]
fn files_without_a_base_replace_only_the_first_version_and_those_of_their_author() {
    let (mut archive, policy) = (Archive::default(), create_policy("", "1::/16"));
    let list_replaced_versions = |archive: &Archive, author| match archive.merge_policy(author, &policy, None).refusal {
        Some(Refusal::NoBase { versions, .. }) => versions.iter().map(|summary| summary.version).collect_vec(),
        refusal => refusal.map(|refusal| panic!("{refusal}")).into_iter().collect(),
    };
    archive.commit_edit("admin", &policy, None);
    archive.commit_edit("ada", &create_policy("", "2::/16"), None);
    assert_eq!(
        ["ada", "admin", "bob"].map(|author| list_replaced_versions(&archive, author)),
        [vec![], vec![2], vec![2]]
    );
    archive.commit_edit("bob", &create_policy("", "3::/16"), Some(2));
    assert_eq!(
        ["ada", "bob", "cleo"].map(|author| list_replaced_versions(&archive, author)),
        [vec![3], vec![], vec![3, 2]]
    );
    // Ada's files still lack the edit of version 3.
    archive.commit_edit("ada", &create_policy("deny false", "2::/16"), Some(2));
    assert_eq!(list_replaced_versions(&archive, "ada"), [3]);
}

#[test]
fn a_reversal_names_the_last_version_of_another_author_that_changed_the_item() {
    let create_version = |entries: &str| create_policy(&format!("deny prefix in [{entries}]"), "9::/16");
    for has_stored_items in [true, false] {
        let mut archive = Archive::default();
        for (author, entries) in [
            ("admin", "1::/16, 2::/16"),
            ("ada", "1::/16, 3::/16 le 48"),
            ("bob", "1::/16, 3::/16 le 48, 4::/16 le 48"),
        ] {
            archive.commit_edit(author, &create_version(entries), Some(archive.newest).filter(|version| *version > 0));
        }
        if !has_stored_items {
            // Releases up to 0.6.0 stored other hashes, in the field `changes`.
            let edits = archive.records.iter_mut().filter(|(key, _)| key.starts_with("edit/"));
            edits.for_each(|(_, record)| *record = String::from_utf8_lossy(record).replace("items", "changes").into());
            archive.change_index = Arc::default();
        }
        let list_reversals = |entries| {
            let reversals = archive.merge_policy("bob", &create_version(entries), Some(3)).summary.reversals;
            Vec::from_iter(reversals.iter().map(|reversal| reversal.split(" p.mr").next().unwrap().to_owned()))
        };
        assert_eq!(list_reversals("3::/16 le 48, 5::/16"), [""; 0]);
        assert_eq!(list_reversals("1::/16, 3::/16, 4::/16 le 48"), ["It undoes version 2 by ada: removes"]);
        assert_eq!(list_reversals("1::/16, 2::/16, 3::/16 le 48"), ["It undoes version 2 by ada: restores"]);
    }
}

#[test]
fn a_conflict_names_the_version_that_last_changed_its_item_and_reads_no_other_policy() {
    let create_version = |first_cost: u32, drained: &str, preferred: &str| {
        let text = format!(
            "let drained = [9::/16{drained}]\nlet preferred = [8::/16{preferred}]\npolicy p = distance(max = 999) {{ originate {first_cost}\n\
             extend if prefix in drained then add 9 else if prefix in preferred then add 1 else add 2 }}"
        );
        Sources::from_text("p.mr", text)
    };
    let mut archive = Archive::default();
    archive.commit_policy(&create_version(0, "", ""));
    let mut earlier_ids = vec![archive.commit_edit("bob", &create_version(5, "", ""), Some(1))];
    archive.commit_edit("bob", &create_version(0, "", ""), Some(2));
    for (author, first_cost, drained) in
        [("cleo", 5, ""), ("dan", 0, ", 1::/16"), ("eve", 0, ", 2::/16"), ("fay", 0, ", 3::/16")]
    {
        earlier_ids.push(archive.commit_edit(author, &create_version(first_cost, drained, ""), Some(1)));
    }
    earlier_ids.pop();
    archive.read_keys = Mutex::default();
    for (policy, is_textual, expected_author) in
        [(create_version(9, "", ""), true, "cleo"), (create_version(0, "", ", 2:5::/32"), false, "eve")]
    {
        let Some(Refusal::Conflicts { conflicts, .. }) = archive.merge_policy("ada", &policy, Some(1)).refusal else {
            panic!("{policy:?}")
        };
        assert_eq!(matches!(conflicts[0].kind, ConflictKind::Textual(_)), is_textual);
        assert_eq!(conflicts[0].version.as_ref().unwrap().author, expected_author);
    }
    assert_eq!(archive.count_read_policies(&earlier_ids), 0);
}

#[test]
fn a_refresh_of_a_feed_reads_no_policy_of_the_earlier_refreshes_that_it_undoes() {
    let create_feed = |start, end| create_policy("", &(start..end).map(|index| format!("{index}::/16\n")).join(""));
    let mut archive = Archive::default();
    // Each of these replaces one prefix, and the last rollout removes what they all added.
    let refresh_ids = (2..18).map(|start| archive.commit_policy(&create_feed(start, start + 18))).collect_vec();
    archive.commit_policy(&create_feed(18, 36));
    archive.read_keys = Mutex::default();
    assert_eq!(archive.merge_policy("bob", &create_feed(50, 68), Some(17)).summary.reversals.len(), 3);
    assert_eq!(archive.count_read_policies(&refresh_ids), 0);
}

#[test]
fn an_edit_may_keep_a_defect_of_the_stored_policy_but_add_none() {
    let symbols = "deny router.name == \"Z\u{fc}rich\"\ndeny neighbor.name == \"Zu\u{308}rich\"";
    let further_use = format!("{symbols}\ndeny router.name == \"Zu\u{308}rich\" and prefix in [9::/16]");
    for ([rules, list], worse, message) in [
        (["", "1::/16\n; 2::/16\n"], ["", "1::/16\n; 2::/16\n; 3::/16\n"], "`;` does not start a comment"),
        ([symbols, "1::/16\n"], [&further_use, "1::/16\n"], "one symbol has two Unicode forms"),
    ] {
        let (mut archive, newest) = (Archive::default(), create_policy(rules, &format!("4::/16\n{list}")));
        archive.commit_policy(&create_policy(rules, list));
        archive.commit_policy(&newest);
        let unrelated = create_policy(&format!("deny prefix in [5::/16]\n{rules}"), &format!("{list}6::/16; 7::/16\n"));
        for (policy, is_accepted) in [(unrelated, true), (create_policy(worse[0], worse[1]), false)] {
            let request = RolloutRequest { policy: Some(policy.clone()), ..RolloutRequest::default() };
            let submission = Submission::prepare("ada".to_owned(), request, Some(Blob::from_value(newest.clone())));
            assert_eq!(submission.is_ok(), is_accepted, "{:?}", submission.err());
            for base_version in [1, 2] {
                let (is_passed, text) = match archive
                    .merge_policy("ada", &policy, Some(base_version))
                    .prove_policy(archive.get_history())
                {
                    Ok(verdict) => (verdict.state == VerdictState::Passed, verdict.report.warnings.concat()),
                    Err(error) => (false, error.message),
                };
                assert!(is_passed == is_accepted && text.contains(message), "{message}: {text}");
            }
        }
    }
}

#[test]
fn an_emergency_rollback_undoes_only_the_newest_version_and_recent_ones() {
    let (mut archive, mut state) = (Archive::default(), State::default());
    for list in ["1::/16", "2::/16", "3::/16"] {
        archive.commit_policy(&create_policy("", list));
    }
    state.review.approval_rule = metaroute_protocol::ApprovalRule::All;
    let find_refusal = |target, time: &str| {
        let authorization = Some(Authorization { is_emergency: true, ..Authorization::default() });
        let edit = Edit { rollback_version: Some(target), time: Some(time.into()), authorization, ..Edit::default() };
        edit.check_emergency(HistoryReader { environment: &archive, state: &state }, 3).unwrap()
    };
    assert_eq!(find_refusal(1, "1970-01-01T01:00:00Z"), None);
    assert_eq!(find_refusal(2, "1971-01-01T00:00:00Z"), None);
    assert!(find_refusal(1, "1970-01-01T01:00:01Z").unwrap().to_string().contains("would undo version 2 by ada"));
}

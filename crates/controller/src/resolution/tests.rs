//! Resolutions against a history in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use itertools::Itertools;
use metaroute_protocol::{BlobId, Bytes, Checkout, RolloutRequest, Timestamp, VerdictState};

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
    fn merge_policy(&self, policy: &Sources, base_version: Option<u64>) -> MergedEdit {
        self.merge_from_base(policy, Base { base_version, ..Base::default() })
    }

    fn merge_from_base(&self, policy: &Sources, base: Base) -> MergedEdit {
        let policy = Some(Arc::new(policy.clone()).into());
        let edit = Edit { author: "ada".to_owned(), policy, base, ..Edit::default() };
        edit.merge_into(HistoryReader { environment: self, state: &State::default() }, self.newest).unwrap()
    }

    /// Stores `policy` as the next version, with no proof.
    fn commit_policy(&mut self, policy: &Sources) -> BlobId {
        self.commit_from_base(policy, Base::default())
    }

    fn commit_from_base(&mut self, policy: &Sources, base: Base) -> BlobId {
        let (merged, mut records) = (self.merge_from_base(policy, base), BTreeMap::new());
        assert_eq!(merged.refusal, None);
        let blob = merged.policy.load_blob();
        HistoryReader { environment: self, state: &State::default() }.add_contents([blob], &mut records).unwrap();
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
        archive.merge_policy(&create_list("1::/16"), None);

        (archive.records, archive.newest) = (backup, 1);
        while archive.newest < last_version {
            archive.commit_policy(&create_list("1::/16\n2::/16\n3::/16"));
        }
        // Version 1 is nobody's edit, so only the removal of `3::/16` is a reversal.
        let (list, expected) = if last_version == 1 { ("1::/16", None) } else { ("1::/16\n2::/16", Some(true)) };
        let policy = Some(Arc::new(create_list(list)).into());
        let edit = Edit { author: "bob".to_owned(), policy, ..Edit::default() };
        let history = HistoryReader { environment: &archive, state: &State::default() };
        let refusal = edit.merge_into(history, archive.newest).unwrap().refusal;
        assert_eq!(refusal.map(|text| text.contains("version 2 by ada")), expected, "last_version is {last_version}");
    }
}

#[test]
fn an_undo_is_recognized_if_another_release_stored_the_edit() {
    let [original, edited] = ["1::/16 le 48", "1::/16 le 48, 2::/16 le 48"]
        .map(|list| create_policy(&format!("deny prefix in [{list}]"), "9::/16"));
    let checkout = Checkout { version: 1, id: "pull".to_owned(), ..Checkout::default() };
    let base = Base { policy_checkout: Some(checkout), ..Base::default() };
    let mut archive = Archive::default();
    archive.commit_policy(&original);
    archive.commit_from_base(&edited, base.clone());
    // Release 0.5.0 also stored a hash of the unchanged entry.
    let record = archive.records.get_mut(&crate::history::format_edit_key(2)).unwrap();
    let mut edit: serde_json::Value = serde_json::from_slice(record).unwrap();
    edit["policy"]["changes"]["removed"].as_array_mut().unwrap().push(1.into());
    *record = encode_json(&edit);
    archive.commit_from_base(&original, Base { base_version: Some(2), ..Base::default() });

    let refusal = archive.merge_from_base(&edited, base).refusal.unwrap_or_default();
    assert!(refusal.contains("still has an edit that version 3"), "{refusal}");
}

#[test]
fn a_refresh_of_a_feed_reads_no_policy_of_the_earlier_refreshes_that_it_undoes() {
    let create_feed = |start, end| create_policy("", &(start..end).map(|index| format!("{index}::/16\n")).join(""));
    let mut archive = Archive::default();
    // Each of these replaces one prefix, and the last rollout removes what they all added.
    let refresh_ids = (2..18).map(|start| archive.commit_policy(&create_feed(start, start + 18))).collect_vec();
    archive.commit_policy(&create_feed(18, 36));
    archive.read_keys = Mutex::default();
    assert_eq!(archive.merge_policy(&create_feed(50, 68), None).refusal, None);
    let keys = archive.read_keys.into_inner().unwrap();
    let is_read = |id: &&BlobId| keys.iter().any(|key| key.ends_with(&format!("{id:?}")));
    assert_eq!(refresh_ids.iter().filter(is_read).count(), 0);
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
                let history = HistoryReader { environment: &archive, state: &State::default() };
                let (is_passed, text) = match archive.merge_policy(&policy, Some(base_version)).prove_policy(history) {
                    Ok(verdict) => (verdict.state == VerdictState::Passed, verdict.report.warnings.concat()),
                    Err(error) => (false, error.message),
                };
                assert!(is_passed == is_accepted && text.contains(message), "{message}: {text}");
            }
        }
    }
}

//! Several authors pull, edit, copy, rename, stash, interrupt and roll out in a seeded order. They also deploy
//! copies, and restore old records. Every version and every directory must have exactly the edits that a three-way merge of
//! sets predicts.

use super::*;
use crate::fixture::wait_until;
use metaroute_network::hash_text;
use std::collections::BTreeSet;

const STEP_COUNT: usize = 120;

/// The items of [`list_edits`].
type Edits = BTreeSet<String>;

#[derive(Clone, Default)]
struct DirectoryModel {
    base: Edits,
    local: Edits,
}

impl DirectoryModel {
    /// Whether both sides remove one prefix and each adds another. At the position of the removed one, that is a conflict.
    fn may_conflict(&self, deployed: &Edits) -> bool {
        let (base, local) = (&self.base, &self.local);
        let unique_items = [base - &(local | deployed), local - &(base | deployed), deployed - &(base | local)];
        unique_items.iter().all(|items| items.iter().any(|item| item.contains(':')))
    }

    fn merge_into(&self, deployed: &Edits) -> Edits {
        &(deployed | &(&self.local - &self.base)) - &(&self.base - &self.local)
    }
}

/// Where a rollout has its files and its record, other than in the pulled directory as it is.
#[derive(Clone, Copy, PartialEq)]
enum RolloutSource {
    Subdirectory,
    ExternalCopy,
    StaleRecord,
}

struct Simulation<'a> {
    cluster: &'a TestCluster,
    directories: [PulledDirectory<'a>; 3],
    models: [DirectoryModel; 3],
    /// The edits of version 1 and of each later one.
    versions: Vec<Edits>,
}

impl Simulation<'_> {
    /// Adds `item` to the files of `author`, or removes it. A new prefix goes into `list.txt` if `is_listed`.
    fn toggle_item(&mut self, author: usize, item: &str, is_listed: bool) {
        let (directory, local) = (&self.directories[author], &mut self.models[author].local);
        let (is_new, rule) = (!local.remove(item), format!("  deny prefix in [{item}]\n"));
        local.extend(is_new.then(|| item.to_owned()));
        let [old_row, new_row] = if is_new { [10, 99] } else { [99, 10] }.map(|metric| format!("{item},{metric}"));
        match is_new {
            _ if LINKS.contains(&item) => directory.edit_file("network/links.csv", &old_row, &new_row),
            true if is_listed => directory.edit_file("list.txt", "\n", &format!("\n{item}\n")),
            true => directory.add_rule(item),
            false if directory.read_file("p.mr").contains(&rule) => directory.edit_file("p.mr", &rule, ""),
            false => directory.edit_file("list.txt", &format!("{item}\n"), ""),
        };
    }

    /// Returns false after a conflict.
    fn pull_newest(&mut self, author: usize) -> bool {
        let directory = &self.directories[author];
        let command: Arguments = &[&"pull", &"--out", &directory.path, &"--token-file", &directory.token];
        let output = self.cluster.run_command(command);
        let (model, newest) = (&mut self.models[author], self.versions.last().unwrap());
        if model.may_conflict(newest) && output.stderr.contains("local edits conflict") {
            return false;
        }
        output.assert_status(0);
        *model = DirectoryModel { base: newest.clone(), local: model.merge_into(newest) };
        true
    }

    fn roll_out(&mut self, author: usize, request_id: &str, is_interrupted: bool) {
        let (directory, model, newest) =
            (&self.directories[author], &self.models[author], self.versions.last().unwrap());
        let read_verdict = || self.cluster.run_command(&[&"verdict", &request_id, &"--json"]);
        let (record, mut process) = (directory.read_record(), directory.start_rollout(request_id));
        if is_interrupted {
            // While the test holds the lock, the command cannot record its verdict.
            wait_until(|| directory.read_record() != record || process.try_wait().unwrap().is_some());
            let lock = fs::File::open(&directory.path).unwrap();
            lock.lock().unwrap();
            wait_until(|| read_verdict().status <= 1);
            process.kill().unwrap();
        }
        process.wait().unwrap();
        let (verdict, merged) = (read_verdict().parse_json(), model.merge_into(newest));
        if verdict["state"] != "deployed" {
            let reason = verdict["reason"].as_str().unwrap();
            let is_unedited = model.local == model.base && reason.contains("no edit since");
            let is_conflict = model.may_conflict(newest) && reason.contains("cannot be merged");
            assert!(is_unedited || is_conflict, "{verdict}");
            return;
        }
        self.models[author].base = self.models[author].local.clone();
        self.record_verdict(&verdict, merged);
    }

    /// Deploys a rule for `prefix` from `source`. The pulled files have the rule afterwards if `is_copied`.
    fn deploy_copied_rule(&mut self, author: usize, prefix: &str, source: RolloutSource, is_copied: bool) {
        self.roll_out(author, &format!("before-{:x}", hash_text(prefix)), false);
        if !self.pull_newest(author) || self.models[author].local != self.models[author].base {
            return;
        }
        let (directory, base_flag) = (&self.directories[author], format!("--base-version={}", self.versions.len()));
        if source == RolloutSource::StaleRecord {
            directory.run_shell("cp p.mr .metaroute-base ..");
            directory.add_rule(prefix).roll_out(0, &[]);
            directory.run_shell(if is_copied { "mv ../.metaroute-base ." } else { "mv ../.metaroute-base ../p.mr ." });
        } else {
            let copy_directory = if source == RolloutSource::Subdirectory { "inside" } else { "../outside" };
            directory.deploy_policy_copy(copy_directory, prefix, &[&base_flag]);
            if is_copied {
                directory.run_shell(&format!("cp {copy_directory}/p.mr ."));
            }
        }
        let model = &mut self.models[author];
        let edits = &model.local | &Edits::from([prefix.to_owned()]);
        if is_copied {
            model.local = edits.clone();
        }
        if source == RolloutSource::Subdirectory {
            model.base = edits.clone();
        }
        self.add_version(edits);
    }

    fn roll_back(&mut self) {
        let version = self.versions.len().saturating_sub(1).max(1);
        let verdict = self.cluster.run_json(0, &[&"rollback", &version.to_string(), &"--inventory"]);
        self.record_verdict(&verdict, self.versions[version - 1].clone());
    }

    fn record_verdict(&mut self, verdict: &serde_json::Value, expected: Edits) {
        match verdict["is_unchanged"] == true {
            true => assert_eq!(self.versions.last(), Some(&expected)),
            false => self.add_version(expected),
        }
        assert_eq!(verdict["version"], self.versions.len());
    }

    fn add_version(&mut self, expected: Edits) {
        assert_eq!(list_deployed_edits(self.cluster), Vec::from_iter(expected.clone()));
        self.versions.push(expected);
    }
}

fn run_simulation(seed: u64) {
    let (cluster, names) = (&start_cluster(), ["ada", "bob", "cleo"]);
    let directories = names.map(|name| PulledDirectory::new(cluster, name));
    let mut simulation = Simulation { cluster, directories, models: Default::default(), versions: vec![Edits::new()] };
    for step in 0..STEP_COUNT {
        let draw_index = |purpose: &str, count: usize| hash_text(&format!("{seed} {step} {purpose}")) as usize % count;
        let (author, action) = (draw_index("author", names.len()), draw_index("action", 23));
        println!("seed={seed} step={step} author={author} action={action}");
        match action {
            0..3 => simulation.toggle_item(author, &format!("{}::/16", 1000 + step), action == 0),
            3..5 => {
                let local = &simulation.models[author].local;
                if let Some(item) =
                    local.iter().rev().filter(|item| item.contains(':')).nth(draw_index("item", 2)).cloned()
                {
                    simulation.toggle_item(author, &item, false);
                }
            }
            5..7 => simulation.toggle_item(author, LINKS[draw_index("link", LINKS.len())], false),
            7..13 => simulation.roll_out(author, &format!("step-{step}"), action < 9),
            13..16 => _ = simulation.pull_newest(author),
            16 => {
                let other = (author + 1) % names.len();
                let path = simulation.directories[other].path.display();
                simulation.directories[author].run_shell(&format!("rm -r '{path}'; cp -a . '{path}'"));
                simulation.models[other] = simulation.models[author].clone();
            }
            17 => {
                let new_path = cluster.directory.path().join(format!("renamed-{step}"));
                fs::rename(&simulation.directories[author].path, &new_path).unwrap();
                simulation.directories[author].path = new_path;
            }
            // As `git stash --include-untracked` and `git stash pop`, this gives each file a new inode and new times.
            18 => simulation.directories[author]
                .run_shell("for file in $(find . -type f); do cp $file copy; mv copy $file; done"),
            19 => simulation.roll_back(),
            _ => {
                let source =
                    [RolloutSource::Subdirectory, RolloutSource::ExternalCopy, RolloutSource::StaleRecord][action - 20];
                let (prefix, outcome_index) = (format!("{}::/16", 1000 + step), draw_index("outcome", 3));
                simulation.deploy_copied_rule(author, &prefix, source, outcome_index > 0);
                if outcome_index == 2 && simulation.models[author].local.contains(&prefix) {
                    simulation.toggle_item(author, &prefix, false);
                }
            }
        }
        let expected = Vec::from_iter(simulation.models[author].local.clone());
        assert_eq!(list_edits(&simulation.directories[author].path), expected);
    }
}

/// `METAROUTE_SEED_COUNT` selects a longer run.
#[test]
fn each_confirmed_edit_stays_until_an_author_removes_it() {
    (0..std::env::var("METAROUTE_SEED_COUNT").map_or(3, |count| count.parse().unwrap())).for_each(run_simulation);
}

//! Divides the files of a policy into groups by a hash of their names. A client and the leader compare one hash for each
//! group, and name only the files of the groups that differ.

use metaroute_policy::{SourceText, Sources, hash_content};

const GROUP_COUNT: usize = 128;
/// The hex digits of one group's hash.
const HASH_LENGTH: usize = 32;

pub(crate) struct FileGroups {
    groups: Vec<Vec<(String, SourceText)>>,
    /// The hash of each group, in hex.
    pub(crate) hashes: String,
}

impl FileGroups {
    pub(crate) fn new(sources: &Sources) -> Self {
        let mut groups = vec![Vec::new(); GROUP_COUNT];
        for (name, text) in &sources.files {
            groups[hash_content(name.as_bytes()) as usize % GROUP_COUNT].push((name.clone(), text.clone()));
        }
        let hashes = groups.iter().map(|files| format!("{:032x}", hash_files(files))).collect();
        Self { groups, hashes }
    }

    /// Lists the groups that have the same hash in `other_hashes`.
    pub(crate) fn list_equal_groups(&self, other_hashes: &str) -> Vec<u8> {
        let [own, other] = [&*self.hashes, other_hashes].map(|hashes| hashes.as_bytes().chunks(HASH_LENGTH));
        (0..).zip(own.zip(other)).filter_map(|(group, (own, other))| (own == other).then_some(group)).collect()
    }

    /// Yields the files that are in one of `groups` if `is_listed`, and the others if not.
    pub(crate) fn list_files(&self, groups: &[u8], is_listed: bool) -> impl Iterator<Item = &(String, SourceText)> {
        let groups = (0..).zip(&self.groups).filter(move |(group, _)| groups.contains(group) == is_listed);
        groups.flat_map(|(_, files)| files)
    }
}

fn hash_files(files: &[(String, SourceText)]) -> u128 {
    let mut bytes = Vec::new();
    for (name, text) in files {
        bytes.extend([name.len(), text.chunks().len()].map(|length| (length as u64).to_le_bytes()).as_flattened());
        bytes.extend(name.as_bytes());
        text.chunks().iter().for_each(|chunk| bytes.extend(chunk.id().to_le_bytes()));
    }
    hash_content(&bytes)
}

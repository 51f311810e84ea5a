//! Divides the files of a policy into groups by a hash of their names. A client and the leader compare one hash for each
//! group, and name only the files of the groups that differ.

use metaroute_policy::{SourceFiles, SourceText, Sources, hash_content};

const GROUP_COUNT: usize = 128;
/// The hex digits of one group's hash.
const HASH_LENGTH: usize = 32;

pub(crate) struct FileGroups {
    pub(crate) files: SourceFiles,
    /// The group of each of `files`.
    groups: Vec<u8>,
    /// The hash of each group, in hex.
    pub(crate) hashes: String,
}

impl FileGroups {
    pub(crate) fn new(sources: &Sources) -> Self {
        let mut contents = vec![Vec::new(); GROUP_COUNT];
        let add_file = |(name, text): (&String, &SourceText)| {
            let group = hash_content(name.as_bytes()) as usize % GROUP_COUNT;
            append_file(&mut contents[group], name, text);
            group as u8
        };
        let groups = sources.files.iter().map(add_file).collect();
        let hashes = contents.iter().map(|bytes| format!("{:032x}", hash_content(bytes))).collect();
        Self { files: sources.files.clone(), groups, hashes }
    }

    /// Lists the groups that have the same hash in `other_hashes`.
    pub(crate) fn list_equal_groups(&self, other_hashes: &str) -> Vec<u8> {
        let [own, other] = [&*self.hashes, other_hashes].map(|hashes| hashes.as_bytes().chunks(HASH_LENGTH));
        (0..).zip(own.zip(other)).filter_map(|(group, (own, other))| (own == other).then_some(group)).collect()
    }

    /// Lists the files that are in none of `unchanged_groups`, by group and then by name.
    pub(crate) fn list_changed_files(&self, unchanged_groups: &[u8]) -> Vec<(&String, &SourceText)> {
        let is_changed: [_; GROUP_COUNT] = std::array::from_fn(|group| !unchanged_groups.contains(&(group as u8)));
        let mut files = Vec::from_iter(self.groups.iter().zip(&self.files).filter(|file| is_changed[*file.0 as usize]));
        files.sort_by_key(|file| file.0);
        files.into_iter().map(|file| file.1).collect()
    }
}

fn append_file(bytes: &mut Vec<u8>, name: &str, text: &SourceText) {
    bytes.extend([name.len(), text.chunks().len()].map(|length| (length as u64).to_le_bytes()).as_flattened());
    bytes.extend(name.as_bytes());
    text.chunks().iter().for_each(|chunk| bytes.extend(chunk.id().to_le_bytes()));
}

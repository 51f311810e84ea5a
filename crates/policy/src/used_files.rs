//! Gives a stored policy the files and the keys that it has when it is loaded from a directory.

use std::borrow::Cow;
use std::io;
use std::path::Path;

use crate::{SourceText, Sources};

impl Sources {
    /// Returns the files that the root uses, with keys relative to the root's directory.
    pub fn select_used_files(&self) -> Self {
        let root = Path::new(&self.root).file_name().map_or(Path::new("policy.mr"), Path::new);
        let find_text = |name: &Path| match name == root {
            true => self.files.get(&self.root),
            false => self.find_relative_file(name.to_str()?),
        };
        let read_file = |name: &Path| find_text(name).map(ToString::to_string).ok_or(io::ErrorKind::NotFound.into());
        let Ok(loaded) = Self::load_by_keys(root, read_file) else { return self.clone() };
        let names = loaded.files.keys().cloned().chain(loaded.read_errors.into_keys());
        let files = names.filter_map(|name| find_text(name.as_ref()).map(|text| (name, text.clone())));
        Self::from_texts(loaded.root, files.collect())
    }

    /// As [`Self::select_used_files`] if the key of the root has a directory, as it may in an API request.
    pub fn normalize_paths(&self) -> Cow<'_, Self> {
        if self.root.contains('/') { Cow::Owned(self.select_used_files()) } else { Cow::Borrowed(self) }
    }

    /// Lists the files that the policy names, and that could not be loaded.
    pub fn list_unreadable_files(&self) -> impl Iterator<Item = &String> {
        self.read_errors.keys()
    }

    /// Returns the text of the file at `path`, relative to the root's directory.
    fn find_relative_file(&self, path: &str) -> Option<&SourceText> {
        self.files.get(&crate::load::join_path(&self.root, path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_become_relative_to_the_root() {
        let root_text = "import \"lib.mr\"\nimport \"../shared/other.mr\"\n";
        for directory in ["./", "policies/"] {
            let [root, library] = ["main.mr", "lib.mr"].map(|name| format!("{directory}{name}"));
            let files = [(&*root, root_text), (&library, ""), ("shared/other.mr", ""), ("Makefile", "")];
            let policy = Sources::new(&root, files.map(|(name, text)| (name.to_owned(), text.to_owned())).into());
            let normalized = policy.normalize_paths();
            assert_eq!(normalized.root, "main.mr");
            assert_eq!(Vec::from_iter(normalized.files.keys()), ["../shared/other.mr", "lib.mr", "main.mr"]);
        }
    }
}

//! The files of a policy, which its copies share.

use std::collections::{BTreeMap, btree_map};
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::SourceText;
use crate::ir::{Fingerprint, compute_fingerprint};

type Texts = BTreeMap<String, SourceText>;

/// A copy-on-write map from paths to texts. It is cloned in constant time, hashed once, and serialized as a plain map.
#[derive(Clone, Default)]
pub struct SourceFiles(Arc<Content>);

#[derive(Clone, Default)]
struct Content {
    texts: Texts,
    fingerprint: OnceLock<Fingerprint>,
}

impl Deref for SourceFiles {
    type Target = Texts;

    fn deref(&self) -> &Texts {
        &self.0.texts
    }
}

impl DerefMut for SourceFiles {
    fn deref_mut(&mut self) -> &mut Texts {
        let content = Arc::make_mut(&mut self.0);
        content.fingerprint.take();
        &mut content.texts
    }
}

impl From<Texts> for SourceFiles {
    fn from(texts: Texts) -> Self {
        Self(Arc::new(Content { texts, fingerprint: OnceLock::new() }))
    }
}

impl FromIterator<(String, SourceText)> for SourceFiles {
    fn from_iter<I: IntoIterator<Item = (String, SourceText)>>(files: I) -> Self {
        Texts::from_iter(files).into()
    }
}

impl IntoIterator for SourceFiles {
    type Item = (String, SourceText);
    type IntoIter = btree_map::IntoIter<String, SourceText>;

    fn into_iter(self) -> Self::IntoIter {
        Arc::unwrap_or_clone(self.0).texts.into_iter()
    }
}

impl<'a> IntoIterator for &'a SourceFiles {
    type Item = (&'a String, &'a SourceText);
    type IntoIter = btree_map::Iter<'a, String, SourceText>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for SourceFiles {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || **self == **other
    }
}

impl Eq for SourceFiles {}

impl Hash for SourceFiles {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.fingerprint.get_or_init(|| compute_fingerprint(&**self)).hash(state);
    }
}

impl std::fmt::Debug for SourceFiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Texts::fmt(self, formatter)
    }
}

impl Serialize for SourceFiles {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Texts::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for SourceFiles {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Texts::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_changes_the_hash_of_only_the_edited_copy() {
        let original = SourceFiles::from_iter([("a.mr".to_owned(), "old".into())]);
        let (expected, mut copy) = (compute_fingerprint(&original), original.clone());
        for (text, is_equal) in [("new", false), ("old", true)] {
            copy.insert("a.mr".to_owned(), text.into());
            assert_eq!([compute_fingerprint(&copy) == expected, copy == original], [is_equal; 2]);
            assert_eq!((compute_fingerprint(&original), original["a.mr"].as_str()), (expected, "old"));
        }
    }
}

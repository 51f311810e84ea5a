//! The text of one file, which all the versions of a policy that have it share.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::ir::compute_fingerprint;

/// A copy-on-write string. It is cloned in constant time, hashed once, and serialized as a plain string.
#[derive(Clone, Default)]
pub struct SourceText(Arc<Content>);

#[derive(Clone, Default)]
struct Content {
    text: String,
    fingerprint: OnceLock<u128>,
    sha256: OnceLock<[u8; 32]>,
}

impl SourceText {
    pub fn as_str(&self) -> &str {
        &self.0.text
    }

    /// Identifies the text in every process.
    pub fn sha256(&self) -> [u8; 32] {
        *self.0.sha256.get_or_init(|| Sha256::digest(self.as_bytes()).into())
    }

    /// Identifies the text within this process, and is several times faster than [`Self::sha256`].
    pub fn fingerprint(&self) -> u128 {
        *self.0.fingerprint.get_or_init(|| compute_fingerprint(&self.as_bytes()))
    }
}

impl Deref for SourceText {
    type Target = String;

    fn deref(&self) -> &String {
        &self.0.text
    }
}

impl DerefMut for SourceText {
    fn deref_mut(&mut self) -> &mut String {
        let content = Arc::make_mut(&mut self.0);
        (content.fingerprint, content.sha256) = Default::default();
        &mut content.text
    }
}

impl From<String> for SourceText {
    fn from(text: String) -> Self {
        Self(Arc::new(Content { text, ..Content::default() }))
    }
}

impl From<&str> for SourceText {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl PartialEq for SourceText {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.as_str() == other.as_str()
    }
}

impl Eq for SourceText {}

impl PartialEq<&str> for SourceText {
    fn eq(&self, other: &&str) -> bool {
        self.as_str() == *other
    }
}

impl Hash for SourceText {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.fingerprint().hash(state);
    }
}

impl fmt::Debug for SourceText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl fmt::Display for SourceText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self)
    }
}

impl Serialize for SourceText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self)
    }
}

impl<'de> Deserialize<'de> for SourceText {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::from)
    }
}

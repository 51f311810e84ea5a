//! Immutable values that are identified by a hash of their content.

use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use foldhash::quality::RandomState;

/// A reference-counted value with a 128-bit fingerprint, which `Eq` and `Hash` use. The fingerprint has random keys, so
/// it is valid only within one process.
#[derive(Debug)]
pub struct Shared<T>(Arc<([u64; 2], T)>);

impl<T: Hash> Shared<T> {
    pub fn new(value: T) -> Self {
        static HASHERS: LazyLock<[RandomState; 2]> = LazyLock::new(Default::default);
        Self(Arc::new((HASHERS.each_ref().map(|hasher| hasher.hash_one(&value)), value)))
    }
}

impl<T> Clone for Shared<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.0 == other.0.0
    }
}

impl<T> Eq for Shared<T> {}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.0.iter().for_each(|&half| state.write_u64(half));
    }
}

//! Copy-on-write storage for the parts of a network that events change.

use serde::{Deserialize, Serialize};
use std::{ops::Deref, sync::Arc};

/// A value as loaded, and its edited copy once an event has changed it. Dereferences to the current value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Overlay<T> {
    original: Arc<T>,
    edited: Option<Arc<T>>,
}

impl<T: Clone> Overlay<T> {
    pub(crate) fn new(original: T) -> Self {
        Self { original: Arc::new(original), edited: None }
    }

    pub(crate) fn original(&self) -> &T {
        &self.original
    }

    pub(crate) fn is_edited(&self) -> bool {
        self.edited.is_some()
    }

    pub(crate) fn make_mut(&mut self) -> &mut T {
        Arc::make_mut(self.edited.get_or_insert_with(|| self.original.clone()))
    }

    pub(crate) fn shares_value_with(&self, other: &Self) -> bool {
        std::ptr::eq::<T>(&**self, &**other)
    }

    /// Takes the edits of `other`, whose original value must equal this one.
    pub(crate) fn copy_edits(&mut self, other: &Self) {
        self.edited.clone_from(&other.edited);
    }

    pub(crate) fn discard_edits(&mut self) {
        self.edited = None;
    }
}

impl<T> Deref for Overlay<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.edited.as_ref().unwrap_or(&self.original)
    }
}

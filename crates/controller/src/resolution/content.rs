//! A policy or an inventory as a value, as a blob, or as both.

use std::sync::{Arc, OnceLock};

use metaroute_api::ApiResult;
use metaroute_protocol::Blob;

use super::Part;
use crate::history::decode_blob;

/// It has at least one form, and computes the other only on demand.
#[derive(Clone, Debug)]
pub(crate) struct Content<P> {
    value: OnceLock<Arc<P>>,
    blob: OnceLock<Blob>,
}

impl<P> From<Arc<P>> for Content<P> {
    fn from(value: Arc<P>) -> Self {
        Self { value: value.into(), blob: OnceLock::new() }
    }
}

impl<P> From<Blob> for Content<P> {
    fn from(blob: Blob) -> Self {
        Self { value: OnceLock::new(), blob: blob.into() }
    }
}

impl<P: Part> Content<P> {
    pub(crate) fn load_value(&self) -> ApiResult<&Arc<P>> {
        match self.value.get() {
            Some(value) => Ok(value),
            None => decode_blob::<P>(self.load_blob()).map(|value| self.value.get_or_init(|| value.into())),
        }
    }

    pub(crate) fn load_blob(&self) -> &Blob {
        self.blob.get_or_init(|| Blob::from_arc(self.value.get().expect("a content has one of its forms").clone()))
    }

    /// Different blobs can have equal values, such as those of two releases.
    pub(super) fn is_equal(&self, other: &Self) -> ApiResult<bool> {
        Ok(self.blob.get().is_some_and(|blob| Some(blob) == other.blob.get())
            || !P::has_edits(self.load_value()?, other.load_value()?))
    }
}

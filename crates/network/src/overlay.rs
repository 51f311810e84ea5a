//! Copy-on-write storage for the parts of a network that events change.

use crate::Network;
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

    fn shares_value_with(&self, other: &Self) -> bool {
        std::ptr::eq::<T>(&**self, &**other)
    }

    pub(crate) fn discard_edits(&mut self) {
        self.edited = None;
    }
}

impl Network {
    /// Returns true if `other` is a clone of this network and no event has changed either since. It compares no data.
    pub fn shares_state_with(&self, other: &Self) -> bool {
        self.shares_attributes_with(other)
            && self.demands.as_ref().map(Arc::as_ptr) == other.demands.as_ref().map(Arc::as_ptr)
            && self.faults.shares_value_with(&other.faults)
    }

    /// As [`Self::shares_state_with`], but failures and demands may differ.
    pub fn shares_attributes_with(&self, other: &Self) -> bool {
        let Self { routers, graph, arcs, prefixes, origins, faults: _, demands: _ } = self;
        Arc::ptr_eq(routers, &other.routers)
            && Arc::ptr_eq(graph, &other.graph)
            && arcs.shares_value_with(&other.arcs)
            && prefixes.shares_value_with(&other.prefixes)
            && origins.shares_value_with(&other.origins)
    }

    /// Returns true if both networks are from one inventory, apart from demands, and no event has changed a live origination between them.
    pub fn shares_originations_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.routers, &other.routers)
            && Arc::ptr_eq(&self.graph, &other.graph)
            && Arc::ptr_eq(&self.arcs.original, &other.arcs.original)
            && self.prefixes.shares_value_with(&other.prefixes)
            && self.origins.shares_value_with(&other.origins)
            && self.faults.is_router_crashed == other.faults.is_router_crashed
    }
}

impl<T> Deref for Overlay<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.edited.as_ref().unwrap_or(&self.original)
    }
}

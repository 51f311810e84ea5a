//! The hashes of the actions that versions share, by address. So hashing an edited program skips most of the actions in its lists.
//!
//! The checker shares a node between two programs only if each of its symbols and prefix lists has the same id in both.

use std::sync::{Arc, LazyLock, RwLock, RwLockReadGuard, Weak};

use foldhash::HashMap;

use super::Fingerprint;
use crate::{Action, Condition};

/// What [`super::runs::RunFinder`] computes for an action.
#[derive(Clone, Copy)]
pub(super) struct ActionHash {
    pub(super) content: Fingerprint,
    pub(super) boundary_hash: u64,
    pub(super) node_count: usize,
    pub(super) rule_count: u32,
    pub(super) has_long_list: bool,
}

/// The addresses of the children of an `if` or a `do`.
pub(super) type ActionAddress = [usize; 2];

/// Keeps other nodes from getting the addresses.
enum Children {
    If { branches: Weak<[(Condition, Action)]>, _otherwise: Weak<Action> },
    Steps(Weak<[Action]>),
}

#[derive(Default)]
struct Table {
    entries: HashMap<ActionAddress, (ActionHash, Children)>,
    /// The number of entries after those of dropped actions were last removed.
    live_count: usize,
}

static TABLE: LazyLock<RwLock<Table>> = LazyLock::new(RwLock::default);

/// One program's use of the table. No thread waits for another: without the lock, it only saves less time.
#[derive(Default)]
pub(super) struct ActionHashes {
    table: Option<RwLockReadGuard<'static, Table>>,
    added: Vec<(ActionAddress, (ActionHash, Children))>,
}

pub(super) fn get_address(action: &Action) -> Option<ActionAddress> {
    match action {
        Action::If { branches, otherwise } => Some([Arc::as_ptr(branches).addr(), Arc::as_ptr(otherwise).addr()]),
        Action::Steps(steps) => Some([Arc::as_ptr(steps).addr(), 0]),
        Action::Match { .. } | Action::Apply(..) => None,
    }
}

impl ActionHashes {
    pub(super) fn open() -> Self {
        Self { table: TABLE.try_read().ok(), added: Vec::new() }
    }

    #[inline]
    pub(super) fn find_hash(&self, address: ActionAddress) -> Option<ActionHash> {
        Some(self.table.as_ref()?.entries.get(&address)?.0)
    }

    pub(super) fn insert_hash(&mut self, action: &Action, hash: ActionHash) {
        let children = match action {
            _ if self.table.is_none() => return,
            Action::If { branches, otherwise } => {
                Children::If { branches: Arc::downgrade(branches), _otherwise: Arc::downgrade(otherwise) }
            }
            Action::Steps(steps) => Children::Steps(Arc::downgrade(steps)),
            Action::Match { .. } | Action::Apply(..) => return,
        };
        self.added.extend(get_address(action).map(|address| (address, (hash, children))));
    }

    /// Publishes the inserted hashes.
    pub(super) fn close(self) {
        drop(self.table);
        let Some(mut table) = (!self.added.is_empty()).then(|| TABLE.try_write().ok()).flatten() else { return };
        table.entries.extend(self.added);
        if table.entries.len() > table.live_count + table.live_count / 2 {
            table.entries.retain(|_, (_, children)| match children {
                Children::If { branches, .. } => branches.strong_count() > 0,
                Children::Steps(steps) => steps.strong_count() > 0,
            });
            table.live_count = table.entries.len();
        }
    }
}

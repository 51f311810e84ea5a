//! What comparisons and sweeps derive from a network and its assertions, whatever the routes are.

use crate::Assertions;
use crate::assertions::Checks;
use crate::forwarding::ArcIndex;
use crate::traffic::DemandIndex;
use metaroute_engine::Model;
use metaroute_network::{DestinationId, Network, Rate, RouterId};
use metaroute_selector::{ColumnTypes, PrefixTree, REGION_COLUMN, RouterTable};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

/// The indexes that are in use. Each grows with the whole network, so all slices and versions of a process share it.
static INDEXES: Mutex<Vec<Weak<NetworkIndex>>> = Mutex::new(Vec::new());

/// An index is derived from another if at most this many destinations differ, or this fraction of all.
const MIN_DERIVED_COUNT: usize = 100;
const MAX_DERIVED_FRACTION: usize = 32;

pub(crate) struct NetworkIndex {
    pub(crate) checks: Checks,
    pub(crate) demands: Option<Arc<DemandIndex>>,
    /// By router: the lowest router of its region.
    pub(crate) region_ids: Vec<RouterId>,
    network: Network,
    assertions_hash: u64,
    /// The version in which selectors match too, unless it equals this one.
    base: Option<(Network, ColumnTypes)>,
    capacities: OnceLock<Arc<[Option<Rate>]>>,
    arcs: OnceLock<ArcIndex>,
}

impl NetworkIndex {
    /// Returns the index of the network of `model`. A selector also matches what it matches in `base`.
    pub(crate) fn load(assertions: &Assertions, model: &Model, base: Option<&Model>) -> Arc<Self> {
        let (table, network) = (RouterTable::new(model), model.network());
        let is_table = |table: &RouterTable, network: &Network, types: &ColumnTypes| {
            table.network.shares_state_with(network) && table.types == *types
        };
        let base = base.map(RouterTable::new).filter(|base| !is_table(base, network, &table.types));
        let is_match = |index: &&Arc<Self>| {
            index.assertions_hash == assertions.text_hash
                && is_table(&table, &index.network, &index.checks.column_types)
                && match (&base, &index.base) {
                    (Some(base), Some((network, types))) => is_table(base, network, types),
                    (base, other) => base.is_none() && other.is_none(),
                }
        };
        let indexes = list_indexes();
        if let Some(index) = indexes.iter().find(is_match) {
            return index.clone();
        }
        // Failures and other assertions leave the prefixes and the demands as they are.
        let similar = indexes.iter().filter(|index| std::ptr::eq(index.network.prefixes(), network.prefixes()));
        let predecessor = find_predecessor(&indexes, network);
        let added = predecessor.as_ref().map(|(index, _)| &network.prefixes()[index.network.destination_count()..]);
        let tree = match (similar.clone().next(), &predecessor) {
            (Some(index), _) => index.checks.tree.clone(),
            (None, Some((index, _))) => Arc::new(index.checks.tree.append_prefixes(network.prefixes())),
            (None, None) => Arc::new(PrefixTree::new(network.prefixes())),
        };
        let has_same_demands = |index: &&Arc<Self>| {
            index.network.demands().map(std::ptr::from_ref) == network.demands().map(std::ptr::from_ref)
                && index.network.has_same_topology(network)
        };
        let keeps_demands = |index: &&Arc<Self>| {
            index.demands.as_ref().zip(added).is_some_and(|(demands, added)| demands.is_independent_of(added))
        };
        let same_demands = similar.clone().find(has_same_demands);
        let demands = match same_demands.or_else(|| predecessor.as_ref().map(|&(index, _)| index).filter(keeps_demands))
        {
            Some(index) => index.demands.clone(),
            None => DemandIndex::new(network, network, &tree).map(Arc::new),
        };
        let has_same_owners = |index: &&Arc<Self>| {
            index.assertions_hash == assertions.text_hash
                && (index.network.shares_attributes_with(network) || index.network.shares_originations_with(network))
        };
        let load_owners = |scope: &_| match similar.clone().find(has_same_owners) {
            Some(index) => Some(index.checks.owners.clone()),
            None => {
                let (index, changed) = predecessor.as_ref()?;
                index.checks.owners.derive((network, &tree), changed, scope).map(Arc::new)
            }
        };
        let has_same_checks = |(index, _): &&(&Arc<Self>, _)| {
            index.assertions_hash == assertions.text_hash
                && index.checks.column_types == table.types
                && (index.base.is_none() && base.is_none())
        };
        let checks = match predecessor.as_ref().filter(has_same_checks) {
            Some((index, _)) => index.checks.rebind_prefixes(assertions, network, tree.clone(), load_owners),
            None => Checks::new(assertions, (&table, base.as_ref()), tree.clone(), load_owners),
        };
        let index = Arc::new(Self {
            checks,
            demands,
            region_ids: predecessor
                .as_ref()
                .map_or_else(|| list_region_ids(network), |(index, _)| index.region_ids.clone()),
            network: network.clone(),
            assertions_hash: assertions.text_hash,
            base: base.map(|base| (base.network.clone(), base.types)),
            capacities: predecessor.as_ref().map(|(index, _)| index.capacities.clone()).unwrap_or_default(),
            arcs: OnceLock::new(),
        });
        INDEXES.lock().unwrap_or_else(PoisonError::into_inner).push(Arc::downgrade(&index));
        index
    }

    /// Returns the capacity of each arc.
    pub(crate) fn load_capacities(&self) -> &Arc<[Option<Rate>]> {
        let arcs = self.network.list_arcs();
        self.capacities.get_or_init(|| arcs.map(|arc| self.network.get_capacity(arc)).collect())
    }

    pub(crate) fn load_arcs(&self) -> &ArcIndex {
        self.arcs.get_or_init(|| ArcIndex::new(&self.network))
    }
}

/// Returns the newest of `indexes` from whose network a few announcements and withdrawals have led to `network`, and their
/// destinations.
fn find_predecessor<'a>(
    indexes: &'a [Arc<NetworkIndex>],
    network: &Network,
) -> Option<(&'a Arc<NetworkIndex>, Vec<DestinationId>)> {
    let max_count = MIN_DERIVED_COUNT.max(network.destination_count() / MAX_DERIVED_FRACTION);
    indexes.iter().rev().find_map(|index| {
        Some((index, network.list_changed_destinations(&index.network).filter(|changed| changed.len() <= max_count)?))
    })
}

fn list_indexes() -> Vec<Arc<NetworkIndex>> {
    let mut indexes = INDEXES.lock().unwrap_or_else(PoisonError::into_inner);
    indexes.retain(|index| index.strong_count() > 0);
    indexes.iter().filter_map(Weak::upgrade).collect()
}

/// Returns the `region` of `router`, or else its name.
pub(crate) fn get_region(network: &Network, router: RouterId) -> &str {
    network.get_router_attribute(router, REGION_COLUMN).unwrap_or(network.get_router_name(router))
}

fn list_region_ids(network: &Network) -> Vec<RouterId> {
    let (mut ids, routers) = (foldhash::HashMap::default(), network.list_routers());
    routers.map(|router| *ids.entry(get_region(network, router)).or_insert(router)).collect()
}

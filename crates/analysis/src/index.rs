//! What comparisons and sweeps derive from a network and its assertions, whatever the routes are.

use crate::Assertions;
use crate::assertions::Checks;
use crate::forwarding::ArcIndex;
use crate::traffic::DemandIndex;
use metaroute_engine::Model;
use metaroute_network::{Network, Rate, RouterId};
use metaroute_selector::{ColumnTypes, PrefixTree, REGION_COLUMN, RouterTable};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

/// The indexes that are in use. Each grows with the whole network, so all slices and versions of a process share it.
static INDEXES: Mutex<Vec<Weak<NetworkIndex>>> = Mutex::new(Vec::new());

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
        let tree = similar.clone().next().map(|index| index.checks.tree.clone());
        let tree = tree.unwrap_or_else(|| Arc::new(PrefixTree::new(network.prefixes())));
        let has_same_demands = |index: &&Arc<Self>| {
            index.network.demands().map(std::ptr::from_ref) == network.demands().map(std::ptr::from_ref)
                && index.network.has_same_topology(network)
        };
        let demands = match similar.clone().find(has_same_demands) {
            Some(index) => index.demands.clone(),
            None => DemandIndex::new(network, network, &tree).map(Arc::new),
        };
        let has_same_owners = |index: &&Arc<Self>| {
            index.assertions_hash == assertions.text_hash
                && (index.network.shares_attributes_with(network) || index.network.shares_originations_with(network))
        };
        let owners = similar.clone().find(has_same_owners).map(|index| index.checks.owners.clone());
        let index = Arc::new(Self {
            checks: Checks::new(assertions, (&table, base.as_ref()), tree, owners),
            demands,
            region_ids: list_region_ids(network),
            network: network.clone(),
            assertions_hash: assertions.text_hash,
            base: base.map(|base| (base.network.clone(), base.types)),
            capacities: OnceLock::new(),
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

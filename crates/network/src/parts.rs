//! A network as parts that are encoded separately, so that two inventories can share the equal ones.

use crate::destinations::{OriginTable, PrefixTable};
use crate::links::{ArcAttributes, Graph};
use crate::network::Faults;
use crate::overlay::Overlay;
use crate::routers::Routers;
use crate::{Demands, Network};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One field of a [`Network`]. Cloning is cheap.
#[derive(Clone, Serialize, Deserialize)]
pub struct NetworkPart(Field);

#[derive(Clone, Serialize, Deserialize)]
enum Field {
    Routers(Arc<Routers>),
    Graph(Arc<Graph>),
    Arcs(Overlay<ArcAttributes>),
    Prefixes(Overlay<PrefixTable>),
    Origins(Overlay<OriginTable>),
    Faults(Overlay<Faults>),
    Demands(Option<Arc<Demands>>),
}

impl Network {
    pub fn to_parts(&self) -> [NetworkPart; 7] {
        use Field::*;
        let Self { routers, graph, arcs, prefixes, origins, faults, demands } = self.clone();
        [
            Routers(routers),
            Graph(graph),
            Arcs(arcs),
            Prefixes(prefixes),
            Origins(origins),
            Faults(faults),
            Demands(demands),
        ]
        .map(NetworkPart)
    }

    /// The inverse of [`Self::to_parts`].
    pub fn from_parts(parts: impl Iterator<Item = NetworkPart>) -> Option<Self> {
        use Field::*;
        match parts.map(|part| part.0).collect_array()? {
            [
                Routers(routers),
                Graph(graph),
                Arcs(arcs),
                Prefixes(prefixes),
                Origins(origins),
                Faults(faults),
                Demands(demands),
            ] => Some(Self { routers, graph, arcs, prefixes, origins, faults, demands }),
            _ => None,
        }
    }
}

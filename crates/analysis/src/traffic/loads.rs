//! The load and the utilization of each link.

use crate::routes::escape_formula;
use crate::sparse_vector::SparseVector;
use crate::{LinkLoad, Traffic};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, to_mbps};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io};

/// A smaller difference of utilizations is an error of rounding, such as that of a division among parallel links.
pub(crate) const UTILIZATION_TOLERANCE: f64 = 1e-7;

/// The traffic of some slices. The router that learns over an arc sends the traffic of that arc.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loads {
    /// By the number of links that share a rate, and by arc. Dividing last makes loads independent of the slices.
    rates: BTreeMap<u32, SparseVector<Rate>>,
    delivered_rate: Rate,
}

impl Loads {
    /// Each of `rates` has the number of links that share it, one of their arcs, and the undivided rate.
    pub(super) fn new(mut rates: Vec<((u32, ArcId), Rate)>, delivered_rate: Rate) -> Self {
        rates.sort_unstable();
        let rates = rates.chunk_by(|left, right| left.0.0 == right.0.0).map(|shared| {
            (shared[0].0.0, SparseVector::from_entries(shared.iter().map(|&((_, arc), rate)| (arc.0, rate))))
        });
        Self { rates: rates.collect(), delivered_rate }
    }

    /// Adds `other`, multiplied by `sign`.
    pub(crate) fn add_loads(&mut self, other: &Self, sign: Rate) {
        for (&count, rates) in &other.rates {
            self.rates.entry(count).or_default().add_entries(rates.iter().map(|(arc, rate)| (arc, sign * rate)));
        }
        self.delivered_rate += sign * other.delivered_rate;
    }

    /// Returns the loads in the ids of another network. `own_arcs` has each own arc at the index of its counterpart.
    pub(crate) fn select_arcs(&self, own_arcs: &[Option<ArcId>]) -> Self {
        let rates = self.rates.iter().map(|(&count, rates)| {
            let rates = rates.to_dense(own_arcs.len());
            (count, SparseVector::from_dense(own_arcs.iter().map(|own| own.map_or(0, |own| rates[own.index()]))))
        });
        Self { rates: rates.collect(), delivered_rate: self.delivered_rate }
    }

    /// `capacities` is by arc.
    pub(crate) fn finish<'a>(&self, capacities: &'a [Option<Rate>]) -> LinkStates<'a> {
        let mut rates = vec![0; capacities.len()];
        for (&count, shared) in &self.rates {
            rates
                .iter_mut()
                .zip(shared.to_dense(0))
                .filter(|&(_, rate)| rate != 0)
                .for_each(|(sum, rate)| *sum += rate / Rate::from(count));
        }
        LinkStates { rates, capacities, delivered_rate: self.delivered_rate }
    }
}

/// The final load and the capacity of each arc.
pub(crate) struct LinkStates<'a> {
    rates: Vec<Rate>,
    capacities: &'a [Option<Rate>],
    delivered_rate: Rate,
}

impl LinkStates<'_> {
    pub(crate) fn get_dropped_rate(&self, total_rate: Rate) -> Rate {
        total_rate - self.delivered_rate
    }

    pub(crate) fn get_mbps(&self, arc: ArcId) -> f64 {
        to_mbps(self.rates[arc.index()])
    }

    /// A capacity of 0 counts as 1 bit/s, because JSON has no infinity.
    pub(crate) fn get_utilization(&self, arc: ArcId) -> Option<f64> {
        self.capacities[arc.index()].map(|capacity| self.rates[arc.index()] as f64 / capacity.max(1) as f64)
    }

    pub(crate) fn list_loaded_arcs(&self) -> impl DoubleEndedIterator<Item = ArcId> {
        self.rates.iter().positions(|&rate| rate > 0).map(ArcId::from_index)
    }

    /// Returns the first of `arcs` with the highest utilization.
    pub(crate) fn find_busiest_arc(&self, arcs: impl Iterator<Item = ArcId>) -> Option<ArcId> {
        let arcs = arcs.filter_map(|arc| Some((self.get_utilization(arc)?, arc)));
        arcs.min_by(|left, right| right.0.total_cmp(&left.0)).map(|(_, arc)| arc)
    }

    /// Returns `None` if links carry traffic and none of them has a capacity.
    pub(crate) fn find_max_utilization(&self) -> Option<f64> {
        let utilizations = self.list_loaded_arcs().map(|arc| self.get_utilization(arc));
        utilizations.reduce(|highest, other| if other > highest { other } else { highest }).unwrap_or(Some(0.0))
    }

    pub(crate) fn describe_link(&self, network: &Network, arc: ArcId) -> LinkLoad {
        let [router, neighbor] =
            [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
        LinkLoad { router, neighbor, load_mbps: self.get_mbps(arc), utilization: self.get_utilization(arc) }
    }

    /// `total_rate` is the sum of all demands.
    pub(crate) fn summarize_traffic(&self, network: &Network, total_rate: Rate) -> Traffic {
        let busiest_link = self.find_busiest_arc(self.list_loaded_arcs()).map(|arc| self.describe_link(network, arc));
        Traffic {
            delivered_mbps: to_mbps(self.delivered_rate),
            dropped_mbps: to_mbps(self.get_dropped_rate(total_rate)),
            max_utilization: self.find_max_utilization(),
            busiest_link,
            unknown_capacity_count: self
                .list_loaded_arcs()
                .filter(|&arc| self.capacities[arc.index()].is_none())
                .count() as u64,
        }
    }
}

/// Writes the header and one row for each of `links`.
pub fn write_loads_csv(links: &[LinkLoad], writer: impl io::Write) -> io::Result<()> {
    let mut writer = csv::Writer::from_writer(writer);
    writer.write_record(["router", "neighbor", "load_mbps", "utilization"])?;
    for LinkLoad { router, neighbor, load_mbps, utilization } in links {
        writer.serialize((escape_formula(router), escape_formula(neighbor), load_mbps, utilization))?;
    }
    writer.flush()
}

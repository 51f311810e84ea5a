//! The load and the utilization of each link.

use crate::routes::escape_formula;
use crate::{LinkLoad, Traffic};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, to_mbps};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io};

/// The traffic of some slices. The router that learns over an arc sends the traffic of that arc.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loads {
    /// By arc.
    rates: Vec<Rate>,
    /// By arc and by the number of links that share the rate. Dividing last makes loads independent of the slices.
    shared_rates: BTreeMap<(ArcId, u32), Rate>,
    delivered_rate: Rate,
}

impl Loads {
    pub(super) fn new(network: &Network, delivered_rate: Rate) -> Self {
        Self { rates: vec![0; network.arc_count()], shared_rates: BTreeMap::new(), delivered_rate }
    }

    /// Divides `rate` equally among `arcs`.
    pub(super) fn add_rate(&mut self, arcs: &[ArcId], rate: Rate) {
        match arcs {
            [arc] => self.rates[*arc as usize] += rate,
            _ => arcs.iter().for_each(|&arc| *self.shared_rates.entry((arc, arcs.len() as u32)).or_default() += rate),
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.rates.iter_mut().zip(other.rates).for_each(|(rate, other)| *rate += other);
        other.shared_rates.into_iter().for_each(|(key, rate)| *self.shared_rates.entry(key).or_default() += rate);
        self.delivered_rate += other.delivered_rate;
    }

    /// Returns the loads in the ids of another network, given the own arc that corresponds to each of its arcs.
    pub(crate) fn select_arcs(&self, own_arcs: &[Option<ArcId>]) -> Self {
        let shared_rates = (0..).zip(own_arcs).filter_map(|(arc, own)| Some((arc, (*own)?))).flat_map(|(arc, own)| {
            self.shared_rates.range((own, 0)..(own + 1, 0)).map(move |(&(_, count), &rate)| ((arc, count), rate))
        });
        Self {
            rates: own_arcs.iter().map(|own| own.map_or(0, |own| self.rates[own as usize])).collect(),
            shared_rates: shared_rates.collect(),
            delivered_rate: self.delivered_rate,
        }
    }

    /// `capacities` is by arc.
    pub(crate) fn finish(mut self, capacities: &[Option<Rate>]) -> LinkStates<'_> {
        for ((arc, count), rate) in self.shared_rates {
            self.rates[arc as usize] += rate / Rate::from(count);
        }
        LinkStates { rates: self.rates, capacities, delivered_rate: self.delivered_rate }
    }
}

/// The final load and the capacity of each arc.
pub(crate) struct LinkStates<'a> {
    rates: Vec<Rate>,
    capacities: &'a [Option<Rate>],
    delivered_rate: Rate,
}

impl LinkStates<'_> {
    pub(crate) fn get_mbps(&self, arc: ArcId) -> f64 {
        to_mbps(self.rates[arc as usize])
    }

    /// A capacity of 0 counts as 1 bit/s, because JSON has no infinity.
    pub(crate) fn get_utilization(&self, arc: ArcId) -> Option<f64> {
        self.capacities[arc as usize].map(|capacity| self.rates[arc as usize] as f64 / capacity.max(1) as f64)
    }

    pub(crate) fn list_loaded_arcs(&self) -> impl DoubleEndedIterator<Item = ArcId> {
        self.rates.iter().positions(|&rate| rate > 0).map(|arc| arc as ArcId)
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
            [arc, arc ^ 1].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
        LinkLoad { router, neighbor, load_mbps: self.get_mbps(arc), utilization: self.get_utilization(arc) }
    }

    /// `total_rate` is the sum of all demands.
    pub(crate) fn summarize_traffic(&self, network: &Network, total_rate: Rate) -> Traffic {
        let busiest_link = self.find_busiest_arc(self.list_loaded_arcs()).map(|arc| self.describe_link(network, arc));
        Traffic {
            delivered_mbps: to_mbps(self.delivered_rate),
            dropped_mbps: to_mbps(total_rate - self.delivered_rate),
            max_utilization: self.find_max_utilization(),
            busiest_link,
            unknown_capacity_count: self
                .list_loaded_arcs()
                .filter(|&arc| self.capacities[arc as usize].is_none())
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

//! Parallel links and nested prefixes, which make forwarding more than one tree for each prefix.

use super::GeneratedNetwork;
use itertools::Itertools;

/// One link in this many gets a parallel one.
const LINK_INTERVAL: usize = 12;
const DELAY_COLUMN_INDEX: usize = 3;
/// What every second of the added links adds to its delay. The others tie.
const EXTRA_DELAY_US: u32 = 50;

impl GeneratedNetwork {
    /// Doubles some links, and lets the origins of the first /24 of each /18 originate that /18 too.
    pub fn add_overlaps(&mut self) {
        let rows = self.files.links.lines().step_by(LINK_INTERVAL).skip(1).zip([0, EXTRA_DELAY_US].into_iter().cycle());
        let links = rows.map(|(row, extra_delay_us)| {
            let mut cells = row.split(',').map(str::to_owned).collect_vec();
            let delay_us: u32 = cells[DELAY_COLUMN_INDEX].parse().expect("a generated link has a delay");
            cells[DELAY_COLUMN_INDEX] = (delay_us + extra_delay_us).to_string();
            cells.join(",") + "\n"
        });
        self.files.links += &links.collect::<String>();
        let aggregates = self.files.destinations.lines().filter_map(|row| {
            let (address, cells) = row.split_once("/24")?;
            let is_first = address.parse::<std::net::Ipv4Addr>().ok()?.octets()[2].is_multiple_of(64);
            is_first.then(|| format!("{address}/18{cells}\n"))
        });
        self.files.destinations += &aggregates.collect::<String>();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GeneratorOptions, generate_network};

    #[test]
    fn adds_links_and_aggregates() {
        let mut generated = generate_network(GeneratorOptions::SMALL).unwrap();
        let plain = generated.files.parse().unwrap();
        generated.add_overlaps();
        let network = generated.files.parse().unwrap();
        assert_eq!(network.link_count(), plain.link_count() + plain.link_count() / LINK_INTERVAL);
        assert_eq!(network.destination_count(), plain.destination_count() + plain.destination_count().div_ceil(64));
    }
}

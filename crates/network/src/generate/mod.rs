//! A seeded generator of carrier-like networks.

mod demands;
mod destinations;
mod events;
mod overlaps;
mod topology;

use crate::NetworkFiles;
use crate::files::write_files;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::{ops::RangeInclusive, path::Path};

/// The size and seed of a generated network. The default is the full scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GeneratorOptions {
    pub router_count: usize,
    pub region_count: usize,
    pub destination_count: usize,
    /// With 0 the network has no `demands.csv`.
    pub demand_count: usize,
    pub seed: u64,
}

impl Default for GeneratorOptions {
    fn default() -> Self {
        Self { router_count: 6_000, region_count: 40, destination_count: 80_000, demand_count: 0, seed: 1 }
    }
}

impl GeneratorOptions {
    /// A size for tests and tutorials.
    pub const SMALL: Self =
        Self { router_count: 240, region_count: 12, destination_count: 1_000, demand_count: 0, seed: 1 };

    fn validate(self) -> Result<(), GeneratorError> {
        let limits = [
            ("routers", self.router_count, 2..=1_000_000),
            ("regions", self.region_count, 1..=self.router_count.min(1_000)),
            ("destinations", self.destination_count, 1..=4_000_000),
            ("demands", self.demand_count, 0..=4_000_000),
        ];
        match limits.into_iter().find(|(_, count, range)| !range.contains(count)) {
            Some((name, count, range)) => Err(GeneratorError { name, count, range }),
            None => Ok(()),
        }
    }
}

/// A count in [`GeneratorOptions`] is out of range.
#[derive(Debug, thiserror::Error)]
#[error("the number of {name} is {count}; expected {} to {}", range.start(), range.end())]
pub struct GeneratorError {
    name: &'static str,
    count: usize,
    range: RangeInclusive<usize>,
}

/// A network with an example events file and a few of its prefixes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GeneratedNetwork {
    pub files: NetworkFiles,
    pub events: String,
    pub prefixes: String,
}

impl GeneratedNetwork {
    /// Returns the name and text of each file.
    pub fn list_files(&self) -> Vec<(&'static str, &str)> {
        [self.files.list_files(), vec![("events.txt", &self.events), ("prefixes.txt", &self.prefixes)]].concat()
    }

    /// Creates `directory` and writes the files into it, replacing existing ones.
    pub fn write(&self, directory: impl AsRef<Path>) -> Result<(), crate::NetworkError> {
        write_files(directory.as_ref(), self.list_files())
    }
}

/// Generates regions of core, aggregation and edge routers. Equal options give equal files.
pub fn generate_network(options: GeneratorOptions) -> Result<GeneratedNetwork, GeneratorError> {
    options.validate()?;
    let random = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let topology = topology::generate_topology(options, random);
    let customers = destinations::generate_customers(&topology, options.destination_count, random);
    let events = events::generate_events(&topology, &customers, random);
    Ok(GeneratedNetwork {
        files: NetworkFiles {
            routers: topology.format_routers(),
            links: topology.format_links(),
            destinations: destinations::format_destinations(&customers),
            demands: (options.demand_count > 0)
                .then(|| demands::generate_demands(&topology, &customers, options.demand_count, random)),
            sessions: None,
        },
        events,
        prefixes: customers.iter().take(20).map(|customer| format!("{}\n", customer.prefixes[0])).collect(),
    })
}

fn join_lines(header: &str, lines: impl Iterator<Item = String>) -> String {
    lines.fold(format!("{header}\n"), |text, line| text + &line + "\n")
}

//! The size of a network that a command wrote.

use metaroute_network::{NetworkError, NetworkFiles};
use std::{fmt, path::Path};

#[derive(serde::Serialize)]
pub(super) struct NetworkSummary {
    directory: String,
    router_count: usize,
    region_count: usize,
    link_count: usize,
    destination_count: usize,
}

impl NetworkSummary {
    /// Parses `files`, which also shows that they are valid.
    pub(super) fn new(directory: &Path, files: &NetworkFiles, region_count: usize) -> Result<Self, NetworkError> {
        let network = files.parse()?;
        Ok(Self {
            directory: directory.display().to_string(),
            router_count: network.router_count(),
            region_count,
            link_count: network.count_physical_links(),
            destination_count: network.destination_count(),
        })
    }
}

impl fmt::Display for NetworkSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { directory, router_count, region_count, link_count, destination_count } = self;
        let regions = if *region_count == 1 { "region" } else { "regions" };
        write!(formatter, "Wrote {directory}: {router_count} routers in {region_count} {regions}, ")?;
        write!(formatter, "{link_count} links, {destination_count} destinations.")
    }
}

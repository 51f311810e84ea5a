//! A network that has only some of the blocks of another.

use std::collections::HashSet;
use std::sync::Arc;

use metaroute_engine::{Model, ShardSetup};
use metaroute_network::{Network, NetworkFiles};
use metaroute_protocol::Placement;

/// Returns the network of `files` with the destinations of one block in `scale`. A sample of single destinations would put
/// less similar classes into a block.
pub(crate) fn sample_blocks(
    files: &NetworkFiles,
    model: Model,
    placement: &Placement,
    scale: u32,
) -> anyhow::Result<Network> {
    let setup = ShardSetup::new(Arc::new(model), &placement.owners, placement.owners[0], None);
    let network = setup.model().network();
    let is_sampled = |&destination: &_| {
        setup.find_position(destination).is_some_and(|(block, _)| (block as u32).is_multiple_of(scale))
    };
    let sampled = network.list_destinations().filter(is_sampled);
    let prefixes: HashSet<_> = sampled.map(|destination| network.get_prefix(destination).to_string()).collect();
    let mut lines = files.destinations.split_inclusive('\n');
    let header = lines.next();
    let rows = lines.filter(|line| line.split(',').any(|cell| prefixes.contains(cell.trim())));
    Ok(Network::from_csv(&files.routers, &files.links, &header.into_iter().chain(rows).collect::<String>())?)
}

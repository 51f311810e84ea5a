//! `metaroute generate`.

use super::summary::NetworkSummary;
use crate::output::{Output, start_progress};
use crate::output_files::OutputDirectory;
use metaroute_network::{GeneratorOptions, generate_network};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    output_directory: OutputDirectory,
    #[command(flatten)]
    size: SizeArguments,
    /// Add a link parallel to one in 12, and an aggregate for every 64 prefixes
    #[arg(long)]
    overlaps: bool,
}

/// The flags that choose a generated network.
#[derive(clap::Args)]
pub(crate) struct SizeArguments {
    /// The number of routers
    #[arg(long, value_name = "N", default_value_t = GeneratorOptions::default().router_count)]
    routers: usize,
    /// The number of regions [default: 40, or fewer so that each has 3 routers]
    #[arg(long, value_name = "N")]
    regions: Option<usize>,
    /// The number of prefixes
    #[arg(long, value_name = "N", default_value_t = GeneratorOptions::default().destination_count)]
    destinations: usize,
    /// The number of traffic demands; 0 omits demands.csv [default: 10 for each router]
    #[arg(long, value_name = "N")]
    demands: Option<usize>,
    /// The same seed and sizes give the same files
    #[arg(long, value_name = "N", default_value_t = GeneratorOptions::default().seed)]
    seed: u64,
}

impl SizeArguments {
    pub(crate) fn to_options(&self) -> GeneratorOptions {
        let Self { routers: router_count, regions, destinations: destination_count, demands, seed } = *self;
        let demand_count = demands.unwrap_or(10 * router_count.min(100_000));
        let region_count = regions.unwrap_or((router_count / 3).clamp(1, GeneratorOptions::default().region_count));
        GeneratorOptions { router_count, region_count, destination_count, demand_count, seed }
    }
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<()> {
        let Self { output_directory, size, overlaps } = self;
        let options = size.to_options();
        let progress = start_progress("Generating", None);
        let mut generated = generate_network(options)?;
        if overlaps {
            generated.add_overlaps();
        }
        let summary = NetworkSummary::new(&output_directory.path, &generated.files, options.region_count)?;
        output_directory.write_files(generated.list_files().into_iter())?;
        drop(progress);
        output.print_report(&summary, || summary.to_string())
    }
}

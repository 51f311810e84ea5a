//! `metaroute import`.

use super::summary::NetworkSummary;
use crate::output::{Output, start_progress};
use crate::output_files::OutputDirectory;
use itertools::Itertools;
use metaroute_import::{
    AssumptionSummary, Format, ImportOptions, import_announcements, import_configurations, import_network,
};
use std::path::PathBuf;

const ASSUMPTIONS_FILE: &str = "assumptions.csv";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// GraphML, GML, SNDlib, REPETITA, containerlab, NetBox cables, Rocketfuel or CAIDA; plain, gzip or bzip2. Or a
    /// directory of FRR configurations. With --announcements, a network directory
    file: PathBuf,
    #[command(flatten)]
    output_directory: OutputDirectory,
    /// An MRT table dump or a prefix-to-AS table [default: one prefix for each router]
    #[arg(long, value_name = "FILE")]
    destinations: Option<PathBuf>,
    /// The column of the prefix-to-AS table that has the origin AS [default: `asn` or `origin_as`]
    #[arg(long, value_name = "NAME", requires = "destinations")]
    origin_column: Option<String>,
    /// A REPETITA or SNDlib traffic matrix, for demands.csv [default: the demands in an SNDlib network]
    #[arg(long, value_name = "FILE")]
    demands: Option<PathBuf>,
    /// Whether a demand flows one way or both [default: undirected for SNDlib files with no opposite demands or links]
    #[arg(long, value_name = "MODEL")]
    demand_model: Option<DemandModel>,
    /// NetBox's CSV export of devices, which its export of cables needs
    #[arg(long, value_name = "FILE")]
    devices: Option<PathBuf>,
    /// An MRT table dump or a CSV table of the routes that the external routers of the network announce
    #[arg(long, value_name = "FILE", conflicts_with_all = ["destinations", "demands", "demand_model", "devices"])]
    announcements: Option<PathBuf>,
    /// With FRR configurations: the RPKI export that `match rpki` reads
    #[arg(long, value_name = "FILE", conflicts_with_all = ["announcements", "destinations", "demands", "demand_model", "devices"])]
    vrps: Option<PathBuf>,
    /// Take the complete records of a truncated file
    #[arg(long)]
    allow_truncated: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum DemandModel {
    Directed,
    Undirected,
}

#[derive(serde::Serialize)]
struct Report {
    format: Format,
    #[serde(flatten)]
    summary: NetworkSummary,
    assumptions: Vec<AssumptionSummary>,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<()> {
        let progress = start_progress("Importing", None);
        let imported = match &self.announcements {
            Some(path) => import_announcements(&self.file, path, self.allow_truncated)?,
            None if self.vrps.is_some() || self.file.is_dir() => {
                let has_topology_option =
                    [&self.destinations, &self.demands, &self.devices].iter().any(|path| path.is_some());
                anyhow::ensure!(
                    !has_topology_option,
                    "--destinations, --demands and --devices do not apply to a directory of FRR configurations"
                );
                import_configurations(&self.file, self.vrps.as_deref())?
            }
            None => import_network(ImportOptions {
                topology: &self.file,
                destinations: self.destinations.as_deref(),
                origin_column: self.origin_column.as_deref(),
                demands: self.demands.as_deref(),
                has_undirected_demands: self.demand_model.map(|model| model == DemandModel::Undirected),
                devices: self.devices.as_deref(),
                allow_truncated: self.allow_truncated,
            })?,
        };
        let summary = NetworkSummary::new(&self.output_directory.path, &imported.files, imported.region_count)?;
        let assumptions_csv = imported.assumptions.format_csv();
        let files = imported.files.list_files().into_iter().chain([(ASSUMPTIONS_FILE, assumptions_csv.as_str())]);
        self.output_directory
            .write_files(files.chain(imported.policy_files.iter().map(|(name, text)| (&**name, &**text))))?;
        drop(progress);
        let report = Report { format: imported.format, summary, assumptions: imported.assumptions.list_summaries() };
        output.print_report(&report, || render_report(&report))
    }
}

fn render_report(Report { format, summary, assumptions }: &Report) -> String {
    let lines = assumptions.iter().map(|AssumptionSummary { column, reason, count, example }| {
        format!("{count:>8}  {column:14}  {reason} ({example})")
    });
    if assumptions.is_empty() {
        return format!("Read {format}.\n{summary}");
    }
    format!(
        "Read {format}.\n{summary}\nAssumed, with an example ({ASSUMPTIONS_FILE} lists each):\n{}",
        lines.format("\n")
    )
}

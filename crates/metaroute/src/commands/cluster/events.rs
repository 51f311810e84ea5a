//! `metaroute events`.

use super::ClusterArguments;
use crate::output::{ExitStatus, Output, replace_controls};
use metaroute_api::EventsQuery;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// List the events that a recent verdict with this `events_hash` has judged
    #[arg(long)]
    hash: Option<String>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let list = self.cluster.connect("Reading the events")?.list_events(&EventsQuery { hash: self.hash })?;
        output.print_report(&list, || match list.events.is_empty() {
            true => "# No events are in force.".to_owned(),
            false => replace_controls(&format!("# events_hash {}\n{}", list.events_hash, list.events.join("\n"))),
        })?;
        Ok(ExitStatus::Success)
    }
}

//! The full diff: one CSV row for each changed route.

use super::{NEW, OLD, SimulationPair, TablePair};
use crate::error::{AnalysisError, Result};
use crate::groups::Groups;
use crate::path::get_next_hop;
use crate::routes::escape_formula;
use crate::slice::{OriginSetOrder, get_slice_key};
use crate::{ChangeKind, DiffFilter};
use itertools::Itertools;
use metaroute_engine::{Model, Simulation};
use metaroute_network::{DestinationId, Network, RouterId};
use metaroute_selector::{RouterTable, select_routers};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{io, sync::Arc};

/// The first line of a full diff, with its line break.
pub const DIFF_CSV_HEADER: &str = "prefix,router,change,old_next_hop,new_next_hop\n";
/// A chunk of CSV ends after the first prefix that takes it to this size.
const CSV_CHUNK_BYTES: usize = 1 << 20;

/// The changed routes of some slices. Prefixes that change alike share one list of changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiffRows {
    groups: Vec<(Vec<DestinationId>, Vec<Row>)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    router: RouterId,
    kind: ChangeKind,
    /// The old and the new next hop. One that `kind` implies to be missing is 0.
    next_hops: [RouterId; 2],
    /// The further next hops of `multipath`, unless neither side has any.
    branches: Option<Box<[Vec<RouterId>; 2]>>,
    /// By side: whether the router discards the packets.
    discards: [bool; 2],
}

/// Returns whether each router passes `filter`.
fn select_filtered_routers(filter: &DiffFilter, model: &Model) -> Result<Vec<bool>> {
    let selector = filter.routers.as_deref().map(str::parse).transpose();
    let (is_selected, errors) =
        select_routers(&selector.map_err(AnalysisError::Input)?.unwrap_or_default(), &RouterTable::new(model));
    errors.into_iter().next().map_or(Ok(is_selected), |message| Err(AnalysisError::Input(message)))
}

impl DiffRows {
    /// Lists the changes of the routes to `destinations` that pass the filters of kinds and routers.
    pub fn new(
        base: &Simulation,
        proposed: &Simulation,
        destinations: &[DestinationId],
        filter: &DiffFilter,
    ) -> Result<Self> {
        let network = proposed.model().network();
        let is_router_selected = select_filtered_routers(filter, proposed.model())?;
        let is_kind_selected = ChangeKind::ALL.map(|kind| filter.kinds.is_empty() || filter.kinds.contains(&kind));
        let pair = SimulationPair::new(base, proposed);
        let list_rows = |group: &[DestinationId]| {
            let (mut rows, tables) = (Vec::new(), TablePair::new(base, proposed, group[0]));
            let mut add_row = |router: RouterId, kind: ChangeKind| {
                if is_router_selected[router.index()] && is_kind_selected[kind as usize] {
                    let next_hops = [tables.old, tables.new]
                        .map(|table| get_next_hop(network, router, table.get_selection(router)).unwrap_or(RouterId(0)));
                    let arcs = pair.list_branch_arcs([tables.old, tables.new], [Some(router); 2]);
                    let list_senders = |side: usize| arcs[side].iter().map(|&arc| network.get_sender(arc)).collect();
                    let branches =
                        arcs.iter().any(|arcs| !arcs.is_empty()).then(|| [OLD, NEW].map(list_senders).into());
                    let discards = [tables.old, tables.new].map(|table| table.is_discarding(router));
                    rows.push(Row { router, kind, next_hops, branches, discards });
                }
            };
            tables.for_each_change(|change| add_row(change.router, change.kind));
            for router in pair.list_rebranched_routers([tables.old, tables.new]) {
                add_row(router, ChangeKind::Changed);
            }
            rows.sort_unstable_by_key(|row| row.router);
            (!rows.is_empty())
                .then(|| (group.iter().copied().sorted_by_key(|&id| network.get_prefix(id)).collect_vec(), rows))
        };
        let groups = Groups::new(destinations, |&id| {
            ([proposed, base].map(|simulation| simulation.get_class(id)), get_slice_key(network, id))
        });
        let mut groups: Vec<_> = groups.par_iter().filter_map(list_rows).collect();
        // Slices are in this order too, so the order of rows does not depend on their number.
        let order = OriginSetOrder::new(network);
        groups.sort_by(|(left, _), (right, _)| {
            order.compare_destinations(left[0], right[0]).then(left[0].cmp(&right[0]))
        });
        Ok(Self { groups })
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.groups.extend(other.groups);
    }

    /// Renders the rows, without [`DIFF_CSV_HEADER`], one chunk at a time: the CSV of one slice can be gigabytes.
    pub fn into_csv_chunks(self, network: Network) -> impl Iterator<Item = Vec<u8>> + Send + use<> {
        let destinations = self.groups.into_iter().flat_map(move |(destinations, rows)| {
            let suffixes = Arc::new(encode_line_suffixes(&rows, &network).expect("writing to a Vec succeeds"));
            let prefixes = destinations.into_iter().map(|destination| network.get_prefix(destination)).collect_vec();
            prefixes.into_iter().zip(std::iter::repeat(suffixes))
        });
        destinations.batching(|destinations| {
            let mut chunk = Vec::new();
            while chunk.len() < CSV_CHUNK_BYTES
                && let Some((prefix, suffixes)) = destinations.next()
            {
                let prefix = prefix.to_string();
                chunk.reserve(suffixes.text.len() + suffixes.offsets.len() * prefix.len());
                for (&start, &end) in suffixes.offsets.iter().tuple_windows() {
                    chunk.extend_from_slice(prefix.as_bytes());
                    chunk.extend_from_slice(&suffixes.text[start..end]);
                }
            }
            (!chunk.is_empty()).then_some(chunk)
        })
    }
}

/// The CSV lines of a group without their first cell, the prefix.
struct LineSuffixes {
    text: Vec<u8>,
    /// The start of each line, then the end of the last.
    offsets: Vec<usize>,
}

fn encode_line_suffixes(rows: &[Row], network: &Network) -> io::Result<LineSuffixes> {
    let get_cell = |router| escape_formula(network.get_router_name(router));
    let mut writer = csv::Writer::from_writer(Vec::new());
    for &Row { router, kind, next_hops, ref branches, discards } in rows {
        let [old, new] =
            [(OLD, ChangeKind::Gained), (NEW, ChangeKind::Lost)].map(|(side, missing_kind)| match branches {
                _ if kind == missing_kind => "".into(),
                _ if discards[side] => "(discard)".into(),
                None => get_cell(next_hops[side]),
                Some(branches) => {
                    std::iter::once(&next_hops[side]).chain(&branches[side]).map(|&id| get_cell(id)).join(" ").into()
                }
            });
        writer.write_record(["", &get_cell(router), kind.as_str(), &old, &new])?;
    }
    let text = writer.into_inner().map_err(csv::IntoInnerError::into_error)?;
    // A router name has no line break.
    let ends = text.iter().positions(|&byte| byte == b'\n').map(|index| index + 1);
    Ok(LineSuffixes { offsets: std::iter::once(0).chain(ends).collect(), text })
}

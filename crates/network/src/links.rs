//! Links, and the loading of `links.csv`.

use crate::attributes::Attributes;
use crate::csv_file::{Chunk, CsvFile, Row};
use crate::hash::hash_next_hop;
use crate::ibgp_sessions::append_sessions;
use crate::routers::Routers;
use crate::schema::CAPACITY_COLUMN;
use crate::schema::LINKS_FILE;
use crate::text::normalize_file;
use crate::{ArcId, NetworkError, Problem, ProfileId, RouterId};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The attributes of each direction of each link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ArcAttributes {
    pub(crate) attributes: Attributes,
    pub(crate) profiles: Vec<ProfileId>,
}

/// The ends of the links, with the hashes of the digest.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Graph {
    pub(crate) receivers: Vec<RouterId>,
    /// All arcs, by receiver, then sender, then row.
    sorted_arcs: Vec<ArcId>,
    /// The arcs into `router` are `sorted_arcs[offsets[router]..offsets[router + 1]]`.
    offsets: Vec<u32>,
    pub(crate) arc_hashes: Vec<u64>,
    pub(crate) origin_hashes: Vec<u64>,
}

impl Graph {
    fn new(routers: &Routers, receivers: Vec<RouterId>) -> Self {
        let names = &routers.names;
        let hash_arc = |arc: ArcId| {
            hash_next_hop(names.get(receivers[arc.index()].0), names.get(receivers[arc.reverse().index()].0))
        };
        let (arc_hashes, (origin_hashes, (sorted_arcs, offsets))) = rayon::join(
            || (0..receivers.len()).into_par_iter().with_min_len(1024).map(ArcId::from_index).map(hash_arc).collect(),
            || (names.iter().map(|name| hash_next_hop(name, name)).collect(), sort_arcs(names.len(), &receivers)),
        );
        Self { receivers, sorted_arcs, offsets, arc_hashes, origin_hashes }
    }

    #[inline]
    pub(crate) fn get_incoming_arcs(&self, router: RouterId) -> &[ArcId] {
        &self.sorted_arcs[self.offsets[router.index()] as usize..self.offsets[router.index() + 1] as usize]
    }
}

/// Returns the fields `sorted_arcs` and `offsets` of [`Graph`].
fn sort_arcs(router_count: usize, receivers: &[RouterId]) -> (Vec<ArcId>, Vec<u32>) {
    let mut offsets = vec![0; router_count + 1];
    receivers.iter().for_each(|&receiver| offsets[receiver.index()] += 1);
    (1..=router_count).for_each(|router| offsets[router] += offsets[router - 1]);
    let mut arcs = vec![ArcId(0); receivers.len()];
    for (arc, &receiver) in (0..).map(ArcId).zip(receivers) {
        offsets[receiver.index()] -= 1;
        arcs[offsets[receiver.index()] as usize] = arc;
    }
    for (&start, &end) in offsets.iter().tuple_windows() {
        arcs[start as usize..end as usize].sort_unstable_by_key(|&arc: &ArcId| (receivers[arc.reverse().index()], arc));
    }
    (arcs, offsets)
}

/// Returns what `router` is to `neighbor`, given what `neighbor` is to `router`; `None` if that is no relation.
pub fn mirror_relation(relation: &str) -> Option<&'static str> {
    let pairs = [("internal", "internal"), ("customer", "provider"), ("provider", "customer"), ("peer", "peer")];
    pairs.into_iter().find_map(|(name, mirrored)| relation.eq_ignore_ascii_case(name).then_some(mirrored))
}

/// Returns the value of a link column in the reverse direction, given its value in the forward direction.
pub(crate) fn mirror_value<'a>(column: &str, value: &'a str) -> Result<&'a str, Problem> {
    if column != "relation" || value.is_empty() {
        return Ok(value);
    }
    mirror_relation(value).ok_or_else(|| Problem::InvalidRelation(value.to_owned()))
}

/// An attribute column of `links.csv`, with its `reverse_` column if there is one.
struct LinkColumn {
    name: String,
    index: usize,
    reverse_index: Option<usize>,
}

impl LinkColumn {
    fn get_reverse_cell<'a>(&self, row: &Row<'a>) -> Result<&'a str, Problem> {
        match self.reverse_index.map(|index| row.get_cell(index)) {
            None | Some("") => mirror_value(&self.name, row.get_cell(self.index)),
            Some(cell) => Ok(cell),
        }
    }
}

fn pair_link_columns(file: &CsvFile) -> Result<Vec<LinkColumn>, NetworkError> {
    let columns = file.list_attribute_columns();
    let find_index = |name: &str| columns.iter().find(|column| column.1 == name).map(|column| column.0);
    if find_index("reverse_relation").is_some() {
        return Err(Problem::ReverseRelation.locate(file.name, file.header_line));
    }
    let forward = columns.iter().filter(|(_, name)| name.strip_prefix("reverse_").and_then(find_index).is_none());
    let pair_column = |(index, name)| LinkColumn { index, reverse_index: find_index(&format!("reverse_{name}")), name };
    Ok(forward.cloned().map(pair_column).collect())
}

pub(crate) fn parse_links(
    text: &str,
    sessions: Option<&str>,
    routers: &Routers,
) -> Result<(Graph, ArcAttributes), NetworkError> {
    let file = CsvFile::open(LINKS_FILE, text, &["router", "neighbor"]).map_err(|error| {
        let is_netbox_export = text.lines().next().is_some_and(|line| line.contains("Termination A"));
        if is_netbox_export { Problem::NetboxExport.locate(LINKS_FILE, 1) } else { error }
    })?;
    let is_router = |name: &str| routers.find_router(name).is_some();
    let file = file.with_known_keys(&is_router);
    let columns = pair_link_columns(&file)?;
    let chunks = file.parse_chunks(|chunk| parse_link_chunk(&file, chunk, &columns, routers))?;
    let merge_attributes = || {
        let (mut attributes, ids) =
            Attributes::merge_chunks(&chunks.iter().map(|(_, arcs)| &arcs.attributes).collect_vec());
        attributes.collect_warnings(&file);
        let profiles = (chunks.iter().zip(&ids))
            .flat_map(|((_, arcs), ids)| arcs.profiles.iter().map(|&profile| ids[profile as usize]));
        ArcAttributes { attributes, profiles: profiles.collect() }
    };
    let receivers = chunks.iter().flat_map(|(receivers, _)| receivers).copied();
    let Some(sessions) = sessions else {
        return Ok(rayon::join(|| Graph::new(routers, receivers.collect()), merge_attributes));
    };
    let (mut receivers, mut arcs) = (receivers.collect(), merge_attributes());
    append_sessions(&normalize_file(sessions), routers, &mut receivers, &mut arcs)?;
    Ok((Graph::new(routers, receivers), arcs))
}

/// Returns the receiver and the attributes of each arc in `chunk`.
fn parse_link_chunk(
    file: &CsvFile,
    chunk: Chunk,
    columns: &[LinkColumn],
    routers: &Routers,
) -> Result<(Vec<RouterId>, ArcAttributes), NetworkError> {
    let mut attributes = Attributes::new(file, columns.iter().map(|column| column.name.clone()).collect());
    let (mut receivers, mut profiles) = (Vec::new(), Vec::new());
    let capacity = columns.iter().find(|column| column.name == CAPACITY_COLUMN);
    file.for_each_row_in(chunk, |row| {
        let ends = [routers.require_router(row.get_required(0))?, routers.require_router(row.get_required(1))?];
        if ends[0] == ends[1] {
            return Err(Problem::SelfLink(row.get_required(0).to_owned()));
        }
        for index in capacity.iter().flat_map(|column| [Some(column.index), column.reverse_index]).flatten() {
            file.check_decimal(&file.columns[index], row.get_cell(index))?;
        }
        receivers.extend(ends);
        let line = Some(row.line);
        profiles.push(attributes.intern_profile(columns.iter().map(|column| row.get_cell(column.index)), line));
        let reverse_cells = columns.iter().map(|column| column.get_reverse_cell(row));
        profiles.push(reverse_cells.process_results(|cells| attributes.intern_profile(cells, line))?);
        Ok(())
    })?;
    Ok((receivers, ArcAttributes { attributes, profiles }))
}

//! Parallel loading of `destinations.csv`.
//!
//! Each chunk of the file is reduced to runs of consecutive rows with one prefix, and interns their origin sets
//! locally. Only the distinct sets are then merged serially.

use crate::attributes::Attributes;
use crate::csv_file::{Chunk, CsvFile};
use crate::destinations::{OriginTable, Origination, PrefixTable};
use crate::interner::Interner;
use crate::routers::Routers;
use crate::schema::DESTINATIONS_FILE;
use crate::{DestinationId, NetworkError, OriginSetId, Problem, RouterId, parse_prefix};
use ipnet::IpNet;
use itertools::Itertools;
use rayon::prelude::*;

/// Consecutive rows that have the same prefix.
#[derive(Clone, Copy)]
struct Run {
    /// The address family and leading address bits, which decide most comparisons.
    sort_key: u64,
    prefix: IpNet,
    set: OriginSetId,
}

/// Runs, and the tables that their ids refer to.
struct Runs {
    attributes: Attributes,
    sets: Interner<Origination>,
    runs: Vec<Run>,
}

impl Runs {
    fn new(file: &CsvFile) -> Self {
        let columns = file.list_attribute_columns().into_iter().map(|(_, name)| name).collect();
        Self { attributes: Attributes::new(file, columns), sets: Interner::default(), runs: Vec::new() }
    }

    /// Moves `originations` into a new run, unless it is empty.
    fn push_run(&mut self, prefix: IpNet, originations: &mut Vec<Origination>) {
        if originations.is_empty() {
            return;
        }
        let sort_key = match prefix {
            IpNet::V4(prefix) => prefix.addr().to_bits().into(),
            IpNet::V6(prefix) => 1 << 63 | (prefix.addr().to_bits() >> 65) as u64,
        };
        originations.sort_unstable();
        self.runs.push(Run { sort_key, prefix, set: self.sets.intern(originations) });
        originations.clear();
    }

    fn merge_chunks(chunks: Vec<Self>) -> Self {
        let (attributes, sets): (Vec<_>, Vec<_>) = chunks.iter().map(|chunk| (&chunk.attributes, &chunk.sets)).unzip();
        let (attributes, profiles) = Attributes::merge_chunks(&attributes);
        let (sets, set_ids) = Interner::merge_parts(&sets, |index, row| Origination {
            profile: profiles[index][row.profile as usize],
            ..row
        });
        let mut runs = Vec::with_capacity(chunks.iter().map(|chunk| chunk.runs.len()).sum());
        for (chunk, set_ids) in chunks.iter().zip(set_ids) {
            runs.extend(chunk.runs.iter().map(|&run| Run { set: set_ids[run.set as usize], ..run }));
        }
        Self { attributes, sets, runs }
    }

    /// Sorts by prefix, and joins the runs of each prefix.
    fn group_by_prefix(self) -> (Vec<IpNet>, OriginTable) {
        let Self { attributes, mut sets, mut runs } = self;
        runs.par_sort_unstable_by(|left, right| (left.sort_key, &left.prefix).cmp(&(right.sort_key, &right.prefix)));
        let join_runs = |group: &[Run]| match group {
            [run] => (run.prefix, run.set),
            _ => {
                let originations = group.iter().flat_map(|run| sets.get(run.set)).copied().sorted_unstable();
                (group[0].prefix, sets.intern(originations.as_slice()))
            }
        };
        let mut columns = (Vec::with_capacity(runs.len()), Vec::with_capacity(runs.len()));
        columns.extend(runs.chunk_by(|left, right| left.prefix == right.prefix).map(join_runs));
        (
            columns.0,
            OriginTable {
                attributes,
                sets,
                set_ids: columns.1,
                first_announcements: Vec::new(),
                edits: Default::default(),
            },
        )
    }
}

pub(crate) fn parse_destinations(text: &str, routers: &Routers) -> Result<(PrefixTable, OriginTable), NetworkError> {
    let is_router = |name: &str| routers.find_router(name).is_some();
    let file =
        CsvFile::open(DESTINATIONS_FILE, text, &["prefix", "router"])?.with_known_keys(&is_router).with_address_key(0);
    let chunks = file.parse_chunks(|chunk| parse_chunk(&file, chunk, routers))?;
    let (prefixes, mut origins) = Runs::merge_chunks(chunks).group_by_prefix();
    origins.attributes.collect_warnings(&file);
    if origins.sets.iter().any(|set| find_repeated_router(set).is_some()) {
        for (destination, &prefix) in (0..).map(DestinationId).zip(&prefixes) {
            if let Some(router) = find_repeated_router(origins.get_originations(destination)) {
                check_single_row(&file, prefix, routers.names.get_text(router.0))?;
            }
        }
    }
    Ok((prefixes.into(), origins))
}

fn parse_chunk(file: &CsvFile, chunk: Chunk, routers: &Routers) -> Result<Runs, NetworkError> {
    let columns = file.list_attribute_columns();
    let mut runs = Runs::new(file);
    let (mut prefix, mut prefix_text, mut originations) = (IpNet::default(), String::new(), Vec::new());
    // One lookup of the untrimmed attribute cells replaces a lookup for each cell.
    let (mut key, mut keys, mut profiles) = (Vec::new(), Interner::default(), Vec::new());
    file.for_each_row_in(chunk, |row| {
        let text = row.get_required(0);
        if originations.is_empty() || text != prefix_text {
            runs.push_run(prefix, &mut originations);
            prefix = parse_prefix(text)?;
            text.clone_into(&mut prefix_text);
        }
        let router = routers.require_router(row.get_required(1))?;
        row.write_key(columns.iter().map(|column| column.0), &mut key);
        let key_index = keys.intern(&key) as usize;
        if key_index == profiles.len() {
            let cells = columns.iter().map(|&(index, _)| row.get_cell(index));
            profiles.push(runs.attributes.intern_profile(cells, Some(row.line)));
        }
        originations.push(Origination { router, profile: profiles[key_index] });
        Ok(())
    })?;
    runs.push_run(prefix, &mut originations);
    Ok(runs)
}

fn find_repeated_router(set: &[Origination]) -> Option<RouterId> {
    set.iter().tuple_windows().find_map(|(left, right)| (left.router == right.router).then_some(left.router))
}

/// Rereads the file to name the lines of a duplicate origination, because runs keep no line numbers.
fn check_single_row(file: &CsvFile, prefix: IpNet, router: &str) -> Result<(), NetworkError> {
    let mut previous_line = None;
    file.for_each_row(|row| {
        if row.get_required(1) == router
            && parse_prefix(row.get_required(0))? == prefix
            && let Some(first_line) = previous_line.replace(row.line)
        {
            return Err(Problem::DuplicateOrigination { prefix, router: router.to_owned(), first_line });
        }
        Ok(())
    })
}

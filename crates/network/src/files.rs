//! Conversion between a [`Network`] and its CSV files.

use crate::csv_file::quote_stored_cells;
use crate::destinations::{OriginTable, PrefixTable};
use crate::links::parse_links;
use crate::load_destinations::parse_destinations;
use crate::near_misses::is_near_miss;
use crate::network::Faults;
use crate::overlay::Overlay;
use crate::routers::Routers;
use crate::schema::{DESTINATIONS_FILE, LINKS_FILE, ROUTERS_FILE, SESSIONS_FILE};
use crate::text::{normalize_file, read_text};
use crate::{DEMANDS_FILE, Network, NetworkError, Problem};
use metaroute_policy::SourceText;
use serde::{Deserialize, Serialize};
use std::{
    convert::Infallible,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The texts of the files of a network directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkFiles<T = String> {
    pub routers: T,
    pub links: T,
    pub destinations: T,
    pub demands: Option<T>,
    pub sessions: Option<T>,
}

impl<T> NetworkFiles<T> {
    pub fn try_map_texts<U, E>(self, mut convert: impl FnMut(T) -> Result<U, E>) -> Result<NetworkFiles<U>, E> {
        let [routers, links, destinations] = [self.routers, self.links, self.destinations].map(&mut convert);
        let [demands, sessions] = [self.demands, self.sessions].map(|text| text.map(&mut convert).transpose());
        Ok(NetworkFiles {
            routers: routers?,
            links: links?,
            destinations: destinations?,
            demands: demands?,
            sessions: sessions?,
        })
    }

    pub fn map_texts<U>(self, mut convert: impl FnMut(T) -> U) -> NetworkFiles<U> {
        let Ok(files) = self.try_map_texts(|text| Ok::<_, Infallible>(convert(text)));
        files
    }

    pub fn list_texts(&self) -> impl Iterator<Item = &T> {
        [&self.routers, &self.links, &self.destinations].into_iter().chain(&self.demands).chain(&self.sessions)
    }
}

impl NetworkFiles {
    /// Returns the form for a request, which is cloned in constant time.
    pub fn into_shared(self) -> NetworkFiles<SourceText> {
        self.map_texts(SourceText::from)
    }

    /// Reads the files from `directory`, without parsing them.
    pub fn read(directory: &Path) -> Result<Self, NetworkError> {
        let read_file = |name| read_text(&directory.join(name));
        Ok(Self {
            routers: read_file(ROUTERS_FILE)?,
            links: read_file(LINKS_FILE)?,
            destinations: read_file(DESTINATIONS_FILE)?,
            demands: read_optional_file(directory, DEMANDS_FILE)?,
            sessions: read_optional_file(directory, SESSIONS_FILE)?,
        })
    }

    /// Returns the total size of the three files in `directory`, if they are regular files.
    pub fn count_bytes(directory: &Path) -> Option<u64> {
        let read_size = |name| Some(directory.join(name).metadata().ok().filter(fs::Metadata::is_file)?.len());
        [ROUTERS_FILE, LINKS_FILE, DESTINATIONS_FILE].into_iter().map(read_size).sum()
    }

    /// Returns the name and text of each file.
    pub fn list_files(&self) -> Vec<(&'static str, &str)> {
        let required =
            [(ROUTERS_FILE, &*self.routers), (LINKS_FILE, &self.links), (DESTINATIONS_FILE, &self.destinations)];
        let optional = [(DEMANDS_FILE, &self.demands), (SESSIONS_FILE, &self.sessions)];
        required
            .into_iter()
            .chain(optional.into_iter().filter_map(|(name, text)| Some((name, text.as_deref()?))))
            .collect()
    }

    /// Releases up to 0.5.0 wrote a note that resembles rows without quoting the other cells of its row. If the files are
    /// invalid, and valid with those quotes around the notes that `stored` has, returns them with those.
    pub fn quote_stored_notes(&self, stored: &Self) -> Option<Self> {
        let mut stored_texts = stored.list_texts();
        let quoted = self.clone().map_texts(|text| match stored_texts.next() {
            Some(stored) if stored.contains('"') => quote_stored_cells(&text, stored),
            _ => text,
        });
        (quoted != *self && self.parse().is_err() && quoted.parse().is_ok()).then_some(quoted)
    }

    /// Parses and validates the texts.
    pub fn parse(&self) -> Result<Network, NetworkError> {
        let load_destinations = |routers: &Routers| parse_destination_file(&self.destinations, routers);
        Network::from_routers(
            parse_routers(&self.routers)?,
            (&self.links, self.sessions.as_deref()),
            load_destinations,
        )?
        .with_demands(self.demands.as_deref())
    }
}

/// Creates `directory` and writes each (name, text) pair into it, replacing existing files.
pub fn write_files<T: AsRef<str>>(
    directory: &Path,
    files: impl IntoIterator<Item = (T, T)>,
) -> Result<(), NetworkError> {
    fs::create_dir_all(directory).map_err(|error| NetworkError::Write { path: directory.to_owned(), error })?;
    files.into_iter().try_for_each(|(name, text)| {
        let path = directory.join(name.as_ref());
        fs::write(&path, text.as_ref()).map_err(|error| NetworkError::Write { path, error })
    })
}

impl Network {
    /// Reads the files of `directory`, on the current rayon pool.
    pub fn load(directory: impl AsRef<Path>) -> Result<Self, NetworkError> {
        let directory = directory.as_ref();
        let read_file = |name| read_text(&directory.join(name));
        let (destinations, (routers, links)) = rayon::join(
            || read_file(DESTINATIONS_FILE),
            || (read_file(ROUTERS_FILE).and_then(|text| parse_routers(&text)), read_file(LINKS_FILE)),
        );
        let (routers, links, destinations) = (routers?, links?, destinations?);
        let sessions = read_optional_file(directory, SESSIONS_FILE)?;
        Self::from_routers(routers, (&links, sessions.as_deref()), |routers| {
            parse_destination_file(&destinations, routers)
        })?
        .with_demands(read_optional_file(directory, DEMANDS_FILE)?.as_deref())
    }

    /// Yields the warnings about rows with two valid readings, and about misspelled names. A stored network has none.
    pub fn list_file_warnings(&self) -> impl Iterator<Item = String> {
        let tables = [&self.routers.attributes, &self.arcs.attributes, &self.origins.attributes];
        let demand_warning = self.demands().and_then(|demands| demands.warning.as_ref());
        tables.into_iter().flat_map(|table| &table.warnings).chain(demand_warning).cloned()
    }

    /// Parses the texts of the three files.
    pub fn from_csv(routers: &str, links: &str, destinations: &str) -> Result<Self, NetworkError> {
        Self::from_routers(parse_routers(routers)?, (links, None), |routers| {
            parse_destination_file(destinations, routers)
        })
    }

    pub(crate) fn from_routers(
        routers: Routers,
        (links, sessions): (&str, Option<&str>),
        load_destinations: impl FnOnce(&Routers) -> Result<DestinationTables, NetworkError> + Send,
    ) -> Result<Self, NetworkError> {
        let (links, destinations) =
            rayon::join(|| parse_links(&normalize_file(links), sessions, &routers), || load_destinations(&routers));
        let (graph, arcs) = links?;
        let (prefixes, origins) = destinations?;
        routers.check_total_row(|router| !graph.get_incoming_arcs(router).is_empty())?;
        let link_count = graph.receivers.len() / 2;
        let faults = Faults {
            is_router_crashed: vec![false; routers.names.len()],
            is_link_down: vec![false; link_count],
            is_link_cut: vec![false; link_count],
            isolates: Vec::new(),
            session_withdrawals: Default::default(),
        };
        Ok(Self {
            routers: Arc::new(routers),
            graph: Arc::new(graph),
            arcs: Overlay::new(arcs),
            prefixes,
            origins,
            faults: Overlay::new(faults),
            demands: None,
        })
    }
}

/// A symbolic link whose target is missing is an error, not a network without that file.
fn read_optional_file(directory: &Path, expected: &'static str) -> Result<Option<String>, NetworkError> {
    let path = directory.join(expected);
    if path.symlink_metadata().is_ok() {
        return read_text(&path).map(Some);
    }
    let mut paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_misspelled = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.to_lowercase().ends_with(".csv") && is_near_miss(&name, expected)
    };
    paths
        .find(is_misspelled)
        .map_or(Ok(None), |path| Err(Problem::SimilarFileName { file: expected }.locate(&path.to_string_lossy(), None)))
}

type DestinationTables = (Overlay<PrefixTable>, Overlay<OriginTable>);

pub(crate) fn parse_destination_file(text: &str, routers: &Routers) -> Result<DestinationTables, NetworkError> {
    let (prefixes, origins) = parse_destinations(&normalize_file(text), routers)?;
    Ok((Overlay::new(prefixes), Overlay::new(origins)))
}

pub(crate) fn parse_routers(text: &str) -> Result<Routers, NetworkError> {
    Routers::parse(&normalize_file(text))
}

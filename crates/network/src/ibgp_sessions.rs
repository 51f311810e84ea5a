//! The optional `sessions.csv`. Each iBGP session is a link after those of `links.csv`, whose only cell is its role.

use crate::csv_file::CsvFile;
use crate::links::ArcAttributes;
use crate::routers::Routers;
use crate::schema::SESSIONS_FILE;
use crate::{ArcId, LinkId, Network, NetworkError, Problem, RouterId};

/// No header has this name, because its spaces become `_`.
pub(crate) const ROLE_COLUMN: &str = "ibgp role";
pub(crate) const SESSION_COLUMNS: [&str; 3] = ["router", "neighbor", "role"];

/// What the neighbor of a session is to its router.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SessionRole {
    Peer,
    Client,
    Reflector,
}

impl SessionRole {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Peer => "peer",
            Self::Client => "client",
            Self::Reflector => "reflector",
        }
    }

    fn from_name(name: &str) -> Option<Self> {
        [Self::Peer, Self::Client, Self::Reflector].into_iter().find(|role| role.as_str().eq_ignore_ascii_case(name))
    }

    fn mirror(self) -> Self {
        match self {
            Self::Peer => Self::Peer,
            Self::Client => Self::Reflector,
            Self::Reflector => Self::Client,
        }
    }
}

/// Appends the two arcs of each session in `text` to `receivers` and `arcs`.
pub(crate) fn append_sessions(
    text: &str,
    routers: &Routers,
    receivers: &mut Vec<RouterId>,
    arcs: &mut ArcAttributes,
) -> Result<(), NetworkError> {
    let is_router = |name: &str| routers.find_router(name).is_some();
    let file = CsvFile::open(SESSIONS_FILE, text, &SESSION_COLUMNS)?.with_known_keys(&is_router);
    let chunks = file.parse_chunks(|chunk| {
        let mut rows = Vec::new();
        let result = file.for_each_row_in(chunk, |row| {
            let ends = [routers.require_router(row.get_required(0))?, routers.require_router(row.get_required(1))?];
            if ends[0] == ends[1] {
                return Err(Problem::SelfLink(row.get_required(0).to_owned()));
            }
            let role = row.get_required(2);
            rows.push((
                ends,
                SessionRole::from_name(role).ok_or_else(|| Problem::InvalidRole(role.to_owned()))?,
                row.line,
            ));
            Ok(())
        });
        result.map(|()| rows)
    })?;
    let empty_cells = vec![""; arcs.attributes.columns().len()];
    arcs.attributes.append_column(ROLE_COLUMN);
    let mut first_lines = foldhash::HashMap::default();
    for (ends @ [router, neighbor], role, line) in chunks.concat() {
        if let Some(first_line) = first_lines.insert((router.min(neighbor), router.max(neighbor)), line) {
            return Err(Problem::DuplicateSession { first_line }.locate(SESSIONS_FILE, line));
        }
        receivers.extend(ends);
        arcs.profiles.extend(
            [role, role.mirror()]
                .map(|role| arcs.attributes.intern_profile(empty_cells.iter().copied().chain([role.as_str()]), None)),
        );
    }
    Ok(())
}

impl Network {
    /// Whether the network has a `sessions.csv`, which may have no rows.
    #[inline]
    pub fn has_sessions_file(&self) -> bool {
        self.arcs.attributes.columns().last().is_some_and(|column| column == ROLE_COLUMN)
    }

    /// Returns what the sender of `arc` is to its receiver, if `arc` is an iBGP session and no physical link.
    #[inline]
    pub fn find_session_role(&self, arc: ArcId) -> Option<SessionRole> {
        let column = self.has_sessions_file().then(|| self.arcs.attributes.columns().len() - 1)?;
        SessionRole::from_name(self.arcs.attributes.get_text(self.arcs.profiles[arc.index()], column))
    }

    #[inline]
    pub fn is_session(&self, arc: ArcId) -> bool {
        self.find_session_role(arc).is_some()
    }

    /// Returns the number of rows of `links.csv`. The later links are sessions.
    pub fn count_physical_links(&self) -> usize {
        let (attributes, (links, _)) = (&self.arcs.attributes, self.arcs.profiles.as_chunks::<2>());
        match self.has_sessions_file() {
            true => links.partition_point(|&[profile, _]| {
                attributes.get_text(profile, attributes.columns().len() - 1).is_empty()
            }),
            false => links.len(),
        }
    }

    /// Lists the links of `links.csv`, up or not.
    pub fn list_physical_links(&self) -> impl DoubleEndedIterator<Item = LinkId> + ExactSizeIterator + Clone + use<> {
        LinkId::list_first(self.count_physical_links())
    }

    /// As [`Self::find_arcs`], without a session.
    pub fn find_physical_arcs(&self, receiver: RouterId, sender: RouterId) -> &[ArcId] {
        match self.find_arcs(receiver, sender) {
            [physical @ .., last] if self.is_session(*last) => physical,
            arcs => arcs,
        }
    }

    /// Yields the arc of each session in the direction of its row.
    pub fn list_sessions(&self) -> impl Iterator<Item = (ArcId, SessionRole)> + Clone {
        let arcs = self.list_forward_arcs().skip(self.count_physical_links());
        arcs.filter_map(|arc| Some((arc, self.find_session_role(arc)?)))
    }

    pub fn has_reflectors(&self) -> bool {
        self.list_sessions().any(|(_, role)| role != SessionRole::Peer)
    }
}

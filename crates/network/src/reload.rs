//! Parses an inventory, reusing the result for each file that the previous one has too.

use crate::destinations::{OriginTable, Origination};
use crate::files::{parse_destination_file, parse_routers};
use crate::interner::Interner;
use crate::overlay::Overlay;
use crate::routers::Routers;
use crate::{Network, NetworkError, NetworkFiles, RouterId};
use metaroute_policy::SourceText;
use std::sync::{Mutex, PoisonError};

type ParsedFiles = (NetworkFiles<u128>, Network);

impl NetworkFiles<SourceText> {
    /// Parses and validates the texts. An unchanged `destinations.csv`, by far the largest file, is not read again.
    pub fn parse(&self) -> Result<Network, NetworkError> {
        /// The fingerprints of the last files that parsed, and their network.
        static PREVIOUS: Mutex<Option<ParsedFiles>> = Mutex::new(None);
        let lock_previous = || PREVIOUS.lock().unwrap_or_else(PoisonError::into_inner);
        let previous = lock_previous().clone();
        let parsed = self.parse_changes(previous.as_ref())?;
        Ok(lock_previous().insert(parsed).1.clone())
    }

    fn parse_changes(&self, previous: Option<&ParsedFiles>) -> Result<ParsedFiles, NetworkError> {
        let fingerprints = self.clone().map_texts(|text| text.fingerprint());
        let previous = previous.filter(|(old, _)| old.destinations == fingerprints.destinations);
        let load_destinations = |routers: &Routers| {
            let reused = previous.and_then(|(_, old)| Some((old.prefixes.clone(), renumber_origins(old, routers)?)));
            reused.map_or_else(|| parse_destination_file(&self.destinations.to_text(), routers), Ok)
        };
        let (links, sessions) = (self.links.to_text(), self.sessions.as_ref().map(SourceText::to_text));
        let network = Network::from_routers(
            parse_routers(&self.routers.to_text())?,
            (&links, sessions.as_deref()),
            load_destinations,
        )?;
        Ok((fingerprints, network.with_demands(self.demands.as_ref().map(SourceText::to_text).as_deref())?))
    }
}

/// Returns the originations of `old` with the ids of `routers`, or `None` if an origin is not among those.
fn renumber_origins(old: &Network, routers: &Routers) -> Option<Overlay<OriginTable>> {
    if old.routers.names.iter().eq(routers.names.iter()) {
        return Some(old.origins.clone());
    }
    let new_ids = old.routers.names.translate_ids(&routers.names);
    let renumber_row = |row: &Origination| Some(Origination { router: RouterId(new_ids[row.router.index()]?), ..*row });
    // Ids follow the order of names, so each set stays sorted and distinct.
    let mut sets = Interner::default();
    for set in old.origins.sets.iter() {
        sets.intern(&set.iter().map(renumber_row).collect::<Option<Vec<_>>>()?);
    }
    Some(Overlay::new(OriginTable { sets, ..OriginTable::clone(&old.origins) }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_result_does_not_depend_on_the_previous_files() {
        let routers = ["b\nd", "a\nb\nc\nd", "b\nc"].map(|names| format!("name\n{names}"));
        let destinations = ["::/0,d\n::/0,b\n::/1,d", "::/0,b"].map(|rows| format!("prefix,router\n{rows}"));
        let versions = itertools::iproduct!(routers, destinations).map(|(routers, destinations)| NetworkFiles {
            routers,
            links: "router,neighbor".to_owned(),
            destinations,
            demands: None,
            sessions: None,
        });
        for (old, new) in itertools::iproduct!(versions.clone(), versions) {
            let previous = old.into_shared().parse_changes(None).ok();
            let reparsed = new.clone().into_shared().parse_changes(previous.as_ref()).map(|(_, network)| network);
            let [actual, expected] = [reparsed, new.parse()]
                .map(|result| result.map(|network| network.to_files()).map_err(|error| error.to_string()));
            assert_eq!(actual, expected);
        }
    }
}

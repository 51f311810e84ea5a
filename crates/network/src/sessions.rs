//! The limit on the prefixes that a session with an external router accepts.

use itertools::Itertools;
use metaroute_policy::{ANNOUNCED, AttributeSource, ComponentValue, Program, STAGE, poll_cancellation};

use crate::schema::LINKS_FILE;
use crate::{
    ArcContext, ArcId, Bindings, DestinationId, Network, NetworkError, OriginContext, Problem, RouterId, parse_integer,
};

pub(crate) const LIMIT_COLUMN: &str = "max_prefixes";

/// A session on which `receive` accepts more routes than its `max_prefixes`. It carries none, in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClosedSession {
    /// Its sender is the external router.
    pub arc: ArcId,
    limit: u64,
    accepted_count: u64,
}

impl Network {
    /// Returns `bindings` with the closed sessions of a policy, or `None` if they have those already. `load_program` returns
    /// `declarations` with the rules, and is called only if a router has more rows than the limit of one of its links.
    pub fn close_sessions<'a>(
        &self,
        bindings: &Bindings,
        declarations: &Program,
        load_program: impl Fn() -> &'a Program,
    ) -> Result<Option<Bindings>, NetworkError> {
        let mut sources = declarations.attributes.iter().map(|attribute| &attribute.source);
        let Some(id) = sources.position(|source| *source == AttributeSource::ClosedSession) else { return Ok(None) };
        let mut sessions = self.list_limits_below_row_counts()?;
        if !sessions.is_empty() {
            self.count_accepted_routes(
                load_program(),
                &bindings.with_closed_sessions(id, Vec::new()).without_overlay(),
                &mut sessions,
            );
            sessions.retain(|session| session.accepted_count > session.limit);
        }
        Ok((sessions != bindings.closed_sessions).then(|| bindings.with_closed_sessions(id, sessions)))
    }

    fn list_limits_below_row_counts(&self) -> Result<Vec<ClosedSession>, NetworkError> {
        let parse_limit = |arc| {
            let text = self.get_link_attribute(arc, LIMIT_COLUMN)?;
            let session = parse_integer(text).map(|limit| ClosedSession { arc, limit, accepted_count: 0 });
            Some(session.ok_or_else(|| {
                let (attribute, domain) = (format!("link.{LIMIT_COLUMN}"), "of an integer".to_owned());
                Problem::OutsideDeclaration { attribute, value: text.to_owned(), domain }.locate(LINKS_FILE, None)
            }))
        };
        let mut sessions: Vec<_> = self.list_arcs().filter_map(parse_limit).try_collect()?;
        let mut row_counts = vec![0; self.router_count()];
        let destinations = self.list_destinations().take_while(|_| !sessions.is_empty());
        for origination in destinations.flat_map(|destination| self.get_originations(destination)) {
            row_counts[origination.router.index()] += 1;
        }
        sessions.retain(|session| row_counts[self.get_sender(session.arc).index()] > session.limit);
        Ok(sessions)
    }

    fn count_accepted_routes(&self, program: &Program, bindings: &Bindings, sessions: &mut [ClosedSession]) {
        let mut by_sender = foldhash::HashMap::<RouterId, Vec<_>>::default();
        sessions
            .iter_mut()
            .for_each(|session| by_sender.entry(self.get_sender(session.arc)).or_default().push(session));
        for (destination, &prefix) in (0..).map(DestinationId).zip(self.prefixes()) {
            poll_cancellation();
            for &origination in self.get_originations(destination) {
                let Some(sessions) = by_sender.get_mut(&origination.router) else { continue };
                let route = program.originate(&OriginContext { program, bindings, origination, prefix }).ok();
                let Some(route) = route.filter(|route| route.0[STAGE] == ComponentValue::Scalar(ANNOUNCED)) else {
                    continue;
                };
                for session in sessions {
                    let context = ArcContext { program, network: self, bindings, arc: session.arc, prefix };
                    session.accepted_count += u64::from(program.extend(&route, &context).is_ok());
                }
            }
        }
    }

    /// Yields a warning for each session that its `max_prefixes` closes, and one for the rows that no session carries.
    pub fn list_session_warnings(&self, bindings: &Bindings) -> impl Iterator<Item = String> {
        let closed = bindings.closed_sessions.iter().map(|&ClosedSession { arc, limit, accepted_count }| {
            let [router, neighbor] = [self.get_receiver(arc), self.get_sender(arc)].map(|id| self.get_router_name(id));
            format!(
                "{router} closes its session with {neighbor}: it accepts {accepted_count} prefixes, and {LIMIT_COLUMN} is {limit}"
            )
        });
        closed.chain(self.find_unheard_origination(bindings).map(|(router, prefix)| {
            format!("no internal router hears {prefix} from {router}: it has no link to one, and external routers pass nothing on")
        }))
    }

    /// Returns an external router of an overlay that has no internal neighbor, and a prefix that it announces.
    fn find_unheard_origination(&self, bindings: &Bindings) -> Option<(&str, ipnet::IpNet)> {
        let bound = bindings.overlay()?;
        let is_unheard = |&router: &RouterId| {
            bound.is_external(router)
                && self.get_incoming_arcs(router).iter().all(|&arc| bound.is_external(self.get_sender(arc)))
        };
        let routers =
            Some(Vec::from_iter(self.list_routers().filter(is_unheard))).filter(|routers| !routers.is_empty())?;
        self.list_destinations().find_map(|id| {
            let origination =
                self.get_originations(id).iter().find(|own| routers.binary_search(&own.router).is_ok())?;
            Some((self.get_router_name(origination.router), self.get_prefix(id)))
        })
    }
}

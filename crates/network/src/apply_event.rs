//! The effect of events on a network.

use crate::attributes::Attributes;
use crate::links::mirror_value;
use crate::{
    ArcId, DestinationId, Event, LinkId, Network, Origination, Problem, RouterId, normalize_unicode, parse_integer,
};
use ipnet::IpNet;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

impl Network {
    /// Applies `event`. After an error the network is unchanged. [`Self::bind`] checks values against declarations.
    pub fn apply(&mut self, event: &Event) -> Result<(), Problem> {
        match event {
            Event::LinkDown { router, neighbor } => self.set_links_down(router, neighbor, true),
            Event::LinkUp { router, neighbor } => self.set_links_down(router, neighbor, false),
            Event::LinkSet { router, neighbor, attributes } => self.set_link_attributes(router, neighbor, attributes),
            Event::RouterCrash { router } => self.set_router_crashed(router, true),
            Event::RouterRestart { router } => self.set_router_crashed(router, false),
            Event::Withdraw { prefix, router } => {
                self.edit_originations(event, *prefix, |network| network.withdraw_prefix(*prefix, router.as_deref()))
            }
            Event::Announce { prefix, router, attributes } => {
                self.edit_originations(event, *prefix, |network| network.announce_prefix(*prefix, router, attributes))
            }
            Event::Isolate { attribute, values } => self.isolate_routers(event, attribute, values),
            Event::WithdrawOnSession { prefix, router, neighbor } => {
                self.set_session_withdrawal((*prefix, router, neighbor), true)
            }
            Event::AnnounceOnSession { prefix, router, neighbor } => {
                self.set_session_withdrawal((*prefix, router, neighbor), false)
            }
            Event::Heal => {
                let faults = self.faults.make_mut();
                faults.is_link_cut.fill(false);
                faults.isolates.clear();
                Ok(())
            }
        }
    }

    /// Undoes all events. The prefixes that events added stop being destinations, so `destination_count` may shrink.
    pub fn reset_events(&mut self) {
        self.arcs.discard_edits();
        self.prefixes.discard_edits();
        self.origins.discard_edits();
        self.faults.discard_edits();
    }

    /// Returns this network with `links` down and `routers` crashed. Unlike an event, it leaves parallel links up.
    pub fn with_failures(&self, links: &[LinkId], routers: &[RouterId]) -> Self {
        let mut network = self.clone();
        let faults = network.faults.make_mut();
        links.iter().for_each(|link| faults.is_link_down[link.index()] = true);
        routers.iter().for_each(|router| faults.is_router_crashed[router.index()] = true);
        network
    }

    fn require_arcs(&self, router: &str, neighbor: &str) -> Result<Vec<ArcId>, Problem> {
        match self.find_physical_arcs(self.routers.require_router(router)?, self.routers.require_router(neighbor)?) {
            [] => Err(Problem::UnknownLink(router.to_owned(), neighbor.to_owned())),
            arcs => Ok(arcs.to_vec()),
        }
    }

    fn set_links_down(&mut self, router: &str, neighbor: &str, is_down: bool) -> Result<(), Problem> {
        for arc in self.require_arcs(router, neighbor)? {
            self.faults.make_mut().is_link_down[arc.link().index()] = is_down;
        }
        Ok(())
    }

    fn set_router_crashed(&mut self, router: &str, is_crashed: bool) -> Result<(), Problem> {
        let router = self.routers.require_router(router)?;
        self.faults.make_mut().is_router_crashed[router.index()] = is_crashed;
        Ok(())
    }

    fn set_link_attributes(&mut self, router: &str, neighbor: &str, pairs: &[(String, String)]) -> Result<(), Problem> {
        let arcs = self.require_arcs(router, neighbor)?;
        let forward = order_by_column(&self.arcs.attributes, pairs)?;
        let reverse = (self.arcs.attributes.columns().iter().zip(&forward))
            .map(|(column, value)| value.map(|value| mirror_value(column, value)).transpose())
            .collect::<Result<Vec<_>, _>>()?;
        pairs.iter().try_for_each(|(column, value)| self.validate_link_value(column, value))?;
        let table = self.arcs.make_mut();
        for (arc, values) in arcs.into_iter().flat_map(|arc| [(arc, &forward), (arc.reverse(), &reverse)]) {
            let profile = &mut table.profiles[arc.index()];
            let old_texts: Vec<_> = table.attributes.list_texts(*profile).map(str::to_owned).collect();
            let texts = values.iter().zip(&old_texts).map(|(value, old_text)| value.unwrap_or(old_text));
            *profile = table.attributes.intern_profile(texts, None);
        }
        Ok(())
    }

    /// Runs `edit`, which applies `event` to `prefix`, and updates the `OriginEdits`.
    fn edit_originations(
        &mut self,
        event: &Event,
        prefix: IpNet,
        edit: impl FnOnce(&mut Self) -> Result<(), Problem>,
    ) -> Result<(), Problem> {
        let existing = self.find_destination(&prefix);
        let old_count = existing.map_or(0, |destination| self.count_destination_events(destination));
        let destination = existing.unwrap_or(DestinationId::from_index(self.destination_count()));
        edit(self)?;
        let count = self.count_route_events() + self.count_destination_events(destination) - old_count;
        let edits = &mut self.origins.make_mut().edits;
        edits.event_count = count;
        edits
            .event_hashes
            .push(BuildHasherDefault::<DefaultHasher>::new().hash_one((edits.event_hashes.last(), event)));
        Ok(())
    }

    fn list_other_originations(&self, destination: DestinationId, router: RouterId) -> Vec<Origination> {
        self.get_originations(destination).iter().copied().filter(|origination| origination.router != router).collect()
    }

    fn withdraw_prefix(&mut self, prefix: IpNet, router: Option<&str>) -> Result<(), Problem> {
        let destination = self.find_destination(&prefix).ok_or(Problem::UnknownDestination(prefix))?;
        let remaining = match router {
            Some(router) => self.list_other_originations(destination, self.routers.require_router(router)?),
            None => {
                self.origins.make_mut().edits.full_withdrawals.insert(destination);
                Vec::new()
            }
        };
        self.origins.make_mut().set_originations(destination, &remaining);
        Ok(())
    }

    fn announce_prefix(&mut self, prefix: IpNet, router: &str, pairs: &[(String, String)]) -> Result<(), Problem> {
        // A deserialized event has not passed `parse_prefix`.
        if prefix.trunc() != prefix {
            return Err(Problem::HostBits { text: prefix.to_string(), network: prefix.trunc() });
        }
        let router = self.routers.require_router(router)?;
        let texts = order_by_column(&self.origins.attributes, pairs)?.into_iter().map(Option::unwrap_or_default);
        let origination =
            Origination { router, profile: self.origins.make_mut().attributes.intern_profile(texts, None) };
        if let Some(destination) = self.find_destination(&prefix) {
            let mut originations = self.list_other_originations(destination, router);
            originations.insert(originations.partition_point(|other| other.router < router), origination);
            self.origins.make_mut().set_originations(destination, &originations);
        } else {
            self.prefixes.make_mut().append_prefix(prefix);
            self.origins.make_mut().append_destination(origination);
        }
        Ok(())
    }

    /// Returns whether the `attribute` of each router has a spelling of one of `values`. Refuses a value that no router has.
    pub fn match_routers(&self, attribute: &str, values: &[String]) -> Result<Vec<bool>, Problem> {
        let attributes = &self.routers.attributes;
        let column = attributes.require_column(attribute)?;
        // An event outlives policies, so it cannot depend on the declared type of the column.
        let normalize_value = |text: &str| match (normalize_unicode(text), parse_integer(text)) {
            (text, _) if attribute.eq_ignore_ascii_case("name") => text.into_owned(),
            (text, number) => number.map_or_else(|| text.to_lowercase(), |number| number.to_string()),
        };
        let listed: BTreeSet<_> = values.iter().map(|value| normalize_value(value)).collect();
        let texts = self.routers.profiles.iter().map(|&profile| normalize_value(attributes.get_text(profile, column)));
        let matched: BTreeSet<_> = texts.clone().filter(|text| listed.contains(text)).collect();
        if let Some(value) = values.iter().find(|value| !matched.contains(&normalize_value(value))) {
            return Err(Problem::NoMatchingRouter { column: attribute.to_owned(), value: value.to_string() });
        }
        Ok(texts.map(|text| listed.contains(&text)).collect())
    }

    fn isolate_routers(&mut self, event: &Event, attribute: &str, values: &[String]) -> Result<(), Problem> {
        let is_inside = self.match_routers(attribute, values)?;
        let faults = self.faults.make_mut();
        let mut has_effect = faults.isolates.is_empty();
        for (is_cut, ends) in faults.is_link_cut.iter_mut().zip(self.graph.receivers.chunks(2)) {
            if !*is_cut && is_inside[ends[0].index()] != is_inside[ends[1].index()] {
                (*is_cut, has_effect) = (true, true);
            }
        }
        if has_effect {
            faults.isolates.push(event.clone());
        }
        Ok(())
    }
}

/// Returns, for each column of `attributes`, the value that `pairs` assigns to it.
fn order_by_column<'a>(
    attributes: &Attributes,
    pairs: &'a [(String, String)],
) -> Result<Vec<Option<&'a str>>, Problem> {
    let mut values = vec![None; attributes.columns().len()];
    for (name, value) in pairs {
        if values[attributes.require_column(name)?].replace(value.as_str()).is_some() {
            return Err(metaroute_csv::CsvProblem::DuplicateColumn(name.clone()).into());
        }
    }
    Ok(values)
}

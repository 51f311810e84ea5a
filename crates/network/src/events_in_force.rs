//! The events in force: the difference between a network's state and its files.

use crate::{ArcId, DestinationId, Event, LinkId, Network, Origination, RouterId};
use metaroute_policy::Program;
use std::collections::BTreeSet;

/// A summary of the events in force lists this many announcements and withdrawals.
const MAX_LISTED_ROUTE_EVENT_COUNT: usize = 100;

/// An event in force of one destination.
enum RouteEvent {
    Announce(Origination),
    Withdraw(Option<RouterId>),
}

impl Network {
    /// Returns true if the current state differs from the files.
    pub fn has_events_in_force(&self) -> bool {
        self.count_route_events() > 0
            || self.has_session_withdrawals()
            || !self.list_link_and_router_events().is_empty()
    }

    /// Returns the number of announcements and withdrawals in force, in constant time.
    pub fn count_route_events(&self) -> usize {
        self.origins.edits.event_count
    }

    /// Returns the text of the events in force, with only the first announcements and withdrawals, and the number of all.
    pub fn summarize_events(&self) -> (Vec<String>, usize) {
        let events = self.list_link_and_router_events();
        let route_count = self.count_route_events() + self.faults.session_withdrawals.len();
        let count = events.len() + route_count;
        let listed = self.list_prefix_events().take(route_count.min(MAX_LISTED_ROUTE_EVENT_COUNT));
        (events.into_iter().chain(listed).map(|event| event.to_string()).collect(), count)
    }

    /// Returns the network of the files alone.
    pub fn without_events(&self) -> Self {
        let mut network = self.clone();
        network.reset_events();
        network
    }

    /// Returns this inventory with the announcements and withdrawals of `other`, without applying them one by one. Returns `None`
    /// unless both inventories have the same destinations and router names.
    pub fn copy_route_events(&self, other: &Self) -> Option<Self> {
        let is_similar = self.routers.names == other.routers.names
            && self.prefixes.original().prefixes == other.prefixes.original().prefixes
            && self.origins.original().has_same_rows(other.origins.original());
        let mut network = is_similar.then(|| self.without_events())?;
        network.prefixes.copy_edits(&other.prefixes);
        network.origins.copy_edits(&other.origins);
        Some(network)
    }

    /// Like [`Self::without_events`], but keeps the events without which `program` does not fit. It must fit `self`.
    pub fn retain_required_events(&self, program: &Program) -> Self {
        let mut network = self.without_events();
        if (self.arcs.is_edited() || self.origins.is_edited()) && network.bind(program).is_err() {
            let events = self.list_events_in_force();
            let get_prefix = Event::get_originated_prefix;
            // The events of one prefix depend on each other.
            let groups: Vec<_> = events
                .chunk_by(|left, right| get_prefix(left).is_some() && get_prefix(left) == get_prefix(right))
                .collect();
            let mut counts: Vec<_> = (0..groups.len()).collect();
            // The last group of the shortest sufficient sequence is required.
            while let count @ 1.. =
                counts.partition_point(|&count| network.replay_events(&groups[..count]).bind(program).is_err())
            {
                network = network.replay_events(&groups[count - 1..count]);
                counts.truncate(count - 1);
            }
        }
        network
    }

    fn replay_events(&self, groups: &[&[Event]]) -> Self {
        let mut network = self.clone();
        groups
            .iter()
            .copied()
            .flatten()
            .for_each(|event| network.apply(event).expect("an event in force fits the files"));
        network
    }

    /// Returns a minimal list of events that leads from the files to the current state.
    ///
    /// Its length is bounded by the size of the network, whatever the number of events applied.
    pub fn list_events_in_force(&self) -> Vec<Event> {
        self.list_link_and_router_events().into_iter().chain(self.list_prefix_events()).collect()
    }

    /// Lists the events in force that change no origination. They apply only after those that do.
    pub fn list_topology_events(&self) -> Vec<Event> {
        self.list_link_and_router_events().into_iter().chain(self.list_session_events()).collect()
    }

    fn list_link_and_router_events(&self) -> Vec<Event> {
        let mut events = Vec::new();
        if !self.faults.is_edited() && !self.arcs.is_edited() {
            return events;
        }
        let is_changed = |&link: &LinkId| {
            let has_profile =
                |arc: ArcId| self.arcs.profiles[arc.index()] == self.arcs.original().profiles[arc.index()];
            self.faults.is_link_down[link.index()] || !link.arcs().into_iter().all(has_profile)
        };
        let find_first_arc = |link: LinkId| {
            let arc = link.forward_arc();
            self.find_arcs(self.get_receiver(arc), self.get_sender(arc)).first().unwrap_or(&arc).link().forward_arc()
        };
        let arcs = BTreeSet::from_iter(self.list_links().filter(is_changed).map(find_first_arc));
        arcs.into_iter().for_each(|arc| self.push_link_events(arc, &mut events));
        let crashed = self.list_routers().filter(|&router| !self.is_router_live(router));
        events.extend(crashed.map(|router| Event::RouterCrash { router: self.get_router_name(router).to_owned() }));
        events.extend_from_slice(&self.faults.isolates);
        events
    }

    /// Adds the events for the links between the ends of `arc`, if it is the first of them.
    fn push_link_events(&self, arc: ArcId, events: &mut Vec<Event>) {
        let ends = [self.get_receiver(arc), self.get_sender(arc)];
        let parallel_arcs = self.find_physical_arcs(ends[0], ends[1]);
        if parallel_arcs[0] != arc {
            return;
        }
        let get_names = || ends.map(|router| self.get_router_name(router).to_owned());
        let attributes = self.list_changed_attributes(parallel_arcs);
        if !attributes.is_empty() {
            let [router, neighbor] = get_names();
            events.push(Event::LinkSet { router, neighbor, attributes });
        }
        if self.faults.is_link_down[arc.link().index()] {
            let [router, neighbor] = get_names();
            events.push(Event::LinkDown { router, neighbor });
        }
    }

    fn list_changed_attributes(&self, parallel_arcs: &[ArcId]) -> Vec<(String, String)> {
        // Profiles are only appended, so the original ids are valid in the edited table.
        let (attributes, current, original) =
            (&self.arcs.attributes, &self.arcs.profiles, &self.arcs.original().profiles);
        let is_changed = |column| {
            let mut arcs = parallel_arcs.iter().flat_map(|&arc| [arc.index(), arc.reverse().index()]);
            arcs.any(|arc| attributes.get_cell(current[arc], column) != attributes.get_cell(original[arc], column))
        };
        let profile = current[parallel_arcs[0].index()];
        (attributes.columns().iter().enumerate())
            .filter(|&(column, _)| is_changed(column))
            .map(|(column, name)| (name.clone(), attributes.get_text(profile, column).to_owned()))
            .collect()
    }

    /// They are in the order of the destinations, so the prefixes that they add get the same ids again.
    fn list_prefix_events(&self) -> impl Iterator<Item = Event> {
        let destinations = self.list_destinations().take_while(|_| self.count_route_events() > 0);
        let changed = destinations.filter(|&id| self.has_changed_originations(id));
        changed.flat_map(|id| self.list_route_events(id)).chain(self.list_session_events())
    }

    #[inline]
    fn has_changed_originations(&self, destination: DestinationId) -> bool {
        self.get_inventory_origin_set(destination) != Some(self.get_origin_set(destination))
            || self.origins.edits.full_withdrawals.contains(&destination)
    }

    /// Lists the announcements and withdrawals in force of `destination`.
    pub fn list_route_events(&self, destination: DestinationId) -> Vec<Event> {
        let (prefix, mut events) = (self.get_prefix(destination), Vec::new());
        self.visit_route_events(destination, |event| {
            events.push(match event {
                RouteEvent::Announce(origination) => self.create_announcement(destination, origination),
                RouteEvent::Withdraw(router) => {
                    Event::Withdraw { prefix, router: router.map(|router| self.get_router_name(router).to_owned()) }
                }
            })
        });
        events
    }

    pub(crate) fn count_destination_events(&self, destination: DestinationId) -> usize {
        let mut count = 0;
        self.visit_route_events(destination, |_| count += 1);
        count
    }

    fn visit_route_events(&self, destination: DestinationId, mut visit: impl FnMut(RouteEvent)) {
        if !self.has_changed_originations(destination) {
            return;
        }
        let (current, loaded) = (self.get_originations(destination), self.origins.original());
        let is_fully_withdrawn = self.origins.edits.full_withdrawals.contains(&destination);
        let original = match destination.index().checked_sub(loaded.set_ids.len()) {
            None => loaded.get_originations(destination),
            Some(index) if current.is_empty() || is_fully_withdrawn => {
                let first = &self.origins.first_announcements[index];
                visit(RouteEvent::Announce(*first));
                std::slice::from_ref(first)
            }
            Some(_) => &[],
        };
        let is_removed = |old: &&Origination| current.binary_search_by_key(&old.router, |new| new.router).is_err();
        if is_fully_withdrawn {
            visit(RouteEvent::Withdraw(None));
        } else {
            original.iter().filter(is_removed).for_each(|old| visit(RouteEvent::Withdraw(Some(old.router))));
        }
        let added = current.iter().filter(|new| is_fully_withdrawn || original.binary_search(new).is_err());
        added.for_each(|&new| visit(RouteEvent::Announce(new)));
    }

    fn create_announcement(&self, destination: DestinationId, origination: Origination) -> Event {
        let attributes = &self.origins.attributes;
        let cells = attributes.columns().iter().zip(attributes.list_texts(origination.profile));
        let present = cells.filter(|(_, text)| !text.is_empty());
        Event::Announce {
            prefix: self.get_prefix(destination),
            router: self.get_router_name(origination.router).to_owned(),
            attributes: present.map(|(name, text)| (name.clone(), text.to_owned())).collect(),
        }
    }
}

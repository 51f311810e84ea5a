//! The events in force: the difference between a network's state and its files.

use crate::{ArcId, DestinationId, Event, Network, Origination};
use metaroute_policy::Program;

impl Network {
    /// Returns true if the current state differs from the files.
    pub fn has_events_in_force(&self) -> bool {
        let has_events = |destination| {
            let mut events = Vec::new();
            self.push_destination_events(destination, &mut events);
            !events.is_empty()
        };
        // Beside a feed of routes, this ends at one of the first destinations.
        (self.origins.is_edited() && self.list_destinations().any(has_events))
            || !self.list_events_in_force().is_empty()
    }

    /// Returns the network of the files alone.
    pub fn without_events(&self) -> Self {
        let mut network = self.clone();
        network.reset_events();
        network
    }

    /// Like [`Self::without_events`], but keeps the events without which `program` does not fit. It must fit `self`.
    pub fn retain_required_events(&self, program: &Program) -> Self {
        let mut network = self.without_events();
        if (self.arcs.is_edited() || self.origins.is_edited()) && network.bind(program).is_err() {
            let events = self.list_events_in_force();
            let get_prefix = |event: &Event| match event {
                Event::Withdraw { prefix, .. } | Event::Announce { prefix, .. } => Some(*prefix),
                _ => None,
            };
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
        let mut events = Vec::new();
        if self.faults.is_edited() || self.arcs.is_edited() {
            self.list_links().for_each(|link| self.push_link_events(link.forward_arc(), &mut events));
        }
        let crashed = self.list_routers().filter(|&router| !self.is_router_live(router));
        events.extend(crashed.map(|router| Event::RouterCrash { router: self.get_router_name(router).to_owned() }));
        if self.origins.is_edited() {
            for destination in self.list_destinations() {
                self.push_destination_events(destination, &mut events);
            }
        }
        events.extend_from_slice(&self.faults.isolates);
        events
    }

    /// Adds the events for the links between the ends of `arc`, if it is the first of them.
    fn push_link_events(&self, arc: ArcId, events: &mut Vec<Event>) {
        let ends = [self.get_receiver(arc), self.get_sender(arc)];
        let parallel_arcs = self.find_arcs(ends[0], ends[1]);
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

    fn push_destination_events(&self, destination: DestinationId, events: &mut Vec<Event>) {
        let (prefix, loaded) = (self.get_prefix(destination), self.origins.original());
        let current = self.get_originations(destination);
        let is_fully_withdrawn = self.origins.full_withdrawals.contains(&destination);
        let original = match destination.index().checked_sub(loaded.set_ids.len()) {
            None if loaded.set_ids[destination.index()] == self.get_origin_set(destination) && !is_fully_withdrawn => {
                return;
            }
            None => loaded.get_originations(destination),
            Some(index) if current.is_empty() || is_fully_withdrawn => {
                let first = &self.origins.first_announcements[index];
                events.push(self.create_announcement(destination, *first));
                std::slice::from_ref(first)
            }
            Some(_) => &[],
        };
        let is_removed = |old: &&Origination| current.binary_search_by_key(&old.router, |new| new.router).is_err();
        if is_fully_withdrawn {
            events.push(Event::Withdraw { prefix, router: None });
        } else {
            let names = original.iter().filter(is_removed).map(|old| self.get_router_name(old.router).to_owned());
            events.extend(names.map(|name| Event::Withdraw { prefix, router: Some(name) }));
        }
        let added = current.iter().filter(|new| is_fully_withdrawn || original.binary_search(new).is_err());
        events.extend(added.map(|&new| self.create_announcement(destination, new)));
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

//! The rows of the inventory that the paths of a changed route use, and the cells of those that the change edits.

use super::NEW;
use super::trace::ChangeTrace;
use crate::correspondence::match_arc;
use crate::replay::PathEvaluator;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, DESTINATIONS_FILE, LINKS_FILE, Network, ROUTERS_FILE, RouterId};
use metaroute_policy::Scope;
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Element {
    Router(RouterId),
    Link(ArcId),
    Origination(RouterId),
}

impl Element {
    /// Returns the cell of `column`, if the element has attributes of `scope`.
    fn get_cell<'a>(self, network: &'a Network, prefix: IpNet, (scope, column): (Scope, &str)) -> Option<&'a str> {
        match (self, scope) {
            (Self::Router(router), Scope::Router) => network.get_router_attribute(router, column),
            (Self::Link(arc), Scope::Link) => network.get_link_attribute(arc, column),
            (Self::Origination(router), Scope::Origin) => {
                let mut originations = network.get_originations(network.find_destination(&prefix)?).iter();
                network.get_origination_attribute(*originations.find(|own| own.router == router)?, column)
            }
            _ => None,
        }
    }

    fn find_counterpart(self, network: &Network, prefix: IpNet, other: &Network) -> Option<Self> {
        let match_router = |router| other.find_router(network.get_router_name(router));
        match self {
            Self::Router(router) => match_router(router).map(Self::Router),
            Self::Link(arc) => match_arc(network, arc, other).map(Self::Link),
            Self::Origination(router) => {
                let (router, originations) =
                    (match_router(router)?, other.get_originations(other.find_destination(&prefix)?));
                originations.iter().any(|own| own.router == router).then_some(Self::Origination(router))
            }
        }
    }

    /// Returns its file and the key of its row.
    fn locate_row(self, network: &Network, prefix: IpNet) -> (&'static str, String) {
        let get_name = |router| network.get_router_name(router);
        match self {
            Self::Router(router) => (ROUTERS_FILE, get_name(router).to_owned()),
            Self::Link(arc) => {
                let ends = [network.get_receiver(arc), network.get_sender(arc)].map(get_name);
                (LINKS_FILE, ends.into_iter().sorted().join(","))
            }
            Self::Origination(router) => (DESTINATIONS_FILE, format!("{prefix},{}", get_name(router))),
        }
    }
}

pub(super) struct PathElements<'a> {
    evaluators: &'a [Arc<PathEvaluator>; 2],
    trace: &'a ChangeTrace,
}

impl<'a> PathElements<'a> {
    pub(super) fn new(evaluators: &'a [Arc<PathEvaluator>; 2], trace: &'a ChangeTrace) -> Self {
        Self { evaluators, trace }
    }

    /// Yields each element with its side.
    fn list_elements(&self) -> impl Iterator<Item = (usize, Element)> {
        let paths = self.trace.steps.iter().chain(&self.trace.packet_paths).flat_map(|paths| paths.iter().enumerate());
        let elements = paths.filter_map(|(side, path)| Some((side, path.as_ref()?))).flat_map(|(side, path)| {
            let network = &self.evaluators[side].network;
            let origination = path.list_routers(network).next_back().map(Element::Origination);
            let links = path.arcs.iter().copied().map(Element::Link);
            let elements = path.list_routers(network).map(Element::Router).chain(links).chain(origination);
            elements.map(move |element| (side, element))
        });
        elements.unique()
    }

    /// Yields the columns that the policy of `side` reads.
    fn list_columns(&self, side: usize) -> impl Iterator<Item = (Scope, &'a str)> {
        let attributes = self.evaluators[side].policy.program.attributes.iter();
        attributes.filter_map(|attribute| Some((attribute.scope, attribute.get_column()?)))
    }

    /// Yields the cells by which a rule can name the elements.
    pub(super) fn list_symbols(&self) -> impl Iterator<Item = &'a str> {
        self.list_elements().flat_map(move |(side, element)| {
            let network = &self.evaluators[side].network;
            self.list_columns(side).filter_map(move |column| element.get_cell(network, self.trace.prefix, column))
        })
    }

    /// Describes the rows of `file` that only `side` has.
    pub(super) fn list_unmatched_rows(&self, side: usize, file: &str) -> Vec<String> {
        let ([network, other], prefix) =
            ([side, 1 - side].map(|side| &self.evaluators[side].network), self.trace.prefix);
        let elements = self.list_elements().filter(|&(own_side, _)| own_side == side).map(|(_, element)| element);
        let unmatched = elements.filter(|element| element.find_counterpart(network, prefix, other).is_none());
        let rows = unmatched.map(|element| element.locate_row(network, prefix)).filter(|row| row.0 == file);
        rows.map(|(_, key)| format!("{file} {} {key}", ["removes", "adds"][side])).collect()
    }

    /// Describes the cells that the changed policy reads, and that differ between the sides.
    pub(super) fn list_edited_cells(&self) -> Vec<String> {
        let (networks, prefix) = (self.evaluators.each_ref().map(|evaluator| &evaluator.network), self.trace.prefix);
        let mut descriptions = Vec::new();
        if networks[0].shares_attributes_with(networks[1]) {
            return descriptions;
        }
        for (side, element) in self.list_elements() {
            let (network, other) = (networks[side], networks[1 - side]);
            let Some(counterpart) = element.find_counterpart(network, prefix, other) else { continue };
            for column in self.list_columns(NEW) {
                let mut cells =
                    [element.get_cell(network, prefix, column), counterpart.get_cell(other, prefix, column)];
                cells.rotate_left(side);
                if cells[0] != cells[1] {
                    let ((file, key), [old, new]) =
                        (element.locate_row(network, prefix), cells.map(|cell| cell.unwrap_or("empty")));
                    descriptions.push(format!("{file} changes {} of {key} from {old} to {new}", column.1));
                }
            }
        }
        descriptions
    }
}

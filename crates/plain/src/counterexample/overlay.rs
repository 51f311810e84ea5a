//! The networks on which a rejected overlay oscillates. All internal links have the same cells, so relays make a distance.

use itertools::Itertools;
use metaroute_network::NetworkFiles;
use metaroute_policy::{ComponentKind, Program, Scope, Within};
use rand_chacha::ChaCha8Rng;

use super::gadget::format_csv;
use super::values::{Candidates, Cells, End};

/// Returns a network for `program`, which has an overlay. Whether it oscillates depends on the random cells.
pub(super) fn build_overlay_gadget(program: &Program, candidates: &Candidates, rng: &mut ChaCha8Rng) -> NetworkFiles {
    let mut gadget = Gadget {
        candidates,
        internal_cells: candidates.choose_cells(Scope::Router, End::Router, 1.0, rng),
        link_cells: candidates.choose_cells(Scope::Link, End::Router, 0.0, rng),
        routers: Vec::new(),
        links: Vec::new(),
        originations: Vec::new(),
        sessions: Vec::new(),
    };
    match program.find_overlay().and_then(|(overlay, _)| overlay.within) {
        Some(within) => gadget.add_med_wheel(program, within, rng),
        None => gadget.add_distance_wheel(rng),
    }
    let format_file = |keys, scope, rows| format_csv(keys, candidates.list_columns(scope), rows);
    NetworkFiles {
        routers: format_file(&["name"], Scope::Router, gadget.routers),
        links: format_file(&["router", "neighbor"], Scope::Link, gadget.links),
        destinations: format_file(&["prefix", "router"], Scope::Origin, gadget.originations),
        demands: None,
        sessions: Some(format_csv(&["router", "neighbor", "role"], Vec::new(), gadget.sessions)),
    }
}

struct Gadget<'a> {
    candidates: &'a Candidates,
    internal_cells: Cells,
    link_cells: Cells,
    routers: Vec<Cells>,
    links: Vec<Cells>,
    originations: Vec<Cells>,
    sessions: Vec<Cells>,
}

fn create_row(keys: &[&str], cells: &[String]) -> Cells {
    keys.iter().map(|&key| key.to_owned()).chain(cells.iter().cloned()).collect()
}

impl Gadget<'_> {
    /// Adds `client` at `distance` links from `reflector`. The routers between them are clients too.
    fn add_client(&mut self, reflector: &str, client: &str, distance: usize) {
        let names =
            (1..distance).map(|number| format!("{client}-relay{number}")).chain([client.to_owned()]).collect_vec();
        for (previous, name) in [reflector].into_iter().chain(names.iter().map(String::as_str)).tuple_windows() {
            self.routers.push(create_row(&[name], &self.internal_cells));
            self.links.push(create_row(&[previous, name], &self.link_cells));
            self.sessions.push(create_row(&[reflector, name, "client"], &[]));
        }
    }

    fn add_origination(&mut self, router: &str, cells: &[String]) {
        self.originations.push(create_row(&[&self.candidates.prefix.to_string(), router], cells));
    }

    /// Three meshed reflectors, each two links from its own exit and one from the next one's.
    fn add_distance_wheel(&mut self, rng: &mut ChaCha8Rng) {
        let origin_cells = self.candidates.choose_cells(Scope::Origin, End::Router, 0.0, rng);
        let names = [1, 2, 3].map(|number| [format!("reflector{number}"), format!("exit{number}")]);
        for ([reflector, exit], [next_reflector, next_exit]) in names.iter().circular_tuple_windows() {
            self.routers.push(create_row(&[reflector], &self.internal_cells));
            self.add_client(reflector, exit, 2);
            self.add_origination(exit, &origin_cells);
            self.links.push(create_row(&[reflector, next_exit], &self.link_cells));
            self.sessions.push(create_row(&[reflector, next_reflector, "peer"], &[]));
        }
    }

    /// The two reflectors of RFC 3345. `far` eliminates `near`, and both prefer `middle` to `far`.
    fn add_med_wheel(&mut self, program: &Program, within: Within, rng: &mut ChaCha8Rng) {
        self.routers.extend(["hub", "annex"].map(|name| create_row(&[name], &self.internal_cells)));
        self.links.push(create_row(&["hub", "annex"], &self.link_cells));
        self.sessions.push(create_row(&["hub", "annex", "peer"], &[]));
        let candidates = self.candidates;
        let find_column = |scope, name: &str| candidates.list_columns(scope).iter().position(|column| column == name);
        let as_column = match &program.components[within.path].kind {
            ComponentKind::Sequence { members, .. } => members.attribute.map(|id| &program.attributes[id]),
            _ => None,
        };
        let as_index =
            as_column.filter(|own| own.scope == Scope::Router).and_then(|own| find_column(Scope::Router, &own.name));
        let neighbors = [(); 2].map(|()| candidates.choose_cells(Scope::Router, End::Router, 0.0, rng));
        let mut origin_cells = candidates.choose_cells(Scope::Origin, End::Router, 0.0, rng);
        let session_cells = candidates.choose_cells(Scope::Link, End::Router, 0.0, rng);
        for (reflector, exit, distance, neighbor, med) in
            [("hub", "near", 1, 0, 1), ("hub", "middle", 2, 1, 1), ("annex", "far", 4, 0, 0)]
        {
            let name = format!("{exit}-neighbor");
            self.add_client(reflector, exit, distance);
            self.routers.push(create_row(&[&name], &neighbors[neighbor]));
            self.links.push(create_row(&[exit, &name], &session_cells));
            let asn = as_index.map_or((neighbor + 1).to_string(), |index| neighbors[neighbor][index].clone());
            for (column, cell) in [("as_path", asn), ("med", med.to_string())] {
                find_column(Scope::Origin, column).into_iter().for_each(|index| origin_cells[index].clone_from(&cell));
            }
            self.add_origination(&name, &origin_cells);
        }
    }
}

//! Wheel-shaped networks: a stem from the origin to a hub, a spoke from the hub to each pivot, and a rim.

use itertools::{Itertools, iproduct};
use metaroute_network::{NetworkFiles, quote_ambiguous_file};
use metaroute_policy::{ComponentKind, Preference, Program, Scope};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::values::{Candidates, Cells, End};

const PIVOT_NAMES: [&str; 3] = ["a", "b", "c"];
const MAX_STEM_LENGTH: u64 = 255;

/// Lengths count links.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    stem_length: usize,
    pivot_count: usize,
    spoke_length: usize,
    rim_length: usize,
}

/// Lists the shapes by their number of routers. A stem as long as the bound of a distance can saturate it.
pub(super) fn list_shapes(program: &Program) -> impl Iterator<Item = Shape> {
    let saturating_shapes = program.components.iter().filter_map(|component| match component.kind {
        ComponentKind::Number { max: max @ 3..=MAX_STEM_LENGTH, preference: Preference::Smaller } => {
            Some((max as usize, 2, 1, 1))
        }
        _ => None,
    });
    (iproduct!(0..=2, 2..=PIVOT_NAMES.len(), 1..=3, 1..=2).chain(saturating_shapes).unique())
        .map(|(stem_length, pivot_count, spoke_length, rim_length)| Shape {
            stem_length,
            pivot_count,
            spoke_length,
            rim_length,
        })
        .sorted_by_key(|shape| shape.stem_length + shape.pivot_count * (shape.spoke_length + shape.rim_length - 1))
}

/// Labels `shape` at random. All spokes have equal links, and so have all rim segments. The names on the rim sort
/// first, so that a tie goes to the route along the rim.
pub(super) fn build_gadget(candidates: &Candidates, shape: Shape, rng: &mut ChaCha8Rng) -> NetworkFiles {
    let stem_links = vec![choose_link(candidates, 0.3, rng); shape.stem_length];
    let spoke_links = (0..shape.spoke_length).map(|_| choose_link(candidates, 0.3, rng)).collect_vec();
    let rim_links = [0.9, 0.5][..shape.rim_length].iter().map(|&bias| choose_link(candidates, bias, rng)).collect_vec();

    let mut draft = Draft { candidates, routers: Vec::new(), links: Vec::new() };
    let mut hub = draft.add_router("origin", candidates.choose_cells(Scope::Router, End::Neighbor, 0.3, rng));
    if shape.stem_length > 0 {
        hub = draft.add_router("hub", candidates.choose_cells(Scope::Router, End::Neighbor, 0.3, rng));
        draft.add_chain("stem", [hub, ORIGIN], &stem_links, rng);
    }
    let pivots = (PIVOT_NAMES.into_iter().zip([End::Router, End::Neighbor, End::Router]).take(shape.pivot_count))
        .map(|(name, end)| (name, draft.add_router(name, candidates.choose_cells(Scope::Router, end, 0.6, rng))))
        .collect_vec();
    for (&(name, pivot), &(_, next_pivot)) in pivots.iter().circular_tuple_windows() {
        draft.add_chain(&format!("spoke-{name}"), [pivot, hub], &spoke_links, rng);
        draft.add_chain(&format!("{name}-relay"), [pivot, next_pivot], &rim_links, rng);
    }
    for name in &candidates.quoted_router_names {
        let index = rng.random_range(0..2 * draft.routers.len().max(candidates.quoted_router_names.len()));
        if let Some((generated_name, _)) = draft.routers.get_mut(index) {
            generated_name.clone_from(name);
        }
    }
    draft.format_files(rng)
}

/// Returns a complete graph of the origin and `pivot_count` routers, each link of which is labeled independently.
pub(super) fn build_mesh(candidates: &Candidates, pivot_count: usize, rng: &mut ChaCha8Rng) -> NetworkFiles {
    let mut draft = Draft { candidates, routers: Vec::new(), links: Vec::new() };
    for name in ["origin"].iter().chain(&PIVOT_NAMES[..pivot_count]) {
        let router = draft.add_router(name, candidates.choose_cells(Scope::Router, End::Router, 0.0, rng));
        draft.links.extend((0..router).map(|neighbor| ([router, neighbor], choose_link(candidates, 0.0, rng))));
    }
    draft.format_files(rng)
}

/// Returns two routers and a link with the attribute values of the witness, and the names of the router and neighbor.
pub(super) fn build_witness_link(candidates: &Candidates) -> (NetworkFiles, [String; 2]) {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let mut draft = Draft { candidates, routers: Vec::new(), links: Vec::new() };
    let [neighbor, router] = [End::Neighbor, End::Router].map(|end| {
        draft.add_router(&candidates.witness_names[end as usize], candidates.choose_cells(Scope::Router, end, 1.0, rng))
    });
    let cells = candidates.choose_cells(Scope::Link, End::Router, 1.0, rng);
    draft.links.push(([router, neighbor], [cells.clone(), cells]));
    (draft.format_files(rng), candidates.witness_names.clone())
}

/// The cells of a link in the forward and the reverse direction.
type LinkCells = [Cells; 2];

fn choose_link(candidates: &Candidates, witness_bias: f64, rng: &mut ChaCha8Rng) -> LinkCells {
    let forward = candidates.choose_cells(Scope::Link, End::Router, witness_bias, rng);
    let reverse = if rng.random_bool(0.7) {
        forward.clone()
    } else {
        candidates.choose_cells(Scope::Link, End::Router, 0.0, rng)
    };
    [forward, reverse]
}

/// The index of the router that originates the prefix.
const ORIGIN: usize = 0;

struct Draft<'a> {
    candidates: &'a Candidates,
    routers: Vec<(String, Cells)>,
    links: Vec<([usize; 2], LinkCells)>,
}

impl Draft<'_> {
    fn add_router(&mut self, name: &str, cells: Cells) -> usize {
        self.routers.push((name.to_owned(), cells));
        self.routers.len() - 1
    }

    /// Adds a path over which `receiver` learns from `sender`. Most routers on it have the attributes of one end.
    fn add_chain(&mut self, name: &str, [mut receiver, sender]: [usize; 2], links: &[LinkCells], rng: &mut ChaCha8Rng) {
        for (number, link) in (1..).zip(links) {
            let cells = match [receiver, sender].get(rng.random_range(0..3)) {
                Some(&end) => self.routers[end].1.clone(),
                None => self.candidates.choose_cells(Scope::Router, End::Neighbor, 0.3, rng),
            };
            let next = if number == links.len() { sender } else { self.add_router(&format!("{name}{number}"), cells) };
            self.links.push(([receiver, next], link.clone()));
            receiver = next;
        }
    }

    fn format_files(mut self, rng: &mut ChaCha8Rng) -> NetworkFiles {
        self.candidates.separate_ases(&mut self.routers, &self.links);
        let origination = [self.candidates.prefix.to_string(), self.routers[ORIGIN].0.clone()];
        let origin_cells = self.candidates.choose_cells(Scope::Origin, End::Router, 0.0, rng);
        let router_rows = self.routers.iter().map(|(name, cells)| [std::slice::from_ref(name), cells].concat());
        NetworkFiles {
            demands: None,
            routers: format_csv(&["name"], self.candidates.list_columns(Scope::Router), router_rows),
            links: self.format_links(),
            destinations: format_csv(
                &["prefix", "router"],
                self.candidates.list_columns(Scope::Origin),
                [[&origination[..], &origin_cells].concat()],
            ),
            sessions: None,
        }
    }

    /// Has a `reverse_` column only for the attributes that differ by direction. The loader mirrors `relation`.
    fn format_links(&self) -> String {
        let columns = self.candidates.list_columns(Scope::Link);
        let is_asymmetric =
            |index: usize| self.links.iter().any(|(_, [forward, reverse])| forward[index] != reverse[index]);
        let reversed =
            (0..columns.len()).filter(|&index| columns[index] != "relation" && is_asymmetric(index)).collect_vec();
        let reverse_columns = reversed.iter().map(|&index| format!("reverse_{}", columns[index])).collect();
        let rows = self.links.iter().map(|(ends, [forward, reverse])| {
            let names = ends.iter().map(|&end| &self.routers[end].0);
            names.chain(forward).chain(reversed.iter().map(|&index| &reverse[index])).cloned().collect()
        });
        format_csv(&["router", "neighbor"], [columns, reverse_columns].concat(), rows)
    }
}

pub(super) fn format_csv(
    required_columns: &[&str],
    columns: Vec<String>,
    rows: impl IntoIterator<Item = Cells>,
) -> String {
    let header = required_columns.iter().map(|&column| column.to_owned()).chain(columns).collect();
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in std::iter::once(header).chain(rows) {
        writer.write_record(row).expect("each row has one cell for each column");
    }
    let bytes = writer.into_inner().expect("a Vec accepts every write");
    quote_ambiguous_file(String::from_utf8(bytes).expect("the cells are UTF-8"), required_columns)
}

//! Which of the links between two routers are the same in two inventories. docs/networks.md states the rules.

use crate::{ArcId, Network, mirror_relation, parse_integer};
use itertools::Itertools;
use std::collections::BTreeMap;

/// The column that identifies a link whatever its other cells are.
pub const LINK_ID_COLUMN: &str = "link_id";
/// In order of precedence.
const ID_COLUMNS: [&str; 6] =
    [LINK_ID_COLUMN, "link_number", "router_address", "neighbor_address", "circuit_id", "circuit"];

/// The forward and reverse value of each column that has one, as if `router` were the end with the lesser name.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkCells(BTreeMap<String, [String; 2]>);

impl LinkCells {
    /// `cells` are the columns and values of a row. `is_reversed` states that its `router` has the greater name.
    pub fn from_row<'a>(cells: impl Iterator<Item = (&'a str, &'a str)>, is_reversed: bool) -> Self {
        let values: BTreeMap<_, _> = cells.collect();
        let read_column = |column: &'a str| {
            let forward = values.get(column).copied().unwrap_or_default();
            let directions = match mirror_relation(forward).filter(|_| column == "relation") {
                Some(reverse) => [forward, reverse],
                None => [forward, values.get(&*format!("reverse_{column}")).copied().unwrap_or(forward)],
            };
            (column, directions)
        };
        let columns = values.keys().map(|column| column.strip_prefix("reverse_").unwrap_or(column));
        Self::from_directions(columns.map(read_column), is_reversed)
    }

    fn from_directions<'a>(columns: impl Iterator<Item = (&'a str, [&'a str; 2])>, is_reversed: bool) -> Self {
        let normalize_column = |(column, mut values): (&str, [&str; 2])| {
            values.rotate_left(usize::from(is_reversed));
            let column = match column.split_once('_') {
                Some(("router", suffix)) if is_reversed => format!("neighbor_{suffix}"),
                Some(("neighbor", suffix)) if is_reversed => format!("router_{suffix}"),
                _ => column.to_owned(),
            };
            let normalize_value = |text: &str| match parse_integer(text) {
                Some(number) => number.to_string(),
                None if column == "relation" => text.to_lowercase(),
                None => text.to_owned(),
            };
            let values = values.map(normalize_value);
            (column, values)
        };
        Self(columns.filter(|(_, values)| *values != ["", ""]).map(normalize_column).collect())
    }

    fn get_id(&self, column: &str) -> Option<&[String; 2]> {
        // A word such as `protect` or `TBD` moves between links.
        let has_digit = |values: &&[String; 2]| values[0].bytes().any(|byte| byte.is_ascii_digit());
        self.0.get(column).filter(|values| column == LINK_ID_COLUMN || has_digit(values))
    }
}

/// What counts as evidence that an edited row without an ID is a given link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkEvidence {
    /// The values that it kept. The order of the rows changes no result.
    Cells,
    /// Its unchanged position too, for a caller whose result is applied to the link itself.
    CellsAndPosition,
}

/// The result of [`match_links`]. A link that it does not list was removed or added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkMatches<T = usize> {
    /// An old and a new link that are the same, in the order of their cells.
    pub pairs: Vec<[T; 2]>,
    /// The old and the new links that need an ID, in the order of their cells. Both lists are empty, or neither is.
    pub undecided: [Vec<T>; 2],
}

impl<T> LinkMatches<T> {
    pub fn is_ambiguous(&self) -> bool {
        !self.undecided[0].is_empty()
    }
}

/// Matches the old and the new `links` between two routers. Exchanging the two gives the same pairs.
pub fn match_links(links: [&[LinkCells]; 2], evidence: LinkEvidence) -> LinkMatches {
    let unmatched = links.map(|links| (0..links.len()).sorted_by_key(|&index| &links[index]).collect());
    let mut matcher = Matcher { links, pairs: Vec::new(), unmatched };
    let is_in_place = |[old, new]: [usize; 2]| old == new && links[0].len() == links[1].len();
    for column in ID_COLUMNS {
        for pair in matcher.list_unique_matches(|cells| cells.get_id(column)) {
            matcher.add_pair(pair);
        }
    }
    if links.iter().all(|links| links.len() == 1) {
        matcher.add_pair([0, 0]);
    }
    let (id_count, has_one_choice) = (matcher.pairs.len(), matcher.unmatched.iter().all(|indexes| indexes.len() == 1));
    if evidence == LinkEvidence::CellsAndPosition {
        matcher.add_pairs(|pair @ [old, new]| is_in_place(pair) && links[0][old] == links[1][new]);
    }
    matcher.add_pairs(|[old, new]| links[0][old] == links[1][new]);
    let have_other_ids = |[old, new]: [usize; 2]| {
        let [old, new] = [&links[0][old], &links[1][new]].map(|cells| cells.get_id(LINK_ID_COLUMN));
        old.zip(new).is_some_and(|(old, new)| old != new)
    };
    if matcher.list_candidates().next().is_some() && matcher.list_candidates().all(have_other_ids) {
        return LinkMatches { undecided: Default::default(), ..matcher.finish() };
    }
    let kept_values = matcher.list_kept_values();
    match evidence {
        LinkEvidence::Cells => {
            if (0..2).all(|side| kept_values.iter().map(|pair| pair[side]).all_unique()) {
                matcher.add_pairs(|pair| kept_values.contains(&pair));
            }
            // Any choice among equal rows gives the same result.
            let [old, new] = &matcher.unmatched;
            let are_equal = |side: usize| matcher.unmatched[side].iter().map(|&index| &links[side][index]).all_equal();
            if (old.len() >= new.len() && are_equal(0)) || (new.len() >= old.len() && are_equal(1)) {
                matcher.add_pairs(|_| true);
            }
        }
        LinkEvidence::CellsAndPosition => {
            let equal_pairs = matcher.pairs[id_count..].to_vec();
            if has_one_choice {
                matcher.add_pairs(|_| true);
            } else if kept_values.iter().chain(&equal_pairs).all(|&pair| is_in_place(pair)) {
                matcher.add_pairs(is_in_place);
            }
            // Equal rows are still different links, so it matters which of them remains.
            let has_equal_row = |pair: &mut [usize; 2]| {
                equal_pairs.contains(pair) && matcher.unmatched[0].iter().any(|&old| links[0][old] == links[0][pair[0]])
            };
            for [old, new] in matcher.pairs.extract_if(.., has_equal_row).collect_vec() {
                matcher.unmatched[0].push(old);
                matcher.unmatched[1].push(new);
            }
        }
    }
    matcher.finish()
}

struct Matcher<'a> {
    links: [&'a [LinkCells]; 2],
    pairs: Vec<[usize; 2]>,
    /// In the order of their cells.
    unmatched: [Vec<usize>; 2],
}

impl<'a> Matcher<'a> {
    fn finish(self) -> LinkMatches {
        let Self { links, mut pairs, unmatched } = self;
        pairs.sort_by_key(|&[old, new]| (&links[0][old], &links[1][new]));
        let undecided = Some(unmatched).filter(|unmatched| unmatched.iter().all(|indexes| !indexes.is_empty()));
        LinkMatches { pairs, undecided: undecided.unwrap_or_default() }
    }

    fn list_candidates(&self) -> impl Iterator<Item = [usize; 2]> + use<> {
        self.unmatched[0].clone().into_iter().cartesian_product(self.unmatched[1].clone()).map(Into::into)
    }

    /// Does nothing if either link has a counterpart.
    fn add_pair(&mut self, pair: [usize; 2]) {
        if (0..2).all(|side| self.unmatched[side].contains(&pair[side])) {
            (0..2).for_each(|side| self.unmatched[side].retain(|&index| index != pair[side]));
            self.pairs.push(pair);
        }
    }

    fn add_pairs(&mut self, is_match: impl Fn([usize; 2]) -> bool) {
        self.list_candidates().filter(|&pair| is_match(pair)).for_each(|pair| self.add_pair(pair));
    }

    /// Lists the unmatched pairs whose value no other unmatched link has.
    fn list_unique_matches(&self, get_value: impl Fn(&'a LinkCells) -> Option<&'a [String; 2]>) -> Vec<[usize; 2]> {
        let find_link = |side: usize, value| {
            let has_value = |&&index: &&usize| get_value(&self.links[side][index]) == Some(value);
            self.unmatched[side].iter().filter(has_value).exactly_one().ok().copied()
        };
        let values = self.unmatched[0].iter().filter_map(|&index| get_value(&self.links[0][index]));
        values.filter_map(|value| Some([find_link(0, value)?, find_link(1, value)?])).collect()
    }

    /// Lists the unmatched pairs that alone have one value of any column.
    fn list_kept_values(&self) -> Vec<[usize; 2]> {
        let columns = self.unmatched[0].iter().flat_map(|&index| self.links[0][index].0.keys()).unique();
        columns.flat_map(|column| self.list_unique_matches(|cells| cells.0.get(column))).unique().collect()
    }
}

impl Network {
    /// Yields the arcs, grouped by receiver and sender.
    pub fn list_bundles(&self) -> impl Iterator<Item = &[ArcId]> {
        let has_same_sender = |left: &ArcId, right: &ArcId| self.get_sender(*left) == self.get_sender(*right);
        self.list_routers().flat_map(move |router| self.get_incoming_arcs(router).chunk_by(has_same_sender))
    }

    /// Returns the arcs that have the receiver and the sender, by name, of `arc` of `other`.
    pub fn find_bundle(&self, other: &Self, arc: ArcId) -> &[ArcId] {
        let ends = [other.get_receiver(arc), other.get_sender(arc)];
        let [receiver, sender] = ends.map(|router| self.find_router(other.get_router_name(router)));
        receiver.zip(sender).map_or(&[], |(receiver, sender)| self.find_arcs(receiver, sender))
    }

    fn read_link_cells(&self, arc: ArcId) -> LinkCells {
        let (forward, [_, (_, columns), _]) = (arc.link().forward_arc(), self.list_columns());
        let read_column = |column| self.read_directions(forward, column).map(|cell| cell.unwrap_or_default().trim());
        // Router ids are in name order.
        let is_reversed = self.get_receiver(forward) > self.get_sender(forward);
        LinkCells::from_directions(columns.iter().map(|column| (column.as_str(), read_column(column))), is_reversed)
    }

    fn read_directions(&self, arc: ArcId, column: &str) -> [Option<&str>; 2] {
        [arc, arc.reverse()].map(|arc| self.get_link_attribute(arc, column))
    }
}

/// Applies [`match_links`] to the inventories of `networks`, for `bundles` that have the same receiver and sender.
pub fn match_bundles(networks: [&Network; 2], bundles: [&[ArcId]; 2]) -> LinkMatches<ArcId> {
    // A bundle ends with its iBGP session, if it has one.
    let [old, new] = [0, 1].map(|side| {
        let has_session = bundles[side].last().is_some_and(|&arc| networks[side].is_session(arc));
        bundles[side].split_at(bundles[side].len() - usize::from(has_session))
    });
    let mut matches = match_physical_links(networks, [old.0, new.0]);
    matches.pairs.extend(old.1.iter().zip(new.1).map(|(&old, &new)| [old, new]));
    matches
}

fn match_physical_links(networks: [&Network; 2], bundles: [&[ArcId]; 2]) -> LinkMatches<ArcId> {
    let match_in_order = || LinkMatches {
        pairs: bundles[0].iter().zip(bundles[1]).map(|(&old, &new)| [old, new]).collect(),
        undecided: Default::default(),
    };
    if bundles[0].len() * bundles[1].len() <= 1 {
        return match_in_order();
    }
    let inventories @ [old, new] = &networks.map(Network::without_events);
    let [columns, new_columns] = inventories.each_ref().map(|inventory| inventory.list_columns()[1].1);
    let is_unchanged = |(&old_arc, &new_arc): (&ArcId, &ArcId)| {
        (old_arc == old_arc.link().forward_arc()) == (new_arc == new_arc.link().forward_arc())
            && columns.iter().all(|column| old.read_directions(old_arc, column) == new.read_directions(new_arc, column))
    };
    if columns == new_columns
        && bundles[0].len() == bundles[1].len()
        && bundles[0].iter().zip(bundles[1]).all(is_unchanged)
    {
        return match_in_order();
    }
    let cells =
        [0, 1].map(|side| bundles[side].iter().map(|&arc| inventories[side].read_link_cells(arc)).collect_vec());
    let LinkMatches { pairs, undecided } = match_links([&cells[0], &cells[1]], LinkEvidence::Cells);
    LinkMatches {
        pairs: pairs.into_iter().map(|[old, new]| [bundles[0][old], bundles[1][new]]).collect(),
        undecided: [0, 1].map(|side| undecided[side].iter().map(|&index| bundles[side][index]).collect()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the old index of each of the `new` rows: `+` for an added one, and `?` for an undecided one.
    fn match_rows(columns: &str, [old, new]: [&str; 2], evidence: LinkEvidence) -> String {
        let [old, new] = [old, new].map(|rows| {
            rows.split(' ').map(|row| LinkCells::from_row(columns.split(',').zip(row.split(',')), false)).collect_vec()
        });
        let LinkMatches { pairs, undecided } = match_links([&old, &new], evidence);
        if evidence == LinkEvidence::Cells {
            let exchanged = match_links([&new, &old], evidence).pairs.into_iter().map(|[new, old]| [old, new]);
            itertools::assert_equal(exchanged.sorted(), pairs.iter().copied().sorted());
        }
        let describe_row = |index| match pairs.iter().find(|pair| pair[1] == index) {
            Some([old, _]) => old.to_string(),
            None => (if undecided[1].contains(&index) { "?" } else { "+" }).to_owned(),
        };
        (0..new.len()).map(describe_row).collect()
    }

    #[test]
    fn links_match_by_id_then_by_equal_cells_then_by_evidence_that_nothing_contradicts() {
        for (columns, old, new, expected) in [
            ("link_id,metric", "a,10 b,20", "b,10 a,20", ["10", "10"]),
            ("link_id,metric", "a,10 b,20", "c,10 d,20", ["++", "++"]),
            ("link_id,metric", "a,10", "b,20", ["0", "0"]),
            ("link_id,metric", ",10 ,20", "a,10 b,20", ["01", "01"]),
            ("circuit,metric", "C1,10 C2,20", "C2,10", ["1", "1"]),
            ("circuit,port", "main,e1 spare,e2", "spare,e1 main,e2", ["??", "??"]),
            ("metric", "10 20", "20 10 30", ["10+", "10+"]),
            ("metric", "10 20", "10 30", ["01", "01"]),
            ("metric", "10 20", "20 30", ["10", "1?"]),
            ("metric", "10 20", "11 21", ["??", "01"]),
            ("metric", "10 20", "30", ["?", "?"]),
            ("metric", "10 10", "11 12", ["01", "01"]),
            ("metric", "10 10", "10", ["0", "?"]),
            ("metric", "10 10", "11 10", ["10", "01"]),
            ("delay_us,metric", "5,10 9,20", "6,10 8,20", ["01", "01"]),
            ("delay_us,metric", "5,10 9,20", "8,20 6,10", ["10", "??"]),
            ("delay_us,metric", "5,10 9,20", "5,20 9,10", ["??", "??"]),
        ] {
            let evidence = [LinkEvidence::Cells, LinkEvidence::CellsAndPosition];
            assert_eq!(evidence.map(|evidence| match_rows(columns, [old, new], evidence)), expected, "{old} to {new}");
        }
    }
}

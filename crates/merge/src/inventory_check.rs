//! Checks a merged inventory after parsing it again: it must differ from each side by exactly the other side's edit.
//!
//! The check reads the values that the engine reads, for each direction of a link. It uses neither the rows nor any
//! decision of the merge.

use crate::conflict::merge_value;
use crate::{Conflict, Excerpt};
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_network::{DEMANDS_FILE, DestinationId, Network};
use std::collections::BTreeMap;
use std::fmt::Display;

/// Names one value of a router, of its links or of a prefix. With an empty `column`, the value says that the row exists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ValueKey<'a> {
    /// The neighbor of a link, or the router of an origination.
    other_router: &'a str,
    parallel_index: usize,
    column: &'a str,
}

/// Returns the first value in which the last of `networks` is not the merge of the base and the two sides.
pub(crate) fn check_inventories(networks: [&Network; 4]) -> Result<(), Conflict> {
    let columns = networks.map(Network::list_columns);
    let [routers_file, links_file, destinations_file] = columns[0].map(|(file, _)| file);
    for (index, file) in [routers_file, links_file, destinations_file].into_iter().enumerate() {
        check_values(file, "header", columns.map(|columns| list_row("", 0, columns[index].1, |_| Some("present"))))?;
    }
    let names = networks.map(|network| network.list_routers().map(|router| network.get_router_name(router)));
    for name in names.into_iter().kmerge().dedup() {
        check_values(routers_file, name, networks.map(|network| list_router_values(network, name)))?;
        check_values(links_file, name, networks.map(|network| list_link_values(network, name)))?;
    }
    let mut checked_sets = HashSet::default();
    for prefix in networks.map(Network::prefixes).into_iter().kmerge().dedup() {
        let destinations = networks.map(|network| Some((network, network.find_destination(prefix)?)));
        if checked_sets.insert(destinations.map(|found| found.map(|(network, id)| network.get_origin_set(id)))) {
            let values = destinations.map(|found| found.into_iter().flat_map(list_origination_values));
            check_values(destinations_file, prefix, values)?;
        }
    }
    let [base, local, deployed, merged] =
        networks.map(|network| network.demands().map(|_| network.list_demands().collect_vec()));
    if merge_value([base, local, deployed]) == Some(merged) {
        return Ok(());
    }
    Err(Conflict::describe_file(DEMANDS_FILE, "the merged matrix is not that of the side that changed it"))
}

fn check_values<'a>(
    file: &str,
    subject: impl Display,
    versions: [impl Iterator<Item = (ValueKey<'a>, &'a str)>; 4],
) -> Result<(), Conflict> {
    let mut values = BTreeMap::<ValueKey, [Option<&str>; 4]>::new();
    for (version, pairs) in versions.into_iter().enumerate() {
        pairs.for_each(|(key, value)| values.entry(key).or_default()[version] = Some(value));
    }
    for (ValueKey { other_router, column, .. }, [base, local, deployed, merged]) in values {
        if merge_value([base, local, deployed]) != Some(merged) {
            let [local, deployed] = [local, deployed].map(|value| {
                let cell =
                    if column.is_empty() { value?.to_owned() } else { format!("{column}={}", value.unwrap_or("")) };
                let words = [&subject.to_string(), other_router, &cell];
                Some(Excerpt::from_text(&words.iter().filter(|word| !word.is_empty()).join(" ")))
            });
            return Err(Conflict { file: file.to_owned(), local, deployed });
        }
    }
    Ok(())
}

fn list_row<'a>(
    other_router: &'a str,
    parallel_index: usize,
    columns: &'a [String],
    get_value: impl Fn(&str) -> Option<&'a str>,
) -> impl Iterator<Item = (ValueKey<'a>, &'a str)> {
    let cells = columns.iter().filter_map(move |column| Some((column.as_str(), get_value(column)?.trim())));
    cells.chain([("", "")]).map(move |(column, value)| (ValueKey { other_router, parallel_index, column }, value))
}

fn list_router_values<'a>(network: &'a Network, name: &str) -> impl Iterator<Item = (ValueKey<'a>, &'a str)> {
    let [(_, columns), ..] = network.list_columns();
    let list_router =
        move |router| list_row("", 0, columns, move |column| network.get_router_attribute(router, column));
    network.find_router(name).into_iter().flat_map(list_router)
}

fn list_link_values<'a>(network: &'a Network, name: &str) -> impl Iterator<Item = (ValueKey<'a>, &'a str)> {
    let [_, (_, columns), _] = network.list_columns();
    let arcs = network.find_router(name).map_or(&[][..], |router| network.get_incoming_arcs(router));
    let parallel_arcs = arcs.chunk_by(|&left, &right| network.get_sender(left) == network.get_sender(right));
    parallel_arcs.flat_map(|arcs| arcs.iter().enumerate()).flat_map(move |(index, &arc)| {
        let neighbor = network.get_router_name(network.get_sender(arc));
        list_row(neighbor, index, columns, move |column| network.get_link_attribute(arc, column))
    })
}

fn list_origination_values(
    (network, destination): (&Network, DestinationId),
) -> impl Iterator<Item = (ValueKey<'_>, &str)> {
    let [.., (_, columns)] = network.list_columns();
    network.get_originations(destination).iter().flat_map(move |&origination| {
        let router = network.get_router_name(origination.router);
        list_row(router, 0, columns, move |column| network.get_origination_attribute(origination, column))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_the_result_with_both_edits() {
        let base = "name,site\na,x\nb,\nc,|router,neighbor,cost\na,b,1\nb,c,1|prefix,router\n::/0,a";
        let local = base.replace("a,b,1", "a,b,2");
        let [deployed, merged] = [base, &local].map(|text| text.replace("::/0,a", "::/0,b"));
        let check_result = |merged: &str| {
            let networks = [base, &local, &deployed, merged].map(|text| {
                let [routers, links, destinations] = text.split('|').collect_array().unwrap();
                Network::from_csv(routers, links, destinations).unwrap()
            });
            check_inventories(networks.each_ref()).map_err(|conflict| conflict.file)
        };
        assert_eq!(check_result(&merged.replace("b,c,1", "c,b,1")), Ok(()));
        for (old, new, file) in [
            ("a,b,2", "a,b,1", "links.csv"),
            ("\nb,c,1", "", "links.csv"),
            ("b,c,1", "b,c,1\nb,c,1", "links.csv"),
            ("a,x", "a,", "routers.csv"),
            ("name,site", "name,city", "routers.csv"),
            ("::/0,b", "::/0,a\n::/0,b", "destinations.csv"),
            ("::/0,b", "::/0,b\n::/1,b", "destinations.csv"),
        ] {
            assert_eq!(check_result(&merged.replace(old, new)), Err(file.to_owned()), "{new}");
        }
    }
}

//! Diffs and merges of inventories.

use metaroute_merge::{Comparison, InventoryDiff, merge_inventories};
use metaroute_network::{GeneratorOptions, Network, generate_network};

const LINK_HEADER: &str = "router,neighbor,delay,cost\n";

fn create_network(links: &str) -> Network {
    Network::from_csv("name\na\nb\nc", &format!("{LINK_HEADER}{links}"), "prefix,router\n10.0.0.0/8,a").unwrap()
}

fn merge_links(links: [&str; 3]) -> Result<String, String> {
    let [base, local, deployed] = links.map(create_network);
    let merge = merge_inventories(&base, &local, &deployed);
    merge
        .conflicts
        .first()
        .map_or(Ok(merge.result.links.replace(LINK_HEADER, "")), |conflict| Err(conflict.to_string()))
}

#[test]
fn written_files_describe_the_same_network() {
    let network = generate_network(GeneratorOptions::SMALL).unwrap().files.parse().unwrap();
    assert!(InventoryDiff::compute(&network, &network.to_files().parse().unwrap()).is_empty());
    let routers = "name,note\na,\"x, \"\"y\"\"\"\nb,\n";
    let links = "router,neighbor,relation,delay,reverse_delay\nb,a,customer,1,2\na,b,peer,3,\n";
    let destinations = "prefix,router,class\n10.0.0.0/8,a,peer\n10.0.0.0/8,b,\n";
    let files = Network::from_csv(routers, links, destinations).unwrap().to_files();
    assert_eq!([files.routers, files.links, files.destinations], [routers, links, destinations]);
}

#[test]
fn rows_and_cells_merge_unless_both_sides_change_one() {
    assert_eq!(
        merge_links(["a,b,1,1", "a,c,5,5\na,b,2,1", "a,b,1,3\nb,c,6,6"]).unwrap(),
        "a,b,2,3\nb,c,6,6\na,c,5,5\n"
    );
    assert_eq!(merge_links(["a,b,1,1\nb,c,1,1", "a,b,1,1", "b,c,1,1\na,b,2,"]).unwrap(), "a,b,2,\n");
    let expected = "  yours:  links.csv: removed\n  theirs: links.csv: a b cost=1 delay=2";
    assert_eq!(merge_links(["a,b,1,1", "", "a,b,2,1"]).unwrap_err(), expected);
    assert!(merge_links(["a,b,1,1", "a,b,2,1", "a,b,3,1"]).is_err());
    assert!(merge_links(["", "a,b,1,1", "b,a,2,2"]).is_err());
    assert!(merge_links(["a,b,1,1\na,b,2,1", "a,b,2,1", "a,b,1,9\na,b,2,1"]).is_err());
}

#[test]
fn a_diff_counts_rows_and_a_reversal_names_them() {
    let [old, new, later] =
        ["a,b,1,1\na,b,2,2\nb,c,1,1", "b,c,4,1\na,c,1,1\na,b,2,2", "b,c,1,7\na,c,1,1\na,b,2,2"].map(create_network);
    let diff = InventoryDiff::compute(&old, &new);
    assert_eq!(diff.to_string(), "links: 1 added, 1 removed, 1 changed");
    assert_eq!(diff.links.samples, ["changed b c: delay \"1\" to \"4\"", "added a c", "removed a b"]);
    let earlier = Comparison::from_inventories(&old, &new).to_change_set();
    let expected = ["removes links.csv: b c cost=1 delay=4", "restores links.csv: b c cost=7 delay=1"];
    assert_eq!(Comparison::from_inventories(&new, &later).take_reversals(&earlier, true), expected);
}

#[test]
fn demands_merge_as_a_whole_file() {
    let create_network = |cost, mbps: Option<u32>| {
        let files = metaroute_network::NetworkFiles {
            routers: "name\na\nb".into(),
            links: format!("router,neighbor,cost\na,b,{cost}"),
            destinations: "prefix,router".into(),
            demands: mbps.map(|mbps| format!("router,destination,mbps\na,::/0,{mbps}")),
        };
        files.parse().unwrap()
    };
    let (base, edited_link) = (create_network(1, Some(1)), create_network(2, Some(1)));
    for (mbps, expected) in [(Some(2), "demands: 1 changed"), (None, "demands: 1 removed")] {
        let merge = merge_inventories(&base, &edited_link, &create_network(1, mbps));
        assert!(merge.conflicts.is_empty());
        assert_eq!(InventoryDiff::compute(&edited_link, &merge.result.parse().unwrap()).to_string(), expected);
        let conflicts = merge_inventories(&base, &create_network(1, Some(3)), &create_network(1, mbps)).conflicts;
        assert_eq!(conflicts[0].file, "demands.csv");
    }
}

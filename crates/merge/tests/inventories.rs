//! Diffs and merges of inventories.

use metaroute_merge::{InventoryDiff, ItemDiff, MergeVersions, merge_inventories};
use metaroute_network::{GeneratorOptions, Network, generate_network};
use proptest::{array::uniform, collection::vec, option, prelude::*};

const LINK_HEADER: &str = "router,neighbor,delay,cost\n";

fn create_network(links: &str) -> Network {
    Network::from_csv("name\na\nb\nc", &format!("{LINK_HEADER}{links}"), "prefix,router\n10.0.0.0/8,a").unwrap()
}

fn merge_links(links: [&str; 3]) -> Result<String, String> {
    let [base, local, deployed] = links.map(create_network);
    let merge = merge_inventories(MergeVersions { base: &base, local: &local, deployed: &deployed });
    merge
        .conflicts
        .first()
        .map_or(Ok(merge.result.files.links.replace(LINK_HEADER, "")), |conflict| Err(conflict.to_string()))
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
    assert!(merge_links(["a,b,1,1", "", "a,c,1,1"]).is_err(), "one side moves the link that the other removes");
    assert!(merge_links(["", "a,b,1,1", "b,a,2,2"]).is_err());
    let bundle = "a,b,1,5\na,b,2,6";
    assert_eq!(merge_links([bundle, "a,b,3,5\na,b,2,6", "a,b,1,7\na,b,2,6"]).unwrap(), "a,b,3,7\na,b,2,6\n");
    assert!(merge_links([bundle, "a,b,2,6\na,b,3,5", "a,b,1,7\na,b,2,6"]).is_err(), "one side moves the link");
    assert!(merge_links(["a,b,1,1\na,b,2,1", "a,b,2,1", "a,b,1,9\na,b,2,1"]).is_err());
}

#[test]
fn a_diff_counts_rows_and_a_reversal_names_them() {
    let [old, new, later] =
        ["a,b,1,1\na,b,2,2\nb,c,1,1", "b,c,4,1\na,c,1,1\na,b,2,2", "b,c,1,7\na,c,1,1\na,b,2,2"].map(create_network);
    let diff = InventoryDiff::compute(&old, &new);
    assert_eq!(diff.to_string(), "links: 1 added, 1 removed, 1 changed");
    assert_eq!(diff.links.samples, ["changed b c: delay \"1\" to \"4\"", "added a c", "removed a b"]);
    let [earlier, later] =
        [(&old, &new), (&new, &later)].map(|(old, new)| ItemDiff::from_inventories(old, new).to_change_set());
    // Only the delay of `b c` is undone.
    assert_eq!([(&earlier.added & &later.removed).len(), (&earlier.removed & &later.added).len()], [1, 1]);
}

#[test]
fn demands_merge_as_a_whole_file() {
    let create_network = |cost, mbps: Option<u32>| {
        let files = metaroute_network::NetworkFiles {
            routers: "name\na\nb".into(),
            links: format!("router,neighbor,cost\na,b,{cost}"),
            destinations: "prefix,router".into(),
            demands: mbps.map(|mbps| format!("router,destination,mbps\na,::/0,{mbps}")),
            sessions: None,
        };
        files.parse().unwrap()
    };
    let (base, edited_link) = (create_network(1, Some(1)), create_network(2, Some(1)));
    for (mbps, expected) in [(Some(2), "demands: 1 changed"), (None, "demands: 1 removed")] {
        let merge =
            merge_inventories(MergeVersions { base: &base, local: &edited_link, deployed: &create_network(1, mbps) });
        assert!(merge.conflicts.is_empty());
        assert_eq!(InventoryDiff::compute(&edited_link, &merge.result.network.unwrap()).to_string(), expected);
        let conflicts = merge_inventories(MergeVersions {
            base: &base,
            local: &create_network(1, Some(3)),
            deployed: &create_network(1, mbps),
        })
        .conflicts;
        assert_eq!(conflicts[0].file, "demands.csv");
        let undo = ItemDiff::from_inventories(&create_network(1, mbps), &edited_link);
        assert_eq!(undo.lines.last().unwrap().to_string(), "demands.csv: a matrix of 1 demands");
    }
}

#[test]
fn edits_of_two_cells_that_set_one_direction_conflict() {
    let [base, local, deployed] = ["1,", "1,2", "5,"].map(|cells| {
        let links = format!("router,neighbor,delay,reverse_delay\na,b,{cells}");
        Network::from_csv("name\na\nb", &links, "prefix,router").unwrap()
    });
    let conflicts = merge_inventories(MergeVersions { base: &base, local: &local, deployed: &deployed }).conflicts;
    assert_eq!(conflicts[0].to_string(), "  yours:  links.csv: b a delay=2\n  theirs: links.csv: b a delay=5");
}

/// The rows that a random inventory may have, each with the index of its file.
const ROWS: [(usize, &str); 8] =
    [(0, "d"), (0, "e"), (1, "a,b"), (1, "c,b"), (1, "a,c"), (2, "::/0,a"), (2, "::/0,b"), (2, "::/1,a")];

/// The two attribute cells of each of [`ROWS`] that exists. 0 is an empty cell.
type Cells = [Option<[u8; 2]>; ROWS.len()];

fn build_network(cells: &Cells, is_reversed: bool) -> Network {
    let mut files =
        ["name,x,y\na,,\nb,,\nc,,\n", "router,neighbor,x,reverse_x\n", "prefix,router,x,y\n"].map(str::to_owned);
    let mut rows = Vec::from_iter(ROWS.iter().zip(cells).filter_map(|(row, cells)| Some((row, (*cells)?))));
    if is_reversed {
        rows.reverse();
    }
    for ((file, key), cells) in rows {
        let [first, second] = cells.map(|cell| ["", "1", "2"][usize::from(cell)]);
        files[*file] += &format!("{key},{first},{second}\n");
    }
    Network::from_csv(&files[0], &files[1], &files[2]).unwrap()
}

/// Returns whether row `index` exists, and its two values. An empty reverse cell has the forward value.
fn list_values(cells: &Cells, index: usize) -> [u8; 3] {
    match cells[index] {
        Some([first, 0]) if ROWS[index].0 == 1 => [1, first, first],
        Some([first, second]) => [1, first, second],
        None => [0; 3],
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn a_merge_has_exactly_both_edits_and_edits_of_different_rows_merge(
        base in uniform(option::weighted(0.8, uniform(0..3_u8))),
        edits in uniform::<_, 2>(vec((0..ROWS.len(), 0..3_usize, 0..3_u8), 1..4)),
    ) {
        let [local, deployed] = edits.each_ref().map(|edits| {
            let mut cells: Cells = base;
            for &(row, column, value) in edits {
                if column == 2 { cells[row] = None } else { cells[row].get_or_insert_default()[column] = value }
            }
            cells
        });
        let merge =
            merge_inventories(MergeVersions { base: &build_network(&base, false), local: &build_network(&local, true), deployed: &build_network(&deployed, false) });
        if !merge.conflicts.is_empty() {
            prop_assert!((0..ROWS.len()).any(|row| local[row] != base[row] && deployed[row] != base[row]));
            return Ok(());
        }
        let expected: Cells = std::array::from_fn(|row| {
            let [base, local, deployed] = [&base, &local, &deployed].map(|cells| list_values(cells, row));
            let [exists, first, second] = std::array::from_fn(|index| {
                let [base, local, deployed] = [base[index], local[index], deployed[index]];
                assert!(local == base || deployed == base || local == deployed, "row {row} has a conflict");
                if local == base { deployed } else { local }
            });
            (exists == 1).then_some([first, second])
        });
        prop_assert_eq!(
            InventoryDiff::compute(&build_network(&expected, false), &merge.result.network.unwrap()),
            InventoryDiff::default()
        );
    }
}

//! Files that a CSV parser alone would misread without an error.

use crate::support::compile_declarations;
use metaroute_network::{ArcId, Network, NetworkFiles, RouterId};
use metaroute_policy::Sources;

fn parse_routers(routers: &str) -> Result<Network, String> {
    Network::from_csv(routers, "router,neighbor", "prefix,router").map_err(|error| error.to_string())
}

fn parse_links(columns_and_rows: &str) -> Result<Network, String> {
    Network::from_csv("name\na\nb", &format!("router,neighbor,{columns_and_rows}"), "prefix,router")
        .map_err(|error| error.to_string())
}

#[test]
fn headers_and_multiline_cells_create_no_router() {
    for routers in [
        "name,\"site\ncode\"\na,1\nb,2",
        "\"site\r\ncode\",name\r\n1,a\r\n2,b\r\n",
        "Name,Site Code\na,1\nName,Site Code\nb,2",
        "name\na\n\u{feff}name\nb",
        "```csv\nname\na\nb\n```",
        "name,note\na,x\rb\n",
        "name,address\r\na,\"1 Main Street\r\nOslo, Norway\"\r\nb,\"\nsay \"\"x\"\"\n\"\r\n",
        "name,rack,note\na,19\",\"two\nlines\"\nb,,\"x,\"",
    ] {
        let network = parse_routers(routers).unwrap();
        assert_eq!((network.router_count(), network.get_router_name(RouterId(1))), (2, "b"), "{routers}");
    }
}

#[test]
fn ambiguous_rows_are_refused() {
    for (routers, expected) in [
        ("name,note\na,x\nb,\"\nc,\"\n", ":3: a pair of quotes"),
        ("name,note,region\r\na,\",x\r\nb,\",y\r\n", ":2: a pair of quotes"),
        ("note;name;region\n\";a\n\";b\n", ":2: a pair of quotes"),
        ("name,note\na,\"large\nb,19\"\n", ":2: a pair of quotes"),
        ("name,note\na,\"\nb,\"quoted\"\n", ":2: a quoted cell has no closing quote"),
        ("name,note,site\na,\"large\nb,x\nc,19\"\n", ":2: a pair of quotes"),
        ("name,note\na,x\nb,\"", ":3: a quoted cell has no closing quote"),
        ("name,\"note\na,x\n", ":1: a quoted cell has no closing quote"),
        ("name,\"site\ncode\"\na,1\na,2", ":4: duplicate router"),
        ("name,region\na,x\nregion,name\ny,b", ":3: a second header row"),
        ("name,ports\na,4\nTotal,4", ":3: \"Total\" has no link"),
    ] {
        let message = parse_routers(routers).unwrap_err();
        assert!(message.contains(expected), "{routers}: {message}");
    }
}

#[test]
fn a_number_with_an_unquoted_comma_is_refused() {
    for (links, number) in [
        ("delay_us,\na,b,1,500", "1,500"),
        ("delay_us,notes\r\na,b,1,500\r\n", "1,500"),
        ("delay_us,owner\na,b,1,500\na,b,900,ops", "1,500"),
        ("delay_us,reverse_delay_us\na,b,1,500,\na,b,7,8", "1,500"),
        ("delay_us,reverse_delay_us\na,b,12,000", "12,000"),
        ("delay_us,owner\na,b,1,5,\na,b,7,", "1,5"),
        // Another row omits its empty cells, so this one may too.
        ("delay_us,metric\na,b,1,500\na,b,2", "1,500"),
        ("delay_us,metric\na,b,1,500\na,b,2\na,b,400,7", "1,500"),
        ("delay_us,bandwidth_mbps,metric\na,b,1,500,40\na,b,2,10\na,b,400,10,7", "1,500"),
    ] {
        let message = parse_links(links).unwrap_err();
        assert!(message.starts_with(&format!("links.csv:2: {number} may be one number")), "{links}: {message}");
    }
    for links in [
        "delay_us,metric,note\na,b,1,500,new\na,b,2,7",
        "delay_us,notes\na,b,1, 500",
        "delay_us,metric\na,b,1,500,\na,b,2,3,",
    ] {
        assert_eq!(parse_links(links).unwrap().get_link_attribute(ArcId(0), "delay_us"), Some("1"), "{links}");
    }
}

#[test]
fn a_spreadsheet_error_is_refused_only_in_a_declared_column() {
    let program = compile_declarations("attribute router.region: optional symbol(4)");
    for value in ["#N/A", "#REF!", "#NAME?", "#####", "Err:502", "#I/T", "#Н/Д"] {
        let error = parse_routers(&format!("name,region\na,x\nb,{value}")).unwrap().bind(&program).unwrap_err();
        let expected = format!("routers.csv:3: router.region is the spreadsheet error {value:?}");
        assert!(error.to_string().starts_with(&expected), "{error}");
        parse_routers(&format!("name,region,note\na,#1,{value}")).unwrap().bind(&program).unwrap();
    }
}

#[test]
fn a_stored_network_with_an_unmarked_spreadsheet_error_binds() {
    let mut bytes = postcard::to_stdvec(&parse_routers("name,region\na,XN/A").unwrap()).unwrap();
    let index = bytes.windows(4).position(|window| window == b"XN/A").unwrap();
    bytes[index] = b'#';
    let network: Network = postcard::from_bytes(&bytes).unwrap();
    let bindings = network.bind(&compile_declarations("attribute router.region: symbol(4)")).unwrap();
    assert_eq!(bindings.symbols(), ["#N/A"]);
}

#[test]
fn spellings_that_look_the_same_are_one_name() {
    let routers = "name,region\ne\u{301},Zürich Ost\nb,Zu\u{308}rich Ost\nc\u{200b},\u{200b} Zürich\u{a0}Ost\u{200e}";
    let mut network = Network::from_csv(routers, "router,neighbor\né,c", "prefix,router").unwrap();
    let policy = "attribute router.region: symbol(1)
        policy hops = distance(max = 9) { originate 0 extend if router.region == \"Zu\u{308}rich Ost\" then add 1 else add 2 }";
    let program = metaroute_policy::compile(&Sources::from_text("test.mr", policy)).unwrap().program;
    let bindings = network.bind(&program).unwrap();
    assert_eq!((bindings.symbols().len(), bindings.warnings().len()), (1, 0));
    for event in ["isolate region=Zu\u{308}rich Ost", "link-down e\u{301} c"] {
        network.apply(&event.parse().unwrap()).unwrap();
    }
    assert!(!network.is_arc_up(ArcId(0)));
}

#[test]
fn adjacent_numbers_are_two_cells_if_quoted_or_in_a_column_of_numbers() {
    let late_number = format!("delay_us,circuit\na,b,1,500\n{}a,b,1,7", "a,b,1,PS-1\n".repeat(200));
    for links in [
        "delay_us,bandwidth_mbps\na,b,1,100\na,b,300,2.5",
        "delay_us,circuit\na,b,1,\"417\"\na,b,1,PS-1",
        "delay_us,circuit,note\na,b,\"1\",417,\"1,417\"\na,b,1,PS-1,",
        &late_number,
    ] {
        assert_eq!(parse_links(links).unwrap().get_link_attribute(ArcId(0), "delay_us"), Some("1"), "{links}");
    }
}

#[test]
fn written_files_parse_to_the_same_network() {
    for rows in ["circuit\na;b;10;417\na;b;10;PS-1", "note\na;b;10;417", "code\na;b;10;000"] {
        let network = Network::from_csv("name\na\nb", &format!("router;neighbor;metric;{rows}"), "prefix,router");
        let files = network.unwrap().to_files();
        let parsed = files.parse().unwrap();
        assert_eq!((parsed.get_link_attribute(ArcId(0), "metric"), parsed.to_files()), (Some("10"), files));
    }
}

#[test]
fn exported_table_may_have_a_numeric_label_after_its_id() {
    let rows = metaroute_network::parse_table("cables.csv", "ID,Label,Side\n1,uplink,a\n2,101,b", &["side"]).unwrap();
    assert_eq!(rows[1].1["label"], "101");
}

#[test]
fn padding_may_precede_a_quoted_cell() {
    for (cell, expected) in
        [("\"leased, wave\"", "leased, wave"), ("\t\"a, \"\"b\"\"\" ", "a, \"b\""), ("\"a\nb\"", "a\nb")]
    {
        let network = parse_links(&format!(" note, drain\na, b, {cell}, no\na, b, \"x, \", yes")).unwrap();
        let cells =
            [(0, "note"), (0, "drain"), (2, "drain")].map(|(arc, name)| network.get_link_attribute(ArcId(arc), name));
        assert_eq!(cells, [expected, "no", "yes"].map(Some));
    }
}

#[test]
fn padded_stray_quotes_are_refused() {
    for routers in [
        "name, note\na, \"new\nb, x\nc, rack 19\"\n",
        "name,note,site\na,\"new\nb,x\nc, 19\"\n",
        "name | note\na | \"\nb | 19\"\n",
        "name, rack, note\na, 1, \"new\nb, 19\"\n",
    ] {
        assert!(parse_routers(routers).unwrap_err().contains(":2: a pair of quotes"), "{routers}");
    }
}

#[test]
fn multiline_prose_may_have_a_comma_without_a_space() {
    for note in ["Main Street 1,\nOslo,\nNorway", "leased\nEUR 1,500 a month", "trunk\nVLANs 10,20,30"] {
        let network = parse_routers(&format!("name,note,region\na,\"{note}\",eu\nb,x,eu")).unwrap();
        assert_eq!(network.get_router_attribute(RouterId(0), "note"), Some(note));
    }
}

#[test]
fn written_cell_may_have_lines_that_resemble_rows() {
    for routers in ["name;vlans\na;\"10\n20,30\"", "name;vlans;region\na;\"10\n20,30\";eu"] {
        let network = parse_routers(routers).unwrap().to_files().parse().unwrap();
        assert_eq!(network.get_router_attribute(RouterId(0), "vlans"), Some("10\n20,30"));
    }
}

#[test]
fn a_split_number_before_an_optional_column_is_not_silently_misread() {
    let list_warnings = |network: &Network| Vec::from_iter(network.list_file_warnings());
    let files = NetworkFiles {
        routers: "name,rack,floor\na,1,500\nb,2,".to_owned(),
        links: "router,neighbor,delay_us,metric\na,b,1,500\na,b,400,\na,b,2,500\na,b,400,7".to_owned(),
        destinations: "prefix,router,med,tag\n::/0,a,1,500\n::/0,b,2,".to_owned(),
        demands: Some("router,destination,mbps,peak\na,::1,1,500\nb,::1,2,".to_owned()),
        sessions: None,
    };
    let network = files.parse().unwrap();
    for ((name, _), warning) in itertools::zip_eq(files.list_files(), list_warnings(&network)) {
        assert!(warning.starts_with(&format!("{name}:2: 1,500 is read as two cells")), "{warning}");
        assert_eq!(warning.ends_with("(first of 2 rows)"), name == "links.csv");
    }
    let written = network.to_files();
    assert!(written.links.contains("\n\"a\",\"b\",\"1\",\"500\"\na,b,400,\n"), "{}", written.links);
    assert_eq!(list_warnings(&written.parse().unwrap()), [""; 0]);
    for rows in ["1,\"500\"\na,b,400,", "1, 500\na,b,400,", "500,100\na,b,300,100"] {
        assert_eq!(list_warnings(&parse_links(&format!("delay_us,metric\na,b,{rows}")).unwrap()), [""; 0], "{rows}");
    }
}

#[test]
fn middle_line_of_a_note_may_have_a_comma() {
    for note in ["ports\n1,2\nspare", "Patched to ports\n1,2\nin March", "Main Street 1,\nOslo,\nViken, Norway"] {
        let network = parse_routers(&format!("name,note,site\na,\"{note}\",x\nb,y,x")).unwrap();
        assert_eq!(network.get_router_attribute(RouterId(0), "note"), Some(note));
    }
}

#[test]
fn address_of_several_lines_may_be_in_any_column() {
    for address in ["1 Main Street\nOslo, Norway", "1 Main Street, Oslo, Norway\nbasement"] {
        for template in ["note,name,site\nNOTE,a,x", "site,note,name\nx,NOTE,a", "name,note,site\na,NOTE,x"] {
            let network = parse_routers(&template.replace("NOTE", &format!("\"{address}\""))).unwrap();
            assert_eq!(network.get_router_attribute(RouterId(0), "note"), Some(address));
        }
        Network::from_csv("name\na\nb", &format!("note,router,neighbor\n\"{address}\",a,b"), "prefix,router").unwrap();
    }
    Network::from_csv("name\na\nb", "router,note,neighbor\na,\"Gate 1, Oslo\nViken, Norway\",b", "prefix,router")
        .unwrap();
}

#[test]
fn stray_quotes_around_a_row_with_an_empty_last_cell_are_refused() {
    let message = parse_routers("name,note,site\na,\"new\nb,x,\nc, 19\"\n").unwrap_err();
    assert!(message.contains(":2: a pair of quotes"), "{message}");
}

#[test]
fn quoted_line_is_a_link_only_if_it_names_a_router() {
    for (note, is_link) in [
        ("new\nb, a, rack 19", true),
        ("new\nb,a\n# rack 19", true),
        ("new\nb,typo,19", true),
        ("new\nb,a", true),
        ("VLANs\n10,20,30", false),
        ("new\nb,a,x\na,b", true),
        ("Main Street\na, Norway\nEurope", false),
        ("patched at\nb, port 3, left", false),
    ] {
        match parse_links(&format!("note\na,b,\"{note}\"\n")) {
            Ok(network) => assert_eq!((network.get_link_attribute(ArcId(0), "note"), is_link), (Some(note), false)),
            Err(message) => assert!(is_link && message.contains(":2: a pair of quotes"), "{note}: {message}"),
        }
        let written = parse_links(&format!("note\n\"a\",\"b\",\"{note}\"\n")).unwrap().to_files();
        assert_eq!(written.parse().unwrap().get_link_attribute(ArcId(0), "note"), Some(note));
    }
}

#[test]
fn stray_quotes_are_refused_if_their_notes_have_commas() {
    for template in [
        "FIRST,SECOND,note\nKEY,b,OPEN\nKEY,c,CLOSE",
        "FIRST,SECOND,note,site\nKEY,b,OPEN,x\nKEY,c,CLOSE,x",
        "FIRST,note,SECOND\nKEY,OPEN,b\nKEY,CLOSE,c",
        "note,FIRST,SECOND,site\nOPEN,KEY,b\nCLOSE,KEY,c",
    ] {
        for [open, close] in [["\"new, untested", "19\""], ["\"new", "old, 19\""], ["\"a, b, c", "old, 19\""]] {
            let text = template.replace("OPEN", open).replace("CLOSE", close);
            let [links, destinations] = [["router", "neighbor", "a"], ["prefix", "router", "::/0"]]
                .map(|[first, second, key]| text.replace("FIRST", first).replace("SECOND", second).replace("KEY", key));
            for [links, destinations] in [[&*links, "prefix,router"], ["router,neighbor", &destinations]] {
                let message = Network::from_csv("name\na\nb\nc", links, destinations).expect_err(&text).to_string();
                assert!(message.contains(":2: a pair of quotes"), "{text}: {message}");
            }
        }
    }
}

#[test]
fn a_line_of_a_note_is_no_row_if_a_key_has_the_wrong_form() {
    let routers = "name\nams\nfra\nlon";
    for note in ["x\n#fra,lon\nend", "x\n# fra,lon", "x\n#fra,lon"] {
        let links = format!("router,neighbor,note\nams,fra,\"{note}\"\n");
        let network = Network::from_csv(routers, &links, "prefix,router").unwrap();
        assert_eq!(network.get_link_attribute(ArcId(0), "note"), Some(note));
        let network = parse_routers(&format!("name,note\nams,\"{note}\"\n")).unwrap();
        assert_eq!(network.get_router_attribute(RouterId(0), "note"), Some(note));
    }
    for (note, is_row) in [("x\nfra,lon", false), ("x\nfra,lon,5\nend", false), ("x\n1::/16,lon,5,y", true)] {
        let [destinations, demands] = ["prefix,router,med", "destination,router,mbps"]
            .map(|columns| format!("{columns},note\n::/0,ams,5,\"{note}\"\n"));
        for (destinations, demands) in [(destinations, None), ("prefix,router".to_owned(), Some(demands))] {
            let files = NetworkFiles {
                routers: routers.into(),
                links: "router,neighbor".into(),
                destinations,
                demands,
                sessions: None,
            };
            assert_eq!(files.parse().is_err(), is_row, "{files:?}");
        }
    }
}

#[test]
fn a_valid_row_of_two_numbers_is_read_as_such() {
    let network = parse_links("delay_us,metric\na,b,1,500\na,b,400,7").unwrap();
    assert_eq!(
        ["delay_us", "metric"].map(|column| network.get_link_attribute(ArcId(0), column)),
        [Some("1"), Some("500")]
    );
    assert!(parse_links("delay_us,metric\na,b,1,500,7\na,b,400,7").is_err(), "the row of a split number is too long");
}

#[test]
fn stray_quotes_do_not_silently_join_two_unlinked_routers() {
    let network = parse_routers("name,note\na,\"new\nb, rack 19\"\n").unwrap();
    let warning = network.list_file_warnings().next().unwrap();
    assert!(warning.starts_with("routers.csv:2: a pair of quotes joins several lines"), "{warning}");
    assert_eq!(network.to_files().parse().unwrap().list_file_warnings().count(), 0);
}

use itertools::Itertools;
use metaroute_network::{Network, NetworkError, NetworkFiles};

fn parse_demands(capacity: &str, demands: Option<&str>) -> Result<Network, NetworkError> {
    let links = format!("router,neighbor,bandwidth_mbps\na,b,{capacity}");
    let (routers, destinations) = ("name\na\nb".into(), "prefix,router".into());
    NetworkFiles { routers, links, destinations, demands: demands.map(str::to_owned), sessions: None }.parse()
}

#[test]
fn spreadsheet_rows_are_summed_and_survive_storage_and_export() {
    let text =
        "\u{feff}Mbps;Router;Destination\r\n 1.5 ;b;10.0.0.1\r\n\r\n2e3;a;2001:DB8::/32\r\n1_000;b;10.0.0.1/32\r\n";
    let network = parse_demands("10", Some(text)).unwrap();
    let decoded: Network = postcard::from_bytes(&postcard::to_stdvec(&network).unwrap()).unwrap();
    for network in [network.to_files().parse().unwrap(), decoded, network] {
        let mut rows = network.list_demands().map(|(target, router, rate)| format!("{target} {router} {rate}"));
        assert_eq!(rows.join(", "), "10.0.0.1/32 b 1001500000, 2001:db8::/32 a 2000000000");
    }
}

#[test]
fn demands_only_extend_the_stored_encoding() {
    let texts = [None, Some("router,destination,mbps\na,::/0,1")];
    let [plain, extended] = texts.map(|text| postcard::to_stdvec(&parse_demands("", text).unwrap()).unwrap());
    assert!(extended.starts_with(&plain));
    assert!(postcard::from_bytes::<Network>(&plain).unwrap().demands().is_none());
    assert!(postcard::from_bytes::<Network>(&extended[..extended.len() - 1]).is_err());
}

#[test]
fn invalid_rows_are_refused_with_their_line() {
    for (capacity, row, expected) in [
        ("1", "z,::/0,1", "demands.csv:2: unknown router \"z\""),
        ("1", "a,b,1", "demands.csv:2: invalid prefix \"b\""),
        ("1", "a,::/0,-1", "demands.csv:2: mbps is \"-1\""),
        ("1", "a,::/0,NaN", "demands.csv:2: mbps is \"NaN\""),
        ("1", "a,::/0,", "demands.csv:2: mbps is \"\""),
        ("1", "a,::/0,1,500", "demands.csv:2: cell \"500\" has no column"),
        ("1", "a,::/0,1e12\nb,::/0,1e12", "demands.csv: the demands sum to more than 1e12 Mb/s"),
        ("10G", "a,::/0,1", "links.csv:2: bandwidth_mbps is \"10G\""),
    ] {
        let message =
            parse_demands(capacity, Some(&format!("router,destination,mbps\n{row}"))).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
    let mut network = parse_demands("1", Some("router,destination,mbps")).unwrap();
    let problem = network.apply(&"link-set a b bandwidth_mbps=fast".parse().unwrap()).unwrap_err();
    assert!(problem.to_string().starts_with("bandwidth_mbps is \"fast\""));
    let message = parse_demands("1", Some("router,destination,mbps,notes\na,::/0,1,500")).unwrap_err().to_string();
    assert!(message.contains("1,500 may be one number"), "{message}");
}

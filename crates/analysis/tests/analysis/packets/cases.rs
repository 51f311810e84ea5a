//! Small networks whose results are known.

use super::{compare_states, explain_packet};
use crate::support::create_policy;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;

const DEFLECTION: &str = "198.51.100.0/24,owner\n198.51.100.0/25,other";
const HIJACK: &str = "198.51.100.0/24,owner\n198.51.100.0/25,other\n198.51.100.128/25,other";
const EDGE_FILTER: &str = r#"deny router.name == "edge" and prefix in [0.0.0.0/0 ge 25]"#;
const ROUTERS: &str = "name,region,role\nedge,x,access\ncore,x,\nowner,x,\nuntrusted,y,\nother,z,";
const LINKS: &str = "router,neighbor,delay_us\nedge,core,1\ncore,owner,1\ncore,untrusted,1\nuntrusted,other,1";

fn create_network(originations: &str) -> Network {
    Network::from_csv(ROUTERS, LINKS, &format!("prefix,router\n{originations}")).unwrap()
}

fn compare_inventories(old: &Network, new: &Network, assertions: &str) -> Comparison {
    let policy = create_policy("delay, hops", "");
    compare_states(Some((old, &policy)), (new, &policy), assertions, &[], 2)
}

#[test]
fn explanation_shows_where_the_match_changes() {
    let (network, policy) = (create_network(DEFLECTION), create_policy("delay, hops", EDGE_FILTER));
    for destination in ["198.51.100.1", "198.51.100.64/26"] {
        let explanation = explain_packet(&network, &policy, "edge", destination);
        assert_eq!(explanation.path, ["edge", "core", "owner"]);
        let expected =
            "visits edge core untrusted other, matching 198.51.100.0/24 from edge, then 198.51.100.0/25 from core.";
        assert!(render_explanation(&explanation, Format::Text).contains(expected), "{explanation:?}");
    }
}

#[test]
fn assertions_judge_deflected_packets() {
    let assertions = "avoid name=untrusted from name=edge
        max hops 2 from name=edge
        prohibited from name=edge to 198.51.100.0/25";
    let state = (&create_network(DEFLECTION), &create_policy("delay, hops", EDGE_FILTER));
    let [avoid, max, prohibited] = compare_states(None, state, assertions, &[], 2).assertions.try_into().unwrap();
    assert_eq!((avoid.violation_count, avoid.no_alternative_count, max.measured_value), (1, 0, Some(3)));
    assert!(prohibited.holds && prohibited.warning.unwrap().contains("along edge core untrusted other"));
}

#[test]
fn longer_prefixes_that_capture_a_destination_are_reported() {
    let assertions = "origin name=owner to 198.51.100.0/24\norigin name=owner to 198.51.100.0/24 exact";
    for (originations, expected) in [(HIJACK, 10), (DEFLECTION, 5)] {
        let comparison =
            compare_inventories(&create_network("198.51.100.0/24,owner"), &create_network(originations), assertions);
        assert_eq!(comparison.diff.unwrap().origin_changed_count, expected);
        itertools::assert_equal(comparison.assertions.iter().map(AssertionResult::new_violation_count), [expected; 2]);
    }
}

#[test]
fn packets_are_dropped_if_their_endpoint_originates_the_match_of_another_owner() {
    let destinations =
        "prefix,router,origin_as,class\n10.0.0.0/8,owner,1\n10.7.0.0/16,owner,2,peer\n10.7.7.0/24,other,2";
    let network = Network::from_csv(ROUTERS, LINKS, destinations).unwrap();
    let [base, policy] = [24, 16].map(|length| {
        let text = format!("policy test = distance(max = 9) {{ originate if prefix in [10.0.0.0/8 ge {length}] then prohibit else 0  extend add 1 }}");
        metaroute_policy::Sources::from_text("test.mr", text).into()
    });
    let comparison = compare_states(Some((&network, &base)), (&network, &policy), "reachable to 10.7.7.0/24", &[], 1);
    assert_eq!(comparison.assertions[0].new_violation_count(), 5);
}

#[test]
fn missing_destination_is_a_regression_only_in_the_change_that_removes_it() {
    let assertions = "reachable to 192.0.2.0/24\nreachable to 192.0.2.1\nmax hops 1 to 192.0.2.0/24";
    let [old, new] = ["192.0.2.0/24,edge", DEFLECTION].map(create_network);
    let list_outcomes = |base| {
        let results = compare_inventories(base, &new, assertions).assertions;
        assert!(results.iter().all(|result| result.warning.as_ref().unwrap().starts_with("no destination")));
        results.iter().map(|result| (result.violation_count, result.is_regression())).collect_vec()
    };
    assert_eq!(list_outcomes(&old), [(5, true), (5, true), (0, false)]);
    assert_eq!(list_outcomes(&new), [(0, false), (5, false), (0, false)]);
}

#[test]
fn missing_column_is_a_regression_only_in_the_change_that_removes_it() {
    let old = create_network(DEFLECTION);
    let new =
        Network::from_csv(&ROUTERS.replace("role", "kind"), LINKS, &format!("prefix,router\n{DEFLECTION}")).unwrap();
    let [removing, later] =
        [&old, &new].map(|base| compare_inventories(base, &new, "reachable from role=access").assertions.remove(0));
    assert!(removing.is_regression() && !later.is_regression());
    assert_eq!([removing.error.unwrap(), later.warning.unwrap()], ["no router has role `access`"; 2]);
}

#[test]
fn rule_is_the_cause_of_its_loss_when_the_inventory_changes_too() {
    let [base, policy] = ["", EDGE_FILTER].map(|rules| create_policy("delay, hops", rules));
    let (routers, links) = (format!("{ROUTERS}\nadded,x,"), format!("{LINKS}\nadded,core,1"));
    let network = Network::from_csv(&routers, &links, &format!("prefix,router\n{DEFLECTION}")).unwrap();
    let comparison = compare_states(Some((&create_network(DEFLECTION), &base)), (&network, &policy), "", &[], 1);
    let causes = comparison.diff.unwrap().causes.into_iter().map(|cause| cause.description).collect_vec();
    assert_eq!(
        causes,
        [format!("prohibited by test.mr:6: {EDGE_FILTER}"), "the router is new; routers.csv adds added".into()]
    );
}

#[test]
fn only_a_negative_assertion_may_select_no_destination() {
    let validate = |text| {
        Assertions::parse("intent.txt", text)?.validate((&create_network(DEFLECTION), &Default::default()), None)
    };
    assert_eq!(validate("prohibited to 10.0.0.0/8, 0.0.0.0/0 ge 26\nunreachable to 10.0.0.1"), Ok(()));
    for (text, expected) in [
        ("reachable to 10.0.0.1", "no destination contains 10.0.0.1"),
        ("reachable to 0.0.0.0/0 exact", "no destination is equal to 0.0.0.0/0"),
        ("origin name=owner to 0.0.0.0/0 ge 26", "no destination within 0.0.0.0/0 has a length from 26 to 32"),
        ("reachable to 10.0.0.0/8 le 7", "invalid lengths for `10.0.0.0/8`: expected 8 <= ge <= le <= 32"),
        ("reachable to 10.0.0.0/8 ge", "expected a prefix length after `10.0.0.0/8 ge`"),
        ("reachable from region=y and role=access", "no router satisfies all conditions on region, role"),
    ] {
        assert_eq!(validate(text).unwrap_err().to_string(), format!("intent.txt:1: {expected}"));
    }
}

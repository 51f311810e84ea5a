//! The origin validation of `docs/language.md`, through the command line.

mod common;

use common::{get_repository_path, run_json, write_file};
use tempfile::TempDir;

#[test]
fn documented_validation_drops_invalid_routes_and_changes_no_tie() {
    let manual = std::fs::read_to_string(get_repository_path("docs/language.md")).unwrap();
    let recipe = manual.split("```").find_map(|block| block.strip_prefix("text\nlet origin_as")).unwrap();
    let declarations = "attribute router.asn: 1..4_294_967_295  attribute link.relation: enum(peer)
        let hops = distance(max = 9) { originate 0 extend add 1 }";
    let directory = TempDir::new().unwrap();
    write_file(&directory, "routers.csv", "name,asn\nhub,65000\nx,65002\ny,65001");
    write_file(&directory, "links.csv", "router,neighbor,relation\nhub,x,peer\nhub,y,peer");
    write_file(&directory, "destinations.csv", "prefix,router\n10.0.0.0/8,x\n10.0.0.0/8,y");
    let simulate_policy = |body: &str| {
        let policy = write_file(&directory, "policy.mr", format!("{declarations}\n{body}"));
        run_json(0, &[&"simulate", &policy, &"--network", &directory.path()])["phases"][0].clone()
    };
    let base = simulate_policy("policy base = hops");
    for (vrp, is_unchanged, routed_count) in
        [("AS1,11.0.0.0/8", true, 3), ("AS65001,10.0.0.0/8", false, 3), ("AS1,10.0.0.0/8", false, 2)]
    {
        write_file(&directory, "vrps.csv", format!("ASN,IP Prefix,Max Length\n{vrp},8"));
        let phase = simulate_policy(&format!("let origin_as{recipe}"));
        assert_eq!(phase["forwarding_digest"] == base["forwarding_digest"], is_unchanged, "{vrp}");
        assert_eq!(phase["routed_count"], routed_count, "{vrp}");
    }
}

#[test]
fn unused_fields_of_an_export_do_not_count_toward_the_size_of_the_policy() {
    let directory = TempDir::new().unwrap();
    let row = format!("{},AS1,10.0.0.0/8,8\n", "x".repeat(1 << 20));
    write_file(&directory, "vrps.csv", format!("URI,ASN,IP Prefix,Max Length\n{}", row.repeat(129)));
    let policy = r#"attribute router.asn: 1..9
        policy p = distance(max = 9) { originate if rpki_valid("vrps.csv", router.asn) then 0 else 1 extend add 1 }"#;
    let path = write_file(&directory, "policy.mr", policy);
    run_json(0, &[&"check", &path]);
    assert!(metaroute_policy::Sources::load(&path).unwrap().files["vrps.csv"].len() < 4096);
}

#[test]
fn an_export_that_is_cut_off_between_two_rows_is_refused_against_its_base() {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "routers.csv", "name,asn\na,1");
    write_file(&directory, "links.csv", "router,neighbor");
    write_file(&directory, "destinations.csv", "prefix,router\n192.0.2.0/24,a");
    let write_policy = |name: &str, row_count: u32| {
        let rows = (0..row_count).map(|index| format!("AS{index},10.{}.{}.0/24,24,ripe\n", index / 256, index % 256));
        let text = format!("ASN,IP Prefix,Max Length,Trust Anchor\n{}", String::from_iter(rows));
        write_file(&directory, &format!("{name}.csv"), text);
        let policy = format!(
            "attribute router.asn: 1..9\npolicy p = distance(max = 9) {{ \
             originate if rpki_invalid(\"{name}.csv\", router.asn) then prohibit else 0  extend add 1 }}"
        );
        write_file(&directory, &format!("{name}.mr"), policy)
    };
    let judge_refresh = |status, [old_count, count]: [u32; 2], flag: &str| {
        let (base, policy) = (write_policy("old", old_count), write_policy("new", count));
        run_json(status, &[&"simulate", &policy, &"--network", &directory.path(), &"--base", &base, &"--gate", &flag])
    };
    assert_eq!(
        judge_refresh(1, [10_000, 9_799], "--allow-loss")["gate_reason"],
        "new.csv has 9,799 ROAs instead of 10,000, as if its download was cut off (--allow truncation accepts that)"
    );
    judge_refresh(0, [10_000, 9_799], "--allow=truncation");
    judge_refresh(0, [10_000, 9_800], "--allow-loss");
    judge_refresh(0, [100, 1], "--allow-loss");
    judge_refresh(1, [101, 1], "--allow-loss");
}

//! What `explain`, `sweep` and `survives` report about failures, on networks of a few routers.

mod common;

use common::*;
use serde_json::{Value, json};
use tempfile::TempDir;

const HOPS: &str = "distance(max = 255) { originate 0  extend add 1 }";

/// Writes `files` and `hops.mr`. Spaces separate the rows of a CSV file.
fn write_files(files: &[(&str, &str)]) -> TempDir {
    let directory = TempDir::new().unwrap();
    write_file(&directory, "hops.mr", format!("policy example = {HOPS}"));
    write_file(&directory, "destinations.csv", "prefix,router\n10.0.0.0/16,a");
    for &(name, text) in files {
        write_file(&directory, name, if name.ends_with(".csv") { text.replace(' ', "\n") } else { text.into() });
    }
    directory
}

#[track_caller]
fn run_in_directory(directory: &TempDir, expected_status: i32, arguments: &str) -> Value {
    let mut command = create_command(&[]);
    command.args(arguments.split(' ')).args(["--network=.", "--json"]).current_dir(directory);
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn path_without_failures_is_the_path_that_is_selected_with_every_link_up() {
    let policy = r#"
        attribute link.cost: 1..100
        attribute router.region: symbol(8)
        let cost = distance(max = 9999) { originate 0  extend add link.cost }
        let regions = tags(router.region, rank = none) { originate {}  extend insert neighbor.region }
        policy example = filter(lex(cost, regions)) { deny router.name == "d" and route.regions has "y" }"#;
    // `b` replaces the direct route, which `d` would accept. The two routes of `e` tie.
    let directory = write_files(&[
        ("routers.csv", "name,region a,x b,x c,y d,x e,x f,x"),
        ("links.csv", "router,neighbor,cost a,b,100 a,c,1 c,b,1 b,d,1 c,e,2 b,e,1 a,f,1"),
        ("policy.mr", policy),
        ("events.txt", "link-down a f\nlink-down c e\nlink-down b e"),
    ]);
    for (router, expected) in [("d", json!([])), ("e", json!(["e", "b", "c", "a"]))] {
        let arguments = format!("explain {router} 10.0.0.0/16 --policy=policy.mr --events=events.txt");
        assert_eq!(run_in_directory(&directory, 0, &arguments)["path_without_failures"], expected);
    }
}

#[test]
fn pairs_select_every_spelling_of_a_declared_value() {
    let policy = format!("attribute link.kind: enum(land, subsea)\nattribute link.tier: 1..9\npolicy example = {HOPS}");
    let directory = write_files(&[
        ("routers.csv", "name a b c"),
        ("links.csv", "router,neighbor,kind,tier a,b,land,2 a,b,subsea,1 a,c,subsea,1 b,c,Subsea,1.0"),
        ("policy.mr", &policy),
        ("intent.txt", "reachable"),
    ]);
    for selector in ["kind=subsea", "tier=1"] {
        let arguments = format!("sweep policy.mr --assertions=intent.txt --pairs={selector}");
        assert_eq!(run_in_directory(&directory, 1, &arguments)["failure_count"], 3);
    }
}

#[test]
fn search_finds_the_pairs_that_cut_off_a_router_and_overload_a_link() {
    // `d` has three paths to `a`. Only the last one is too narrow, and a duct holds both links of the other two at `d`.
    let directory = write_files(&[
        ("routers.csv", "name a b c d"),
        ("links.csv", "router,neighbor,bandwidth_mbps,srlg a,d,100,duct a,b,100, b,d,100,duct a,c,10, c,d,100,"),
        ("demands.csv", "router,destination,mbps d,10.0.0.1,30"),
        ("intent.txt", "reachable from name=d\nmax utilization 90%"),
    ]);
    let arguments = "sweep hops.mr --assertions=intent.txt --pairs=any --worst=1";
    let report = run_in_directory(&directory, 1, arguments);
    assert_eq!(report["failure_count"], 45);
    let [worst, load] = [&report["failures"][0], &report["pair_search"]["worst_loads"][0]];
    assert_eq!((&worst["name"], &worst["lost_count"]), (&json!("a c + srlg duct"), &json!(2)));
    assert_eq!(load["link"], json!({"router": "c", "neighbor": "a", "load_mbps": 30.0, "utilization": 3.0}));

    let report = run_in_directory(&directory, 1, &format!("{arguments} --failures=link"));
    assert_eq!(report["failure_count"], 5 + 10);
    assert_eq!(report["failures"][0]["broken_assertions"][0]["text"], "max utilization 90%");
    let error = run_in_directory(&directory, 2, "sweep hops.mr --pairs=any --worst=0");
    assert!(error["error"].as_str().unwrap().contains("from 1 to 10000"), "{error}");
}

#[test]
fn search_refuses_a_policy_with_an_aggregate() {
    let policy = format!("policy example = filter({HOPS}) {{ aggregate 10.0.0.0/16 at true from true }}");
    let directory = write_files(&[
        ("routers.csv", "name a b c"),
        ("links.csv", "router,neighbor a,b a,c b,c"),
        ("destinations.csv", "prefix,router 10.0.0.0/16,a 10.0.1.0/24,b"),
        ("policy.mr", &policy),
    ]);
    assert_eq!(run_in_directory(&directory, 0, "sweep policy.mr --pairs=any")["failure_count"], 15);
    let error = run_in_directory(&directory, 2, "sweep policy.mr --pairs=any --worst=5");
    assert!(error["error"].as_str().unwrap().contains("`aggregate`"), "{error}");
}

#[test]
fn comparison_applies_both_failures_of_a_pair_to_the_base() {
    // `d` loses its third path. The extra router shifts the ids of the base.
    let links = "router,neighbor a,b a,c a,d b,d";
    let changed = write_files(&[("routers.csv", "name a b c d"), ("links.csv", links)]);
    let base = write_files(&[("routers.csv", "name a aa b c d"), ("links.csv", &format!("{links} c,d a,aa"))]);
    let arguments = format!("sweep hops.mr --pairs=any --base-network={}", base.path().display());
    let report = run_in_directory(&changed, 0, &arguments);
    let count_lost_routes = |name: &str| {
        let mut failures = report["failures"].as_array().unwrap().iter();
        failures.find(|failure| failure["name"] == name).map(|failure| failure["lost_count"].clone())
    };
    assert_eq!(count_lost_routes("a d + router b"), Some(json!(1)));
    assert_eq!(count_lost_routes("a b + router d"), None);
}

#[test]
fn rounding_among_parallel_links_breaks_no_utilization_limit() {
    let [base, changed] = [(); 2].map(|()| {
        write_files(&[
            ("routers.csv", "name a b"),
            ("links.csv", "router,neighbor,bandwidth_mbps a,b,40 a,b,40 a,b,40 a,b,40"),
            ("demands.csv", "router,destination,mbps b,10.0.0.1,50 b,10.0.1.1,50"),
            ("intent.txt", "max utilization 70%"),
        ])
    });
    write_file(&base, "destinations.csv", "prefix,router\n10.0.0.0/16,a\n10.0.1.0/24,a");
    let arguments = format!("sweep hops.mr --assertions=intent.txt --base-network={}", base.path().display());
    assert_eq!(run_in_directory(&changed, 0, &arguments)["failures"], json!([]));
}

#[test]
fn failure_under_which_both_versions_drop_all_traffic_is_neither_worse_nor_better() {
    let directory = write_files(&[
        ("routers.csv", "name a b"),
        ("links.csv", "router,neighbor a,b"),
        ("demands.csv", "router,destination,mbps b,10.0.0.1,100"),
        ("filter.mr", &format!("policy example = filter({HOPS}) {{ deny prefix in [10.0.0.0/16 exact] }}")),
    ]);
    for policies in ["hops.mr --base=filter.mr", "filter.mr --base=hops.mr"] {
        assert_eq!(
            run_in_directory(&directory, 0, &format!("sweep {policies} --failures=link"))["failures"],
            json!([])
        );
    }
}

#[test]
fn restored_traffic_does_not_offset_other_traffic_that_a_failure_drops() {
    let create_filter = |condition: &str| format!("policy example = filter({HOPS}) {{ deny {condition} }}");
    let directory = write_files(&[
        ("routers.csv", "name a b c"),
        ("links.csv", "router,neighbor a,b a,c b,c"),
        ("destinations.csv", "prefix,router 10.0.0.0/16,a 10.1.0.0/16,a"),
        ("demands.csv", "router,destination,mbps c,10.0.0.1,100 b,10.1.0.1,50"),
        ("old.mr", &create_filter("prefix in [10.0.0.0/16 exact]")),
        ("new.mr", &create_filter("prefix in [10.1.0.0/16 exact] and neighbor.name == \"c\"")),
    ]);
    for (policies, field) in [("new.mr --base=old.mr", "traffic"), ("old.mr --base=new.mr", "base_traffic")] {
        let report = run_in_directory(&directory, 0, &format!("sweep {policies} --failures=link"));
        assert_eq!(report["failures"][0][field]["dropped_mbps"], 50.0, "{report}");
    }
}

#[test]
fn selector_that_excludes_every_spelling_of_a_value_is_an_error() {
    let directory = write_files(&[
        ("routers.csv", "name,role a,edge b,Edge"),
        ("links.csv", "router,neighbor a,b"),
        ("policy.mr", &format!("attribute router.role: enum(edge, core)\npolicy example = {HOPS}")),
        ("intent.txt", "survives link from role!=edge"),
    ]);
    let report = run_in_directory(&directory, 2, "simulate policy.mr --assertions=intent.txt");
    assert!(report.to_string().contains("no router satisfies"), "{report}");
}

#[test]
fn event_does_not_multiply_the_work_of_a_failing_survives_assertion() {
    // In a chain, every link failure stops packets.
    let [routers, links, destinations] = ["r{0}", "r{0},r{1}", "10.0.{0}.0/24,r{0}"].map(|row| {
        let rows = (1..40).map(|index| row.replace("{0}", &index.to_string()).replace("{1}", &(index - 1).to_string()));
        rows.collect::<Vec<_>>().join(" ")
    });
    // These add one group to the sweep, but much to a search for events.
    let hosts = (0..40_000).map(|index| format!(" 10.1.{}.{}/32,r0", index / 256, index % 256)).collect::<String>();
    let directory = write_files(&[
        ("routers.csv", &format!("name r0 {routers}")),
        ("links.csv", &format!("router,neighbor {links}")),
        ("destinations.csv", &format!("prefix,router {destinations}{hosts}")),
        ("intent.txt", "survives link"),
    ]);
    let [intact_time, event_time] = ["wait", "withdraw 10.1.0.0/32"].map(|event| {
        write_file(&directory, "events.txt", event);
        let script = "TIMEFORMAT=%U; time \"$0\" simulate hops.mr --base=hops.mr --network=. --events=events.txt \
                      --assertions=intent.txt --threads=1 &>report.txt";
        let mut command = std::process::Command::new("bash");
        command.args(["-c", script, env!("CARGO_BIN_EXE_metaroute")]).env("LC_ALL", "C").current_dir(&directory);
        let output = command.output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        String::from_utf8_lossy(&output.stderr).trim().parse::<f64>().unwrap()
    });
    assert!(event_time < 8.0 * intact_time + 0.2, "CPU seconds: {event_time} with the event, {intact_time} without");
}

#[test]
fn policy_from_a_pipe_is_read_once() {
    let directory = write_files(&[
        ("routers.csv", "name a b"),
        ("links.csv", "router,neighbor a,b"),
        ("events.txt", "isolate name=b"),
    ]);
    for arguments in ["diff --base=hops.mr", "sweep", "explain b 10.0.0.1 --allow-unsafe --policy"] {
        let script = format!("\"$0\" {arguments} <(cat hops.mr) --network=. --events=events.txt");
        let mut command = std::process::Command::new("bash");
        let output =
            command.args(["-c", &script, env!("CARGO_BIN_EXE_metaroute")]).current_dir(&directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// Compares two triangles in which a failure moves 500 Mb/s to the link from `c` to `a`, which has one of `capacities`.
fn compare_capacities(capacities: [&str; 2], expected_status: i32) -> Value {
    let [base, changed] = capacities.map(|capacity| {
        write_files(&[
            ("routers.csv", "name a b c"),
            ("links.csv", &format!("router,neighbor,bandwidth_mbps a,b,1000 a,c,{capacity} b,c,1000")),
            ("demands.csv", "router,destination,mbps b,10.0.0.1,500"),
            ("intent.txt", "max utilization 80%"),
        ])
    });
    let arguments = format!("sweep hops.mr --assertions=intent.txt --base-network={}", base.path().display());
    run_in_directory(&changed, expected_status, &arguments)["failures"].take()
}

#[test]
fn filled_capacity_makes_no_failure_worse() {
    assert_eq!(compare_capacities(["1000", "100"], 1)[0]["added_overload_mbps"], 400.0);
    assert_eq!(compare_capacities(["", "100"], 0), json!([]));
}

#[test]
fn removed_capacity_makes_no_failure_better() {
    assert_eq!(compare_capacities(["100", "1000"], 0)[0]["base_traffic"]["overload_mbps"], 400.0);
    assert_eq!(compare_capacities(["100", ""], 0), json!([]));
}

#[test]
fn switch_to_an_idle_parallel_link_moves_its_traffic() {
    // The second rule makes the ranking of the links of `d` depend on the prefix.
    for rule in ["", "if link.old == 3 and prefix in [10.1.0.0/16 exact] then add 4 else"] {
        let [old, new] = ["old", "new"].map(|column| {
            let algebra = HOPS.replace("add 1", &format!("{rule} add link.{column}"));
            format!("attribute link.old: 1..9\nattribute link.new: 1..9\npolicy example = {algebra}")
        });
        let [directory, edited] = ["old,new", "new,old"].map(|columns| {
            let links = "a,b,c1,1,2 a,b,c2,2,1 b,c,c3,1,1 a,d,c4,3,3 a,d,c5,4,4";
            write_files(&[
                ("routers.csv", "name a b c d"),
                ("links.csv", &format!("router,neighbor,circuit,{columns} {links}")),
                ("destinations.csv", "prefix,router 10.0.0.0/16,a 10.1.0.0/16,a"),
                ("demands.csv", "router,destination,mbps b,10.0.0.1,500 c,10.0.0.1,40 b,10.1.0.1,3 d,10.1.0.1,9"),
                ("old.mr", &old),
                ("new.mr", &new),
            ])
        });
        for change in ["new.mr --base=old.mr", &format!("old.mr --base-network={}", edited.path().display())] {
            let report = run_in_directory(&directory, 0, &format!("simulate {change}"));
            assert_eq!(report["diff"]["traffic"]["moved_mbps"], 543.0, "{change}, {rule}");
        }
    }
}

#[test]
fn standing_exception_accepts_a_simulation_and_hides_no_violation_from_a_sweep() {
    let directory = write_files(&[
        ("routers.csv", "name a b c"),
        ("links.csv", "router,neighbor a,b b,c"),
        ("intent.txt", "max hops 1\nallow assertion from name=c"),
    ]);
    for (command, expected_status) in [("simulate", 0), ("sweep", 1)] {
        let arguments = format!("{command} hops.mr --assertions=intent.txt");
        assert_eq!(run_in_directory(&directory, expected_status, &arguments)["assertions"][0]["violation_count"], 1);
    }
}

#[test]
fn failure_that_restores_traffic_has_a_negative_dropped_rate() {
    // `b` has only default routes, and prefers that of `a`, which drops the packets.
    let directory = write_files(&[
        ("routers.csv", "name a b c"),
        ("links.csv", "router,neighbor,bandwidth_mbps a,b,1000 b,c,10"),
        ("destinations.csv", "prefix,router 0.0.0.0/0,a 0.0.0.0/0,c 10.0.0.0/16,c"),
        ("demands.csv", "router,destination,mbps b,10.0.0.1,100"),
        ("filter.mr", &format!("policy example = filter({HOPS}) {{ deny prefix in [10.0.0.0/16 exact] }}")),
    ]);
    let report = run_in_directory(&directory, 0, "sweep filter.mr --failures=link");
    assert_eq!(report["failures"][0]["traffic"]["dropped_mbps"], -100.0, "{report}");
}

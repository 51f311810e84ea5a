//! Changes that go out one router at a time while packets flow.

use crate::comparison::{Comparison, start_comparison};
use crate::traffic::{PacketCounts, Traffic};
use crate::wiring::Wiring;
use itertools::Itertools;
use std::time::Duration;

/// A ring with two chords. The links of low delay have a high cost, so the two orders select opposite directions.
const LINKS: &str = "router,neighbor,delay,price\n\
                     a,b,1,9\nb,c,2,8\nc,d,1,9\nd,e,2,7\ne,f,9,1\nf,g,8,2\ng,h,9,1\nh,a,7,2\nb,f,5,5\nc,h,6,4";
const ROUTERS: [&str; 8] = ["a", "e", "c", "g", "b", "f", "d", "h"];
const DELAY_FIRST: &str = "\
    attribute link.delay: 1..9
    attribute link.price: 1..9
    let delay = distance(max = 9999) { originate 0 extend add link.delay }
    let price = distance(max = 9999) { originate 0 extend add link.price }
    policy ring = filter(lex(delay, price)) { deny prefix in [192.168.0.0/16] }";
const STEP_DURATION: Duration = Duration::from_millis(1500);
/// A new session starts after 5 s, so a step that adds sessions lasts this much longer.
const SESSION_DELAY: Duration = Duration::from_secs(4);

struct Rollout {
    comparison: Comparison,
    traffic: Traffic,
    counts: PacketCounts,
    adds_sessions: bool,
}

impl Rollout {
    /// Every router has an IPv4 and an IPv6 prefix. One more prefix has two origins, and another covers the rest.
    fn start() -> Option<Self> {
        let rows = ROUTERS
            .iter()
            .zip(1..)
            .map(|(name, index)| format!("10.0.{index}.0/24,{name}\n2001:db8:{index}::/48,{name}"));
        let destinations = format!("{}\n10.1.0.0/24,b\n10.1.0.0/24,g\n10.0.0.0/8,d", rows.format("\n"));
        let routers = format!("name\n{}", ROUTERS.join("\n"));
        let comparison = start_comparison(DELAY_FIRST, [&routers, LINKS], &destinations, Wiring::PointToPoint)?;
        Some(Self {
            traffic: comparison.open_traffic(),
            comparison,
            counts: PacketCounts::default(),
            adds_sessions: false,
        })
    }

    fn configure_router(&self, router: &str) -> PacketCounts {
        self.traffic.count_packets(|| {
            self.comparison.get_daemon(router).reload_configuration();
            std::thread::sleep(STEP_DURATION);
        })
    }

    /// Reconfigures each of `routers` in turn. Every intermediate state must settle with all packets delivered.
    fn configure_routers(&mut self, routers: &[&str]) {
        for router in routers {
            let counts = self.configure_router(router);
            self.counts.sent_count += counts.sent_count;
            self.counts.lost_count += counts.lost_count;
            if self.adds_sessions {
                // These packets do not raise the number that may be lost.
                self.counts.lost_count += self.traffic.count_packets(|| std::thread::sleep(SESSION_DELAY)).lost_count;
            }
            self.comparison.wait_for_agreement(&format!("after router {router}"), || {
                let counts = self.traffic.count_packets(|| ());
                (counts.lost_count > 0).then(|| format!("{counts:?}"))
            });
        }
    }

    /// Allows for the loss while BGP converges. A restart of one router's sessions would exceed the limit.
    fn assert_completion(&self, label: &str) {
        self.comparison.assert_agreement(label);
        println!("{label}: {:?}", self.counts);
        assert!(self.counts.lost_count * 200 < self.counts.sent_count, "{label}: {:?}", self.counts);
    }
}

fn reorder_components() -> String {
    DELAY_FIRST.replace("lex(delay, price)", "lex(price, delay)")
}

#[test]
fn three_compatible_versions_run_together() {
    let Some(mut rollout) = Rollout::start() else { return };
    let second = DELAY_FIRST.replace("add link.delay", r#"if neighbor.name == "c" then add 50 else add link.price"#);
    let third = (DELAY_FIRST.replacen("originate 0", "originate 3", 1))
        .replace("prefix in [192.168.0.0/16]", r#"router.name == "b" and neighbor.name == "c""#);
    assert!(rollout.comparison.export_policy(&second, &[])["old_generation"].is_null());
    rollout.configure_routers(&ROUTERS[5..]);
    assert!(rollout.comparison.export_policy(&third, &[])["old_generation"].is_null());
    rollout.configure_routers(&ROUTERS);
    rollout.assert_completion("compatible changes");
}

#[test]
fn an_incompatible_version_runs_beside_the_old_one_and_replaces_it() {
    let Some(mut rollout) = Rollout::start() else { return };
    assert_eq!(rollout.comparison.export_policy(&reorder_components(), &[])["old_generation"], 0);
    let uses_old_routes = |rollout: &Rollout| {
        rollout.comparison.get_daemon("a").run_birdc("show route primary where preference < 32768").contains("[g0_")
    };
    rollout.adds_sessions = true;
    rollout.configure_routers(&ROUTERS[..1]);
    assert!(uses_old_routes(&rollout));
    rollout.configure_routers(&ROUTERS[1..]);
    rollout.comparison.assert_agreement("two generations");
    assert!(!uses_old_routes(&rollout));
    rollout.adds_sessions = false;
    assert!(rollout.comparison.export_policy(&reorder_components(), &[&"--finish"])["old_generation"].is_null());
    rollout.configure_routers(&ROUTERS);
    rollout.assert_completion("incompatible change");
}

#[test]
fn an_incompatible_canary_rolls_back() {
    let Some(mut rollout) = Rollout::start() else { return };
    rollout.adds_sessions = true;
    for policy in [&reorder_components(), DELAY_FIRST] {
        rollout.comparison.export_policy(policy, &[]);
        rollout.configure_routers(&["a", "h", "g"]);
    }
    rollout.assert_completion("rolled back canary");
}

#[test]
fn an_incompatible_export_without_the_manifest_is_isolated() {
    let Some(mut rollout) = Rollout::start() else { return };
    rollout.comparison.remove_manifest();
    rollout.comparison.export_policy(&reorder_components(), &[&"--force"]);
    let counts = rollout.configure_router("a");
    println!("isolated canary: {counts:?}");
    assert!(counts.lost_count * 20 > counts.sent_count, "{counts:?}");
}

/// Applies a compatible edit to a triangle in which `c` reaches `a` through `b`. Returns the number of times that BIRD
/// then withdraws a route from a kernel. Every router has a route before and after the edit.
fn count_kernel_withdrawals(policy: &str) -> Option<u32> {
    let files = ["name\na\nb\nc", "router,neighbor,delay,price\na,b,1,1\nb,c,1,1\na,c,9,9"];
    let mut comparison = start_comparison(DELAY_FIRST, files, "10.0.0.0/8,a\n2001:db8::/32,a", Wiring::PointToPoint)?;
    let read_counters = |comparison: &Comparison| {
        let replies =
            ["a", "b", "c"].map(|name| comparison.get_daemon(name).run_birdc("show protocols all \"kernel*\""));
        let rows = replies.iter().flat_map(|reply| reply.lines()).filter(|line| line.contains("Export withdraws:"));
        let counts = rows.map(|row| row.rsplit(' ').next().unwrap().parse::<u32>().unwrap()).collect_vec();
        assert_eq!(counts.len(), 6, "{replies:?}");
        counts.into_iter().sum::<u32>()
    };
    // The selected routes agree before the session of the unused link is established.
    comparison.wait_for_agreement("alternative routes", || {
        let counts = ["b", "c"].map(|name| {
            comparison.get_daemon(name).run_birdc("show route table master4 table master6").matches("_link").count()
        });
        (counts != [2, 4]).then(|| format!("b and c have {counts:?} routes"))
    });
    let initial_count = read_counters(&comparison);
    assert!(comparison.export_policy(policy, &[])["old_generation"].is_null());
    comparison.reload_configurations();
    comparison.assert_agreement("after the edit");
    Some(read_counters(&comparison) - initial_count)
}

#[test]
fn a_compatible_change_to_an_advertised_route_withdraws_none() {
    let policy = (DELAY_FIRST.replacen("originate 0", "originate 3", 1))
        .replace("prefix in [192.168.0.0/16]", r#"router.name == "c" and neighbor.name == "b""#);
    let Some(count) = count_kernel_withdrawals(&policy) else { return };
    assert_eq!(count, 0);
}

/// `c` advertises its direct route only after `b` has withdrawn its own.
#[test]
#[should_panic(expected = "known issue")]
fn a_compatible_change_that_reverses_a_hop_withdraws_no_route() {
    let policy = DELAY_FIRST.replace("prefix in [192.168.0.0/16]", r#"router.name == "b" and neighbor.name == "a""#);
    let count = count_kernel_withdrawals(&policy).expect("the known issue needs BIRD");
    assert_eq!(count, 0, "known issue: a router has no route until its neighbor advertises another");
}

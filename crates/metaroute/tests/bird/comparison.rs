//! Runs one policy and network on BIRD and on the simulator, and compares every route and the paths of packets.

use crate::common::{Arguments, run_json, write_file};
use crate::daemons::{Daemon, KernelRoutes, Routes, can_run_bird, start_daemons};
use crate::packets::{RouterSockets, trace_packet};
use crate::traffic::Traffic;
use crate::wiring::Wiring;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::{Executor, ExplainQuery, Job, JobReport, NetworkState, Slice, Task};
use metaroute_engine::{Model, Progress, Selection, Simulation};
use metaroute_network::{ArcId, DestinationId, Event, LinkId, Network, RouterId};
use metaroute_policy::{Policy, Sources};
use serde_json::Value;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(120);
const TIMEOUT_PER_ROUTER: Duration = Duration::from_secs(2);
/// Beyond this number of packets in a reading, the addresses are sampled.
const MAX_PACKET_COUNT: usize = 1200;

/// Starts a network from the texts of `routers.csv` and `links.csv` and the rows of `destinations.csv`, and compares
/// its initial state. Returns `None` if BIRD cannot run.
pub(crate) fn start_comparison(
    policy: &str,
    [routers, links]: [&str; 2],
    destinations: &str,
    wiring: Wiring,
) -> Option<Comparison> {
    let directory = can_run_bird().then(|| TempDir::new().unwrap())?;
    write_file(&directory, "routers.csv", routers);
    write_file(&directory, "links.csv", links);
    write_file(&directory, "destinations.csv", format!("prefix,router\n{destinations}"));
    let mut comparison = Comparison::start(&write_file(&directory, "policy.mr", policy), directory.path(), wiring);
    comparison.policy_path = write_file(&comparison.directory, "policy.mr", policy);
    comparison.assert_agreement("initial state");
    Some(comparison)
}

pub(crate) struct Comparison {
    daemons: Vec<Daemon>,
    sockets: Vec<RouterSockets>,
    wiring: Wiring,
    policy: Arc<Policy>,
    policy_path: PathBuf,
    network: Network,
    /// A copy of the network's files, the configurations and the control sockets.
    directory: TempDir,
}

impl Comparison {
    pub(crate) fn start(policy_path: &Path, network_directory: &Path, wiring: Wiring) -> Self {
        let directory = TempDir::new().unwrap();
        for name in ["routers.csv", "links.csv", "destinations.csv"] {
            std::fs::copy(network_directory.join(name), directory.path().join(name)).unwrap();
        }
        let policy = load_policy(policy_path);
        let network = Network::load(&directory).unwrap();
        export_configurations(policy_path, directory.path(), &[]);
        let daemons = start_daemons(&network, directory.path(), wiring);
        let sockets = daemons.iter().map(RouterSockets::open).collect();
        Self { daemons, sockets, wiring, policy, policy_path: policy_path.to_owned(), network, directory }
    }

    pub(crate) fn get_daemon(&self, router: &str) -> &Daemon {
        &self.daemons[self.network.find_router(router).unwrap().index()]
    }

    pub(crate) fn open_traffic(&self) -> Traffic {
        Traffic::open(&self.network, &self.daemons)
    }

    /// Exports `source` and compares with it from now on. No daemon reads its new file yet.
    pub(crate) fn export_policy(&mut self, source: &str, options: Arguments) -> Value {
        self.policy_path = write_file(&self.directory, "policy.mr", source);
        self.policy = load_policy(&self.policy_path);
        export_configurations(&self.policy_path, self.directory.path(), options)
    }

    pub(crate) fn write_file(&self, name: &str, text: &str) {
        write_file(&self.directory, name, text);
    }

    pub(crate) fn reload_configurations(&self) {
        self.daemons.iter().for_each(Daemon::reload_configuration);
    }

    pub(crate) fn remove_manifest(&self) {
        std::fs::remove_file(self.directory.path().join("export.json")).unwrap();
    }

    /// Takes down the links between the ends of the link that carries the most routes.
    pub(crate) fn fail_busiest_link(&mut self) {
        let mut route_counts = vec![0; self.network.link_count()];
        let links = list_routes(&self.converge_network()).into_iter().flat_map(Routes::into_values).flatten();
        links.for_each(|link| route_counts[link.index()] += 1);
        let arc =
            LinkId::from_index((0..route_counts.len()).max_by_key(|&link| route_counts[link]).unwrap()).forward_arc();
        let ends = [self.network.get_receiver(arc), self.network.get_sender(arc)];
        let commands =
            self.network.find_arcs(ends[0], ends[1]).iter().map(|arc| format!("link set link{} down", arc.link()));
        self.daemons[ends[0].index()].run_ip(commands);
        let [router, neighbor] = ends.map(|router| self.network.get_router_name(router).to_owned());
        self.network.apply(&Event::LinkDown { router, neighbor }).unwrap();
    }

    /// Withdraws the first prefix everywhere, and every tenth multi-homed prefix at one origin.
    pub(crate) fn withdraw_prefixes(&mut self) {
        let network = &self.network;
        let destinations = network.list_destinations().skip(1);
        let multi_homed = destinations.filter(|&destination| network.get_originations(destination).len() > 1);
        let partial = multi_homed.step_by(10).map(|destination| {
            let name = network.get_router_name(network.get_originations(destination)[0].router);
            format!("{},{name},", network.get_prefix(destination))
        });
        let row_starts: Vec<_> = partial.chain([format!("{},", network.get_prefix(DestinationId(0)))]).collect();
        let text = std::fs::read_to_string(self.directory.path().join("destinations.csv")).unwrap();
        let rows = text.lines().map(|row| format!("{row},\n"));
        let remaining = rows.filter(|row| !row_starts.iter().any(|start| row.starts_with(start)));
        write_file(&self.directory, "destinations.csv", remaining.collect::<String>());
        export_configurations(&self.policy_path, self.directory.path(), &[]);
        self.reload_configurations();
        for start in row_starts {
            self.network.apply(&format!("withdraw {}", start.replace(',', " ")).parse().unwrap()).unwrap();
        }
    }

    /// Waits until BIRD's tables and the kernel's equal the simulator's, and packets take the paths of `explain`.
    pub(crate) fn assert_agreement(&self, stage: &str) {
        let (simulation, paths, start) = (self.converge_network(), self.explain_packets(), Instant::now());
        let routes = list_routes(&simulation);
        self.wait_for_agreement(stage, || self.find_route_difference(&simulation, &routes));
        self.wait_for_agreement(stage, || {
            paths.iter().find_map(|(address, path)| match self.policy.program.multipath {
                Some(_) => self.find_branch_difference(&simulation, *address, &path[0]),
                None => self.find_path_difference(*address, path),
            })
        });
        println!(
            "{}, {stage}: all {} routes and {} packet paths agree after {:.1?}",
            self.policy.name,
            routes.iter().map(Routes::len).sum::<usize>(),
            paths.len(),
            start.elapsed()
        );
    }

    /// Asserts the routers that a packet to `address` visits, from the first of `expected`.
    pub(crate) fn assert_packet_path(&self, address: &str, expected: &[&str]) {
        let expected = expected.iter().map(|&name| name.to_owned()).collect_vec();
        self.wait_for_agreement("packet path", || self.find_path_difference(address.parse().unwrap(), &expected));
    }

    /// Waits for two consecutive readings without a difference.
    pub(crate) fn wait_for_agreement(&self, stage: &str, find_difference: impl Fn() -> Option<String>) {
        let deadline = Instant::now() + TIMEOUT + TIMEOUT_PER_ROUTER * self.daemons.len() as u32;
        while let Some(difference) = find_difference().or_else(&find_difference) {
            assert!(Instant::now() < deadline, "{}, {stage}: {difference}", self.policy.name);
            std::thread::sleep(Duration::from_millis(500));
        }
    }

    fn find_route_difference(&self, simulation: &Simulation, expected: &[Routes]) -> Option<String> {
        self.network.list_routers().zip(&self.daemons).zip(expected).find_map(|((router, daemon), expected)| {
            let is_multipath = self.policy.program.multipath.is_some();
            let routes = if is_multipath { daemon.read_advertised_routes() } else { daemon.read_routes() };
            // On a shared subnet, the interface of a kernel route does not identify its link.
            let kernel_routes = (self.wiring == Wiring::PointToPoint).then(|| daemon.read_kernel_routes());
            let difference = describe_difference("BIRD", &routes, expected).or_else(|| {
                let [actual, expected] = [kernel_routes?, list_kernel_routes(simulation, router)].map(compute_shares);
                describe_difference("the kernel", &actual, &expected)
            })?;
            Some(format!("router {}: {difference}", self.network.get_router_name(router)))
        })
    }

    /// Describes a packet from `router` that leaves the branches of `simulation`, or ends before its branch does.
    fn find_branch_difference(&self, simulation: &Simulation, address: IpAddr, router: &str) -> Option<String> {
        let indexes = trace_packet(&self.sockets, self.network.find_router(router).unwrap().index(), address);
        let path = indexes.into_iter().map(RouterId::from_index).collect_vec();
        let is_branch = path.iter().enumerate().all(|(index, &router)| {
            let arcs = (self.network.find_matching_destinations(address))
                .find_map(|destination| list_next_arcs(simulation, router, destination));
            let mut next_hops = arcs.into_iter().flatten().map(|arc| self.network.get_sender(arc));
            if let Some(next) = path.get(index + 1) { next_hops.contains(next) } else { next_hops.next().is_none() }
        });
        let names = path.iter().map(|&router| self.network.get_router_name(router)).collect_vec();
        (!is_branch).then(|| format!("a packet to {address} visited {names:?}, which is no branch"))
    }

    fn find_path_difference(&self, address: IpAddr, expected: &[String]) -> Option<String> {
        let indexes = trace_packet(&self.sockets, self.network.find_router(&expected[0]).unwrap().index(), address);
        let actual =
            indexes.into_iter().map(|index| self.network.get_router_name(RouterId::from_index(index))).collect_vec();
        (actual != expected).then(|| format!("a packet to {address} visited {actual:?}, expected {expected:?}"))
    }

    /// Returns the `forwarding_path` from every router to the first and last address of the destinations.
    fn explain_packets(&self) -> Vec<(IpAddr, Vec<String>)> {
        let list_addresses = |prefix: &IpNet| match prefix.prefix_len() {
            0 => ["203.0.113.1", "3fff::1"].map(|address| address.parse().unwrap()),
            _ => [prefix.network(), prefix.broadcast()],
        };
        let (prefixes, router_count) = (self.network.prefixes(), self.network.router_count());
        let sample = prefixes.iter().step_by((2 * prefixes.len() * router_count).div_ceil(MAX_PACKET_COUNT));
        let (executor, policy) = (Executor::new(), Arc::new(self.policy.sources.clone()));
        let state = NetworkState { epoch: 0, network: self.network.clone() };
        let explain_packet = |(address, router): (IpAddr, RouterId)| {
            let router = self.network.get_router_name(router).to_owned();
            let task = Task::Explain(ExplainQuery { router, destination: address.to_string() });
            let job = Job { policy: policy.clone(), task };
            let output = executor.run_slice(&state, &job, Slice { index: 0, count: 1 }, &Progress::default());
            let JobReport::Explain(explanation) = output.unwrap().finish(&job, &self.network).unwrap() else {
                unreachable!("a report has the kind of its job")
            };
            (address, explanation.forwarding_path)
        };
        sample
            .flat_map(list_addresses)
            .cartesian_product(RouterId::list_first(router_count))
            .map(explain_packet)
            .collect()
    }

    pub(crate) fn converge_network(&self) -> Simulation {
        let model = Arc::new(Model::new(self.policy.clone(), self.network.clone()).unwrap());
        Simulation::converge(model, &self.network.list_destinations().collect_vec(), &Progress::default())
    }
}

fn list_routes(simulation: &Simulation) -> Vec<Routes> {
    let network = simulation.model().network();
    let find_route = |router, destination| {
        let link = match simulation.get_selection(router, destination) {
            Selection::Prohibited => return None,
            Selection::Originated => None,
            Selection::Learned(arc) => Some(arc.link()),
        };
        Some((network.get_prefix(destination), link))
    };
    let list_routes = |router| network.list_destinations().filter_map(|id| find_route(router, id)).collect();
    network.list_routers().map(list_routes).collect()
}

/// Returns the arcs over which `router` forwards, unless it has no route.
fn list_next_arcs(simulation: &Simulation, router: RouterId, destination: DestinationId) -> Option<Vec<ArcId>> {
    let entry = simulation.get_fib_entry(router, destination);
    (entry.selection != Selection::Prohibited).then(|| entry.list_arcs().collect())
}

pub(crate) fn list_kernel_routes(simulation: &Simulation, router: RouterId) -> KernelRoutes {
    let (model, network) = (simulation.model(), simulation.model().network());
    let find_route = |destination| {
        let arcs = list_next_arcs(simulation, router, destination)?.into_iter();
        Some((network.get_prefix(destination), arcs.map(|arc| (arc.link(), model.get_link_weight(arc))).collect()))
    };
    network.list_destinations().filter_map(find_route).collect()
}

/// Replaces each weight by its share of the packets, in millionths.
fn compute_shares(mut routes: KernelRoutes) -> KernelRoutes {
    for weights in routes.values_mut() {
        let total: u64 = weights.values().sum();
        weights.values_mut().for_each(|weight| *weight = *weight * 1_000_000 / total);
    }
    routes
}

fn load_policy(path: &Path) -> Arc<Policy> {
    Arc::new(metaroute_policy::compile(&Sources::load(path).unwrap()).unwrap())
}

fn export_configurations(policy: &Path, directory: &Path, options: Arguments) -> Value {
    let command: Arguments = &[&"export", &"bird", &policy, &"--network", &directory, &"--out", &directory];
    run_json(0, &[command, options].concat())
}

fn describe_difference<T: PartialEq + std::fmt::Debug>(
    table_name: &str,
    actual: &BTreeMap<IpNet, T>,
    expected: &BTreeMap<IpNet, T>,
) -> Option<String> {
    let prefix = actual.keys().chain(expected.keys()).find(|prefix| actual.get(prefix) != expected.get(prefix))?;
    Some(format!("{prefix}: {table_name} has {:?}, expected {:?}", actual.get(prefix), expected.get(prefix)))
}

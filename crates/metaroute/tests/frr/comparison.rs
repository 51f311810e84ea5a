//! Compares the tables of real FRR routers with the simulation.

use crate::common::{run_command, write_file};
use crate::lab::{Router, add_addresses, find_address, get_interface, get_loopback, start_routers};
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Selection, Simulation};
use metaroute_frr::UPSTREAM_COMMUNITY;
use metaroute_network::{ArcContext, ArcId, DestinationId, Network, NetworkFiles, RouterId};
use metaroute_policy::{BgpAttribute, ComponentValue, Policy, Sources, Weight, compile};
use metaroute_testing::Oracle;
use serde_json::Value;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) struct Comparison {
    pub(crate) network: Network,
    policy: Arc<Policy>,
    routers: Vec<Option<Router>>,
}

/// Exports `policy` for `files` with addresses. Returns the directory, which has the configurations in `frr`.
pub(crate) fn export_policy(policy: &Path, files: &NetworkFiles) -> (TempDir, crate::common::CommandOutput) {
    let directory = TempDir::new().unwrap();
    add_addresses(files).list_files().iter().for_each(|(name, text)| _ = write_file(&directory, name, text));
    let output = run_command(&[
        &"export",
        &"frr",
        &policy,
        &"--network",
        &directory.path(),
        &"--out",
        &directory.path().join("frr"),
    ]);
    (directory, output)
}

pub(crate) fn compile_policy(path: &Path) -> Arc<Policy> {
    Arc::new(compile(&Sources::load(path).unwrap()).unwrap())
}

impl Comparison {
    pub(crate) fn start(policy: &Path, files: &NetworkFiles) -> Self {
        let (directory, output) = export_policy(policy, files);
        output.assert_status(0);
        Self::start_configured(policy, add_addresses(files).parse().unwrap(), &directory.path().join("frr"))
    }

    /// Runs the configurations in `directory`, which must have the meaning of `policy`.
    pub(crate) fn start_configured(policy: &Path, network: Network, directory: &Path) -> Self {
        let routers = start_routers(&network, directory).into_iter().map(Some).collect();
        Self { network, policy: compile_policy(policy), routers }
    }

    /// Saves the output of `command` at each internal router, as `NAME.EXTENSION` in a new directory.
    pub(crate) fn save_outputs(&self, command: &str, extension: &str) -> TempDir {
        let (directory, bindings) = (TempDir::new().unwrap(), self.network.bind(&self.policy.program).unwrap());
        for id in self.network.list_routers().filter(|&id| !bindings.overlay().unwrap().is_external(id)) {
            let text = self.get_router(id).run_tool(&["vtysh", "-c", command], "");
            write_file(&directory, &format!("{}.{extension}", self.network.get_router_name(id)), text);
        }
        directory
    }

    pub(crate) fn get_router(&self, id: RouterId) -> &Router {
        self.routers[id.index()].as_ref().unwrap()
    }

    pub(crate) fn create_expectation(&self) -> Expectation {
        Expectation::new(self.policy.clone(), &self.network)
    }

    /// Takes down every link between the routers of `arc`.
    pub(crate) fn fail_link(&mut self, arc: ArcId) {
        let ends @ [receiver, sender] = [self.network.get_receiver(arc), self.network.get_sender(arc)];
        for &arc in self.network.find_physical_arcs(receiver, sender) {
            self.get_router(receiver).run_tool(&["ip", "link", "set", &get_interface(&self.network, arc), "down"], "");
        }
        let [router, neighbor] = ends.map(|router| self.network.get_router_name(router));
        self.network.apply(&format!("link-down {router} {neighbor}").parse().unwrap()).unwrap();
    }

    pub(crate) fn crash_router(&mut self, router: RouterId) {
        self.network
            .get_incoming_arcs(router)
            .to_vec()
            .into_iter()
            .filter(|&arc| !self.network.is_session(arc))
            .collect_vec()
            .into_iter()
            .for_each(|arc| self.fail_link(arc));
        self.routers[router.index()] = None;
        self.network.apply(&format!("router-crash {}", self.network.get_router_name(router)).parse().unwrap()).unwrap();
    }

    /// Waits until each router has the simulated routes, and forwards by them.
    pub(crate) fn assert_agreement(&self) {
        let expectation = self.create_expectation();
        let (deadline, mut agreement_count) = (Instant::now() + TIMEOUT, 0);
        while agreement_count < 2 {
            std::thread::sleep(Duration::from_secs(1));
            let mut live_routers =
                self.network.list_routers().zip(&self.routers).filter_map(|(id, router)| Some((id, router.as_ref()?)));
            let difference = live_routers.find_map(|(id, router)| expectation.find_difference(id, router));
            agreement_count = if difference.is_some() { 0 } else { agreement_count + 1 };
            assert!(difference.is_none() || Instant::now() < deadline, "{}", difference.unwrap());
        }
    }
}

pub(crate) struct Expectation {
    oracle: Oracle,
    simulation: Simulation,
}

impl Expectation {
    pub(crate) fn new(policy: Arc<Policy>, network: &Network) -> Self {
        let (oracle, model) = (Oracle::solve(&policy.program, network), Model::new(policy, network.clone()).unwrap());
        Self {
            oracle,
            simulation: Simulation::converge(
                model.into(),
                &network.list_destinations().collect_vec(),
                &Progress::default(),
            ),
        }
    }

    /// Returns a line for the route of each internal router, and for each route that it sends on a session.
    pub(crate) fn describe_routes(&self) -> BTreeSet<String> {
        let (network, overlay) =
            (self.simulation.model().network(), self.simulation.model().bindings().overlay().unwrap());
        let describe_router = |(router, destination)| {
            let (name, routes) = match overlay.is_external(router) {
                true => ("sent", self.list_sent(router, destination, |arc| arc).swap_remove(0)),
                false => {
                    let entry = self.simulation.get_fib_entry(router, destination);
                    let interfaces = entry
                        .list_arcs()
                        .filter(|&arc| !overlay.is_external(network.get_sender(arc)))
                        .map(|arc| get_interface(network, arc));
                    let forwarding = format!("{:?} {}", interfaces.sorted().collect_vec(), entry.is_discard);
                    let routes = self.describe_selected(router, destination).swap_remove(0);
                    (
                        network.get_router_name(router),
                        routes.iter().map(|route| format!("{route} {forwarding}")).collect(),
                    )
                }
            };
            routes.into_iter().map(move |route| format!("{name} {} {route}", network.get_prefix(destination)))
        };
        network.list_routers().cartesian_product(network.list_destinations()).flat_map(describe_router).collect()
    }

    fn find_difference(&self, id: RouterId, router: &Router) -> Option<String> {
        let (model, network) = (self.simulation.model(), self.simulation.model().network());
        let is_external = model.bindings().overlay().unwrap().is_external(id);
        let commands = network
            .prefixes()
            .iter()
            .flat_map(|prefix| {
                [
                    "-c".to_owned(),
                    format!("show bgp ipv{} unicast {prefix} json", if prefix.addr().is_ipv6() { 6 } else { 4 }),
                ]
            })
            .collect_vec();
        let text = router.run_tool(&["vtysh"].into_iter().chain(commands.iter().map(String::as_str)).collect_vec(), "");
        let entries = serde_json::Deserializer::from_str(&text).into_iter::<Value>();
        let kernel = ["-4", "-6"]
            .map(|family| {
                serde_json::from_str::<Vec<Value>>(&router.run_tool(&["ip", "-json", family, "route"], "")).unwrap()
            })
            .concat();
        network.list_destinations().zip_eq(entries).find_map(|(destination, entry)| {
            let (entry, prefix) = (entry.unwrap(), network.get_prefix(destination));
            let paths = entry["paths"].as_array().into_iter().flatten();
            let is_compared =
                |path: &&Value| if is_external { path["sourced"] != true } else { path["bestpath"]["overall"] == true };
            let actual: BTreeSet<_> =
                paths.filter(is_compared).map(|path| self.describe_actual(path, is_external)).collect();
            let expected = if is_external {
                self.list_sent(id, destination, ArcId::reverse)
            } else {
                self.describe_selected(id, destination)
            };
            let name = network.get_router_name(id);
            if !expected.contains(&actual) {
                return Some(format!("{name} has {actual:?} for {prefix}, expected one of {expected:?}\n{entry}"));
            }
            let destination_text = prefix.to_string();
            let installed = kernel.iter().find(|route| {
                route["dst"] == destination_text.trim_end_matches("/32") || route["dst"] == destination_text
            });
            let is_equal = is_external || self.is_forwarding_equal(id, destination, installed.unwrap_or(&Value::Null));
            (!is_equal).then(|| {
                format!(
                    "{name} has {installed:?} for {prefix}, expected {:?}",
                    self.simulation.get_fib_entry(id, destination)
                )
            })
        })
    }

    /// Whether the kernel's route `installed` does with a packet what the simulated router does.
    fn is_forwarding_equal(&self, router: RouterId, destination: DestinationId, installed: &Value) -> bool {
        let (model, entry) = (self.simulation.model(), self.simulation.get_fib_entry(router, destination));
        let hops = installed["nexthops"].as_array().map_or(std::slice::from_ref(installed), Vec::as_slice);
        let actual: BTreeSet<_> = hops.iter().filter_map(|hop| Some(hop["dev"].as_str()?.to_owned())).collect();
        let expected: BTreeSet<_> = entry.list_arcs().map(|arc| get_interface(model.network(), arc)).collect();
        match entry.selection {
            _ if entry.is_discard => installed["type"] == "blackhole",
            Selection::Prohibited | Selection::Originated => installed["protocol"] != "bgp",
            Selection::Learned(_) if model.multipath().is_some() => actual == expected,
            // OSPF also uses the other next hops at equal distance.
            Selection::Learned(_) => !expected.is_empty() && actual.is_superset(&expected),
        }
    }

    fn find_value<'a>(&self, weight: &'a Weight, attribute: BgpAttribute) -> Option<&'a ComponentValue> {
        let attributes = &self.simulation.model().policy().algebra.find_boundary().unwrap().bgp_attributes;
        attributes.iter().find(|entry| *entry.1 == attribute).map(|(&id, _)| &weight.0[id])
    }

    /// Returns the next hop, the path, the communities and, at an internal router, the preference.
    fn describe_actual(&self, path: &Value, is_external: bool) -> String {
        let texts = ["community", "largeCommunity"].map(|key| {
            let names = [("blackhole", "65535:666"), ("no-export", "65535:65281"), ("graceful-shutdown", "65535:0")];
            names.iter().fold(path[key]["string"].as_str().unwrap_or_default().to_owned(), |text, (name, value)| {
                text.replace(name, value)
            })
        });
        let asns = path["aspath"]["string"].as_str().unwrap().replace("Local", "");
        let preference = if is_external { 0 } else { path["locPrf"].as_u64().unwrap_or(100) };
        let communities = texts
            .iter()
            .flat_map(|text| text.split_whitespace())
            .filter(|&text| is_external || text != UPSTREAM_COMMUNITY)
            .sorted()
            .join(" ");
        format!(
            "{} [{asns}] {{{communities}}} {preference}",
            if path["local"] == true || path["sourced"] == true {
                "own"
            } else {
                path["nexthops"][0]["ip"].as_str().unwrap()
            }
        )
    }

    fn describe_weight(&self, next_hop: &str, weight: &Weight, default_preference: u64) -> String {
        let list_members =
            |attribute| self.find_value(weight, attribute).into_iter().flat_map(ComponentValue::list_members);
        let symbols = self.simulation.model().bindings().symbols();
        let communities =
            list_members(BgpAttribute::Communities).map(|symbol| &symbols[symbol as usize]).sorted().join(" ");
        let preference = match self.find_value(weight, BgpAttribute::LocalPreference) {
            Some(&ComponentValue::Scalar(value)) => value,
            _ => default_preference,
        };
        format!("{next_hop} [{}] {{{communities}}} {preference}", list_members(BgpAttribute::Path).join(" "))
    }

    /// Returns the weight of the route of `router`. With add-path, the other routes of its exit that tie follow it: BGP has no
    /// step that ranks those at another router.
    fn list_selectable_weights(&self, router: RouterId, destination: DestinationId) -> Vec<Weight> {
        let Some(route) = self.oracle.get_route(router, destination) else { return Vec::new() };
        let (model, overlay) = (self.simulation.model(), self.simulation.model().bindings().overlay().unwrap());
        let (exit, mut weights) = (self.get_exit(&route.weight), vec![route.weight.clone()]);
        if !overlay.overlay.has_add_path || exit == router || overlay.is_external(router) {
            return weights;
        }
        let (network, attribute_count) = (model.network(), overlay.overlay.session_count());
        for &arc in network.get_incoming_arcs(exit).iter().filter(|&&arc| overlay.is_external(network.get_sender(arc)))
        {
            let announced = self.oracle.get_route(network.get_sender(arc), destination);
            let received = announced.and_then(|route| self.extend_weight(&route.weight, arc, destination));
            if let Some(received) = received {
                let mut weight = route.weight.clone();
                weight.0[..attribute_count].clone_from_slice(&received.0[..attribute_count]);
                weights.extend(model.policy().program.compare(&weight, &route.weight).is_eq().then_some(weight));
            }
        }
        weights
    }

    fn get_exit(&self, weight: &Weight) -> RouterId {
        let component = self.simulation.model().bindings().overlay().unwrap().overlay.exit;
        let ComponentValue::Scalar(exit) = weight.0[component] else { panic!("the exit of {weight:?} is no number") };
        RouterId(exit as u32)
    }

    /// Returns `None` if `arc` is down or prohibits the route.
    fn extend_weight(&self, weight: &Weight, arc: ArcId, destination: DestinationId) -> Option<Weight> {
        let model = self.simulation.model();
        let (program, network, bindings) = (&*model.policy().program, model.network(), model.bindings());
        let context = ArcContext { program, network, bindings, arc, prefix: network.get_prefix(destination) };
        program.extend(weight, &context).ok().filter(|_| network.is_arc_up(arc))
    }

    /// Returns each set of best paths that the internal `router` may have.
    fn describe_selected(&self, router: RouterId, destination: DestinationId) -> Vec<BTreeSet<String>> {
        let Some(route) = self.oracle.get_route(router, destination) else { return vec![BTreeSet::new()] };
        let network = self.simulation.model().network();
        let is_ipv6 = network.get_prefix(destination).addr().is_ipv6();
        let next_hop = match (self.get_exit(&route.weight), route.arc) {
            (exit, _) if exit != router => get_loopback(network, exit, is_ipv6),
            (_, Some(arc)) => find_address(network, arc.reverse(), is_ipv6).unwrap(),
            (_, None) => "own",
        };
        let weights = self.list_selectable_weights(router, destination);
        weights.iter().map(|weight| [self.describe_weight(next_hop, weight, 100)].into()).collect()
    }

    /// Returns each set of paths that the external `router` may hear on its sessions. Each has the address of the receiver of
    /// the arc that `select_end` returns for its session.
    fn list_sent(
        &self,
        router: RouterId,
        destination: DestinationId,
        select_end: fn(ArcId) -> ArcId,
    ) -> Vec<BTreeSet<String>> {
        let network = self.simulation.model().network();
        let list_offers = |&arc: &ArcId| {
            let describe_offer = |weight| {
                let sent = self.extend_weight(&weight, arc, destination)?;
                let address = find_address(network, select_end(arc), network.get_prefix(destination).addr().is_ipv6());
                Some(self.describe_weight(address.unwrap(), &sent, 0))
            };
            let weights = self.list_selectable_weights(network.get_sender(arc), destination);
            weights.into_iter().map(describe_offer).unique().pad_using(1, |_| None).collect_vec()
        };
        let combinations = network.get_incoming_arcs(router).iter().map(list_offers).multi_cartesian_product();
        combinations.map(|offers| offers.into_iter().flatten().collect()).collect()
    }
}

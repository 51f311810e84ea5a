//! FRR daemons for each router of a network, in its own network, mount and PID namespaces.
//!
//! The namespaces have no name and no interface to the host, and vanish with the router's first process.

use itertools::Itertools;
use metaroute_network::{ArcId, Network, NetworkFiles, RouterId};
use serde_json::Value;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

const START_SCRIPT: &str = "mount -t tmpfs none /run && mount -t tmpfs none /var/tmp && install -d -o frr -g frr /run/frr &&
    ip link set lo up && sysctl -qw net.ipv4.ip_forward=1 &&
    for daemon in zebra ospfd bgpd; do /usr/lib/frr/$daemon -d -P 0 -f /dev/null --log file:/dev/null >/dev/null 2>&1 || exit; done &&
    echo && read line";

/// Returns false if FRR cannot run in a namespace.
pub(crate) fn can_run_frr() -> bool {
    let script = "/usr/lib/frr/bgpd --version && ip link add type veth && setpriv --version";
    let probe = Command::new("unshare").args(["--net", "--mount", "--pid", "--fork", "sh", "-c", script]).output();
    let is_available = probe.is_ok_and(|output| output.status.success());
    if !is_available {
        metaroute_testing::report_missing_tool("root, frr, iproute2 and util-linux");
    }
    is_available
}

/// The order of these is that of the names, which breaks ties in the simulation.
pub(crate) fn get_loopback(router: RouterId) -> String {
    format!("172.30.0.{}", router.0 + 1)
}

/// Returns the address of the receiver of `arc`.
pub(crate) fn get_address(arc: ArcId) -> String {
    format!("172.31.{}.{}", arc.0 / 2, arc.0 % 2 + 1)
}

pub(crate) fn get_interface(arc: ArcId) -> String {
    format!("link{}", arc.link())
}

/// Returns `files` with the columns that `export frr` needs.
pub(crate) fn add_addresses(files: &NetworkFiles) -> NetworkFiles {
    let network = files.parse().unwrap();
    let append_cells = |text: &str, header: &str, format_cells: &dyn Fn(usize, &str) -> String| {
        let (first, rows) = text.split_once('\n').unwrap();
        let rows = rows.lines().enumerate().map(|(index, row)| format!("{row},{}\n", format_cells(index, row)));
        format!("{first},{header}\n{}", rows.collect::<String>())
    };
    let format_router = |_, row: &str| get_loopback(network.find_router(row.split(',').next().unwrap()).unwrap());
    let format_link = |index, _: &str| {
        let arcs = [2 * index, 2 * index + 1].map(ArcId::from_index);
        arcs.map(get_address).into_iter().chain(arcs.map(get_interface)).join(",")
    };
    NetworkFiles {
        routers: append_cells(&files.routers, "router_id", &format_router),
        links: append_cells(
            &files.links,
            "router_address,neighbor_address,router_interface,neighbor_interface",
            &format_link,
        ),
        ..files.clone()
    }
}

pub(crate) struct Router(Child);

impl Drop for Router {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

impl Router {
    fn start() -> Self {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child"]);
        Self(command.args(["sh", "-c", START_SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub(crate) fn run_tool(&self, arguments: &[&str], input: &str) -> String {
        let mut command = Command::new("nsenter");
        command.args(["--target", &self.0.id().to_string(), "--net", "--mount"]).args(arguments);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "{command:?}: {output:?}\n{input}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn load_configuration(&self, text: &str) {
        self.run_tool(&["sh", "-c", "cat > /run/input.conf && vtysh -f /run/input.conf"], text);
    }

    pub(crate) fn read_json(&self, command: &str) -> Value {
        serde_json::from_str(&self.run_tool(&["vtysh", "-c", &format!("{command} json")], "")).unwrap()
    }
}

/// Starts and connects all routers. One that has no file in `directory` is an ordinary neighbor.
pub(crate) fn start_routers(network: &Network, directory: &Path) -> Vec<Router> {
    let mut routers = network.list_routers().map(|_| Router::start()).collect_vec();
    routers.iter_mut().for_each(|router| router.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap());
    let get_router = |arc| &routers[network.get_receiver(arc).index()];
    let read_export =
        |router| std::fs::read_to_string(directory.join(format!("{}.conf", network.get_router_name(router))));
    for arcs @ [arc, reverse] in network.list_physical_links().map(|link| link.arcs()) {
        let (name, peer) = (get_interface(arc), get_router(reverse).0.id());
        get_router(arc)
            .run_tool(&["ip", "-batch", "-"], &format!("link add {name} type veth peer name {name} netns {peer}\n"));
        for arc in arcs {
            let commands = format!("address add {}/30 dev {name}\nlink set {name} up\n", get_address(arc));
            get_router(arc).run_tool(&["ip", "-batch", "-"], &commands);
        }
    }
    for (router, daemons) in network.list_routers().zip(&routers) {
        let is_internal = |arc: &ArcId| read_export(network.get_sender(*arc)).is_ok();
        let text = read_export(router).unwrap_or_else(|_| format_neighbor(network, router, is_internal));
        daemons.load_configuration(&shorten_timers(&text));
    }
    routers
}

fn shorten_timers(configuration: &str) -> String {
    let extend_line = |line: &str| match line.split_whitespace().collect_vec()[..] {
        ["ip", "ospf", "cost", _] => format!("{line}\n ip ospf hello-interval 1\n ip ospf retransmit-interval 3\n"),
        ["neighbor", address, "remote-as", _] => {
            format!("{line}\n neighbor {address} timers connect 1\n neighbor {address} timers 2 8\n")
        }
        _ => format!("{line}\n"),
    };
    format!("bgp route-map delay-timer 1\n{}", configuration.lines().map(extend_line).collect::<String>())
}

/// Returns the configuration of an external router, which announces its rows and accepts everything.
fn format_neighbor(network: &Network, router: RouterId, is_internal: impl Fn(&ArcId) -> bool) -> String {
    let get_asn = |router| network.get_router_attribute(router, "asn").unwrap();
    let (mut text, mut family) = ("ip prefix-list own seq 999 deny any\n".to_owned(), String::new());
    for (destination, number) in network.list_destinations().zip(1..) {
        let Some(&origination) = network.get_originations(destination).iter().find(|own| own.router == router) else {
            continue;
        };
        let (prefix, get_cell) =
            (network.get_prefix(destination), |column| network.get_origination_attribute(origination, column));
        text += &format!("ip prefix-list own seq {number} permit {prefix}\nroute-map row{number} permit 1\n");
        let tail = get_cell("as_path").and_then(|path| Some(path.split_once(' ')?.1));
        let (large, small): (Vec<_>, Vec<_>) = get_cell("communities")
            .into_iter()
            .flat_map(str::split_whitespace)
            .partition(|text| text.matches(':').count() == 2);
        let [large, small] = [large, small].map(|texts| Some(texts.join(" ")).filter(|text| !text.is_empty()));
        let settings = [
            ("as-path prepend", tail),
            ("metric", get_cell("med")),
            ("community", small.as_deref()),
            ("large-community", large.as_deref()),
        ];
        text.extend(settings.into_iter().filter_map(|(name, value)| Some(format!(" set {name} {}\n", value?))));
        family += &format!("  network {prefix} route-map row{number}\n");
    }
    text += &format!("router bgp {}\n bgp router-id {}\n", get_asn(router), get_loopback(router));
    text += " no bgp ebgp-requires-policy\n no bgp network import-check\n";
    for arc in network.get_incoming_arcs(router).iter().copied().filter(is_internal) {
        let address = get_address(arc.reverse());
        text += &format!(" neighbor {address} remote-as {}\n", get_asn(network.get_sender(arc)));
        family += &format!("  neighbor {address} prefix-list own out\n  neighbor {address} allowas-in 10\n");
    }
    format!("{text} address-family ipv4 unicast\n{family}")
}

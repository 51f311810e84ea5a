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
    ip link set lo up && sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0 &&
    for daemon in zebra staticd ospfd ospf6d 'bgpd -M rpki'; do /usr/lib/frr/$daemon -d -P 0 -f /dev/null --log file:/dev/null >/dev/null 2>&1 || exit; done &&
    echo && read line";

/// Returns false if FRR cannot run in a namespace.
pub(crate) fn can_run_frr() -> bool {
    let script = "/usr/lib/frr/bgpd --version && ls /usr/lib/*/frr/modules/bgpd_rpki.so && ip link add type veth && setpriv --version";
    let probe = Command::new("unshare").args(["--net", "--mount", "--pid", "--fork", "sh", "-c", script]).output();
    let is_available = probe.is_ok_and(|output| output.status.success());
    if !is_available {
        metaroute_testing::report_missing_tool("root, frr, frr-rpki-rtrlib, iproute2 and util-linux");
    }
    is_available
}

/// The order of these is that of the names, which breaks ties in the simulation.
fn create_router_id(router: RouterId) -> String {
    format!("172.30.0.{}", router.0 + 1)
}

pub(crate) fn get_loopback(network: &Network, router: RouterId, is_ipv6: bool) -> &str {
    network.get_router_attribute(router, if is_ipv6 { "loopback_ipv6" } else { "router_id" }).unwrap()
}

/// Returns the cell `router_COLUMN` or `neighbor_COLUMN` that describes the receiver of `arc`.
fn find_end_cell<'a>(network: &'a Network, arc: ArcId, column: &str) -> Option<&'a str> {
    let end = if arc == arc.link().forward_arc() { "router" } else { "neighbor" };
    network.get_link_attribute(arc, &format!("{end}_{column}"))
}

/// Returns the address of the receiver of `arc`.
pub(crate) fn find_address(network: &Network, arc: ArcId, is_ipv6: bool) -> Option<&str> {
    let mut addresses =
        ["address", "address_ipv6"].into_iter().filter_map(|column| find_end_cell(network, arc, column));
    addresses.find(|address| address.contains(':') == is_ipv6)
}

/// Returns the interface of the receiver of `arc`.
pub(crate) fn get_interface(network: &Network, arc: ArcId) -> String {
    find_end_cell(network, arc, "interface").map_or(format!("link{}", arc.link()), str::to_owned)
}

/// Returns `files` with the columns that `export frr` needs.
pub(crate) fn add_addresses(files: &NetworkFiles) -> NetworkFiles {
    let network = files.parse().unwrap();
    let has_ipv6 = network.prefixes().iter().any(|prefix| prefix.addr().is_ipv6());
    let append_cells = |text: &str, header: &str, format_cells: &dyn Fn(usize, &str) -> String| {
        let (first, rows) = text.split_once('\n').unwrap();
        let rows = rows.lines().enumerate().map(|(index, row)| format!("{row},{}\n", format_cells(index, row)));
        format!("{first},{header}\n{}", rows.collect::<String>())
    };
    let select_ipv6 = |address: String| if has_ipv6 { address } else { String::new() };
    let format_router = |_, row: &str| {
        let router = network.find_router(row.split(',').next().unwrap()).unwrap();
        format!("{},{}", create_router_id(router), select_ipv6(format!("fd00::{}", router.0 + 1)))
    };
    let format_link = |index, _: &str| {
        let [first, second] = [1, 2].map(|end| select_ipv6(format!("fd01:{}::{end}", index + 1)));
        format!("172.31.{index}.1,172.31.{index}.2,{first},{second},link{index},link{index}")
    };
    let link_columns =
        "router_address,neighbor_address,router_address_ipv6,neighbor_address_ipv6,router_interface,neighbor_interface";
    NetworkFiles {
        routers: append_cells(&files.routers, "router_id,loopback_ipv6", &format_router),
        links: append_cells(&files.links, link_columns, &format_link),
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

    /// Starts a program in all namespaces of the router, so that it ends with the router.
    pub(crate) fn start_program(&self, arguments: &[&str]) {
        let namespace = format!("--pid=/proc/{}/ns/pid_for_children", self.0.id());
        self.run_tool(&[&[&namespace, "sh", "-c", "\"$@\" >/dev/null 2>&1 &", "sh"], arguments].concat(), "");
    }

    pub(crate) fn load_configuration(&self, text: &str) {
        let output = self.run_tool(&["sh", "-c", "cat > /run/input.conf && vtysh -f /run/input.conf 2>&1"], text);
        // `vtysh` exits with 0 after a daemon has refused a value.
        assert!(!output.contains("% Failed to edit") && !output.contains("% Configuration failed"), "{output}\n{text}");
    }

    pub(crate) fn read_json(&self, command: &str) -> Value {
        serde_json::from_str(&self.run_tool(&["vtysh", "-c", &format!("{command} json")], "")).unwrap()
    }
}

/// Returns the text of the file `NAME.conf` in `directory`, or of the files in its subdirectory `NAME`.
fn read_configuration(directory: &Path, name: &str) -> Option<String> {
    let Ok(entries) = directory.join(name).read_dir() else {
        let text = std::fs::read_to_string(directory.join(format!("{name}.conf"))).ok()?;
        return Some(text.rsplit("Current configuration:").next().unwrap().to_owned());
    };
    Some(
        entries
            .map(|entry| entry.unwrap().path())
            .sorted()
            .map(|path| std::fs::read_to_string(path).unwrap())
            .collect(),
    )
}

/// Starts and connects all routers. One that has no configuration in `directory` is an ordinary neighbor.
pub(crate) fn start_routers(network: &Network, directory: &Path) -> Vec<Router> {
    let mut routers = network.list_routers().map(|_| Router::start()).collect_vec();
    routers.iter_mut().for_each(|router| router.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap());
    let get_router = |arc| &routers[network.get_receiver(arc).index()];
    // An interface with several links, such as one for each address family, is a bridge.
    let ends = network.list_physical_links().flat_map(|link| link.arcs());
    let end_counts = ends.counts_by(|arc| (network.get_receiver(arc), get_interface(network, arc)));
    for arcs @ [arc, reverse] in network.list_physical_links().map(|link| link.arcs()) {
        let ([name, peer_name], peer) = (arcs.map(|arc| get_interface(network, arc)), get_router(reverse).0.id());
        let port = if end_counts[&(network.get_receiver(arc), name.clone())] > 1 {
            format!("port{}", arc.link())
        } else {
            name.clone()
        };
        let mut script = format!("ip link add {port} type veth peer name {peer_name} netns {peer}");
        if port != name {
            script += &format!(" && (ip link add {name} type bridge; ip link set {port} master {name} up)");
        }
        get_router(arc).run_tool(&["sh", "-c", &script], "");
        for (arc, name) in arcs.into_iter().zip([name, peer_name]) {
            let addresses = [(false, 30), (true, 64)].into_iter().filter_map(|(is_ipv6, length)| {
                Some(format!("address add {}/{length} dev {name}\n", find_address(network, arc, is_ipv6)?))
            });
            get_router(arc)
                .run_tool(&["ip", "-batch", "-"], &format!("{}link set {name} up\n", addresses.collect::<String>()));
        }
    }
    let texts = network
        .list_routers()
        .map(|router| read_configuration(directory, network.get_router_name(router)))
        .collect_vec();
    for (router, daemons) in network.list_routers().zip(&routers) {
        let is_internal = |arc: &ArcId| texts[network.get_sender(*arc).index()].is_some();
        let text = texts[router.index()].clone().unwrap_or_else(|| format_neighbor(network, router, is_internal));
        daemons.load_configuration(&shorten_timers(&text));
    }
    routers
}

fn shorten_timers(configuration: &str) -> String {
    let extend_line = |line: &str| match line.split_whitespace().collect_vec()[..] {
        ["ip", "ospf", "cost", _] => format!("{line}\n ip ospf hello-interval 1\n ip ospf retransmit-interval 3\n"),
        ["ipv6", "ospf6", "cost", _] => {
            format!("{line}\n ipv6 ospf6 hello-interval 1\n ipv6 ospf6 retransmit-interval 2\n")
        }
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
    let mut text = "ip prefix-list own seq 999 deny any\nipv6 prefix-list own seq 999 deny any\n".to_owned();
    let mut families = ["ipv4", "ipv6"].map(|name| format!(" address-family {name} unicast\n"));
    for (destination, number) in network.list_destinations().zip(1..) {
        let Some(&origination) = network.get_originations(destination).iter().find(|own| own.router == router) else {
            continue;
        };
        let (prefix, get_cell) =
            (network.get_prefix(destination), |column| network.get_origination_attribute(origination, column));
        let keyword = if prefix.addr().is_ipv6() { "ipv6" } else { "ip" };
        text += &format!("{keyword} prefix-list own seq {number} permit {prefix}\nroute-map row{number} permit 1\n");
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
        families[usize::from(prefix.addr().is_ipv6())] += &format!("  network {prefix} route-map row{number}\n");
    }
    text += &format!("router bgp {}\n bgp router-id {}\n", get_asn(router), create_router_id(router));
    text += " no bgp ebgp-requires-policy\n no bgp network import-check\n no bgp default ipv4-unicast\n";
    for (arc, is_ipv6) in
        network.get_incoming_arcs(router).iter().copied().filter(is_internal).cartesian_product([false, true])
    {
        let Some(address) = find_address(network, arc.reverse(), is_ipv6) else { continue };
        text += &format!(" neighbor {address} remote-as {}\n", get_asn(network.get_sender(arc)));
        let settings = ["activate", "prefix-list own out", "allowas-in 10"];
        families[usize::from(is_ipv6)].extend(settings.map(|setting| format!("  neighbor {address} {setting}\n")));
    }
    text + &families.join(" exit-address-family\n")
}

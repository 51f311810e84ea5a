//! One BIRD daemon for each router, each in its own network namespace.
//!
//! The namespaces have no name and no interface to the host, and vanish with their daemons.

use crate::wiring::Wiring;
use ipnet::IpNet;
use metaroute_network::{LinkId, Network};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// For each routed prefix, the link of the best route, or `None` for the router's own origination.
pub(crate) type Routes = BTreeMap<IpNet, Option<LinkId>>;
/// For each routed prefix, the links that carry its packets, each with its weight.
pub(crate) type KernelRoutes = BTreeMap<IpNet, BTreeMap<LinkId, u64>>;

/// Routers forward packets, whether or not they have a route back to the source.
const KERNEL_SETTINGS: [(&str, &str); 4] = [
    ("ipv4/ip_forward", "1"),
    ("ipv6/conf/all/forwarding", "1"),
    ("ipv4/conf/all/rp_filter", "0"),
    ("ipv4/conf/default/rp_filter", "0"),
];

/// Returns false if BIRD cannot run in a namespace.
pub(crate) fn can_run_bird() -> bool {
    let script = "bird --version && ip link add type veth && setpriv --version";
    let probe = Command::new("unshare").args(["--net", "sh", "-c", script]).output();
    let is_available = probe.is_ok_and(|output| output.status.success());
    if !is_available {
        metaroute_testing::report_missing_tool("root, bird2, iproute2 and util-linux");
    }
    is_available
}

pub(crate) struct Daemon {
    process: Child,
    socket: PathBuf,
}

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

/// Starts the daemons from the exported files in `directory`, and connects them.
pub(crate) fn start_daemons(network: &Network, directory: &Path, wiring: Wiring) -> Vec<Daemon> {
    let names = network.list_routers().map(|router| network.get_router_name(router));
    let mut daemons: Vec<_> = names.map(|name| Daemon::create_namespace(directory, name)).collect();
    wiring.connect_routers(network, &daemons);
    // A session that comes up while its interface is still gaining addresses can stay without IPv6 routes.
    daemons.iter_mut().for_each(Daemon::start_bird);
    daemons
}

impl Daemon {
    /// Returns once the process is in its own namespace, where it waits for [`Self::start_bird`].
    fn create_namespace(directory: &Path, name: &str) -> Self {
        let socket = directory.join(format!("{name}.ctl"));
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "unshare", "--net", "sh", "-c"]);
        // With -d, BIRD logs to stderr instead of the host's syslog or console.
        command.arg(r#"echo && read line && exec bird -d -s "$0" -c "$1" 2>"$2""#);
        command.arg(&socket).arg(directory.join(format!("{name}.conf"))).arg(socket.with_extension("log"));
        let mut daemon =
            Self { process: command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(), socket };
        daemon.process.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let write_setting = |(name, value)| std::fs::write(format!("/proc/sys/net/{name}"), value).unwrap();
        daemon.run_in_namespace(|| KERNEL_SETTINGS.map(write_setting));
        daemon
    }

    pub(crate) fn get_process_id(&self) -> u32 {
        self.process.id()
    }

    /// Calls `function` on a thread in the daemon's network namespace.
    pub(crate) fn run_in_namespace<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        let namespace = std::fs::File::open(format!("/proc/{}/ns/net", self.process.id())).unwrap();
        let enter_and_call = || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            function()
        };
        std::thread::scope(|scope| scope.spawn(enter_and_call).join().unwrap())
    }

    fn start_bird(&mut self) {
        self.process.stdin.take().unwrap().write_all(b"\n").unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while UnixStream::connect(&self.socket).is_err() {
            assert!(
                self.process.try_wait().unwrap().is_none() && Instant::now() < deadline,
                "BIRD did not start: {:?}",
                std::fs::read_to_string(self.socket.with_extension("log"))
            );
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Runs `ip` commands in the daemon's namespace.
    pub(crate) fn run_ip(&self, commands: impl IntoIterator<Item = String>) -> String {
        let batch = self.socket.with_extension("batch");
        std::fs::write(&batch, commands.into_iter().map(|command| command + "\n").collect::<String>()).unwrap();
        self.run_in_namespace(|| run_tool(Command::new("ip").arg("-batch").arg(batch)))
    }

    pub(crate) fn reload_configuration(&self) {
        let reply = self.run_birdc("configure");
        assert!(reply.contains("Reconfigur"), "{reply}");
    }

    pub(crate) fn run_birdc(&self, command: &str) -> String {
        run_tool(Command::new("birdc").arg("-s").arg(&self.socket).arg(command))
    }

    pub(crate) fn read_routes(&self) -> Routes {
        self.read_tables("")
    }

    /// Returns the routes of the only generation, which the master tables rank again with `multipath`.
    pub(crate) fn read_advertised_routes(&self) -> Routes {
        self.read_tables("table g0_table4 table g0_table6")
    }

    fn read_tables(&self, tables: &str) -> Routes {
        let parse_route = |line: &str| Some((line.split(' ').next()?.parse().ok()?, parse_link(line, "_link")));
        self.run_birdc(&format!("show route primary {tables}")).lines().filter_map(parse_route).collect()
    }

    /// Returns the routes that BIRD installed in the kernel.
    pub(crate) fn read_kernel_routes(&self) -> KernelRoutes {
        let read_table = |(family, default_prefix)| {
            run_tool(Command::new("ip").args([family, "-oneline", "route", "show", "protocol", "bird"]))
                .replace("default", default_prefix)
        };
        let parse_route = |line: &str| {
            let prefix = line
                .trim_start_matches("unreachable ")
                .trim_start_matches("blackhole ")
                .split(' ')
                .next()?
                .parse()
                .ok()?;
            let parse_next_hop = |text: &str| {
                let weight = text.split_once("weight ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
                Some((parse_link(text, "dev link")?, weight.unwrap_or(1)))
            };
            Some((prefix, line.split("nexthop").filter_map(parse_next_hop).collect()))
        };
        let tables = self.run_in_namespace(|| [("-4", "0.0.0.0/0"), ("-6", "::/0")].map(read_table));
        tables.concat().lines().filter_map(parse_route).collect()
    }
}

fn parse_link(line: &str, marker: &str) -> Option<LinkId> {
    line.split_once(marker)?.1.split(' ').next()?.parse().ok().map(LinkId)
}

fn run_tool(command: &mut Command) -> String {
    let output = command.stdin(Stdio::null()).output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

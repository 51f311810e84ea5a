//! The interfaces and addresses that join the routers' namespaces.

use crate::daemons::Daemon;
use metaroute_network::{ArcId, Network, RouterId};
use std::net::{Ipv4Addr, Ipv6Addr};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wiring {
    /// A veth pair `linkN` for each link, with the export's default addresses.
    PointToPoint,
    /// One bridge, on which router N has the address 192.0.2.(N + 1).
    SharedSubnet,
}

impl Wiring {
    pub(crate) fn connect_routers(self, network: &Network, daemons: &[Daemon]) {
        match self {
            Self::PointToPoint => connect_pairs(network, daemons),
            Self::SharedSubnet => connect_bridge(daemons),
        }
    }
}

fn connect_pairs(network: &Network, daemons: &[Daemon]) {
    // Without ARP, and with one MAC address, thousands of links stay within the kernel's neighbor table.
    let describe_end = |arc: ArcId| {
        let pid = daemons[network.get_receiver(arc).index()].get_process_id();
        format!("name link{} netns {pid} address 02:00:00:00:00:01 arp off", arc.link())
    };
    let links = network.list_forward_arcs();
    daemons[0].run_ip(
        links.map(|arc| format!("link add {} type veth peer {}", describe_end(arc), describe_end(arc.reverse()))),
    );
    for (router, daemon) in (0..).map(RouterId).zip(daemons) {
        daemon.run_ip(network.get_incoming_arcs(router).iter().flat_map(|&arc| {
            let ipv4 = Ipv4Addr::from_bits(Ipv4Addr::new(100, 64, 0, 0).to_bits() + arc.0);
            let ipv6 = Ipv6Addr::from_bits(0xfd << 120 | u128::from(arc.0));
            list_interface_commands(&format!("link{}", arc.link()), &format!("{ipv4}/31"), &format!("{ipv6}/127"))
        }));
    }
}

fn connect_bridge(daemons: &[Daemon]) {
    daemons[0].run_ip(["link add switch up type bridge".to_owned()]);
    for (host, daemon) in (1..).zip(daemons) {
        let pid = daemon.get_process_id();
        daemons[0].run_ip([format!("link add port{host} master switch up type veth peer name shared netns {pid}")]);
        daemon.run_ip(list_interface_commands("shared", &format!("192.0.2.{host}/24"), &format!("fd00::{host}/64")));
    }
    // The bridge is in the first router's namespace, and would answer for that router's addresses.
    daemons[0].run_ip(["link set switch arp off".to_owned()]);
}

pub(crate) fn list_interface_commands(name: &str, ipv4: &str, ipv6: &str) -> [String; 3] {
    [format!("address add {ipv4}"), format!("address add {ipv6} nodad"), "link set up".to_owned()]
        .map(|command| format!("{command} dev {name}"))
}

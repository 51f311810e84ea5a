//! Sends UDP packets between the routers' namespaces, and captures them at every router that they enter.

use crate::daemons::Daemon;
use socket2::{Domain, Socket, Type};
use std::cmp::Reverse;
use std::io::{ErrorKind, Read};
use std::net::{IpAddr, UdpSocket};

const DISCARD_PORT: u16 = 9;
const UDP_PROTOCOL: u8 = 17;
/// For IPv4 and IPv6: the EtherType, and the offsets of the protocol and the TTL in the header.
const HEADERS: [(u16, usize, usize); 2] = [(0x0800, 9, 8), (0x86dd, 6, 7)];

/// The IPv4 and IPv6 sockets in one router's namespace.
pub(crate) struct RouterSockets {
    senders: [UdpSocket; 2],
    captures: [Socket; 2],
}

impl RouterSockets {
    pub(crate) fn open(daemon: &Daemon) -> Self {
        let open_capture = |(ether_type, ..): (u16, _, _)| {
            Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(i32::from(ether_type.to_be()).into())).unwrap()
        };
        daemon.run_in_namespace(|| Self {
            senders: ["0.0.0.0:0", "[::]:0"].map(|address| UdpSocket::bind(address).unwrap()),
            captures: HEADERS.map(open_capture),
        })
    }
}

/// Sends a packet to `address` from the router at `source_index`, and returns the indexes of the routers it visited.
///
/// The kernel normally forwards it within the system call. If it defers that, the path is short and the caller retries.
pub(crate) fn trace_packet(routers: &[RouterSockets], source_index: usize, address: IpAddr) -> Vec<usize> {
    let family = usize::from(address.is_ipv6());
    let (_, protocol_offset, ttl_offset) = HEADERS[family];
    if let Err(error) = routers[source_index].senders[family].send_to(&[], (address, DISCARD_PORT)) {
        // A router whose links are all down has no IPv6 source address.
        // A blackhole route gives `InvalidInput`.
        let drops = [
            ErrorKind::HostUnreachable,
            ErrorKind::NetworkUnreachable,
            ErrorKind::AddrNotAvailable,
            ErrorKind::InvalidInput,
        ];
        assert!(drops.contains(&error.kind()), "{error}");
    }
    let (mut visits, mut header) = (Vec::new(), [0; 20]);
    for (index, router) in routers.iter().enumerate() {
        while (&router.captures[family]).read(&mut header).is_ok() {
            visits.extend((header[protocol_offset] == UDP_PROTOCOL).then_some((Reverse(header[ttl_offset]), index)));
        }
    }
    visits.sort_unstable();
    std::iter::once(source_index).chain(visits.into_iter().map(|(_, index)| index)).collect()
}

//! A flow of UDP packets from every router to every destination, counted at the origins.

use crate::daemons::Daemon;
use metaroute_network::{DestinationId, Network};
use std::net::{IpAddr, UdpSocket};
use std::time::Duration;

const PORT: u16 = 7000;
const ROUND_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Traffic {
    /// A dual-stack socket in each router's namespace.
    sockets: Vec<UdpSocket>,
    addresses: Vec<IpAddr>,
}

#[derive(Debug, Default)]
pub(crate) struct PacketCounts {
    pub(crate) sent_count: usize,
    pub(crate) lost_count: usize,
}

impl Traffic {
    /// Assigns the second host address of each destination to its origins.
    pub(crate) fn open(network: &Network, daemons: &[Daemon]) -> Self {
        let addresses: Vec<_> = network.prefixes().iter().map(|prefix| prefix.hosts().nth(1).unwrap()).collect();
        for (destination, address) in (0..).map(DestinationId).zip(&addresses) {
            for origination in network.get_originations(destination) {
                let commands = ["link set lo up".to_owned(), format!("address add {address} dev lo")];
                daemons[origination.router.index()].run_ip(commands);
            }
        }
        let open_socket = || UdpSocket::bind(("::", PORT)).inspect(|socket| socket.set_nonblocking(true).unwrap());
        Self {
            sockets: daemons.iter().map(|daemon| daemon.run_in_namespace(open_socket).unwrap()).collect(),
            addresses,
        }
    }

    /// Sends packets for as long as `action` runs, and at least one in each flow.
    pub(crate) fn count_packets(&self, action: impl FnOnce() + Send) -> PacketCounts {
        let (mut sent_count, mut received_count) = (0, 0);
        std::thread::scope(|scope| {
            let thread = scope.spawn(action);
            while sent_count == 0 || !thread.is_finished() {
                for (socket, &address) in itertools::iproduct!(&self.sockets, &self.addresses) {
                    // A packet for which the source has no route counts as lost.
                    _ = socket.send_to(&[], (address, PORT));
                    sent_count += 1;
                }
                std::thread::sleep(ROUND_INTERVAL);
                received_count += self.receive_packets();
            }
        });
        if received_count < sent_count {
            std::thread::sleep(Duration::from_millis(200));
            received_count += self.receive_packets();
        }
        PacketCounts { sent_count, lost_count: sent_count.saturating_sub(received_count) }
    }

    fn receive_packets(&self) -> usize {
        self.sockets.iter().flat_map(|socket| std::iter::from_fn(|| socket.recv(&mut [0]).ok())).count()
    }
}

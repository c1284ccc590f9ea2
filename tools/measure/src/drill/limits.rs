//! The most that a drill's machines could do, by each of the three things that they can run out of.

use super::counters::Counter;
use super::link_test::LinkCapacity;
use super::phases::{Phase, quantile};
use super::plan::CALM;
use crate::load::MEAN_PAIR_BYTES;

/// A drill runs at the default code, 6+2, and at the benchmark's default share of reads.
const DATA_LANES: f64 = 6.0;
pub const PARITY_LANES: f64 = 2.0;
const READ_SHARE: f64 = 0.77;

/// One limit, as each resource alone would set it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    pub by_bytes: f64,
    pub by_packets: f64,
    pub by_cpu: f64,
}

impl Limits {
    pub fn describe(self, figure: impl Fn(f64) -> String) -> String {
        let [bytes, packets, cpu] = [self.by_bytes, self.by_packets, self.by_cpu].map(figure);
        format!("{bytes} by bytes, {packets} by packets, {cpu} by CPU")
    }
}

/// A phase's living servers, each taken to be like the median one.
pub struct Hardware {
    servers: f64,
    cores: f64,
    link: LinkCapacity,
}

/// What one server spends on its clients in a second.
#[derive(Default)]
pub struct ClientLoad {
    bytes: f64,
    packets: f64,
    /// This includes what the hypervisor takes.
    cores: f64,
}

impl ClientLoad {
    /// The load of the median server in the calm before a fault.
    pub fn before(phase: &Phase) -> Self {
        let fault_ms = phase.act.from_unix_ms;
        let calm_ms = fault_ms - CALM.as_millis() as u64;
        let growths =
            Vec::from_iter(phase.servers.iter().map(|it| it.record.growth(calm_ms, fault_ms)));
        let median = |counter| quantile(growths.iter().map(|it| it.per_second(counter)), 0.5);
        Self {
            bytes: median(Counter::SentBytes),
            packets: median(Counter::SentPackets),
            cores: (median(Counter::Busy) + median(Counter::Stolen)) / 1e6,
        }
    }
}

impl Hardware {
    pub fn of(phase: &Phase) -> Self {
        let median = |figure: fn(LinkCapacity) -> f64| phase.median(|it| figure(it.link()));
        Self {
            servers: phase.servers.len() as f64,
            cores: phase.median(|it| it.growth.ratio(Counter::Cores, Counter::Elapsed)),
            link: LinkCapacity {
                bytes_per_s: median(|it| it.bytes_per_s),
                cpu_seconds_per_byte: median(|it| it.cpu_seconds_per_byte),
                packets_per_s: median(|it| it.packets_per_s),
                cpu_seconds_per_packet: median(|it| it.cpu_seconds_per_packet),
            },
        }
    }

    /// The seconds that idle servers need to send so many bytes.
    pub fn seconds_to_send(&self, bytes: f64) -> f64 {
        bytes / (self.servers * self.link.bytes_per_s)
    }

    /// Requests a second, if each took one packet each way and no other work.
    pub fn serving(&self) -> Limits {
        let Self { servers, cores, link } = *self;
        // A read's value leaves a server once, and a write's once for each parity.
        let bytes = MEAN_PAIR_BYTES as f64 * (READ_SHARE + (1.0 - READ_SHARE) * PARITY_LANES);
        let cpu_seconds = link.cpu_seconds_per_packet + bytes * link.cpu_seconds_per_byte;
        Limits {
            by_bytes: servers * link.bytes_per_s / bytes,
            by_packets: servers * link.packets_per_s,
            by_cpu: servers * cores / cpu_seconds,
        }
    }

    /// The seconds to rebuild `lost_bytes` in plain TCP streams that are spread evenly, with what `clients` leave.
    /// It is infinite by a resource of which they leave nothing.
    pub fn rebuilding(&self, lost_bytes: f64, clients: &ClientLoad) -> Limits {
        let Self { servers, cores, link } = *self;
        let bytes = DATA_LANES * lost_bytes / servers;
        // A link that is short of packets can stream only while it is not handling those of clients.
        let free_share = 1.0 - clients.packets / link.packets_per_s;
        Limits {
            by_bytes: bytes / (link.bytes_per_s - clients.bytes).max(0.0),
            by_packets: bytes / (link.bytes_per_s * free_share).max(0.0),
            by_cpu: bytes * link.cpu_seconds_per_byte / (cores - clients.cores).max(0.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rebuild_has_what_the_clients_leave_of_each_resource() {
        let link = LinkCapacity {
            bytes_per_s: 1024.0,
            cpu_seconds_per_byte: 1.0 / 512.0,
            packets_per_s: 40.0,
            cpu_seconds_per_packet: 0.01,
        };
        let hardware = Hardware { servers: 6.0, cores: 4.0, link };
        let idle = hardware.rebuilding(1024.0, &ClientLoad::default());
        assert_eq!(idle, Limits { by_bytes: 1.0, by_packets: 1.0, by_cpu: 0.5 });

        let busy =
            hardware.rebuilding(1024.0, &ClientLoad { bytes: 512.0, packets: 30.0, cores: 5.0 });
        assert_eq!(busy, Limits { by_bytes: 2.0, by_packets: 4.0, by_cpu: f64::INFINITY });
    }
}

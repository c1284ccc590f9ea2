//! What the servers can carry with no node running, which bounds serving, loading and rebuilding.

use std::io::{self, BufReader, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::counters::{Counter, kernel_counts};
use super::plan::DrillPlan;

const PORT: u16 = 6992;
/// One stream for two seconds showed half of what a cluster then loaded (journal/2852).
const STREAMS: usize = 6;
const STREAM_TIME: Duration = Duration::from_secs(6);
/// Each server starts this many small packets, which bounce between it and its peers. They fit in a socket's buffer.
const BOUNCING_PACKETS: usize = 96;
/// They go to this many servers, which is a pod's worth.
const BOUNCING_PEERS: usize = 23;
const PACKET_BYTES: usize = 100;
/// The packets are counted only after this time, when the slower servers' streams have ended too.
const BOUNCE_WARM_UP: Duration = Duration::from_secs(1);
const BOUNCE_TIME: Duration = Duration::from_secs(3);

/// What one server carried each way, while all servers did the same.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct LinkCapacity {
    /// In plain TCP streams.
    pub bytes_per_s: f64,
    /// The machine's CPU time to send one of those bytes and receive another.
    pub cpu_seconds_per_byte: f64,
    /// In packets so small that their bytes do not matter.
    pub packets_per_s: f64,
    pub cpu_seconds_per_packet: f64,
}

pub struct LinkTest {
    streams: TcpListener,
    packets: UdpSocket,
}

impl LinkTest {
    pub fn listen(plan: &DrillPlan) -> io::Result<Self> {
        let address = (plan.listen_ip(), PORT);
        Ok(Self { streams: TcpListener::bind(address)?, packets: UdpSocket::bind(address)? })
    }

    /// Every server must run this at the same moment.
    pub fn run(self, servers: &[String], index: usize) -> anyhow::Result<LinkCapacity> {
        let peers = Vec::from_iter(servers.iter().cycle().skip(index + 1).take(servers.len() - 1));
        let (bytes_per_s, cpu_seconds_per_byte) = rate_and_cost(|| self.stream(&peers))?;
        for peer in peers.iter().take(BOUNCING_PEERS).cycle().take(BOUNCING_PACKETS) {
            self.packets.send_to(&[0; PACKET_BYTES], (peer.as_str(), PORT))?;
        }
        self.bounce(BOUNCE_WARM_UP)?;
        let (packets_per_s, cpu_seconds_per_packet) = rate_and_cost(|| self.bounce(BOUNCE_TIME))?;
        Ok(LinkCapacity {
            bytes_per_s,
            cpu_seconds_per_byte,
            packets_per_s,
            cpu_seconds_per_packet,
        })
    }

    /// Sends to the next few servers for a while. Returns the bytes that arrive meanwhile.
    fn stream(&self, peers: &[&String]) -> io::Result<u64> {
        let start = Instant::now();
        for peer in peers.iter().cycle().take(STREAMS) {
            let mut outgoing = TcpStream::connect((peer.as_str(), PORT))?;
            thread::spawn(move || {
                let chunk = vec![0; 256 << 10];
                while start.elapsed() < STREAM_TIME && outgoing.write_all(&chunk).is_ok() {}
            });
        }
        let mut receivers = Vec::new();
        for incoming in self.streams.incoming().take(STREAMS) {
            let mut incoming = BufReader::with_capacity(1 << 20, incoming?);
            receivers.push(thread::spawn(move || io::copy(&mut incoming, &mut io::sink())));
        }
        receivers.into_iter().map(|it| it.join().expect("a copy does not panic")).sum()
    }

    /// Sends each packet back to where it came from, and returns how many came.
    fn bounce(&self, length: Duration) -> io::Result<u64> {
        self.packets.set_read_timeout(Some(length / 30))?;
        let (start, mut packet, mut count) = (Instant::now(), [0; PACKET_BYTES], 0);
        while start.elapsed() < length {
            match self.packets.recv_from(&mut packet) {
                Ok((_, sender)) => {
                    self.packets.send_to(&packet, sender)?;
                    count += 1;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(error) => return Err(error),
            }
        }
        Ok(count)
    }
}

/// How many units `work` does in a second, and the machine's CPU seconds for each.
fn rate_and_cost(work: impl FnOnce() -> io::Result<u64>) -> anyhow::Result<(f64, f64)> {
    let before = kernel_counts()?;
    let units = work()?.max(1) as f64;
    let growth = kernel_counts()?.since(&before);
    Ok((1e6 * units / growth.get(Counter::Elapsed), growth.get(Counter::Busy) / 1e6 / units))
}

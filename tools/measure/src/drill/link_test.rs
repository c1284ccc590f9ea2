//! What plain TCP carries between the servers, which bounds loading and rebuilding.

use std::io::{self, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use super::plan::DrillPlan;

const PORT: u16 = 6992;
/// One stream for two seconds showed half of what a cluster then loaded (journal/2852).
const STREAMS: usize = 6;
const LENGTH: Duration = Duration::from_secs(6);

pub struct LinkTest(TcpListener);

impl LinkTest {
    pub fn listen(plan: &DrillPlan) -> io::Result<Self> {
        TcpListener::bind((plan.listen_ip(), PORT)).map(Self)
    }

    /// Sends to the next few servers for a while, as every server does at this moment. Returns the bytes a
    /// second that arrive meanwhile.
    pub fn run(self, servers: &[String], index: usize) -> io::Result<f64> {
        let start = Instant::now();
        for next in servers.iter().cycle().skip(index + 1).take(STREAMS) {
            let mut outgoing = TcpStream::connect((next.as_str(), PORT))?;
            thread::spawn(move || {
                let chunk = vec![0; 256 << 10];
                while start.elapsed() < LENGTH && outgoing.write_all(&chunk).is_ok() {}
            });
        }
        let mut receivers = Vec::new();
        for incoming in self.0.incoming().take(STREAMS) {
            let mut incoming = BufReader::with_capacity(1 << 20, incoming?);
            receivers.push(thread::spawn(move || io::copy(&mut incoming, &mut io::sink())));
        }
        let bytes = receivers.into_iter().map(|it| it.join().expect("a copy does not panic"));
        Ok(bytes.sum::<io::Result<u64>>()? as f64 / start.elapsed().as_secs_f64())
    }
}

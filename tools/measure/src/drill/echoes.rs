//! Round trips of one byte between loaders and servers, beside the load.
//!
//! They take the path of a request, but touch no node. So their time is the least that a request
//! could have taken on those machines at that moment.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream, ToSocketAddrs};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::plan::DrillPlan;

const ECHO_PORT: u16 = 6993;
const PAUSE: Duration = Duration::from_millis(10);
/// An echo that takes longer counts as taking this long.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Answers echoes until the process ends.
pub fn serve(plan: &DrillPlan) -> io::Result<()> {
    let listener = TcpListener::bind((plan.listen_ip(), ECHO_PORT))?;
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            thread::spawn(move || -> io::Result<()> {
                let mut byte = [0];
                loop {
                    stream.read_exact(&mut byte)?;
                    stream.write_all(&byte)?;
                }
            });
        }
    });
    Ok(())
}

pub struct Echo {
    pub sent_unix_ms: u64,
    pub server: usize,
    pub took: Duration,
}

/// A thread that calls every server in turn.
pub struct EchoCaller {
    keep_going: Sender<()>,
    thread: JoinHandle<Vec<Echo>>,
}

impl EchoCaller {
    pub fn start(plan: &DrillPlan, loader: usize) -> Self {
        let (keep_going, dropped) = channel();
        let servers = plan.servers.clone();
        let first = loader * servers.len() / plan.loaders.len();
        let thread = thread::spawn(move || {
            let mut streams = Vec::from_iter(servers.iter().map(|_| None));
            let mut echoes = Vec::new();
            for server in (0..servers.len()).cycle().skip(first) {
                if dropped.recv_timeout(PAUSE) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
                let stream = streams[server].take().or_else(|| dial(&servers[server]));
                let (sent_unix_ms, start) = (bench::unix_ms(), Instant::now());
                streams[server] = stream.and_then(|it| call(it).ok());
                let took = if streams[server].is_some() { start.elapsed() } else { TIMEOUT };
                echoes.push(Echo { sent_unix_ms, server, took });
            }
            echoes
        });
        Self { keep_going, thread }
    }

    pub fn finish(self) -> Vec<Echo> {
        drop(self.keep_going);
        self.thread.join().expect("the caller does not panic")
    }
}

/// The first echo waits for the server to start a thread, so it is not timed.
fn dial(server: &str) -> Option<TcpStream> {
    let address = (server, ECHO_PORT).to_socket_addrs().ok()?.next()?;
    let stream = TcpStream::connect_timeout(&address, TIMEOUT).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).ok()?;
    call(stream).ok()
}

fn call(mut stream: TcpStream) -> io::Result<TcpStream> {
    stream.write_all(&[0])?;
    stream.read_exact(&mut [0])?;
    Ok(stream)
}

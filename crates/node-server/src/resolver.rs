//! DNS look-ups, off the event loop, since the system's resolver may block for many seconds.
//!
//! Each look-up has a thread that ends with it, so a slow name delays no other, and a node that is
//! given only IP addresses starts no such thread.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};

use mio::Waker;
use node::ConnId;
use runtime::settings::values;

use crate::connection::DialRequest;

const MAX_THREADS: usize = 256;

type LookupResult = (u64, io::Result<SocketAddr>);

/// The look-ups under way.
pub struct DnsResolver {
    /// Each with the number of its look-up.
    waiting: Vec<(u64, DialRequest)>,
    started: u64,
    threads: usize,
    waker: Arc<Waker>,
    answers: (mpsc::Sender<LookupResult>, mpsc::Receiver<LookupResult>),
}

impl DnsResolver {
    /// A resolver that wakes the event loop through `waker` when it has an answer.
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { waiting: Vec::new(), started: 0, threads: 0, waker, answers: mpsc::channel() }
    }

    /// Starts to look up where a dial goes.
    pub fn start(&mut self, dial: DialRequest) -> io::Result<()> {
        if self.threads == MAX_THREADS {
            return Err(io::Error::other("too many names are being looked up"));
        }
        self.started += 1;
        let (id, address) = (self.started, dial.address.clone());
        let (answers, waker) = (self.answers.0.clone(), self.waker.clone());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            if answers.send((id, values::resolve(&address))).is_ok() {
                waker.wake().expect("the poller is open");
            }
        })?;
        self.threads += 1;
        self.waiting.push((id, dial));
        Ok(())
    }

    /// Forgets a dial.
    pub fn cancel(&mut self, id: ConnId) {
        self.waiting.retain(|(_, dial)| dial.id != Some(id));
    }

    /// The next dial that has its answer.
    pub fn poll(&mut self) -> Option<(DialRequest, io::Result<SocketAddr>)> {
        while self.threads > 0 {
            let (id, answer) = self.answers.1.try_recv().ok()?;
            self.threads -= 1;
            if let Some(at) = self.waiting.iter().position(|&(number, _)| number == id) {
                return Some((self.waiting.swap_remove(at).1, answer));
            }
        }
        None
    }
}

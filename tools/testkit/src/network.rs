//! A fault proxy that can break the link between any two processes, in each direction, without
//! root.
//!
//! Each process is reached through a *gate*: a proxy on the address that the process advertises,
//! which asks the kernel which process is connecting. Nodes take a refused connection as proof of
//! death, so a gate listens exactly while its process lives.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{self, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::task::{self, JoinHandle};
use tokio::time::{Instant, sleep, sleep_until};

use crate::ProcessId;
use crate::socket_owner::SocketInode;

const CHUNK_BYTES: usize = 64 << 10;
const CHUNKS_IN_FLIGHT: usize = 256;

/// How the proxy treats the bytes that one process sends another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkMode {
    /// Bytes are forwarded at once.
    #[default]
    Clear,
    /// Bytes are forwarded after this delay.
    Lagging(Duration),
    /// Bytes are held until the link heals, as TCP holds them when every packet is dropped.
    Cut,
}

/// One direction between two processes.
#[derive(Clone, Copy, Default)]
struct DirectedLink {
    mode: LinkMode,
    /// Incrementing this resets the connections that are open.
    resets: u64,
}

/// The state that all gates share.
#[derive(Default)]
struct ProxyState {
    links: Mutex<BTreeMap<(ProcessId, ProcessId), watch::Sender<DirectedLink>>>,
    pids: Mutex<BTreeMap<ProcessId, u32>>,
}

/// The links between nodes, and between nodes and controllers. Clients bypass it.
pub struct FaultProxy {
    state: Arc<ProxyState>,
    gates: BTreeMap<ProcessId, JoinHandle<()>>,
    runtime: Runtime,
}

impl FaultProxy {
    pub(crate) fn new() -> Result<Self> {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?;
        Ok(Self { state: Arc::default(), gates: BTreeMap::new(), runtime })
    }

    /// Sets the mode for everything that `from` sends to `to`, whichever of them opened the
    /// connection.
    pub fn set(&self, from: ProcessId, to: ProcessId, mode: LinkMode) {
        self.state.link(from, to).send_modify(|link| link.mode = mode);
    }

    /// Breaks the connections between two processes, and loses whatever was in flight.
    pub fn reset(&self, one: ProcessId, other: ProcessId) {
        for (from, to) in [(one, other), (other, one)] {
            self.state.link(from, to).send_modify(|link| link.resets += 1);
        }
    }

    /// Clears every link.
    pub fn heal(&self) {
        for link in self.state.links.lock().unwrap().values() {
            link.send_modify(|link| link.mode = LinkMode::Clear);
        }
    }

    /// Opens a gate at `front` for a process that is about to listen at `back`. The gate must open
    /// first, or the process could advertise a port that refuses connections.
    pub(crate) fn open_gate(
        &mut self,
        process: ProcessId,
        front: SocketAddr,
        back: SocketAddr,
    ) -> Result<()> {
        let listener = self.runtime.block_on(TcpListener::bind(front))?;
        let gate = self.runtime.spawn(run_gate(self.state.clone(), process, listener, back));
        self.gates.insert(process, gate);
        Ok(())
    }

    /// Starts `process`, and records its id. No caller is looked up meanwhile, or a connection that the
    /// process made at once would be taken for a stranger's, and would never get a fault.
    pub(crate) fn admit<T>(
        &self,
        process: ProcessId,
        start: impl FnOnce() -> Result<T>,
        pid_of: fn(&T) -> u32,
    ) -> Result<T> {
        let mut pids = self.state.pids.lock().unwrap();
        start().inspect(|started| _ = pids.insert(process, pid_of(started)))
    }

    /// Closes the gate of a process that has died. What it sent before may still arrive.
    pub(crate) fn close_gate(&mut self, process: ProcessId) {
        self.state.pids.lock().unwrap().remove(&process);
        if let Some(gate) = self.gates.remove(&process) {
            gate.abort();
            self.runtime.block_on(gate).ok();
        }
    }
}

impl ProxyState {
    fn link(&self, from: ProcessId, to: ProcessId) -> watch::Sender<DirectedLink> {
        self.links.lock().unwrap().entry((from, to)).or_default().clone()
    }

    fn caller(&self, from: SocketAddr, to: SocketAddr) -> Option<ProcessId> {
        let socket = SocketInode::that_dialled(from.port(), to.port())?;
        let pids = self.pids.lock().unwrap().clone();
        pids.into_iter().find(|&(_, pid)| socket.is_held_by(pid)).map(|(process, _)| process)
    }

    /// Whether the process has exited by itself, before the test has noticed.
    fn has_ended(&self, process: ProcessId) -> bool {
        let Some(pid) = self.pids.lock().unwrap().get(&process).copied() else { return false };
        fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z "))
    }
}

async fn run_gate(
    state: Arc<ProxyState>,
    process: ProcessId,
    listener: TcpListener,
    back: SocketAddr,
) {
    loop {
        let accepted = listener.accept().await;
        if state.has_ended(process) {
            return;
        }
        match accepted {
            Ok((near, _)) => drop(task::spawn(relay(state.clone(), process, near, back))),
            Err(_) => sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Relays one connection. One from an unknown process, such as an operator's command, gets no
/// faults.
async fn relay(
    state: Arc<ProxyState>,
    callee: ProcessId,
    mut near: TcpStream,
    back: SocketAddr,
) -> io::Result<()> {
    let (from, to, finder) = (near.peer_addr()?, near.local_addr()?, state.clone());
    let (there, home) = match task::spawn_blocking(move || finder.caller(from, to)).await? {
        Some(caller) => (state.link(caller, callee), state.link(callee, caller)),
        None => Default::default(),
    };
    let (mut resets, opened) = (there.subscribe(), there.borrow().resets);

    let mut far = TcpStream::connect(back).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let both =
        async { tokio::join!(pump(from_near, to_far, &there), pump(from_far, to_near, &home)) };
    tokio::select! {
        _ = resets.wait_for(|link| link.resets != opened) => {}
        _ = both => {}
    }
    Ok(())
}

/// Relays one direction. The end of the stream is an empty chunk, and is delayed like any other.
async fn pump(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, link: &watch::Sender<DirectedLink>) {
    let (flight, mut arrivals) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_IN_FLIGHT);
    let take = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            let sent = flight.send((Instant::now(), buffer[..length].to_vec())).await;
            if length == 0 || sent.is_err() {
                return;
            }
        }
    };
    let give = async move {
        let mut link = link.subscribe();
        while let Some((sent, chunk)) = arrivals.recv().await {
            hold(&mut link, sent).await;
            if chunk.is_empty() || to.write_all(&chunk).await.is_err() {
                break;
            }
        }
        to.shutdown().await.ok();
    };
    tokio::join!(take, give);
}

/// Waits until bytes that were sent at `sent` may arrive.
async fn hold(link: &mut watch::Receiver<DirectedLink>, sent: Instant) {
    loop {
        let mode = link.borrow_and_update().mode;
        match mode {
            LinkMode::Clear => return,
            LinkMode::Cut => drop(link.changed().await),
            LinkMode::Lagging(lag) => tokio::select! {
                () = sleep_until(sent + lag) => return,
                _ = link.changed() => {}
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{ErrorKind, Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;
    use crate::ReservedPort;

    const CALLER: ProcessId = ProcessId::Node(0);
    const CALLEE: ProcessId = ProcessId::Node(1);

    /// The network, the gate's port, and the caller's and the callee's ends of a connection.
    fn connected() -> (FaultProxy, ReservedPort, TcpStream, TcpStream) {
        let (mut network, gate) = (FaultProxy::new().unwrap(), ReservedPort::reserve().unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        network.admit(CALLER, || Ok(()), |()| std::process::id()).unwrap();
        network.open_gate(CALLEE, gate.address(), listener.local_addr().unwrap()).unwrap();
        let caller = TcpStream::connect(gate.address()).unwrap();
        (network, gate, caller, listener.accept().unwrap().0)
    }

    #[test]
    fn a_cut_holds_one_direction_until_it_heals() {
        let (network, _gate, mut caller, mut callee) = connected();
        network.set(CALLER, CALLEE, LinkMode::Cut);
        caller.write_all(b"a").unwrap();
        callee.write_all(b"b").unwrap();
        caller.read_exact(&mut [0]).unwrap();
        callee.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!(callee.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);

        network.heal();
        callee.set_read_timeout(None).unwrap();
        callee.read_exact(&mut [0]).unwrap();
    }

    #[test]
    fn a_reset_loses_what_was_in_flight() {
        let (network, _gate, mut caller, mut callee) = connected();
        network.set(CALLER, CALLEE, LinkMode::Cut);
        caller.write_all(b"a").unwrap();
        network.reset(CALLEE, CALLER);
        assert_eq!(callee.read(&mut [0]).unwrap_or(0), 0);
    }

    #[test]
    fn a_gate_refuses_only_once_it_is_closed() {
        let (mut network, gate, ..) = connected();
        network.set(CALLER, CALLEE, LinkMode::Cut);
        TcpStream::connect(gate.address()).unwrap();
        network.close_gate(CALLEE);
        assert_eq!(
            TcpStream::connect(gate.address()).unwrap_err().kind(),
            ErrorKind::ConnectionRefused
        );
    }
}

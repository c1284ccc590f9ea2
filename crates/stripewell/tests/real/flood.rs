//! A flood of connections without credentials, each of which is replaced when it is closed.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use socket2::SockRef;

/// More connections than any port allows to stay unauthenticated.
pub const FLOOD_SIZE: usize = 1500;

/// Floods take turns, so that the tests do not run out of open files.
static TURN: Mutex<()> = Mutex::new(());

/// Runs `scene` once each of the `ports` has had a whole flood of connections that send `opening`.
pub fn during_flood<T>(
    ports: &[SocketAddr],
    opening: &[u8],
    scene: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    let targets = ports.iter().flat_map(|&port| [port; FLOOD_SIZE]);
    let mut crowd: Vec<_> = targets.map(|port| (port, open(port, opening))).collect();
    let has_ended = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                for (port, socket) in &mut crowd {
                    if !socket.as_ref().is_some_and(is_open) && !has_ended.load(Relaxed) {
                        *socket = open(*port, opening);
                    }
                }
                thread::sleep(Duration::from_millis(20));
            }
        });
        let _stop = SetOnDrop(&has_ended);
        scene()
    })
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn open(port: SocketAddr, opening: &[u8]) -> Option<TcpStream> {
    let mut socket = TcpStream::connect_timeout(&port, Duration::from_secs(2)).ok()?;
    // Otherwise closed sockets would keep the machine's ports for a minute.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO)).ok()?;
    socket.write_all(opening).ok()?;
    socket.set_nonblocking(true).ok()?;
    Some(socket)
}

fn is_open(mut socket: &TcpStream) -> bool {
    let outcome = socket.read(&mut [0; 4096]);
    outcome.map_or_else(|error| error.kind() == ErrorKind::WouldBlock, |length| length > 0)
}

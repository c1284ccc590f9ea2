//! Stands in front of a server of the source, so that a test can strike at one step of an operator's command.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::Result;

/// Only an operator's command logs in as this user.
const OPERATOR_USER: &str = "stripewell-move:operator";
/// The same for the node that sends keys back.
pub const SENDER_USER: &str = "stripewell-move:sender";

/// Picks the request to hold, and then tells the test, which answers when it is to go on.
struct Trap {
    user: &'static str,
    is_wanted: Box<dyn FnMut(&str) -> bool + Send>,
    sprung: Sender<HeldRequest>,
}

/// A request that the server has not got. Dropping this passes it on.
pub struct HeldRequest {
    _release: Sender<()>,
}

pub struct Relay {
    pub address: String,
    trap: Arc<Mutex<Option<Trap>>>,
}

impl Relay {
    pub fn to(target: String) -> Result<Self> {
        Self::hiding(target, None)
    }

    /// A relay that blots a `word` out of the server's replies.
    pub fn hiding(target: String, word: Option<&'static [u8]>) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let relay = Self { address: listener.local_addr()?.to_string(), trap: Arc::default() };
        let trap = Arc::downgrade(&relay.trap);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Some(trap) = trap.upgrade() else { return };
                if let Ok(server) = TcpStream::connect(&target) {
                    thread::spawn(move || pass_on(client, server, &trap, word));
                }
            }
        });
        Ok(relay)
    }

    /// Holds the first request of an operator's command that `is_wanted`.
    pub fn hold(
        &self,
        is_wanted: impl FnMut(&str) -> bool + Send + 'static,
    ) -> Receiver<HeldRequest> {
        self.hold_from(OPERATOR_USER, is_wanted)
    }

    /// The same for a connection that has logged in as `user`.
    pub fn hold_from(
        &self,
        user: &'static str,
        is_wanted: impl FnMut(&str) -> bool + Send + 'static,
    ) -> Receiver<HeldRequest> {
        let (sprung, held) = mpsc::channel();
        *self.trap.lock().unwrap() = Some(Trap { user, is_wanted: Box::new(is_wanted), sprung });
        held
    }
}

fn pass_on(
    mut client: TcpStream,
    mut server: TcpStream,
    trap: &Mutex<Option<Trap>>,
    hidden: Option<&'static [u8]>,
) -> Result<()> {
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut replies, mut reader) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = replies.read(&mut buffer) {
            let reply = &mut buffer[..length];
            if let Some(word) = hidden
                && let Some(start) = reply.windows(word.len()).position(|it| it == word)
            {
                reply[start..start + word.len()].fill(b'_');
            }
            if reader.write_all(reply).is_err() {
                break;
            }
        }
        _ = reader.shutdown(Shutdown::Both);
    });
    let (mut buffer, mut user) = (vec![0; 1 << 16], None);
    while let Ok(length @ 1..) = client.read(&mut buffer) {
        let request = String::from_utf8_lossy(&buffer[..length]);
        user = user.or([OPERATOR_USER, SENDER_USER].into_iter().find(|it| request.contains(it)));
        let sprung = trap
            .lock()
            .unwrap()
            .take_if(|trap| (user == Some(trap.user)) && (trap.is_wanted)(&request));
        if let Some(trap) = sprung {
            let (_release, released) = mpsc::channel();
            _ = trap.sprung.send(HeldRequest { _release });
            _ = released.recv();
        }
        if server.write_all(&buffer[..length]).is_err() {
            break;
        }
    }
    Ok(server.shutdown(Shutdown::Both)?)
}

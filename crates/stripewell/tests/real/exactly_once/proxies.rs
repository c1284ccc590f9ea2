//! Proxies in front of some servers, whose replies name the proxies in the servers' place.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use testkit::ReservedPort;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Path {
    #[default]
    Clear,
    /// Bytes are held until the path clears. A request then arrives even if its client has closed with a reset.
    Cut,
    /// Requests arrive. A connection that gets a reply loses it, and breaks when the path clears.
    LosingReplies,
}

/// What happens to the next request that has a ticket.
#[derive(Clone, Copy)]
pub enum Step {
    Pass,
    /// It does not arrive, and its connection breaks.
    LoseRequest,
    /// It arrives, and its connection breaks as the reply comes.
    LoseReply,
    /// Its connection is silent from then on, though it arrives.
    FallSilent,
    /// It does not arrive, and gets this reply.
    Answer(&'static str),
    /// Likewise, but the reply is held until the next request has arrived, which passes.
    Refuse(&'static str),
}

#[derive(Default)]
pub struct Script {
    pub steps: VecDeque<Step>,
    /// The tickets that have met a step, each with the name of its command.
    pub seen: Vec<(String, String)>,
    /// The answer to `TIME`, if it is forged.
    pub unix_seconds: Option<u64>,
}

struct Route {
    server: String,
    port: ReservedPort,
    path: Mutex<Path>,
}

pub struct Proxies {
    routes: Vec<Route>,
    pub script: Mutex<Script>,
}

struct Connection {
    client: TcpStream,
    server: TcpStream,
    breaks_at_reply: AtomicBool,
    is_silent: AtomicBool,
}

impl Proxies {
    pub fn start(servers: &[String]) -> Result<Arc<Self>> {
        let route = |server: &String| {
            Ok(Route {
                server: server.clone(),
                port: ReservedPort::reserve()?,
                path: Mutex::default(),
            })
        };
        let routes = servers.iter().map(route).collect::<Result<_>>()?;
        let proxies = Arc::new(Self { routes, script: Mutex::default() });
        for (index, route) in proxies.routes.iter().enumerate() {
            let listener = TcpListener::bind(route.port.address())?;
            let proxies = proxies.clone();
            thread::spawn(move || {
                for client in listener.incoming().flatten() {
                    // A client of a dead server finds its connection closed.
                    _ = proxies.connect(index, client);
                }
            });
        }
        Ok(proxies)
    }

    pub fn addresses(&self) -> Vec<String> {
        self.routes.iter().map(|route| route.port.address().to_string()).collect()
    }

    pub fn set(&self, server: usize, path: Path) {
        *self.routes[server].path.lock().unwrap() = path;
    }

    pub fn set_all(&self, path: Path) {
        (0..self.routes.len()).for_each(|server| self.set(server, path));
    }

    fn connect(self: &Arc<Self>, index: usize, client: TcpStream) -> Result<()> {
        let server = TcpStream::connect(&self.routes[index].server)?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let (breaks_at_reply, is_silent) = Default::default();
        let connection = Arc::new(Connection { client, server, breaks_at_reply, is_silent });
        for relay in [Self::relay_requests, Self::relay_replies] {
            let (proxies, connection) = (self.clone(), connection.clone());
            thread::spawn(move || {
                _ = relay(&proxies, &proxies.routes[index], &connection);
                _ = connection.client.shutdown(Shutdown::Both);
                _ = connection.server.shutdown(Shutdown::Both);
            });
        }
        Ok(())
    }

    fn relay_requests(&self, route: &Route, connection: &Connection) -> Result<()> {
        let mut buffer = vec![0; 1 << 16];
        while let count @ 1.. = (&connection.client).read(&mut buffer)? {
            route.wait_while(Path::Cut);
            let request = &buffer[..count];
            if let Some(reply) = self.forged_time(request) {
                (&connection.client).write_all(reply.as_bytes())?;
                continue;
            }
            match self.next_step(request) {
                Step::Pass => {}
                Step::LoseRequest => return Ok(()),
                Step::LoseReply => connection.breaks_at_reply.store(true, Ordering::SeqCst),
                Step::FallSilent => connection.is_silent.store(true, Ordering::SeqCst),
                Step::Answer(reply) => {
                    (&connection.client).write_all(format!("{reply}\r\n").as_bytes())?;
                    continue;
                }
                Step::Refuse(reply) => {
                    let next = connection.next_request_after(request)?;
                    (&connection.client).write_all(format!("{reply}\r\n").as_bytes())?;
                    (&connection.server).write_all(&next)?;
                    continue;
                }
            }
            (&connection.server).write_all(request)?;
        }
        route.wait_while(Path::Cut);
        Ok(())
    }

    fn relay_replies(&self, route: &Route, connection: &Connection) -> Result<()> {
        let mut buffer = vec![0; 1 << 18];
        while let count @ 1.. = (&connection.server).read(&mut buffer)? {
            route.wait_while(Path::Cut);
            ensure!(!route.wait_while(Path::LosingReplies));
            ensure!(!connection.breaks_at_reply.load(Ordering::SeqCst));
            if !connection.is_silent.load(Ordering::SeqCst) {
                (&connection.client).write_all(&self.with_own_ports(&buffer[..count]))?;
            }
        }
        route.wait_while(Path::Cut);
        Ok(())
    }

    fn forged_time(&self, request: &[u8]) -> Option<String> {
        let seconds = self.script.lock().unwrap().unix_seconds?;
        let is_time = request.eq_ignore_ascii_case(b"*1\r\n$4\r\ntime\r\n");
        is_time.then(|| format!("*2\r\n$10\r\n{seconds}\r\n$1\r\n0\r\n"))
    }

    fn next_step(&self, request: &[u8]) -> Step {
        let mut script = self.script.lock().unwrap();
        if script.steps.is_empty() {
            return Step::Pass;
        }
        let text = String::from_utf8_lossy(request);
        let mut lines = text.lines().skip_while(|line| *line != "ONCE");
        let (Some(ticket), Some(name)) = (lines.nth(2), lines.nth(1)) else { return Step::Pass };
        script.seen.push((ticket.to_owned(), name.to_uppercase()));
        script.steps.pop_front().expect("there is one")
    }

    /// A port follows a colon both in an address and as an integer. Reserved ports all have as many digits.
    fn with_own_ports(&self, reply: &[u8]) -> Vec<u8> {
        let Some(text) = str::from_utf8(reply).ok().filter(|text| text.contains("127.0.0.1"))
        else {
            return reply.to_vec();
        };
        let rename = |text: String, route: &Route| {
            let colon = route.server.rfind(':').expect("an address has a port");
            text.replace(&route.server[colon..], &format!(":{}", route.port.number()))
        };
        self.routes.iter().fold(text.to_owned(), rename).into_bytes()
    }
}

impl Connection {
    /// The bytes after the first request of `arrived`, which has no `*` in its words. Waits for some if there are none.
    fn next_request_after(&self, arrived: &[u8]) -> Result<Vec<u8>> {
        if let Some(start) = arrived.iter().skip(1).position(|&byte| byte == b'*') {
            return Ok(arrived[start + 1..].to_vec());
        }
        let mut next = vec![0; 1 << 16];
        let count = (&self.client).read(&mut next)?;
        next.truncate(count);
        Ok(next)
    }
}

impl Route {
    /// Tells whether it has had to wait.
    fn wait_while(&self, path: Path) -> bool {
        let mut has_waited = false;
        while *self.path.lock().unwrap() == path {
            has_waited = true;
            thread::sleep(POLL_INTERVAL);
        }
        has_waited
    }
}

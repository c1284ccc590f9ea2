//! Two clients at one node, and replies in a form that is easy to assert on.

use cluster::WorkClocks;
use keyspace::{Keyspace, Superblock};
use resp::{RespReply, encode_request};
use stripewell_commands::{ClientId, CommandEngine, CommandSettings, StepResult, UserTable};

use crate::host::{SETTINGS, TestHost};

pub struct TestClients {
    pub host: TestHost,
    pub clients: CommandEngine,
    pub ids: [ClientId; 2],
}

impl TestClients {
    pub fn new() -> Self {
        Self::with(SETTINGS)
    }

    pub fn with(settings: CommandSettings) -> Self {
        Self::with_both(settings, WorkClocks::STOPPED)
    }

    pub fn with_clocks(clocks: WorkClocks) -> Self {
        Self::with_both(SETTINGS, clocks)
    }

    pub fn with_password(password: &str) -> Self {
        Self::with_users(UserTable::new(None, &[password.into()]).unwrap())
    }

    pub fn with_users(users: UserTable) -> Self {
        let mut engine = CommandEngine::new(SETTINGS, WorkClocks::STOPPED);
        engine.set_users(users);
        Self::open_at(engine)
    }

    pub fn with_both(settings: CommandSettings, clocks: WorkClocks) -> Self {
        Self::open_at(CommandEngine::new(settings, clocks))
    }

    fn open_at(mut clients: CommandEngine) -> Self {
        let host = TestHost::default();
        let ids = ["10.1.1.1:1", "10.1.1.2:2"].map(|address| clients.open(address, host.unix_us));
        Self { host, clients, ids }
    }

    /// Offers one request until it is answered.
    pub fn exchange(&mut self, client: usize, request: &[u8]) -> Vec<u8> {
        const EARLIER: &[u8] = b"+an earlier reply\r\n";
        let mut reply = EARLIER.to_vec();
        loop {
            self.clients.wind_down_scripts();
            match self.clients.step(self.ids[client], request, &mut self.host, &mut reply) {
                StepResult::Waiting | StepResult::Yielded => {
                    assert_eq!(reply, EARLIER);
                    // A node does this in each turn, and new subscriptions may be waiting for it.
                    self.clients.subscriptions_mut().sweep();
                    self.clients.subscriptions_mut().poll_changes(drop);
                }
                step => {
                    assert_eq!(step, StepResult::Answered { consumed: request.len() });
                    return reply.strip_prefix(EARLIER).unwrap().to_vec();
                }
            }
        }
    }

    /// Audits the structure of every lane.
    pub fn check_lanes(&mut self) {
        for memory in self.host.lanes.values_mut().filter(|memory| !memory.bytes().is_empty()) {
            let superblock = Superblock::read(memory.bytes()).unwrap();
            Keyspace::new(memory, superblock, 0).check().unwrap();
            memory.commit();
        }
    }

    /// The first client sends these words.
    pub fn send<W: AsRef<[u8]>>(&mut self, words: &[W]) -> String {
        let mut request = Vec::new();
        encode_request(&mut request, words);
        show(&self.exchange(0, &request))
    }

    /// The first client types these requests, separated by `;`. Returns the last reply.
    pub fn ask(&mut self, lines: &str) -> String {
        self.type_in(0, lines)
    }

    pub fn other_asks(&mut self, lines: &str) -> String {
        self.type_in(1, lines)
    }

    /// The first client's pushes since the last call, each as its list of keys or as `nil`.
    pub fn invalidated(&mut self) -> Vec<String> {
        let pushes = self.clients.tracker_mut().take_pushes_for(self.ids[0]).unwrap_or_default();
        let mut rest = &pushes[..];
        let next = || {
            let (push, length) = RespReply::parse(rest).unwrap()?;
            rest = &rest[length..];
            Some(invalidated_keys(&push).expect("it is a push"))
        };
        std::iter::from_fn(next).collect()
    }

    fn type_in(&mut self, client: usize, lines: &str) -> String {
        let replies =
            lines.split(';').map(|line| self.exchange(client, format!("{line}\r\n").as_bytes()));
        show(&replies.collect::<Vec<_>>().pop().unwrap())
    }
}

pub fn invalidated_keys(reply: &RespReply<'_>) -> Option<String> {
    let RespReply::Push(items) = reply else { return None };
    assert_eq!(items[0], RespReply::Bulk(b"invalidate"));
    Some(plain(&items[1]))
}

fn show(bytes: &[u8]) -> String {
    let (reply, length) = RespReply::parse(bytes).unwrap().unwrap();
    assert_eq!(length, bytes.len(), "one request has one reply");
    plain(&reply)
}

fn plain(reply: &RespReply<'_>) -> String {
    let list = |items: Vec<String>| format!("[{}]", items.join(" "));
    match reply {
        RespReply::Simple(text)
        | RespReply::Error(text)
        | RespReply::Bulk(text)
        | RespReply::Double(text) => String::from_utf8_lossy(text).into(),
        RespReply::Integer(value) => value.to_string(),
        RespReply::Boolean(truth) => truth.to_string(),
        RespReply::Null => "nil".into(),
        RespReply::Array(items) | RespReply::Push(items) => list(items.iter().map(plain).collect()),
        RespReply::Map(pairs) => {
            list(pairs.iter().map(|(key, value)| plain(key) + "=" + &plain(value)).collect())
        }
    }
}

/// Asserts that a reply holds some text.
#[track_caller]
pub fn assert_contains(reply: String, text: &str) {
    assert!(reply.contains(text), "expected {text:?} in {reply:.300}");
}

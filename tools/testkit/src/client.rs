//! A cluster client that sends nothing twice, unless a node has refused it with `ASK`.
//!
//! The connections come from the stock `redis` crate. The routing is done here, because a history
//! must record whether a request may have arrived, and because some clients must keep using an old
//! map.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use redis::{Cmd, Connection, IntoConnectionInfo, RedisConnectionInfo, RedisResult, Value, cmd};

use crate::{Slot, SlotSet};

/// The errors that guarantee that a request was not applied.
const NOT_APPLIED: [&str; 9] = [
    "MOVED",
    "ASK",
    "TRYAGAIN",
    "CLUSTERDOWN",
    "NOREPLICAS",
    "OOM",
    "LOADING",
    "OVERLOADED",
    "EXECABORT",
];

/// How to reach a cluster.
#[derive(Clone, Debug)]
pub struct ClusterTarget {
    /// The client addresses of some of its nodes.
    pub addresses: Vec<String>,
    /// The password for clients, if it has one.
    pub password: Option<String>,
}

impl ClusterTarget {
    /// A cluster with no password.
    pub fn at(addresses: Vec<String>) -> Self {
        Self { addresses, password: None }
    }

    /// A connection to one node, on which every step gives up after `timeout`.
    pub fn connect(&self, address: &str, timeout: Duration) -> RedisResult<Connection> {
        // Skipping `CLIENT SETINFO` lets a request be sent to a frozen node and wait there.
        let mut settings = RedisConnectionInfo::default().set_skip_set_lib_name();
        if let Some(password) = &self.password {
            settings = settings.set_password(password);
        }
        let info =
            format!("redis://{address}").into_connection_info()?.set_redis_settings(settings);
        let connection = redis::Client::open(info)?.get_connection_with_timeout(timeout)?;
        connection.set_read_timeout(Some(timeout))?;
        connection.set_write_timeout(Some(timeout))?;
        Ok(connection)
    }
}

/// Why a request has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// The request was never sent.
    #[error("not sent: {0}")]
    Unsent(String),
    /// The node's error guarantees that the request was not applied.
    #[error("refused: {0}")]
    Refused(String),
    /// The node answered `UNCERTAIN`, or the connection broke.
    #[error("unknown: {0}")]
    Unknown(String),
    /// No reply came in time.
    #[error("unknown: timed out")]
    TimedOut,
}

impl RequestError {
    /// Whether the request may take effect, now or later.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Unknown(_) | Self::TimedOut)
    }
}

/// The owner of each slot, as `CLUSTER SLOTS` reported it.
#[derive(Clone, Debug, Default)]
pub struct SlotRoutes(Vec<(RangeInclusive<Slot>, String)>);

impl SlotRoutes {
    fn parse(reply: Vec<Vec<Value>>) -> Option<Self> {
        let range = |entry: Vec<Value>| {
            let [Value::Int(first), Value::Int(last), Value::Array(node), ..] = &entry[..] else {
                return None;
            };
            let [Value::BulkString(host), Value::Int(port), ..] = &node[..] else { return None };
            let address = format!("{}:{port}", String::from_utf8_lossy(host));
            Some((Slot(*first as u16)..=Slot(*last as u16), address))
        };
        reply.into_iter().map(range).collect::<Option<_>>().map(Self)
    }

    /// The address of a slot's owner.
    pub fn owner(&self, slot: Slot) -> Option<&str> {
        self.0.iter().find(|(range, _)| range.contains(&slot)).map(|(_, owner)| owner.as_str())
    }

    /// The slots of the node at `address`.
    pub fn slots_of(&self, address: &str) -> SlotSet {
        SlotSet(
            self.0.iter().filter(|(_, owner)| owner == address).map(|it| it.0.clone()).collect(),
        )
    }
}

/// A client of a whole cluster.
pub struct ClusterClient {
    target: ClusterTarget,
    timeout: Duration,
    routes: SlotRoutes,
    /// The redirections that `MOVED` has given since the routes were fetched.
    redirects: BTreeMap<Slot, String>,
    connections: BTreeMap<String, Connection>,
    /// The nodes that are never asked for routes.
    outdated_nodes: Vec<String>,
}

impl ClusterClient {
    /// A client that waits `timeout` for each reply.
    pub fn new(target: &ClusterTarget, timeout: Duration) -> Self {
        let (routes, redirects, connections, outdated_nodes) = Default::default();
        Self { target: target.clone(), timeout, routes, redirects, connections, outdated_nodes }
    }

    /// Takes no more routes from the nodes at these addresses, since they cannot hear of new ones.
    pub fn take_no_routes_from(&mut self, addresses: Vec<String>) {
        self.outdated_nodes = addresses;
    }

    /// The address to which a request for `slot` would be sent.
    pub fn route(&mut self, slot: Slot) -> String {
        if self.routes.0.is_empty() {
            self.refresh();
        }
        let owner = self.redirects.get(&slot).map(String::as_str).or(self.routes.owner(slot));
        owner.map_or_else(|| self.any_node(), str::to_owned)
    }

    /// Asks the node at `address` who owns each slot.
    pub fn routes_at(&mut self, address: &str) -> anyhow::Result<SlotRoutes> {
        let reply = self.send_to(address, &[cmd("CLUSTER").arg("SLOTS").clone()])?;
        SlotRoutes::parse(redis::from_redis_value(reply)?)
            .ok_or(anyhow::anyhow!("bad CLUSTER SLOTS"))
    }

    /// Asks any node for new routes, and keeps the old ones if it does not answer.
    pub fn refresh(&mut self) {
        if let Ok(routes) = self.routes_at(&self.any_node()) {
            self.routes = routes;
            self.redirects.clear();
        }
    }

    /// Sends one command to the slot's owner. After a failure, refreshes the routes for next time.
    pub fn ask(&mut self, slot: Slot, command: &Cmd) -> Result<Value, RequestError> {
        self.send(slot, std::slice::from_ref(command)).inspect_err(|miss| {
            if !matches!(miss, RequestError::Refused(why) if why.starts_with("MOVED")) {
                self.refresh();
            }
        })
    }

    /// Sends `commands` to the slot's owner, and returns the last reply.
    pub fn send(&mut self, slot: Slot, commands: &[Cmd]) -> Result<Value, RequestError> {
        let address = self.route(slot);
        self.send_to(&address, commands)
    }

    /// Sends `commands` in one write, and returns the last reply. An error that says nothing about
    /// whether the request was applied is returned as an ordinary reply.
    pub fn send_to(&mut self, address: &str, commands: &[Cmd]) -> Result<Value, RequestError> {
        let (address, mut connection) = match self.connections.remove_entry(address) {
            Some(open) => open,
            None => {
                let opened = self.target.connect(address, self.timeout);
                (
                    address.to_owned(),
                    opened.map_err(|error| RequestError::Unsent(error.to_string()))?,
                )
            }
        };
        let mut replies = exchange(&mut connection, commands).map_err(|error| {
            if error.is_timeout() {
                RequestError::TimedOut
            } else {
                RequestError::Unknown(error.to_string())
            }
        })?;
        self.connections.insert(address, connection);
        replies.iter().for_each(|reply| self.follow(reply));
        classify_reply(replies.pop().expect("a command was sent"))
    }

    /// Closes the connection to a node, and with it any `WATCH`.
    pub fn disconnect(&mut self, address: &str) {
        self.connections.remove(address);
    }

    fn follow(&mut self, reply: &Value) {
        if let Value::ServerError(error) = reply
            && error.code() == "MOVED"
            && let Some((slot, address)) = error.details().and_then(|it| it.split_once(' '))
            && let Ok(slot) = slot.parse()
        {
            self.redirects.insert(Slot(slot), address.to_owned());
        }
    }

    fn any_node(&self) -> String {
        let known = self.routes.0.iter().map(|(_, owner)| owner).chain(&self.target.addresses);
        let known = known.filter(|address| !self.outdated_nodes.contains(address));
        fastrand::choice(known.collect::<Vec<_>>()).expect("a target has an address").clone()
    }
}

/// Follows `ASK`, which always names the node that says it, for one command or transaction at a time.
fn exchange(connection: &mut Connection, commands: &[Cmd]) -> RedisResult<Vec<Value>> {
    let mut replies = exchange_once(connection, commands)?;
    if !replies.iter().any(is_ask) {
        return Ok(replies);
    }
    let mut start = 0;
    while start < commands.len() {
        let request = start..start + request_length(&commands[start..]);
        start = request.end;
        if replies[request.clone()].iter().any(is_ask) {
            let again = [&[cmd("ASKING")], &commands[request.clone()]].concat();
            replies.splice(request, exchange_once(connection, &again)?.into_iter().skip(1));
        }
    }
    Ok(replies)
}

fn is_ask(reply: &Value) -> bool {
    matches!(reply, Value::ServerError(error) if error.code() == "ASK")
}

/// How many of `commands` make up the first request: one, or all from `MULTI` to `EXEC`.
fn request_length(commands: &[Cmd]) -> usize {
    let is = |command: &Cmd, name| command.get_packed_command() == cmd(name).get_packed_command();
    if !is(&commands[0], "MULTI") {
        return 1;
    }
    commands.iter().position(|it| is(it, "EXEC")).map_or(commands.len(), |last| last + 1)
}

fn exchange_once(connection: &mut Connection, commands: &[Cmd]) -> RedisResult<Vec<Value>> {
    let bytes: Vec<_> = commands.iter().flat_map(Cmd::get_packed_command).collect();
    connection.send_packed_command(&bytes)?;
    commands.iter().map(|_| connection.recv_response()).collect()
}

/// Turns the errors that say whether a request was applied into a [`RequestError`].
pub fn classify_reply(reply: Value) -> Result<Value, RequestError> {
    let Value::ServerError(error) = &reply else { return Ok(reply) };
    let text = format!("{} {}", error.code(), error.details().unwrap_or_default());
    match error.code() {
        code if NOT_APPLIED.contains(&code) => Err(RequestError::Refused(text)),
        "UNCERTAIN" => Err(RequestError::Unknown(text)),
        _ => Ok(reply),
    }
}

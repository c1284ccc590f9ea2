//! Commands about the client's own connection. A node cannot answer them, since it sees only the gateway's links.

use std::rc::Rc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cluster::{HashSlot, MonoTime};
use commands::{ClientFilter, ResendingLibrary};
use resp::{RequestArgs, RespVersion};

use crate::budget::Account;
use crate::caller::{Caller, Via};
use crate::client_path::ClientOrigin;
use crate::cluster_view::{Endpoint, describe};
use crate::frames;
use crate::hangup::ClientStatus;
use crate::link::{Identity, LinkFailure};
use crate::nodes::{NO_NODE, Nodes};
use crate::part::Part;
use crate::resends::ForwardedWrites;
use crate::roster::{ClientEntry, ClientLabels, Survey};

pub const NO_AUTH: &str = "NOAUTH Authentication required.";
const EXPOSED: &str = "DENIED this gateway listens beyond loopback, and its cluster needs no password. Give the \
                       cluster a password, or the gateway --tls-client-ca or --insecure";
const EXPOSED_USER: &str = "DENIED this gateway listens beyond loopback, and that user takes any password. Give the \
                            user a password, or the gateway --tls-client-ca or --insecure";
const WRONG_PASSWORD: &str = "WRONGPASS invalid username-password pair or user is disabled.";
const MAX_NAME_BYTES: usize = 1024;
const BAD_NAME: &str = "ERR Client names cannot contain spaces, newlines or special characters.";

/// Who a client is.
pub struct Connection {
    nodes: Rc<Nodes>,
    account: Rc<Account>,
    status: Rc<ClientStatus>,
    pub forwarded: Rc<ForwardedWrites>,
    origin: ClientOrigin,
    pub entry: Rc<ClientEntry>,
    name: Option<Vec<u8>>,
    /// What the client has called its library, if anything.
    library: String,
    library_version: String,
    /// There is none until the client has logged in, or has been found not to need to.
    pub caller: Option<Caller>,
}

impl Connection {
    pub fn new(
        nodes: Rc<Nodes>,
        account: Rc<Account>,
        status: Rc<ClientStatus>,
        origin: ClientOrigin,
    ) -> Self {
        let forwarded =
            Rc::new(ForwardedWrites::new(nodes.gateway.repeats.clone(), nodes.clock.clone()));
        let id = nodes.gateway.connections.fetch_add(1, Ordering::Relaxed) + 1;
        let (socket, now) = (status.socket.clone(), nodes.clock.now());
        let entry = Rc::new(ClientEntry::new(id, origin.peer, socket, account.clone(), now));
        nodes.roster.add(entry.clone());
        Self {
            nodes,
            account,
            status,
            forwarded,
            origin,
            entry,
            name: None,
            library: String::new(),
            library_version: String::new(),
            caller: None,
        }
    }

    pub fn identity(&self) -> Identity {
        self.caller.as_ref().map(|caller| caller.pool.identity.clone()).unwrap_or_default()
    }

    pub fn protocol(&self) -> RespVersion {
        self.caller.as_ref().map_or(RespVersion::Resp2, |caller| caller.pool.identity.protocol())
    }

    /// When the client has connected, if it may send a transaction on another connection than its `WATCH`. `args` are
    /// those of either.
    pub fn marked_since(&self, args: RequestArgs<'_>) -> Option<MonoTime> {
        commands::can_lose_watch(&self.library, self.protocol(), &args[0])
            .then_some(self.entry.opened_at)
    }

    pub fn reset(&mut self) {
        self.name = None;
        self.caller = None;
    }

    /// Lets the client in with no password, if the cluster does. Otherwise returns the error for the client.
    pub async fn log_in_anonymously(&mut self) -> Result<(), Bytes> {
        match self.nodes.admits_anyone().await {
            Ok(true) => self.log_in(Identity::default()).await,
            Ok(false) => Err(frames::error(NO_AUTH)),
            Err(_) => Err(frames::error(NO_NODE)),
        }
    }

    /// After an error the client is still who it was.
    async fn log_in(&mut self, identity: Identity) -> Result<(), Bytes> {
        let explain = |failure| match failure {
            LinkFailure::LoginRefused(error) => error,
            LinkFailure::NotSent | LinkFailure::NodeGone | LinkFailure::Lost => {
                frames::error(NO_NODE)
            }
        };
        // An import goes straight to the nodes, which on loopback may give its user a password that everybody knows.
        if matches!(&identity.login[..], [user, _] if user == commands::IMPORT_USER.as_bytes()) {
            return Err(frames::error(WRONG_PASSWORD));
        }
        let pool = self.nodes.log_in(identity).await.map_err(explain)?;
        // The cluster may rely on being out of reach, or on certificates. The gateway must not be a way around either.
        let is_exposed = self.origin.is_exposed;
        if is_exposed && self.nodes.admits_anyone().await.map_err(explain)? {
            return Err(frames::error(EXPOSED));
        }
        if is_exposed && pool.may_be_open_user() {
            return Err(frames::error(EXPOSED_USER));
        }
        match &mut self.caller {
            Some(caller) => caller.change_pool(pool),
            None => {
                let (nodes, account) = (self.nodes.clone(), self.account.clone());
                self.caller = Some(Caller::new(
                    nodes,
                    pool,
                    account,
                    self.status.clone(),
                    self.forwarded.clone(),
                    self.entry.id.cast_signed(),
                ));
            }
        }
        Ok(())
    }

    /// A refusal covers one request here, and the others of its pipeline may be applied. A colon after the code hides
    /// it from a library that would send them all again, but not from the application (journal/734).
    #[inline]
    pub fn prevent_resend(&self, reply: Bytes) -> Bytes {
        if !frames::is_error(&reply) {
            return reply;
        }
        let codes: &[&[u8]] = match ResendingLibrary::named(&self.library) {
            Some(ResendingLibrary::GoRedis) => &ResendingLibrary::GO_REDIS_ERRORS,
            Some(ResendingLibrary::RedisPy) => &[b"-LOADING "],
            _ => &[],
        };
        match codes.iter().find(|code| reply.starts_with(code)) {
            Some(code) => [&reply[..code.len() - 1], b": ", &reply[code.len()..]].concat().into(),
            None => reply,
        }
    }

    pub async fn auth(&mut self, args: RequestArgs<'_>) -> Bytes {
        if args.len() > 3 {
            return frames::error("ERR syntax error");
        }
        let login = args.skip(1).iter().map(Vec::from).collect();
        self.log_in(Identity { login, ..self.identity() }).await.err().unwrap_or(frames::OK)
    }

    pub async fn hello(&mut self, args: RequestArgs<'_>) -> Bytes {
        let (mut identity, mut name) = (self.identity(), self.name.clone());
        match args.get(1).map(resp::parse_integer) {
            None => {}
            Some(Some(version @ (2 | 3))) => identity.uses_resp3 = version == 3,
            Some(Some(_)) => return frames::error("NOPROTO unsupported protocol version"),
            Some(None) => {
                return frames::error("ERR Protocol version is not an integer or out of range");
            }
        }
        let mut options = args.skip(args.len().min(2));
        while let Some(option) = options.get(0) {
            options = match &*option.to_ascii_lowercase() {
                b"auth" if options.len() >= 3 => {
                    identity.login = vec![options[1].to_vec(), options[2].to_vec()];
                    options.skip(3)
                }
                b"setname" if options.len() >= 2 => match parse_name(&options[1]) {
                    Ok(given) => {
                        name = given;
                        options.skip(2)
                    }
                    Err(error) => return error,
                },
                _ => {
                    return frames::error(&format!(
                        "ERR Syntax error in HELLO option '{}'",
                        option.escape_ascii()
                    ));
                }
            };
        }
        if let Err(error) = self.log_in(identity).await {
            return error;
        }
        self.name = name;
        frames::reply(self.protocol(), |reply| {
            reply.map(7);
            for (field, text) in [("server", "redis"), ("version", commands::REDIS_VERSION)] {
                reply.bulk(field);
                reply.bulk(text);
            }
            for (field, number) in [
                ("proto", if self.protocol() == RespVersion::Resp3 { 3 } else { 2 }),
                ("id", self.entry.id),
            ] {
                reply.bulk(field);
                reply.integer(number.cast_signed());
            }
            ["mode", "standalone", "role", "master", "modules"]
                .into_iter()
                .for_each(|word| reply.bulk(word));
            reply.array(0);
        })
    }

    /// Runs the subcommand of `CLUSTER` that has this full `name`.
    pub async fn cluster(&mut self, name: &str, args: RequestArgs<'_>) -> Bytes {
        let local = self.origin.local;
        let endpoint = (self.nodes.gateway.settings.announced.clone()).unwrap_or(Endpoint {
            host: local.ip().to_canonical().to_string(),
            port: local.port(),
        });
        if let Some(reply) = describe(name, &endpoint, &self.library, self.protocol()) {
            return reply;
        }
        let slot = match name {
            "cluster|keyslot" | "cluster|help" => None,
            "cluster|countkeysinslot" | "cluster|getkeysinslot" => resp::parse_integer(&args[2])
                .and_then(|number| u16::try_from(number).ok())
                .filter(|number| *number < HashSlot::COUNT),
            _ => return unsupported(name),
        };
        let caller = self.caller.as_mut().expect("the client has logged in");
        caller
            .call(Part::new(slot.map(HashSlot), frames::request_of(args), true), Via::Shared)
            .await
    }

    /// Runs the subcommand of `CLIENT` that has this full `name`.
    pub async fn client(&mut self, name: &str, args: RequestArgs<'_>) -> Bytes {
        match name {
            "client|id" => frames::integer(self.entry.id.cast_signed()),
            "client|getname" => {
                frames::reply(self.protocol(), |reply| reply.optional_bulk(self.name.as_deref()))
            }
            "client|setname" => {
                parse_name(&args[2]).map(|name| self.name = name).err().unwrap_or(frames::OK)
            }
            "client|setinfo" if args[2].eq_ignore_ascii_case(b"lib-name") => {
                self.library =
                    String::from_utf8_lossy(&args[3]).chars().take(MAX_NAME_BYTES).collect();
                self.forwarded.handle_library(
                    &self.library,
                    (self.origin.peer.ip(), self.identity(), &self.name),
                );
                frames::OK
            }
            "client|setinfo" if args[2].eq_ignore_ascii_case(b"lib-ver") => {
                self.library_version = label(&args[3]);
                frames::OK
            }
            "client|setinfo" | "client|no-evict" => frames::OK,
            "client|info" => {
                let line = self.entry.with_report(self.nodes.clock.now(), |it| it.line());
                frames::reply(self.protocol(), |reply| reply.verbatim(&line))
            }
            "client|list" | "client|kill" => self.survey(name == "client|kill", args).await,
            _ => unsupported(name),
        }
    }

    /// Lists the gateway's clients that match, or `kills` them.
    async fn survey(&mut self, kills: bool, args: RequestArgs<'_>) -> Bytes {
        let caller = self.caller.as_mut().expect("the client has logged in");
        if let Some(denial) = caller.denial_of(None, &[&args[0], &args[1], b""]).await {
            return denial;
        }
        let filter = match ClientFilter::parse(args) {
            Ok(filter) => filter,
            Err(error) => return frames::error(&error),
        };
        let is_bare_address = filter.is_bare_address;
        let survey = Survey { filter, caller: self.entry.id, kills };
        match self.nodes.roster.ask(survey, &self.nodes.clock).await {
            None => frames::error("ERR some thread of the gateway has not answered"),
            Some(lines) if is_bare_address && lines.is_empty() => {
                frames::error("ERR No such client")
            }
            Some(_) if is_bare_address => frames::OK,
            Some(lines) if kills => frames::integer(lines.len() as i64),
            Some(lines) => frames::reply(self.protocol(), |reply| reply.verbatim(&lines.concat())),
        }
    }

    /// Call this after each change of who the client is.
    pub fn update_labels(&self) {
        self.entry.labels.replace(ClientLabels {
            name: label(self.name.as_deref().unwrap_or_default()),
            user: match &self.identity().login[..] {
                [user, _] => Some(label(user)),
                _ => None,
            },
            protocol: self.protocol(),
            library: label(self.library.as_bytes()),
            library_version: self.library_version.clone(),
        });
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.nodes.roster.remove(self.entry.id);
    }
}

/// A space or a line break would let a client forge fields of `CLIENT LIST`.
fn label(word: &[u8]) -> String {
    let shown = |&byte: &u8| if byte.is_ascii_graphic() { char::from(byte) } else { '?' };
    word.iter().take(MAX_NAME_BYTES).map(shown).collect()
}

/// An empty name removes the name.
fn parse_name(name: &[u8]) -> Result<Option<Vec<u8>>, Bytes> {
    if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
        return Err(frames::error(BAD_NAME));
    }
    Ok((!name.is_empty()).then(|| name.to_vec()))
}

pub fn unsupported(name: &str) -> Bytes {
    let name = name.replace('|', " ").to_uppercase();
    frames::error(&format!("ERR {name} does not work through a gateway: send it to a node"))
}

/// One node's `INFO`, made to look like a single server's, so that no client switches to cluster mode.
pub async fn info(caller: &mut Caller, args: RequestArgs<'_>) -> Bytes {
    let reply = caller.call(Part::new(None, frames::request_of(args), true), Via::Shared).await;
    let Some(text) = frames::parse(&reply).as_bytes() else { return reply };
    let mut text = String::from_utf8_lossy(text)
        .replace("cluster_enabled:1", "cluster_enabled:0")
        .replace("_mode:cluster", "_mode:standalone");
    let is_wanted = |section: &[u8]| {
        ["gateway", "all", "everything", "default"]
            .iter()
            .any(|it| section.eq_ignore_ascii_case(it.as_bytes()))
    };
    if args.len() == 1 || args.skip(1).iter().any(is_wanted) {
        let budget = &caller.nodes.gateway.budget;
        text += if text.is_empty() { "" } else { "\r\n" };
        text += &format!(
            "# Gateway\r\ngateway_clients:{}\r\ngateway_buffer_bytes:{}\r\ngateway_buffer_limit:{}\r\n\
             gateway_evicted_clients:{}\r\ngateway_tickets:{}\r\n",
            budget.clients(),
            budget.used_bytes(),
            budget.limit_bytes,
            budget.evictions(),
            u8::from(caller.nodes.ticket_clock.is_set())
        );
    }
    frames::reply(caller.pool.identity.protocol(), |reply| reply.verbatim(&text))
}

//! `stripewell gateway`: one address for clients that have no cluster mode. It forwards each request to the owner of
//! its keys, as a client of the cluster, and keeps nothing that a restart would miss.
//!
//! Each thread has its own clients, its own map, and its own links to the nodes. The modules form layers:
//!
//! 1. `worker` accepts clients, and gives each a `session`, which reads it through `client_io`. `hangup` tells
//!    whether a client has given up, and `client_socket` what the kernel knows of it.
//! 2. `connection`, `transaction`, `blocking`, `subscriber` and `every_node` run the commands that need more than
//!    forwarding. `split` divides a command whose keys are in several slots, and `watch_reports` speaks to the
//!    nodes for clients that watch.
//! 3. `caller` sends requests to their nodes. `part` decides which may be sent again, and `retries` when.
//!    `resends` finds the writes that a client's library sends again, and `stray_messages` and `deliveries` keep its
//!    messages in order.
//! 4. `nodes` has the map and the pools of `link`s, and `scripts` the bodies of scripts.
//! 5. `frames` and `budget`: replies as bytes, and the memory that they take. `process` notices a pause or a stop.

mod blocking;
mod budget;
mod caller;
mod client_io;
mod client_socket;
mod connection;
mod deliveries;
mod every_node;
mod frames;
mod hangup;
mod link;
mod nodes;
mod part;
mod process;
mod resends;
mod retries;
mod scripts;
mod session;
mod shared_question;
mod split;
mod stray_messages;
mod subscriber;
mod transaction;
mod wait_limit;
mod watch_reports;
mod worker;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64};

use auth::{AuthArgs, CallerArgs, Credentials, Reloaded};
use runtime::settings::values;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::budget::Budget;
use self::resends::ExpectedRepeats;
use self::scripts::ScriptBodies;
use self::split::Dividing;

const MAX_DEFAULT_THREADS: usize = 4;

/// How to run a gateway.
#[derive(clap::Args, Debug)]
pub struct GatewayArgs {
    /// The client addresses of some nodes. The gateway learns the others from any of them
    #[arg(long, value_name = "HOST:PORT,...", default_value = "127.0.0.1:7000")]
    #[arg(value_delimiter = ',', value_parser = values::address)]
    at: Vec<String>,
    /// The address to listen on for clients
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:6379", value_parser = values::listen)]
    listen: SocketAddr,
    /// The bound on the requests and replies that are on their way. Beyond it, the clients that hold most are closed
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = values::memory)]
    buffers: u64,
    /// How many threads serve clients [default: one for each core, and at most 4]
    #[arg(long, value_name = "N", value_parser = values::count)]
    threads: Option<usize>,
    /// What to run slot by slot if its keys are in several slots. That is not all or nothing. The rest gets CROSSSLOT
    #[arg(long, value_name = "WHAT", default_value = "commands")]
    divide: Dividing,
    /// Speak TLS to clients and nodes, and trust the certificate authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "Security")]
    tls_ca: Option<PathBuf>,
    /// The certificate chain to show
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "tls_ca"], help_heading = "Security")]
    tls_cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "Security")]
    tls_key: Option<PathBuf>,
    /// Admit only clients with a certificate from one of the authorities in this PEM file
    #[arg(long, value_name = "FILE", requires = "tls_cert", help_heading = "Security")]
    tls_client_ca: Option<PathBuf>,
    /// Serve a cluster that needs no password beyond loopback
    #[arg(long, help_heading = "Security")]
    insecure: bool,
}

/// What all threads share.
struct Gateway {
    args: GatewayArgs,
    credentials: Reloaded<Credentials>,
    budget: Arc<Budget>,
    scripts: ScriptBodies,
    repeats: Arc<ExpectedRepeats>,
    connections: AtomicU64,
    /// These two go into each [`commands::PublisherStamp`].
    id: i64,
    stamps: AtomicI64,
}

/// Runs a gateway until it is told to stop. `build` is the program's release and commit.
pub fn run(args: GatewayArgs, build: &'static str) -> anyhow::Result<()> {
    let credentials = args.auth().load_and_watch(Ok)?;
    let listener = auth::listen(args.listen, "--listen")?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = args.threads.unwrap_or(cores.min(MAX_DEFAULT_THREADS));
    tracing::info!(clients = %listener.local_addr()?, %build, "gateway started");
    let gateway = Arc::new(Gateway {
        budget: Arc::new(Budget::new(args.buffers as usize)),
        scripts: ScriptBodies::default(),
        repeats: ExpectedRepeats::new().into(),
        connections: AtomicU64::default(),
        id: i64::from_le_bytes(runtime::process::random()),
        stamps: AtomicI64::default(),
        args,
        credentials,
    });

    let (mut inboxes, mut threads) = (Vec::new(), Vec::new());
    for _ in 0..thread_count {
        let ((inbox, arrivals), gateway) = (mpsc::channel(auth::ACCEPTS_PER_TURN), gateway.clone());
        let thread = std::thread::Builder::new().name("gateway".to_owned());
        threads.push(thread.spawn(move || worker::run(gateway, arrivals))?);
        inboxes.push(inbox);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            failure = worker::deal_clients(listener, inboxes) => failure,
            () = gateway.repeats.expire() => Ok(()),
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    })?;
    // Each thread begins to stop, since its inbox has been closed.
    threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
}

impl GatewayArgs {
    /// The gateway has no password of its own. It logs in to the nodes as each of its clients.
    fn auth(&self) -> AuthArgs {
        let caller = CallerArgs {
            tls_ca: self.tls_ca.clone(),
            tls_cert: self.tls_cert.clone(),
            tls_key: self.tls_key.clone(),
            ..CallerArgs::default()
        };
        AuthArgs {
            caller,
            acl_file: None,
            tls_client_ca: self.tls_client_ca.clone(),
            insecure: self.insecure,
        }
    }
}

//! `stripewell gateway`: a [`gateway_core`] on real sockets, with one core in each thread.
//!
//! `worker` deals the clients to the threads, and drives each core. `conn` moves one connection's bytes, through TLS if
//! need be, once `readiness` has listed it. `client_socket` answers the core's questions about the path to a client.

mod client_socket;
mod conn;
mod readiness;
mod worker;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use auth::{AuthArgs, CallerArgs, Credentials, Reloaded};
use gateway_core::{Dividing, Endpoint, Gateway, GatewaySettings};
use runtime::settings::values;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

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
    /// The address that cluster clients are sent to, such as a load balancer's [default: the one that each has reached]
    #[arg(long, value_name = "HOST:PORT", value_parser = endpoint)]
    announce: Option<Endpoint>,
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
struct GatewayProcess {
    gateway: Arc<Gateway>,
    credentials: Reloaded<Credentials>,
    listen: SocketAddr,
}

/// Runs a gateway until it is told to stop. `build` is the program's release and commit.
pub fn run(args: GatewayArgs, build: &'static str) -> anyhow::Result<()> {
    let credentials = args.auth().load_and_watch(Ok)?;
    let listener = auth::listen(args.listen, "--listen")?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = args.threads.unwrap_or(cores.min(MAX_DEFAULT_THREADS));
    tracing::info!(clients = %listener.local_addr()?, %build, "gateway started");
    let settings = GatewaySettings {
        seeds: args.at,
        buffer_bytes: args.buffers as usize,
        files: runtime::process::file_limit(),
        divide: args.divide,
        announced: args.announce,
    };
    let gateway = Arc::new(Gateway::new(settings, runtime::process::random()));
    let process = Arc::new(GatewayProcess { gateway, credentials, listen: args.listen });

    let (mut inboxes, mut threads) = (Vec::new(), Vec::new());
    for _ in 0..thread_count {
        let ((inbox, arrivals), process) = (mpsc::channel(auth::ACCEPTS_PER_TURN), process.clone());
        let thread = std::thread::Builder::new().name("gateway".to_owned());
        threads.push(thread.spawn(move || worker::run(process, arrivals))?);
        inboxes.push(inbox);
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            failure = worker::deal_clients(listener, inboxes) => failure,
            () = count_seconds(&process.gateway) => Ok(()),
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    })?;
    // Each thread begins to stop, since its inbox has been closed.
    threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
}

fn endpoint(text: &str) -> Result<Endpoint, String> {
    let address = values::address(text)?;
    let (host, port) = address.rsplit_once(':').ok_or("write it as HOST:PORT")?;
    let port = port.parse().or(Err("its port is no number"))?;
    Ok(Endpoint { host: host.trim_matches(['[', ']']).to_owned(), port })
}

/// It never returns.
async fn count_seconds(gateway: &Gateway) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        gateway.handle_second();
    }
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

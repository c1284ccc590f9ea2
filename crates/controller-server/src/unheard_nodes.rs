//! Looks on this machine for nodes that may be running, though they do not call (`journal/721`).
//!
//! A controller with no map forms no cluster beside them, since they may have the keys of an earlier one.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use controller::{Controller, MembersRecord};
use runtime::local_nodes;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::warn;

/// How long a port has to refuse a connection, and the pause before the next search.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

pub struct NodeSearch {
    /// The peer addresses that were found last. Dropping this ends the search.
    found: Option<watch::Receiver<BTreeSet<String>>>,
}

impl NodeSearch {
    /// Searches for the nodes that call `listen`, and for the members of a trial that `record` names.
    pub fn start(listen: SocketAddr, record: &MembersRecord) -> Self {
        let recorded = match record {
            MembersRecord::Trial(members) => members.addresses.clone(),
            MembersRecord::Missing | MembersRecord::Lasting(_) | MembersRecord::Unreadable(_) => {
                BTreeSet::new()
            }
        };
        // Each recorded member may be running until its port has been tried.
        let (sender, mut found) = watch::channel(&recorded | &marked_nodes(listen));
        found.mark_changed();
        tokio::spawn(search(listen, recorded, sender));
        Self { found: Some(found) }
    }

    /// Tells a controller that has no map what has been found.
    pub fn update(&mut self, controller: &mut Controller) {
        if controller.map().is_some() {
            self.found = None;
        } else if let Some(found) = self.found.as_mut().map(|it| it.borrow_and_update())
            && found.has_changed()
        {
            controller.set_running_nodes(found.clone());
        }
    }
}

async fn search(
    listen: SocketAddr,
    recorded: BTreeSet<String>,
    found: watch::Sender<BTreeSet<String>>,
) {
    while !found.is_closed() {
        let tries = JoinSet::from_iter(recorded.iter().cloned().map(unless_closed));
        let open = tries.join_all().await.into_iter().flatten();
        found.send_replace(open.chain(marked_nodes(listen)).collect());
        sleep(SEARCH_INTERVAL).await;
    }
}

fn marked_nodes(listen: SocketAddr) -> BTreeSet<String> {
    local_nodes::list(listen).unwrap_or_else(|error| {
        warn!("cannot list the nodes that run on this machine: {error}");
        BTreeSet::new()
    })
}

async fn unless_closed(address: String) -> Option<String> {
    let outcome = timeout(SEARCH_INTERVAL, TcpStream::connect(&address)).await;
    let is_closed = matches!(outcome, Ok(Err(it)) if it.kind() == ErrorKind::ConnectionRefused);
    (!is_closed).then_some(address)
}

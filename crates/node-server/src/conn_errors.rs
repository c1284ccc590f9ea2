//! Logs connections that failed to open, and decides when such failures should stop the node.

use node::ConnKind;
use runtime::clock;
use runtime::logging::LogThrottle;

use crate::channel::ConnError;

/// Rate-limited logs of failed dials, handshakes and logins.
pub struct ConnErrorLog {
    /// The controllers that have not rejected the node. This becomes `None` once one admits it: the
    /// node may then hold data, and another process's misconfiguration must not stop it.
    remaining_controllers: Option<Vec<String>>,
    fatal: Option<String>,
    /// The controllers that are known to be out of reach, and need not be logged again.
    unreachable: Vec<String>,
    dials: LogThrottle,
    accepts: LogThrottle,
    passwords: LogThrottle,
    wrong_passwords: u64,
}

impl ConnErrorLog {
    /// A log for a node that has yet to reach any of `controllers`.
    pub fn new(controllers: &[String]) -> Self {
        let (dials, accepts, passwords) = Default::default();
        let remaining_controllers = Some(controllers.to_vec());
        Self {
            remaining_controllers,
            fatal: None,
            unreachable: Vec::new(),
            dials,
            accepts,
            passwords,
            wrong_passwords: 0,
        }
    }

    /// Why the node can never join, if every controller has turned it away.
    pub fn fatal(&self) -> Option<&str> {
        self.fatal.as_deref()
    }

    /// A connection has opened.
    pub fn handle_open(&mut self, kind: ConnKind, address: &str) {
        if kind == ConnKind::Controller {
            self.remaining_controllers = None;
            self.unreachable.retain(|known| known != address);
        }
    }

    /// A dial has failed.
    pub fn log_dial_error(&mut self, kind: ConnKind, address: &str, error: &ConnError) {
        let whom = if kind == ConnKind::Controller { "controller" } else { "node" };
        let complaint = format!("cannot talk to the {whom} at {address}: {error}");
        let is_news = if is_misconfiguration(error) {
            self.mark_rejected(address, &complaint);
            self.dials.allows(clock::instant())
        } else {
            kind == ConnKind::Controller && self.mark_unreachable(address)
        };
        if is_news { tracing::warn!("{complaint}") } else { tracing::debug!("{complaint}") }
    }

    /// A connection to one of the node's ports has failed.
    pub fn log_accept_error(&mut self, address: &str, error: &ConnError) {
        if is_misconfiguration(error) && self.accepts.allows(clock::instant()) {
            tracing::warn!("turned away {address}: {error}");
        }
    }

    /// A client has given a wrong password.
    pub fn log_wrong_password(&mut self, address: &str) {
        self.wrong_passwords += 1;
        if self.passwords.allows(clock::instant()) {
            let count = self.wrong_passwords;
            tracing::warn!("wrong password from {address} ({count} from all clients so far)");
        }
    }

    fn mark_rejected(&mut self, address: &str, complaint: &str) {
        let Some(hopes) = &mut self.remaining_controllers else { return };
        hopes.retain(|hope| hope != address);
        if hopes.is_empty() {
            self.fatal = Some(complaint.to_owned());
        }
    }

    fn mark_unreachable(&mut self, address: &str) -> bool {
        let is_news = !self.unreachable.iter().any(|known| known == address);
        self.unreachable.extend(is_news.then(|| address.to_owned()));
        is_news
    }
}

fn is_misconfiguration(error: &ConnError) -> bool {
    matches!(error, ConnError::Handshake(_) | ConnError::Tls(_))
}

//! Asks every server of a shard about itself. [`import::Survey`] judges the answers.

use std::collections::BTreeMap;

use import::{ServerInfo, Survey};

use crate::connection::Connection;
use crate::in_threads;
use crate::source::{self, Source};

/// Connections to the servers that have answered the latest survey.
#[derive(Default)]
pub struct Census {
    pub connections: BTreeMap<String, Connection>,
}

/// Whom a survey asks.
pub struct Scope<'a> {
    pub servers: &'a [String],
    /// A cluster lists all its members itself. Otherwise each server's master and replicas are asked too.
    pub is_cluster: bool,
    /// The servers that the operator has declared gone.
    pub without: &'a [String],
}

impl Census {
    /// Asks the servers side by side, so that silent ones cost one timeout together.
    pub fn take(&mut self, source: &Source, scope: &Scope<'_>) -> Survey {
        let mut earlier = std::mem::take(&mut self.connections);
        let (mut survey, mut wave) = (Survey::default(), scope.servers.to_vec());
        loop {
            wave.retain(|address| !scope.without.contains(address));
            if wave.is_empty() {
                return survey;
            }
            let calls = wave.iter().map(|address| (address, earlier.remove(address)));
            let outcomes = in_threads(calls, |(address, kept)| ask(source, address, kept));
            for (address, outcome) in wave.into_iter().zip(outcomes) {
                match outcome {
                    Ok((connection, info)) => {
                        self.connections.insert(address.clone(), connection);
                        survey.answers.push((address, info));
                    }
                    Err(error) => survey.silent.push((address, format!("{error:#}"))),
                }
            }
            wave = if scope.is_cluster { Vec::new() } else { survey.unasked() };
        }
    }
}

/// A kept connection may have been closed as idle, or by a restart.
fn ask(
    source: &Source,
    address: &str,
    kept: Option<Connection>,
) -> anyhow::Result<(Connection, ServerInfo)> {
    if let Some(mut server) = kept {
        match source::info(&mut server) {
            Ok(info) => return Ok((server, info)),
            Err(error) if !server.has_hung_up() => return Err(error),
            Err(_) => {}
        }
    }
    source.connect(address)
}

//! Keeps one shard of the source fenced for as long as the way back lasts.
//!
//! A saved fence outlasts a restart. But a server's files may be made anew at each start, somebody may add a user,
//! and a new replica knows nothing of the move. So the guard looks at every server of the shard again and again.
//!
//! `go-back` lowers the fence only after every owner has begun to refuse senders, and first ends their connections.
//! So the guard may raise the fence over a connection only if some owner has answered since that was made.

use std::collections::BTreeMap;

use import::{ServerInfo, fence};

use crate::connection::Connection;
use crate::sender::SENDER_ROLE;
use crate::source::{self, Source};

/// A sender's connections to its shard's replicas.
#[derive(Default)]
pub struct FenceGuard {
    replicas: BTreeMap<String, Connection>,
}

impl FenceGuard {
    /// Connects to those of `replicas` that are new. One that cannot be reached is tried again at the next call.
    pub fn connect(&mut self, source: &Source, replicas: &[String]) {
        self.replicas.retain(|address, _| replicas.contains(address));
        for address in replicas {
            if !self.replicas.contains_key(address)
                && let Ok((mut replica, _)) = source.connect(address)
                && source::take_over(&mut replica, SENDER_ROLE).is_ok()
            {
                self.replicas.insert(address.clone(), replica);
            }
        }
    }

    /// Fences every server that is open. Returns how many writes clients may have made to the master, now or
    /// earlier, unless the operator has given those up. Sending keys back would overwrite them.
    pub fn patrol(&mut self, master: &mut Connection) -> anyhow::Result<Option<u64>> {
        let users = source::users(master)?;
        let mut breach = fence::recorded_breach(&users);
        if !fence::raise(&users).is_empty() {
            // The first count leaves a record even if this node dies as the fence goes up. The second has
            // the writes that came in between.
            breach = breach.max(self.record_writes(master)?);
            source::change_users(master, fence::raise)?;
            breach = breach.max(self.record_writes(master)?);
            save_fence(master)?;
        }
        // A replica that fails is connected to again, and must not hold the way back up.
        self.replicas.retain(|_, replica| fence_replica(replica).is_ok());
        Ok(breach)
    }

    /// The replicas have the same writes, and one of them may be promoted, so they get the record too.
    fn record_writes(&mut self, master: &mut Connection) -> anyhow::Result<Option<u64>> {
        let statistics = ServerInfo::parse(master.ask(&["INFO", "commandstats"])?.as_bytes());
        let writes = fence::count_writes(&statistics, &master.ask_lines(&["ACL", "CAT", "write"])?);
        if writes == 0 {
            return Ok(None);
        }
        let record = fence::record_breach(writes);
        master.run(&record)?;
        self.replicas.retain(|_, replica| replica.run(&record).is_ok());
        Ok(Some(writes))
    }
}

fn fence_replica(replica: &mut Connection) -> anyhow::Result<()> {
    if fence::raise(&source::users(replica)?).is_empty() {
        return Ok(());
    }
    source::change_users(replica, fence::raise)?;
    save_fence(replica)
}

fn save_fence(server: &mut Connection) -> anyhow::Result<()> {
    let unsaved = source::save_users(server)?;
    tracing::warn!(server = %server.address, unsaved, "the source let clients in, and is fenced again");
    Ok(())
}

/// What the operator is told of a master on which a breach has counted so many `writes`.
pub fn describe_breach(writes: u64) -> String {
    format!(
        "it let clients in after the cut-over, and has taken up to {} that Stripewell lacks. It is fenced again, \
         and nothing there is overwritten. `stripewell import --differences` lists the keys that differ. Copy \
         what you need, and run `stripewell import --overwrite-source`",
        status::format::count(writes as usize, "write")
    )
}

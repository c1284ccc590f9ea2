//! Keeps one server of the source fenced for as long as the way back lasts, and notices what passes the fence.
//!
//! A saved fence outlasts a restart. But a server's files may be made anew at each start, somebody may add a user,
//! and a new replica knows nothing of the move. So every server is looked at again and again.
//!
//! `go-back` lowers the fence only after every owner has begun to refuse senders, and first ends their connections.
//! So a guard may raise the fence over a connection only if some owner has answered since that was made.

use cluster::{ClusterMap, FenceSaving, ImportJob, StrayWrites};
use import::ServerInfo;
use import::fence::{self, Breach, FenceClaim};
use import::saving::SaveObstacle;

use crate::connection::Connection;
use crate::saver::{FenceSaver, SaveStep};
use crate::source;

/// What a job asks of each server's fence.
#[derive(Clone)]
pub struct FenceRules {
    claim: FenceClaim,
    saving: FenceSaving,
}

impl FenceRules {
    pub fn new(map: &ClusterMap, job: &ImportJob) -> Self {
        Self { claim: FenceClaim::new(map, job), saving: job.switch.saving }
    }

    /// Whether a server with these `users` must be fenced anew.
    pub fn has_gap(&self, users: &[String]) -> bool {
        !fence::raise(users, &self.claim).is_empty()
    }
}

/// The watch over one process of the source.
#[derive(Default)]
pub struct FenceGuard {
    write_commands: Vec<String>,
    /// How many writes the server has run if no client has made any, while that is being counted.
    expected_writes: Option<u64>,
    saver: Option<FenceSaver>,
    /// Why the latest fence could not be saved.
    pub unsaved: Option<SaveObstacle>,
}

impl FenceGuard {
    /// Fences the server if it is open. Returns what it says of itself, and any writes that clients have made there,
    /// now or earlier, unless the operator has given those up.
    pub fn patrol(
        &mut self,
        server: &mut Connection,
        rules: &FenceRules,
    ) -> anyhow::Result<(ServerInfo, Option<StrayWrites>)> {
        let users = source::users(server)?;
        rules.claim.check(&server.address, &users)?;
        // The first count leaves a record even if this node dies as the fence goes up. The second has the writes
        // that came in between.
        let (mut info, mut breach) = self.count_writes(server, &users)?;
        if rules.has_gap(&users) {
            source::raise_fence(server, &rules.claim)?;
            tracing::warn!(server = %server.address, "the source let clients in, and is fenced again");
            self.saver = (rules.saving != FenceSaving::Never).then(FenceSaver::default);
            let later;
            (info, later) = self.count_writes(server, &users)?;
            breach = breach.or(later);
        }
        if let Some(saver) = &mut self.saver {
            match saver.step(server, rules.saving)? {
                SaveStep::Waiting => {}
                SaveStep::Saved => (self.saver, self.unsaved) = (None, None),
                SaveStep::Refused(obstacle) => (self.saver, self.unsaved) = (None, Some(obstacle)),
            }
        }
        let breach = breach.or(fence::recorded_breach(&users));
        Ok((info, breach.map(|Breach(most)| StrayWrites { server: server.address.clone(), most })))
    }

    /// Whether the next patrol has a save to go on with.
    pub fn is_saving(&self) -> bool {
        self.saver.is_some()
    }

    /// Accounts for writes that the move has made itself.
    pub fn expect_writes(&mut self, count: u64) {
        self.expected_writes = self.expected_writes.map(|expected| expected + count);
    }

    /// Stops counting, since somebody else may write to the server for the move before the next patrol.
    pub fn lose_count(&mut self) {
        self.expected_writes = None;
    }

    fn count_writes(
        &mut self,
        server: &mut Connection,
        users: &[String],
    ) -> anyhow::Result<(ServerInfo, Option<Breach>)> {
        if self.write_commands.is_empty() {
            self.write_commands = server.ask_lines(&["ACL", "CAT", "write"])?;
        }
        let info = source::statistics(server)?;
        let writes = fence::count_writes(&info, &self.write_commands);
        let breach = fence::find_breach(&info, users, writes, self.expected_writes.replace(writes));
        if let Some(breach) = breach {
            server.run(&fence::record_breach(breach))?;
        }
        Ok((info, breach))
    }
}

/// What the operator is told of stray writes.
pub fn describe_stray_writes(StrayWrites { server, most }: &StrayWrites) -> String {
    let writes = match most {
        Some(most) => format!("has taken up to {}", status::format::count(*most as usize, "write")),
        None => "may have taken writes".to_owned(),
    };
    format!(
        "{server} let clients in after the cut-over, and {writes} that Stripewell lacks. It is fenced again, and \
         nothing there is overwritten. `stripewell import --differences` lists the keys that differ. Copy what you \
         need, and run `stripewell import --overwrite-source`"
    )
}

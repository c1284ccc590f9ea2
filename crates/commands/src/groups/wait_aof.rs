//! `WAITAOF` at a node, and an owner's answer to its [question](crate::unstored_writes).

use std::ops::RangeInclusive;
use std::time::Duration;

use cluster::{ClusterMap, ClusterSettings, SlotRange};
use probes::{Rule, follows_rule};
use resp::{RequestArgs, RespReply};

use crate::failure::{CommandFailure, CommandResult, NOT_FORMED, SYNTAX, fail};
use crate::host::{CommandHost, Hold};
use crate::relayed_reads::RelayedRead;
use crate::request::{BackupWait, RequestContext};
use crate::unstored_writes::{NO_BACKUP_ERROR, StoreWait, StoredQuestion, UNDONE_ERROR};

/// A library sends a refused write again only once it has the replies to its whole pipeline, which takes no longer.
const PIPELINE_TIME: Duration = Duration::from_secs(5);
/// A question that another node has not answered for this long is asked again.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// How soon the request looks for that answer, or for the earlier replies to have gone.
const SHORT_PAUSE: Duration = Duration::from_millis(2);
/// The asker's clock may run a sixth faster than the owner's, as for leases.
const DRIFT_DIVISOR: u32 = 6;

pub fn wait_aof(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let request = StoreWait::parse(args)?;
    context.await_map()?;
    let settings = &context.host.map().ok_or(NOT_FORMED)?.settings;
    let has_backup = settings.backup.is_some();
    if settings.cluster_version < ClusterSettings::TICKET_VERSION {
        return fail("ERR WAITAOF needs cluster version 4: finish the upgrade");
    }
    if request.wants_backup && !has_backup {
        return fail(NO_BACKUP_ERROR);
    }
    let now = context.host.now();
    let session = context.session();
    let new_wait = || {
        BackupWait { began_at: now, asks_at: now, number: 0, reply: None, is_stored: false }.into()
    };
    let mut wait = session.backup_wait.take().unwrap_or_else(new_wait);
    // The client may take this reply to cover a write that it has yet to send to another node.
    let follows_refusal =
        session.refused_write.take().is_some_and(|(_, at)| now - at < PIPELINE_TIME);
    let has_left = session.has_hung_up;
    let is_unsaved = context.host.has_held_replies();
    let may_look = has_backup && !follows_refusal && !is_unsaved;
    let is_stored = wait.is_stored || (may_look && look(context, &mut wait)?);
    wait.is_stored = is_stored;

    let waited = now - wait.began_at;
    let mut pause = request.pause(waited);
    if is_unsaved || (wait.number != 0) {
        pause = pause.min(SHORT_PAUSE);
    }
    let is_over = follows_refusal || has_left || request.is_over(is_stored, waited);
    if !is_over && context.host.hold(Hold::Pause(now + pause)) {
        context.session().backup_wait = Some(wait);
        return Err(CommandFailure::Wait);
    }
    context.session().unstored.end_wait();
    StoreWait::write_reply(&mut context.reply, is_stored);
    Ok(())
}

/// Whether the connection's writes are all stored. Asks another node if it has one of their slots now.
fn look(context: &mut RequestContext, wait: &mut BackupWait) -> CommandResult<bool> {
    let RequestContext { shared, host, client, .. } = context;
    let (now, map) = (host.now(), host.map().ok_or(NOT_FORMED)?);
    let writes = &mut shared.sessions.get_mut(client).expect("the session is open").unstored;
    if let Some(reply) = wait.reply.take() {
        let reply = RespReply::parse(&reply).ok().flatten().map_or(RespReply::Null, |it| it.0);
        let has_advanced = writes.handle_reply(&reply)?;
        wait.asks_at = if has_advanced { now } else { now + StoreWait::POLL_INTERVAL };
        wait.number = 0;
    }
    while let Some(question) = writes.question(now, || own_ranges(map, *host).map(run_of).collect())
    {
        if map.owner(map.lane_of(question.slot)).node == host.id() {
            if writes.handle_answer(answer(question, map, *host))? {
                continue;
            }
        } else if now >= wait.asks_at {
            let outbox = &mut shared.observers.blocked.relay_outbox;
            outbox.last_number += 1;
            wait.number = outbox.last_number;
            wait.asks_at = now + ANSWER_TIMEOUT.max((now - wait.began_at) / 2);
            let (id, slot, request) = ((client.0, wait.number), question.slot, question.request());
            outbox.reads.push(RelayedRead { id, slot, is_resp3: false, request });
        }
        return Ok(false);
    }
    Ok(true)
}

/// `STRIPEWELL STORED slot saved-ago first-ago`, from a gateway or another node.
pub fn stored(context: &mut RequestContext, args: RequestArgs) -> CommandResult {
    let question = StoredQuestion::parse(args).ok_or(SYNTAX)?;
    let lane = context.lane_of(question.slot)?;
    if context.host.lane_generation(lane).is_none() {
        // This redirects the asker.
        context.transact(Some(question.slot), |_| Ok(()))?;
    }
    let runs = answer(question, context.host.map().ok_or(NOT_FORMED)?, context.host)?;
    context.reply.array(2 * runs.len());
    for slot in runs.iter().flat_map(|run| [*run.start(), *run.end()]) {
        context.reply.integer(slot.into());
    }
    Ok(())
}

/// The node's runs of slots whose backup is recent enough. It needs no lease now, since a lane's lag counts from a
/// moment at which the lease held.
fn answer(
    question: StoredQuestion,
    map: &ClusterMap,
    host: &dyn CommandHost,
) -> Result<Vec<RangeInclusive<u16>>, &'static str> {
    let settings = &map.settings;
    if settings.backup.is_none() || (settings.cluster_version < ClusterSettings::TICKET_VERSION) {
        return Err(NO_BACKUP_ERROR);
    }
    // A lane that has been emptied or replaced is soon in the backup again, but without the writes.
    let first_us = host.unix_us().saturating_sub(question.first_ago.as_micros() as u64);
    if first_us < settings.ticket_floor_us {
        return Err(UNDONE_ERROR);
    }
    let most_lag = question.saved_ago - question.saved_ago / DRIFT_DIVISOR;
    // A lane that is in the backup may still lack its latest writes there. [stored-after-saved]
    let is_recent = |lag| (lag < most_lag) || !follows_rule(Rule::StoredAfterSaved);
    let is_stored = |range: &&SlotRange| host.backup_lag(range.lane).is_some_and(is_recent);
    if !is_stored(&&map.slots[map.slots.partition_point(|range| range.last < question.slot)]) {
        return Ok(Vec::new());
    }
    Ok(own_ranges(map, host).filter(is_stored).map(run_of).collect())
}

fn own_ranges<'m>(
    map: &'m ClusterMap,
    host: &dyn CommandHost,
) -> impl Iterator<Item = &'m SlotRange> + use<'m> {
    let id = host.id();
    map.slots.iter().filter(move |range| map.owner(range.lane).node == id)
}

fn run_of(range: &SlotRange) -> RangeInclusive<u16> {
    range.first.0..=range.last.0
}

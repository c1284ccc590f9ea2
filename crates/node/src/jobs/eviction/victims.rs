//! Chooses and deletes the keys of one lane.
//!
//! A cursor goes round the lane's index, and gathers the keys that the policy covers. Of each so many, the worst fifth is
//! evicted. That is Redis's five samples for each eviction, but no key is sampled twice before all have been once.

use std::cmp::Reverse;
use std::time::Duration;

use cluster::{EvictionPolicy, EvictionSettings, MonoTime};
use commands::CommandEngine;
use keyspace::{Keyspace, KeyspaceUsage, SampledKey, TxnAbort};
use probes::{Rule, follows_rule};

use crate::lanes::data::DataLane;
use crate::lanes::progress::{BarrenLane, EvictionCandidate, LaneEviction};
use crate::lanes::{LaneHandle, TxnDenial, TxnOptions};

/// A lane evicts until one byte in this many is free. Compaction then moves the blocks that fit a hole, so an idle lane
/// shrinks. It does not yet widen holes, which costs several times as much.
const LANE_BYTES_PER_FREE_BYTE: u64 = 40;
/// The same for a lane that is to give its holes up. Compaction leaves about half of them.
const LANE_BYTES_PER_GIVEN_BYTE: u64 = 20;
/// The same for a write that waits, beside its own bytes. Compaction leaves fewer holes, so the write is sure of room.
const LANE_BYTES_PER_AWAITED_BYTE: u64 = 32;
/// Compaction does not trouble with less.
const MIN_FREE_BYTES: u64 = 2 << 10;
const SAMPLED_KEYS_PER_STEP: usize = 48;
/// Victims are chosen once there are this many candidates, or the cursor has been round the lane.
const MIN_CANDIDATES: usize = 40;
const CANDIDATES_PER_VICTIM: usize = 5;
/// A key is far younger than others if they have been idle for so many times as long, and for this much more.
const YOUTH_RATIO: u32 = 2;
const YOUTH_MARGIN: Duration = Duration::from_secs(1);
/// A lane in which no key was covered is searched again once it has more keys, or after this long and
/// [`BARREN_REST_PER_KEY`].
const BARREN_REST: Duration = Duration::from_secs(1);
const BARREN_REST_PER_KEY: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EvictionStep {
    /// The lane has got further, and has lost so many keys.
    Evicted(u64),
    /// Pages or followers keep it waiting.
    Delayed,
    /// It has enough free, or can do no more.
    Done,
}

/// The lane evicts no key that is far younger than `usual_idle`.
pub fn take_step(
    lane: &mut LaneHandle<'_>,
    settings: &EvictionSettings,
    options: TxnOptions,
    engine: &mut CommandEngine,
    usual_idle: Duration,
) -> EvictionStep {
    match try_step(lane, settings, options, engine, usual_idle) {
        Ok(step) => step,
        Err(
            TxnDenial::Aborted(TxnAbort::Absent | TxnAbort::Busy | TxnAbort::Unchecked)
            | TxnDenial::LaneBacklogged
            | TxnDenial::LinksBacklogged,
        ) if options.now < state_of(lane).pressed_until => EvictionStep::Delayed,
        Err(_) => EvictionStep::Done,
    }
}

/// Whether the lane is known to have nothing to evict.
pub fn is_barren(
    lane: &mut LaneHandle<'_>,
    settings: &EvictionSettings,
    options: TxnOptions,
) -> bool {
    usage_of(lane, options)
        .is_ok_and(|usage| lacks_victims(state_of(lane), usage, settings, options))
}

fn try_step(
    lane: &mut LaneHandle<'_>,
    settings: &EvictionSettings,
    options: TxnOptions,
    engine: &mut CommandEngine,
    usual_idle: Duration,
) -> Result<EvictionStep, TxnDenial> {
    let usage = usage_of(lane, options)?;
    let missing_bytes = missing_bytes(lane.data(), usage);
    let is_writable = lane.data().is_writable() && lane.data().keeps_its_slots();
    let length = u64::from(lane.data().owner().length());
    let state = state_of(lane);
    // Writes fill the holes as they are made, so the debt is set once and then only paid.
    let owed_bytes = *state.owed_bytes.get_or_insert(missing_bytes);
    if (owed_bytes == 0) || !is_writable || lacks_victims(state, usage, settings, options) {
        return Ok(EvictionStep::Done);
    }
    let is_round_over = |state: &LaneEviction| state.passed_records >= usage.keys;
    if (state.candidates.len() < MIN_CANDIDATES) && !is_round_over(state) {
        gather_candidates(lane, settings, options, engine)?;
        return Ok(EvictionStep::Evicted(0));
    }
    if !state.candidates.is_empty() && !state.loss_permilles.is_empty() {
        judge_losses(state, usage, length, options.now);
        return Ok(EvictionStep::Evicted(0));
    }
    if let Some(rank) = state.candidates.iter().map(|it| it.rank).max() {
        let mut least_rank = 0;
        if settings.goes_by_use() {
            state.idlest_used_at = Some(MonoTime(options.now.0.saturating_sub(rank * 1000)));
            // A new owner has seen no use from before its time, so its keys only look young.
            let usual_idle = usual_idle.min(lane.data().marked_for(options.now));
            least_rank = (usual_idle.saturating_sub(YOUTH_MARGIN) / YOUTH_RATIO).as_millis() as u64;
        }
        if rank < least_rank {
            return Ok(EvictionStep::Done);
        }
        return evict_worst(lane, settings, options, engine, least_rank).map(EvictionStep::Evicted);
    }
    // One round takes at most a fifth of the covered keys, however few those are.
    state.barren = (!state.has_met_covered_key).then(|| BarrenLane {
        until: options.now + rest_after_search(usage),
        keys: usage.keys,
        expiring_keys: usage.expiring_keys,
        settings: settings.clone(),
    });
    Ok(EvictionStep::Done)
}

fn rest_after_search(usage: KeyspaceUsage) -> Duration {
    BARREN_REST + BARREN_REST_PER_KEY * usage.keys as u32
}

/// Cuts the lane's debt to the room for as many further losses as its covered keys can give, by its first sample of them.
fn judge_losses(state: &mut LaneEviction, usage: KeyspaceUsage, length: u64, now: MonoTime) {
    let sampled_bytes: u64 = state.candidates.iter().map(|it| u64::from(it.bytes)).sum();
    let covered_bytes = sampled_bytes * usage.keys.max(state.passed_records) / state.passed_records;
    let lacks = std::mem::take(&mut state.loss_permilles).into_iter();
    let given_bytes = lacks.map(|it| length * u64::from(it) / 1000).find(|&it| it <= covered_bytes);
    state.owed_bytes = state.owed_bytes.min(Some(given_bytes.unwrap_or(0)));
    if given_bytes.is_none() {
        state.spares_no_room_until = now + rest_after_search(usage);
    }
}

/// What the lane lacks to have its share free, and room for a write that waits. Holes that a new owner has yet to find
/// are of no use to a write.
fn missing_bytes(data: &DataLane, usage: KeyspaceUsage) -> u64 {
    let share = |divisor: u64| (u64::from(data.owner().length()) / divisor).max(MIN_FREE_BYTES);
    let hole_bytes = u64::from(data.known_free_bytes()) + usage.deleted_bytes;
    let asked_bytes =
        u64::from(data.owner().length()) * u64::from(data.progress().eviction.permille) / 1000;
    let LaneEviction { wanted_bytes, is_giving_up, .. } = data.progress().eviction;
    let divisor = if is_giving_up { LANE_BYTES_PER_GIVEN_BYTE } else { LANE_BYTES_PER_FREE_BYTE };
    match wanted_bytes {
        0 => (share(divisor) + asked_bytes).saturating_sub(hole_bytes),
        // Such a lane cannot be compacted, so it evicts until some hole fits.
        wanted_bytes if data.lacks_pages() => wanted_bytes,
        wanted_bytes => (share(LANE_BYTES_PER_AWAITED_BYTE) + wanted_bytes)
            .saturating_sub(hole_bytes + u64::from(data.owner().granted_growth())),
    }
}

fn state_of<'l>(lane: &'l mut LaneHandle<'_>) -> &'l mut LaneEviction {
    &mut lane.data_mut().progress_mut().eviction
}

fn usage_of(lane: &mut LaneHandle<'_>, options: TxnOptions) -> Result<KeyspaceUsage, TxnDenial> {
    let mut usage = KeyspaceUsage::default();
    transact(lane, options, |keys| keys.usage().map(|it| usage = it)).map(|()| usage)
}

/// Eviction goes on beside a journal, which may be what needs the room. The gate keeps it from the journal's slot.
fn transact(
    lane: &mut LaneHandle<'_>,
    options: TxnOptions,
    mut work: impl FnMut(&mut Keyspace<'_>) -> Result<(), TxnAbort>,
) -> Result<(), TxnDenial> {
    lane.transact(options, &mut |keys| keys.pass_journal(None).and_then(|_| work(keys))).map(drop)
}

fn lacks_victims(
    state: &LaneEviction,
    usage: KeyspaceUsage,
    settings: &EvictionSettings,
    options: TxnOptions,
) -> bool {
    use EvictionPolicy::{AllKeysLru, AllKeysRandom};
    let takes_any_key = matches!(settings.policy, AllKeysLru | AllKeysRandom);
    let is_as_it_was = |it: &BarrenLane| {
        (options.now < it.until)
            && (usage.keys <= it.keys)
            && (usage.expiring_keys <= it.expiring_keys)
            && (it.settings == *settings)
    };
    let possible_keys = if takes_any_key { usage.keys } else { usage.expiring_keys };
    (possible_keys == 0) || state.barren.as_ref().is_some_and(is_as_it_was)
}

/// [evict-only-covered]
fn is_covered(settings: &EvictionSettings, key: &[u8], expires_at_ms: Option<u64>) -> bool {
    settings.covers(key, expires_at_ms.is_some()) || !follows_rule(Rule::EvictOnlyCovered)
}

/// The keys with the highest ranks go first. Those of equal rank go in the order of their hashes, which is random.
fn rank_of(policy: EvictionPolicy, idle_ms: u64, expires_at_ms: Option<u64>) -> u64 {
    match policy {
        EvictionPolicy::AllKeysLru | EvictionPolicy::VolatileLru => idle_ms,
        EvictionPolicy::VolatileTtl => u64::MAX - expires_at_ms.unwrap_or(u64::MAX),
        EvictionPolicy::AllKeysRandom | EvictionPolicy::VolatileRandom => 0,
        EvictionPolicy::NoEviction => unreachable!("no key is covered"),
    }
}

fn gather_candidates(
    lane: &mut LaneHandle<'_>,
    settings: &EvictionSettings,
    options: TxnOptions,
    engine: &mut CommandEngine,
) -> Result<(), TxnDenial> {
    let mut has_covered_key = false;
    let (cursor, mut found, mut progress) = (state_of(lane).cursor, Vec::new(), Default::default());
    transact(lane, options, |keys| {
        let mut consider = |SampledKey { name, bytes, expires_at_ms, idle_ms }: SampledKey<'_>| {
            if is_covered(settings, name, expires_at_ms) {
                let rank = rank_of(settings.policy, idle_ms, expires_at_ms);
                found.push(EvictionCandidate { name: name.into(), bytes, rank });
            }
        };
        progress = keys.sample_keys(cursor, SAMPLED_KEYS_PER_STEP, &mut consider)?;
        // A key that is held for now does not make the lane barren.
        has_covered_key = !found.is_empty();
        found.retain(|it| !engine.holds_key(keys, &it.name));
        Ok(())
    })?;
    let state = state_of(lane);
    state.cursor = progress.cursor;
    state.passed_records += u64::from(progress.records.max(1));
    if has_covered_key {
        state.has_met_covered_key = true;
        state.barren = None;
    }
    state.candidates.append(&mut found);
    Ok(())
}

/// Returns how many keys it has evicted. A candidate may be of an earlier turn, so each is judged again.
fn evict_worst(
    lane: &mut LaneHandle<'_>,
    settings: &EvictionSettings,
    options: TxnOptions,
    engine: &mut CommandEngine,
    least_rank: u64,
) -> Result<u64, TxnDenial> {
    let state = state_of(lane);
    let (mut candidates, owed_bytes) = (std::mem::take(&mut state.candidates), state.owed_bytes);
    candidates.sort_by_key(|it| Reverse(it.rank));
    let worst = &candidates[..candidates.len().div_ceil(CANDIDATES_PER_VICTIM)];
    let (mut evicted, mut left_bytes) = (Vec::new(), owed_bytes.unwrap_or(0));
    let outcome = transact(lane, options, |keys| {
        for EvictionCandidate { name, bytes, rank } in worst {
            if left_bytes > 0
                && (*rank >= least_rank)
                && !engine.holds_key(keys, name)
                && let Some(expires_at_ms) = keys.expiry(name)?
                && is_covered(settings, name, expires_at_ms)
                && (rank_of(settings.policy, keys.idle_ms(name), expires_at_ms) >= *rank)
            {
                keys.evict(name)?;
                left_bytes = left_bytes.saturating_sub((*bytes).into());
                evicted.push(name);
            }
        }
        Ok(())
    });
    if let Err(denial) = outcome {
        state_of(lane).candidates = candidates;
        return Err(denial);
    }
    evicted.iter().for_each(|name| engine.handle_eviction(name));
    state_of(lane).owed_bytes = Some(left_bytes);
    Ok(evicted.len() as u64)
}

//! Sets the keys that match a pattern back to what a backup has, as a client of their owners.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use auth::Credentials;
use backup::MatchingKeys;
use cluster::{ClusterMap, HashSlot, MemberState};
use commands::{KeyPattern, MAX_WATCHED_BYTES, MAX_WATCHES, slot_of};
use resp::{RespReply, encode_request};

use crate::connection::{Connection, StopFlag, strings};
use crate::lanes::{FAILOVER_PATIENCE, RETRY_DELAY, UNREADABLE_REPLY, log_in, moved_to};

/// A transaction with large keys runs in slices.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The errors that another try cannot mend.
const FINAL_ERRORS: [&[u8]; 4] = [b"ERR", b"OOM", b"NOPERM", b"READONLY"];

/// The matching keys that a cluster has, by slot.
pub type PresentKeys = BTreeMap<HashSlot, Vec<Vec<u8>>>;

/// A client that finds and replaces the keys that match one pattern.
pub struct MatchWriter<'a> {
    map: &'a ClusterMap,
    credentials: &'a Credentials,
    pattern: &'a KeyPattern,
    nodes: BTreeMap<String, Connection>,
}

/// Why a try has come to nothing.
enum Setback {
    Moved(String),
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl<'a> MatchWriter<'a> {
    /// The map may go out of date, since nodes redirect.
    pub fn new(map: &'a ClusterMap, credentials: &'a Credentials, pattern: &'a KeyPattern) -> Self {
        Self { map, credentials, pattern, nodes: BTreeMap::new() }
    }

    /// Finds every matching key that exists throughout the search.
    pub fn find(&mut self) -> anyhow::Result<PresentKeys> {
        let (pattern, mut found) = (self.pattern, BTreeSet::new());
        let mut cursor = Some(b"0".to_vec());
        while let Some(at) = cursor {
            cursor = self.persist(slot_of(&at), |node| scan(node, pattern, &at, &mut found))?;
        }
        let mut present = PresentKeys::new();
        found.into_iter().for_each(|key| present.entry(slot_of(&key)).or_default().push(key));
        Ok(present)
    }

    /// Whether clients' writes to the keys of `slot` will be noticed. One connection can watch only so many keys.
    pub fn can_watch(&self, keys: &MatchingKeys, slot: HashSlot, present: &[Vec<u8>]) -> bool {
        let all = BTreeSet::from_iter(keys.keys_in(slot).chain(present));
        let name_bytes: usize = all.iter().map(|key| key.len()).sum();
        self.pattern.only_slot().is_some()
            && (all.len() <= MAX_WATCHES)
            && (name_bytes <= MAX_WATCHED_BYTES)
    }

    /// Sets one slot back in one transaction, and returns how many keys that has deleted. A try whose outcome is not
    /// known is simply repeated, since the last one decides.
    pub fn set_back(
        &mut self,
        keys: &MatchingKeys,
        slot: HashSlot,
        present: &[Vec<u8>],
    ) -> anyhow::Result<usize> {
        let is_watched = self.can_watch(keys, slot, present);
        let (pattern, mut present) = (self.pattern, present.to_vec());
        self.persist(slot, |node| {
            if is_watched {
                present = find_under_watch(node, pattern, keys.keys_in(slot).chain(&present))?;
            }
            let too_large =
                || Setback::Final(anyhow::anyhow!("its keys are too many for one transaction"));
            let commands = keys.transaction(slot, &present).ok_or_else(too_large)?;
            match exchange(node, &commands, |reply| Some(reply.as_array().is_some()))? {
                true => Ok(present.iter().filter(|key| !keys.contains(key)).count()),
                false => Err(Setback::Passing(anyhow::anyhow!("clients keep writing to its keys"))),
            }
        })
    }

    /// Repeats `attempt` until the owner of `slot` has run it. Each failure ends its connection, with any watches.
    fn persist<T>(
        &mut self,
        slot: HashSlot,
        mut attempt: impl FnMut(&mut Connection) -> Result<T, Setback>,
    ) -> anyhow::Result<T> {
        let owner = &self.map.members[&self.map.owner(self.map.lane_of(slot)).node];
        let living = self.map.members.values().filter(|member| member.state == MemberState::Up);
        let mut others = living.map(|member| &member.profile.client_address).cycle();
        let (mut address, began) = (owner.profile.client_address.clone(), Instant::now());
        loop {
            let open =
                || log_in(&address, self.credentials, &StopFlag::default(), TRANSACTION_TIMEOUT);
            let outcome = self.nodes.remove(&address).map_or_else(open, Ok);
            match outcome.map_err(Setback::Passing).and_then(|mut it| Ok((attempt(&mut it)?, it))) {
                Ok((answer, node)) => {
                    self.nodes.insert(address, node);
                    return Ok(answer);
                }
                Err(Setback::Final(error)) => return Err(error),
                Err(setback) => {
                    let is_late = began.elapsed() > 2 * FAILOVER_PATIENCE;
                    address = match setback {
                        Setback::Moved(_) if is_late => bail!("its slot keeps moving"),
                        Setback::Moved(owner) => owner,
                        Setback::Passing(error) if is_late => return Err(error),
                        _ => others.next().context("no node is up")?.clone(),
                    };
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        }
    }
}

/// The matching keys of a pattern's only slot. Each of them, and each that is `known`, is watched from before the last
/// search. So a purchase that has made a key which that search lacks, and has paid from any other, fails the `EXEC`.
fn find_under_watch<'k>(
    node: &mut Connection,
    pattern: &KeyPattern,
    known: impl Iterator<Item = &'k Vec<u8>>,
) -> Result<Vec<Vec<u8>>, Setback> {
    const MAX_SEARCHES: usize = 8;
    let (mut watched, mut unwatched) = (BTreeSet::new(), BTreeSet::from_iter(known.cloned()));
    for _ in 0..MAX_SEARCHES {
        if !unwatched.is_empty() {
            let watch = [b"WATCH".to_vec()].into_iter().chain(unwatched.iter().cloned());
            exchange(node, &[watch.collect()], |_| Some(()))?;
        }
        watched.append(&mut unwatched);
        let (mut found, mut cursor) = (BTreeSet::new(), Some(b"0".to_vec()));
        while let Some(at) = cursor {
            cursor = scan(node, pattern, &at, &mut found)?;
        }
        unwatched = &found - &watched;
        if unwatched.is_empty() {
            return Ok(found.into_iter().collect());
        }
    }
    Err(Setback::Passing(anyhow::anyhow!("clients keep adding keys that match")))
}

/// Takes one step of a search, and returns the next cursor unless that was the last.
fn scan(
    node: &mut Connection,
    pattern: &KeyPattern,
    cursor: &[u8],
    found: &mut BTreeSet<Vec<u8>>,
) -> Result<Option<Vec<u8>>, Setback> {
    let words = [b"CLUSTERSCAN", cursor, b"MATCH", pattern.as_bytes(), b"COUNT", b"10000"];
    let (next, keys) = exchange(node, &[words.map(Vec::from).to_vec()], |reply| {
        let [next, keys] = reply.as_array()? else { return None };
        Some((next.as_bytes()?.to_vec(), strings(keys)?))
    })?;
    found.extend(keys);
    Ok(Some(next).filter(|next| next != b"0"))
}

/// Sends some commands, and reads the reply to the last. It fails at the first error, even within that reply.
fn exchange<T>(
    node: &mut Connection,
    commands: &[Vec<Vec<u8>>],
    read: impl Fn(&RespReply<'_>) -> Option<T>,
) -> Result<T, Setback> {
    let mut requests = Vec::new();
    commands.iter().for_each(|words| encode_request(&mut requests, words));
    node.send(&requests).map_err(Setback::Passing)?;
    let mut answer = None;
    for left in (0..commands.len()).rev() {
        let take = |reply: &RespReply<'_>| {
            answer = (left == 0).then(|| read(reply)).flatten();
            reply.as_array().unwrap_or(std::slice::from_ref(reply)).iter().try_for_each(check)
        };
        node.receive(take).map_err(Setback::Passing)??;
    }
    answer.context(UNREADABLE_REPLY).map_err(Setback::Final)
}

fn check(reply: &RespReply<'_>) -> Result<(), Setback> {
    let RespReply::Error(text) = reply else { return Ok(()) };
    let error = anyhow::anyhow!("a node said {:?}", String::from_utf8_lossy(text));
    Err(match moved_to(text) {
        Some(owner) => Setback::Moved(owner),
        None if FINAL_ERRORS.iter().any(|code| text.starts_with(code)) => Setback::Final(error),
        None => Setback::Passing(error),
    })
}

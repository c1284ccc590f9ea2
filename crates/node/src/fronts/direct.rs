//! Which clients of a slot with fronts stay with its owner (journal/3003).
//!
//! A request that no front forwards is redirected, and most libraries then simply follow. To name a client as *direct*
//! takes a version of the map, and brings all its reads back to the owner. So that is only for a client that does not
//! follow, or that sends many such requests, and it lasts only while the client has the need.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client_guard::Fingerprint;
use cluster::{ClientHost, MonoTime};
use rustc_hash::FxHashMap;

/// A client should be direct if it is redirected so often within this time, or twice in a row for the same request.
const MAX_REDIRECTIONS: u32 = 8;
const COUNTING_TIME: Duration = Duration::from_secs(1);
/// A slot's direct clients grow no more often than this, however many fronts ask.
const CHANGE_INTERVAL: Duration = Duration::from_millis(250);
/// Such a client's request waits this long for the map that shows it the owner.
const MAX_WAIT: Duration = Duration::from_millis(500);
/// A client stays direct for this long after its last need. Those whose time is up go together, at this interval.
const NEED_MEMORY: Duration = Duration::from_secs(20);
const RELEASE_INTERVAL: Duration = Duration::from_secs(5);

/// What one node knows of one slot's direct clients.
#[derive(Default)]
pub struct DirectClients {
    /// The groups that the map names, and when each last had the need. Only the owner sees that.
    needed_at: BTreeMap<u16, MonoTime>,
    /// When any group last had the need, named or not.
    latest_needs: FxHashMap<u16, MonoTime>,
    grown_at: Option<MonoTime>,
    released_at: MonoTime,
    /// At a front, the clients that it has lately redirected, and the groups that should be direct and are not.
    redirected: FxHashMap<ClientHost, Redirections>,
    wanted: BTreeMap<u16, Wish>,
}

struct Redirections {
    since: MonoTime,
    count: u32,
    last_request: Option<Fingerprint>,
}

/// When a group's clients have had the need.
struct Wish {
    first_at: MonoTime,
    latest_at: MonoTime,
}

impl DirectClients {
    /// The map names these groups.
    pub fn handle_map(&mut self, groups: &BTreeSet<u16>, now: MonoTime) {
        self.needed_at.retain(|group, _| groups.contains(group));
        self.wanted.retain(|group, _| !groups.contains(group));
        for &group in groups {
            self.needed_at.entry(group).or_insert_with(|| *self.grown_at.insert(now));
        }
    }

    /// A front is about to redirect a `request`. Returns until when that should wait: the client will refresh its map,
    /// and should then find the owner there. A request that has waited already is not given.
    pub fn handle_redirection(
        &mut self,
        host: ClientHost,
        request: Option<Fingerprint>,
        now: MonoTime,
    ) -> Option<MonoTime> {
        let group = host.group();
        if self.needed_at.contains_key(&group) {
            return None;
        }
        if !self.wanted.contains_key(&group) {
            let request = request?;
            let first = Redirections { since: now, count: 0, last_request: None };
            let redirections = self.redirected.entry(host).or_insert(first);
            redirections.count += 1;
            let is_repeat = redirections.last_request.replace(request) == Some(request);
            if !is_repeat && (redirections.count < MAX_REDIRECTIONS) {
                return None;
            }
        }
        let wish = self.wanted.entry(group).or_insert(Wish { first_at: now, latest_at: now });
        wish.latest_at = now;
        // With no controller, the later requests need not wait.
        Some(wish.first_at + MAX_WAIT).filter(|until| now < *until)
    }

    /// The owner has run a request that no front would forward.
    pub fn handle_need(&mut self, host: ClientHost, now: MonoTime) {
        self.latest_needs.insert(host.group(), now);
        if let Some(needed_at) = self.needed_at.get_mut(&host.group()) {
            *needed_at = now;
        }
    }

    /// Whether the client's group has lately sent the owner such a request.
    pub fn has_need(&self, host: ClientHost, now: MonoTime) -> bool {
        self.latest_needs.get(&host.group()).is_some_and(|at| now - *at < NEED_MEMORY)
    }

    /// The groups that a front should ask to have named.
    pub fn poll_wanted(&mut self, now: MonoTime) -> BTreeSet<u16> {
        self.redirected.retain(|_, it| now - it.since < COUNTING_TIME);
        self.wanted.retain(|_, it| now - it.latest_at < COUNTING_TIME);
        let may_grow = self.grown_at.is_none_or(|at| now - at >= CHANGE_INTERVAL);
        self.wanted.keys().copied().filter(|_| may_grow).collect()
    }

    /// The groups that the owner should ask to have sent to fronts again.
    pub fn poll_released(&mut self, now: MonoTime) -> BTreeSet<u16> {
        if now - self.released_at < RELEASE_INTERVAL {
            return BTreeSet::new();
        }
        self.released_at = now;
        self.needed_at
            .iter()
            .filter(|(_, at)| now - **at >= NEED_MEMORY)
            .map(|(group, _)| *group)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Kestrel's busiest slot has 317 requests a second from its ordinary players. Here a tenth are transactions, of
    /// two redirections each, from 20,000 machines, and one in twenty comes from a library that follows neither.
    #[test]
    fn rare_transactions_leave_nearly_all_clients_at_the_fronts() {
        let (mut direct, mut groups, mut versions, mut most) =
            (DirectClients::default(), BTreeSet::new(), 0, 0);
        for tick in 0..6000 {
            let now = MonoTime(tick * 100_000);
            for number in 3 * tick..3 * tick + 3 {
                let host = ClientHost::at(&(cluster::stable_hash(number) % 20_000).to_string());
                direct.handle_need(host, now);
                for request in [2 * number, 2 * number + u64::from(number % 20 != 0)] {
                    direct.handle_redirection(host, Some(Fingerprint(request)), now);
                }
            }
            let before = groups.clone();
            groups = &(&groups | &direct.poll_wanted(now)) - &direct.poll_released(now);
            versions += usize::from(groups != before);
            most = most.max(groups.len());
            direct.handle_map(&groups, now);
        }
        assert!((20..80).contains(&most), "{most} of 1,024 groups were direct at once");
        assert!(versions < 2 * 600, "{versions} versions in 600 s");
    }
}

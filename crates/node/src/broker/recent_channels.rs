//! When this node has last published on which channels. It tells a subscriber's node whether the subscriber has missed
//! anything, if this node has [heard of it late](super::latecomers).
//!
//! Both sides name channels only by how they begin, so that memory and messages stay small. A shorter beginning stands
//! for more channels, and so can only close a subscriber that has missed nothing.

use std::time::Duration;

use cluster::MonoTime;
use cluster::timeouts::MAX_REPLACEMENT_TIMEOUT;
use commands::{TopicKind, TopicName};
use rustc_hash::FxHashMap;

const MAX_PREFIX_BYTES: usize = 48;
/// How many prefixes a question names, and how many a node remembers.
const MAX_ASKED_PREFIXES: usize = 8;
const MAX_KEPT_PREFIXES: usize = 512;
/// Few subscribers wait this long for an answer, so older messages are not told apart.
const MEMORY: Duration = MAX_REPLACEMENT_TIMEOUT;

/// Every channel of some topics begins with one of these.
#[derive(Clone, Default)]
pub struct ChannelPrefixes(Vec<Vec<u8>>);

impl ChannelPrefixes {
    pub fn of(topics: &[(TopicKind, TopicName)]) -> Self {
        let mut prefixes = Self::default();
        topics.iter().for_each(|(kind, name)| prefixes.add(kind.channel_prefix(name)));
        prefixes
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|prefix| self.add(prefix));
    }

    pub fn to_vec(&self) -> Vec<Vec<u8>> {
        self.0.clone()
    }

    fn add(&mut self, prefix: &[u8]) {
        let prefix = truncated(prefix, MAX_PREFIX_BYTES);
        if self.0.iter().any(|known| prefix.starts_with(known)) {
            return;
        }
        if self.0.len() < MAX_ASKED_PREFIXES {
            return self.0.push(prefix.to_vec());
        }
        let shared = |known: &[u8]| known.iter().zip(prefix).take_while(|(a, b)| a == b).count();
        let nearest = self.0.iter_mut().max_by_key(|it| shared(it)).expect("the list is full");
        nearest.truncate(shared(nearest));
    }
}

fn truncated(name: &[u8], most_bytes: usize) -> &[u8] {
    &name[..name.len().min(most_bytes)]
}

/// The latest message on the channels of one prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Latest {
    Before(MonoTime),
    /// The clock is read at the start of a turn, and the process may be paused before it reads the request.
    InTurnOf(MonoTime),
}

#[derive(Default)]
pub struct RecentChannels {
    latest: FxHashMap<Box<[u8]>, Latest>,
    /// The length to which new prefixes are cut while there are too many, and since when.
    shortened: Option<(usize, MonoTime)>,
    /// The latest message whose channel has been forgotten.
    forgotten: Option<Latest>,
}

impl RecentChannels {
    /// Call this before anybody is asked who wants the message.
    pub fn note(&mut self, channel: &[u8], now: MonoTime) {
        let prefix = truncated(channel, self.shortened.map_or(MAX_PREFIX_BYTES, |it| it.0));
        if let Some(latest) = self.latest.get_mut(prefix) {
            *latest = Latest::InTurnOf(now);
            return;
        }
        self.latest.insert(prefix.into(), Latest::InTurnOf(now));
        if self.latest.len() > MAX_KEPT_PREFIXES {
            self.shorten(now);
        }
    }

    fn shorten(&mut self, now: MonoTime) {
        while self.latest.len() > MAX_KEPT_PREFIXES / 2 {
            let longest = self.latest.keys().map(|it| it.len()).max().expect("there are many");
            for (prefix, latest) in std::mem::take(&mut self.latest) {
                let kept = self.latest.entry(truncated(&prefix, longest - 1).into());
                kept.and_modify(|it| *it = latest.max(*it)).or_insert(latest);
            }
            self.shortened = Some((longest - 1, now));
        }
    }

    pub fn tick(&mut self, now: MonoTime) {
        self.shortened.take_if(|(_, since)| now - *since >= MEMORY);
        self.latest.retain(|_, latest| match *latest {
            Latest::InTurnOf(turn) if turn < now => {
                *latest = Latest::Before(now);
                true
            }
            Latest::Before(time) if now - time >= MEMORY => {
                self.forgotten = self.forgotten.max(Some(*latest));
                false
            }
            _ => true,
        });
    }

    /// For at least how long this node has published on no channel that begins with one of `prefixes`.
    pub fn quiet_time(&self, prefixes: &[Vec<u8>], now: MonoTime) -> Duration {
        if prefixes.is_empty() {
            return Duration::ZERO;
        }
        let is_meant = |kept: &[u8]| {
            prefixes.iter().any(|asked| kept.starts_with(asked) || asked.starts_with(kept))
        };
        let meant = self.latest.iter().filter(|(kept, _)| is_meant(kept)).map(|(_, it)| *it);
        match meant.chain(self.forgotten).max() {
            None => Duration::MAX,
            Some(Latest::Before(time)) => now - time,
            Some(Latest::InTurnOf(_)) => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> MonoTime {
        MonoTime(0) + Duration::from_secs(seconds)
    }

    fn quiet_seconds(recent: &RecentChannels, pattern: &str, now: MonoTime) -> u64 {
        let prefixes = ChannelPrefixes::of(&[(TopicKind::Pattern, pattern.as_bytes().into())]);
        recent.quiet_time(&prefixes.to_vec(), now).as_secs()
    }

    #[test]
    fn no_message_is_overlooked_and_a_crowd_of_channels_hides_no_unlike_pattern() {
        let mut recent = RecentChannels::default();
        recent.note(b"news:sport", at(0));
        assert_eq!(quiet_seconds(&recent, "news:*", at(1)), 0, "its turn may have lasted till now");
        recent.tick(at(1));
        (0..100_000).for_each(|it| recent.note(format!("user:{it}").as_bytes(), at(2)));
        recent.tick(at(3));
        assert!(recent.latest.len() <= MAX_KEPT_PREFIXES);
        let patterns = ["news:sport", "n*", "*", "user:99999", "user:7*", "chat:*"];
        assert_eq!(patterns.map(|it| quiet_seconds(&recent, it, at(5))), [4, 4, 2, 2, 2, u64::MAX]);
        recent.tick(at(60));
        assert_eq!(quiet_seconds(&recent, "user:7*", at(60)), 57);
    }

    #[test]
    fn a_few_prefixes_cover_any_number_of_topics() {
        let names = Vec::from_iter((0..1000).map(|it| format!("{}:{it}", it % 20)));
        let topics = names.iter().map(|name| (TopicKind::Channel, name.as_bytes().into()));
        let prefixes = ChannelPrefixes::of(&Vec::from_iter(topics)).to_vec();
        assert!(prefixes.len() <= MAX_ASKED_PREFIXES);
        assert!(names.iter().all(|name| prefixes.iter().any(|it| name.as_bytes().starts_with(it))));
    }
}

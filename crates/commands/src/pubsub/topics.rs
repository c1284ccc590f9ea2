//! Who has subscribed to what. A node keeps one table of its own clients, and one of the nodes that have
//! subscribers to the channels whose home it is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use cluster::HashSlot;

use super::message::TopicKind;
use crate::glob::GlobPattern;

/// About what a topic costs beside its name, and what each of its members costs.
const TOPIC_BYTES: usize = 160;
const MEMBER_BYTES: usize = 16;
/// The most that matching one channel against all patterns may be charged. It takes under half of its charge, and
/// a node may match one message three times in a turn (journal/3302).
const MAX_MATCHING_NS: usize = 20_000_000;

/// The name of a channel, or a pattern.
pub type TopicName = Arc<[u8]>;

struct Topic<Member> {
    /// In order, and never empty.
    members: Vec<Member>,
    home_slot: Option<HashSlot>,
}

/// Why a topic is among those of a message.
#[derive(Clone, Copy)]
pub enum TopicMatch<'t> {
    /// It is the message's channel.
    Channel,
    /// It is this pattern, which matches the channel.
    Pattern(&'t TopicName),
    /// It is a pattern that may match, but matching has taken too long.
    Undecided,
}

/// The members of each topic. These are trees, since a hash table would pause to rehash.
pub struct TopicTable<Member> {
    /// Indexed by [`TopicKind`].
    topics: [BTreeMap<TopicName, Topic<Member>>; 3],
    /// The patterns, by the length of the text before their first wildcard, and then by that text's hash. So a
    /// message is matched only against the patterns that begin as its channel does.
    patterns: BTreeMap<usize, BTreeSet<(u64, TopicName)>>,
    /// The least name, at which a search of `patterns` begins.
    empty_name: TopicName,
    held_bytes: usize,
}

impl<Member> Default for TopicTable<Member> {
    fn default() -> Self {
        Self {
            topics: Default::default(),
            patterns: BTreeMap::new(),
            empty_name: TopicName::default(),
            held_bytes: 0,
        }
    }
}

impl<Member: Copy + Ord> TopicTable<Member> {
    /// About the memory that the table takes.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// How many topics of a kind have members.
    pub fn count(&self, kind: TopicKind) -> usize {
        self.topics[kind as usize].len()
    }

    /// The members of one topic, in order.
    pub fn members(&self, kind: TopicKind, name: &[u8]) -> &[Member] {
        self.topics[kind as usize].get(name).map_or(&[], |topic| &topic.members)
    }

    /// The topics of a kind whose names begin with `prefix`, each with its [home](TopicKind::home_slot).
    pub fn names<'t>(
        &'t self,
        kind: TopicKind,
        prefix: &'t [u8],
    ) -> impl Iterator<Item = (&'t TopicName, Option<HashSlot>)> {
        let from = (Bound::Included(prefix), Bound::Unbounded);
        let later = self.topics[kind as usize].range::<[u8], _>(from);
        later.take_while(move |(name, _)| name.starts_with(prefix)).map(|it| (it.0, it.1.home_slot))
    }

    /// Adds a member, unless the topic has it. Returns whether the topic is new.
    pub fn insert(&mut self, kind: TopicKind, name: &TopicName, member: Member) -> bool {
        let topic = self.topics[kind as usize].entry(name.clone()).or_insert_with(|| Topic {
            members: Vec::with_capacity(1),
            home_slot: kind.home_slot(name),
        });
        let is_new = topic.members.is_empty();
        if let Err(index) = topic.members.binary_search(&member) {
            topic.members.insert(index, member);
            self.held_bytes += MEMBER_BYTES;
        }
        if is_new {
            self.held_bytes += bytes_of(kind, name);
        }
        if is_new && kind == TopicKind::Pattern {
            let prefix = GlobPattern::literal_prefix(name);
            let of_length = self.patterns.entry(prefix.len()).or_default();
            of_length.insert((hash_of(prefix), name.clone()));
        }
        is_new
    }

    /// Removes a member, if the topic has it. Returns whether that was the topic's last.
    pub fn remove(&mut self, kind: TopicKind, name: &[u8], member: Member) -> bool {
        let topics = &mut self.topics[kind as usize];
        let Some(topic) = topics.get_mut(name) else { return false };
        let Ok(index) = topic.members.binary_search(&member) else { return false };
        topic.members.remove(index);
        self.held_bytes -= MEMBER_BYTES;
        if !topic.members.is_empty() {
            return false;
        }
        let (name, _) = topics.remove_entry(name).expect("it has just been found");
        self.forget_topic(kind, name);
        true
    }

    /// Removes each member of each topic that `keeps` rejects. It is shown the topic's name and home.
    pub fn retain(&mut self, mut keeps: impl FnMut(&[u8], Option<HashSlot>, Member) -> bool) {
        for kind in TopicKind::ALL {
            let mut removed_members = 0;
            let emptied = self.topics[kind as usize].extract_if(.., |name, topic| {
                let before = topic.members.len();
                topic.members.retain(|&member| keeps(name, topic.home_slot, member));
                removed_members += before - topic.members.len();
                topic.members.is_empty()
            });
            for name in Vec::from_iter(emptied.map(|(name, _)| name)) {
                self.forget_topic(kind, name);
            }
            self.held_bytes -= removed_members * MEMBER_BYTES;
        }
    }

    /// Shows `visit` the members of each topic that a message on this channel belongs to. Returns about how
    /// long the patterns can have taken.
    pub fn match_channel<'t>(
        &'t self,
        kind: TopicKind,
        channel: &[u8],
        mut visit: impl FnMut(TopicMatch<'t>, &'t [Member]),
    ) -> usize {
        if let members @ [_, ..] = self.members(kind, channel) {
            visit(TopicMatch::Channel, members);
        }
        if kind != TopicKind::Channel {
            return 0;
        }
        let mut work_ns = 0;
        for (&length, by_prefix) in self.patterns.range(..=channel.len()) {
            let (prefix, hash) = (&channel[..length], hash_of(&channel[..length]));
            let alike =
                by_prefix.range((hash, self.empty_name.clone())..).take_while(|it| it.0 == hash);
            for (_, name) in alike.filter(|(_, name)| name.starts_with(prefix)) {
                let rest = GlobPattern::new(&name[length..]).unwrap_or(GlobPattern::ALL);
                let verdict = rest.matches_within(&channel[length..], |attempt_ns| {
                    work_ns += attempt_ns;
                    if work_ns > MAX_MATCHING_NS { Err(()) } else { Ok(()) }
                });
                let reason = match verdict {
                    Ok(false) => continue,
                    Ok(true) => TopicMatch::Pattern(name),
                    Err(()) => TopicMatch::Undecided,
                };
                visit(reason, self.members(TopicKind::Pattern, name));
            }
        }
        work_ns
    }

    /// Does the rest of removing a topic that has left its tree.
    fn forget_topic(&mut self, kind: TopicKind, name: TopicName) {
        self.held_bytes -= bytes_of(kind, &name);
        if kind != TopicKind::Pattern {
            return;
        }
        let prefix = GlobPattern::literal_prefix(&name);
        let (length, hash) = (prefix.len(), hash_of(prefix));
        let of_length = self.patterns.get_mut(&length).expect("each pattern is indexed");
        assert!(of_length.remove(&(hash, name)), "each pattern is indexed");
        if of_length.is_empty() {
            self.patterns.remove(&length);
        }
    }
}

/// Thousands of patterns may begin alike, and their hashes are far quicker to compare than their texts.
fn hash_of(prefix: &[u8]) -> u64 {
    client_guard::Fingerprint::of([prefix]).0
}

/// A pattern counts for more, since it is in the index too, and any message may have to be matched against it.
fn bytes_of(kind: TopicKind, name: &[u8]) -> usize {
    (TOPIC_BYTES + name.len()) * if kind == TopicKind::Pattern { 3 } else { 1 }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_index_finds_the_patterns_that_match_and_leaves_nothing_behind(
            patterns in prop::collection::btree_set("[ab*?\\[\\]\\\\]{0,5}", 0..12),
            channel in "[ab*]{0,5}",
        ) {
            let mut table = TopicTable::default();
            for (member, pattern) in patterns.iter().enumerate() {
                table.insert(TopicKind::Pattern, &pattern.as_bytes().into(), member);
            }
            let mut found = BTreeSet::<usize>::new();
            table.match_channel(TopicKind::Channel, channel.as_bytes(), |_, it| found.extend(it));
            let matches = |pattern: &String| {
                let pattern = GlobPattern::new(pattern.as_bytes()).unwrap();
                pattern.matches_within(channel.as_bytes(), |_| Ok::<_, ()>(())).unwrap()
            };
            let expected = patterns.iter().enumerate().filter(|(_, it)| matches(it));
            prop_assert_eq!(found, expected.map(|(member, _)| member).collect());

            table.retain(|_, _, member| member % 2 == 0);
            for (member, pattern) in patterns.iter().enumerate() {
                let was_last = table.remove(TopicKind::Pattern, pattern.as_bytes(), member);
                prop_assert_eq!(was_last, member % 2 == 0);
            }
            prop_assert!(table.held_bytes() == 0 && table.patterns.is_empty());
        }
    }

    #[test]
    fn thousands_of_ordinary_patterns_are_all_decided() {
        let mut table = TopicTable::default();
        for member in 0..25_000 {
            let pattern = format!("*:guild:{member}:chat:*");
            table.insert(TopicKind::Pattern, &pattern.as_bytes().into(), member);
        }
        let (channel, mut found) =
            (b"europe-west:realm:blackrock:guild:7:chat:officers", Vec::<usize>::new());
        table.match_channel(TopicKind::Channel, channel, |_, members| found.extend(members));
        assert_eq!(found, [7]);
    }

    #[test]
    fn patterns_that_take_too_long_are_left_undecided() {
        let mut table = TopicTable::default();
        for member in 0..100 {
            let pattern = format!("*{}{member}", "a".repeat(1000));
            table.insert(TopicKind::Pattern, &pattern.as_bytes().into(), member);
        }
        let mut undecided = 0;
        table.match_channel(TopicKind::Channel, &[b'a'; 2000], |reason, _| {
            assert!(matches!(reason, TopicMatch::Undecided));
            undecided += 1;
        });
        assert!(undecided > 80);
    }
}

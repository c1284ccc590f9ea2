//! Keeps a blocked `XREAD $` at its node when its lane leaves (journal/1373).
//!
//! A library follows a redirection by sending the same words again, and `$` would then mean a later entry. So the
//! reader goes on waiting where it is, and its node *relays* the read to the lane's owner, with the ids that `$` has
//! stood for. A read may run any number of times, so it is simply asked again if no answer comes.
//!
//! A node that stops cannot keep its readers. It first sends each one's *place* to the node that it will redirect that
//! reader to, where the same client's next equal request goes on from it (journal/1642).

use std::collections::BTreeMap;
use std::time::Duration;

use cluster::{HashSlot, MonoTime};
use serde::{Deserialize, Serialize};

/// A place waits this long for its reader, which its node may hold for about a second more.
const PLACE_LIFETIME: Duration = Duration::from_secs(5);
/// Once a reader has come, its twins get this long.
const TWIN_TIME: Duration = Duration::from_millis(250);
/// The most ids that wait for their readers.
const MAX_AWAITED_IDS: usize = 1 << 15;

/// Where a reader of a stopping node is in its streams.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReaderPlace {
    /// A hash of the client's description and of its request.
    pub(crate) reader: u64,
    pub(crate) after_ids: Vec<(u64, u64)>,
    /// What is left of its timeout, if it has one.
    pub(crate) timeout_ms: Option<u64>,
}

/// The places whose readers have yet to come.
#[derive(Default)]
pub struct AwaitedReaders {
    /// Each with its expiry, by its reader and in the order of arrival.
    places: BTreeMap<(u64, u64), (ReaderPlace, MonoTime)>,
    /// Until when each reader that has come waits for its twins.
    gatherings: BTreeMap<u64, MonoTime>,
    arrivals: u64,
    id_count: usize,
}

impl AwaitedReaders {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty() && self.gatherings.is_empty()
    }

    pub fn insert(&mut self, place: ReaderPlace, now: MonoTime) {
        if self.id_count + place.after_ids.len() <= MAX_AWAITED_IDS {
            self.id_count += place.after_ids.len();
            self.arrivals += 1;
            self.places.insert((place.reader, self.arrivals), (place, now + PLACE_LIFETIME));
        }
    }

    pub fn take(&mut self, reader: u64, now: MonoTime) -> Option<ReaderPlace> {
        self.awaits_twin(reader, now);
        let place = self.remove_first(reader)?;
        self.gatherings.entry(reader).or_insert(now + TWIN_TIME);
        Some(place)
    }

    /// Whether a reader must not be answered yet. If it were, its next request would take the place of a slower reader
    /// that looks the same, and get an entry again. Places that it waits for no longer are dropped.
    pub fn awaits_twin(&mut self, reader: u64, now: MonoTime) -> bool {
        let Some(&until) = self.gatherings.get(&reader) else { return false };
        let has_twin = self.places.range((reader, 0)..=(reader, u64::MAX)).next().is_some();
        if has_twin && (now < until) {
            return true;
        }
        self.gatherings.remove(&reader);
        while self.remove_first(reader).is_some() {}
        false
    }

    fn remove_first(&mut self, reader: u64) -> Option<ReaderPlace> {
        let mut own = self.places.extract_if((reader, 0)..=(reader, u64::MAX), |_, _| true);
        let (_, (place, _)) = own.next()?;
        self.id_count -= place.after_ids.len();
        Some(place)
    }

    pub fn expire(&mut self, now: MonoTime) {
        self.gatherings.retain(|_, until| now < *until + PLACE_LIFETIME);
        self.places.retain(|_, (_, expires_at)| now < *expires_at);
        self.id_count = self.places.values().map(|(place, _)| place.after_ids.len()).sum();
    }
}

/// A request to run at the owner of a slot, for a client of this node.
pub struct RelayedRead {
    /// The client and the number to give to [`crate::CommandEngine::handle_relayed_reply`].
    pub id: (u64, u64),
    /// The slot of its streams.
    pub slot: HashSlot,
    /// Whether the client speaks RESP3.
    pub is_resp3: bool,
    /// The request, in RESP.
    pub request: Vec<u8>,
}

/// The reads that the node has yet to send.
#[derive(Default)]
pub struct RelayOutbox {
    pub reads: Vec<RelayedRead>,
    pub last_number: u64,
}

/// The state of a reader whose own node does not serve its lane.
pub struct Relay {
    /// When it last was known that the streams could be read.
    pub served_at: MonoTime,
    pub next_read_at: MonoTime,
    /// The number of the latest read, and whether the client's time was up when that was sent.
    pub number: u64,
    pub is_last: bool,
    pub reply: Option<Vec<u8>>,
}

//! Gathers: batches of snapshots whose bytes travel on bulk connections, and are added up by another thread.
//!
//! ```text
//!  heir's loop ---- request (link) ----> source's loop: names the versions, copies the pages
//!       ^  ^------- versions (link) ----'      |
//!       | sums                                 v
//!  heir's adder <--- pages (bulk) ------ source's sender
//! ```
//!
//! No other thread ever looks at a lane. A source copies its pages in the same step that names their versions,
//! so the copy is an ordinary snapshot, however late it arrives. The heir's loop decides whether the versions
//! agree. A gather is only a shortcut: a span that it does not give, for whatever reason, is asked for again on
//! the links, where nothing is lost and no write can spoil it.

mod adder;
mod source;

use probes::{RarePath, Rule, follows_rule, reach};
use serde::{Deserialize, Serialize};

pub use self::adder::{GatherPlan, GatherSums, MalformedRecord, PageAdder, RecordReader};
pub(crate) use self::source::BatchQueue;
use crate::geometry::PageSpan;
use crate::message::{BatchMessage, BatchPurpose, BatchRequest, PageVersion};
use crate::pages::PageBuf;
use crate::snapshot::CommonVersions;
use crate::{BulkPath, Epoch, HolderId, LaneIo, LaneMessage};

/// Identifies a gather among all those of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GatherId(pub u64);

/// What a gather still waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GatherStage {
    /// Some source has yet to answer. Its rate limit may put that off for any time.
    Requested,
    /// Every source has sent its pages.
    Sent,
}

/// How a lane's next background pages should come.
pub(crate) enum Route {
    /// From some of these holders, on bulk connections.
    Bulk(Vec<HolderId>),
    /// Enough bulk connections will be open in a moment, or their sources will answer again.
    Wait,
    Links,
}

impl Route {
    /// The route for a job of so many `spans`, which take `needed` of the `candidates`. One span is not worth a connection.
    pub fn choose(
        candidates: impl Iterator<Item = HolderId>,
        needed: usize,
        spans: u32,
        io: &mut dyn LaneIo,
    ) -> Self {
        let candidates = Vec::from_iter(candidates.map(|it| (it, io.is_reachable(it))));
        let is_worthwhile =
            (spans > 1) && (candidates.len() >= needed) && probes::takes_shortcuts();
        let Some(bulk) = io.bulk().filter(|_| is_worthwhile) else { return Self::Links };
        let (mut open, mut opening_count) = (Vec::new(), 0);
        for (source, is_reachable) in candidates {
            match bulk.path_from(source) {
                BulkPath::Open if is_reachable => open.push(source),
                BulkPath::Open | BulkPath::Opening => opening_count += 1,
                BulkPath::Closed => {}
            }
        }
        if open.len() >= needed {
            Self::Bulk(open)
        } else if open.len() + opening_count >= needed {
            Self::Wait
        } else {
            Self::Links
        }
    }
}

/// One lane's gathers in flight.
#[derive(Default)]
pub(crate) struct Gathers {
    open: Vec<Gather>,
    /// The cost of all that each place has been asked for.
    charges: Vec<u64>,
}

pub(crate) struct Gather {
    id: GatherId,
    pub purpose: BatchPurpose,
    /// See [`GatherPlan::ignored_lane`].
    ignored_lane: Option<u8>,
    /// The heir whose lane is decoded too.
    shared_with: Option<HolderId>,
    /// The sources whose versions have yet to come.
    awaited: Vec<HolderId>,
    spans: Vec<GatheredSpan>,
    sums: Option<GatherSums>,
}

pub(crate) struct GatheredSpan {
    pub span: PageSpan,
    /// `None` once a source has lacked the pages, or two have disagreed.
    versions: Option<CommonVersions>,
    /// A parity's copy of its own pages, unless those are zeros.
    own_pages: Option<PageBuf>,
}

/// A span of another heir's lane, with the versions that it was decoded from.
pub(crate) struct SharedSpan {
    pub pages: PageBuf,
    versions: Vec<PageVersion>,
}

impl Gathers {
    /// The `count` of the `open` holders that are to send the next batch, and how many of the `wanted` pages they all
    /// have room for. A gather waits for its slowest source, so this passes over those that are busy or answer late.
    /// A holder whose pages cost twice as much is chosen half as often, as far as the others can make up for that.
    pub fn choose_sources(
        &self,
        open: &[HolderId],
        count: usize,
        wanted: u32,
        io: &mut dyn LaneIo,
    ) -> (Vec<HolderId>, u32) {
        let room_at =
            |source, io: &mut dyn LaneIo| io.bulk().map_or(0, |it| it.room_at(source, wanted));
        let mut sources = open.to_vec();
        sources.sort_by_cached_key(|&source| {
            let charge = self.charges.get(usize::from(source.place)).unwrap_or(&0);
            let cost = cost_of(source, io);
            // To wait until a prompt source has room is better than to ask a late one.
            let lateness = if io.is_late(source) || io.is_slow_source(source) { cost } else { 0 };
            (lateness, wanted - room_at(source, io), charge + u64::from(wanted) * cost)
        });
        sources.truncate(count);
        let pages = sources.iter().map(|&source| room_at(source, io)).min().unwrap_or(0);
        (sources, pages)
    }

    /// Asks `sources` for the spans of `plan`.
    pub fn start(
        &mut self,
        sources: Vec<HolderId>,
        plan: GatherPlan,
        (epoch, purpose): (Epoch, BatchPurpose),
        io: &mut dyn LaneIo,
    ) -> GatherId {
        let (spans, pages) = (plan.spans().to_vec(), plan.pages());
        let (ignored_lane, shared_with) = (plan.ignored_lane, plan.shared_with);
        let id = io.bulk().expect("the route was a bulk one").start_gather(&sources, plan);
        let request = BatchRequest { gather: id, epoch, purpose, spans: spans.clone() };
        let request = LaneMessage::Batch(BatchMessage::Request(request));
        for &source in &sources {
            let place = usize::from(source.place);
            self.charges.resize(self.charges.len().max(place + 1), 0);
            self.charges[place] += u64::from(pages) * cost_of(source, io);
            io.send(source, &request);
        }
        let gathered = |span| GatheredSpan {
            span,
            versions: Some(CommonVersions::default()),
            own_pages: None,
        };
        let spans = spans.into_iter().map(gathered).collect();
        self.open.push(Gather {
            id,
            purpose,
            ignored_lane,
            shared_with,
            awaited: sources,
            spans,
            sums: None,
        });
        id
    }

    /// Takes a source's versions of each span. If it was the last source to answer, this returns the spans.
    pub fn handle_versions(
        &mut self,
        from: HolderId,
        id: GatherId,
        versions: Vec<Vec<PageVersion>>,
    ) -> Option<(BatchPurpose, &mut [GatheredSpan])> {
        let gather = self.open.iter_mut().find(|it| it.id == id)?;
        gather.awaited.swap_remove(gather.awaited.iter().position(|&it| it == from)?);
        let mut versions = versions.into_iter();
        for span in &mut gather.spans {
            let mut versions = versions.next().unwrap_or_default();
            let has_pages = !versions.is_empty();
            versions.retain(|version| Some(version.lane) != gather.ignored_lane);
            span.versions.take_if(|common| !(has_pages && common.add(&versions)));
        }
        gather.awaited.is_empty().then_some((gather.purpose, &mut gather.spans[..]))
    }

    /// Takes what the adder has made, or with no `sums`, gives the gather up.
    pub fn handle_sums(&mut self, id: GatherId, sums: Option<GatherSums>) {
        let Some(gather) = self.open.iter_mut().find(|it| it.id == id) else {
            return reach(RarePath::SumsOutlivedGather);
        };
        if sums.is_none() {
            reach(RarePath::GatherLost);
            gather.awaited.clear();
        }
        gather.sums = Some(sums.unwrap_or_default());
    }

    /// Removes the gather, if both its versions and its sums have come.
    pub fn take_if_finished(&mut self, id: GatherId) -> Option<Gather> {
        let is_finished = |it: &Gather| (it.id == id) && it.awaited.is_empty() && it.sums.is_some();
        self.open.iter().position(is_finished).map(|index| self.open.swap_remove(index))
    }

    pub fn stage(&self, id: GatherId) -> Option<GatherStage> {
        let gather = self.open.iter().find(|it| it.id == id)?;
        Some(if gather.awaited.is_empty() { GatherStage::Sent } else { GatherStage::Requested })
    }

    /// How many pages are being gathered for `purpose`.
    pub fn pages_for(&self, purpose: BatchPurpose) -> u32 {
        let gathers = self.open.iter().filter(|it| it.purpose == purpose);
        gathers.flat_map(|it| &it.spans).map(|it| it.span.count).sum()
    }

    /// Forgets the other gathers. The node notices that at its next tick.
    pub fn retain(&mut self, mut is_wanted: impl FnMut(GatherId, BatchPurpose) -> bool) {
        self.open.retain(|it| is_wanted(it.id, it.purpose));
    }

    pub fn size_bytes(&self) -> usize {
        let own_pages = self.open.iter().flat_map(|it| &it.spans).flat_map(|it| &it.own_pages);
        own_pages.map(PageBuf::size_bytes).sum()
    }
}

fn cost_of(source: HolderId, io: &mut dyn LaneIo) -> u64 {
    io.bulk().map_or(1, |bulk| bulk.cost_of(source).into())
}

impl GatheredSpan {
    /// Counts the holder's own pages as one more snapshot, so that the sum is what they lack. [fill-agrees]
    pub fn add_own(&mut self, versions: &[PageVersion], copy: impl FnOnce() -> Option<PageBuf>) {
        self.versions.take_if(|common| follows_rule(Rule::FillAgrees) && !common.add(versions));
        self.own_pages = self.versions.is_some().then(copy).flatten();
    }
}

impl Gather {
    /// The other heir's spans that may be used, if there are any.
    pub fn take_shared(&mut self) -> Option<(HolderId, Vec<SharedSpan>)> {
        let (heir, sums) = self.shared_with.zip(self.sums.as_mut())?;
        let usable = |(span, pages): (&GatheredSpan, Option<PageBuf>)| {
            Some(SharedSpan { pages: pages?, versions: span.versions.as_ref()?.to_vec() })
        };
        let shared =
            Vec::from_iter(self.spans.iter().zip(sums.shared.drain(..)).filter_map(usable));
        (!shared.is_empty()).then_some((heir, shared))
    }

    /// Each span, with its sum if that may be used.
    pub fn into_sums(self) -> impl Iterator<Item = (PageSpan, Option<PageBuf>)> {
        let mut sums = self.sums.unwrap_or_default().wanted.into_iter();
        self.spans.into_iter().map(move |GatheredSpan { span, versions, own_pages }| {
            let mut sum = sums.next().flatten().filter(|_| versions.is_some());
            match (&mut sum, own_pages) {
                (Some(sum), Some(own)) => sum.add_slice(1, own.slice(span)),
                (Some(_), None) => {}
                (None, _) => reach(RarePath::GatheredSpanSpoilt),
            }
            (span, sum)
        })
    }
}

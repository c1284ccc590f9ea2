//! Adds up the pages that arrive on bulk connections. This runs away from the node's thread, and knows nothing of
//! lanes, epochs or versions.
//!
//! A connection carries one *record* for each span that its source was asked for:
//!
//! ```text
//! | gather: u64 | first page: u32 | pages: u8 | place: u8 | hash of those: u32 | checksums | bytes |
//! ```
//!
//! The pages need no hash of their own, since no sum is used unless it is covered by page checksums.

use std::collections::BTreeMap;

use probes::{RarePath, Rule, follows_rule, reach};

use super::GatherId;
use crate::geometry::PageSpan;
use crate::pages::{self, CHECKSUM_BYTES, PageBuf, PageSlice};
use crate::{Geometry, HolderId};

const FIELD_BYTES: usize = 14;
const HEADER_BYTES: usize = FIELD_BYTES + 4;

/// A factor for each place of a stripe.
type Factors = [u8; code::MAX_K + code::MAX_M];

/// What to make of one gather's records.
pub struct GatherPlan {
    geometry: Geometry,
    spans: Vec<PageSpan>,
    /// A bit for the place of each source.
    sources: u32,
    wanted: Factors,
    /// A bit for each source whose pages are to be verified.
    verified_sources: u32,
    /// The data lanes that are decoded besides, and verified.
    verified_lanes: Vec<(u8, Factors)>,
    /// The heir that is to get the one such lane. Otherwise they are dropped.
    pub(super) shared_with: Option<HolderId>,
    /// A lane whose versions need not agree. An owner's deltas go ahead of its request, and it cannot write to a
    /// page that it lacks.
    pub(super) ignored_lane: Option<u8>,
}

impl GatherPlan {
    /// Decodes the data lane at `place`. Its owner verifies each page as it installs it.
    pub(crate) fn of_data(
        place: u8,
        sources: &[HolderId],
        spans: &[PageSpan],
        geometry: Geometry,
    ) -> Self {
        let wanted = code::decoding_factors(sources.len(), places_of(sources), place.into());
        Self { wanted, ignored_lane: Some(place), ..Self::empty(sources, spans, geometry) }
    }

    /// Decodes the lane of `heir` too. That needs the pages that this lane does have.
    pub(crate) fn shared_with(self, heir: HolderId, sources: &[HolderId]) -> Self {
        let factors = code::decoding_factors(sources.len(), places_of(sources), heir.place.into());
        let verified_lanes = vec![(heir.place, factors)];
        Self { verified_lanes, shared_with: Some(heir), ignored_lane: None, ..self }
    }

    /// Takes pages that `source` has decoded already.
    pub(crate) fn of_offer(source: HolderId, spans: &[PageSpan], geometry: Geometry) -> Self {
        let mut plan = Self::empty(&[source], spans, geometry);
        plan.wanted[usize::from(source.place)] = 1;
        plan
    }

    /// Makes the sum of the data lanes times `lane_factors`. A parity's page has no checksum of its own to fail, so
    /// every data page in the sum is verified, even one that has to be decoded for that. [check-sources]
    pub(crate) fn of_sum(
        lane_factors: &[u8],
        sources: &[HolderId],
        spans: &[PageSpan],
        geometry: Geometry,
    ) -> Self {
        let mut plan = Self::empty(sources, spans, geometry);
        for (lane, &factor) in lane_factors.iter().enumerate().filter(|(_, it)| **it != 0) {
            if plan.sources >> lane & 1 != 0 {
                plan.wanted[lane] ^= factor;
                plan.verified_sources |= 1 << lane;
                continue;
            }
            reach(RarePath::FilledFromParity);
            let decoding = code::decoding_factors(lane_factors.len(), places_of(sources), lane);
            code::mul_add(&mut plan.wanted, factor, &decoding);
            plan.verified_lanes.push((lane as u8, decoding));
        }
        if !follows_rule(Rule::CheckSources) {
            plan.verified_sources = 0;
            plan.verified_lanes.clear();
        }
        plan
    }

    fn empty(sources: &[HolderId], spans: &[PageSpan], geometry: Geometry) -> Self {
        Self {
            geometry,
            spans: spans.to_vec(),
            sources: places_of(sources).fold(0, |all, place| all | 1 << place),
            wanted: Factors::default(),
            verified_sources: 0,
            verified_lanes: Vec::new(),
            shared_with: None,
            ignored_lane: None,
        }
    }

    pub(crate) fn spans(&self) -> &[PageSpan] {
        &self.spans
    }

    /// How many pages each source is to send.
    pub fn pages(&self) -> u32 {
        self.spans.iter().map(|span| span.count).sum()
    }

    /// The most memory that the sums take.
    pub fn size_bytes(&self) -> usize {
        self.geometry.bytes_of(self.pages()) as usize * (1 + self.verified_lanes.len())
    }
}

fn places_of(sources: &[HolderId]) -> impl Iterator<Item = usize> + Clone {
    sources.iter().map(|source| source.place.into())
}

/// The sum of each span of a gather, unless a page in it has failed its checksum.
#[derive(Default)]
pub struct GatherSums {
    pub(super) wanted: Vec<Option<PageBuf>>,
    /// The same for another heir's lane.
    pub(super) shared: Vec<Option<PageBuf>>,
}

/// A connection has brought bytes that no holder would have sent.
#[derive(Debug)]
pub struct MalformedRecord;

/// The sums of all a node's gathers.
pub struct PageAdder {
    geometry: Geometry,
    hash_of_zeros: u64,
    open: BTreeMap<GatherId, OpenGather>,
    deliveries: Vec<(GatherId, u8)>,
    finished: Vec<(GatherId, GatherSums)>,
}

struct OpenGather {
    plan: GatherPlan,
    spans: Vec<SpanSum>,
}

struct SpanSum {
    span: PageSpan,
    /// A bit for each source whose record has yet to begin, and for each whose record has yet to end.
    unbegun: u32,
    unfinished: u32,
    /// The wanted sum, and then one for each lane that is decoded besides. They are made with the first record.
    sums: Vec<PageBuf>,
    is_damaged: bool,
}

/// How far one connection has come.
#[derive(Default)]
pub struct RecordReader {
    /// The start of a header, of a record's checksums or of a page, whose rest has yet to arrive.
    partial: Vec<u8>,
    record: Option<RecordHeader>,
    /// Whether the record's gather was open when the record began.
    is_wanted: bool,
    checksums: Vec<u8>,
    added_pages: u32,
}

#[derive(Clone, Copy)]
struct RecordHeader {
    gather: GatherId,
    place: u8,
    pages: PageSpan,
}

pub(super) fn write_record(out: &mut Vec<u8>, gather: GatherId, place: u8, pages: PageSlice<'_>) {
    let start = out.len();
    out.extend(gather.0.to_le_bytes());
    out.extend(pages.first.to_le_bytes());
    out.extend([pages.span().count as u8, place]);
    out.extend((crate::xxh3(&out[start..]) as u32).to_le_bytes());
    out.extend_from_slice(pages.checksums);
    out.extend_from_slice(pages.bytes);
}

impl RecordHeader {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (fields, hash) = bytes.split_first_chunk::<FIELD_BYTES>()?;
        let (gather, rest) = fields.split_first_chunk()?;
        let (first, &[count, place]) = rest.split_first_chunk()? else { return None };
        let pages = PageSpan { first: u32::from_le_bytes(*first), count: count.into() };
        let is_intact = hash == (crate::xxh3(fields) as u32).to_le_bytes();
        (is_intact && usize::from(place) < size_of::<Factors>()).then_some(Self {
            gather: GatherId(u64::from_le_bytes(*gather)),
            place,
            pages,
        })
    }
}

impl PageAdder {
    /// An adder with no gather.
    pub fn new(geometry: Geometry) -> Self {
        let hash_of_zeros = crate::xxh3(&vec![0; geometry.page_bytes()]);
        Self {
            geometry,
            hash_of_zeros,
            open: BTreeMap::new(),
            deliveries: Vec::new(),
            finished: Vec::new(),
        }
    }

    /// Begins a gather. This must come before its first record, since those of unknown gathers are skipped.
    pub fn start(&mut self, id: GatherId, plan: GatherPlan) {
        let sum = |&span| SpanSum {
            span,
            unbegun: plan.sources,
            unfinished: plan.sources,
            sums: Vec::new(),
            is_damaged: false,
        };
        self.open.insert(id, OpenGather { spans: plan.spans.iter().map(sum).collect(), plan });
    }

    /// Forgets a gather.
    pub fn cancel(&mut self, id: GatherId) {
        self.open.remove(&id);
    }

    /// The next source, by its place, that has sent all its records of a gather. Call this before [`Self::poll_sums`].
    pub fn poll_delivery(&mut self) -> Option<(GatherId, u8)> {
        self.deliveries.pop()
    }

    /// The next gather that has all its records.
    pub fn poll_sums(&mut self) -> Option<(GatherId, GatherSums)> {
        self.finished.pop()
    }

    /// Takes the next bytes of a connection. Only what straddles two calls is copied.
    pub fn handle_bytes(
        &mut self,
        reader: &mut RecordReader,
        mut input: &[u8],
    ) -> Result<(), MalformedRecord> {
        while !input.is_empty() {
            let unit_bytes = match reader.record {
                None => HEADER_BYTES,
                Some(it) if reader.checksums.is_empty() => it.pages.count as usize * CHECKSUM_BYTES,
                Some(_) => self.geometry.page_bytes(),
            };
            if reader.partial.is_empty() && input.len() >= unit_bytes {
                input = &input[self.take_units(reader, input)?..];
                continue;
            }
            let (head, rest) = input.split_at(input.len().min(unit_bytes - reader.partial.len()));
            reader.partial.extend_from_slice(head);
            input = rest;
            if reader.partial.len() == unit_bytes {
                let mut unit = std::mem::take(&mut reader.partial);
                self.take_units(reader, &unit)?;
                unit.clear();
                reader.partial = unit;
            }
        }
        Ok(())
    }

    /// Takes the header, the checksums or the whole pages with which `input` begins, and returns their size.
    fn take_units(
        &mut self,
        reader: &mut RecordReader,
        input: &[u8],
    ) -> Result<usize, MalformedRecord> {
        let (record, taken_bytes) = match reader.record {
            None => {
                let record = RecordHeader::decode(&input[..HEADER_BYTES]).ok_or(MalformedRecord)?;
                reader.is_wanted = self.begin_record(record)?;
                reader.record = Some(record);
                reader.checksums.clear();
                reader.added_pages = 0;
                (record, HEADER_BYTES)
            }
            Some(record) if reader.checksums.is_empty() => {
                reader.checksums.extend(&input[..record.pages.count as usize * CHECKSUM_BYTES]);
                (record, reader.checksums.len())
            }
            Some(record) => {
                let left = (record.pages.count - reader.added_pages) as usize;
                let count = left.min(input.len() >> self.geometry.page_shift);
                let checksums = &reader.checksums[reader.added_pages as usize * CHECKSUM_BYTES..];
                let pages = PageSlice {
                    first: record.pages.first.wrapping_add(reader.added_pages),
                    bytes: &input[..count << self.geometry.page_shift],
                    checksums: &checksums[..count * CHECKSUM_BYTES],
                };
                if reader.is_wanted {
                    self.add_pages(record, pages);
                }
                reader.added_pages += count as u32;
                (record, pages.bytes.len())
            }
        };
        if reader.added_pages == record.pages.count {
            reader.record = None;
            if reader.is_wanted {
                self.end_record(record);
            }
        }
        Ok(taken_bytes)
    }

    /// Returns whether the record's gather is open.
    fn begin_record(&mut self, record: RecordHeader) -> Result<bool, MalformedRecord> {
        let Some(gather) = self.open.get_mut(&record.gather) else { return Ok(false) };
        let sum_count = 1 + gather.plan.verified_lanes.len();
        let is_expected = |it: &&mut SpanSum| {
            (it.unbegun >> record.place & 1 != 0) && (record.pages.count <= it.span.count)
        };
        let sum = sum_of(&mut gather.spans, record).filter(is_expected).ok_or(MalformedRecord)?;
        sum.unbegun &= !(1 << record.place);
        sum.sums.resize_with(sum_count, || PageBuf::zeros(self.geometry, sum.span));
        Ok(true)
    }

    fn add_pages(&mut self, record: RecordHeader, pages: PageSlice<'_>) {
        let Some(OpenGather { plan, spans }) = self.open.get_mut(&record.gather) else { return };
        let sum = sum_of(spans, record).expect("the record has begun");
        if plan.verified_sources >> record.place & 1 != 0 {
            sum.is_damaged |= !is_valid(record.place, pages, &self.geometry, self.hash_of_zeros);
        }
        let factors = [&plan.wanted].into_iter().chain(plan.verified_lanes.iter().map(|it| &it.1));
        for (sum, factors) in sum.sums.iter_mut().zip(factors) {
            sum.add_slice(factors[usize::from(record.place)], pages);
        }
    }

    fn end_record(&mut self, record: RecordHeader) {
        let Some(OpenGather { plan, spans }) = self.open.get_mut(&record.gather) else { return };
        if spans.iter().filter(|it| it.unfinished >> record.place & 1 != 0).count() == 1 {
            self.deliveries.push((record.gather, record.place));
        }
        let sum = sum_of(spans, record).expect("the record has begun");
        sum.unfinished &= !(1 << record.place);
        if sum.unfinished != 0 {
            return;
        }
        for (lane, &(place, _)) in sum.sums[1..].iter().zip(&plan.verified_lanes) {
            let pages = lane.slice(sum.span);
            sum.is_damaged |= !is_valid(place, pages, &self.geometry, self.hash_of_zeros);
        }
        sum.sums.truncate(if sum.is_damaged {
            0
        } else {
            1 + usize::from(plan.shared_with.is_some())
        });
        if spans.iter().all(|it| it.unfinished == 0) {
            let sums = spans.drain(..).map(|it| it.sums.into_iter());
            let (wanted, shared) = sums.map(|mut it| (it.next(), it.next())).unzip();
            self.finished.push((record.gather, GatherSums { wanted, shared }));
            self.open.remove(&record.gather);
        }
    }
}

fn sum_of(spans: &mut [SpanSum], record: RecordHeader) -> Option<&mut SpanSum> {
    spans.iter_mut().find(|it| it.span.first == record.pages.first)
}

/// Whether some pages of the data lane at `place` all match their checksums.
fn is_valid(place: u8, slice: PageSlice<'_>, geometry: &Geometry, hash_of_zeros: u64) -> bool {
    let mut pages = slice.span().pages().map(|page| slice.page(page, geometry));
    pages.all(|it| it.checksums == pages::checksum(place, it.first, it.bytes, hash_of_zeros))
}

//! The holder of a parity lane, or of the copy of a data lane that is being moved.
//!
//! The two differ only in their factors: a copy takes one data lane once, and no other.

mod scratch;
mod scrub;

use std::collections::VecDeque;

use probes::{Rare, Rule, keeps, reach};

use self::scratch::{Purpose, Scratch};
use self::scrub::Scrub;
use crate::delta::{self, Extent, Tail};
use crate::message::{Down, Up};
use crate::pages::Pages;
use crate::{Geometry, Message, Port, Position, Remains, Roster, Seat, Supplies};

/// A weighted sum of data lanes, kept up by their deltas.
pub struct Parity {
    roster: Roster,
    pages: Pages,
    /// One for each data lane, by place.
    streams: Vec<Stream>,
    scratches: Vec<Scratch>,
    /// The scratches of background decodes that every lane has answered. Their residuals wait for
    /// bandwidth. A decode is cheap for lanes that are short or empty, so nothing else limits them.
    unsent_residuals: VecDeque<Scratch>,
    scratches_made: u64,
    scrub: Scrub,
}

/// What is known of one data lane.
#[derive(Default)]
struct Stream {
    lane: usize,
    factor: u8,
    /// The latest owner to be heard from. All earlier ones are refused.
    owner: Option<Seat>,
    tail: Tail,
    /// The deltas above this have yet to be added to the pages. They wait for the next flush, so
    /// that the cache misses of all that came together overlap.
    added: Position,
    length: u32,
    claimed_bytes: u32,
    /// Whether all of the lane is in the sum.
    folded: bool,
    owes_held: bool,
}

impl Stream {
    /// Adds a change of this lane to the sum, and to the scratches that follow this lane.
    fn add(&self, extent: Extent<'_>, pages: &mut Pages, scratches: &mut [Scratch]) {
        pages.add(self.factor, extent);
        scratches.iter_mut().for_each(|scratch| scratch.follow(self.lane, self.factor, extent));
    }

    fn add_above(&self, position: Position, pages: &mut Pages, scratches: &mut [Scratch]) {
        let extents = self.tail.above(position).flat_map(delta::extents);
        extents.for_each(|extent| self.add(extent, pages, scratches));
    }
}

impl Parity {
    /// A lane of zeros. It is `whole` only if the data lanes start out empty with it.
    pub fn new(geometry: Geometry, place: u8, whole: bool, roster: Roster) -> Self {
        let stream = |lane| {
            let factor = match usize::from(place).checked_sub(roster.k()) {
                Some(row) => code::coefficient(row, lane),
                None => u8::from(lane == usize::from(place)),
            };
            Stream { lane, factor, folded: whole || factor == 0, ..Stream::default() }
        };
        Self {
            streams: (0..roster.k()).map(stream).collect(),
            roster,
            pages: Pages::new(geometry),
            scratches: Vec::new(),
            unsent_residuals: VecDeque::new(),
            scratches_made: 0,
            scrub: Scrub::default(),
        }
    }

    /// The stripe has a new roster. Those who wanted residuals will ask again.
    pub fn handle_roster(&mut self, roster: Roster) {
        self.roster = roster;
        self.scratches.clear();
        self.unsent_residuals.clear();
    }

    /// Takes the next message of an owner's stream.
    pub fn handle_message(&mut self, from: Seat, message: Message<'_>, port: &mut dyn Port) {
        let Message::Down(message) = message else { return };
        if !self.heeds(from) {
            return reach(Rare::FormerOwnerRefused);
        }
        if !matches!(message, Down::Delta { .. }) {
            self.catch_up();
        }
        let lane = usize::from(from.place);
        let stream = &mut self.streams[lane];
        let mut reply = |message| port.send(from, &Message::Up(message));
        match message {
            Down::Delta { position, stable, length, extents } => {
                assert_eq!(position.0, stream.tail.position().0 + 1, "a stream has no gaps");
                let Supplies { prefetches, spares } = port.supplies();
                delta::extents(extents).for_each(|extent| self.pages.foresee(extent, prefetches));
                stream.tail.settle(stable.min(stream.added), spares);
                stream.tail.push(extents, stream.length, spares);
                (stream.length, stream.owes_held) = (length, true);
            }
            Down::Mark { stable } => stream.tail.settle(stable, &mut port.supplies().spares),
            Down::Fence { epoch } => reply(Up::Fenced { epoch, position: stream.tail.position() }),
            Down::Cut { epoch, cut } => {
                self.cut(lane, cut);
                reply(Up::CutDone { epoch, length: self.streams[lane].length });
            }
            Down::Join { position, length } => {
                (stream.tail, stream.added) = (Tail::starting_at(position), position);
                (stream.length, stream.owes_held) = (length, true);
            }
            Down::Fold(image) => {
                self.pages.cover(stream.length);
                self.pages.populate(image.span());
                let extents = image.extents(self.pages.geometry());
                extents
                    .into_iter()
                    .for_each(|it| stream.add(it, &mut self.pages, &mut self.scratches));
            }
            Down::Folded => stream.folded = true,
            Down::Decode { request, epoch, span, need } if epoch == self.roster.epoch => {
                self.start_scratch(span, Purpose::Decode { owner: from, request, need }, port);
            }
            Down::Answer { scratch, absent, image } => {
                self.handle_answer(lane, scratch, absent, image, port);
            }
            Down::Claim { bytes } => self.handle_claim(from, bytes, port),
            Down::Decode { .. } | Down::Handover => {}
        }
    }

    /// Acknowledges all that has come since the last call, with one message for each owner.
    pub fn flush(&mut self, port: &mut dyn Port) {
        self.catch_up();
        if self.is_whole() {
            self.pages.shed(self.length());
        }
        for stream in &mut self.streams {
            if let (true, Some(owner)) = (std::mem::take(&mut stream.owes_held), stream.owner) {
                port.send(owner, &Message::Up(Up::Held { position: stream.tail.position() }));
            }
        }
    }

    /// Gives memory back. Call it now and then.
    pub fn tick(&mut self) {
        self.catch_up();
        // Beyond the longest data lane the sum is zero, and an undo would simply grow it again.
        // Until it is whole, though, a lane's folds may have come ahead of its length.
        if self.is_whole() {
            self.pages.fit(self.length());
            self.pages.consolidate();
        }
        self.streams.iter_mut().for_each(|stream| stream.tail.tidy());
        self.scrub.wake();
    }

    /// Ends its life.
    pub fn discard(self, remains: &mut Remains) {
        remains.add(self.pages);
    }

    /// Whether every data lane is folded in.
    pub fn is_whole(&self) -> bool {
        self.streams.iter().all(|stream| stream.folded)
    }

    /// Whether it is whole, with nothing that a cut could undo.
    pub fn is_at_rest(&self) -> bool {
        self.is_whole() && self.streams.iter().all(|s| s.tail.position() == s.tail.stable())
    }

    /// The length of the longest data lane.
    pub fn length(&self) -> u32 {
        self.streams.iter().map(|stream| stream.length).max().unwrap_or(0)
    }

    /// Its bytes. All beyond them are zero.
    pub fn bytes(&self) -> &[u8] {
        self.pages.bytes()
    }

    /// The memory that its pages take.
    pub fn page_bytes(&self) -> u64 {
        self.pages.size_bytes()
    }

    /// The memory that its tails and scratches take.
    pub fn buffer_bytes(&self) -> usize {
        let tails = self.streams.iter().map(|stream| stream.tail.size_bytes());
        let scratches = self.scratches.iter().chain(&self.unsent_residuals);
        tails.chain(scratches.map(Scratch::size_bytes)).sum()
    }

    /// The length that it has promised room for.
    pub fn reserved_bytes(&self) -> u32 {
        self.streams.iter().map(|stream| stream.claimed_bytes).fold(self.length(), u32::max)
    }

    /// Flips one bit, as failing memory would, if there is one.
    pub fn flip_bit(&mut self, bit: u64) -> bool {
        self.pages.flip_bit(self.length(), bit).is_some()
    }

    /// The position of one data lane here.
    pub(crate) fn position(&self, lane: usize) -> Position {
        self.streams[lane].tail.position()
    }

    /// Ends the life of a copy: gives up its pages, and the length of its lane.
    pub(crate) fn bequeath(&mut self, lane: usize, cut: Position) -> (Pages, u32) {
        self.cut(lane, cut);
        let none = Pages::new(*self.pages.geometry());
        (std::mem::replace(&mut self.pages, none), self.streams[lane].length)
    }

    /// Whether `owner` is its lane's latest. Hearing from one fences all before it. [fence]
    fn heeds(&mut self, owner: Seat) -> bool {
        let Some(stream) = self.streams.get_mut(usize::from(owner.place)) else { return false };
        if stream.owner.is_some_and(|latest| latest.incarnation > owner.incarnation) {
            return !keeps(Rule::Fence);
        }
        if stream.owner.replace(owner) != Some(owner) {
            stream.owes_held = false;
        }
        true
    }

    /// Adds the deltas that have been waiting. All that looks at the pages must do this first.
    fn catch_up(&mut self) {
        for stream in self.streams.iter_mut().filter(|it| it.added != it.tail.position()) {
            let added = std::mem::replace(&mut stream.added, stream.tail.position());
            stream.add_above(added, &mut self.pages, &mut self.scratches);
        }
    }

    /// Undoes what a former owner sent but never saved. [cut]
    fn cut(&mut self, lane: usize, cut: Position) {
        self.catch_up();
        let stream = &mut self.streams[lane];
        assert!(stream.tail.stable() <= cut, "a cut never drops a saved write");
        assert!(cut <= stream.tail.position(), "a cut is the lowest position");

        let Some(length) = stream.tail.length_at(cut) else { return };
        reach(Rare::CutUndidDeltas);
        stream.length = length;
        if keeps(Rule::Cut) {
            stream.add_above(cut, &mut self.pages, &mut self.scratches);
        }
        stream.tail.truncate(cut);
        stream.added = cut;
    }

    /// Only the longest claim costs memory.
    fn handle_claim(&mut self, owner: Seat, bytes: u32, port: &mut dyn Port) {
        let bytes = port.reserve(bytes.min(self.reserved_bytes()), bytes);
        self.streams[usize::from(owner.place)].claimed_bytes = bytes;
        port.send(owner, &Message::Up(Up::Granted { bytes }));
    }
}

//! One stripe in memory, with links that a test can stall and deliver by hand.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stripewell_stripe::{
    CopyProgress, DeferredFree, DeltaBuffers, DormantLane, EmptyLane, Epoch, Geometry, HolderEntry,
    HolderId, Incarnation, LaneIo, LaneMessage, Owner, Parity, Position, RepairScope,
    SharedBuffers, StripeConfig, TxnError, VerifyPages,
};

pub const K: u8 = 3;
pub const P: u8 = K;
pub const Q: u8 = K + 1;
/// Every data lane's length, which covers several spans.
pub const LENGTH: u32 = 1000;
const GEOMETRY: Geometry = Geometry::MINIATURE;
/// Enough rounds for any repair. A background request for pages is answered one round after it is
/// sent.
const ROUNDS: usize = 40;

type TestLinks = BTreeMap<(u64, u64), VecDeque<Vec<u8>>>;

/// Each holder has a node of its own, numbered in order of creation.
pub struct TestStripe {
    config: StripeConfig,
    holders: Vec<HolderId>,
    owners: BTreeMap<u64, Owner>,
    parities: BTreeMap<u64, Parity>,
    links: TestLinks,
    stalled: BTreeSet<(u64, u64)>,
}

struct TestLaneIo<'a> {
    from: u64,
    links: &'a mut TestLinks,
    buffers: SharedBuffers,
}

impl LaneIo for TestLaneIo<'_> {
    fn send(&mut self, to: HolderId, message: &LaneMessage<'_>) {
        let bytes = postcard::to_stdvec(message).unwrap();
        self.links.entry((self.from, to.node)).or_default().push_back(bytes);
    }

    fn has_bandwidth(&self, _: HolderId) -> bool {
        true
    }

    fn send_bulk(&mut self, to: HolderId, message: &LaneMessage<'_>) {
        self.send(to, message);
    }

    fn is_reachable(&self, _: HolderId) -> bool {
        true
    }

    fn shared_buffers(&mut self) -> &mut SharedBuffers {
        &mut self.buffers
    }

    fn reserve(&mut self, _: u32, wanted: u32) -> u32 {
        wanted
    }
}

impl TestStripe {
    /// A 3+2 stripe whose data lane `i` is full of the byte `i + 1`.
    pub fn new() -> Self {
        let holder =
            |place: u8| HolderId { node: place.into(), place, incarnation: Incarnation(0) };
        let member = |place| HolderEntry { id: holder(place), whole: true };
        let (owners, parities) = ((0..K).map(member).collect(), [P, Q].map(member).to_vec());
        let config = StripeConfig {
            epoch: Epoch(0),
            width: Q + 1,
            owners,
            parities,
            incoming: None,
            incoming_has_pages: false,
        };
        let mut links = TestLinks::new();
        let owner = |place: u8| {
            let io = &mut TestLaneIo {
                from: place.into(),
                links: &mut links,
                buffers: SharedBuffers::default(),
            };
            (place.into(), Owner::empty(EmptyLane::private(GEOMETRY), place, config.clone(), io))
        };
        let parity = |place: u8| {
            (place.into(), Parity::new(EmptyLane::private(GEOMETRY), place, true, config.clone()))
        };
        let mut stripe = Self {
            holders: (0..=Q).map(holder).collect(),
            owners: (0..K).map(owner).collect(),
            parities: [P, Q].map(parity).into(),
            config,
            links,
            stalled: BTreeSet::new(),
        };
        for place in 0..K {
            let fill = [place + 1; LENGTH as usize];
            assert_eq!(stripe.write(place.into(), 0, &fill), Err(TxnError::Pending), "no room yet");
            stripe.deliver();
            stripe.write(place.into(), 0, &fill).unwrap();
        }
        stripe.repair();
        stripe
    }

    /// The node that holds a place now.
    pub fn at(&self, place: u8) -> u64 {
        let mut members = self.config.owners.iter().chain(&self.config.parities);
        members.find(|member| member.id.place == place).unwrap().id.node
    }

    pub fn owner(&mut self, node: u64) -> &mut Owner {
        self.owners.get_mut(&node).unwrap()
    }

    pub fn parity(&mut self, node: u64) -> &mut Parity {
        self.parities.get_mut(&node).unwrap()
    }

    pub fn write(&mut self, node: u64, offset: u32, bytes: &[u8]) -> Result<Position, TxnError> {
        let (mut buffers, io) = (
            DeltaBuffers::default(),
            &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            },
        );
        let owner = self.owners.get_mut(&node).unwrap();
        let mut transaction = owner.begin(VerifyPages::OnWrite, &mut buffers, io);
        transaction.resize(LENGTH.max(offset + bytes.len() as u32))?;
        transaction.write(offset, bytes)?;
        Ok(transaction.commit())
    }

    pub fn empty(&mut self, node: u64) {
        let (mut buffers, io) = (
            DeltaBuffers::default(),
            &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            },
        );
        let mut transaction =
            self.owners.get_mut(&node).unwrap().begin(VerifyPages::Always, &mut buffers, io);
        transaction.resize(0).unwrap();
        transaction.commit();
    }

    /// Reads a byte as it was at the stable mark.
    pub fn look_back(&mut self, node: u64, offset: u32) -> u8 {
        let (mut buffers, io) = (
            DeltaBuffers::default(),
            &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            },
        );
        let mut transaction =
            self.owners.get_mut(&node).unwrap().begin(VerifyPages::Always, &mut buffers, io);
        transaction.look_back();
        transaction.read(offset, 1).unwrap()[0]
    }

    pub fn try_read(&mut self, node: u64, offset: u32) -> Result<u8, TxnError> {
        let (mut buffers, io) = (
            DeltaBuffers::default(),
            &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            },
        );
        let transaction =
            self.owners.get_mut(&node).unwrap().begin(VerifyPages::Always, &mut buffers, io);
        transaction.read(offset, 1).map(|bytes| bytes[0])
    }

    /// Reads a byte from the current owner of `place`, decoding its page if necessary.
    pub fn read(&mut self, place: u8, offset: u32) -> u8 {
        let node = self.at(place);
        let _ = self.try_read(node, offset);
        self.deliver();
        self.try_read(node, offset).unwrap()
    }

    pub fn copy_saved_pages(&mut self, node: u64, first: u32, out: &mut Vec<u8>) -> CopyProgress {
        let buffers = SharedBuffers::default();
        let io = &mut TestLaneIo { from: node, links: &mut self.links, buffers };
        self.owners.get_mut(&node).unwrap().copy_saved_pages(first, out, io)
    }

    pub fn retract(&mut self, node: u64) -> bool {
        self.owners.get_mut(&node).unwrap().retract(&mut TestLaneIo {
            from: node,
            links: &mut self.links,
            buffers: SharedBuffers::default(),
        })
    }

    /// Ticks an owner and has it start one more background decode. Returns whether it did.
    pub fn start_rebuild(&mut self, node: u64, scope: RepairScope) -> bool {
        let io = &mut TestLaneIo {
            from: node,
            links: &mut self.links,
            buffers: SharedBuffers::default(),
        };
        let owner = self.owners.get_mut(&node).unwrap();
        owner.tick(io);
        owner.start_rebuild_decodes(scope, 1, io) == 1
    }

    /// Delivers only the messages that are in flight now, and none that they cause.
    pub fn deliver_one_hop(&mut self) {
        let in_flight = self.links.iter().filter(|(link, _)| !self.stalled.contains(link));
        let links = in_flight.flat_map(|(&link, queue)| vec![link; queue.len()]);
        Vec::from_iter(links).into_iter().for_each(|link| self.deliver_next(link));
    }

    /// How many messages are in flight on a link.
    pub fn in_flight(&self, from: u64, to: u64) -> usize {
        self.links.get(&(from, to)).map_or(0, VecDeque::len)
    }

    pub fn stall(&mut self, from: u64, to: u64) {
        self.stalled.insert((from, to));
    }

    pub fn heal(&mut self) {
        self.stalled.clear();
    }

    /// Gives places to new holders, and lets the takeovers run. The former holders are not told,
    /// and keep running.
    pub fn replace(&mut self, places: &[u8]) {
        self.config.epoch.0 += 1;
        for &place in places {
            let (node, incarnation) = (self.holders.len() as u64, Incarnation(self.config.epoch.0));
            let id = HolderId { node, place, incarnation };
            self.holders.push(id);
            *self.member(place) = HolderEntry { id, whole: false };
        }
        self.announce();
    }

    /// Brings a replaced holder back with its pages, as the incoming copy of its place.
    pub fn bring_back(&mut self, node: u64) {
        let lane = self.take_dormant(node);
        let holder = self.reincarnate(node);
        (self.config.incoming, self.config.incoming_has_pages) = (Some(holder), true);
        let io = &mut TestLaneIo {
            from: node,
            links: &mut self.links,
            buffers: SharedBuffers::default(),
        };
        self.parities.insert(node, Parity::resume(lane, self.config.clone(), io));
        self.announce();
    }

    /// Completes a move: the incoming copy becomes the holder of its place.
    pub fn switch(&mut self) {
        let id = self.config.incoming.take().unwrap();
        assert!(self.parity(id.node).is_whole());
        self.config.epoch.0 += 1;
        *self.member(id.place) = HolderEntry { id, whole: true };
        if id.place < K {
            let copy = self.parities.remove(&id.node).unwrap();
            let mut owner = Owner::inherit(id.place, self.config.clone(), copy);
            owner.stop_waiting(&mut TestLaneIo {
                from: id.node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            });
            self.owners.insert(id.node, owner);
        }
        self.announce();
    }

    /// Drops every message in flight, and reopens each lane on its own pages.
    pub fn restart_all(&mut self) {
        self.links.clear();
        self.heal();
        let nodes: Vec<u64> = (0..=Q).map(|place| self.at(place)).collect();
        for (place, &node) in (0..K).zip(&nodes) {
            self.member(place).id = self.reincarnate(node);
        }
        for (place, node) in (0..).zip(nodes) {
            let (lane, config) = (self.take_dormant(node), self.config.clone());
            let io = &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            };
            if place < K {
                self.owners.insert(node, Owner::reopen(lane, place, config, io));
            } else {
                self.parities.insert(node, Parity::reopen(lane, config));
            }
        }
        self.deliver();
    }

    pub fn replay(&mut self, node: u64) {
        let io = &mut TestLaneIo {
            from: node,
            links: &mut self.links,
            buffers: SharedBuffers::default(),
        };
        self.owners.get_mut(&node).unwrap().replay(io);
        self.deliver();
    }

    pub fn drop_replay_log(&mut self, node: u64) {
        let io = &mut TestLaneIo {
            from: node,
            links: &mut self.links,
            buffers: SharedBuffers::default(),
        };
        self.owners.get_mut(&node).unwrap().drop_replay_log(io);
        self.deliver();
    }

    fn member(&mut self, place: u8) -> &mut HolderEntry {
        let mut members = self.config.owners.iter_mut().chain(&mut self.config.parities);
        members.find(|member| member.id.place == place).unwrap()
    }

    /// Starts an epoch, in which a node has a new incarnation of its place.
    fn reincarnate(&mut self, node: u64) -> HolderId {
        self.config.epoch.0 += 1;
        self.holders[node as usize].incarnation = Incarnation(self.config.epoch.0);
        self.holders[node as usize]
    }

    /// Stops a holder, and drops the messages in flight for its old incarnation.
    fn take_dormant(&mut self, node: u64) -> DormantLane {
        self.links.retain(|&(from, to), _| from != node && (to != node || self.stalled.is_empty()));
        let deferred_free = &mut DeferredFree::default();
        let owner = self.owners.remove(&node).and_then(|it| it.into_dormant(deferred_free));
        owner.or_else(|| self.parities.remove(&node)?.into_dormant(deferred_free)).unwrap()
    }

    /// Gives the configuration to every holder in it, and starts the new ones.
    fn announce(&mut self) {
        let members = self.config.owners.iter().chain(&self.config.parities);
        for HolderId { node, place, .. } in members.map(|member| member.id) {
            let (config, io) = (
                self.config.clone(),
                &mut TestLaneIo {
                    from: node,
                    links: &mut self.links,
                    buffers: SharedBuffers::default(),
                },
            );
            match (self.owners.get_mut(&node), self.parities.get_mut(&node)) {
                (Some(owner), _) => owner.handle_config(config, io),
                (_, Some(parity)) => parity.handle_config(config),
                _ if place < K => {
                    _ = self.owners.insert(
                        node,
                        Owner::take_over(EmptyLane::private(GEOMETRY), place, config, io),
                    )
                }
                _ => {
                    _ = self.parities.insert(
                        node,
                        Parity::new(EmptyLane::private(GEOMETRY), place, false, config),
                    )
                }
            }
        }
        self.deliver();
    }

    /// Lets one message through a stalled link to a parity, which then ticks.
    pub fn trickle(&mut self, from: u64, to: u64) -> bool {
        let Some(bytes) = self.links.entry((from, to)).or_default().pop_front() else {
            return false;
        };
        let (parity, io) = (
            self.parities.get_mut(&to).unwrap(),
            &mut TestLaneIo { from: to, links: &mut self.links, buffers: SharedBuffers::default() },
        );
        parity.handle_message(
            self.holders[from as usize],
            postcard::from_bytes(&bytes).unwrap(),
            io,
        );
        while parity.flush(io).is_pending() {}
        parity.tick(io);
        true
    }

    /// Delivers a parity its next message, and returns the size of its pages after each flush.
    pub fn trickle_in_steps(&mut self, from: u64, to: u64) -> Vec<u64> {
        let bytes = self.links.entry((from, to)).or_default().pop_front().unwrap();
        let (parity, io) = (
            self.parities.get_mut(&to).unwrap(),
            &mut TestLaneIo { from: to, links: &mut self.links, buffers: SharedBuffers::default() },
        );
        let message = postcard::from_bytes(&bytes).unwrap();
        parity.handle_message(self.holders[from as usize], message, io);
        let mut sizes = vec![parity.page_bytes()];
        loop {
            let is_done = parity.flush(io).is_ready();
            parity.tick(io);
            sizes.push(parity.page_bytes());
            if is_done {
                return sizes;
            }
        }
    }

    /// Delivers messages until only those on stalled links are left.
    pub fn deliver(&mut self) {
        let flows = |link: &(u64, u64), stalled: &BTreeSet<_>| !stalled.contains(link);
        while let Some((&link, _)) =
            self.links.iter().find(|(link, queue)| !queue.is_empty() && flows(link, &self.stalled))
        {
            self.deliver_next(link);
        }
    }

    fn deliver_next(&mut self, (from, to): (u64, u64)) {
        let bytes = self.links.get_mut(&(from, to)).unwrap().pop_front().unwrap();
        let (from, message) = (self.holders[from as usize], postcard::from_bytes(&bytes).unwrap());
        let io =
            &mut TestLaneIo { from: to, links: &mut self.links, buffers: SharedBuffers::default() };
        if let Some(owner) = self.owners.get_mut(&to) {
            owner.handle_message(from, message, io);
            owner.flush(io);
        } else if let Some(parity) = self.parities.get_mut(&to) {
            parity.handle_message(from, message, io);
            parity.answer_rebuild_requests(io);
            while parity.flush(io).is_pending() {}
        }
    }

    /// Has every owner answer the background requests that have reached it.
    pub fn answer_rebuild_requests(&mut self) {
        self.deliver();
        for (&from, owner) in &mut self.owners {
            let buffers = SharedBuffers::default();
            owner.answer_rebuild_requests(&mut TestLaneIo {
                from,
                links: &mut self.links,
                buffers,
            });
        }
        self.deliver();
    }

    /// Runs enough rounds for the current holders to finish all their background work.
    pub fn repair(&mut self) {
        for _ in 0..ROUNDS {
            for node in (0..K).map(|place| self.at(place)).collect::<Vec<_>>() {
                let io = &mut TestLaneIo {
                    from: node,
                    links: &mut self.links,
                    buffers: SharedBuffers::default(),
                };
                let owner = self.owners.get_mut(&node).unwrap();
                owner.tick(io);
                owner.start_rebuild_decodes(RepairScope::All, 2, io);
                owner.answer_rebuild_requests(io);
                owner.fold(RepairScope::All, io);
                owner.answer_scrub_requests(io);
            }
            self.deliver();
        }
    }

    /// Runs one pass of a parity's scrub, and returns how many pages it corrected.
    pub fn scrub(&mut self, place: u8) -> u64 {
        let node = self.at(place);
        self.parity(node).restart_scrub();
        while self.parity(node).unscrubbed_bytes() > 0 {
            let parity = self.parities.get_mut(&node).unwrap();
            let io = &mut TestLaneIo {
                from: node,
                links: &mut self.links,
                buffers: SharedBuffers::default(),
            };
            parity.tick(io);
            parity.scrub(io);
            self.repair();
        }
        self.parity(node).take_corrected_pages()
    }

    /// Checks both parities against the data, byte by byte.
    pub fn assert_coded(&self) {
        for (row, place) in [P, Q].into_iter().enumerate() {
            let mut expected = vec![0; LENGTH as usize];
            for lane in 0..K {
                let (owner, factor) =
                    (&self.owners[&self.at(lane)], code::coefficient(row, lane.into()));
                assert!(owner.is_quiescent());
                code::mul_add(&mut expected, factor, owner.bytes());
            }
            assert_eq!(self.parities[&self.at(place)].bytes()[..LENGTH as usize], expected);
        }
    }
}

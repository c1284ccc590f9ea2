//! The table of receipts: no ticket runs twice, whatever is forgotten, and a healthy client is never refused.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use fastrand::Rng;
use stripewell_keyspace::{
    ChangeLog, FreeMap, KeyChange, KeyCopy, KeyEntry, Keyspace, LaneTicket, MaintenanceBacklog,
    MaintenanceState, PlainMemory, RECEIPT_RETENTION_US, Receipt, ReceiptBudget, ReceiptBytes,
    ReceiptId, ReceiptOrigin, Superblock, TicketStatus, TxnAbort, TxnMemory, UsedNumbers,
    ValueKind,
};

const SEED: u64 = 7;
const START_US: u64 = 1_800_000_000_000_000;
const SECOND_US: u64 = 1_000_000;
const GOLDEN_LANE: &[u8] = include_bytes!("golden/receipts-4.lane");

struct Lane {
    memory: PlainMemory,
    maintenance: MaintenanceState,
    now_us: u64,
    hash_slots: RangeInclusive<u16>,
}

fn ticket(client: u64, number: u64, oldest: u64, fence: u64) -> LaneTicket {
    let id = ReceiptId::new("default", client, number, SEED);
    LaneTicket {
        id,
        oldest,
        fence,
        origin: ReceiptOrigin::default(),
        shut_out_to: 0,
        has_user_floors: true,
    }
}

/// The ticket of a client that waits for nothing else.
fn lone(client: u64, number: u64) -> LaneTicket {
    ticket(client, number, number, 0)
}

fn in_slot(hash_slot: u16, ticket: LaneTicket) -> LaneTicket {
    LaneTicket { origin: ReceiptOrigin::new("default", SEED, hash_slot, true), ..ticket }
}

fn reply(length: usize, number: u64) -> Vec<u8> {
    format!("+{}{:x>3}\r\n", "x".repeat(length - 3), number % 1000).into_bytes()
}

fn answered(reply: &[u8]) -> TicketStatus {
    TicketStatus::Answered(Some(reply.to_vec()))
}

impl Lane {
    fn new() -> Self {
        Self {
            memory: Default::default(),
            maintenance: Default::default(),
            now_us: START_US,
            hash_slots: 0..=99,
        }
    }

    fn with_small_budget() -> Self {
        let (mut lane, least) = (Self::new(), ReceiptBytes { buckets: 256 << 10, replies: 0 });
        lane.memory.receipt_budget = Some(ReceiptBudget::new(least));
        lane
    }

    fn with_bytes(bytes: &[u8]) -> Self {
        let mut lane = Self::new();
        lane.memory.resize(bytes.len() as u32).unwrap();
        lane.memory.write(0, bytes).unwrap();
        lane.settle();
        lane
    }

    fn run<T>(&mut self, work: impl FnOnce(&mut Keyspace<'_>) -> T) -> T {
        self.run_at(self.now_us / 1000, work)
    }

    fn run_at<T>(&mut self, now_ms: u64, work: impl FnOnce(&mut Keyspace<'_>) -> T) -> T {
        let superblock = Superblock::new(self.hash_slots.clone(), SEED);
        let outcome = work(&mut Keyspace::new(&mut self.memory, superblock, now_ms));
        self.memory.commit();
        outcome
    }

    fn status(&mut self, ticket: LaneTicket) -> TicketStatus {
        let now_us = self.now_us;
        self.run(|keys| keys.ticket_status(&ticket, now_us).unwrap())
    }

    /// Returns whether the lane has taken the ticket.
    fn save(&mut self, ticket: LaneTicket, receipt: Receipt<'_>, is_pinned: bool) -> bool {
        let (superblock, now_us) = (Superblock::new(self.hash_slots.clone(), SEED), self.now_us);
        let mut keys = Keyspace::new(&mut self.memory, superblock, now_us / 1000);
        let is_taken = keys.save_receipt(&ticket, receipt, is_pinned, now_us) == Ok(Ok(()));
        if is_taken {
            self.memory.commit()
        } else {
            self.memory.roll_back()
        }
        is_taken
    }

    #[track_caller]
    fn write(&mut self, ticket: LaneTicket, reply: &[u8]) {
        assert_eq!(self.status(ticket), TicketStatus::Fresh);
        assert!(self.save(ticket, Receipt::Reply(reply), false));
    }

    fn maintain(&mut self) -> MaintenanceBacklog {
        let mut state = std::mem::take(&mut self.maintenance);
        let backlog = self.run(|keys| keys.maintain(&mut state).unwrap());
        self.maintenance = state;
        backlog
    }

    fn settle(&mut self) {
        for _ in 0..500 {
            while self.maintain() == MaintenanceBacklog::Urgent {}
        }
        self.run(|keys| keys.check().unwrap());
    }

    fn receipt_bytes(&mut self) -> u64 {
        self.run(|keys| keys.usage().unwrap().receipt_bytes)
    }

    fn copy_to(&mut self, id: ReceiptId, target: &mut Lane) {
        let copy = KeyCopy::of_receipt(self.run(|keys| keys.copy_receipt(id).unwrap()));
        target.run_at(0, |keys| keys.apply_copy(&copy).unwrap());
    }
}

/// The lanes that a reshape makes of `sources`. Each has one of the `ranges` of hash slots.
fn reshape(sources: &mut [Lane], ranges: &[RangeInclusive<u16>], random: &mut Rng) -> Vec<Lane> {
    let (mut copies, mut floors, now_us) = (Vec::new(), Vec::new(), sources[0].now_us);
    for source in sources {
        let mut cursor = Some(0);
        while let Some(next) = cursor {
            let ids;
            (ids, cursor) = source.run(|keys| keys.list_receipts(next).unwrap());
            copies.extend(
                ids.into_iter().map(|id| source.run(|keys| keys.copy_receipt(id).unwrap())),
            );
        }
        floors.extend(source.run(|keys| keys.copy_receipt_floors().unwrap()));
    }
    copies.retain(|copy| !copy.is_empty());
    random.shuffle(&mut copies);
    copies.extend(floors);
    let target = |range: &RangeInclusive<u16>| {
        let mut lane = Lane { now_us, hash_slots: range.clone(), ..Lane::new() };
        for copy in copies.iter().filter_map(|copy| copy.for_lane(range.clone(), true)) {
            lane.run_at(0, |keys| keys.apply_copy(&KeyCopy::of_receipt(copy)).unwrap());
        }
        lane.run(|keys| keys.check().unwrap());
        lane
    };
    ranges.iter().map(target).collect()
}

/// A reshape of the lane, which takes a step now and then.
struct Copying {
    target: Lane,
    cursor: Option<u32>,
}

impl Copying {
    /// Returns whether the target has everything but the floors.
    fn step(&mut self, source: &mut Lane) -> bool {
        for change in source.memory.changes.as_mut().unwrap().take() {
            if let KeyChange::Receipt(id) = change {
                source.copy_to(id, &mut self.target);
            }
        }
        let Some(cursor) = self.cursor else { return true };
        let ids;
        (ids, self.cursor) = source.run(|keys| keys.list_receipts(cursor).unwrap());
        ids.into_iter().for_each(|id| source.copy_to(id, &mut self.target));
        false
    }

    fn finish(mut self, source: &mut Lane) -> Lane {
        if let Some(floors) = source.run(|keys| keys.copy_receipt_floors().unwrap()) {
            self.target.run_at(0, |keys| keys.apply_copy(&KeyCopy::of_receipt(floors)).unwrap());
        }
        Lane { now_us: source.now_us, ..self.target }
    }
}

/// In a `is_harsh` run, clocks are wrong, and the lane is flushed and has little room.
fn run_model(seed: u64, is_harsh: bool) {
    let random = &mut fastrand::Rng::with_seed(seed);
    probes::shrink_bounds(is_harsh && random.bool());
    let (mut lane, mut copying) = (Lane::new(), None::<Copying>);
    lane.memory.limit = (is_harsh && random.u8(..4) == 0).then(|| random.u32(700..20_000));
    let clients = [1, 3, 40, 400][random.usize(..4)];
    // Each ticket with its reply, once it has run.
    let mut sent = Vec::<(u64, LaneTicket, Option<Vec<u8>>)>::new();
    // The marks of each client that have come with a write.
    let mut marks = BTreeMap::<u64, (u64, u64)>::new();
    for step in 0..3000 {
        lane.now_us += random.u64(1..[100, 10_000, 300_000][seed as usize % 3]);
        if sent.is_empty() || random.bool() {
            let client = random.u64(..clients);
            let skew_us =
                if is_harsh && client % 3 == 1 { random.u64(..200 * SECOND_US) } else { 0 };
            let number =
                (lane.now_us + skew_us - skew_us.min(1) * 100 * SECOND_US) / 4096 * 4096 + step;
            let most_lag_us = [1, 50_000, 50 * SECOND_US][random.usize(..3)];
            let oldest = number - random.u64(..most_lag_us);
            let fence = if random.u8(..8) == 0 { number - random.u64(1..50_000) } else { 0 };
            sent.push((client, in_slot(7, ticket(client, number, oldest, fence)), None));
        }
        let most_age = sent.len().min([2, 20, 2000][random.usize(..3)]);
        let age = random.usize(..most_age);
        let index = sent.len() - 1 - age;
        let (client, ticket, first_reply) = &mut sent[index];
        let (oldest, fence) = marks.get(client).copied().unwrap_or_default();
        let number = ticket.id.number;
        let is_young = number + RECEIPT_RETENTION_US - 2 * SECOND_US > lane.now_us;
        let status = lane.status(*ticket);
        match &status {
            TicketStatus::Fresh | TicketStatus::Waiting { .. } => {
                assert!(first_reply.is_none(), "seed {seed}: a ticket runs twice");
                let is_pinned = status != TicketStatus::Fresh || random.u8(..10) == 0;
                assert!((number >= oldest && number > fence) || status != TicketStatus::Fresh);
                let reply = reply([3, 21, 22, 900][random.usize(..4)], number);
                let waits = is_pinned && random.bool();
                let receipt = if waits { Receipt::Waiting } else { Receipt::Reply(&reply) };
                if lane.save(*ticket, receipt, is_pinned) {
                    marks.insert(*client, (oldest.max(ticket.oldest), fence.max(ticket.fence)));
                    *first_reply = (!waits).then_some(reply);
                }
            }
            TicketStatus::Ahead { .. } => panic!("seed {seed}: no clock is so fast"),
            TicketStatus::Answered(None) => assert!(is_harsh && first_reply.is_some()),
            TicketStatus::Answered(reply) => assert_eq!(reply, first_reply, "seed {seed}"),
            TicketStatus::Superseded => {
                assert!(
                    number < oldest || (number <= fence && first_reply.is_none()),
                    "seed {seed}"
                )
            }
            TicketStatus::Forgotten { .. } => assert!(is_harsh || !is_young, "seed {seed}"),
        }
        match random.u16(..1000) {
            0..200 => {
                let (key, value) =
                    ([random.u8(..1 + seed as u8 % 9)], vec![1; random.usize(..3000)]);
                let entry =
                    KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: &value };
                let mut keys = Keyspace::new(&mut lane.memory, Superblock::new(0..=99, SEED), 1);
                let outcome =
                    if random.bool() { keys.put(&key, entry) } else { keys.remove(&key).map(drop) };
                if outcome.is_ok() { lane.memory.commit() } else { lane.memory.roll_back() }
            }
            200..400 => _ = lane.maintain(),
            400..420 => lane.run(|keys| keys.check().unwrap()),
            420..423 => {
                (*lane.memory.free_map(), lane.maintenance) =
                    (FreeMap::default(), Default::default())
            }
            423 if is_harsh && copying.is_none() => lane.run(|keys| keys.clear().unwrap()),
            424..428 if copying.is_none() => {
                lane.memory.changes = Some(ChangeLog::default());
                copying = Some(Copying { target: Lane::new(), cursor: Some(0) });
            }
            500..700 => {
                if let Some(done) = copying.take_if(|it| it.step(&mut lane)) {
                    lane = done.finish(&mut lane);
                }
            }
            _ => {}
        }
    }
    lane.run(|keys| keys.check().unwrap());
    lane.now_us += 3 * RECEIPT_RETENTION_US;
    lane.settle();
    assert_eq!(lane.receipt_bytes(), 0, "seed {seed}: an idle lane frees its table");
    probes::shrink_bounds(false);
}

#[test]
fn healthy_clients_get_their_receipts_through_upkeep_and_copies() {
    (0..100).for_each(|seed| run_model(seed, false));
}

#[test]
fn no_ticket_runs_twice_with_wrong_clocks_flushes_and_full_tables() {
    (0..600).for_each(|seed| run_model(seed, true));
}

#[test]
fn a_flood_is_bounded_and_shuts_out_no_other_client() {
    let floods: [fn(u64, u64) -> LaneTicket; 3] = [
        |_, now_us| ticket(0, now_us, START_US, 0),
        |step, now_us| lone(1000 + step, now_us),
        |step, now_us| lone(1000 + step, now_us + 100 * SECOND_US),
    ];
    for (rank, flood) in floods.into_iter().enumerate() {
        let (mut lane, waiting) = (Lane::with_small_budget(), lone(1, START_US));
        lane.write(waiting, b":1\r\n");
        for step in 0..30_000 {
            lane.now_us += 10;
            lane.save(flood(step, lane.now_us), Receipt::Reply(b"+OK\r\n"), false);
            if step % 100 == 0 {
                lane.write(lone(2 + step % 700, lane.now_us + 1), b"+OK\r\n");
            }
        }
        assert!(lane.receipt_bytes() < 270 << 10);
        // Only a flood of many clients, of the same user and with the right time, costs others their receipts.
        assert_eq!(lane.status(waiting) == answered(b":1\r\n"), rank != 1);
    }
}

#[test]
fn a_flush_shuts_out_a_fast_client_and_not_the_others() {
    let (mut lane, fast) = (Lane::new(), lone(1, START_US + 100 * SECOND_US));
    lane.write(fast, b":1\r\n");
    lane.run(|keys| keys.clear().unwrap());
    lane.settle();
    assert_eq!(lane.status(fast), TicketStatus::Forgotten { floor: fast.id.number });
    assert_eq!(lane.status(lone(2, START_US - 1)), TicketStatus::Forgotten { floor: START_US });
    let is_fresh = |client: &u64| lane.status(lone(*client, START_US + 1)) == TicketStatus::Fresh;
    assert!((2..1002).filter(is_fresh).count() > 950);
}

#[test]
fn a_node_with_a_wrong_clock_refuses_no_new_ticket() {
    for node_us in [START_US - 60 * SECOND_US, START_US + 3600 * SECOND_US] {
        let mut lane = Lane { now_us: node_us, ..Lane::new() };
        for step in 0..5000 {
            lane.write(lone(step % 1000, START_US + step), b"+OK\r\n");
            lane.maintain();
        }
    }
}

#[test]
fn a_lane_that_a_clock_has_flushed_in_the_far_future_still_takes_tickets() {
    let (mut lane, future_us) = (Lane::with_small_budget(), START_US + 86_400 * SECOND_US);
    lane.write(lone(1, START_US), b"+OK\r\n");
    lane.run_at(future_us / 1000, |keys| keys.clear().unwrap());
    for client in 0..10_000 {
        let TicketStatus::Forgotten { floor } = lane.status(lone(client, START_US + 1)) else {
            panic!("the floor is in the future")
        };
        lane.write(lone(client, floor + 1), b"+OK\r\n");
    }
}

#[test]
fn a_lane_that_is_built_in_place_of_another_refuses_its_numbers() {
    let (mut old, fast) = (Lane::new(), lone(1, START_US + 100 * SECOND_US));
    [fast, lone(2, START_US)].into_iter().for_each(|ticket| old.write(ticket, b"+OK\r\n"));
    let (used, mut bytes) = (old.run(|keys| keys.used_ticket_numbers().unwrap()), Vec::new());
    used.shut_out_of(&mut bytes, Superblock::new(0..=99, SEED), START_US);
    // The next owner of a half-written lane has only its first bytes to go by.
    let (kept, mut again) = (UsedNumbers::under_floors_in(&bytes), Vec::new());
    kept.shut_out_of(&mut again, Superblock::new(0..=99, SEED), START_US);
    assert_eq!(again, bytes);
    let mut new = Lane::with_bytes(&bytes);
    assert_eq!(new.status(fast), TicketStatus::Forgotten { floor: fast.id.number });
    assert_eq!(new.status(lone(2, START_US)), TicketStatus::Forgotten { floor: START_US });
    new.write(lone(2, START_US + 1), b"+OK\r\n");
}

#[test]
fn a_blocked_request_outlasts_the_floor_and_so_does_its_receipt() {
    let (mut lane, blocked) = (Lane::new(), lone(1, START_US));
    for step in 0..20 {
        assert!(lane.save(blocked, Receipt::Waiting, true));
        lane.now_us += RECEIPT_RETENTION_US / 2;
        lane.write(lone(2 + step, lane.now_us), b"+OK\r\n");
        lane.settle();
        assert!(matches!(lane.status(blocked), TicketStatus::Waiting { .. }));
    }
    assert!(lane.save(blocked, Receipt::Reply(&reply(100, 1)), true));
    lane.now_us += RECEIPT_RETENTION_US / 2;
    lane.settle();
    assert_eq!(lane.status(blocked), answered(&reply(100, 1)));
}

/// Workers that have gone or are idle never free their last replies.
#[test]
fn the_oldest_long_replies_make_room_for_new_ones() {
    let (mut lane, long) = (Lane::new(), reply(100_000, 1));
    let worker = |client| lone(client, START_US + client * SECOND_US / 100);
    for client in 0..400 {
        lane.now_us = worker(client).id.number;
        assert!(lane.save(worker(client), Receipt::Reply(&long), client % 2 == 0));
        assert_eq!(lane.status(worker(client.saturating_sub(64))), answered(&long));
    }
    assert!(lane.receipt_bytes() < 9 << 20);
    assert_eq!(lane.status(worker(0)), TicketStatus::Answered(None));
}

#[test]
fn the_lanes_of_a_node_share_one_budget_and_give_it_back() {
    let (mut memories, long) = (vec![PlainMemory::default(); 80], reply(50_000, 1));
    let mut budget = Some(ReceiptBudget::default());
    // Returns the bytes of the lane's receipts.
    let mut run = |slot: u16, now_us: u64, work: &dyn Fn(&mut Keyspace<'_>)| {
        let memory = &mut memories[usize::from(slot)];
        memory.receipt_budget = budget.take();
        let mut keys = Keyspace::new(memory, Superblock::new(slot..=slot, SEED), now_us / 1000);
        work(&mut keys);
        let bytes = keys.usage().unwrap().receipt_bytes;
        budget = memory.receipt_budget.take();
        memory.commit();
        bytes
    };
    let write = |keys: &mut Keyspace<'_>, client, now_us| {
        let ticket = lone(client, now_us);
        assert!(keys.save_receipt(&ticket, Receipt::Reply(&long), false, now_us).unwrap().is_ok());
        assert_eq!(keys.ticket_status(&ticket, now_us), Ok(answered(&long)));
    };
    for client in 0..4000 {
        run(client as u16 % 80, START_US, &|keys| write(keys, client, START_US + client));
    }
    assert!((0..80).map(|slot| run(slot, START_US, &|_| ())).sum::<u64>() < 12 << 20);
    // One hot queue then gets what the idle lanes have had.
    for second in 0..15 {
        for slot in 0..80 {
            let maintain =
                |keys: &mut Keyspace<'_>| _ = keys.maintain(&mut Default::default()).unwrap();
            run(slot, START_US + second * SECOND_US, &maintain);
        }
    }
    let later_us = START_US + 15 * SECOND_US;
    let sizes =
        (0..200).map(|client| run(0, later_us, &|keys| write(keys, client, later_us + client)));
    assert!(sizes.max() > Some(4 << 20));
}

#[test]
fn one_client_may_have_tens_of_thousands_of_requests_under_way_in_one_lane() {
    let (mut lane, numbers) = (Lane::new(), START_US..START_US + 30_000);
    lane.now_us = numbers.end;
    numbers.clone().for_each(|number| lane.write(ticket(1, number, START_US, 0), b":1\r\n"));
    assert!(numbers.into_iter().all(|it| lane.status(lone(1, it)) == answered(b":1\r\n")));
}

#[test]
fn a_full_table_takes_the_number_that_a_flush_has_sent_a_client_to() {
    let mut lane = Lane::with_small_budget();
    let fill = |lane: &mut Lane, lead_us| {
        for client in 0..10_000 {
            lane.save(lone(client, START_US + lead_us + client), Receipt::Reply(b"+OK\r\n"), false);
        }
    };
    fill(&mut lane, 140 * SECOND_US);
    lane.run(|keys| keys.clear().unwrap());
    fill(&mut lane, 145 * SECOND_US);
    for client in 20_000..21_000 {
        let TicketStatus::Forgotten { floor } = lane.status(lone(client, START_US + 1)) else {
            panic!("every class has had a fast client")
        };
        lane.write(lone(client, floor + 1), b"+OK\r\n");
    }
}

#[test]
fn a_lane_with_no_memory_for_a_table_runs_only_a_write_that_makes_room() {
    let mut lane = Lane::new();
    let entry = KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: b"value" };
    lane.run(|keys| ["one", "two"].map(|key| keys.put(key, entry).unwrap()));
    lane.memory.limit = Some(lane.memory.length());
    for (number, removes, outcome) in [(1, false, Err(TxnAbort::Full)), (2, true, Ok(Ok(())))] {
        let ticket = lone(1, START_US - 9 + number);
        lane.run(|keys| {
            assert_eq!(keys.ticket_status(&ticket, START_US), Ok(TicketStatus::Fresh));
            assert!(!removes || keys.remove("one") == Ok(true));
            assert_eq!(
                keys.save_receipt(&ticket, Receipt::Reply(b":1\r\n"), false, START_US),
                outcome
            );
        });
        assert_eq!(lane.status(ticket) == TicketStatus::Fresh, !removes);
    }
}

#[test]
fn old_pinned_receipts_give_way_to_new_ones_in_a_full_table() {
    let mut lane = Lane::with_small_budget();
    for client in 0..20_000 {
        lane.now_us += 1000;
        let is_pinned = client % 2 == 0;
        assert!(lane.save(lone(client, lane.now_us), Receipt::Reply(b":1\r\n"), is_pinned));
        if client >= 100 {
            assert_eq!(lane.status(lone(client - 100, lane.now_us - 100_000)), answered(b":1\r\n"));
        }
    }
}

#[test]
fn a_lane_that_has_seen_no_ticket_has_no_bytes_and_its_old_format() {
    let mut lane = Lane::new();
    assert_eq!(lane.status(lone(1, START_US)), TicketStatus::Fresh);
    lane.run(|keys| keys.clear().unwrap());
    assert_eq!(lane.memory.length(), 0);
    lane.write(lone(1, START_US), b"+OK\r\n");
    assert_eq!((lane.memory.bytes()[8], lane.run(|keys| keys.usage().unwrap().keys)), (4, 0));
}

fn golden_receipts() -> impl Iterator<Item = (LaneTicket, Vec<u8>)> {
    (1..=30).map(|step| {
        let number = START_US + step;
        (ticket(step % 20, number, START_US, START_US - 5), reply(4 * step as usize, number))
    })
}

/// See `golden.rs` before changing this.
#[test]
fn the_same_receipts_give_the_golden_bytes() {
    let mut lane = Lane::new();
    lane.write(lone(98, START_US + SECOND_US), b"+OK\r\n");
    lane.run(|keys| keys.clear().unwrap());
    golden_receipts().for_each(|(ticket, reply)| lane.write(ticket, &reply));
    lane.save(lone(50, START_US + 50), Receipt::Waiting, true);
    lane.save(lone(51, START_US + 51), Receipt::Done, false);
    if lane.memory.bytes() != GOLDEN_LANE {
        let path = concat!(env!("CARGO_TARGET_TMPDIR"), "/receipts.lane");
        std::fs::write(path, lane.memory.bytes()).unwrap();
        panic!("the lane differs from the golden one; it is in {path}");
    }
}

#[test]
fn the_golden_lane_is_read_as_its_receipts() {
    let mut lane = Lane::with_bytes(GOLDEN_LANE);
    for (ticket, reply) in golden_receipts() {
        assert_eq!(lane.status(ticket), answered(&reply));
    }
    assert!(matches!(lane.status(lone(50, START_US + 50)), TicketStatus::Waiting { .. }));
    assert_eq!(lane.status(lone(51, START_US + 51)), TicketStatus::Answered(None));
    let floor = START_US + SECOND_US;
    assert_eq!(lane.status(lone(98, floor)), TicketStatus::Forgotten { floor });
}

const HALVES: [RangeInclusive<u16>; 2] = [0..=49, 50..=99];

/// So many clients of `user` each write once, with numbers that are `lead_us` ahead.
fn flood(lane: &mut Lane, user: &str, count: u64, lead_us: u64, reply: &[u8]) {
    for _ in 0..count {
        lane.now_us += 1;
        let origin = ReceiptOrigin::new(user, SEED, *lane.hash_slots.start(), true);
        let ticket = LaneTicket { origin, ..lone(lane.now_us, lane.now_us + lead_us) };
        if lane.status(ticket) == TicketStatus::Fresh {
            lane.save(ticket, Receipt::Reply(reply), false);
        }
    }
}

/// Clients send any ticket to any slot, with any marks, while the lanes are split, merged, filled and compacted. Only
/// the tickets that keep to one slot are promised anything. But no key may come to harm.
#[test]
fn clients_that_break_every_rule_damage_no_lane() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        probes::shrink_bounds(random.bool());
        let (mut lanes, mut sent) = (vec![Lane::new()], Vec::<(LaneTicket, bool, bool)>::new());
        let mut values = BTreeMap::<u8, Vec<u8>>::new();
        for step in 0..2500 {
            let now_us = lanes[0].now_us + random.u64(1..[100, 10_000, 300_000][seed as usize % 3]);
            lanes.iter_mut().for_each(|lane| lane.now_us = now_us);
            if sent.is_empty() || random.u8(..3) == 0 {
                let (client, span_us) =
                    (random.u64(..[4, 400][seed as usize % 2]), 1 << random.u32(..28));
                let number =
                    (now_us + random.u64(..span_us) - random.u64(..span_us)) / 4096 * 4096 + step;
                let [oldest, fence] = [0, 1].map(|least| {
                    let span_us = 2 << random.u32(..34);
                    number - random.u64(least..span_us)
                });
                let user = ["default", "shop", "lobby"][client as usize % 3];
                let origin = ReceiptOrigin::new(user, SEED, random.u16(..100), random.bool());
                let ticket = LaneTicket { origin, ..ticket(client, number, oldest, fence) };
                sent.push((ticket, random.bool(), false));
            }
            let most_age = sent.len().min([2, 20, 2000][random.usize(..3)]);
            let index = sent.len() - 1 - random.usize(..most_age);
            let (ticket, strays, has_run) = &mut sent[index];
            if *strays {
                ticket.origin.hash_slot = Some(random.u16(..100));
            }
            let hash_slot = ticket.origin.hash_slot.unwrap();
            let lane = lanes.iter_mut().find(|it| it.hash_slots.contains(&hash_slot)).unwrap();
            if let status @ (TicketStatus::Fresh | TicketStatus::Waiting { .. }) =
                lane.status(*ticket)
            {
                assert!(*strays || !*has_run, "seed {seed}: a ticket runs twice");
                let (reply, waits) =
                    (reply(random.usize(3..[25, 3000][step as usize % 2]), step), random.bool());
                let receipt = if waits { Receipt::Waiting } else { Receipt::Reply(&reply) };
                let is_pinned = waits || status != TicketStatus::Fresh || random.u8(..9) == 0;
                *has_run |= lane.save(*ticket, receipt, is_pinned) && !waits;
            }
            match random.u16(..1000) {
                990 => {
                    lanes[0].run(|keys| keys.clear().unwrap());
                    values.clear();
                }
                0..200 => {
                    let (key, value) = (random.u8(..), vec![step as u8; random.usize(..9000)]);
                    let entry =
                        KeyEntry { kind: ValueKind::String, expires_at_ms: None, value: &value };
                    lanes[0].run(|keys| keys.put(&[key], entry).unwrap());
                    values.insert(key, value);
                }
                200..500 => lanes.iter_mut().for_each(|lane| _ = lane.maintain()),
                500..510 => lane.run(|keys| keys.check().unwrap()),
                510..516 => {
                    assert_has_values(&mut lanes[0], &std::mem::take(&mut values));
                    let ranges = if lanes.len() == 1 { &HALVES[..] } else { &[0..=99] };
                    lanes = reshape(&mut lanes, ranges, random);
                }
                _ => {}
            }
        }
        lanes.iter_mut().for_each(Lane::settle);
        assert_has_values(&mut lanes[0], &values);
    }
    probes::shrink_bounds(false);
}

fn assert_has_values(lane: &mut Lane, values: &BTreeMap<u8, Vec<u8>>) {
    for (key, value) in values {
        assert!(lane.run(|keys| keys.get(&[*key]).unwrap().is_some_and(|it| it.value == value)));
    }
    lane.run(|keys| keys.check().unwrap());
}

#[test]
fn a_note_follows_its_slot_and_does_not_come_back_in_a_merge() {
    let (mut lanes, pop, random) =
        (vec![Lane::new()], in_slot(70, lone(1, START_US)), &mut Rng::with_seed(0));
    assert!(lanes[0].save(pop, Receipt::Waiting, true));
    flood(&mut lanes[0], "default", 100_000, 0, b"+OK\r\n");
    for ranges in [&HALVES[..], &[0..=99], &HALVES] {
        lanes = reshape(&mut lanes, ranges, random);
        assert!(matches!(lanes.last_mut().unwrap().status(pop), TicketStatus::Waiting { .. }));
    }
    assert!(lanes[1].save(pop, Receipt::Reply(b"+job\r\n"), true));
    lanes[1].run(|keys| keys.clear().unwrap());
    let merged = &mut reshape(&mut lanes, &[0..=99], random)[0];
    assert!(matches!(merged.status(pop), TicketStatus::Forgotten { .. }));
}

#[test]
fn a_note_does_not_outlast_the_fence_that_has_passed_it() {
    let (mut lane, pop) = (Lane::with_small_budget(), lone(1, START_US));
    assert!(lane.save(pop, Receipt::Waiting, true));
    lane.write(ticket(1, START_US + 1, START_US - 1, START_US), b":1\r\n");
    assert_eq!(lane.status(pop), TicketStatus::Superseded);
    flood(&mut lane, "default", 20_000, 0, b"+OK\r\n");
    assert!(matches!(lane.status(pop), TicketStatus::Forgotten { .. }));
}

#[test]
fn a_split_divides_the_receipts_and_keeps_each_fence_wherever_its_client_has_been() {
    let (mut lane, long) = (Lane::new(), reply(1000, 1));
    let tickets =
        Vec::from_iter((0..2000).map(|it| in_slot(it as u16 % 100, lone(it, START_US - it))));
    tickets.iter().for_each(|ticket| lane.write(*ticket, &long));
    let late = |client| in_slot(1, lone(client, START_US - 9));
    lane.write(in_slot(1, lone(5000, START_US - 1)), b":1\r\n");
    for client in [5000, 5001] {
        lane.write(in_slot(99, lone(client, START_US)), b":1\r\n");
    }
    lane.run(|keys| keys.keep_superseded(&late(5001), START_US).unwrap());
    let bytes = lane.receipt_bytes();
    let mut halves = reshape(&mut [lane], &HALVES, &mut Rng::with_seed(0));
    assert!(halves.iter_mut().map(Lane::receipt_bytes).sum::<u64>() < bytes * 21 / 20);
    for (rank, ticket) in tickets.into_iter().enumerate() {
        assert_eq!(halves[rank % 100 / 50].status(ticket), answered(&long));
    }
    assert!([5000, 5001].iter().all(|&it| halves[0].status(late(it)) == TicketStatus::Superseded));
}

#[test]
fn one_user_s_flood_costs_another_no_receipt_and_no_new_ticket() {
    for (lead_us, length) in [(0, 3), (0, 22), (0, 2000), (SECOND_US / 2, 3), (149 * SECOND_US, 3)]
    {
        let (mut lane, long) = (Lane::new(), reply(500, 1));
        let own = Vec::from_iter((0..3000).map(|client| lone(client, START_US - client)));
        own.iter().for_each(|ticket| lane.write(*ticket, &long));
        flood(&mut lane, "shop", 120_000, lead_us, &reply(length, 1));
        (1..590).for_each(|step| flood(&mut lane, "shop", 1, step * SECOND_US / 4, b"+OK\r\n"));
        lane.settle();
        for client in 5000..5100 {
            let fresh = lone(client, lane.now_us);
            lane.write(fresh, b":1\r\n");
            assert_eq!(lane.status(fresh), answered(b":1\r\n"));
        }
        assert!(
            own.iter().all(|ticket| lane.status(*ticket) == answered(&long)),
            "{lead_us} {length}"
        );
    }
}

#[test]
fn every_client_may_take_the_number_that_a_refusal_names() {
    let mut lane = Lane { now_us: START_US + 86_400 * SECOND_US, ..Lane::with_small_budget() };
    flood(&mut lane, "default", 30, 0, b"+OK\r\n");
    lane.now_us = START_US;
    lane.run(|keys| keys.clear().unwrap());
    for client in 0..20_000 {
        let number = match lane.status(lone(client, START_US + client % 2 * 90_000 * SECOND_US + 1))
        {
            TicketStatus::Forgotten { floor } => floor + 1,
            TicketStatus::Ahead { accepted } => accepted,
            _ => continue,
        };
        lane.write(lone(client, number), b"+OK\r\n");
    }
}

#[test]
fn lanes_that_fill_one_after_another_stay_within_twice_the_budget() {
    let mut budget = ReceiptBudget::new(ReceiptBytes { buckets: 256 << 10, replies: 0 });
    budget.tick(24, false);
    let (mut budget, mut bytes) = (Some(budget), 0);
    for slot in 0..24 {
        let mut lane = Lane { hash_slots: slot..=slot, ..Lane::new() };
        lane.memory.receipt_budget = budget.take();
        flood(&mut lane, "default", 6000, 0, b"+OK\r\n");
        bytes += lane.receipt_bytes();
        budget = lane.memory.receipt_budget.take();
    }
    assert!(bytes < 520 << 10, "{bytes}");
}

#[test]
fn a_frugal_node_keeps_fewer_long_replies() {
    let (mut lane, mut budget) = (Lane::new(), ReceiptBudget::default());
    budget.tick(1, true);
    lane.memory.receipt_budget = Some(budget);
    flood(&mut lane, "default", 1000, 0, &reply(10_000, 1));
    assert!((3 << 20..5 << 20).contains(&lane.receipt_bytes()));
}

/// A ticket of `shop` that is in no known hash slot, as when its reply leaves no room for that.
fn of_shop(ticket: LaneTicket) -> LaneTicket {
    let origin = ReceiptOrigin { hash_slot: None, ..ReceiptOrigin::new("shop", SEED, 0, false) };
    LaneTicket { origin, ..ticket }
}

#[test]
fn one_user_raises_no_floor_for_another_and_still_runs_nothing_twice() {
    let mut lanes = [0, 1].map(|_| Lane::new());
    let mut sent = Vec::new();
    for (rank, lane) in (0..).zip(&mut lanes) {
        for step in 0..150_000 {
            lane.now_us += 1;
            let (client, lead_us) = match step % 3 {
                0 => (step % 2000, 140 * SECOND_US),
                1 => (10_000 + step, 140 * SECOND_US),
                _ => (10_000 + step, 0),
            };
            let ticket = of_shop(ticket(2 * client + rank, lane.now_us + lead_us, START_US, 0));
            if lane.status(ticket) == TicketStatus::Fresh
                && lane.save(ticket, Receipt::Reply(b":1\r\n"), false)
            {
                sent.push(ticket);
            }
        }
        lane.write(lone(1 << 40 | rank, START_US + 1), b":1\r\n");
    }
    let merged = &mut reshape(&mut lanes, &[0..=99], &mut Rng::with_seed(0))[0];
    (0..100)
        .for_each(|client| merged.write(lone(2 << 40 | client, merged.now_us - 1000), b":1\r\n"));
    for is_flushed in [false, true] {
        if is_flushed {
            merged.run(|keys| keys.clear().unwrap());
        }
        assert!(sent.iter().all(|ticket| merged.status(*ticket) != TicketStatus::Fresh));
        let TicketStatus::Forgotten { floor } = merged.status(of_shop(lone(3 << 40, START_US)))
        else {
            panic!("the user's own floor has risen")
        };
        merged.write(of_shop(lone(3 << 40 | u64::from(is_flushed), floor + 1)), b":1\r\n");
    }
}

#[test]
fn a_few_huge_replies_in_a_large_table_give_way_before_another_user_s() {
    let (mut lane, job) = (Lane::new(), reply(100, 1));
    flood(&mut lane, "shop", 30_000, 0, b":1\r\n");
    for client in 0..200 {
        lane.write(lone(client, lane.now_us), &job);
        flood(&mut lane, "shop", 1, 0, &reply([1 << 20, 1 << 15][client as usize % 2], 1));
    }
    let first_us = lane.now_us - 200;
    assert!((0..200).all(|client| lane.status(lone(client, first_us + client)) == answered(&job)));
}

#[test]
fn a_table_with_room_keeps_young_receipts_under_a_floor_that_it_has_inherited() {
    let (mut flooded, mut calm) = (Lane::with_small_budget(), Lane::new());
    flood(&mut flooded, "default", 20_000, 0, b"+OK\r\n");
    let young = Vec::from_iter((0..1000).map(|client| lone(client, START_US - client)));
    young.iter().for_each(|ticket| calm.write(*ticket, b":1\r\n"));
    let merged = &mut reshape(&mut [flooded, calm], &[0..=99], &mut Rng::with_seed(0))[0];
    flood(merged, "default", 10_000, 0, b"+OK\r\n");
    assert!(young.iter().all(|ticket| merged.status(*ticket) == answered(b":1\r\n")));
}

//! Plays pipelines against a model of a node that refuses, fails and forgets scripts by a seed.

use std::collections::BTreeSet;

use super::*;

const SLOTS: u64 = 3;

struct Dice(u64);

impl Dice {
    fn roll(&mut self, sides: u64) -> u64 {
        self.0 =
            self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) % sides
    }
}

fn random_part(dice: &mut Dice) -> Part {
    let part = Part::new(Some(HashSlot(dice.roll(SLOTS) as u16)), Bytes::new(), dice.roll(3) == 0);
    let is_script = !part.is_repeatable && dice.roll(2) == 0;
    if is_script { Part { kind: PartKind::EvalSha { needs_body: false }, ..part } } else { part }
}

/// Sends the open parts as one batch, and adds the index of each that runs to `runs`.
fn try_once(parts: &mut [Part], runs: &mut Vec<usize>, may_fail: bool, dice: &mut Dice) {
    const REFUSALS: [&str; 5] =
        ["MOVED 1 a:1", "ASK 1 a:1", "TRYAGAIN x", "NOREPLICAS x", "LONGREQUEST x"];
    let (mut refused_slots, mut is_lost) = (BTreeSet::new(), false);
    for (index, part) in parts.iter_mut().enumerate().filter(|(_, part)| part.is_open()) {
        let words = REFUSALS[dice.roll(5) as usize];
        let refusal = match dice.roll(4) {
            _ if refused_slots.contains(&part.slot) => Some("SKIPPED x"),
            0 => Some(words),
            1 if part.kind == (PartKind::EvalSha { needs_body: false }) => Some("NOSCRIPT x"),
            _ => None,
        };
        let reply = match refusal {
            Some(refusal) => {
                refused_slots.insert(part.slot);
                frames::error(refusal)
            }
            None if part.is_script() => frames::error(&format!("{SCRIPT_ERROR_PREFIX}{words}")),
            None => frames::OK,
        };
        runs.extend(refusal.is_none().then_some(index));
        is_lost |= may_fail && dice.roll(10) == 0;
        if is_lost {
            part.handle_failure(LinkFailure::Lost);
        } else {
            let replies = [frames::OK, reply];
            part.handle_replies(&replies[2 - part.reply_count()..]);
        }
    }
}

#[test]
fn no_write_runs_twice_or_out_of_order_and_every_refusal_is_true() {
    for seed in 0..5000 {
        let (dice, may_fail) = (&mut Dice(seed), seed % 2 == 0);
        let (mut parts, mut runs) =
            (Vec::from_iter((0..12).map(|_| random_part(dice))), Vec::new());
        while parts.iter().any(Part::is_open) {
            try_once(&mut parts, &mut runs, may_fail, dice);
            plan_next_try(&mut parts, |_| true);
        }
        let last_run = |index| runs.iter().rposition(|&run| run == index);
        for (index, part) in parts.iter().enumerate() {
            let count = runs.iter().filter(|&&run| run == index).count();
            let is_uncertain = part.reply.starts_with(b"-UNCERTAIN");
            assert!(may_fail || (part.next == NextTry::None && count == 1), "seed {seed}");
            match part.next {
                NextTry::GivenUp => assert!(part.is_repeatable || count == 0, "seed {seed}"),
                _ if is_uncertain => assert!(count <= 1, "seed {seed}"),
                _ => assert!(count == 1 || (count > 1 && part.is_repeatable), "seed {seed}"),
            }
            let conflicts = |later: &Part| {
                later.slot == part.slot && !(later.is_repeatable && part.is_repeatable)
            };
            for later in (index + 1..parts.len()).filter(|&later| conflicts(&parts[later])) {
                let both_stand = [part, &parts[later]].iter().all(|it| it.next == NextTry::None);
                let order = last_run(index).zip(last_run(later)).filter(|_| both_stand);
                assert!(order.is_none_or(|(first, second)| first < second), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_link_that_may_be_inside_a_transaction_is_given_up_and_its_writes_are_uncertain() {
    let write = || Part::new(None, Bytes::new(), false);
    let nested = frames::error("ERR MULTI calls can not be nested");
    let cases = [
        (write(), vec![frames::QUEUED]),
        (Part::transaction(None, &[&write()]), vec![nested, frames::QUEUED, frames::OK]),
    ];
    for (mut part, replies) in cases {
        assert_eq!(part.handle_replies(&replies), Some(Lesson::LinkInDoubt));
        assert!(part.reply.starts_with(b"-UNCERTAIN") && !part.is_open());
    }
}

#[test]
fn a_discarded_transaction_gets_no_refusal_that_is_meant_for_the_gateway() {
    let mut part = Part::transaction(None, &[&Part::new(None, Bytes::new(), false)]);
    part.handle_replies(&[frames::OK, frames::error("OOM x"), frames::error("LONGREQUEST x")]);
    assert_eq!((part.is_open(), part.reply), (false, frames::error(ABORTED)));
}

#[test]
fn a_read_is_not_sent_again_before_a_write_that_may_have_run() {
    let read = || Part { next: NextTry::Later, ..Part::new(Some(HashSlot(1)), Bytes::new(), true) };
    let mut parts = [read(), Part { is_repeatable: false, is_in_doubt: true, ..read() }, read()];
    give_up_overtaken(&mut parts);
    assert_eq!(parts.map(|part| part.is_open()), [false, true, true]);
}

#[test]
fn a_refused_request_is_not_sent_again_behind_a_later_write_and_a_later_read_runs_again() {
    let part = |slot, is_read, next| Part {
        next,
        ..Part::new(Some(HashSlot(slot)), Bytes::new(), is_read)
    };
    let cases = [
        (true, true, 1, true),
        (false, true, 1, true),
        (false, false, 1, false),
        (true, false, 1, false),
        (false, false, 2, true),
    ];
    for (is_read, is_later_read, later_slot, is_tried_again) in cases {
        let mut parts =
            [part(1, is_read, NextTry::Later), part(later_slot, is_later_read, NextTry::None)];
        plan_next_try(&mut parts, |_| false);
        assert_eq!(parts[0].is_open(), is_tried_again);
        assert_eq!(parts[1].is_open(), is_later_read);
    }
}

#[test]
fn a_read_that_has_overtaken_a_long_one_runs_again_behind_it() {
    let mut parts = [1, 1, 2].map(|slot| Part::new(Some(HashSlot(slot)), Bytes::new(), true));
    for (part, reply) in parts.iter_mut().zip(["-LONGREQUEST\r\n", ":1\r\n", ":2\r\n"]) {
        part.handle_replies(&[reply.into()]);
    }
    plan_next_try(&mut parts, |_| false);
    assert_eq!(parts.map(|part| part.is_open()), [true, true, false]);
}

fn ticketed(part: Part, is_clients: bool) -> Part {
    let mut ticket = PartTicket::of_client(b"1.2.2.0").unwrap();
    ticket.is_clients = is_clients;
    Part { ticket: Some(ticket), takes_ticket: true, ..part }
}

fn write_in(slot: u16) -> Part {
    Part::new(Some(HashSlot(slot)), Bytes::new(), false)
}

#[test]
fn only_a_digest_is_sent_again_with_its_script() {
    let mut parts = [ticketed(Part::transaction(Some(HashSlot(1)), &[&write_in(1)]), true)];
    parts[0].handle_replies(&[frames::OK, frames::QUEUED, frames::error("NOSCRIPT x")]);
    plan_next_try(&mut parts, |_| panic!("a transaction has no digest"));
    assert_eq!((parts[0].is_open(), &parts[0].reply), (false, &frames::error("NOSCRIPT x")));
}

#[test]
fn a_client_with_a_ticket_is_told_that_a_refusal_is_its_script_s() {
    for (error, is_clients, is_marked) in
        [("SUPERSEDED", true, true), ("SUPERSEDED", false, false), ("ERR no gold", true, false)]
    {
        let mut part = ticketed(Part { kind: PartKind::Eval, ..write_in(1) }, is_clients);
        let marked = frames::error(&format!("{SCRIPT_ERROR_PREFIX}{error}"));
        part.handle_replies(std::slice::from_ref(&marked));
        assert_eq!(part.reply, if is_marked { marked } else { frames::error(error) });
    }
}

#[test]
fn a_write_that_is_tried_in_a_refusing_stripe_can_always_be_settled() {
    let (mut part, refusal) = (ticketed(write_in(1), false), frames::error("NOREPLICAS x"));
    for next in [NextTry::ReceiptOptional, NextTry::Later, NextTry::ReceiptOptional] {
        let replies = [frames::OK, refusal.clone()];
        part.handle_replies(&replies[2 - part.reply_count()..]);
        assert_eq!(part.next, next);
    }
    part.handle_failure(LinkFailure::Lost);
    assert!(part.is_open() && part.is_in_doubt && part.reply_count() == 1);
}

#[test]
fn every_share_has_its_client_s_ticket_and_is_superseded_only_with_all_others() {
    let ticket = PartTicket::of_client(b"1.2.2.0.1").unwrap();
    let mut parts = [write_in(1), Part { is_repeatable: true, ..write_in(2) }, write_in(3)];
    crate::split::share_ticket(Some(&ticket), &mut parts);
    let mut tickets = parts.iter().map(|part| part.ticket.as_ref().unwrap());
    assert!(tickets.all(|it| it.is_share && !it.names_watch()));
    for (part, error) in parts.iter_mut().zip([commands::SUPERSEDED, commands::SUPERSEDED, "OOM x"])
    {
        part.reply = frames::error(error);
    }
    assert_eq!(crate::split::first_error(&parts), Some(frames::error("OOM x")));
}

#[test]
fn a_question_about_channels_leaves_a_transaction_its_ticket() {
    let part = |words: &[&str]| {
        let request = frames::request(words);
        frames::with_args(&request, |args| {
            Part::of(
                &commands::route(args).unwrap(),
                args,
                request.clone(),
                &ScriptBodies::default(),
            )
        })
    };
    let (write, question) = (part(&["INCR", "n"]), part(&["PUBSUB", "NUMSUB", "news"]));
    assert!(Part::transaction(write.slot, &[&write, &question]).takes_ticket);
}

use super::HistoryVerdict::{Linearizable, Wrong};
use super::model::KeyState;
use super::*;

const A: WriteStamp = WriteStamp(1);
const B: WriteStamp = WriteStamp(2);
const DONE: Result<ModelAnswer, RequestError> = Ok(ModelAnswer::Done(true));

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn entry(span: Range<u64>, op: Op, outcome: Result<ModelAnswer, RequestError>) -> HistoryEntry {
    HistoryEntry { span: ms(span.start)..ms(span.end), node: String::new(), op, outcome }
}

fn saw(at: u64, value: Option<WriteStamp>) -> HistoryEntry {
    entry(at..at + 1, Op::Get, Ok(ModelAnswer::Value(value)))
}

fn check(entries: &[HistoryEntry]) -> HistoryVerdict {
    KeyHistory { entries: entries.to_vec(), ..KeyHistory::default() }.check()
}

#[test]
fn a_stale_read_is_wrong_and_is_named() {
    let (first, second) = (entry(0..1, Op::Set(A), DONE), entry(2..3, Op::Set(B), DONE));
    assert_eq!(check(&[first, second, saw(4, Some(A)), saw(6, Some(B))]), Wrong(2));
}

#[test]
fn an_open_write_may_land_late_or_never_but_not_flicker() {
    let open = || entry(0..1, Op::Set(A), Err(RequestError::TimedOut));
    assert_eq!(check(&[open(), saw(2, None)]), Linearizable);
    assert_eq!(check(&[open(), saw(2, None), saw(4, Some(A))]), Linearizable);
    assert_eq!(check(&[open(), saw(2, Some(A)), saw(4, None)]), Wrong(2));
}

#[test]
fn a_refused_write_must_never_show() {
    let refused = entry(0..1, Op::Set(A), Err(RequestError::Refused("TRYAGAIN".into())));
    assert_eq!(check(&[refused, saw(2, Some(A))]), Wrong(1));
}

#[test]
fn a_key_expires_on_time_and_stays_gone() {
    let log_in = || entry(0..10, Op::LogIn(A, ms(50)), DONE);
    assert_eq!(check(&[log_in(), saw(52, Some(A)), saw(55, None)]), Linearizable);
    assert_eq!(check(&[log_in(), saw(40, None)]), Wrong(1));
    assert_eq!(check(&[log_in(), saw(70, Some(A))]), Wrong(1));
    assert_eq!(check(&[log_in(), saw(52, None), saw(55, Some(A))]), Wrong(2));
}

#[test]
fn clocks_that_are_far_apart_neither_excuse_a_key_nor_stall_the_search() {
    let renewal = |n: u64| entry(2 * n..2 * n + 1, Op::Renew(WriteStamp(n + 1), ms(50)), DONE);
    let seen_at = |at| {
        let mut entries = vec![entry(0..1, Op::LogIn(A, ms(50)), DONE)];
        entries.extend((1..100).map(renewal).chain([saw(at, Some(A))]));
        KeyHistory { entries, clock_error: ms(2500), ..KeyHistory::default() }.check()
    };
    assert_eq!([2700, 2800].map(seen_at), [Linearizable, Wrong(100)]);
}

#[test]
fn an_item_is_never_in_both_bags_or_in_neither() {
    let after_open_move = |bags| {
        let moving = Op::Move { item: Item(0), from: 0, by: MoveMethod::Script };
        check(&[
            entry(0..1, Op::Mint(Item(0)), DONE),
            entry(2..3, moving, Err(RequestError::TimedOut)),
            entry(4..5, Op::Look, Ok(ModelAnswer::Bags(bags))),
        ])
    };
    assert_eq!([[1, 0], [0, 1]].map(after_open_move), [Linearizable; 2]);
    assert_eq!([[1, 1], [0, 0]].map(after_open_move), [Wrong(2); 2]);
}

#[test]
fn a_key_may_vanish_only_once_its_loss_is_accepted() {
    let vanishing = |at| {
        let entries = vec![entry(0..1, Op::Set(A), DONE), saw(at, None)];
        KeyHistory { entries, wipes: vec![ms(10)..ms(20)], ..KeyHistory::default() }.check()
    };
    assert_eq!([5, 15].map(vanishing), [Wrong(1), Linearizable]);
}

/// Whether some order of `left` respects real time and explains every answer.
fn has_an_order(state: KeyState, left: &[&HistoryEntry]) -> bool {
    let goes_next = |index: usize| {
        let (mut rest, (due, next)) = (left.to_vec(), state.apply(left[index].op));
        let first = rest.remove(index);
        rest.iter().all(|other| other.is_open() || other.span.end >= first.span.start)
            && (first.is_open() || matches!(first.op, Op::Expire(_)) || first.outcome == Ok(due))
            && has_an_order(next, &rest)
    };
    left.is_empty() || (0..left.len()).any(goes_next)
}

#[test]
fn porcupine_agrees_with_trying_every_order() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut legal = 0;
    for _ in 0..5000 {
        let random_entry = |_| {
            let (start, stamp) = (rng.u64(..12), WriteStamp(rng.u64(..2)));
            let seen = Ok(ModelAnswer::Value(rng.bool().then(|| WriteStamp(rng.u64(..2)))));
            let (op, outcome) = match rng.u8(..5) {
                0 => (Op::Set(stamp), DONE),
                1 => (Op::Set(stamp), Err(RequestError::TimedOut)),
                2 => (Op::Delete, Ok(ModelAnswer::Done(rng.bool()))),
                3 => (Op::Swap(stamp), seen),
                _ => (Op::Get, seen),
            };
            entry(start..start + rng.u64(1..6), op, outcome)
        };
        let entries: Vec<_> = (0..6).map(random_entry).collect();
        let expected = has_an_order(KeyState::default(), &Vec::from_iter(&entries));
        assert_eq!(check(&entries) == Linearizable, expected, "{entries:#?}");
        legal += usize::from(expected);
    }
    assert!((1000..4000).contains(&legal), "both verdicts must be common: {legal}");
}

#[test]
fn ticks_agree_with_trying_every_moment_for_each_expiry() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut legal = 0;
    for _ in 0..5000 {
        let random_entry = |n| {
            let (start, life) = (rng.u64(..24), ms(rng.u64(6..12)));
            let done =
                if rng.u8(..4) == 0 { Err(RequestError::TimedOut) } else { Ok(rng.u8(..3) > 0) };
            let done = done.map(ModelAnswer::Done);
            let (op, outcome) = match rng.u8(..6) {
                0..3 => (Op::LogIn(WriteStamp(n), life), done),
                3 => (Op::Renew(WriteStamp(n), life), done),
                4 => (Op::Persist, done),
                _ => {
                    (Op::Get, Ok(ModelAnswer::Value(rng.bool().then(|| WriteStamp(rng.u64(..4))))))
                }
            };
            entry(start..start + rng.u64(1..6), op, outcome)
        };
        let entries: Vec<_> = (0..4).map(random_entry).collect();
        let expiries: Vec<_> = entries.iter().filter_map(expiry_of).collect();
        let all: Vec<_> = entries.iter().chain(&expiries).collect();
        let expected = has_an_order(KeyState::default(), &all);
        assert_eq!(check(&entries) == Linearizable, expected, "{entries:#?}");
        legal += usize::from(expected);
    }
    assert!((500..4500).contains(&legal), "both verdicts must be common: {legal}");
}

fn expiry_of(write: &HistoryEntry) -> Option<HistoryEntry> {
    let (Op::LogIn(stamp, life) | Op::Renew(stamp, life)) = write.op else { return None };
    let end = if write.is_open() { NEVER } else { write.span.end + life };
    let span = write.span.start + life..end;
    Some(HistoryEntry { span, node: String::new(), op: Op::Expire(stamp), outcome: DONE })
}

//! Copies of a lane that are taken while it is being written.

use stripewell_stripe::{CopyProgress, Geometry, ImageError, LaneImage};

use crate::NODE_Q;
use crate::fixture::{LENGTH, TestStripe};

/// Copies lane 0, and calls `meanwhile` before each span.
fn copy(stripe: &mut TestStripe, mut meanwhile: impl FnMut(&mut TestStripe)) -> LaneImage {
    stripe.owner(0).start_backup_log();
    let (mut spans, mut progress) = (Vec::new(), CopyProgress::Next(0));
    while let CopyProgress::Next(first) = progress {
        meanwhile(stripe);
        progress = stripe.copy_saved_pages(0, first, &mut spans);
    }
    assert_eq!(progress, CopyProgress::Finished);
    let mut image = LaneImage::new(Geometry::MINIATURE, u32::MAX);
    image.add_spans(&spans).unwrap();
    image
}

#[test]
fn a_copy_and_its_log_give_the_lane_though_every_span_is_of_another_position() {
    let (mut stripe, mut fill) = (TestStripe::new(), 1);
    let mut image = copy(&mut stripe, |stripe| {
        fill += 1;
        stripe.write(0, 100, &[fill; 800]).unwrap();
        stripe.deliver();
    });
    assert_eq!(image.verified_bytes(0), Err(ImageError::Malformed), "the log is needed");
    assert_eq!(
        image.replay(&stripe.owner(0).take_backup_log(7, Vec::new()).concat(), 0),
        Ok(false)
    );
    assert_eq!(image.verified_bytes(0), Ok(stripe.owner(0).bytes()));
}

#[test]
fn a_copy_leaves_out_unsaved_writes_even_if_they_emptied_the_lane() {
    let mut stripe = TestStripe::new();
    stripe.stall(0, NODE_Q);
    stripe.write(0, 10, &[9]).unwrap();
    stripe.empty(0);
    let mut image = copy(&mut stripe, TestStripe::deliver);
    assert_eq!(stripe.owner(0).backup_log_bytes(), 0);
    assert_eq!(image.verified_bytes(0), Ok(&[1; LENGTH as usize][..]));

    stripe.heal();
    stripe.deliver();
    image.replay(&stripe.owner(0).take_backup_log(0, Vec::new()).concat(), 0).unwrap();
    assert_eq!(image.verified_bytes(0), Ok(&[][..]));
}

#[test]
fn a_replay_stops_at_a_label_and_refuses_a_gap() {
    let mut stripe = TestStripe::new();
    let (mut early, mut gapped) = (copy(&mut stripe, |_| {}), copy(&mut stripe, |_| {}));
    let logs = [5, 6, 7].map(|label| {
        stripe.write(0, 0, &[label]).unwrap();
        stripe.deliver();
        stripe.owner(0).take_backup_log(label.into(), Vec::new()).concat()
    });
    assert_eq!(early.replay(&logs.concat(), 6), Ok(true));
    assert_eq!(early.verified_bytes(0).unwrap()[0], 6);
    assert_eq!(gapped.replay(&logs[1], 9), Err(ImageError::Malformed));
    assert_eq!(gapped.replay(&[&*logs[0], &logs[2]].concat(), 9), Err(ImageError::Malformed));
}

#[test]
fn a_write_that_is_retracted_is_never_in_a_backup_though_every_parity_holds_it_first() {
    let mut stripe = TestStripe::new();
    let mut early = copy(&mut stripe, |_| {});
    stripe.stall(0, NODE_Q);
    let position = stripe.write(0, 10, &[9]).unwrap();
    assert!(stripe.retract(0));
    stripe.deliver();
    while stripe.in_flight(0, NODE_Q) > 1 {
        assert!(stripe.trickle(0, NODE_Q));
        stripe.deliver();
    }
    assert!(stripe.owner(0).stable() < position);
    early.replay(&stripe.owner(0).take_backup_log(0, Vec::new()).concat(), 0).unwrap();
    let mut late = copy(&mut stripe, |_| {});
    assert_eq!([&mut early, &mut late].map(|it| it.verified_bytes(0).unwrap()[10]), [1, 1]);

    stripe.heal();
    stripe.deliver();
    late.replay(&stripe.owner(0).take_backup_log(0, Vec::new()).concat(), 0).unwrap();
    assert_eq!(late.verified_bytes(0), Ok(stripe.owner(0).bytes()));
}

/// Every word of a copy and of its log in turn is given each value that is likely to be at a limit.
#[test]
fn no_number_in_a_copy_or_its_log_is_trusted() {
    let (mut stripe, mut spans, mut progress) =
        (TestStripe::new(), Vec::new(), CopyProgress::Next(0));
    stripe.owner(0).start_backup_log();
    loop {
        stripe.write(0, 100, &[spans.len() as u8 | 2; 40]).unwrap();
        stripe.deliver();
        let CopyProgress::Next(first) = progress else { break };
        progress = stripe.copy_saved_pages(0, first, &mut spans);
    }
    let sound = [spans, stripe.owner(0).take_backup_log(0, Vec::new()).concat()];
    let read = |[spans, log]: &[Vec<u8>; 2]| {
        let mut image = LaneImage::new(Geometry::MINIATURE, u32::MAX);
        image.add_spans(spans)?;
        image.replay(log, 0)?;
        image.verified_bytes(0).map(<[u8]>::len)
    };
    assert_eq!(read(&sound), Ok(LENGTH as usize));

    let capacity = u64::from(Geometry::MINIATURE.capacity_bytes);
    for (which, at) in (0..2).flat_map(|it| (0..sound[it].len()).map(move |at| (it, at))) {
        for value in [0, 1, 3, capacity / 16, capacity - 1, capacity + 1, 1 << 31, u64::MAX] {
            for size in [4, 8] {
                let mut forged = sound.clone();
                forged[which][at..]
                    .iter_mut()
                    .zip(&value.to_le_bytes()[..size])
                    .for_each(|(to, from)| *to = *from);
                assert!(read(&forged).unwrap_or(0) <= capacity as usize);
            }
        }
    }
}

/// A log of values that are all zeros grows its lane as fast, and such pages take no memory.
#[test]
fn a_lane_that_has_grown_by_zeros_is_read_with_no_memory_to_spare() {
    let capacity = Geometry::MINIATURE.capacity_bytes;
    let log = [0, 0, 1, 0, 8, capacity, 0].map(u32::to_le_bytes).concat();
    let mut image = LaneImage::new(Geometry::MINIATURE, 0);
    image.add_spans(&[0; 20]).unwrap();
    image.replay(&log, 0).unwrap();
    assert_eq!(image.verified_bytes(0).map(<[u8]>::len), Ok(capacity as usize));
}

#[test]
fn a_log_is_refused_before_it_writes_to_more_pages_than_can_be_spared() {
    const PAGES: u32 = 1000;
    let page_bytes = 1u32 << Geometry::REAL.page_shift;
    let extent =
        |page| [&(u64::from(page * page_bytes) | 1 << 33).to_le_bytes()[..], &[7]].concat();
    let delta = Vec::from_iter((0..PAGES).flat_map(extent));
    let size = delta.len() as u32;
    let headers = [0, 0, 1, 0, size + 8, PAGES * page_bytes, size].map(u32::to_le_bytes).concat();
    let log = [headers, delta].concat();
    let replay = |spare_bytes| {
        let mut image = LaneImage::new(Geometry::REAL, spare_bytes);
        image.add_spans(&[0; 20]).unwrap();
        image.replay(&log, 0)
    };
    assert_eq!(replay(PAGES * page_bytes), Ok(false));
    assert_eq!(replay(PAGES * page_bytes / 2), Err(ImageError::TooLarge));
}

//! Cuts the slots of a batch's sources into the lanes of its targets.
//!
//! A lane's slots are consecutive, and a parity is as long as the longest lane of its stripe. So each run of
//! slots is cut into equal pieces, and pieces of one size are put together.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;

pub(super) type Slots = Range<u16>;

/// The slots of each data lane of each new stripe. The `old` lanes are in order. A new stripe has `k` lanes of
/// about `lane_slots`, but the last has fewer if there are too few slots for more.
pub(super) fn cut(old: impl Iterator<Item = Slots>, k: usize, lane_slots: f64) -> Vec<Vec<Slots>> {
    let join = |one: Slots, next: Slots| match one.end == next.start {
        true => Ok(one.start..next.end),
        false => Err((one, next)),
    };
    let runs = Vec::from_iter(old.coalesce(join));
    let pieces = cut_runs(&runs, lane_count(&runs, k, lane_slots));

    let in_order = deal(&pieces, k);
    let longest_first = Vec::from_iter(pieces.into_iter().sorted_by_key(|it| Reverse(it.len())));
    let mut by_size = Vec::new();
    for (_, stripes) in &longest_first.chunks(k).chunk_by(|lanes| lanes[0].len()) {
        let pieces = stripes.flatten().cloned().sorted_by_key(|it| it.start);
        by_size.extend(deal(pieces.as_slice(), k));
    }
    if parity_slots(&by_size) < parity_slots(&in_order) { by_size } else { in_order }
}

/// The lanes that the runs would make each by itself, rounded to whole stripes.
fn lane_count(runs: &[Slots], k: usize, lane_slots: f64) -> usize {
    let slots: usize = runs.iter().map(|run| run.len()).sum();
    let lanes_of = |run: &Slots| (run.len() as f64 / lane_slots).round().max(1.0) as usize;
    let wanted_stripes = ((runs.iter().map(lanes_of).sum::<usize>() + k / 2) / k).min(slots / k);
    (wanted_stripes.max(runs.len().div_ceil(k)) * k).min(slots)
}

fn cut_runs(runs: &[Slots], lanes: usize) -> Vec<Slots> {
    let mut counts = vec![1; runs.len()];
    for _ in runs.len()..lanes {
        let piece_slots = |&index: &usize| runs[index].len() as f64 / counts[index] as f64;
        let coarsest = (0..runs.len()).max_by(|a, b| piece_slots(a).total_cmp(&piece_slots(b)));
        counts[coarsest.expect("a batch has slots")] += 1;
    }
    let pieces_of = |(run, count): (&Slots, usize)| {
        let (start, length) = (run.start, run.len());
        let bounds = (0..=count).map(move |index| start + (length * index / count) as u16);
        bounds.tuple_windows().map(|(start, end)| start..end)
    };
    runs.iter().zip(counts).flat_map(pieces_of).collect()
}

/// Gives each place consecutive pieces, so that its holder has one range in `CLUSTER SLOTS` for all the stripes.
fn deal(pieces: &[Slots], k: usize) -> Vec<Vec<Slots>> {
    let stripes = pieces.len().div_ceil(k);
    (0..stripes)
        .map(|stripe| pieces.iter().skip(stripe).step_by(stripes).cloned().collect())
        .collect()
}

fn parity_slots(stripes: &[Vec<Slots>]) -> usize {
    stripes.iter().filter_map(|lanes| lanes.iter().map(|it| it.len()).max()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_goes_to_one_lane_whatever_the_shapes() {
        for (lanes, size, gap, k, wanted) in
            itertools::iproduct!([1, 4, 7, 20], [1, 2, 5, 26], [0, 3], [2, 6, 10], [1.0, 2.0, 40.0])
        {
            let old = || (0..lanes).map(|lane| lane * (size + gap)..lane * (size + gap) + size);
            let stripes = cut(old(), k, wanted);
            assert!(stripes.iter().all(|it| (1..=k).contains(&it.len())));
            assert!(stripes.iter().flatten().all(|lane| !lane.is_empty()));
            itertools::assert_equal(
                stripes.into_iter().flatten().flatten().sorted(),
                old().flatten(),
            );
        }
    }

    #[test]
    fn lanes_that_split_unevenly_waste_no_parity() {
        let stripes = cut((0..20).map(|lane| 100 * lane..100 * lane + 5), 10, 2.5);
        assert_eq!((stripes.len(), parity_slots(&stripes)), (4, 10));
    }
}

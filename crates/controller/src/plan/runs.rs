//! Shares stripes among pods, or among a pod's groups, in a few long runs.
//!
//! Stripes whose slots follow each other make one range of `CLUSTER SLOTS` for each data node of their group.
//! Every client reads that map again and again, so each *bin* keeps to a few runs of stripes, and grows
//! at their ends (`journal/783`).
//!
//! ```text
//! A A A A B B B B C C C C      A new bin begins a run where two others meet, and takes from both.
//! A A A N N B B B C C C C      It may begin another at C, or else
//! A A A N N N B B B C C C      take more from B, which takes as much from C.
//! ```

use std::collections::{BTreeMap, VecDeque};

use cluster::StripeId;

/// One stripe, in the order of the slots.
pub(super) struct Cell<Bin> {
    pub stripe: StripeId,
    pub weight: u32,
    /// It is `None` for a stripe that must be given a bin.
    pub bin: Option<Bin>,
    pub is_movable: bool,
    /// Whether its slots follow those of the cell before.
    pub follows: bool,
}

#[derive(Clone, Copy)]
struct BinLoad {
    size: f64,
    weight: f64,
}

/// A cell at the end of its run, and the bin on its other side, if there is one.
#[derive(Clone, Copy)]
struct RunEnd<Bin> {
    index: usize,
    run_cells: usize,
    beside: Option<Option<Bin>>,
}

pub(super) struct Runs<Bin> {
    cells: Vec<Cell<Bin>>,
    bins: BTreeMap<Bin, BinLoad>,
    /// Once the bins have this many runs on average, one that has as many begins no more if it can avoid that.
    most_runs: f64,
    mean_level: f64,
}

impl<Bin: Copy + Ord> Runs<Bin> {
    pub fn new(
        cells: Vec<Cell<Bin>>,
        sizes: impl IntoIterator<Item = (Bin, f64)>,
        most_runs: f64,
    ) -> Self {
        let empty = sizes.into_iter().map(|(bin, size)| (bin, BinLoad { size, weight: 0.0 }));
        let mut bins = BTreeMap::from_iter(empty);
        let mut total_weight = 0.0;
        for cell in &cells {
            total_weight += f64::from(cell.weight);
            if let Some(bin) = cell.bin {
                bins.get_mut(&bin).expect("every bin has a size").weight += f64::from(cell.weight);
            }
        }
        let mean_level = total_weight / bins.values().map(|it| it.size).sum::<f64>();
        Self { cells, bins, most_runs, mean_level }
    }

    /// Evens the bins out, and returns each stripe's.
    ///
    /// Each transfer leaves both bins lower than the higher was, so this ends.
    pub fn balance(mut self) -> impl Iterator<Item = (StripeId, Bin)> {
        let mut is_changing = true;
        while is_changing {
            is_changing = false;
            let mut lightest_first = Vec::from_iter(self.bins.keys().copied());
            lightest_first
                .sort_by(|&a, &b| self.level(Some(a), 0.0).total_cmp(&self.level(Some(b), 0.0)));
            // One bin is filled at a time, or else each would cut the others off from their donors.
            for to in lightest_first {
                while let Some(transfers) = self.next_transfers(to) {
                    transfers.into_iter().for_each(|(index, bin)| self.assign(index, bin));
                    is_changing = true;
                }
            }
        }
        self.cells.into_iter().filter_map(|cell| Some((cell.stripe, cell.bin?)))
    }

    /// A bin's weight over its size, with `extra` weight. Stripes with no bin are infinitely high.
    fn level(&self, bin: Option<Bin>, extra: f64) -> f64 {
        bin.map_or(f64::INFINITY, |bin| (self.bins[&bin].weight + extra) / self.bins[&bin].size)
    }

    /// Whether `to` should have this cell's weight, rather than the cell's bin.
    fn helps(&self, index: usize, to: Bin) -> bool {
        let Cell { bin: from, weight, .. } = self.cells[index];
        if self.level(Some(to), weight.into()) >= self.level(from, 0.0) {
            return false;
        }
        let half = f64::from(weight) / 2.0;
        let (high, low) = (self.level(from, -half), self.level(Some(to), half));
        let levels = || self.bins.keys().map(|&bin| self.level(Some(bin), 0.0));
        // A bin passes the mean only for the sake of an extreme, or it would have to undo that later.
        let may_give = high >= self.mean_level
            || (self.is_all_assigned() && levels().all(|it| it <= self.level(from, 0.0)));
        let may_take = low <= self.mean_level || levels().all(|it| it >= self.level(Some(to), 0.0));
        may_give && may_take
    }

    fn is_all_assigned(&self) -> bool {
        self.cells.iter().all(|cell| cell.bin.is_some())
    }

    /// The changes of bin that give `to` one more stripe, if it should have one.
    fn next_transfers(&self, to: Bin) -> Option<Vec<(usize, Bin)>> {
        let ends = self.run_ends();
        let donors = Vec::from_iter(ends.iter().filter(|end| self.helps(end.index, to)));
        // A short run is given first, since it may then vanish.
        let adjacent = donors.iter().filter(|end| end.beside == Some(Some(to)));
        if let Some(end) = adjacent.min_by_key(|end| end.run_cells) {
            return Some(vec![(end.index, to)]);
        }
        // A new run is best begun between the two bins that have most to give.
        let surplus =
            |bin| (self.level(bin, 0.0) - self.mean_level).clamp(0.0, self.mean_level * 1e3);
        let supply = |end: &RunEnd<Bin>| {
            surplus(self.cells[end.index].bin) + end.beside.map_or(0.0, surplus)
        };
        let new_run = donors.iter().max_by(|a, b| supply(a).total_cmp(&supply(b)))?;
        let through_others = if self.may_begin_run(to) { None } else { self.chain(to, &ends) };
        through_others.or(Some(vec![(new_run.index, to)]))
    }

    fn runs(&self) -> impl Iterator<Item = &[Cell<Bin>]> {
        self.cells.chunk_by(|one, next| next.follows && one.bin == next.bin)
    }

    /// A chain moves more stripes than a new run, so it is taken only once there are many runs.
    fn may_begin_run(&self, bin: Bin) -> bool {
        let own = self.runs().filter(|run| run[0].bin == Some(bin)).count() as f64;
        let mean = self.runs().count() as f64 / self.bins.len() as f64;
        own.min(mean) < self.most_runs
    }

    /// The movable ends of all runs.
    fn run_ends(&self) -> Vec<RunEnd<Bin>> {
        let mut ends = Vec::new();
        let mut first = 0;
        for run in self.runs() {
            let after = first + run.len();
            let before = run[0].follows.then(|| self.cells[first - 1].bin);
            let behind = self.cells.get(after).filter(|it| it.follows).map(|it| it.bin);
            for (index, beside) in [(first, before), (after - 1, behind)] {
                if self.cells[index].is_movable {
                    ends.push(RunEnd { index, run_cells: run.len(), beside });
                }
            }
            first = after;
        }
        ends
    }

    /// The shortest chain of neighbours from `to` to a bin that should give, in which each takes a stripe from
    /// the next. All weigh the same, so that the bins in between keep their levels.
    fn chain(&self, to: Bin, ends: &[RunEnd<Bin>]) -> Option<Vec<(usize, Bin)>> {
        let mut reached = vec![to];
        let mut queue = VecDeque::from([(to, Vec::<(usize, Bin)>::new())]);
        while let Some((taker, chain)) = queue.pop_front() {
            for end in ends.iter().filter(|end| end.beside == Some(Some(taker))) {
                let cell = &self.cells[end.index];
                if chain.first().is_some_and(|&(first, _)| self.cells[first].weight != cell.weight)
                {
                    continue;
                }
                let longer = [&chain[..], &[(end.index, taker)]].concat();
                if self.helps(end.index, to) {
                    return Some(longer);
                }
                if let Some(giver) = cell.bin.filter(|giver| !reached.contains(giver)) {
                    reached.push(giver);
                    queue.push_back((giver, longer));
                }
            }
        }
        None
    }

    fn assign(&mut self, index: usize, bin: Bin) {
        let cell = &mut self.cells[index];
        let weight = f64::from(cell.weight);
        if let Some(former) = cell.bin.replace(bin) {
            self.bins.entry(former).and_modify(|it| it.weight -= weight);
        }
        self.bins.entry(bin).and_modify(|it| it.weight += weight);
    }
}

//! Serves the reads of a slot whose journal cannot be applied, as in a stripe that refuses writes (`journal/3403`).

use cluster::MonoTime;
use cluster::timeouts::REQUEST_HOLD_TIMEOUT;
use commands::TxnBody;
use keyspace::{JournalView, Keyspace, TxnAbort, ViewUse};
use probes::{RarePath, reach};
use stripe::Position;

use super::handle::LaneHandle;
use super::txn::{ReplyGate, TxnDenial, TxnOptions};

const BUSY: TxnDenial = TxnDenial::Aborted(TxnAbort::Busy);

/// A view, and the generation and the position of the lane for which it is true.
pub struct DatedView {
    view: JournalView,
    date: (u64, Position),
}

impl LaneHandle<'_> {
    fn date(&self) -> (u64, Position) {
        (self.data.generation, self.data.owner.position())
    }

    /// Takes the lane's view, unless the lane has changed since.
    fn take_view(&mut self) -> Option<Box<DatedView>> {
        let date = self.date();
        self.data.progress.journal_view.take().filter(|it| it.date == date)
    }

    /// Whether the lane is known to have a journal.
    pub fn has_journal(&mut self, options: TxnOptions) -> bool {
        let mut has_journal = false;
        self.data.owner.is_serving()
            && (self
                .dry_run(options, &mut |keys| keys.pass_journal(None).map(|it| has_journal = it)))
            .is_ok()
            && has_journal
    }

    /// Applies the next batch of the journal to the lane's view, and returns whether there is more.
    pub fn advance_view(&mut self, options: TxnOptions) -> Result<bool, TxnDenial> {
        if !self.data.owner.is_serving() || self.data.is_closed() {
            return Err(TxnDenial::NotServing);
        }
        let empty = DatedView { view: JournalView::default(), date: self.date() };
        let mut dated = self.take_view().unwrap_or_else(|| empty.into());
        let outcome = match dated.view.is_complete() {
            true => Ok(()),
            false => self.dry_run(options, &mut |keys| keys.advance_view(&mut dated.view)),
        };
        let has_more = !dated.view.is_complete();
        // A panic may have left it half changed.
        let is_sound = outcome != Err(TxnDenial::Aborted(TxnAbort::Panicked));
        self.data.progress.journal_view = is_sound.then_some(dated);
        outcome.map(|()| has_more)
    }

    /// Runs a request that has met the journal on the view instead, if that is ready.
    #[cold]
    pub(super) fn serve_from_view(
        &mut self,
        arrived: MonoTime,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<Option<ReplyGate>, TxnDenial> {
        let mut dated = self.take_view().ok_or(BUSY)?;
        let outcome = match dated.view.is_complete() {
            true => self.read_view(&mut dated.view, arrived, options, work),
            false => Err(BUSY),
        };
        self.data.progress.journal_view = Some(dated);
        let (view_use, gate) = outcome?;
        if view_use != ViewUse::Wrote {
            reach(RarePath::ReadThroughJournal);
            return Ok(gate);
        }
        // A write waits for the journal as long as for any failover, and is then told what stops that.
        let stall = self.data.progress.journal_stall;
        Err(match stall.filter(|it| options.now - it.since >= REQUEST_HOLD_TIMEOUT) {
            Some(_) if !self.data.is_writable() => TxnDenial::Unprotected,
            Some(stall) if stall.lacks_room => TxnDenial::Aborted(TxnAbort::Full),
            _ => BUSY,
        })
    }

    /// No expiry can be saved in the slot, so a read that meets one runs again at a time that witnesses keep.
    fn read_view(
        &mut self,
        view: &mut JournalView,
        arrived: MonoTime,
        options: TxnOptions,
        work: TxnBody<'_>,
    ) -> Result<(ViewUse, Option<ReplyGate>), TxnDenial> {
        let last_use = std::cell::Cell::new(ViewUse::Read);
        let on_view =
            &mut |keys: &mut Keyspace<'_>| keys.read_view(view, work).map(|it| last_use.set(it));
        let outcome = self.attempt::<false>(self.data.unix_ms(options), false, on_view)?;
        assert!(!outcome.wrote, "nothing that runs on a view reaches the lane");
        if last_use.get() != ViewUse::Expired {
            return Ok((last_use.get(), self.gate_after(outcome)));
        }
        self.read_at_floor(arrived, options, on_view)?;
        Ok((last_use.get(), None))
    }
}

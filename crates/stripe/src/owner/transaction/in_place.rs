//! How a transaction goes on once it has outgrown its copies.
//!
//! It reads and writes the lane itself. Its delta is also its undo log: a rollback applies it a second time.
//!
//! Each page is verified when it is first touched. A bit can also flip while the transaction runs, so its end
//! verifies them all once more, with the delta taken out.

use std::ops::Range;

use probes::{RarePath, reach};

use super::copies::PageCopies;
use super::{Changes, TxnError, TxnLane};
use crate::Position;
use crate::delta::{self, Plane, PlaneRange};
use crate::owner::Owner;
use crate::pages::checksum_range;

/// The pages that a transaction has touched, each once, so that reading one value many times over
/// takes no more memory than reading it once.
#[derive(Default)]
pub struct TouchedPages {
    pages: Vec<u32>,
    /// A bitmap of `pages`, indexed by page number.
    seen: Vec<u64>,
    /// How many of `pages` have been verified. A page is verified only once, because after a write
    /// its checksum is stale until the commit.
    checked: usize,
}

impl TouchedPages {
    pub fn pages(&self) -> &[u32] {
        &self.pages
    }

    pub fn shrink_buffers(&mut self) {
        self.pages.shrink_to(1 << 10);
    }

    fn add(&mut self, pages: Range<u32>) {
        for page in pages {
            if self.seen.len() <= page as usize / 64 {
                self.seen.resize(page as usize / 64 + 1, 0);
            }
            let (word, bit) = (&mut self.seen[page as usize / 64], 1 << (page % 64));
            if *word & bit == 0 {
                *word |= bit;
                self.pages.push(page);
            }
        }
    }

    /// Verifies the pages that are not yet verified, and returns the first corrupt one.
    fn find_corrupt(&mut self, is_valid: impl Fn(u32) -> bool) -> Option<u32> {
        while let Some(&page) = self.pages.get(self.checked) {
            if !is_valid(page) {
                return Some(page);
            }
            self.checked += 1;
        }
        None
    }

    fn clear(&mut self) {
        self.pages.drain(..).for_each(|page| self.seen[page as usize / 64] = 0);
        self.checked = 0;
    }
}

impl TxnLane<'_> {
    /// Adds the delta so far to the lane, whose pages then equal the copies. If it fails, nothing has changed.
    pub(super) fn leave_copies(&mut self, copies: &PageCopies) -> Result<(), TxnError> {
        if self.has_lost_the_past {
            return Err(TxnError::Pending);
        }
        let Changes { delta, touched, .. } = &mut *self.changes;
        if !delta.bytes.is_empty() {
            let Owner { log, pages, .. } = &mut *self.owner;
            let undo = &mut self.io.shared_buffers().undo;
            if !log.make_room_to_save(delta.bytes.len(), undo) {
                return Err(TxnError::Full);
            }
            log.save_old_bytes(delta::ranges(&delta.bytes), pages, undo);
            pages.xor_delta(&delta.bytes);
        }
        reach(RarePath::OutgrewCopies);
        let touched = touched.get_mut();
        copies.pages().for_each(|page| touched.add(page..page + 1));
        touched.checked = touched.pages.len();
        copies.close();
        Ok(())
    }

    pub(super) fn read_in_place(&self, offset: u32, length: u32) -> Result<&[u8], TxnError> {
        self.touch(offset, length)?;
        Ok(&self.owner.pages.bytes()[offset as usize..][..length as usize])
    }

    pub(super) fn write_in_place(&mut self, offset: u32, new: &[u8]) -> Result<(), TxnError> {
        let (geometry, length) = (*self.owner.pages.geometry(), new.len() as u32);
        if !self.owner.cached.is_empty() && !self.owner.uncache(geometry.pages_of(offset, length)) {
            return self.write_to_cache(offset, new);
        }
        if self.is_present(offset, length) {
            self.owner.pages.populate_if_long(offset as usize..offset as usize + new.len());
        }
        self.touch(offset, length)?;
        let (Owner { log, pages, .. }, delta) = (&mut *self.owner, &mut self.changes.delta);
        if delta.bytes.len() + new.len() > geometry.delta_bytes {
            return Err(TxnError::Full);
        }
        let (undo, mut done) = (&mut self.io.shared_buffers().undo, 0);
        while let old = &pages.bytes()[offset as usize..][..new.len()]
            && let Some(changed) = delta::next_change(old, new, done)
        {
            let at = offset + changed.start as u32;
            let range =
                PlaneRange { plane: Plane::Bytes, offset: at, length: changed.len() as u32 };
            if !log.make_room_to_save(range.encoded_bytes(), undo) {
                return Err(TxnError::Full);
            }
            done = changed.end;
            delta.push_difference(Plane::Bytes, at, &old[changed.clone()], &new[changed.clone()]);
            log.save_old_bytes([range], pages, undo);
            pages.write(at, &new[changed]);
        }
        Ok(())
    }

    /// Like [`Self::write_in_place`], where some page is only cached. Nothing of that page is in the files, so
    /// none of its old bytes are saved there.
    #[cold]
    fn write_to_cache(&mut self, offset: u32, new: &[u8]) -> Result<(), TxnError> {
        self.touch(offset, new.len() as u32)?;
        let geometry = *self.owner.pages.geometry();
        let pages = geometry.pages_of(offset, new.len() as u32);
        if pages.len() > 1 {
            let middle = geometry.bytes_of(pages.start + pages.len() as u32 / 2) as u32;
            let (head, tail) = new.split_at((middle - offset) as usize);
            self.write_in_place(offset, head)?;
            return self.write_in_place(middle, tail);
        }
        if self.changes.delta.bytes.len() + new.len() > geometry.delta_bytes {
            return Err(TxnError::Full);
        }
        let old = &self.owner.pages.bytes()[offset as usize..][..new.len()];
        if old != new {
            self.has_written_cache = true;
            self.changes.delta.push_difference(Plane::Bytes, offset, old, new);
            self.owner.pages.write(offset, new);
        }
        Ok(())
    }

    pub(super) fn commit_in_place(&mut self, length: u32) -> Result<Position, TxnError> {
        let Changes { delta, written, .. } = &mut *self.changes;
        written.clear();
        self.owner.list_pages(&delta.bytes, written);
        let Owner { log, pages, place, .. } = &mut *self.owner;
        let undo = &mut self.io.shared_buffers().undo;
        let checksum_bytes = written.len() * checksum_range(0).encoded_bytes();
        if !log.make_room_to_save(checksum_bytes, undo)
            || !log.make_room_to_write((*place).into(), delta.bytes.len() + checksum_bytes)
        {
            return Err(TxnError::Full);
        }
        log.save_old_bytes(written.iter().map(|&page| checksum_range(page)), pages, undo);
        pages.update_checksums(*place, written, delta);
        self.verify_again()?;
        let delta = &mut self.changes.delta;
        let position = self.owner.publish_applied(&delta.bytes, length, self.io);
        delta.clear();
        Ok(position)
    }

    /// Checks that the pages without this transaction's changes still match their old checksums. A commit
    /// computes the new ones before, so they include no flipped bit that this has not seen.
    pub(super) fn verify_again(&mut self) -> Result<(), TxnError> {
        let Changes { delta, touched, .. } = &mut *self.changes;
        let (touched, changes) = (touched.get_mut(), &delta.bytes[self.undone_bytes..]);
        self.owner.pages.xor_delta(changes);
        let corrupt = touched.pages.iter().copied().find(|&it| !self.owner.checksum_matches(it));
        self.owner.pages.xor_delta(changes);
        corrupt.map_or(Ok(()), |page| Err(self.report_corrupt(page)))
    }

    /// Takes out of the pages whatever has not been committed.
    #[cold]
    pub(super) fn roll_back_in_place(&mut self) {
        self.changes.touched.get_mut().clear();
        if !self.changes.delta.bytes.is_empty() {
            self.owner.pages.xor_delta(&self.changes.delta.bytes);
            self.owner.log.roll_back();
        }
    }

    /// Records an access, and fails if one of its pages is absent or corrupt.
    fn touch(&self, offset: u32, length: u32) -> Result<(), TxnError> {
        if !self.request(offset, length) {
            return Err(TxnError::Pending);
        }
        let mut touched = self.changes.touched.borrow_mut();
        touched.add(self.owner.pages.geometry().pages_of(offset, length));
        let corrupt = touched.find_corrupt(|page| self.owner.checksum_matches(page));
        corrupt.map_or(Ok(()), |page| Err(self.report_corrupt(page)))
    }
}

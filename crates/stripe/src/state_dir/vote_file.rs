//! The file in which a node keeps its vote on the map.
//!
//! A node that finds no vote only loses its say, but one that finds an old vote could break a promise. So the
//! file is numbered, and the number is kept a second time, like that of a lane's commits. A file that was put
//! back, or that could not be replaced, is then refused. [count-commits]
//!
//! ```text
//! | hash: 8 | slot of the count: 4 | count: 8 | the node's record |
//! ```

use std::fs;
use std::path::Path;

use probes::{Rule, follows_rule};

use super::{StateDir, read_hashed};

pub(super) const VOTE_FILE: &str = "vote";
const VOTE_DRAFT_FILE: &str = "vote-draft";

pub(super) struct VoteFile {
    slot: u32,
    number: u64,
    pub record: Vec<u8>,
}

impl VoteFile {
    pub fn read(dir: &Path) -> Option<Self> {
        let contents = read_hashed(&dir.join(VOTE_FILE))?;
        let (slot, rest) = contents.split_first_chunk()?;
        let (number, record) = rest.split_first_chunk()?;
        Some(Self {
            slot: u32::from_le_bytes(*slot),
            number: u64::from_le_bytes(*number),
            record: record.to_vec(),
        })
    }
}

impl StateDir {
    /// Keeps the node's vote. If it cannot be written, the next process finds none.
    pub fn save_vote(&mut self, record: &[u8]) {
        self.vote_count = self.vote_count.take().or_else(|| self.counts.take_free(&self.space));
        let Some(count) = &self.vote_count else { return };
        let number = count.get().wrapping_add(1);
        let contents = [&count.slot().to_le_bytes()[..], &number.to_le_bytes(), record].concat();
        // A rename leaves one whole vote, wherever the process is killed.
        let renamed = self
            .write_hashed(VOTE_DRAFT_FILE, &contents)
            .and_then(|()| fs::rename(self.path.join(VOTE_DRAFT_FILE), self.path.join(VOTE_FILE)));
        if renamed.is_err() {
            // A full tmpfs may still have room where the last vote is.
            _ = fs::remove_file(self.path.join(VOTE_DRAFT_FILE));
            _ = self.write_hashed(VOTE_FILE, &contents);
        }
        count.set(number);
    }

    /// The bytes last passed to [`Self::save_vote`], unless they are gone, damaged, old or distrusted.
    pub fn load_vote(&self) -> Option<Vec<u8>> {
        Some(self.latest_vote_file()?.record)
    }

    /// Takes the slot that has counted the votes, and removes a vote that is old. The recovered lanes must have taken theirs.
    pub(super) fn open_vote_count(&mut self) {
        let slot = VoteFile::read(&self.path).map(|file| file.slot);
        let taken = slot.and_then(|slot| self.counts.take_recovered(slot, &self.space));
        self.vote_count = taken.map(|(count, _)| count).filter(|it| Some(it.slot()) == slot);
        if let Some((count, file)) = self.vote_count.as_ref().zip(self.latest_vote_file()) {
            return count.set(file.number);
        }
        _ = fs::remove_file(self.path.join(VOTE_FILE));
    }

    fn latest_vote_file(&self) -> Option<VoteFile> {
        let count = self.vote_count.as_ref()?;
        let file = VoteFile::read(&self.path).filter(|file| file.slot == count.slot())?;
        // The file is ahead if its process was killed before it could count the vote, or answer with it.
        let is_latest = file.number == count.get() || file.number == count.get().wrapping_add(1);
        (is_latest || !follows_rule(Rule::CountCommits)).then_some(file)
    }
}

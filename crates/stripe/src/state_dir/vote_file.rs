//! The file in which a node keeps its vote on the map.
//!
//! A node that finds no vote only loses its say, but one that finds an old vote could break a promise. So the
//! file is numbered, and the number is kept a second time, like that of a lane's commits. A file that was put
//! back is then refused. [count-commits]
//!
//! ```text
//! | hash: 8 | slot of the count: 4 | count: 8 | the node's record |
//! ```

use std::{fs, io};

use probes::{Rule, follows_rule};
use rustix::io::Errno;

use super::lane_maker::is_shortage;
use super::{StateDir, open_private, overwrite, with_hash};

pub(super) const VOTE_FILE: &str = "vote";

pub(super) struct VoteFile {
    slot: u32,
    number: u64,
    pub record: Vec<u8>,
}

impl VoteFile {
    pub fn parse(contents: &[u8]) -> Option<Self> {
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
    /// Keeps the node's vote. After an error the last vote stands, so the node must not answer with this one.
    ///
    /// Only a shortage is an error. If the directory is gone or forbidden, that may last, and the node must go on voting.
    /// The vote then goes into the file of the last one, which is kept open. Should that fail too, the next process finds
    /// no vote.
    pub fn save_vote(&mut self, record: &[u8]) -> io::Result<()> {
        self.vote_count = self.vote_count.take().or_else(|| self.counts.take_free(&self.space));
        let count = self.vote_count.as_ref().ok_or(Errno::NOSPC)?;
        let number = count.get().wrapping_add(1);
        let contents = [&count.slot().to_le_bytes()[..], &number.to_le_bytes(), record].concat();
        // A full tmpfs may still have room where the last vote is.
        let written = self
            .replace_hashed(VOTE_FILE, &contents)
            .or_else(|_| self.write_hashed(VOTE_FILE, &contents));
        match written {
            Ok(()) => self.last_vote = open_private(&self.path.join(VOTE_FILE), false).ok(),
            Err(error) if is_shortage(&error) => return Err(error),
            Err(_) => self.last_vote.iter().for_each(|it| _ = overwrite(it, &with_hash(&contents))),
        }
        count.set(number);
        Ok(())
    }

    /// Has the next process refuse the vote that is saved now. That needs neither room nor a descriptor.
    pub fn void_vote(&mut self) {
        self.vote_count.iter().for_each(|count| count.set(count.get().wrapping_add(1)));
    }

    /// The bytes last passed to [`Self::save_vote`], unless they are gone, damaged, old or distrusted.
    pub fn load_vote(&self) -> Option<Vec<u8>> {
        Some(self.latest_vote_file()?.record)
    }

    /// Takes the slot that has counted the votes, and removes a vote that is old. The recovered lanes must have taken theirs.
    pub(super) fn open_vote_count(&mut self) {
        let slot = self.read_vote_file().map(|file| file.slot);
        let taken = slot.and_then(|slot| self.counts.take_recovered(slot, &self.space));
        self.vote_count = taken.map(|(count, _)| count).filter(|it| Some(it.slot()) == slot);
        if let Some((count, file)) = self.vote_count.as_ref().zip(self.latest_vote_file()) {
            self.last_vote = open_private(&self.path.join(VOTE_FILE), false).ok();
            return count.set(file.number);
        }
        _ = fs::remove_file(self.path.join(VOTE_FILE));
    }

    fn read_vote_file(&self) -> Option<VoteFile> {
        VoteFile::parse(&self.read_hashed(VOTE_FILE)?)
    }

    fn latest_vote_file(&self) -> Option<VoteFile> {
        let count = self.vote_count.as_ref()?;
        let file = self.read_vote_file().filter(|file| file.slot == count.slot())?;
        // The file is ahead if its process was killed before it could count the vote, or answer with it.
        let is_latest = file.number == count.get() || file.number == count.get().wrapping_add(1);
        (is_latest || !follows_rule(Rule::CountCommits)).then_some(file)
    }
}

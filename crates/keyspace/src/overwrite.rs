//! What a lane's first bytes say of a restore that writes over it in several steps.
//!
//! The restore first posts a *notice*, which leaves every key as it was. Only once that is saved does it
//! erase the superblock's magic number, which its last step writes again. So an owner that finds neither
//! knows that no former owner has damaged the lane, even by a write that has yet to be saved.
//!
//! The notice is a value of the header's lower bound on expiries. Any lower value is valid there, so the
//! format of a lane knows nothing of it.

use std::mem::offset_of;

use zerocopy::IntoBytes;

use crate::header::{HEADER_OFFSET, HEAP_START, KeyspaceHeader};
use crate::superblock::Superblock;

const NOTICE_OFFSET: usize = HEADER_OFFSET as usize + offset_of!(KeyspaceHeader, soonest_expiry_ms);
const POSTED_NOTICE: [u8; 8] = 0_u64.to_le_bytes();
const WITHDRAWN_NOTICE: [u8; 8] = 1_u64.to_le_bytes();

/// How far a lane has been written over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OverwriteStage {
    /// The lane is sound: the overwrite has not begun, or has ended.
    Intact,
    /// The lane is sound, but the first step may have been taken by a write that is not saved.
    Announced,
    /// The lane is neither the old one nor the new one.
    HalfWritten,
}

impl OverwriteStage {
    /// How many of a lane's first bytes tell its stage.
    pub const HEAD_BYTES: u32 = (NOTICE_OFFSET + POSTED_NOTICE.len()) as u32;
    /// What a half-written lane starts with, in place of its superblock's magic number.
    pub const HALF_WRITTEN_MARK: [u8; 8] = [0; 8];

    /// The stage of the lane that starts with `head`.
    pub fn of(head: &[u8]) -> Self {
        if head.starts_with(&Self::HALF_WRITTEN_MARK) {
            Self::HalfWritten
        } else if head.get(NOTICE_OFFSET..).is_some_and(|it| it.starts_with(&POSTED_NOTICE)) {
            Self::Announced
        } else {
            Self::Intact
        }
    }

    /// What an intact lane that starts with `head` must start with instead, to be announced. A lane of no
    /// length must grow to hold that.
    pub fn with_notice(head: &[u8], superblock: &Superblock) -> Vec<u8> {
        let mut head = head.to_vec();
        if head.len() < Self::HEAD_BYTES as usize {
            head = [superblock.as_bytes(), KeyspaceHeader::EMPTY.as_bytes()].concat();
            head.resize(HEAP_START as usize, 0);
        }
        head[NOTICE_OFFSET..][..POSTED_NOTICE.len()].copy_from_slice(&POSTED_NOTICE);
        head
    }

    /// What an announced lane that starts with `head` must start with instead, to be intact again.
    pub fn without_notice(head: &[u8]) -> Vec<u8> {
        assert_eq!(Self::of(head), Self::Announced);
        [&head[..NOTICE_OFFSET], &WITHDRAWN_NOTICE].concat()
    }
}

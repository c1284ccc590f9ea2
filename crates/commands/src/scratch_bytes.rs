//! A copy of one member or element, of which a command in a long script may hold millions.

use std::borrow::Borrow;
use std::ops::Deref;

use crate::coroutine;

/// To free millions takes longer than a turn, and happens wherever the command ends or fails. So dropping one may
/// suspend the script.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScratchBytes(Box<[u8]>);

impl Drop for ScratchBytes {
    #[inline]
    fn drop(&mut self) {
        coroutine::count_small_step();
    }
}

impl From<&[u8]> for ScratchBytes {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(bytes.into())
    }
}

impl Deref for ScratchBytes {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Borrow<[u8]> for ScratchBytes {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

//! Keeps the parts of the program's file that a node does not use out of its resident memory.
//!
//! The file holds every command, and a node runs about a fifth of it. Its pages belong to the page cache, but
//! count towards the bound on memory of each node that has them mapped.

use std::ops::Range;

/// Each piece costs the kernel about 200 bytes. Pieces of 64 KiB would leave 3 MiB more resident (`journal/1412`).
const PIECE_BYTES: usize = 16 << 10;

/// Divides the mapping of the program's code and constants into small pieces.
///
/// At a fault, Linux maps the neighbouring pages too: 64 KiB of them, or a whole folio of the page cache, which
/// can have 2 MiB. But it never passes the end of a mapping. Neighbours stay apart only if their flags differ, so
/// every other piece is marked to be left out of core dumps, as unchanged pages of a file are anyway.
pub fn divide() {
    let piece_bytes = piece_bytes();
    for start in addresses().step_by(piece_bytes).skip(1).step_by(2) {
        advise(start..start + piece_bytes, libc::MADV_DONTDUMP);
    }
}

/// Unmaps the program's code and constants. The pages that are still in use come back from the page cache, while
/// what only starting up or some past failure needed stops counting as resident (`journal/063`).
pub fn unmap() {
    advise(addresses(), libc::MADV_DONTNEED);
}

fn piece_bytes() -> usize {
    PIECE_BYTES.max(rustix::param::page_size())
}

/// The whole pieces of the program's read-only segments.
#[allow(unsafe_code)]
fn addresses() -> Range<usize> {
    unsafe extern "C" {
        static __executable_start: u8;
        static etext: u8;
    }
    let (start, end) = ((&raw const __executable_start).addr(), (&raw const etext).addr());
    start..end - (end - start) % piece_bytes()
}

/// If the kernel refuses the advice, more pages stay resident.
#[allow(unsafe_code)]
fn advise(pieces: Range<usize>, advice: libc::c_int) {
    // SAFETY: the linker puts only read-only segments of the program's file at these addresses. They are
    // never written, so they read the same when they are mapped again.
    unsafe { libc::madvise(std::ptr::without_provenance_mut(pieces.start), pieces.len(), advice) };
}

//! Expands LZF, with which Redis compresses strings of over 20 bytes.
//!
//! ```text
//! 000LLLLL                      L + 1 literal bytes follow
//! LLLDDDDD DDDDDDDD             repeat L + 2 bytes from D + 1 back
//! 111DDDDD LLLLLLLL DDDDDDDD    repeat L + 9 bytes from D + 1 back
//! ```

/// A match reaches back at most this far.
pub const WINDOW_BYTES: usize = 8 << 10;

/// Expands the whole items at the start of `compressed`, and returns their size. `out` ends with the window
/// of what came before. Returns `None` if a match reaches back beyond it.
pub fn expand(compressed: &[u8], out: &mut Vec<u8>) -> Option<usize> {
    let mut done = 0;
    while let Some(control) = compressed.get(done).copied().map(usize::from) {
        let size = if control < 32 { control + 2 } else { 2 + usize::from(control >> 5 == 7) };
        let Some(item) = compressed.get(done + 1..done + size) else { break };
        if control < 32 {
            out.extend_from_slice(item);
        } else {
            let extra = if size == 3 { usize::from(item[0]) } else { 0 };
            let distance = ((control & 31) << 8 | usize::from(item[size - 2])) + 1;
            let start = out.len().checked_sub(distance)?;
            let end = out.len() + (control >> 5) + extra + 2;
            // A match may overlap its own output, which then repeats with the period `distance`.
            while out.len() < end {
                out.extend_from_within(start..out.len().min(start + end - out.len()));
            }
        }
        done += size;
    }
    Some(done)
}

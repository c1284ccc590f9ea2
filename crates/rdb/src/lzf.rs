//! Expands LZF, with which Redis compresses strings of over 20 bytes.
//!
//! ```text
//! 000LLLLL                      L + 1 literal bytes follow
//! LLLDDDDD DDDDDDDD             repeat L + 2 bytes from D + 1 back
//! 111DDDDD LLLLLLLL DDDDDDDD    repeat L + 9 bytes from D + 1 back
//! ```

/// Returns `None` unless `compressed` expands to exactly `length` bytes. If that is over `kept_bytes`, it
/// gives only so many, and does not look at the rest.
pub fn expand(mut compressed: &[u8], length: usize, kept_bytes: usize) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    let next_byte = |bytes: &mut &[u8]| bytes.split_off_first().map(|byte| usize::from(*byte));
    while let Some(control) = next_byte(&mut compressed) {
        if control < 32 {
            out.extend_from_slice(compressed.split_off(..=control)?);
        } else {
            let extra = if control >> 5 == 7 { next_byte(&mut compressed)? } else { 0 };
            let distance = ((control & 31) << 8 | next_byte(&mut compressed)?) + 1;
            let start = out.len().checked_sub(distance)?;
            let end = out.len() + (control >> 5) + extra + 2;
            // A match may overlap its own output, which then repeats with the period `distance`.
            while out.len() < end {
                out.extend_from_within(start..out.len().min(start + end - out.len()));
            }
        }
        if out.len() > length {
            return None;
        }
        if out.len() > kept_bytes {
            out.truncate(kept_bytes);
            return Some(out);
        }
    }
    (out.len() == length).then_some(out)
}

//! Stops trying to compress the kinds of value that do not compress.
//!
//! A value's kind is its first byte, which tells JSON, gzip, a JWT and most binary formats apart. A
//! value that is wrongly passed over is compressed later, in the background.

/// This many failures in a row are forgiven. Each further one doubles the values that are skipped.
const FORGIVEN_FAILURES: u8 = 3;
/// So at least one value in 128 is tried.
const MAX_FAILURES: u8 = FORGIVEN_FAILURES + 7;

pub struct CompressionBackoff([BackoffState; 256]);

#[derive(Clone, Copy, Default)]
struct BackoffState {
    failures: u8,
    to_skip: u8,
}

impl Default for CompressionBackoff {
    fn default() -> Self {
        Self([BackoffState::default(); 256])
    }
}

impl CompressionBackoff {
    #[inline]
    pub fn should_try(&mut self, value: &[u8]) -> bool {
        let state = &mut self.0[usize::from(value[0])];
        state.to_skip.checked_sub(1).map(|fewer| state.to_skip = fewer).is_none()
    }

    pub fn record(&mut self, value: &[u8], has_compressed: bool) {
        let state = &mut self.0[usize::from(value[0])];
        state.failures = if has_compressed { 0 } else { MAX_FAILURES.min(state.failures + 1) };
        state.to_skip = (1 << state.failures.saturating_sub(FORGIVEN_FAILURES)) - 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_kind_backs_off_alone_and_recovers() {
        let mut backoff = CompressionBackoff::default();
        let mut attempts = |value: &[u8], compresses| {
            let mut attempt =
                || backoff.should_try(value).then(|| backoff.record(value, compresses));
            (0..1280).filter_map(|_| attempt()).count()
        };
        assert!(attempts(b"\x1f", false) < 20);
        assert_eq!(attempts(b"{", true), 1280);
        assert!(attempts(b"\x1f", true) > 1280 - 128);
    }
}

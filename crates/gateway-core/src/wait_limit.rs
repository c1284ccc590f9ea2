//! Keeps a blocking command to its timeout, however often it is sent again (journal/1348).

use std::time::Duration;

use bytes::Bytes;
use cluster::MonoTime;
use resp::RequestArgs;

use crate::frames::{self, with_args};

/// A timeout of zero would wait for ever.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

pub struct WaitLimit {
    /// Which word of the request is its timeout.
    index: usize,
    is_in_milliseconds: bool,
    deadline: MonoTime,
}

impl WaitLimit {
    /// There is none if the command waits for ever, or if a node will refuse its timeout.
    pub fn of(name: &str, args: RequestArgs<'_>, now: MonoTime) -> Option<Self> {
        let block_option = || {
            let mut at = 1;
            while !args.get(at)?.eq_ignore_ascii_case(b"block") {
                match &*args[at].to_ascii_lowercase() {
                    b"streams" => return None,
                    b"noack" => at += 1,
                    b"group" => at += 3,
                    _ => at += 2,
                }
            }
            Some(at + 1)
        };
        let (index, is_in_milliseconds) = match name {
            "xread" | "xreadgroup" => (block_option()?, true),
            "blmpop" | "bzmpop" => (1, false),
            _ => (args.len() - 1, false),
        };
        let number: f64 = str::from_utf8(args.get(index)?).ok()?.parse().ok()?;
        let seconds = if is_in_milliseconds { number / 1000.0 } else { number };
        let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|it| !it.is_zero())?;
        Some(Self {
            index,
            is_in_milliseconds,
            deadline: MonoTime(now.0.checked_add(timeout.as_micros().try_into().ok()?)?),
        })
    }

    pub fn has_passed(&self, now: MonoTime) -> bool {
        now >= self.deadline
    }

    /// The same request, with the time that is left.
    pub fn shorten(&self, request: &[u8], now: MonoTime) -> Bytes {
        let left = (self.deadline - now).max(SHORTEST_WAIT);
        let timeout = if self.is_in_milliseconds {
            left.as_millis().to_string()
        } else {
            format!("{:.3}", left.as_secs_f64())
        };
        with_args(request, |args| {
            let mut words = Vec::from_iter(args.iter());
            words[self.index] = timeout.as_bytes();
            frames::request(&words)
        })
    }
}

//! The latest commands that kept the node busy for long.

use std::collections::VecDeque;
use std::rc::Rc;

use resp::{ReplyWriter, RequestArgs};

use crate::arg::ArgExt;

/// With a lower threshold than this, an operator wants to see `Fast` commands too.
const SLOWEST_FAST_COMMAND_US: u64 = 1000;
const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;

#[derive(Clone)]
pub struct SlowLog {
    /// The newest first.
    pub entries: VecDeque<Rc<SlowCommand>>,
    next_id: u64,
    threshold_us: u64,
    max_entries: usize,
}

pub struct SlowCommand {
    id: u64,
    unix_s: u64,
    took_us: u64,
    words: Vec<Vec<u8>>,
    address: String,
    name: String,
}

impl Default for SlowLog {
    fn default() -> Self {
        let mut log =
            Self { entries: VecDeque::new(), next_id: 0, threshold_us: 0, max_entries: 0 };
        let config = cluster::ClusterConfig::default();
        log.configure(config.slowlog_threshold_us, config.slowlog_entries as usize);
        log
    }
}

impl SlowLog {
    pub fn configure(&mut self, threshold_us: Option<u64>, max_entries: usize) {
        self.threshold_us = threshold_us.filter(|_| max_entries > 0).unwrap_or(u64::MAX);
        self.max_entries = max_entries;
        self.entries.truncate(max_entries);
    }

    pub fn wants_fast_commands(&self) -> bool {
        self.threshold_us < SLOWEST_FAST_COMMAND_US
    }

    pub fn record_if_slow(
        &mut self,
        args: RequestArgs<'_>,
        took_us: u64,
        unix_us: u64,
        client_address: &str,
        client_name: &str,
    ) {
        if took_us < self.threshold_us {
            return;
        }
        self.entries.truncate(self.max_entries - 1);
        self.entries.push_front(Rc::new(SlowCommand {
            id: self.next_id,
            unix_s: unix_us / 1_000_000,
            took_us,
            words: truncate_words(args),
            address: client_address.to_owned(),
            name: client_name.to_owned(),
        }));
        self.next_id += 1;
    }
}

impl SlowCommand {
    pub fn write(&self, reply: &mut ReplyWriter<'_>) {
        reply.array(6);
        for number in [self.id, self.unix_s, self.took_us] {
            reply.integer(number as i64);
        }
        reply.bulks(&self.words);
        reply.bulk(&self.address);
        reply.bulk(&self.name);
    }
}

/// How many of a request's first words are sure to hold no password. Even a command that fails here may carry one.
fn public_word_count(args: RequestArgs<'_>) -> usize {
    let is = |index, name| args.get(index).is_some_and(|word: &[u8]| word.is_keyword(name));
    let is_secret_setting = |word: &[u8]| {
        let name = word[..word.len().min(MAX_WORD_BYTES)].to_ascii_lowercase();
        name.ends_with(b"pass") || name.ends_with(b"auth")
    };
    if ["auth", "hello", "once", "migrate"].into_iter().any(|name| is(0, name)) {
        1
    } else if is(0, "acl") && is(1, "setuser") {
        3
    } else if is(0, "config") && is(1, "set") {
        args.iter().take(MAX_WORDS).position(is_secret_setting).map_or(args.len(), |at| at + 1)
    } else {
        args.len()
    }
}

fn truncate_words(args: RequestArgs<'_>) -> Vec<Vec<u8>> {
    let shorten = |word: &[u8]| match word.split_at_checked(MAX_WORD_BYTES) {
        None | Some((_, [])) => word.to_vec(),
        Some((kept, rest)) => {
            [kept, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
        }
    };
    let mut words: Vec<_> = args.iter().take(MAX_WORDS).map(shorten).collect();
    words.iter_mut().skip(public_word_count(args)).for_each(|word| *word = b"(redacted)".to_vec());
    if args.len() > MAX_WORDS {
        words[MAX_WORDS - 1] =
            format!("... ({} more arguments)", args.len() - MAX_WORDS + 1).into();
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_password_is_kept() {
        for (request, shown) in [
            ("ACL SETUSER shop >secret", "ACL SETUSER shop (redacted)"),
            (
                "CONFIG SET timeout 1 RequirePass secret",
                "CONFIG SET timeout 1 RequirePass (redacted)",
            ),
            ("CONFIG SET timeout 1", "CONFIG SET timeout 1"),
            ("ONCE t AUTH secret", "ONCE (redacted) (redacted) (redacted)"),
        ] {
            let mut args = resp::OwnedArgs::default();
            request.split(' ').for_each(|word| args.push(word.as_bytes()));
            assert_eq!(truncate_words(args.as_args()).join(&b' '), shown.as_bytes());
        }
    }
}

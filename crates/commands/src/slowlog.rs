//! The latest commands that kept the node busy for long.

use std::collections::VecDeque;
use std::rc::Rc;

use resp::{ReplyWriter, RequestArgs};

pub const THRESHOLD_US: u64 = 10_000;
pub const MAX_ENTRIES: usize = 128;
const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;

#[derive(Clone, Default)]
pub struct SlowLog {
    /// The newest first.
    pub entries: VecDeque<Rc<SlowCommand>>,
    next_id: u64,
}

pub struct SlowCommand {
    id: u64,
    unix_s: u64,
    took_us: u64,
    words: Vec<Vec<u8>>,
    address: String,
    name: String,
}

impl SlowLog {
    pub fn record_if_slow(
        &mut self,
        args: RequestArgs<'_>,
        took_us: u64,
        unix_us: u64,
        client_address: &str,
        client_name: &str,
    ) {
        if took_us < THRESHOLD_US {
            return;
        }
        self.entries.truncate(MAX_ENTRIES - 1);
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

fn truncate_words(args: RequestArgs<'_>) -> Vec<Vec<u8>> {
    let shorten = |word: &[u8]| match word.split_at_checked(MAX_WORD_BYTES) {
        None | Some((_, [])) => word.to_vec(),
        Some((kept, rest)) => {
            [kept, format!("... ({} more bytes)", rest.len()).as_bytes()].concat()
        }
    };
    let mut words: Vec<_> = args.iter().take(MAX_WORDS).map(shorten).collect();
    if args.len() > MAX_WORDS {
        words[MAX_WORDS - 1] =
            format!("... ({} more arguments)", args.len() - MAX_WORDS + 1).into();
    }
    words
}

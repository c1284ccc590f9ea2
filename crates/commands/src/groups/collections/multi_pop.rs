//! What `LMPOP`, `ZMPOP` and their blocking forms share.

use resp::RequestArgs;

use super::{parse_at_least, parse_key_count};
use crate::arg::ArgExt;
use crate::blocked::Awaited;
use crate::failure::{CommandResult, SYNTAX, fail};
use crate::groups::blocking::{parse_seconds, pop_or_wait};
use crate::request::CommandTxn;

/// Pops up to so many things from one end of a key, and replies. Returns whether there were any.
type PopFn<E> = fn(&mut CommandTxn, &[u8], E, usize) -> CommandResult<bool>;

/// A request to pop from one end of the first key that exists.
pub struct MultiPop<'a, E> {
    keys: RequestArgs<'a>,
    end: E,
    count: usize,
}

impl<'a, E: Copy> MultiPop<'a, E> {
    /// The second word of `args` counts the keys.
    pub fn parse(args: RequestArgs<'a>, ends: [(&str, E); 2]) -> CommandResult<Self> {
        let keys_end = parse_key_count(args)?.saturating_add(2);
        let word = args.get(keys_end).ok_or(SYNTAX)?;
        let (_, end) = ends.into_iter().find(|(name, _)| word.is_keyword(name)).ok_or(SYNTAX)?;
        let (options, mut count) = (args.skip(keys_end + 1), 1);
        let has_count = options.len() >= 2 && options[0].is_keyword("count");
        if has_count {
            count = parse_at_least(&options[1], 1, "ERR count should be greater than 0")?;
        }
        if options.len() != 2 * usize::from(has_count) {
            return fail(SYNTAX);
        }
        Ok(Self { keys: args.slice(2..keys_end), end, count })
    }

    pub fn run(self, txn: &mut CommandTxn, pop: PopFn<E>) -> CommandResult {
        for key in self.keys.iter() {
            if pop(txn, key, self.end, self.count)? {
                return Ok(());
            }
        }
        txn.reply.null_array();
        Ok(())
    }

    pub fn run_or_wait(
        self,
        txn: &mut CommandTxn,
        awaited: Awaited,
        timeout: &[u8],
        pop: PopFn<E>,
    ) -> CommandResult {
        let wait = (awaited, parse_seconds(txn, timeout)?);
        if !pop_or_wait(txn, self.keys, wait, |txn, key| pop(txn, key, self.end, self.count))? {
            txn.reply.null_array();
        }
        Ok(())
    }
}

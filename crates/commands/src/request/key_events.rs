//! The events of keys that a command causes, as Redis names them.
//!
//! They are worked out from the command's declaration and the keys that it wrote, so no command has code for
//! them, and they cost nothing while they are off. An event has its command's name, and the class of its
//! command's category, unless [`events_of`] says otherwise. The events of lists, of streams and of blocking
//! commands depend on more than that, so those commands name them.

use std::collections::BTreeSet;

use cluster::KeyEventFlags;
use resp::RequestArgs;

use super::{CommandFlag, CommandSpec, CommandTxn};
use crate::arg::ArgExt;
use crate::category::Category;
use crate::failure::CommandResult;
use crate::pubsub::Message;

/// About what the node keeps of an event until it is delivered, beside its bytes.
const EVENT_OVERHEAD_BYTES: usize = 128;

/// An event's class and name.
type KeyEvent = (KeyEventFlags, &'static str);

const DEL: KeyEvent = (KeyEventFlags::GENERIC, "del");
const NEW: KeyEvent = (KeyEventFlags::NEW, "new");
const EXPIRE: KeyEvent = (KeyEventFlags::GENERIC, "expire");

impl CommandTxn<'_, '_> {
    /// Runs `body`, which does the work of `command`, and stages the events that follow from it.
    #[inline(never)]
    pub fn announcing(
        &mut self,
        command: &CommandSpec,
        args: RequestArgs<'_>,
        body: impl FnOnce(&mut Self) -> CommandResult,
    ) -> CommandResult {
        let Some(flags) = self.keys.observers.pubsub.key_event_flags() else { return body(self) };
        // A script's events are those of the commands that it calls.
        if command.categories.contains(Category::Scripting) {
            return body(self);
        }
        let missing_keys = self.look_before(flags, command, args)?;
        let outcome = body(self);
        // A command checks everything before it changes anything, so one that fails has no events.
        if outcome.is_ok() {
            self.announce(flags, command, args, &missing_keys)?;
        }
        outcome
    }

    /// Says that the running command has caused an event, in its own class unless that is `del`.
    #[inline]
    pub fn name_event(&mut self, name: &'static str, key: &[u8]) {
        let pubsub = &mut self.keys.observers.pubsub;
        if pubsub.key_event_flags().is_some() {
            pubsub.named_events.push((name, key.to_vec()));
        }
    }

    /// The same for a removal, after which so many elements are `left`. The key goes with the last.
    #[inline]
    pub fn name_removal(&mut self, name: &'static str, key: &[u8], left: usize) {
        self.name_event(name, key);
        if left == 0 {
            self.name_event(DEL.1, key);
        }
    }

    /// Returns those of the command's keys that are missing, in order, if any event depends on that.
    ///
    /// A write that replaces an expired key never looks at it. Looking first makes the key's expiry an event.
    #[cold]
    fn look_before<'a>(
        &mut self,
        flags: KeyEventFlags,
        command: &CommandSpec,
        args: RequestArgs<'a>,
    ) -> CommandResult<Vec<&'a [u8]>> {
        // These are left from a command that was rolled back.
        self.keys.observers.pubsub.named_events.clear();
        self.keys.observers.pubsub.take_written_keys();
        let is_needed = if command.has_flag(CommandFlag::Write) {
            flags.contains(KeyEventFlags::NEW) || flags.contains(KeyEventFlags::EXPIRED)
        } else {
            flags.contains(KeyEventFlags::MISS) && command.categories.contains(Category::Read)
        };
        let mut missing_keys = Vec::new();
        for key in command.keys_in(args).take_while(|_| is_needed) {
            missing_keys.extend((!self.keys.exists(key)?).then_some(key));
        }
        Ok(missing_keys)
    }

    #[cold]
    fn announce(
        &mut self,
        flags: KeyEventFlags,
        command: &CommandSpec,
        args: RequestArgs<'_>,
        missing_keys: &[&[u8]],
    ) -> CommandResult {
        if !command.has_flag(CommandFlag::Write) {
            let miss = (KeyEventFlags::MISS, "keymiss");
            return missing_keys.iter().try_for_each(|key| self.stage_event(flags, miss, key));
        }
        let mut missing_keys = BTreeSet::from_iter(missing_keys.iter().copied());
        let written_keys = self.keys.observers.pubsub.take_written_keys();
        if [Category::List, Category::Stream, Category::Blocking]
            .into_iter()
            .any(|it| command.categories.contains(it))
        {
            for (name, key) in std::mem::take(&mut self.keys.observers.pubsub.named_events) {
                if missing_keys.remove(&key[..]) {
                    self.stage_event(flags, NEW, &key)?;
                }
                self.stage_event(
                    flags,
                    if name == DEL.1 { DEL } else { (class_of(command), name) },
                    &key,
                )?;
            }
            return Ok(());
        }
        let mut last_key = None;
        // As in Redis, these commands make their target anew, even if it replaces a key.
        let target = match command.name {
            "copy" | "rename" | "renamenx" => Some(&args[2]),
            "restore" | "restore-asking" => Some(&args[1]),
            _ => None,
        };
        if let Some(target) = target.filter(|_| !written_keys.as_args().is_empty())
            && self.keys.exists(target)?
        {
            missing_keys.clear();
            self.stage_event(flags, NEW, target)?;
        }
        for key in written_keys.as_args().iter() {
            // A command may change a key in several steps. Only `MSET` has an event for each.
            if last_key.replace(key) == Some(key) && !command.name.starts_with("mset") {
                continue;
            }
            if missing_keys.remove(key) {
                self.stage_event(flags, NEW, key)?;
            }
            let [usual, last] = events_of(command, args, key, || self.keys.expiry(key))?;
            // A command of hashes that has named its own events does without its usual one.
            let mut named = std::mem::take(&mut self.keys.observers.pubsub.named_events);
            named.retain(|_| command.categories.contains(Category::Hash));
            let usual = usual.filter(|_| named.is_empty());
            let named = named.into_iter().map(|(name, _)| (class_of(command), name));
            for mut event in named.chain(usual).chain(last) {
                // A time in the past is a deletion to Redis, and an expiry to Valkey. A listener to either hears of it.
                let is_by_time = matches!(
                    command.name,
                    "expire" | "pexpire" | "expireat" | "pexpireat" | "getex"
                );
                if event == DEL && is_by_time && !flags.contains(KeyEventFlags::GENERIC) {
                    event = (KeyEventFlags::EXPIRED, "expired");
                }
                self.stage_event(flags, event, key)?;
            }
        }
        Ok(())
    }

    fn stage_event(&mut self, flags: KeyEventFlags, event: KeyEvent, key: &[u8]) -> CommandResult {
        for message in Message::of_key_event(flags, event.0, event.1, key) {
            self.meter.charge_memory(EVENT_OVERHEAD_BYTES + message.size_bytes())?;
            self.keys.observers.pubsub.stage(message);
        }
        Ok(())
    }
}

/// The events of one `key` that `command` has written. `look_up` gives the key's expiry, if it still exists.
fn events_of(
    command: &CommandSpec,
    args: RequestArgs<'_>,
    key: &[u8],
    look_up: impl FnOnce() -> CommandResult<Option<Option<u64>>>,
) -> CommandResult<[Option<KeyEvent>; 2]> {
    let has_word = |from: usize, words: &[&str]| {
        args.skip(from).iter().any(|word| words.iter().any(|it| word.is_keyword(it)))
    };
    let is_source = || key == &args[1];
    let set = Some((KeyEventFlags::STRING, "set"));
    let name = match command.name {
        // These do not look the key up, which would reclaim it at once if its time is in the past.
        "set" => return Ok([set, has_word(3, &["ex", "px", "exat", "pxat"]).then_some(EXPIRE)]),
        "setex" | "psetex" => return Ok([set, Some(EXPIRE)]),
        "getex" | "expire" | "pexpire" | "expireat" | "pexpireat" => {
            let persist = (KeyEventFlags::GENERIC, "persist");
            return Ok([Some(look_up()?.map_or(DEL, |it| it.map_or(persist, |_| EXPIRE))), None]);
        }
        "rename" | "renamenx" if is_source() => {
            return Ok([Some((KeyEventFlags::GENERIC, "rename_from")), None]);
        }
        "rename" | "renamenx" => "rename_to",
        "copy" => "copy_to",
        "restore-asking" => "restore",
        "setnx" | "getset" | "mset" | "msetnx" | "bitop" => "set",
        "incr" | "decr" | "decrby" => "incrby",
        "bitfield" => "setbit",
        "pfmerge" => "pfadd",
        "hmset" | "hsetnx" | "hsetex" => "hset",
        "hgetdel" => "hdel",
        "hgetex" if args[2].is_keyword("persist") => "hpersist",
        "hgetex" | "hpexpire" | "hexpireat" | "hpexpireat" => "hexpire",
        "smove" if is_source() => "srem",
        "smove" => "sadd",
        "zincrby" => "zincr",
        "zadd" if is_zadd_incr(args) => "zincr",
        "zmpop" if has_word(2 + command.keys_in(args).count(), &["min"]) => "zpopmin",
        "zmpop" => "zpopmax",
        name => name,
    };
    let event = (class_of(command), name);
    // Only taking the last members out of a collection has an event of its own before the deletion.
    let takes_members = command.destination.is_none()
        && event.0 != KeyEventFlags::GENERIC
        && event.0 != KeyEventFlags::STRING;
    Ok(match look_up()? {
        Some(_) => [Some(event), None],
        None => [takes_members.then_some(event), Some(DEL)],
    })
}

/// The options of `ZADD` end at its first score. A member may be named `incr` too.
fn is_zadd_incr(args: RequestArgs<'_>) -> bool {
    let is_option =
        |word: &&[u8]| ["nx", "xx", "gt", "lt", "ch", "incr"].iter().any(|it| word.is_keyword(it));
    args.skip(2).iter().take_while(is_option).any(|word| word.is_keyword("incr"))
}

fn class_of(command: &CommandSpec) -> KeyEventFlags {
    const CLASSES: [(Category, KeyEventFlags); 9] = [
        (Category::String, KeyEventFlags::STRING),
        (Category::Bitmap, KeyEventFlags::STRING),
        (Category::HyperLogLog, KeyEventFlags::STRING),
        (Category::List, KeyEventFlags::LIST),
        (Category::Set, KeyEventFlags::SET),
        (Category::Hash, KeyEventFlags::HASH),
        (Category::SortedSet, KeyEventFlags::SORTED_SET),
        (Category::Geo, KeyEventFlags::SORTED_SET),
        (Category::Stream, KeyEventFlags::STREAM),
    ];
    let class = CLASSES.iter().find(|(category, _)| command.categories.contains(*category));
    class.map_or(KeyEventFlags::GENERIC, |(_, class)| *class)
}

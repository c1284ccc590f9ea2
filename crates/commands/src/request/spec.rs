//! How a command is declared.

use cluster::HashSlot;
use keyspace::{KeyUse, MAX_KEY_BYTES, WholeValue};
use resp::{ReplyWriter, RequestArgs, parse_integer};

use super::{CommandTxn, RequestContext};
use crate::arg::ArgExt;
use crate::category::{Category, CategorySet};
use crate::failure::{CROSS_SLOT, CommandResult, exceed, fail};
use crate::meter::RequestMeter;
use crate::slot::slot_of;
use crate::statistics::CommandId;

pub type DataFn = fn(&mut CommandTxn<'_, '_>, RequestArgs<'_>) -> CommandResult;
/// Answers from what the command's one key holds. It returns `None` for any error, which the command's
/// handler then gives.
type LoneReadFn =
    fn(Option<WholeValue<'_>>, RequestArgs<'_>, &mut ReplyWriter<'_>, &RequestMeter) -> Option<()>;
type NodeFn = fn(&mut RequestContext<'_>, RequestArgs<'_>) -> CommandResult;

/// The declaration of one command. Dispatch, `COMMAND` and the manual all come from it.
#[derive(Clone, Copy)]
pub struct CommandSpec {
    /// The name in lower case. A subcommand is `container|name`.
    pub name: &'static str,
    /// The number of words, including the name. A negative arity is a minimum, as in Redis.
    pub arity: i8,
    flags: u16,
    pub keys: KeySpec,
    /// If the command writes only one of its keys and reads the others, which one, counted from 0.
    pub destination: Option<u8>,
    /// What the command is likely to need of its keys. Only prefetching depends on this.
    pub key_use: KeyUse,
    pub handler: CommandHandler,
    /// How the command is answered with no transaction, if it can be.
    pub lone_read: Option<LoneReadFn>,
    /// The subcommands. If there are any, the request's second word picks one.
    pub subcommands: &'static [CommandSpec],
    pub summary: &'static str,
    /// How the command differs from that of Redis 7.0.
    pub difference: Option<&'static str>,
    /// Redis's command tips: how a cluster client should fan the command out, and combine the
    /// replies.
    pub tips: &'static [&'static str],
    /// The command's number, which the table gives it.
    pub id: CommandId,
    /// The table adds those that follow from the command's flags and group.
    pub categories: CategorySet,
}

#[derive(Clone, Copy)]
pub enum CommandHandler {
    Data(MeteredHandler<DataFn>),
    Node(MeteredHandler<NodeFn>),
}

/// A command's code. It can be run only through the request's meter, from wherever it is called.
#[derive(Clone, Copy)]
pub struct MeteredHandler<F>(F);

impl MeteredHandler<DataFn> {
    /// Runs the command. Unless that fails, it has written one complete reply.
    #[inline]
    pub fn run(self, txn: &mut CommandTxn<'_, '_>, args: RequestArgs<'_>) -> CommandResult {
        txn.meter.begin_command(args.len())?;
        (self.0)(txn, args)?;
        txn.meter.check_reply(&txn.reply)
    }
}

impl MeteredHandler<NodeFn> {
    /// Runs the command. Unless that fails, it has written one complete reply.
    #[inline]
    pub fn run(self, context: &mut RequestContext<'_>, args: RequestArgs<'_>) -> CommandResult {
        context.meter.begin_command(args.len())?;
        (self.0)(context, args)?;
        context.meter.check_reply(&context.reply)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CommandFlag {
    /// The command may change keys.
    Write,
    /// The command reads keys and changes none.
    Read,
    /// The command may need more memory.
    Grows,
    /// Scripts may not call the command.
    NoScript,
    /// The command's time hardly depends on the data, so it is not timed for the slow log.
    Fast,
    /// The command works before `AUTH`.
    NoAuth,
    /// Every user may run the command, whatever its rules say.
    Unrestricted,
    /// The command is refused after `MULTI`.
    NoMulti,
    /// The command runs at once, even after `MULTI`.
    Unqueued,
    /// Clients route the command by its first argument as if that were a key, though it names none.
    RoutedByCursor,
    /// The command writes only if it is given options, and so may otherwise look back as a read does.
    WritesByOption,
    /// The command only asks about its keys, and so leaves their idle times alone.
    NoTouch,
}

/// Which words are keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeySpec {
    None,
    /// The word at this index.
    At(u8),
    /// From the word at this index to the end.
    From(u8),
    /// The first two after the name.
    Two,
    /// From the first after the name to the end, at this step.
    Every(u8),
    /// The word at this index says how many follow it.
    Counted(u8),
    /// The first after the name, and then as many as the word after that says.
    OneAndCounted,
    /// The word after a timeout says how many follow it.
    AfterTimeout,
    /// All between the name and a timeout, which is the last word.
    AllButLast,
    /// The first half of what follows the option `STREAMS`.
    Streams,
    /// The first after the name, and the one after `SORT`'s option `STORE`.
    OneAndStore,
}

impl KeySpec {
    /// The keys of `EVAL` and its kin.
    pub const SCRIPT: Self = Self::Counted(2);

    /// The index of the word that counts keys, if there is one.
    pub fn count_index(self) -> Option<u8> {
        match self {
            Self::Counted(index) => Some(index),
            Self::AfterTimeout | Self::OneAndCounted => Some(2),
            _ => None,
        }
    }
}

/// A command on the key that follows its name, unless [`CommandSpec::keys`] says otherwise.
pub const fn data(
    name: &'static str,
    arity: i8,
    flags: &[CommandFlag],
    run: DataFn,
    summary: &'static str,
) -> CommandSpec {
    declare(name, arity, flags, CommandHandler::Data(MeteredHandler(run)), summary)
        .keys(KeySpec::At(1))
}

/// A command on the connection, the node or the cluster.
pub const fn node(
    name: &'static str,
    arity: i8,
    flags: &[CommandFlag],
    run: NodeFn,
    summary: &'static str,
) -> CommandSpec {
    declare(name, arity, flags, CommandHandler::Node(MeteredHandler(run)), summary)
        .with_flags(CommandFlag::NoScript)
}

/// A name that means nothing without a subcommand.
pub const fn container(
    name: &'static str,
    subcommands: &'static [CommandSpec],
    summary: &'static str,
) -> CommandSpec {
    let run =
        CommandHandler::Node(MeteredHandler(|_, _| unreachable!("its arity demands a subcommand")));
    declare(name, -2, &[], run, summary).subcommands(subcommands)
}

const fn declare(
    name: &'static str,
    arity: i8,
    flags: &[CommandFlag],
    handler: CommandHandler,
    summary: &'static str,
) -> CommandSpec {
    match flags {
        [first, rest @ ..] => declare(name, arity, rest, handler, summary).with_flags(*first),
        [] => CommandSpec {
            name,
            arity,
            flags: 0,
            keys: KeySpec::None,
            destination: None,
            key_use: KeyUse::Value,
            handler,
            lone_read: None,
            subcommands: &[],
            summary,
            difference: None,
            tips: &[],
            id: 0,
            categories: CategorySet::EMPTY,
        },
    }
}

impl CommandSpec {
    const fn with_flags(self, flag: CommandFlag) -> Self {
        Self { flags: self.flags | 1 << flag as u16, ..self }
    }

    pub const fn keys(self, keys: KeySpec) -> Self {
        Self { keys, ..self }
    }

    pub const fn destination(self, index: u8) -> Self {
        Self { destination: Some(index), ..self }
    }

    /// Marks a command that seldom reads the old values of its keys.
    pub const fn overwrites(self) -> Self {
        Self { key_use: KeyUse::Trailer, ..self }
    }

    /// Whether a request of so many `words` may write.
    #[inline]
    pub fn is_write_with(&self, words: usize) -> bool {
        let only_reads = self.has_flag(CommandFlag::WritesByOption)
            && words == usize::from(self.arity.unsigned_abs());
        self.has_flag(CommandFlag::Write) && !only_reads
    }

    pub const fn or_alone(self, answer: LoneReadFn) -> Self {
        Self { lone_read: Some(answer), ..self }
    }

    pub const fn keyless(self) -> Self {
        self.keys(KeySpec::None)
    }

    pub const fn subcommands(self, subcommands: &'static [Self]) -> Self {
        Self { subcommands, ..self }
    }

    pub const fn with_difference(self, difference: &'static str) -> Self {
        Self { difference: Some(difference), ..self }
    }

    pub const fn tips(self, tips: &'static [&'static str]) -> Self {
        Self { tips, ..self }
    }

    pub const fn category(self, category: Category) -> Self {
        let key_use =
            if matches!(category, Category::Keyspace) { KeyUse::Trailer } else { self.key_use };
        Self { categories: self.categories.with(category), key_use, ..self }
    }

    /// Marks a command that can harm or spy on other clients.
    pub const fn dangerous(self) -> Self {
        self.category(Category::Dangerous)
    }

    /// Marks a command that is meant for operators. All of those are dangerous.
    pub const fn admin(self) -> Self {
        self.category(Category::Admin).dangerous()
    }

    #[inline]
    pub fn has_flag(&self, flag: CommandFlag) -> bool {
        self.flags & 1 << flag as u16 != 0
    }

    pub fn find_subcommand(&self, name: &[u8]) -> Option<&'static Self> {
        self.subcommands
            .iter()
            .find(|command| name.is_keyword(&command.name[self.name.len() + 1..]))
    }

    #[inline]
    pub fn accepts_arity(&self, words: usize) -> bool {
        let arity = usize::from(self.arity.unsigned_abs());
        words == arity || (self.arity < 0 && words > arity)
    }

    /// The keys in a request, whose arity must have been checked.
    pub fn keys_in<'a>(&self, args: RequestArgs<'a>) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let counted_at = |index: u8| {
            let count = parse_integer(&args[index.into()]).and_then(|it| usize::try_from(it).ok());
            (
                usize::from(index) + 1,
                count.filter(|count| *count < args.len() - usize::from(index)).unwrap_or(0),
                1,
            )
        };
        let (first, count, step) = match self.keys {
            KeySpec::None => (0, 0, 1),
            KeySpec::At(index) => (index.into(), 1, 1),
            KeySpec::From(index) => (index.into(), usize::MAX, 1),
            KeySpec::Two => (1, 2, 1),
            KeySpec::Every(step) => (1, usize::MAX, step),
            KeySpec::Counted(index) => counted_at(index),
            KeySpec::AfterTimeout | KeySpec::OneAndCounted => counted_at(2),
            KeySpec::AllButLast => (1, args.len() - 2, 1),
            KeySpec::Streams => stream_keys(args),
            KeySpec::OneAndStore => sort_keys(args),
        };
        let one = args.get(1).filter(|_| {
            (self.keys == KeySpec::OneAndCounted && count > 0) || self.keys == KeySpec::OneAndStore
        });
        one.into_iter().chain(args.skip(first).iter().step_by(step.into()).take(count))
    }

    /// Whether the command is a write, or runs a script that may make one.
    #[inline]
    pub fn may_write(&self) -> bool {
        self.has_flag(CommandFlag::Write)
            || (self.keys == KeySpec::SCRIPT && !self.has_flag(CommandFlag::Read))
    }

    /// As in Redis, `MONITOR` leaves operators' commands out. It leaves out Stripewell's own too.
    pub fn is_shown_to_monitors(&self) -> bool {
        let is_own = self.name.starts_with("stripewell|") || self.name == "once";
        !self.categories.contains(Category::Admin) && !is_own
    }

    /// Whether a ticket makes any difference to the command.
    #[inline]
    pub fn heeds_ticket(&self) -> bool {
        let writes_in_one_slot =
            self.may_write() && matches!(self.handler, CommandHandler::Data(_));
        writes_in_one_slot || matches!(self.name, "exec" | "watch")
    }

    /// Whether a gateway's ticket has the reply kept, though the command only reads.
    #[inline]
    pub fn is_read_of_keys(&self) -> bool {
        self.has_flag(CommandFlag::Read)
            && matches!(self.handler, CommandHandler::Data(_))
            && (self.keys != KeySpec::SCRIPT)
    }

    /// The one slot of the request's keys, if it has any.
    #[inline]
    pub fn slot(&self, args: RequestArgs<'_>) -> CommandResult<Option<HashSlot>> {
        if let KeySpec::At(index) = self.keys {
            return checked_slot(&args[index.into()]).map(Some);
        }
        self.keys_in(args).try_fold(None, |slot, key| same_slot(slot, Some(checked_slot(key)?)))
    }
}

/// The first key of `XREAD` or `XREADGROUP`, their number and their step. A group may be named `streams` too.
#[inline(never)]
fn stream_keys(args: RequestArgs<'_>) -> (usize, usize, u8) {
    let mut index = 1;
    while let Some(option) = args.get(index).filter(|option| !option.is_keyword("streams")) {
        index += match option {
            _ if option.is_keyword("group") => 3,
            _ if option.is_keyword("noack") => 1,
            _ => 2,
        };
    }
    let words = args.len().saturating_sub(index + 1);
    if words.is_multiple_of(2) { (args.len() - words, words / 2, 1) } else { (0, 0, 1) }
}

/// The same for the target of `SORT`, of which the last counts.
#[inline(never)]
fn sort_keys(args: RequestArgs<'_>) -> (usize, usize, u8) {
    let (mut index, mut target) = (2, (0, 0, 1));
    while index + 1 < args.len() {
        let is = |option| args[index].is_keyword(option);
        if is("store") {
            target = (index + 1, 1, 1);
        }
        index +=
            1 + usize::from(is("store") || is("by") || is("get")) + 2 * usize::from(is("limit"));
    }
    target
}

#[inline]
fn checked_slot(key: &[u8]) -> CommandResult<HashSlot> {
    if key.len() > MAX_KEY_BYTES {
        return exceed(format!("ERR a key may take at most {MAX_KEY_BYTES} bytes"));
    }
    Ok(slot_of(key))
}

/// The common slot of two parts of a request, or a `CROSSSLOT` error.
pub fn same_slot(
    one: Option<HashSlot>,
    other: Option<HashSlot>,
) -> CommandResult<Option<HashSlot>> {
    match (one, other) {
        (Some(one), Some(other)) if one != other => fail(CROSS_SLOT),
        _ => Ok(one.or(other)),
    }
}

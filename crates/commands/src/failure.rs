//! The ways in which a command ends without its usual reply.

use std::borrow::Cow;

use keyspace::{
    MAX_ELEMENT_BYTES, MAX_MEMBER_BYTES, MAX_STRING_BYTES, MAX_VALUE_BYTES, TxnAbort, ValueError,
};
use rdb::RdbError;

use crate::host::HostError;

/// What a command returns. Whatever it wrote before failing is taken out of the reply.
pub type CommandResult<T = ()> = Result<T, CommandFailure>;

/// Why a command failed.
#[derive(Debug)]
pub enum CommandFailure {
    /// An error for the client, starting with its code. As in Redis, the transaction goes on, so a
    /// command checks everything before it changes anything.
    Reply(Cow<'static, str>),
    /// The request passed a limit. The whole transaction is rolled back, and this error is the
    /// reply.
    LimitExceeded(Cow<'static, str>),
    /// The lane cannot go on. The host rolls the transaction back, and says what happens next.
    Abort(TxnAbort),
    /// The request will be offered again.
    Wait,
    /// The request has had its share of time, and goes on when others have had their turn.
    Yield,
}

/// The error of a blocking pop whose element might have reached nobody.
pub const NOTHING_POPPED: &str =
    "ERR nothing was popped, since this connection was closed while it waited";
/// The whole reply to a client that finds no place.
pub const TOO_MANY_CLIENTS_ERROR: &[u8] = b"-ERR max number of clients reached\r\n";
pub const SYNTAX: &str = "ERR syntax error";
pub const NOT_INTEGER: &str = "ERR value is not an integer or out of range";
pub const NOT_FLOAT: &str = "ERR value is not a valid float";
pub const OVERFLOW: &str = "ERR increment or decrement would overflow";
pub const WRONG_TYPE: &str = "WRONGTYPE Operation against a key holding the wrong kind of value";
/// The error of a request whose keys must be in one slot, and are not.
pub const CROSS_SLOT: &str = "CROSSSLOT Keys in request don't hash to the same slot";
pub const BAD_PAYLOAD: &str = "ERR Bad data format";
pub const PAYLOAD_TOO_LARGE: &str = "ERR DUMP and RESTORE take at most 16 MiB, or by themselves what the node's \
                                     memory allows; copy a larger collection in parts";
pub const NOT_FORMED: &str = "CLUSTERDOWN The cluster has not formed yet";

/// Fails with an error for the client.
pub fn fail<T>(error: impl Into<Cow<'static, str>>) -> CommandResult<T> {
    Err(CommandFailure::Reply(error.into()))
}

/// Fails because the request has passed a limit that Redis does not have, or has elsewhere.
pub fn exceed<T>(error: impl Into<Cow<'static, str>>) -> CommandResult<T> {
    Err(CommandFailure::LimitExceeded(error.into()))
}

/// Fails because `command` was given too few words, or too many.
pub fn wrong_arity<T>(command: &str) -> CommandResult<T> {
    fail(format!("ERR wrong number of arguments for '{command}' command"))
}

impl CommandFailure {
    /// The failure of a request that needs a damaged collection. All of a script or a transaction is rolled back,
    /// since its author cannot have expected this.
    pub fn of_damaged(key: &str) -> Self {
        let error = format!(
            "ERR {key} is damaged, and can only be scanned, deleted or replaced: see `stripewell status`"
        );
        Self::LimitExceeded(error.into())
    }

    /// The failure for a transaction on `slot` that the host did not run.
    pub fn from_host_error(stop: HostError, slot: cluster::HashSlot) -> Self {
        match stop {
            HostError::Wait => Self::Wait,
            HostError::Refused(error) => error.into(),
            // Redis writes IPv6 addresses without their brackets.
            HostError::Ask(to) => format!("ASK {slot} {}", to.replace(['[', ']'], "")).into(),
            HostError::Moved(to) => format!("MOVED {slot} {}", to.replace(['[', ']'], "")).into(),
        }
    }
}

impl From<&'static str> for CommandFailure {
    fn from(error: &'static str) -> Self {
        Self::Reply(error.into())
    }
}

impl From<String> for CommandFailure {
    fn from(error: String) -> Self {
        Self::Reply(error.into())
    }
}

impl From<TxnAbort> for CommandFailure {
    fn from(abort: TxnAbort) -> Self {
        Self::Abort(abort)
    }
}

impl From<ValueError> for CommandFailure {
    fn from(error: ValueError) -> Self {
        match error {
            ValueError::Aborted(abort) => abort.into(),
            ValueError::WrongKind => WRONG_TYPE.into(),
            ValueError::Damaged => Self::of_damaged("a key"),
            ValueError::NameTooLong => Self::LimitExceeded(
                format!("ERR a field or a member may take at most {MAX_MEMBER_BYTES} bytes").into(),
            ),
            ValueError::ElementTooLong => Self::LimitExceeded(format!("ERR a list's element or a stream's entry may take at most {MAX_ELEMENT_BYTES} bytes").into()),
ValueError::ValueTooLong => Self::LimitExceeded(format!("ERR a field's value may take at most {MAX_VALUE_BYTES} bytes").into()),
            ValueError::StringTooLong => Self::LimitExceeded(format!("ERR a string may take at most {MAX_STRING_BYTES} bytes").into()),
        }
    }
}

impl From<RdbError> for CommandFailure {
    fn from(error: RdbError) -> Self {
        match error {
            RdbError::WrongChecksum | RdbError::UnknownVersion(_) => {
                "ERR DUMP payload version or checksum are wrong".into()
            }
            RdbError::UnsupportedType(name) => {
                format!("ERR the payload holds a {name}, which Stripewell cannot store").into()
            }
            RdbError::StringTooLong(_) => Self::LimitExceeded(PAYLOAD_TOO_LARGE.into()),
            _ => BAD_PAYLOAD.into(),
        }
    }
}

/// The error of an `EXEC` that is itself refused for `cause`, which ends its transaction.
pub fn refused_exec_error(cause: &str) -> String {
    format!("EXECABORT Transaction discarded because of: {}", cause.trim_start_matches("ERR "))
}

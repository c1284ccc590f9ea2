//! The `redis` table: running commands, and building replies.

use resp::{RequestArgs, RespVersion};

use super::{NativeCall, NativeFunction, native};
use crate::budget::StringBuilder;
use crate::value::{LuaString, Value};
use crate::vm::{Unwind, VmResult};
use crate::{number, reply};

pub const FUNCTIONS: &[NativeFunction] = &[
    native("call", |call| {
        command(call)?.map_or_else(|e| Err(Unwind::Raised(e)), |it| call.push_result(it))
    }),
    native("pcall", |call| {
        command(call).and_then(|(Ok(value) | Err(value))| call.push_result(value))
    }),
    native("acl_check_cmd", acl_check_cmd),
    native("error_reply", error_reply),
    native("status_reply", status_reply),
    native("setresp", setresp),
    native("sha1hex", sha1hex),
    native("log", |_| Ok(())),
    // A script's effects always reach the parities, whatever the script asks for.
    native("replicate_commands", |call| call.push_result(true)),
    native("set_repl", set_repl),
];

const BAD_ARGUMENTS: &str = "ERR wrong number or type of arguments";
const STEPS_PER_COMMAND: usize = 64;
/// A larger buffer for the words of a command is not kept for the next.
const MAX_SPARE_BYTES: usize = 4 << 10;
/// SHA-1 is slow enough that a long string must be paid for piece by piece.
const DIGEST_PIECE_BYTES: usize = 4 << 10;

pub fn constants() -> Vec<(&'static str, Value)> {
    vec![
        ("LOG_DEBUG", 0.0.into()),
        ("LOG_VERBOSE", 1.0.into()),
        ("LOG_NOTICE", 2.0.into()),
        ("LOG_WARNING", 3.0.into()),
        ("REPL_NONE", 0.0.into()),
        ("REPL_AOF", 1.0.into()),
        ("REPL_REPLICA", 2.0.into()),
        ("REPL_SLAVE", 2.0.into()),
        ("REPL_ALL", 3.0.into()),
        ("REDIS_VERSION", LuaString::constant("7.0.15").into()),
        ("REDIS_VERSION_NUM", f64::from(0x07_00_0f).into()),
    ]
}

fn error_table(call: &mut NativeCall, text: impl AsRef<[u8]>) -> VmResult<Value> {
    let text = call.budget().string(text)?;
    Ok(call.vm.heap.single_field("err", text)?)
}

/// Passes the command in the call's arguments to `work`. Returns what that does, or an error's table.
fn with_command<T>(
    call: &mut NativeCall,
    work: impl FnOnce(&mut NativeCall, RequestArgs<'_>) -> VmResult<Result<T, Value>>,
) -> VmResult<Result<T, Value>> {
    // One long string may be given many times, so its copies are paid for before they are made.
    // The vector that takes them grows by doubling.
    let words = &call.vm.stack[call.arguments.clone()];
    let bytes: usize = words.iter().map(|word| word.compared_bytes() + 32).sum();
    let _copies = call.budget().reserve(2 * bytes)?;
    call.budget().spend(STEPS_PER_COMMAND)?;
    let mut words = call.vm.heap.library.spare_words.take();
    for index in call.arguments.clone() {
        let budget = &mut call.vm.heap.budget;
        match call.vm.stack[index] {
            Value::String(ref text) => {
                budget.spend_on_bytes(text.len())?;
                words.push(text);
            }
            Value::Number(value) if let Some(whole) = number::as_short_integer(value) => {
                budget.spend(number::STEPS_PER_SHORT_INTEGER)?;
                words.push(itoa::Buffer::new().format(whole).as_bytes());
            }
            Value::Number(value) => {
                words.push(number::format_general(value, 17, budget)?.as_bytes())
            }
            _ => {
                let error = "ERR Lua redis lib command arguments must be strings or integers";
                return error_table(call, error).map(Err);
            }
        }
    }
    let outcome = work(call, words.as_args());
    if words.held_bytes() <= MAX_SPARE_BYTES {
        words.clear();
        call.vm.heap.library.spare_words.set(words);
    }
    outcome
}

/// Runs the command in the call's arguments, and returns its reply or its error.
fn command(call: &mut NativeCall) -> VmResult<Result<Value, Value>> {
    with_command(call, |call, words| {
        let protocol = call.vm.protocol;
        let bytes = call.budget().host.call(words, protocol)?;
        let _reply = call.budget().reserve(bytes.len())?;
        let value = reply::read(&mut call.vm.heap, &mut &bytes[..])?;
        Ok(if bytes.starts_with(b"-") { Err(value) } else { Ok(value) })
    })
}

fn acl_check_cmd(call: &mut NativeCall) -> VmResult {
    let verdict =
        with_command(call, |call, words| match call.budget().host.is_permitted(words)? {
            Ok(is_permitted) => Ok(Ok(is_permitted)),
            Err(error) => error_table(call, error).map(Err),
        })?;
    call.push_result(verdict.map_err(Unwind::Raised)?)
}

fn status_reply(call: &mut NativeCall) -> VmResult {
    let table = match call.value(0) {
        text @ Value::String(_) if call.count() == 1 => call.vm.heap.single_field("ok", text)?,
        _ => error_table(call, BAD_ARGUMENTS)?,
    };
    call.push_result(table)
}

fn error_reply(call: &mut NativeCall) -> VmResult {
    let table = match call.value(0) {
        Value::String(text) if call.count() == 1 => {
            let text = text.strip_prefix(b"-").unwrap_or(&text);
            let mut error = StringBuilder::new(call.budget())?;
            if memchr::memchr(b' ', text).is_none() {
                error.append("ERR ", call.budget())?;
            }
            error.append(text, call.budget())?;
            call.vm.heap.single_field("err", error.finish())?
        }
        _ => error_table(call, BAD_ARGUMENTS)?,
    };
    call.push_result(table)
}

fn setresp(call: &mut NativeCall) -> VmResult {
    call.vm.protocol = match call.integer(0)? {
        2 => RespVersion::Resp2,
        3 => RespVersion::Resp3,
        _ => return Err(Unwind::Raised(error_table(call, "ERR RESP version must be 2 or 3.")?)),
    };
    Ok(())
}

/// Checks its argument as Redis does, and then ignores it.
fn set_repl(call: &mut NativeCall) -> VmResult {
    let flags = call.vm.heap.coerce_to_number(&call.value(0))?.map_or(0, number::truncate);
    let error = match (call.count(), flags) {
        (1, 0..=3) => return Ok(()),
        (1, _) => {
            "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE."
        }
        _ => "ERR redis.set_repl() requires two arguments.",
    };
    Err(Unwind::Raised(error_table(call, error)?))
}

fn sha1hex(call: &mut NativeCall) -> VmResult {
    let (text, mut digest) = (call.string(0)?, sha1_smol::Sha1::new());
    for piece in text.chunks(DIGEST_PIECE_BYTES) {
        call.budget().spend(piece.len())?;
        digest.update(piece);
    }
    call.budget().spend(128)?;
    call.push_string(digest.digest().to_string())
}

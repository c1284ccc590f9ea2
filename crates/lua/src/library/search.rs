//! The functions of `string` that take a pattern.

use std::ops::Range;

use super::pattern::{self, Capture, Match, MatchError};
use super::string::from_start;
use super::{NativeCall, NativeFunction, native};
use crate::budget::{RunBudget, StringBuilder};
use crate::table::Table;
use crate::value::{LuaString, Value};
use crate::vm::VmResult;

/// Long strings are scanned in pieces of this length, with a payment for each.
const PIECE_BYTES: usize = 4 << 10;
/// How much of a needle a plain search looks for before it compares the rest.
const HEAD_BYTES: usize = 64;

static NEXT_MATCH: NativeFunction = native("gmatch", next_match);

pub fn find(call: &mut NativeCall) -> VmResult {
    let (subject, pattern, start) = search_arguments(call)?;
    if call.value(3).is_true() || is_plain(&pattern, call.budget())? {
        return match find_plain(&subject[start..], &pattern, call.budget())? {
            Some(offset) => push_span(call, start + offset..start + offset + pattern.len()),
            None => call.push_result(Value::Nil),
        };
    }
    let Some(found) = search(call, &subject, Pattern::anchorable(&pattern), start)? else {
        return call.push_result(Value::Nil);
    };
    push_span(call, found.span.clone())?;
    push_captures(call, &subject, &found, found.captures.len())
}

fn is_plain(pattern: &[u8], budget: &mut RunBudget<'_>) -> VmResult<bool> {
    for piece in pattern.chunks(PIECE_BYTES) {
        budget.spend(piece.len())?;
        if piece.iter().any(|byte| b"^$*+?.([%-".contains(byte)) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A single `memmem` of a long needle could not be interrupted. So this searches for the needle's
/// first bytes in one piece of the subject at a time, and compares the rest at each hit.
fn find_plain(subject: &[u8], text: &[u8], budget: &mut RunBudget<'_>) -> VmResult<Option<usize>> {
    let (head, mut start) = (&text[..text.len().min(HEAD_BYTES)], 0);
    budget.spend(8 + head.len())?;
    let finder = memchr::memmem::Finder::new(head);
    while start + text.len() <= subject.len() {
        let window = &subject[start..subject.len().min(start + PIECE_BYTES + head.len())];
        let found = finder.find(window);
        budget.spend(8 + found.unwrap_or(window.len()) / 4)?;
        let Some(offset) = found else {
            start += PIECE_BYTES + 1;
            continue;
        };
        start += offset;
        budget.spend_on_bytes(text.len())?;
        if subject[start..].starts_with(text) {
            return Ok(Some(start));
        }
        start += 1;
    }
    Ok(None)
}

pub fn first_match(call: &mut NativeCall) -> VmResult {
    let (subject, pattern, start) = search_arguments(call)?;
    match search(call, &subject, Pattern::anchorable(&pattern), start)? {
        Some(found) => push_captures(call, &subject, &found, found.captures.len().max(1)),
        None => call.push_result(Value::Nil),
    }
}

/// The iterator keeps the subject, the pattern and the next offset in a table of its own.
pub fn gmatch(call: &mut NativeCall) -> VmResult {
    let mut state = Table::default();
    for item in [call.string(0)?.into(), call.string(1)?.into(), 0.0.into()] {
        state.push(item, call.budget())?;
    }
    let state = call.vm.heap.add_table(state)?;
    let iterator = call.vm.bind(&NEXT_MATCH, state)?;
    call.push_result(iterator)
}

fn next_match(call: &mut NativeCall) -> VmResult {
    let state = call.state.expect("`gmatch` binds its iterator");
    let [Value::String(subject), Value::String(pattern), Value::Number(start)] =
        [0, 1, 2].map(|index| call.vm.heap.table(state).item(index).clone())
    else {
        unreachable!("no script can reach the state of an iterator");
    };
    let pattern = Pattern { text: &pattern, is_anchored: false };
    let Some(found) = search(call, &subject, pattern, start as usize)? else { return Ok(()) };
    call.vm.raw_assign(state, 3.0.into(), found.resume_at().into())?;
    push_captures(call, &subject, &found, found.captures.len().max(1))
}

pub fn gsub(call: &mut NativeCall) -> VmResult {
    let (subject, pattern) = (call.string(0)?, call.string(1)?);
    let replacement = match call.value(2) {
        text if text.is_text() => call.string(2)?.into(),
        other @ (Value::Table(_) | Value::Closure(_) | Value::Native(_)) => other,
        _ => return call.fail_on_argument(2, "string/function/table expected"),
    };
    let (pattern, mut most) = (Pattern::anchorable(&pattern), call.integer_or(3, i64::MAX)?);
    if pattern.is_anchored {
        most = most.min(1);
    }
    let mut out = StringBuilder::new(call.budget())?;
    let (mut copied, mut start, mut count) = (0, 0, 0);
    while count < most
        && let Some(found) = search(call, &subject, pattern, start)?
    {
        out.append(&subject[copied..found.span.start], call.budget())?;
        match &replacement {
            Value::String(template) => expand(call, template, &subject, &found, &mut out)?,
            other => substitute(call, other, &subject, &found, &mut out)?,
        }
        (copied, start, count) = (found.span.end, found.resume_at(), count + 1);
    }
    out.append(&subject[copied..], call.budget())?;
    call.push_result(out.finish())?;
    call.push_result(count)
}

/// Appends a replacement in which `%0` to `%9` stand for the match and its captures.
fn expand(
    call: &mut NativeCall,
    mut template: &[u8],
    subject: &[u8],
    found: &Match,
    out: &mut StringBuilder,
) -> VmResult {
    while let Some(percent) = memchr::memchr(b'%', template) {
        out.append(&template[..percent], call.budget())?;
        match template.get(percent + 1).copied().unwrap_or(0) {
            b'0' => out.append(&subject[found.span.clone()], call.budget())?,
            digit @ b'1'..=b'9' => {
                let value = capture(call, subject, found, usize::from(digit - b'1'))?;
                out.append(call.vm.heap.display(&value)?, call.budget())?;
            }
            other => out.append([other], call.budget())?,
        }
        template = template.get(percent + 2..).unwrap_or_default();
    }
    Ok(out.append(template, call.budget())?)
}

/// Appends what a table or a function gives for a match.
fn substitute(
    call: &mut NativeCall,
    source: &Value,
    subject: &[u8],
    found: &Match,
    out: &mut StringBuilder,
) -> VmResult {
    let value = if source.is_function() {
        let callee = call.vm.stack.len();
        call.push_result(source.clone())?;
        push_captures(call, subject, found, found.captures.len().max(1))?;
        call.vm.call_on_stack(callee)?
    } else {
        let key = capture(call, subject, found, 0)?;
        call.vm.index(source.clone(), &key)?
    };
    match call.vm.heap.coerce_to_string(&value)? {
        Some(text) => Ok(out.append(text, call.budget())?),
        None if !value.is_true() => Ok(out.append(&subject[found.span.clone()], call.budget())?),
        None => call.vm.fail(format!("invalid replacement value (a {})", value.type_name())),
    }
}

#[derive(Clone, Copy)]
struct Pattern<'p> {
    text: &'p [u8],
    is_anchored: bool,
}

impl<'p> Pattern<'p> {
    fn anchorable(text: &'p [u8]) -> Self {
        let rest = text.strip_prefix(b"^");
        Self { text: rest.unwrap_or(text), is_anchored: rest.is_some() }
    }
}

/// The subject, the pattern, and the offset at which to start.
fn search_arguments(call: &mut NativeCall) -> VmResult<(LuaString, LuaString, usize)> {
    let (subject, pattern) = (call.string(0)?, call.string(1)?);
    let start = from_start(call.integer_or(2, 1)?, subject.len()).saturating_sub(1);
    let start = start.min(subject.len());
    Ok((subject, pattern, start))
}

fn search(
    call: &mut NativeCall,
    subject: &[u8],
    pattern: Pattern,
    start: usize,
) -> VmResult<Option<Match>> {
    let last_start = if pattern.is_anchored { start } else { subject.len() };
    match pattern::find(subject, pattern.text, start..=last_start, call.budget()) {
        Ok(found) => Ok(found),
        Err(MatchError::Stopped(stop)) => Err(stop.into()),
        Err(MatchError::Malformed(message)) => call.vm.fail(message),
        Err(MatchError::TooComplex) => call.vm.exceed("pattern too complex"),
    }
}

/// A capture. A pattern that has none captures the whole match.
fn capture(call: &mut NativeCall, subject: &[u8], found: &Match, index: usize) -> VmResult<Value> {
    let span = match found.captures.get(index) {
        Some(Capture::Closed(start, end)) => *start..*end,
        Some(Capture::Position(offset)) => return Ok((offset + 1).into()),
        Some(Capture::Open(_)) => return call.vm.fail("unfinished capture"),
        None if index == 0 => found.span.clone(),
        None => return call.vm.fail("invalid capture index"),
    };
    Ok(call.budget().string(&subject[span])?.into())
}

fn push_captures(call: &mut NativeCall, subject: &[u8], found: &Match, count: usize) -> VmResult {
    (0..count).try_for_each(|index| {
        capture(call, subject, found, index).and_then(|it| call.push_result(it))
    })
}

fn push_span(call: &mut NativeCall, span: Range<usize>) -> VmResult {
    call.push_result(span.start + 1)?;
    call.push_result(span.end)
}

//! Passes over the values that Stripewell cannot hold. None says how long it is, so each is parsed.

use std::io::Read;

use crate::error::{RdbError, RdbResult};
use crate::format::UnsupportedEncoding;
use crate::input::Input;

const STREAM_ID_BYTES: u64 = 16;
const TIME_BYTES: u64 = 8;

pub fn skip_value(input: &mut Input<impl Read>, encoding: UnsupportedEncoding) -> RdbResult<()> {
    match encoding {
        UnsupportedEncoding::ListOfStrings => input.for_each(Input::skip_string),
        UnsupportedEncoding::PackedList => input.skip_string(),
        UnsupportedEncoding::Quicklist => {
            input.for_each(|input| input.length().and_then(|_| input.skip_string()))
        }
        UnsupportedEncoding::Stream { revision } => skip_stream(input, revision),
        UnsupportedEncoding::Module => skip_module_data(input),
        UnsupportedEncoding::Array => skip_array(input),
    }
}

/// A count, an optional position for inserts, and then elements that each follow an index and a tag.
fn skip_array(input: &mut Input<impl Read>) -> RdbResult<()> {
    let count = input.length()?;
    let has_position = input.length()? != 0;
    input.skip_lengths(has_position.into())?;
    (0..count).try_for_each(|_| {
        input.skip_lengths(1)?;
        match input.length()? {
            0 | 3 => input.skip_string(),
            1 | 2 => input.skip_bytes(size_of::<u64>() as u64),
            _ => Err(RdbError::Malformed("an array's element has an unknown tag")),
        }
    })
}

fn skip_stream(input: &mut Input<impl Read>, revision: u8) -> RdbResult<()> {
    // The entries, in listpacks that each follow their first id.
    input.for_each(|input| input.skip_string().and_then(|()| input.skip_string()))?;
    // The length and the last id. Revision 2 added two more ids and a count.
    input.skip_lengths(if revision >= 2 { 8 } else { 3 })?;
    // The consumer groups: a name, a position, the pending entries and the consumers.
    input.for_each(|input| {
        input.skip_string()?;
        input.skip_lengths(if revision >= 2 { 3 } else { 2 })?;
        input.for_each(|input| {
            input.skip_bytes(STREAM_ID_BYTES + TIME_BYTES)?;
            input.skip_lengths(1)
        })?;
        input.for_each(|input| {
            input.skip_string()?;
            input.skip_bytes(if revision >= 3 { 2 * TIME_BYTES } else { TIME_BYTES })?;
            input.for_each(|input| input.skip_bytes(STREAM_ID_BYTES))
        })?;
        // Revision 5 added the entries that consumers have given back.
        if revision >= 5 {
            input.for_each(|input| input.skip_bytes(STREAM_ID_BYTES))?;
        }
        Ok(())
    })?;
    // Revision 4 added idempotent producers: two settings, each producer's recent ids, and two counts.
    if revision >= 4 {
        input.skip_lengths(2)?;
        input.for_each(|input| {
            input.skip_string()?;
            input.for_each(|input| input.skip_string().and_then(|()| input.skip_lengths(2)))
        })?;
        input.skip_lengths(2)?;
    }
    Ok(())
}

/// A module's id, and then items that each follow a tag.
pub fn skip_module_data(input: &mut Input<impl Read>) -> RdbResult<()> {
    input.skip_lengths(1)?;
    loop {
        match input.length()? {
            0 => return Ok(()),
            1 | 2 => input.skip_lengths(1)?,
            3 => input.skip_bytes(size_of::<f32>() as u64)?,
            4 => input.skip_bytes(size_of::<f64>() as u64)?,
            5 => input.skip_string()?,
            _ => return Err(RdbError::Malformed("a module's data has an unknown tag")),
        }
    }
}

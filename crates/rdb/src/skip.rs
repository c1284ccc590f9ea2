//! Passes over the values that Stripewell cannot hold. None says how long it is, so each is parsed.

use std::io::Read;

use crate::error::{RdbError, RdbResult};
use crate::format::UnsupportedEncoding;
use crate::input::Input;

pub fn skip_value(input: &mut Input<impl Read>, encoding: UnsupportedEncoding) -> RdbResult<()> {
    match encoding {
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

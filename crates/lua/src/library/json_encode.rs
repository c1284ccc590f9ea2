//! `cjson.encode`.

use super::NativeCall;
use super::json_settings::{JsonSetting, OFF, ON};
use crate::budget::StringBuilder;
use crate::number;
use crate::value::{TableId, Value};
use crate::vm::VmResult;

/// The encoder recurses, so it goes no deeper than this, whatever `encode_max_depth` says.
const MAX_DEPTH: usize = 100;
const STEPS_PER_VALUE: usize = 8;
/// Strings are scanned for bytes to escape in pieces of this length.
const PIECE_BYTES: usize = 256;

pub fn encode(call: &mut NativeCall) -> VmResult {
    let value = call.any(0)?;
    let mut encoder = JsonEncoder { out: StringBuilder::new(call.budget())?, call };
    encoder.value(&value, 0)?;
    let text = encoder.out.finish();
    call.push_result(text)
}

struct JsonEncoder<'c, 'v, 'a> {
    call: &'c mut NativeCall<'v, 'a>,
    out: StringBuilder,
}

impl JsonEncoder<'_, '_, '_> {
    fn write(&mut self, bytes: impl AsRef<[u8]>) -> VmResult {
        Ok(self.out.append(bytes, self.call.budget())?)
    }

    fn cannot_serialise<T>(&mut self, what: &str, why: &str) -> VmResult<T> {
        self.call.vm.fail(format!("Cannot serialise {what}: {why}"))
    }

    fn value(&mut self, value: &Value, depth: usize) -> VmResult {
        self.call.budget().spend(STEPS_PER_VALUE)?;
        match value {
            Value::Nil | Value::Null => self.write("null"),
            Value::Boolean(truth) => self.write(if *truth { "true" } else { "false" }),
            Value::Number(number) => self.format_number(*number).and_then(|text| self.write(text)),
            Value::String(text) => self.string(text),
            Value::Table(_)
                if depth >= JsonSetting::EncodeMaxDepth.get(self.call).min(MAX_DEPTH) =>
            {
                self.call.vm.exceed(format!("Cannot serialise, excessive nesting ({})", depth + 1))
            }
            Value::Table(table) => match self.array_length(*table)? {
                0 => self.object(*table, depth + 1),
                length => self.array(*table, length, depth + 1),
            },
            Value::Closure(_) | Value::Native(_) => {
                self.cannot_serialise("function", "type not supported")
            }
        }
    }

    fn format_number(&mut self, number: f64) -> VmResult<String> {
        match JsonSetting::EncodeInvalidNumbers.get(self.call) {
            OFF if !number.is_finite() => self.cannot_serialise("number", "must not be NaN or Inf"),
            ON if number.is_nan() => Ok("nan".to_owned()),
            setting if setting != ON && !number.is_finite() => Ok("null".to_owned()),
            _ => {
                let precision = JsonSetting::Precision.get(self.call);
                Ok(number::format_general(number, precision, self.call.budget())?)
            }
        }
    }

    fn string(&mut self, text: &[u8]) -> VmResult {
        let needs_escape = |byte: &u8| matches!(byte, b'"' | b'\\' | b'/' | ..0x20 | 0x7f);
        self.write("\"")?;
        for piece in text.chunks(PIECE_BYTES).flat_map(|piece| piece.split_inclusive(needs_escape))
        {
            self.call.budget().spend(piece.len() / 4)?;
            match piece.split_last() {
                Some((last, plain)) if needs_escape(last) => {
                    self.write(plain)?;
                    self.escape(*last)?;
                }
                _ => self.write(piece)?,
            }
        }
        self.write("\"")
    }

    fn escape(&mut self, byte: u8) -> VmResult {
        let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
        match byte {
            b'"' | b'\\' | b'/' => self.write([b'\\', byte]),
            0x08..=0x0a | 0x0c | 0x0d => self.write([b'\\', b"btnvfr"[usize::from(byte - 8)]]),
            _ => self.write([b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
        }
    }

    /// The highest index of a table that is to be an array, and else 0.
    fn array_length(&mut self, table: TableId) -> VmResult<usize> {
        let (mut position, mut highest, mut items) = (0, 0, 0);
        while let Some((key, _)) = self.call.vm.heap.advance(table, &mut position)? {
            match key {
                Value::Number(index) if index >= 1.0 && index.fract() == 0.0 => {
                    (highest, items) = (highest.max(index as usize), items + 1);
                }
                _ => return Ok(0),
            }
        }
        let [ratio, safe, converts] =
            [JsonSetting::SparseRatio, JsonSetting::SparseSafe, JsonSetting::ConvertSparse]
                .map(|setting| setting.get(self.call));
        match converts {
            _ if ratio == 0 || highest <= (items * ratio).max(safe) => Ok(highest),
            ON => Ok(0),
            _ => self.cannot_serialise("table", "excessively sparse array"),
        }
    }

    fn array(&mut self, table: TableId, length: usize, depth: usize) -> VmResult {
        for index in 1..=length {
            self.write(if index == 1 { "[" } else { "," })?;
            let item = self.call.vm.heap.get(table, &index.into())?;
            self.value(&item, depth)?;
        }
        self.write("]")
    }

    fn object(&mut self, table: TableId, depth: usize) -> VmResult {
        let (mut position, mut separator) = (0, "");
        self.write("{")?;
        while let Some((key, value)) = self.call.vm.heap.advance(table, &mut position)? {
            self.write(std::mem::replace(&mut separator, ","))?;
            match key {
                Value::String(text) => self.string(&text),
                Value::Number(key) => {
                    self.format_number(key).and_then(|key| self.string(key.as_bytes()))
                }
                other => {
                    self.cannot_serialise(other.type_name(), "table key must be a number or string")
                }
            }?;
            self.write(":")?;
            self.value(&value, depth)?;
        }
        self.write("}")
    }
}

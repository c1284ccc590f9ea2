//! Lua's numbers, treated as Redis's C treats them.

use mlua::Value;

/// Lua 5.1 has only floats, though mlua shows the whole ones as integers.
pub fn of(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(whole) => Some(whole as f64),
        Value::Number(number) => Some(number),
        _ => None,
    }
}

/// A cast on x86, where all that does not fit becomes the least integer.
pub fn truncate(value: f64) -> i64 {
    if value.abs() < i64::MAX as f64 { value as i64 } else { i64::MIN }
}

/// `%g` with this many significant digits.
pub fn spell(value: f64, digits: usize) -> String {
    if value.fract() == 0.0 && (1.0..1e14).contains(&value.abs()) {
        return (value as i64).to_string();
    }
    let scientific = format!("{value:.*e}", digits - 1);
    let Some((mantissa, exponent)) = scientific.split_once('e') else {
        return scientific.to_lowercase();
    };
    let exponent: i32 = exponent.parse().expect("an exponent is a number");
    if (-4..digits as i32).contains(&exponent) {
        trim_zeros(&format!("{value:.*}", (digits as i32 - 1 - exponent) as usize)).to_owned()
    } else {
        format!("{}e{exponent:+03}", trim_zeros(mantissa))
    }
}

fn trim_zeros(text: &str) -> &str {
    if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text }
}

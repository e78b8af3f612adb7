//! Numbers and byte strings, as geth reads them.
//!
//! A quantity is hex with `0x` and decimal without. Addresses, code, slots and their values are
//! always hex, and `0x` is optional.

use alloy_primitives::{Address, B256, Bytes, U256, hex};
use serde_json::value::RawValue;

fn without_prefix(text: &str) -> Option<&str> {
    text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))
}

fn hex_digits(text: &str) -> Result<&str, String> {
    let digits = without_prefix(text.trim()).unwrap_or(text.trim());
    // The hex library would strip a second prefix.
    if without_prefix(digits).is_some() { Err(not_hex(text)) } else { Ok(digits) }
}

fn not_hex(text: &str) -> String {
    format!("{} is not hex", quoted(text))
}

/// Short enough for an error message.
pub(crate) fn quoted(text: &str) -> String {
    match text.char_indices().nth(80) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// A JSON string's contents, or a number's own digits, which may be too many for a float.
pub(crate) fn contents(json: &RawValue) -> &str {
    let text = json.get();
    text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).unwrap_or(text)
}

pub(crate) fn quantity(text: &str) -> Result<U256, String> {
    let (digits, radix) =
        without_prefix(text.trim()).map_or((text.trim(), 10), |digits| (digits, 16));
    if digits.chars().all(|digit| digit.is_digit(radix)) {
        return U256::from_str_radix(digits, radix.into())
            .map_err(|_| format!("{} does not fit in 256 bits", quoted(text)));
    }
    Err(format!(
        "{} is not a whole number: write decimal digits, or hex digits after 0x",
        quoted(text)
    ))
}

pub(crate) fn small_quantity(text: &str) -> Result<u64, String> {
    quantity(text)?.try_into().map_err(|_| format!("{} does not fit in 64 bits", quoted(text)))
}

pub(crate) fn boolean(text: &str) -> Result<bool, String> {
    text.to_ascii_lowercase().parse().map_err(|_| format!("{} is not true or false", quoted(text)))
}

pub(crate) fn address(text: &str) -> Result<Address, String> {
    let digits = hex_digits(text)?;
    if digits.len() != 40 && digits.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        return Err(format!("{} has {} digits, and an address has 40", quoted(text), digits.len()));
    }
    hex::decode_to_array(digits).map(Address::new).map_err(|_| not_hex(text))
}

/// Up to 32 bytes, padded on the left.
#[inline]
pub(crate) fn word(text: &str) -> Result<B256, String> {
    let digits = hex_digits(text)?.as_bytes();
    let Some(padding) = 64usize.checked_sub(digits.len()) else {
        return Err(format!("{} is longer than 32 bytes", quoted(text)));
    };
    let mut padded = [b'0'; 64];
    padded[padding..].copy_from_slice(digits);
    if padded[1] == b'x' {
        return Err(not_hex(text));
    }
    hex::decode_to_array(padded).map(B256::new).map_err(|_| not_hex(text))
}

pub(crate) fn bytes(text: &str) -> Result<Bytes, String> {
    let digits = hex_digits(text)?;
    hex::decode(digits).map(Bytes::from).map_err(|error| format!("{}: {error}", not_hex(text)))
}

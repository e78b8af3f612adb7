//! Sizes and rates as people type them. `ByteSize` alone takes `200` for 200 bytes, which nobody means.

use bytesize::ByteSize;
use serde::de::{Deserialize, Deserializer, Error};

/// From here on, a bare number can only be meant as bytes.
const BARE_BYTES_MIN: f64 = 65_536.0;

pub fn parse_size(text: &str) -> Result<ByteSize, String> {
    match text.trim().parse::<f64>() {
        Ok(number) if number != 0.0 && number < BARE_BYTES_MIN => {
            Err(format!("give a unit, as in \"{}MiB\"", text.trim()))
        }
        _ => text.trim().parse(),
    }
}

pub(crate) fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ByteSize, D::Error> {
    match toml::Value::deserialize(deserializer)? {
        toml::Value::String(text) => parse_size(&text),
        other => parse_size(&other.to_string()),
    }
    .map_err(D::Error::custom)
}

//! Writes JSON straight into a buffer. Receipts and logs are nearly all hex, which needs no
//! escaping, and a serialiser would scan every digit for it.

use alloy_primitives::hex;
use serde::Serialize;

/// The text of a JSON value, complete or under construction.
#[derive(Default)]
pub(crate) struct Json(pub Vec<u8>);

impl Json {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn of(value: impl Serialize) -> Self {
        let mut json = Self::with_capacity(80);
        json.value(value);
        json
    }

    pub fn null() -> Self {
        Self::of(())
    }

    pub fn of_quantity(number: impl Into<u128>) -> Self {
        let mut json = Self::with_capacity(36);
        json.quantity(number);
        json
    }

    pub fn of_data(bytes: impl AsRef<[u8]>) -> Self {
        let mut json = Self::with_capacity(4 + 2 * bytes.as_ref().len());
        json.data(bytes);
        json
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Appends text that is already JSON, or punctuation.
    pub fn raw(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        self.0.extend_from_slice(text.as_ref());
        self
    }

    pub fn value(&mut self, value: impl Serialize) -> &mut Self {
        serde_json::to_writer(&mut self.0, &value).expect("the API's types all have a JSON form");
        self
    }

    /// Bytes, as `"0x…"` with two digits each.
    pub fn data(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        let bytes = bytes.as_ref();
        let start = self.raw("\"0x").len();
        self.0.resize(start + 2 * bytes.len(), 0);
        hex::encode_to_slice(bytes, &mut self.0[start..]).expect("the room was just made");
        self.raw("\"")
    }

    pub fn data_or_null(&mut self, bytes: Option<impl AsRef<[u8]>>) -> &mut Self {
        match bytes {
            Some(bytes) => self.data(bytes),
            None => self.raw("null"),
        }
    }

    /// A number, as `"0x…"` without leading zeros.
    pub fn quantity(&mut self, number: impl Into<u128>) -> &mut Self {
        let number = number.into();
        let mut digits = hex::Buffer::<16>::new();
        let skipped = ((number | 1).leading_zeros() / 4) as usize;
        self.raw("\"0x").raw(&digits.format(&number.to_be_bytes())[skipped..]).raw("\"")
    }

    /// Starts the next element of the array that is being written.
    pub fn element(&mut self) -> &mut Self {
        if self.0.last() == Some(&b'[') { self } else { self.raw(",") }
    }

    pub fn array<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        self.raw("[");
        for item in items {
            write(self.element(), item);
        }
        self.raw("]")
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Bytes, U128};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn writes_what_alloy_writes(number: u128, shift in 0..=128u32, bytes: Vec<u8>) {
            let number = number.checked_shr(shift).unwrap_or(0);
            prop_assert_eq!(Json::of_quantity(number).0, Json::of(U128::from(number)).0);
            let written = Json::default().data(&bytes).0.clone();
            prop_assert_eq!(written, Json::of(Bytes::from(bytes)).0);
        }
    }
}

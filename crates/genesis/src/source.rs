//! Reads JSON as Go does, and names each mistake with its line.

use std::fmt;

use alloy_primitives::Address;
use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::account::AccountFields;
use crate::{Error, json_message, scalar};

/// The file's text. Every value is a slice of it, which gives each mistake its line.
pub(crate) struct Source<'a> {
    pub name: &'a str,
    pub json: &'a str,
}

impl<'a> Source<'a> {
    pub fn mistake(&self, fragment: &str, line_in_fragment: usize, message: String) -> Error {
        let offset = fragment.as_ptr().addr().saturating_sub(self.json.as_ptr().addr());
        let before = self.json.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        Error::Line {
            name: self.name.into(),
            line: (before + line_in_fragment.max(1)) as u64,
            message,
        }
    }

    pub fn refuse(&self, object: &Object, name: &str, why: &str) -> Error {
        self.mistake(object.get(name).map_or(self.json, RawValue::get), 1, format!("{name}: {why}"))
    }

    fn decode<T: Deserialize<'a>>(&self, fragment: &'a str) -> Result<T, Error> {
        serde_json::from_str(fragment)
            .map_err(|error| self.mistake(fragment, error.line(), json_message(&error)))
    }

    pub fn object(&self, fragment: &'a str) -> Result<Object<'a>, Error> {
        self.decode(fragment)
    }

    /// A member that is an object. Go would merge two of one name, and other readers keep only the last.
    pub fn section(&self, object: &Object<'a>, name: &str) -> Result<Object<'a>, Error> {
        let mut mentions = object.0.iter().filter(|(key, _)| key.eq_ignore_ascii_case(name));
        match mentions.nth(1) {
            Some((_, json)) => Err(self.mistake(json.get(), 1, format!("{name} is given twice"))),
            None => self.object(object.get(name).map_or("{}", RawValue::get)),
        }
    }

    pub fn field<T>(
        &self,
        object: &Object,
        name: &str,
        parse: fn(&str) -> Result<T, String>,
    ) -> Result<Option<T>, Error> {
        let Some(json) = object.get(name) else { return Ok(None) };
        parse(scalar::contents(json))
            .map(Some)
            .map_err(|why| self.mistake(json.get(), 1, format!("{name}: {why}")))
    }

    pub fn account(&self, key: &str, json: &'a str) -> Result<(Address, AccountFields), Error> {
        let address =
            scalar::address(key).map_err(|why| self.mistake(json, 1, format!("alloc: {why}")))?;
        let fields: AccountFields = self.decode(json)?;
        if fields.address.is_some_and(|inner| inner != address) {
            return Err(self.mistake(json, 1, format!("alloc: {address} holds another address")));
        }
        fields.check().map_err(|why| self.mistake(json, 1, why))?;
        Ok((address, fields))
    }
}

/// A JSON object's members, in order and unparsed.
#[derive(Default)]
pub(crate) struct Object<'a>(pub Vec<(String, &'a RawValue)>);

impl<'a> Object<'a> {
    /// As in Go: any letter case, the last mention wins, and null is absent.
    pub fn get(&self, name: &str) -> Option<&'a RawValue> {
        let (_, json) = self.0.iter().rfind(|(key, _)| key.eq_ignore_ascii_case(name))?;
        (json.get() != "null").then_some(json)
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Object<'de> {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a JSON object")
    }

    fn visit_map<M: MapAccess<'de>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

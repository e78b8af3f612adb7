//! Walks JSON in place, where a value of the wrong type is the caller's business and no parse error.

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::args::Read;

pub(crate) type Parsed<E> = Result<(), E>;

/// Takes in a value. Null leaves it as it is.
pub(crate) trait Shape<'a> {
    fn array<A: SeqAccess<'a>>(&mut self, array: A) -> Parsed<A::Error> {
        IgnoredAny.visit_seq(array).map(|_| self.other())
    }

    fn object<A: MapAccess<'a>>(&mut self, object: A) -> Parsed<A::Error> {
        IgnoredAny.visit_map(object).map(|_| self.other())
    }

    /// The value was of a type that it does not take.
    fn other(&mut self) {}
}

/// Presents a [`Shape`] to serde.
pub(crate) struct Fill<'s, S>(pub &'s mut S);

impl<'a, S: Shape<'a>> DeserializeSeed<'a> for Fill<'_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'a>>(self, parser: D) -> Parsed<D::Error> {
        parser.deserialize_any(self)
    }
}

macro_rules! others {
    ($($visit:ident($scalar:ty)),*) => {$(
        fn $visit<E>(self, _: $scalar) -> Parsed<E> {
            self.0.other();
            Ok(())
        }
    )*};
}

impl<'a, S: Shape<'a>> Visitor<'a> for Fill<'_, S> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("any value")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, array: A) -> Parsed<A::Error> {
        self.0.array(array)
    }

    fn visit_map<A: MapAccess<'a>>(self, object: A) -> Parsed<A::Error> {
        self.0.object(object)
    }

    fn visit_unit<E>(self) -> Parsed<E> {
        Ok(())
    }

    others!(visit_bool(bool), visit_i64(i64), visit_u64(u64), visit_f64(f64), visit_str(&str));
}

/// Passes on each element of an array, as JSON.
pub(crate) fn each_element<'a>(
    json: &'a str,
    mut visit: impl FnMut(&'a str) -> Read<()>,
) -> Read<()> {
    walk(json, '[', "an array", |_, element| visit(element))
}

/// Passes on each key and value of an object, as JSON.
pub(crate) fn each_entry<'a>(
    json: &'a str,
    visit: impl FnMut(&'a str, &'a str) -> Read<()>,
) -> Read<()> {
    walk(json, '{', "an object", visit)
}

fn walk<'a>(
    json: &'a str,
    bracket: char,
    wanted: &str,
    visit: impl FnMut(&'a str, &'a str) -> Read<()>,
) -> Read<()> {
    if !json.starts_with(bracket) {
        return Err(format!("want {wanted}, have {json:.40}"));
    }
    let mut walk = Walk { visit, visited: Ok(()) };
    let parsed = Fill(&mut walk).deserialize(&mut serde_json::Deserializer::from_str(json));
    walk.visited.and(parsed.map_err(|error| error.to_string()))
}

struct Walk<F> {
    visit: F,
    visited: Read<()>,
}

impl<'a, F: FnMut(&'a str, &'a str) -> Read<()>> Walk<F> {
    fn step<E: de::Error>(&mut self, key: &'a str, value: &'a RawValue) -> Parsed<E> {
        self.visited = (self.visit)(key, value.get());
        self.visited.as_ref().copied().map_err(E::custom)
    }
}

impl<'a, F: FnMut(&'a str, &'a str) -> Read<()>> Shape<'a> for Walk<F> {
    fn array<A: SeqAccess<'a>>(&mut self, mut array: A) -> Parsed<A::Error> {
        while let Some(element) = array.next_element()? {
            self.step("", element)?;
        }
        Ok(())
    }

    fn object<A: MapAccess<'a>>(&mut self, mut object: A) -> Parsed<A::Error> {
        while let Some((key, value)) = object.next_entry::<&RawValue, _>()? {
            self.step(key.get(), value)?;
        }
        Ok(())
    }
}

/// What `json` says, if it is a string.
pub(crate) fn string(json: &str) -> Option<Cow<'_, str>> {
    let text = json.strip_prefix('"')?.strip_suffix('"')?;
    match memchr::memchr(b'\\', text.as_bytes()) {
        Some(_) => serde_json::from_str(json).ok().map(Cow::Owned),
        None => Some(Cow::Borrowed(text)),
    }
}

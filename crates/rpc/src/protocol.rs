//! JSON-RPC 2.0 framing: splits a body into calls without copying it.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::args::{Arg, Read};
use crate::error::{Error, Result};

/// One more than any method takes, which is enough to say "too many".
const PARAMS_KEPT: usize = 5;

type Elements<'a> = SmallVec<[&'a str; PARAMS_KEPT]>;

pub(crate) enum Body<'a> {
    Single(Call<'a>),
    Batch(Vec<Call<'a>>),
}

/// One call. Its fields are checked late, so that the error can carry the call's id.
#[derive(Default, Deserialize)]
pub(crate) struct Call<'a> {
    #[serde(borrow, default, deserialize_with = "even_null")]
    id: Option<&'a RawValue>,
    #[serde(borrow)]
    jsonrpc: Option<&'a RawValue>,
    #[serde(borrow)]
    method: Option<&'a RawValue>,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

/// A null id asks for a reply and an absent one does not, which `Option` alone cannot tell.
fn even_null<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Option<&'de RawValue>, D::Error> {
    <&RawValue>::deserialize(deserializer).map(Some)
}

impl<'a> Body<'a> {
    pub fn parse(bytes: &'a [u8], calls_max: usize) -> Result<Self> {
        let text = str::from_utf8(bytes).map_err(Error::parse)?.trim_ascii_start();
        if !text.starts_with('[') {
            return Call::parse(text).map(Self::Single);
        }
        let (calls, count) = elements(text, calls_max).map_err(Error::parse)?;
        match count {
            0 => Err(Error::invalid_request("empty batch")),
            count if count > calls_max => Err(Error::invalid_request(format_args!(
                "batch too large: {count} calls, limit {calls_max}"
            ))),
            _ => Ok(Self::Batch(
                calls.iter().map(|call| Call::parse(call).unwrap_or_default()).collect(),
            )),
        }
    }
}

impl<'a> Call<'a> {
    /// JSON that is not a call gives a call with no method.
    fn parse(text: &'a str) -> Result<Self> {
        if text.starts_with('{')
            && let Ok(call) = serde_json::from_str(text)
        {
            return Ok(call);
        }
        serde_json::from_str::<&RawValue>(text).map(|_| Self::default()).map_err(Error::parse)
    }

    pub fn open(&self) -> Result<(Cow<'a, str>, Params<'a>)> {
        let invalid = |cause| Error::invalid_request(format_args!("invalid request: {cause}"));
        let method = self
            .method
            .and_then(|it| string(it.get()))
            .ok_or_else(|| invalid("no method is named"))?;
        if self.jsonrpc.and_then(|it| string(it.get())).is_none_or(|version| version != "2.0") {
            return Err(invalid("jsonrpc must be \"2.0\""));
        }
        if self.id.is_some_and(|id| id.get().starts_with(['{', '[', 't', 'f'])) {
            return Err(invalid("the id must be a string, a number or null"));
        }
        let params = elements(self.params.map_or("[]", RawValue::get), PARAMS_KEPT);
        let (params, _) = params.map_err(|_| Error::invalid_params("non-array args"))?;
        Ok((method, Params(params)))
    }

    /// A notification is run but not answered.
    pub fn is_notification(&self) -> bool {
        self.id.is_none() && self.method.is_some()
    }

    /// The size of its arguments, unless it is a payment.
    pub fn read_bytes(&self) -> Option<usize> {
        let pays = self.method.is_some_and(|it| it.get().starts_with("\"eth_sendRawTransaction"));
        (!pays).then(|| self.params.map_or(0, |params| params.get().len()))
    }

    /// Whether the block tag `pending` is among its arguments, at any depth.
    pub fn names_pending(&self) -> bool {
        self.params.is_some_and(|params| params.get().contains("\"pending\""))
    }

    /// As JSON.
    pub fn id(&self) -> &'a str {
        self.id.map_or("null", RawValue::get)
    }
}

/// The first `kept` elements of an array, and how many it has. Keeping them all would let a body
/// of `1,1,1…` take eight times its size.
fn elements(text: &str, kept: usize) -> Read<(Elements<'_>, usize)> {
    let (mut first, mut count) = (Elements::new(), 0);
    each_element(text, |element| {
        count += 1;
        first.extend((count <= kept).then_some(element));
        Ok(())
    })?;
    Ok((first, count))
}

/// Passes on each element of an array, as JSON.
pub(crate) fn each_element<'a>(
    text: &'a str,
    mut visit: impl FnMut(&'a str) -> Read<()>,
) -> Read<()> {
    walk(text, '[', "an array", |_, element| visit(element))
}

/// Passes on each key and value of an object, as JSON.
pub(crate) fn each_entry<'a>(
    text: &'a str,
    visit: impl FnMut(&'a str, &'a str) -> Read<()>,
) -> Read<()> {
    walk(text, '{', "an object", visit)
}

fn walk<'a>(
    text: &'a str,
    bracket: char,
    wanted: &str,
    visit: impl FnMut(&'a str, &'a str) -> Read<()>,
) -> Read<()> {
    /// With where it leaves its function's error.
    struct Walk<'e, F>(F, &'e mut Read<()>);

    impl<'a, F: FnMut(&'a str, &'a str) -> Read<()>> Walk<'_, F> {
        fn visit<E: serde::de::Error>(&mut self, key: &'a str, value: &'a RawValue) -> Parsed<E> {
            *self.1 = self.0(key, value.get());
            self.1.as_ref().map_err(|_| E::custom("")).copied()
        }
    }

    type Parsed<E> = std::result::Result<(), E>;

    impl<'a, F: FnMut(&'a str, &'a str) -> Read<()>> Visitor<'a> for Walk<'_, F> {
        type Value = ();

        fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
            out.write_str("an array or an object")
        }

        fn visit_seq<A: SeqAccess<'a>>(mut self, mut array: A) -> Parsed<A::Error> {
            while let Some(element) = array.next_element()? {
                self.visit("", element)?;
            }
            Ok(())
        }

        fn visit_map<A: MapAccess<'a>>(mut self, mut object: A) -> Parsed<A::Error> {
            while let Some((key, value)) = object.next_entry::<&RawValue, _>()? {
                self.visit(key.get(), value)?;
            }
            Ok(())
        }
    }

    if !text.starts_with(bracket) {
        return Err(format!("want {wanted}, have {text:.40}"));
    }
    let (mut parser, mut visited) = (serde_json::Deserializer::from_str(text), Ok(()));
    let parsed = parser.deserialize_any(Walk(visit, &mut visited)).and_then(|()| parser.end());
    visited.and(parsed.map_err(|error| error.to_string()))
}

/// What `json` says, if it is a string.
pub(crate) fn string(json: &str) -> Option<Cow<'_, str>> {
    let text = json.strip_prefix('"')?.strip_suffix('"')?;
    if text.contains('\\') {
        serde_json::from_str(json).ok().map(Cow::Owned)
    } else {
        Some(Cow::Borrowed(text))
    }
}

/// A call's arguments, by position.
pub(crate) struct Params<'a>(Elements<'a>);

impl<'a> Params<'a> {
    /// The most that they take once read: lists grow by doubling, and an override is large even
    /// when it is empty.
    pub fn memory_bytes(&self) -> usize {
        self.0.iter().map(|param| 2 * param.len() + 512 * param.matches('{').count()).sum()
    }

    pub fn at_most(&self, count: usize) -> Result<&Self> {
        if self.0.len() > count {
            let message = format_args!("too many arguments, want at most {count}");
            return Err(Error::invalid_params(message));
        }
        Ok(self)
    }

    pub fn required<T: Arg<'a>>(&self, index: usize) -> Result<T> {
        self.optional(index)?.ok_or_else(|| {
            Error::invalid_params(format_args!("missing value for required argument {index}"))
        })
    }

    /// Null counts as absent.
    pub fn optional<T: Arg<'a>>(&self, index: usize) -> Result<Option<T>> {
        let Some(param) = self.0.get(index) else { return Ok(None) };
        Arg::read(param).map_err(|cause| {
            Error::invalid_params(format_args!("invalid argument {index}: {cause:.300}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::json::Json;
    use crate::reply::ReplyWriter;

    proptest! {
        #[test]
        fn any_damaged_body_gets_a_well_formed_reply(
            edits in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..4),
            batch: bool,
        ) {
            let call = r#"{"jsonrpc":"2.0","id":"a\"b","method":"eth_\u0061","params":["0x1",{}]}"#;
            let mut bytes = if batch { format!("[{call},1,{call}]") } else { call.into() }.into_bytes();
            for (index, byte) in edits {
                *index.get_mut(&mut bytes) = byte;
            }
            let calls = match Body::parse(&bytes, 10) {
                Ok(Body::Single(call)) => vec![call],
                Ok(Body::Batch(calls)) => calls,
                Err(_) => Vec::new(),
            };
            for call in calls {
                let answer = call.open().and_then(|(_, params)| params.required::<Cow<str>>(0));
                let mut writer = ReplyWriter::default();
                writer.answer(call.id(), answer.map(Json::of));
                let mut reply = Vec::new();
                writer.finish(()).append_to(&mut reply);
                prop_assert!(serde_json::from_slice::<&RawValue>(&reply).is_ok());
            }
        }
    }
}

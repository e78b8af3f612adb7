//! JSON-RPC 2.0 framing: splits a body into calls in one pass, without copying it.

use std::borrow::Cow;
use std::mem::take;

use serde::de::{DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::SmallVec;

use crate::args::Arg;
use crate::error::{Error, Result};
use crate::methods::FILL;
use crate::methods::table::{Class, Method};
use crate::shape::{Fill, Parsed, Shape, string};

/// One more than any method takes, which is enough to say "too many".
const PARAMS_KEPT: usize = 5;

/// The ids that are kept of a batch that is too long, besides those within the limit.
const EXCESS_IDS_KEPT: usize = 16_384;
/// How the name of either method that sends a transaction begins.
pub(crate) const SEND: &str = "\"eth_sendRawTransaction";

pub(crate) enum Body<'a> {
    Single(Call<'a>),
    Batch(Vec<Call<'a>>),
    /// A batch of so many calls, which is over the limit, with those that are within it, and the rest's ids.
    TooMany(usize, Vec<Call<'a>>, Vec<Excess<'a>>),
}

/// A call's id, and its method if that is known.
type Excess<'a> = (&'a str, Option<&'static Method>);

/// One call. Its fields are JSON, and are checked late, so that the error can carry the call's id.
#[derive(Default)]
pub(crate) struct Call<'a> {
    /// A null id asks for a reply, and an absent one does not.
    id: Option<&'a str>,
    jsonrpc: Option<&'a str>,
    method: Option<&'a str>,
    /// The method's row, if it has one.
    pub known: Option<&'static Method>,
    params: Params<'a>,
    params_form: Form,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Form {
    #[default]
    Array,
    /// JSON-RPC allows it, and no method here does.
    Object,
    Scalar,
}

impl<'a> Body<'a> {
    /// JSON that is not a call gives a call with no method.
    pub fn parse(bytes: &'a [u8], calls_max: usize) -> Result<Self> {
        let text = str::from_utf8(bytes).map_err(Error::parse)?.trim_ascii_start();
        let mut parser = serde_json::Deserializer::from_str(text);
        let (mut batch, mut single) = (
            Batch { calls: Vec::new(), excess_ids: Vec::new(), calls_max, count: 0 },
            Call::default(),
        );
        let is_batch = text.starts_with('[');
        let parsed = match is_batch {
            true => Fill(&mut batch).deserialize(&mut parser),
            false => Fill(&mut single).deserialize(&mut parser),
        };
        parsed.and_then(|()| parser.end()).map_err(Error::parse)?;
        match batch.count {
            _ if !is_batch => Ok(Self::Single(single)),
            0 => Err(Error::invalid_request("empty batch")),
            count if count > calls_max => Ok(Self::TooMany(count, batch.calls, batch.excess_ids)),
            _ => Ok(Self::Batch(batch.calls)),
        }
    }

    /// Those that may run.
    pub fn calls(&self) -> &[Call<'a>] {
        match self {
            Self::Single(call) => std::slice::from_ref(call),
            Self::Batch(calls) => calls,
            Self::TooMany(..) => &[],
        }
    }

    /// Those that have ids. One that is past the limit has only that, and its method's row.
    pub fn into_named_calls(self) -> impl Iterator<Item = Call<'a>> {
        let (single, calls, excess) = match self {
            Self::Single(call) => (Some(call), Vec::new(), Vec::new()),
            Self::Batch(calls) => (None, calls, Vec::new()),
            Self::TooMany(_, calls, excess) => (None, calls, excess),
        };
        let bare = |(id, known)| Call { id: Some(id), known, ..Call::default() };
        let all = single.into_iter().chain(calls).chain(excess.into_iter().map(bare));
        all.filter(|call| call.id.is_some())
    }
}

struct Batch<'a> {
    calls: Vec<Call<'a>>,
    excess_ids: Vec<Excess<'a>>,
    calls_max: usize,
    count: usize,
}

impl<'a> Shape<'a> for Batch<'a> {
    fn array<A: SeqAccess<'a>>(&mut self, mut array: A) -> Parsed<A::Error> {
        let mut call = Call::default();
        while array.next_element_seed(Fill(&mut call))?.is_some() {
            self.count += 1;
            let call = take(&mut call);
            if self.count <= self.calls_max {
                self.calls.push(call);
            } else if self.excess_ids.len() < EXCESS_IDS_KEPT {
                self.excess_ids.extend(call.id.map(|id| (id, call.known)));
            }
        }
        Ok(())
    }
}

impl<'a> Shape<'a> for Call<'a> {
    fn object<A: MapAccess<'a>>(&mut self, mut object: A) -> Parsed<A::Error> {
        while let Some(key) = object.next_key::<&RawValue>()? {
            let key = string(key.get()).unwrap_or_default();
            // As in geth, case does not matter, and the last of a repeated key counts.
            let is = |name| key.eq_ignore_ascii_case(name);
            if is("params") {
                (self.params, self.params_form) = Default::default();
                object.next_value_seed(Fill(&mut ParamsOf(self)))?;
                continue;
            }
            let value = object.next_value::<&RawValue>()?.get();
            match () {
                _ if is("id") => self.id = Some(value),
                _ if is("jsonrpc") => self.jsonrpc = Some(value),
                _ if is("method") => self.method = (value != "null").then_some(value),
                _ => {}
            }
        }
        self.known = self.method.and_then(string).and_then(|name| Method::named(&name));
        Ok(())
    }
}

struct ParamsOf<'c, 'a>(&'c mut Call<'a>);

impl<'a> Shape<'a> for ParamsOf<'_, 'a> {
    /// Keeping them all would let a body of `1,1,1…` take eight times its size.
    fn array<A: SeqAccess<'a>>(&mut self, mut array: A) -> Parsed<A::Error> {
        let params = &mut self.0.params.0;
        while let Some(param) = array.next_element::<&RawValue>()? {
            params.extend((params.len() < PARAMS_KEPT).then_some(param.get()));
        }
        Ok(())
    }

    fn object<A: MapAccess<'a>>(&mut self, object: A) -> Parsed<A::Error> {
        self.0.params_form = Form::Object;
        IgnoredAny.visit_map(object).map(drop)
    }

    fn other(&mut self) {
        self.0.params_form = Form::Scalar;
    }
}

impl<'a> Call<'a> {
    pub fn open(&self) -> Result<(Cow<'a, str>, &Params<'a>)> {
        match (self.method()?, self.params_form) {
            (method, Form::Array) => Ok((method, &self.params)),
            _ => Err(Error::invalid_params("non-array args")),
        }
    }

    /// Fails unless this is a request as JSON-RPC defines one.
    fn method(&self) -> Result<Cow<'a, str>> {
        let invalid = |cause| Error::invalid_request(format_args!("invalid request: {cause}"));
        let method = self.method.and_then(string).ok_or_else(|| invalid("no method is named"))?;
        if self.jsonrpc.and_then(string).is_none_or(|version| version != "2.0") {
            return Err(invalid("jsonrpc must be \"2.0\""));
        }
        if self.id.is_some_and(|id| id.starts_with(['{', '[', 't', 'f'])) {
            return Err(invalid("the id must be a string, a number or null"));
        }
        if self.params_form == Form::Scalar {
            return Err(invalid("params must be an array"));
        }
        Ok(method)
    }

    /// A notification is run but not answered. What is no request at all is always answered.
    pub fn is_notification(&self) -> bool {
        self.id.is_none() && self.method().is_ok()
    }

    /// The size of its arguments, unless it is a payment.
    pub fn read_bytes(&self) -> Option<usize> {
        (!self.pays()).then(|| self.params.0.iter().map(|param| param.len()).sum())
    }

    pub fn pays(&self) -> bool {
        self.known.is_some_and(|method| method.class == Class::Payment)
    }

    pub fn fills(&self) -> bool {
        self.known.is_some_and(|method| method.name == FILL)
    }

    /// Whether it may take a filter's changes.
    pub fn reads_filter(&self) -> bool {
        self.known.is_some_and(|it| matches!(it.name, "eth_getFilterChanges" | "eth_getFilterLogs"))
    }

    pub fn polls(&self) -> bool {
        !self.pays() && self.method().is_ok_and(|method| method == "eth_getFilterChanges")
    }

    /// Whether its method is strict, or the block tag `pending` is among its arguments, at any depth.
    pub fn needs_current_head(&self) -> bool {
        !self.pays()
            && (self.known.is_some_and(|method| method.class == Class::Current)
                || self.params.0.iter().any(|param| param.contains("\"pending\"")))
    }

    /// As JSON.
    pub fn id(&self) -> &'a str {
        self.id.unwrap_or("null")
    }
}

/// A call's arguments, by position.
#[derive(Default)]
pub(crate) struct Params<'a>(SmallVec<[&'a str; PARAMS_KEPT]>);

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
                Ok(Body::TooMany(..)) | Err(_) => Vec::new(),
            };
            for call in calls {
                let answer = call.open().and_then(|(_, params)| params.required::<Cow<str>>(0));
                let mut writer = ReplyWriter::default();
                writer.answer(call.id(), answer.map(Json::of));
                let reply: Vec<u8> = writer.finish(()).into_parts().flatten().collect();
                prop_assert!(serde_json::from_slice::<&RawValue>(&reply).is_ok());
            }
        }
    }
}

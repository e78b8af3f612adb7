//! A reply on its way out.
//!
//! A pool may hand over megabytes, and the thread that sends them has other connections. So a large
//! result is never copied into its envelope.

use std::mem::take;

use bytes::Bytes;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::budget::{Claim, Hold};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::{Body, Call};

/// A result up to this size is cheaper to copy than to send apart.
const COPIED_BYTES_MAX: usize = 8 << 10;

/// Builds the reply to a call, or to a batch.
#[derive(Default)]
pub(crate) struct ReplyWriter {
    parts: SmallVec<[Bytes; 1]>,
    text: Json,
}

impl ReplyWriter {
    pub fn for_answers<'a>(answers: impl IntoIterator<Item = &'a Result<Json>>) -> Self {
        let copied = |answer: &Result<Json>| answer.as_ref().map_or(128, Json::len);
        let bytes = answers.into_iter().map(|answer| 64 + copied(answer).min(COPIED_BYTES_MAX));
        Self { parts: SmallVec::new(), text: Json::with_capacity(bytes.sum()) }
    }

    pub fn punctuation(&mut self, text: &str) {
        self.text.raw(text);
    }

    /// `id` is JSON.
    pub fn answer(&mut self, id: &str, answer: Result<Json>) {
        let text = self.text.raw(r#"{"jsonrpc":"2.0","id":"#).raw(id);
        match answer {
            Err(error) => _ = text.raw(r#","error":"#).value(error),
            Ok(result) if result.len() <= COPIED_BYTES_MAX => {
                text.raw(r#","result":"#).raw(result.0);
            }
            Ok(result) => {
                self.parts.extend([take(text.raw(r#","result":"#)).0.into(), result.0.into()]);
            }
        }
        self.text.raw("}");
    }

    /// `kept` is dropped with the reply's last byte, which a socket may have for longer than the
    /// [`Reply`] itself.
    pub fn finish(mut self, kept: impl Send + 'static) -> Reply {
        if self.text.len() > 0 {
            self.parts.push(with_kept(self.text.0, kept));
        }
        Reply { parts: self.parts, ..Reply::default() }
    }
}

/// `kept` is dropped with the last of the text.
pub(crate) fn with_kept(text: Vec<u8>, kept: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Last { text, _kept: kept })
}

struct Last<T> {
    text: Vec<u8>,
    _kept: T,
}

impl<T> AsRef<[u8]> for Last<T> {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// What has become of a reply. One that is dropped before it is wholly written tells nothing, and is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    /// The other end of its connection has it all.
    Received,
    Lost,
    Unknown,
}

#[derive(Default)]
pub(crate) struct Reply {
    parts: SmallVec<[Bytes; 1]>,
    /// To be told what becomes of it.
    pub awaiting: Vec<oneshot::Sender<Fate>>,
    /// The request has done nothing, and its sender will try another node after HTTP 503.
    pub is_for_another: bool,
}

impl Reply {
    pub fn of(bytes: impl Into<Bytes>) -> Self {
        Self { parts: SmallVec::from_buf([bytes.into()]), ..Self::default() }
    }

    /// The reply to a request that could not be split into calls.
    pub fn refusal(error: Error) -> Self {
        let mut writer = ReplyWriter::default();
        writer.answer("null", Err(error));
        writer.finish(())
    }

    /// The reply to a request none of whose calls has run. It names each, since clients match
    /// replies by id, as far as `hold` has room.
    pub fn refusal_of(body: Body, error: impl Fn(&Call) -> Error, mut hold: Hold) -> Self {
        let is_batch = matches!(body, Body::Batch(_) | Body::TooMany(..));
        let mut calls = body.into_named_calls().peekable();
        if calls.peek().is_none() {
            return Self::refusal(error(&Call::default()));
        }
        let mut writer = ReplyWriter::default();
        writer.punctuation(if is_batch { "[" } else { "" });
        for (at, call) in calls.enumerate() {
            let (id, error) = (call.id(), error(&call));
            let bytes = 2 * (64 + id.len() + error.bytes());
            if !hold.grow(bytes, Claim::Receipt) && at > 0 {
                break;
            }
            writer.punctuation(if at > 0 { "," } else { "" });
            writer.answer(id, Err(error));
        }
        writer.punctuation(if is_batch { "]" } else { "" });
        writer.finish(hold)
    }

    pub fn into_parts(self) -> impl Iterator<Item = Bytes> {
        self.parts.into_iter()
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }
}

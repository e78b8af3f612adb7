//! A reply on its way out.
//!
//! A pool may hand over megabytes, and the thread that sends them has other connections. So a large
//! result is never copied into its envelope, and is sent a slice at a time, with a yield between.

use std::mem::take;
use std::task::{Context, Poll};

use bytes::Bytes;
use smallvec::SmallVec;

use crate::error::{Error, Result};
use crate::json::Json;

/// A result up to this size is cheaper to copy than to send apart.
const COPIED_BYTES_MAX: usize = 8 << 10;
/// What is sent before other connections get a turn: a tenth of a millisecond or so.
const TURN_BYTES: usize = 128 << 10;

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
            self.parts.push(Bytes::from_owner(Last { text: self.text.0, _kept: kept }));
        }
        self.parts.reverse();
        Reply { parts: self.parts, turn_bytes: 0 }
    }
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

#[derive(Default)]
pub(crate) struct Reply {
    /// The next to be sent is the last.
    parts: SmallVec<[Bytes; 1]>,
    turn_bytes: usize,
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

    /// The next slice, and whether it is the last. Yields between turns.
    pub fn poll_slice(&mut self, context: &mut Context) -> Poll<Option<(Bytes, bool)>> {
        let Some(part) = self.parts.last_mut() else { return Poll::Ready(None) };
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let slice = part.split_to(part.len().min(TURN_BYTES));
        self.turn_bytes += slice.len();
        if part.is_empty() {
            self.parts.pop();
        }
        Poll::Ready(Some((slice, self.parts.is_empty())))
    }

    pub fn len(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    pub fn append_to(&self, out: &mut Vec<u8>) {
        self.parts.iter().rev().for_each(|part| out.extend_from_slice(part));
    }
}

//! An HTTP body or a WebSocket message, counted against the budget as it arrives.

use super::socket::UNCOUNTED_BYTES;
use crate::budget::{Budget, Claim, Hold};
use crate::error::Error;
use crate::limits::INLINE_BODY_BYTES_MAX;
use crate::seat::{Aside, Seat};

pub(super) struct Intake<'a> {
    seat: &'a Seat,
    /// `None` once the budget has had no room. The rest is then read and dropped.
    kept: Option<(Vec<u8>, Hold)>,
    size: usize,
    aside: Option<Aside>,
}

impl<'a> Intake<'a> {
    pub fn new(budget: &Budget, seat: &'a Seat) -> Self {
        Self { seat, kept: Some((Vec::new(), budget.hold())), size: 0, aside: None }
    }

    /// The bytes so far, kept or not.
    pub fn size(&self) -> usize {
        self.size
    }

    pub async fn push(&mut self, chunk: &[u8]) {
        self.size += chunk.len();
        if self.size > INLINE_BODY_BYTES_MAX && self.aside.is_none() {
            self.aside = Some(self.seat.step_aside().await);
        }
        let Some((bytes, hold)) = &mut self.kept else { return };
        if self.size > bytes.capacity() {
            let capacity = self.size.max(bytes.capacity() / 2 * 3);
            // A small one is kept all the same, so that its refusal can name its calls.
            if !hold.grow(capacity - hold.bytes(), Claim::Request) && capacity > UNCOUNTED_BYTES {
                return self.discard();
            }
            bytes.reserve_exact(capacity - bytes.len());
        }
        bytes.extend_from_slice(chunk);
    }

    pub fn discard(&mut self) {
        self.kept = None;
    }

    pub fn finish(self) -> Result<(Vec<u8>, Hold), Error> {
        self.kept.ok_or_else(Error::out_of_memory)
    }
}

pub(super) fn too_large(limit: usize) -> String {
    format!("request too large: limit {limit} bytes")
}

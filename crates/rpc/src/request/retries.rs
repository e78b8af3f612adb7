//! Whether a request goes back to its sender, for another node, and what its failed calls say.
//!
//! A poll's first try may have taken changes that no client has read. Its second try gives them back with its first
//! order. Until that is done, no error may pass for "nothing has happened".

use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::U128;

use super::Request;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::methods::{self, not_filled};
use crate::protocol::Call;

impl Request<'_> {
    /// Has the reply say that another node may do better, as it does when this one is behind.
    pub fn hand_back(&self) {
        self.is_behind.store(true, Relaxed);
    }

    /// The filter now has again whatever a first try took.
    pub fn note_recalled(&self, filter: U128) {
        self.held.lock().recalled.push(filter);
    }

    pub fn has_yet_to_recall(&self, filter: U128) -> bool {
        self.is_named_second() && !self.held.lock().recalled.contains(&filter)
    }

    /// Whether its sender can tell a filter which try came before this one.
    pub(super) fn is_named_second(&self) -> bool {
        self.attempt.is_second && self.attempt.request.is_some()
    }

    /// Whether the call's `error` would hide changes that its first try may have taken.
    pub(super) fn hides_changes(&self, call: &Call, error: &Error) -> bool {
        self.is_named_second()
            && *error != methods::filter_not_found()
            && methods::filter_read_by(call).is_some_and(|it| self.has_yet_to_recall(it))
    }

    /// What the client is told of a call that has failed.
    pub(super) fn explain(&self, call: &Call, error: Error) -> Error {
        match () {
            _ if call.fills() => not_filled(error),
            // Its client then fetches the gap.
            _ if self.hides_changes(call, &error) => methods::filter_not_found(),
            _ => error,
        }
    }

    /// Whether the request has done nothing, and its sender will try another node after HTTP 503.
    pub(super) fn is_for_another(
        &self,
        calls: &[Call],
        answers: &[Result<Json>],
        asks_id: bool,
    ) -> bool {
        let mut handed_back = self.untaken.load(Relaxed) as usize;
        if handed_back > 0
            && !(self.attempt.request.is_some() && self.api.backend.status().is_behind)
        {
            handed_back = 0;
        }
        let hides_changes = |(call, answer): (_, &Result<Json>)| {
            answer.as_ref().is_err_and(|error| self.hides_changes(call, error))
        };
        let is_behind = self.is_behind.load(Relaxed)
            || handed_back > 0
            || calls.iter().zip(answers).any(hides_changes);
        let has_done_nothing = || {
            let held = self.held.lock();
            // A filter ends at a third try that follows a second.
            held.awaiting.is_empty()
                && held.recalled.is_empty()
                && calls.iter().filter(|call| call.pays()).count() == handed_back
        };
        let is_unfit = self.ledger.is_err() || is_behind && has_done_nothing();
        is_unfit && self.may_be_retried(calls, asks_id)
    }

    pub(super) fn may_be_retried(&self, calls: &[Call], asks_id: bool) -> bool {
        // A balancer takes a while to notice, and its client may be asking after a payment.
        let is_balanced = self.attempt.request.is_some();
        match calls.iter().filter(|call| call.fills()).count() {
            0 => is_balanced || asks_id,
            // If no node does better, viem must still get a fill's error. With HTTP 503 it reads only one, for
            // all calls, and a balancer passes on none for a second try.
            fills => fills == calls.len() && !self.attempt.is_second && (is_balanced || fills == 1),
        }
    }
}

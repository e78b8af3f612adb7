//! What a replica keeps of one session: the calls that await their answers, and the source's last word.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use forewarn_peers::Connection;
use forewarn_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::credits::CallId;
use crate::message::{Heartbeat, Message, Outcome, Payment};
use crate::outbox::{OUTBOX_BYTES_MAX, Outbox};

/// A source that is silent, or has no leader, is given this long. It outlasts an election, which a crowd of
/// handshakes would only slow.
const PATIENCE: Duration = Duration::from_millis(600);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);
/// Of the outbox, payments leave this much to other messages, and those of a batch as much again to single ones.
const RESERVE_BYTES: usize = 1 << 20;
/// Each must also leave room for so many of its size.
const SPARE_FACTOR: usize = 16;

pub(super) struct Session {
    pub source: NodeId,
    pub number: u64,
    pub outbox: Arc<Outbox>,
    calls: Mutex<Calls>,
    heard: Mutex<Heard>,
    /// Another has taken its place, and its source is silent.
    pub is_forsaken: watch::Sender<bool>,
}

#[derive(Default)]
struct Calls {
    made: u64,
    open: HashMap<u64, oneshot::Sender<Outcome>>,
}

struct Heard {
    /// The latest that the session can have begun at the source. Counted from it, no time is later than the
    /// source's clock had it.
    origin: Instant,
    at: Instant,
    fit_at: Instant,
    last: Option<Heartbeat>,
}

/// A call's source and name, and its outcome unless the session has ended first.
pub(super) type Reply = (NodeId, CallId, Option<Outcome>);

/// Cancels its call, unless that has been answered.
struct Ticket(Arc<Session>, u64);

impl Session {
    pub fn new(source: NodeId, number: u64) -> Self {
        let now = Instant::now();
        let heard = Heard { origin: now, at: now, fit_at: now, last: None }.into();
        let (outbox, calls, is_forsaken) = Default::default();
        Self { source, number, outbox, calls, heard, is_forsaken }
    }

    #[cfg(test)]
    pub fn heard_for_ever(source: NodeId) -> Self {
        let session = Self::new(source, source.into());
        session.heard.lock().at += Duration::from_secs(86_400);
        session
    }

    pub fn write(&self, mut call: Connection) -> io::Result<()> {
        while let Some(frame) = self.outbox.take(Instant::now() + KEEPALIVE_INTERVAL) {
            call.send(&[frame])?;
        }
        Ok(())
    }

    pub fn hear(&self, heartbeat: Heartbeat) {
        let (mut heard, now) = (self.heard.lock(), Instant::now());
        // Two clocks may differ in speed by a thousandth.
        let drifted = heard.origin + (now - heard.at) / 1_000;
        let shown = now.checked_sub(Duration::from_micros(heartbeat.sent_us));
        let fit_at = if heartbeat.is_fit { now } else { heard.fit_at };
        *heard = Heard {
            origin: drifted.min(shown.unwrap_or(now)),
            at: now,
            fit_at,
            last: Some(heartbeat),
        };
    }

    /// With the time since that heartbeat was made.
    pub fn last_heard<T>(&self, part: impl FnOnce(&Heartbeat) -> T) -> Option<(Duration, T)> {
        let heard = self.heard.lock();
        let last = heard.last.as_ref()?;
        Some((
            heard.origin.elapsed().saturating_sub(Duration::from_micros(last.sent_us)),
            part(last),
        ))
    }

    /// See [`Payment::earliest_us`].
    pub fn time_us(&self, at: Instant) -> i64 {
        let origin = self.heard.lock().origin;
        (at - origin).as_micros() as i64 - (origin - at).as_micros() as i64
    }

    /// A call that is given to a silent source could no longer be turned away, for its client to try elsewhere.
    pub fn takes_calls(&self) -> bool {
        !self.outbox.is_closed() && self.heard.lock().at.elapsed() <= PATIENCE
    }

    pub fn is_to_be_left(&self) -> bool {
        let heard = self.heard.lock();
        heard.fit_at.elapsed() > PATIENCE
            || heard.last.as_ref().is_some_and(|it| !it.is_fit && it.leader.is_some())
    }

    /// Sends the payment under its own number. `None` if it has not left.
    pub fn call(self: &Arc<Self>, payment: Payment) -> Option<impl Future<Output = Reply> + use<>> {
        let ((sender, answer), mut calls) = (oneshot::channel(), self.calls.lock());
        let reserve = RESERVE_BYTES * (1 + usize::from(payment.batch.is_some()));
        // One that is too large for any outbox has been refused already.
        let spare = (SPARE_FACTOR * payment.raw.len()).min(OUTBOX_BYTES_MAX / 2);
        let (call, has_room) =
            (calls.made, self.outbox.bytes() + spare + reserve <= OUTBOX_BYTES_MAX);
        (has_room && self.outbox.push(&Message::Pay(Payment { call, ..payment }))).then(|| {
            calls.made += 1;
            calls.open.insert(call, sender);
            let ticket = Ticket(self.clone(), call);
            async move {
                let Ticket(session, _) = &ticket;
                (session.source, (session.number, call), answer.await.ok())
            }
        })
    }

    pub fn answer(&self, call: u64, outcome: Outcome) {
        if let Some(caller) = self.calls.lock().open.remove(&call) {
            let _ = caller.send(outcome);
        }
    }

    pub fn end_if_idle(&self) -> bool {
        let calls = self.calls.lock();
        calls.open.is_empty().then(|| self.outbox.close()).is_some()
    }

    pub fn end(&self, cause: io::Result<()>) {
        if let Some(error) = cause.err().filter(|_| !self.outbox.is_closed()) {
            tracing::info!(source = self.source, "lost the source: {error}");
        }
        self.outbox.close();
        self.calls.lock().open.clear();
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let Self(ref session, call) = *self;
        if session.calls.lock().open.remove(&call).is_some()
            && !session.outbox.push(&Message::Cancel(call))
        {
            // The source would take a later batch for this call's.
            session.outbox.close();
        }
    }
}

#[test]
fn a_heartbeat_that_was_held_up_makes_no_call_seem_later() {
    let (session, began) = (Session::new(1, 0), Instant::now() - Duration::from_secs(10));
    let hear = |sent_us| {
        let (is_fit, term, leader, commit, time_ms, latest_time_ms, audit) = Default::default();
        session.hear(Heartbeat {
            sent_us,
            is_fit,
            term,
            leader,
            commit,
            time_ms,
            latest_time_ms,
            audit,
            head: 0,
        });
        session.time_us(began + Duration::from_secs(4))
    };
    assert!(hear(1_000_000) <= -5_000_000);
    let best = hear(began.elapsed().as_micros() as u64);
    assert!((0..=4_000_000).contains(&best));
    assert!((0..=best).contains(&hear(2_000_000)));
}

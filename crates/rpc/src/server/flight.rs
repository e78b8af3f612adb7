//! The requests that one connection has in flight.
//!
//! A payment may wait for an earlier nonce that is yet to be read from the same connection. So
//! payments never stop a connection from being read: the node's budget bounds them, and the leader
//! refuses what is too much. Reads end by themselves, so a client with too many is made to wait.

use std::pin::pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use memchr::memmem::Finder;
use tokio::task::unconstrained;

use super::outbox::come_back;
use crate::limits::{SOCKET_READ_BYTES_MAX, SOCKET_READS_MAX};
use crate::protocol::SEND;

/// Requests that are read, or answered, before other connections get a turn.
pub(super) const TURN_REQUESTS: usize = 128;

/// What a request counts towards its connection's limits: its size, unless it has a payment.
#[derive(Clone, Copy)]
pub(super) struct Share(Option<usize>);

impl Share {
    /// Judged without parsing. One that only has a payment among its arguments is still held to the
    /// budget.
    pub fn of(body: &[u8]) -> Self {
        static PAYMENT: LazyLock<Finder> = LazyLock::new(|| Finder::new(SEND));
        let is_method = |at: usize| {
            let key = body[..at].trim_ascii_end().strip_suffix(b":").map(<[u8]>::trim_ascii_end);
            key.and_then(<[u8]>::last_chunk::<8>)
                .is_some_and(|it| it.eq_ignore_ascii_case(b"\"method\""))
        };
        if PAYMENT.find_iter(body).any(is_method) { Self(None) } else { Self::read(body) }
    }

    pub fn read(body: &[u8]) -> Self {
        Self(Some(body.len()))
    }

    pub fn pays(self) -> bool {
        self.0.is_none()
    }
}

#[derive(Default)]
pub(super) struct Reads {
    count: usize,
    bytes: usize,
}

impl Reads {
    pub fn has_room(&self) -> bool {
        self.count < SOCKET_READS_MAX && self.bytes < SOCKET_READ_BYTES_MAX
    }

    pub fn add(&mut self, Share(bytes): Share) {
        self.count += usize::from(bytes.is_some());
        self.bytes += bytes.unwrap_or(0);
    }

    pub fn remove(&mut self, Share(bytes): Share) {
        self.count -= usize::from(bytes.is_some());
        self.bytes -= bytes.unwrap_or(0);
    }
}

/// Runs `requests` for one turn, and passes on what those that end have made.
pub(super) fn run<F: Future>(
    requests: &mut FuturesUnordered<F>,
    context: &mut Context,
    mut done: impl FnMut(F::Output),
) {
    for _ in 0..TURN_REQUESTS {
        // Once tokio's own budget was spent, it would have all that are due polled in vain.
        match pin!(unconstrained(requests.next())).poll(context) {
            Poll::Ready(Some(answer)) => done(answer),
            _ => return,
        }
    }
    come_back(context);
}

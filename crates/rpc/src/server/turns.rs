//! One connection's HTTP requests that have been read, and are answered in turn.
//!
//! A read runs at its turn, so it sees the payments before it. A payment runs at once, because one
//! before it may be waiting for its nonce.

use std::collections::VecDeque;
use std::future::{poll_fn, ready};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::Server;
use super::flight::{self, Reads, Share};
use super::http::{Broken, Manner};
use super::outbox::{Outbox, TURN_BYTES, come_back};
use super::response::Response;
use crate::budget::{Budget, Claim, Hold};
use crate::limits::{PIPELINED_MAX, TASK_BYTES};

struct Turn<'a> {
    response: BoxFuture<'a, Response>,
    /// `None` for an interim response.
    manner: Option<Manner>,
    share: Share,
    hold: Option<Hold>,
}

pub(super) struct Turns<'a, 'o> {
    server: &'a Server,
    outbox: &'a mut Outbox<'o>,
    queue: VecDeque<Turn<'a>>,
    /// The payments that run before their turn.
    ahead: FuturesUnordered<BoxFuture<'a, ()>>,
    reads: Reads,
    /// The budget had no room for the newest turn, so none may follow until it is over.
    is_uncounted: bool,
    /// The connection's last response has been given.
    pub is_over: bool,
    answered_at: Instant,
}

impl<'a, 'o> Turns<'a, 'o> {
    pub fn new(server: &'a Server, outbox: &'a mut Outbox<'o>) -> Self {
        let (queue, ahead, reads, is_uncounted, is_over) = Default::default();
        let answered_at = Instant::now();
        Self { server, outbox, queue, ahead, reads, is_uncounted, is_over, answered_at }
    }

    /// Since when the connection has had nothing to do.
    pub fn idle_since(&self) -> Instant {
        if self.is_idle() { self.answered_at } else { Instant::now() }
    }

    fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.outbox.is_empty()
    }

    /// `head_bytes` is what `response` keeps of its request, besides the body. With no `budget`, a turn that
    /// must wait is the last to be read for now.
    pub fn push(
        &mut self,
        response: impl Future<Output = Response> + Send + 'a,
        manner: Option<Manner>,
        share: Share,
        head_bytes: usize,
        budget: Option<&Budget>,
    ) {
        let bytes = size_of_val(&response) + head_bytes + 2 * size_of::<Turn>() + TASK_BYTES;
        let (mut response, mut hold) = (response.boxed(), None);
        if !self.queue.is_empty() {
            hold = budget.map(Budget::hold);
            self.is_uncounted |= !hold.as_mut().is_some_and(|it| it.grow(bytes, Claim::Request));
            if share.pays() {
                let (run, result) = response.remote_handle();
                self.ahead.push(run.boxed());
                response = result.boxed();
            }
        }
        self.reads.add(share);
        self.queue.push_back(Turn { response, manner, share, hold });
    }

    pub fn push_ready(
        &mut self,
        response: Response,
        manner: Option<Manner>,
        budget: Option<&Budget>,
    ) {
        self.push(ready(response), manner, Share::read(&[]), 0, budget);
    }

    /// Answers what is due, until another request may be read.
    pub async fn room(&mut self) -> Result<(), Broken> {
        let has_room = |turns: &Self| {
            // On a stop the queue must run dry, for its last response to say so.
            let may_queue = turns.queue.len() < PIPELINED_MAX
                && turns.reads.has_room()
                && !turns.is_uncounted
                && !turns.server.stopping.load(Relaxed);
            turns.outbox.is_empty() && (turns.queue.is_empty() || may_queue)
        };
        poll_fn(|context| {
            self.poll(context)?;
            if has_room(self) { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Answers what is due, while `read` waits for its input.
    pub async fn beside<T>(
        &mut self,
        read: impl Future<Output = Result<T, Broken>>,
    ) -> Result<T, Broken> {
        let mut read = pin!(read);
        poll_fn(|context| {
            self.poll(context)?;
            read.as_mut().poll(context)
        })
        .await
    }

    /// Answers all that has been read, whether or not the client is still there.
    pub async fn finish(&mut self) {
        poll_fn(|context| {
            let _ = self.poll(context);
            if self.is_idle() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Fails if nothing more may be read.
    pub fn poll(&mut self, context: &mut Context) -> Result<(), Broken> {
        // Only the first turn's end adds to the outbox, so one that has begun is always polled.
        let is_full = |outbox: &Outbox| outbox.bytes() >= TURN_BYTES / 2;
        while !is_full(self.outbox)
            && let Some(turn) = self.queue.front_mut()
            && let Poll::Ready(response) = turn.response.poll_unpin(context)
        {
            let Turn { manner, share, hold, .. } =
                self.queue.pop_front().expect("it was just polled");
            self.reads.remove(share);
            self.answer(response, manner, hold);
        }
        flight::run(&mut self.ahead, context, drop);
        let was_full = is_full(self.outbox);
        if self.outbox.poll_send(context).is_ready() && was_full {
            come_back(context);
        }
        if self.queue.is_empty() {
            self.is_uncounted = false;
        }
        if self.queue.len() <= self.queue.capacity() / 4 {
            self.queue.shrink_to(4.max(2 * self.queue.len()));
        }
        if self.is_over || self.outbox.has_stalled() { Err(Broken::Gone) } else { Ok(()) }
    }

    fn answer(&mut self, mut response: Response, manner: Option<Manner>, hold: Option<Hold>) {
        self.answered_at = Instant::now();
        if let Some(Manner { body_wanted, keep_alive, is_old, is_proxied }) = manner {
            let is_stopping = self.queue.is_empty() && self.server.stopping.load(Relaxed);
            self.is_over = !keep_alive || is_stopping;
            if self.is_over || is_old {
                let fate = if self.is_over { "close" } else { "keep-alive" };
                response = response.with("connection", fate);
            }
            (response.body_wanted, response.is_proxied) = (body_wanted, is_proxied);
        }
        response.send(self.outbox, hold);
    }
}

//! What a connection has yet to write. Replies that are ready together leave in one write, and a
//! large one leaves a slice at a time, with other connections' turns between.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;

use super::delivery::{Deliveries, Delivery, Peer};
use super::socket::Output;
use crate::reply::Fate;

/// What is written before other connections get a turn: a tenth of a millisecond or so.
pub(super) const TURN_BYTES: usize = 128 << 10;
/// Parts up to this size are copied together, which is cheaper than a gathering write.
const COPIED_BYTES_MAX: usize = 16 << 10;
/// Room for this many parts is kept while the connection is idle.
const IDLE_PARTS_MAX: usize = 8;

pub(super) struct Outbox<'a> {
    output: Output<'a>,
    /// Each keeps its share of the budget until it has been written.
    parts: VecDeque<Bytes>,
    bytes: usize,
    written: u64,
    deliveries: Deliveries,
    /// From then on everything is dropped, so that the calls which were read still run to their end.
    failure: Option<io::ErrorKind>,
}

impl<'a> Outbox<'a> {
    pub fn new(output: Output<'a>) -> Self {
        let (parts, deliveries) = Default::default();
        Self { output, parts, bytes: 0, written: 0, deliveries, failure: None }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// Whether the client is there, but has stopped reading. After any other failure its input ends
    /// by itself.
    pub fn has_stalled(&self) -> bool {
        self.failure == Some(io::ErrorKind::TimedOut)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn push(&mut self, part: impl Into<Bytes>) {
        let part = part.into();
        if self.failure.is_none() && !part.is_empty() {
            self.bytes += part.len();
            self.parts.push_back(part);
        }
    }

    pub fn peer_has_closed(&self) -> bool {
        self.output.peer().is_some_and(Peer::has_closed)
    }

    /// Tells `awaiting` what becomes of all that has been pushed. `is_proxied` if that answers a proxy's request.
    pub fn tell_fate(&mut self, awaiting: Vec<oneshot::Sender<Fate>>, is_proxied: bool) {
        if self.failure.is_none() && !awaiting.is_empty() {
            let (end, is_doubted) = (self.written + self.bytes as u64, self.peer_has_closed());
            self.deliveries.add(Delivery { end, is_doubted, is_proxied, awaiting });
        }
    }

    /// Waits until all that has been written has its fate.
    pub async fn settle(&mut self) {
        poll_fn(|context| self.deliveries.poll(context, self.output.peer(), self.written)).await;
    }

    /// Writes for one turn. Ready once nothing is left.
    pub fn poll_send(&mut self, context: &mut Context) -> Poll<()> {
        let sent = self.poll_turn(context);
        let _ = self.deliveries.poll(context, self.output.peer(), self.written);
        sent
    }

    fn poll_turn(&mut self, context: &mut Context) -> Poll<()> {
        let end = self.bytes.saturating_sub(TURN_BYTES);
        while self.bytes > end {
            match std::task::ready!(self.poll_write(context)) {
                Ok(0) => self.fail(io::ErrorKind::WriteZero),
                Ok(bytes) => self.advance(bytes),
                Err(error) => self.fail(error.kind()),
            }
        }
        if self.bytes > 0 {
            come_back(context);
            return Poll::Pending;
        }
        self.parts.shrink_to(IDLE_PARTS_MAX);
        Poll::Ready(())
    }

    fn poll_write(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let (output, first) = (Pin::new(&mut self.output), &self.parts[0]);
        if self.parts.len() == 1 || first.len() > COPIED_BYTES_MAX {
            return output.poll_write(context, &first[..first.len().min(TURN_BYTES)]);
        }
        let mut together = Vec::with_capacity(self.bytes.min(TURN_BYTES / 2));
        for part in self.parts.iter().take_while(|part| part.len() <= COPIED_BYTES_MAX) {
            if together.len() + part.len() > together.capacity() {
                break;
            }
            together.extend_from_slice(part);
        }
        output.poll_write(context, &together)
    }

    fn advance(&mut self, mut bytes: usize) {
        self.bytes -= bytes;
        self.written += bytes as u64;
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= bytes) {
            bytes -= part.len();
        }
        self.parts.iter_mut().take(1).for_each(|part| part.advance(bytes));
    }

    fn fail(&mut self, cause: io::ErrorKind) {
        (self.parts, self.bytes, self.failure) = (VecDeque::new(), 0, Some(cause));
        self.deliveries.cut(self.written);
    }

    pub async fn flush(&mut self) {
        poll_fn(|context| self.poll_send(context)).await;
    }

    /// Writes what is left, and ends the output.
    pub async fn close(&mut self) -> io::Result<()> {
        self.flush().await;
        self.failure.map_or(Ok(()), |cause| Err(io::Error::from(cause)))?;
        // First, since a socket that has been shut down looks like one that has been reset.
        self.settle().await;
        self.output.shutdown().await
    }
}

/// Has the task polled again, once the other connections have been looked at.
pub(super) fn come_back(context: &mut Context) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}

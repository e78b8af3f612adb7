//! What a connection has yet to write. Replies that are ready together leave in one write, and a
//! large one leaves a slice at a time, with other connections' turns between.

use std::collections::VecDeque;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use super::socket::Output;

/// What is written before other connections get a turn: a tenth of a millisecond or so.
pub(super) const TURN_BYTES: usize = 128 << 10;
/// Parts up to this size are copied together, which is cheaper than a gathering write.
const COPIED_BYTES_MAX: usize = 16 << 10;
/// Room for this many parts is kept while the connection is idle.
const IDLE_PARTS_MAX: usize = 8;
/// Longer than a round trip to any client.
const RESET_WAIT: Duration = Duration::from_secs(1);

pub(super) struct Outbox<'a> {
    output: Output<'a>,
    /// Each keeps its share of the budget until it has been written.
    parts: VecDeque<Bytes>,
    bytes: usize,
    written: u64,
    /// Each is told once so many bytes have been written.
    awaiting: VecDeque<(u64, oneshot::Sender<()>)>,
    /// The client has closed its side. If it has gone, a write succeeds all the same.
    pub is_abandoned: bool,
    /// From then on everything is dropped, so that the calls which were read still run to their end.
    failure: Option<io::ErrorKind>,
}

impl<'a> Outbox<'a> {
    pub fn new(output: Output<'a>) -> Self {
        let (parts, awaiting) = Default::default();
        Self { output, parts, bytes: 0, written: 0, awaiting, is_abandoned: false, failure: None }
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

    pub fn push(&mut self, part: impl Into<Bytes>) {
        let part = part.into();
        if self.failure.is_none() && !part.is_empty() {
            self.bytes += part.len();
            self.parts.push_back(part);
        }
    }

    /// Tells `awaiting` once all that has been pushed is written. They are dropped if it never is.
    pub fn tell_when_written(&mut self, awaiting: Vec<oneshot::Sender<()>>) {
        if self.failure.is_none() && !awaiting.is_empty() {
            let end = self.written + self.bytes as u64;
            self.awaiting.extend(awaiting.into_iter().map(|sent| (end, sent)));
            self.advance(0);
        }
    }

    /// Writes for one turn. Ready once nothing is left.
    pub fn poll_send(&mut self, context: &mut Context) -> Poll<()> {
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
        while !self.is_abandoned
            && let Some((_, sent)) = self.awaiting.pop_front_if(|(end, _)| *end <= self.written)
        {
            let _ = sent.send(());
        }
        while let Some(part) = self.parts.pop_front_if(|part| part.len() <= bytes) {
            bytes -= part.len();
        }
        self.parts.iter_mut().take(1).for_each(|part| part.advance(bytes));
    }

    fn fail(&mut self, cause: io::ErrorKind) {
        (self.parts, self.bytes, self.failure) = (VecDeque::new(), 0, Some(cause));
        self.awaiting.clear();
    }

    /// Writes what is left, and ends the output.
    pub async fn close(&mut self) -> io::Result<()> {
        std::future::poll_fn(|context| self.poll_send(context)).await;
        self.failure.map_or(Ok(()), |cause| Err(io::Error::from(cause)))?;
        // A client that has gone answers with a reset, which even an empty write reports.
        let end = Instant::now() + RESET_WAIT;
        while !self.awaiting.is_empty() && Instant::now() < end {
            sleep(RESET_WAIT / 10).await;
            let _ = self.output.write(&[]).await?;
        }
        self.awaiting.drain(..).for_each(|(_, sent)| _ = sent.send(()));
        self.output.shutdown().await
    }
}

/// Has the task polled again, once the other connections have been looked at.
pub(super) fn come_back(context: &mut Context) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}

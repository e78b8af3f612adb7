//! The two halves of a client's TCP connection. An idle one has no buffers, and a stalled one is
//! failed, so that it cannot keep a large reply in memory for ever.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::IpAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::tcp::WriteHalf;
use tokio::time::{Sleep, sleep};

use super::Server;
use super::arrival::Arrivals;
use super::delivery::{Abort, Peer};
use crate::budget::{Claim, Hold};
use crate::limits::STALL_TIMEOUT;

/// The most that is read ahead, and so the longest request head.
pub(super) const BUFFER_BYTES_MAX: usize = 16 << 10;
/// A buffer up to this size is not counted. It holds a payment.
pub(super) const UNCOUNTED_BYTES: usize = 2 << 10;

pub(super) struct Input<'a> {
    stream: &'a mut (dyn AsyncRead + Send + Unpin),
    /// Freed whenever it has all been consumed.
    buffer: Vec<u8>,
    consumed: usize,
    hold: Hold,
    pub arrivals: Arrivals,
    /// The other end.
    pub from: Option<IpAddr>,
    abort: Abort,
}

impl<'a> Input<'a> {
    pub fn new(stream: &'a mut (dyn AsyncRead + Send + Unpin), server: &Server) -> Self {
        let (hold, arrivals) = (server.api.budget.hold(), Arrivals::new(&server.vigil));
        Self {
            stream,
            buffer: Vec::new(),
            consumed: 0,
            hold,
            arrivals,
            from: None,
            abort: Abort::default(),
        }
    }

    /// The earliest that the message can have come whose head has just been read, and which has `rest` more bytes.
    pub fn arrived(&self, rest: Option<usize>) -> Instant {
        if rest == Some(self.unread().len()) { self.arrivals.end } else { self.arrivals.last }
    }

    pub fn unread(&self) -> &[u8] {
        &self.buffer[self.consumed..]
    }

    /// Adds to what is unread, which must be less than the most. Fails at the end of the input.
    pub async fn more(&mut self) -> io::Result<()> {
        match poll_fn(|context| self.poll_more(context)).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(()),
        }
    }

    fn poll_more(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let mut space = [MaybeUninit::uninit(); BUFFER_BYTES_MAX];
        let mut arrived = ReadBuf::uninit(&mut space[self.unread().len()..]);
        ready!(self.arrivals.poll(context, |context| {
            let read = Pin::new(&mut self.stream).poll_read(context, &mut arrived);
            read.map_ok(|()| arrived.remaining() > 0)
        }))
        .inspect_err(|error| self.abort.note(error))?;
        (self.buffer, self.consumed) = ([self.unread(), arrived.filled()].concat(), 0);
        let more = self.buffer.len().saturating_sub(UNCOUNTED_BYTES + self.hold.bytes());
        if more > 0 && !self.hold.grow(more, Claim::Input) {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        Poll::Ready(Ok(arrived.filled().len()))
    }
}

impl AsyncBufRead for Input<'_> {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<&[u8]>> {
        let input = self.get_mut();
        if input.unread().is_empty() {
            ready!(input.poll_more(context))?;
        }
        Poll::Ready(Ok(input.unread()))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.consumed += bytes;
        if self.unread().is_empty() {
            (self.buffer, self.consumed) = (Vec::new(), 0);
            self.hold.release();
        }
    }
}

impl AsyncRead for Input<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let unread = ready!(self.as_mut().poll_fill_buf(context))?;
        let bytes = unread.len().min(out.remaining());
        out.put_slice(&unread[..bytes]);
        self.consume(bytes);
        Poll::Ready(Ok(()))
    }
}

pub(super) trait Wire: AsyncWrite + Send + Sync + Unpin {
    /// `None` if what is written has thereby arrived.
    fn socket(&self) -> Option<BorrowedFd<'_>>;
}

impl Wire for WriteHalf<'_> {
    fn socket(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_ref().as_fd())
    }
}

pub(super) struct Output<'a> {
    stream: &'a mut dyn Wire,
    abort: Abort,
    /// Runs while a write is blocked.
    stall: Option<Pin<Box<Sleep>>>,
}

impl<'a> Output<'a> {
    pub fn new(stream: &'a mut dyn Wire, input: &Input) -> Self {
        Self { stream, abort: input.abort.clone(), stall: None }
    }

    pub fn peer(&self) -> Option<Peer<'_>> {
        self.stream.socket().map(|socket| Peer { socket, abort: &self.abort })
    }

    fn watch(
        &mut self,
        context: &mut Context,
        written: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if let Poll::Ready(written) = written {
            self.stall = None;
            return Poll::Ready(written.inspect_err(|error| self.abort.note(error)));
        }
        let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_TIMEOUT)));
        stall.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }
}

impl AsyncWrite for Output<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.watch(context, written)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

//! A client's TCP connection. It holds one of the server's slots, and fails when the client stops
//! reading, so that a stalled client cannot keep a large reply in memory for ever.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};

use metrics::Gauge;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Sleep, sleep};

use crate::limits::STALL_TIMEOUT;

/// File descriptors that the rest of a node may need: runs, segments and peers.
const OTHER_FILES: usize = 4_096;

/// Makes room for `connections` clients. The usual defaults, 1,024 descriptors and a backlog of
/// 128, would fail the store's next open and drop a load balancer's burst of connections.
pub(super) fn prepare(listener: &TcpListener, connections: usize) {
    let wanted = (connections + OTHER_FILES) as libc::rlim_t;
    let mut files = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the descriptor is a listening socket, and `files` outlives the calls that take it.
    unsafe {
        libc::listen(listener.as_raw_fd(), libc::SOMAXCONN);
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut files) == 0 && files.rlim_cur < wanted {
            files.rlim_cur = wanted.min(files.rlim_max);
            libc::setrlimit(libc::RLIMIT_NOFILE, &files);
        }
    }
    if files.rlim_cur < wanted {
        let limit = files.rlim_cur;
        tracing::warn!(limit, wanted, "the open-file limit is too low for the connection limit");
    }
}

pub(super) struct Socket {
    stream: TcpStream,
    /// Runs while a write is blocked.
    stall: Option<Pin<Box<Sleep>>>,
    open: Gauge,
    _slot: OwnedSemaphorePermit,
}

impl Socket {
    pub fn new(stream: TcpStream, slot: OwnedSemaphorePermit, open: Gauge) -> Self {
        // Fails only on a connection that is already dead, which the first read will report.
        let _ = stream.set_nodelay(true);
        open.increment(1);
        Self { stream, stall: None, open, _slot: slot }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.open.decrement(1);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if written.is_ready() {
            self.stall = None;
            return written;
        }
        let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(STALL_TIMEOUT)));
        stall.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

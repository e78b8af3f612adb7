//! Whether a reply that has been written has reached its client.
//!
//! A write succeeds even if the client has gone, and the end of its input may only mean that it sends no
//! more. What tells is TCP's acknowledgement, which a socket that has been closed never gives. A proxy gives it
//! for a client that has gone, and then resets the connection.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{SendFlags, send};
use tokio::sync::oneshot;
use tokio::time::{Instant, Sleep, sleep};

use crate::limits::STALL_TIMEOUT;
use crate::reply::Fate;

/// No event tells of an acknowledgement. The pause between looks grows from the first to the second.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(250);
/// Longer than a round trip from a proxy to any client.
pub(super) const RESET_WAIT: Duration = Duration::from_secs(1);
/// The longest that TCP may put off an acknowledgement.
const ACK_DELAY_MAX: Duration = Duration::from_millis(500);

/// Whether the other end has reset a connection without closing it first. The kernel tells only one call
/// on the socket, so this must be shown the errors of them all.
#[derive(Clone, Default)]
pub(super) struct Abort(Arc<AtomicBool>);

impl Abort {
    pub fn note(&self, error: &io::Error) {
        self.0.fetch_or(error.kind() == io::ErrorKind::ConnectionReset, Relaxed);
    }
}

/// What the kernel knows of a connection's other end.
#[derive(Clone, Copy)]
pub(super) struct Peer<'a> {
    pub socket: BorrowedFd<'a>,
    pub abort: &'a Abort,
}

impl Peer<'_> {
    /// Whether the end of its input has come, read or not.
    #[expect(unsafe_code)]
    pub fn has_closed(self) -> bool {
        let fd = self.socket.as_raw_fd();
        let mut asked = libc::pollfd { fd, events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: it is given one entry, which outlives the call.
        unsafe { libc::poll(&mut asked, 1, 0) > 0 }
    }

    fn is_connected(self) -> bool {
        match send(self.socket, &[], SendFlags::NOSIGNAL) {
            Ok(_) | Err(Errno::AGAIN) => true,
            Err(error) => {
                self.abort.note(&error.into());
                false
            }
        }
    }

    /// How many of the bytes that were written it has yet to acknowledge.
    fn lacks(self) -> u64 {
        self.queued(libc::TIOCOUTQ)
    }

    /// How many of those have never left this machine.
    fn unsent(self) -> u64 {
        self.queued(libc::SIOCOUTQNSD as _)
    }

    #[expect(unsafe_code)]
    fn queued(self, request: libc::Ioctl) -> u64 {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and either request writes one `int`.
        let failed = unsafe { libc::ioctl(self.socket.as_raw_fd(), request, &mut bytes) };
        if failed == 0 { bytes as u64 } else { u64::MAX }
    }
}

/// One connection's replies whose fate is awaited.
#[derive(Default)]
pub(super) struct Deliveries {
    awaited: VecDeque<Delivery>,
    /// While one that has been written is awaited.
    watch: Option<Watch>,
}

pub(super) struct Delivery {
    /// Its end's place in the output.
    pub end: u64,
    /// The peer had closed its side before this was written.
    pub is_doubted: bool,
    /// It answers a request that says that it comes through a proxy.
    pub is_proxied: bool,
    pub awaiting: Vec<oneshot::Sender<Fate>>,
}

struct Watch {
    acknowledged: u64,
    /// When the peer last acknowledged more.
    since: Instant,
    pause: Pin<Box<Sleep>>,
}

impl Deliveries {
    pub fn add(&mut self, delivery: Delivery) {
        self.awaited.push_back(delivery);
    }

    /// The output has ended after `written` bytes, so the rest are lost.
    pub fn cut(&mut self, written: u64) {
        self.awaited.retain(|delivery| delivery.end <= written);
    }

    /// Ready while none within the first `written` bytes is awaited.
    pub fn poll(&mut self, context: &mut Context, peer: Option<Peer>, written: u64) -> Poll<()> {
        while let Some(first) = self.awaited.front().filter(|first| first.end <= written) {
            let fate = match peer {
                Some(peer) => ready!(first.poll(context, peer, written, &mut self.watch)),
                None => Fate::Received,
            };
            self.awaited.pop_front().expect("it was just polled").tell(fate);
        }
        self.watch = None;
        Poll::Ready(())
    }
}

impl Drop for Deliveries {
    fn drop(&mut self) {
        self.awaited.drain(..).for_each(|delivery| delivery.tell(Fate::Unknown));
    }
}

impl Delivery {
    fn poll(
        &self,
        context: &mut Context,
        peer: Peer,
        written: u64,
        watch: &mut Option<Watch>,
    ) -> Poll<Fate> {
        loop {
            // In this order, so that a dead connection's count is final.
            let is_connected = peer.is_connected();
            let acknowledged = written.saturating_sub(peer.lacks());
            let (has_all, now) = (acknowledged >= self.end, Instant::now());
            watch.take_if(|watch| watch.acknowledged != acknowledged);
            let silence = watch.as_ref().map_or(Duration::ZERO, |watch| now - watch.since);
            let is_aborted = !self.is_doubted && peer.abort.0.load(Relaxed);
            match is_connected {
                _ if !self.is_doubted && has_all => break,
                false if written.saturating_sub(peer.unsent()) < self.end => {
                    return Poll::Ready(Fate::Lost);
                }
                // Balancers abort a connection once they have its reply, before they acknowledge it.
                false if is_aborted && self.is_proxied && silence < ACK_DELAY_MAX => break,
                // A client may have aborted before the reply came, or after it.
                false if is_aborted => return Poll::Ready(Fate::Unknown),
                false if self.end == written => return Poll::Ready(Fate::Lost),
                // It may have read this reply, before later bytes drew the reset.
                false => return Poll::Ready(Fate::Unknown),
                true if has_all && silence >= RESET_WAIT => break,
                true if silence >= STALL_TIMEOUT => return Poll::Ready(Fate::Unknown),
                true => {}
            }
            let begin = || Watch { acknowledged, since: now, pause: Box::pin(sleep(PAUSE_MIN)) };
            let mut pause = watch.get_or_insert_with(begin).pause.as_mut();
            ready!(pause.as_mut().poll(context));
            pause.reset(now + (silence / 4).clamp(PAUSE_MIN, PAUSE_MAX));
        }
        Poll::Ready(Fate::Received)
    }

    fn tell(self, fate: Fate) {
        self.awaiting.into_iter().for_each(|awaiting| _ = awaiting.send(fate));
    }
}

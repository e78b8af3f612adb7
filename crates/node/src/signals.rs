//! SIGINT and SIGTERM, kept pending instead of handled.
//!
//! A restart in place loses its handlers and whatever they have noted, but keeps the signal mask and
//! the pending signals. So a signal that comes at any point of a restart stops the node in good order.
//!
//! SIGHUP is ignored. Log rotation and closed terminals send it, and a node has nothing to reload.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Readable from the first signal on, because nothing reads it.
#[derive(Debug)]
pub struct StopSignals(OwnedFd);

impl StopSignals {
    /// Call it before any thread is started, so that all inherit the mask.
    pub fn block() -> io::Result<Self> {
        debug_assert_eq!(std::fs::read_dir("/proc/self/task")?.count(), 1, "a thread has started");
        let mut set = MaybeUninit::uninit();
        // SAFETY: `sigemptyset` initialises the set, which outlives the calls that read it.
        let descriptor = unsafe {
            libc::signal(libc::SIGHUP, libc::SIG_IGN);
            libc::sigemptyset(set.as_mut_ptr());
            libc::sigaddset(set.as_mut_ptr(), libc::SIGINT);
            libc::sigaddset(set.as_mut_ptr(), libc::SIGTERM);
            libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
            libc::signalfd(-1, set.as_ptr(), libc::SFD_CLOEXEC | libc::SFD_NONBLOCK)
        };
        if descriptor < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, and nothing else owns it.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(descriptor) }))
    }

    /// Waits for up to `time`, and says whether a signal has come.
    pub fn arrives_within(&self, time: Duration) -> bool {
        let (fd, time_ms) = (self.0.as_raw_fd(), time.as_millis().try_into().unwrap_or(i32::MAX));
        let mut watched = libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
        // SAFETY: it is given one `pollfd`, which outlives the call.
        unsafe { libc::poll(&mut watched, 1, time_ms) > 0 }
    }

    /// Ends once a signal has come, however long ago. Call it within the runtime.
    pub(crate) fn arrival(self) -> io::Result<impl Future<Output = ()>> {
        // SAFETY: an `OwnedFd` stays open, and the same, for as long as it lives.
        let descriptor = unsafe { AsyncFd::register_with_interest(self.0, Interest::READABLE) }?;
        // It fails only once the runtime is ending.
        Ok(async move { drop(descriptor.readable().await) })
    }
}

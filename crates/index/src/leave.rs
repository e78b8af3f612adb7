//! Which threads may wait for an archive.
//!
//! An archive may be slow or hang, and a read deep inside any job may turn out to need it. So no thread waits
//! for one unless it has been given leave. Any other fails at once, and its caller may run the job again on
//! threads that are set aside for that. Payments, starts and recent reads are safe without knowing of this.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::time::Instant;

thread_local!(static CURRENT: Cell<Leave> = const { Cell::new(Leave::None) });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leave {
    None,
    Until(Instant),
    /// For a thread that does nothing else.
    Always,
}

impl Leave {
    pub fn until(deadline: Instant) -> Self {
        Self::Until(deadline)
    }

    /// This thread's, to pass on to those that it starts.
    pub fn current() -> Self {
        CURRENT.get()
    }

    pub fn during<T>(self, job: impl FnOnce() -> T) -> T {
        let before = CURRENT.replace(self);
        let result = job();
        CURRENT.set(before);
        result
    }

    /// Asked before each request to an archive.
    pub fn check() -> io::Result<()> {
        match Self::current() {
            Self::None => Err(io::Error::new(ErrorKind::WouldBlock, "this read may not wait")),
            Self::Until(deadline) if Instant::now() >= deadline => {
                Err(io::Error::new(ErrorKind::TimedOut, "the read took too long"))
            }
            _ => Ok(()),
        }
    }
}

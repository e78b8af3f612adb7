//! The kernel's native asynchronous reads, which containers allow where they forbid io_uring.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::time::Duration;

use libc::{c_long, c_ulong};

const IOCB_FLAG_RESFD: u32 = 1;

/// `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Event {
    pub tag: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Event {
    pub fn bytes_read(&self) -> io::Result<usize> {
        usize::try_from(self.result).map_err(|_| io::Error::from_raw_os_error(-self.result as i32))
    }
}

/// An eventfd, rung by the kernel when a read ends and by threads that have queued one.
pub(crate) struct Bell(File);

impl Bell {
    pub fn new() -> io::Result<Self> {
        // SAFETY: takes no pointers.
        let descriptor = checked(unsafe { libc::eventfd(0, libc::EFD_CLOEXEC) }.into())?;
        // SAFETY: the descriptor is new, and nothing else owns it.
        Ok(Self(unsafe { File::from_raw_fd(descriptor as RawFd) }))
    }

    pub fn ring(&self) {
        (&self.0).write_all(&1u64.to_ne_bytes()).expect("an eventfd takes writes");
    }

    /// May return early.
    pub fn wait(&self, time_max: Duration) {
        let mut bell = libc::pollfd { fd: self.0.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: the kernel reads and writes the one entry.
        if unsafe { libc::poll(&raw mut bell, 1, time_max.as_millis() as i32) } > 0 {
            (&self.0).read_exact(&mut [0; 8]).expect("an eventfd gives reads");
        }
    }
}

/// A read, ready for [`Context::submit`].
pub(crate) fn request(
    tag: u64,
    file: RawFd,
    offset: u64,
    room: &mut [u8],
    bell: Option<&Bell>,
) -> libc::iocb {
    // SAFETY: the struct holds only integers. A zero opcode is a read.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    request.aio_data = tag;
    request.aio_fildes = file as u32;
    request.aio_buf = room.as_mut_ptr() as u64;
    request.aio_nbytes = room.len() as u64;
    request.aio_offset = offset as i64;
    if let Some(bell) = bell {
        request.aio_flags = IOCB_FLAG_RESFD;
        request.aio_resfd = bell.0.as_raw_fd() as u32;
    }
    request
}

/// Whether a quarter of `fs.aio-max-nr`, which all processes share, is still free.
pub(crate) fn is_plentiful() -> io::Result<bool> {
    let number = |name| -> io::Result<u64> {
        let text = std::fs::read_to_string(format!("/proc/sys/fs/{name}"))?;
        text.trim().parse().map_err(io::Error::other)
    };
    Ok(number("aio-nr")? < number("aio-max-nr")? / 4 * 3)
}

/// The default is none: the kernel refuses every call on it.
#[derive(Default)]
pub(crate) struct Context(c_ulong);

impl Context {
    pub fn new(depth: usize) -> io::Result<Self> {
        let mut id: c_ulong = 0;
        // SAFETY: the kernel writes one word to `id`.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, depth, &raw mut id) }).map_err(
            |error| {
                let message =
                    format!("cannot set up asynchronous reads (see fs.aio-max-nr): {error}");
                io::Error::new(error.kind(), message)
            },
        )?;
        Ok(Self(id))
    }

    /// Starts some of `requests`, from the first, and says how many. An error is the first's.
    ///
    /// # Safety
    ///
    /// The room of each started request must stay allocated and untouched until its event is
    /// collected or this context is dropped.
    pub unsafe fn submit(&self, requests: &[libc::iocb]) -> io::Result<usize> {
        // The kernel hands the device 32 at a time anyway.
        let count = requests.len().min(32);
        let pointers: [_; 32] = std::array::from_fn(|at| requests.as_ptr().wrapping_add(at));
        // SAFETY: `count` pointers are valid for the call, and the caller vouches for the rooms.
        checked(unsafe { libc::syscall(libc::SYS_io_submit, self.0, count, pointers.as_ptr()) })
    }

    /// The reads that have ended, without waiting.
    pub fn collect<'a>(&self, events: &'a mut [Event]) -> &'a [Event] {
        let no_wait = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let (room, start) = (events.len(), events.as_mut_ptr());
        // SAFETY: the kernel writes at most `room` events from `start`.
        let count = checked(unsafe {
            libc::syscall(libc::SYS_io_getevents, self.0, 0usize, room, start, &raw const no_wait)
        });
        match count {
            // With no event and a signal pending, Linux says so even though the call cannot sleep.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => &[],
            count => &events[..count.expect("the context and the room are valid")],
        }
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: takes no pointers, and waits for the reads in flight.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

fn checked(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use std::os::unix::thread::JoinHandleExt;
    use std::thread;

    use super::*;

    #[test]
    fn a_signal_does_not_fail_a_collection() {
        extern "C" fn ignore(_: libc::c_int) {}
        // SAFETY: the handler does nothing, and nothing else here uses this signal.
        unsafe { libc::signal(libc::SIGUSR1, ignore as *const () as libc::sighandler_t) };
        let collector = thread::spawn(|| {
            let context = Context::new(1).unwrap();
            (0..100_000).all(|_| context.collect(&mut [Event::default()]).is_empty())
        });
        while !collector.is_finished() {
            // SAFETY: the thread has not been joined, so its id is valid.
            unsafe { libc::pthread_kill(collector.as_pthread_t(), libc::SIGUSR1) };
            thread::sleep(std::time::Duration::from_micros(50));
        }
        assert!(collector.join().unwrap());
    }
}

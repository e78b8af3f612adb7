//! A command that has failed for want of a thread, or of a context for asynchronous reads.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::panic;
use std::process::Command;
use std::thread::{self, ScopedJoinHandle};

use anyhow::anyhow;
use parking_lot::Mutex;

use crate::logging::Stderr;
use crate::process::say;

const SHORTAGE: &str =
    "cannot start a thread, as at a limit on tasks (`ulimit -u`, or systemd's TasksMax)";

/// For a command that waits on no socket, since one that times out gives the same error. It is known
/// by its text, because most of the errors that wrap it keep nothing else.
pub fn is_shortage(error: &anyhow::Error) -> bool {
    format!("{error:#}").contains(&io::Error::from_raw_os_error(libc::EAGAIN).to_string())
}

/// The kernel gives one error for both.
fn cause(error: &anyhow::Error) -> &'static str {
    match format!("{error:#}").contains("fs.aio-max-nr") {
        true => "this machine has no contexts left for asynchronous reads",
        false => SHORTAGE,
    }
}

pub fn name_shortage(error: anyhow::Error) -> anyhow::Error {
    if is_shortage(&error) {
        let cause = cause(&error);
        error.context(cause)
    } else {
        error
    }
}

pub fn announce_retry(error: &anyhow::Error) {
    say(format_args!("{}, and will start again: {error:#}", cause(error)));
}

/// Runs `retry` in place of this executable if a library panics because it was refused a thread.
pub fn retry_after_panic(retry: Command) {
    let (retry, otherwise) = (Mutex::new(retry), panic::take_hook());
    panic::set_hook(Box::new(move |panic| {
        let error = anyhow!("{}", panic.payload_as_str().unwrap_or_default());
        if is_shortage(&error) {
            // Any other thread that panics for the same cause waits here.
            let mut retry = retry.lock();
            announce_retry(&error);
            let _ = (Stderr.flush(), retry.exec());
        }
        otherwise(panic);
    }));
}

/// Does the `work` for all at once. What gets no thread is done on this one.
pub fn each_at_once<T: Copy + Send, U: Send>(
    all: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let work = &work;
    thread::scope(|scope| {
        let start =
            |it| thread::Builder::new().spawn_scoped(scope, move || work(it)).map_err(|_| it);
        let started = Vec::from_iter(all.into_iter().map(start));
        let join =
            |it: ScopedJoinHandle<U>| it.join().unwrap_or_else(|it| panic::resume_unwind(it));
        started.into_iter().map(|it| it.map_or_else(work, join)).collect()
    })
}

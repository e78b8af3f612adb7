//! A command that has failed for want of a thread, or of a context for asynchronous reads.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::panic;
use std::process::Command;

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

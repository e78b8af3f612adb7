//! Telling that a command has failed for want of a thread.

use std::io;

pub const SHORTAGE: &str =
    "cannot start a thread, as at a limit on tasks (`ulimit -u`, or systemd's TasksMax)";

/// For a command that waits on no socket, since one that times out gives the same error. It is known
/// by its text, because most of the errors that wrap it keep nothing else.
pub fn is_shortage(error: &anyhow::Error) -> bool {
    format!("{error:#}").contains(&io::Error::from_raw_os_error(libc::EAGAIN).to_string())
}

pub fn name_shortage(error: anyhow::Error) -> anyhow::Error {
    if is_shortage(&error) { error.context(SHORTAGE) } else { error }
}

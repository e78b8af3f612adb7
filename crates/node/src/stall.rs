//! Why a node can store or apply nothing, in words for its operator.

use std::io::ErrorKind;
use std::sync::atomic::Ordering;

use forewarn_ledger::Error;

use crate::replica::Replica;

impl Replica {
    /// It takes no lock unless there is a cause.
    pub(crate) fn stall(&self) -> Option<String> {
        let stuck = self.stuck.load(Ordering::Relaxed).then(|| self.stuck_on.lock().clone());
        let stalled = || {
            let unread =
                || self.vitals.read_fault().map(|it| format!("the disk fails reads: {it}"));
            let cause = self.replication.write_failure(of_log).or_else(unread);
            cause.unwrap_or_else(|| "the disk is hung".into())
        };
        stuck.or_else(|| self.replication.is_stalled().then(stalled))
    }
}

pub(crate) fn of_ledger(error: &Error) -> String {
    match error {
        Error::Log(error) => of_log(error),
        Error::Store(forewarn_store::Error::Io(cause)) => of_disk(cause),
        _ => format!("the ledger cannot go on: {error}"),
    }
}

fn of_log(error: &forewarn_log::Error) -> String {
    match error {
        forewarn_log::Error::Io(cause) => of_disk(cause),
        _ => format!("the log on this disk cannot be used: {error}"),
    }
}

fn of_disk(error: &std::io::Error) -> String {
    let cause = match error.kind() {
        kind if forewarn_disk::is_out_of_room(kind) => "the disk is full",
        ErrorKind::PermissionDenied => "the node's user lacks a permission on its disk",
        ErrorKind::ReadOnlyFilesystem => "the disk is read-only",
        _ => "the disk cannot be used",
    };
    format!("{cause}: {error}")
}

#[test]
fn an_applier_that_is_stuck_names_the_cause() {
    let named = |code| {
        let error = std::io::Error::from_raw_os_error(code);
        of_ledger(&Error::Store(error.into()))
    };
    for code in [libc::ENOSPC, libc::EDQUOT, libc::EFBIG] {
        assert!(named(code).starts_with("the disk is full"), "{}", named(code));
    }
    for code in [libc::EACCES, libc::EPERM] {
        assert!(named(code).contains("lacks a permission"), "{}", named(code));
    }
    assert!(named(libc::EMFILE).contains("Too many open files"));
    assert!(!named(libc::EMFILE).contains("full"));
}

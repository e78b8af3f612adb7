//! Why a node can store or apply nothing.

use forewarn_ledger::Error;
use forewarn_recovery::disk_alarm;
use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;

use crate::replica::Replica;

impl Replica {
    /// Of the applier, the log's writer and the readers, which may all have met one fault.
    pub(crate) fn stalls(&self) -> Vec<Alarm> {
        let unwritten = self.replication.is_stalled().then(|| {
            let failure = self.replication.write_failure(of_log);
            failure.unwrap_or_else(|| alarm!(DiskHung, "the disk is hung"))
        });
        let unread = |fault| alarm!(DiskUnreadable, "the disk fails reads").because(fault);
        let mut all = Vec::from_iter(self.stuck_on.lock().clone());
        all.extend(unwritten.into_iter().chain(self.vitals.read_fault().map(unread)));
        all.dedup_by_key(|alarm| alarm.code());
        all
    }
}

pub(crate) fn of_ledger(error: &Error) -> Alarm {
    match error {
        Error::Log(error) => of_log(error),
        Error::Store(forewarn_store::Error::Io(cause)) => disk_alarm(cause),
        _ => alarm!(StorageFailing, "the ledger cannot go on").because(error),
    }
}

fn of_log(error: &forewarn_log::Error) -> Alarm {
    match error {
        forewarn_log::Error::Io(cause) => disk_alarm(cause),
        _ => alarm!(StorageFailing, "the log on this disk cannot be used").because(error),
    }
}

#[test]
fn an_applier_that_is_stuck_names_the_cause() {
    let named = |code| {
        let error = std::io::Error::from_raw_os_error(code);
        of_ledger(&Error::Store(error.into())).detail().to_owned()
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

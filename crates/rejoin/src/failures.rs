//! The causes of the store's and the ledger's errors, as a start needs to know them.

use forewarn_ledger::Error as LedgerError;
use forewarn_log::LogReader;
use forewarn_recovery::{Cause, Failure};
use forewarn_store::Error as StoreError;
use forewarn_types::alarm;

pub fn of_store(error: StoreError) -> Failure {
    match &error {
        StoreError::Io(cause) => Failure::of_io(cause),
        StoreError::Damaged { path, .. } => Failure::new(Cause::Part(path.to_path_buf()), &error),
        _ => Failure::other(error),
    }
}

pub fn of_ledger(error: LedgerError) -> Failure {
    match error {
        LedgerError::Store(error) => of_store(error),
        LedgerError::Log(error) => error.into(),
        LedgerError::Genesis { path, cause } => Failure::from(cause).context(path.display()),
        LedgerError::OtherHistory(at) => {
            let alarm =
                alarm!(ForeignData, "the store is at block {} of another history", at.block);
            Failure::alarming(Cause::OtherHistory, alarm.in_full(error))
        }
        LedgerError::Seam(block) => {
            let alarm =
                alarm!(ForeignData, "the log's block {} does not follow the one before", block);
            Failure::alarming(Cause::Seam(block), alarm.in_full(error))
        }
        error => Failure::other(error),
    }
}

/// The same, for a ledger that was reading `log`, which notes where a read failed.
pub fn of_ledger_on(log: &LogReader, error: LedgerError) -> Failure {
    match (&error, log.damage()) {
        (LedgerError::Log(cause), Some(index)) if cause.is_failed_read() => {
            let mut failure = of_ledger(error);
            failure.cause = Cause::LogEntry(index);
            failure
        }
        _ => of_ledger(error),
    }
}

#[test]
fn a_failed_read_of_the_genesis_record_is_waited_out() {
    let opening = |cause| of_ledger(LedgerError::Genesis { path: "chain".into(), cause });
    assert!(opening(rustix::io::Errno::IO.into()).context("opening").may_pass());
    assert!(!opening(std::io::ErrorKind::PermissionDenied.into()).may_pass());
}

#[test]
fn a_volume_that_has_turned_read_only_is_waited_for() {
    let error = forewarn_log::Error::Io(rustix::io::Errno::ROFS.into());
    assert!(Failure::from(error).step("cannot open the log").may_pass());
}

#[test]
fn a_client_hears_which_step_fails_and_how_but_not_where() {
    let error = Failure::from(std::io::Error::from(rustix::io::Errno::NOSPC));
    let alarm = error.context("my bank/node 1/term").step("cannot open the log").alarm();
    assert_eq!(alarm.code(), alarm::Code::DiskFull);
    assert!(alarm.detail().contains("cannot open the log: the disk is full: No space left"));
    assert!(!alarm.detail().contains("bank") && alarm.to_string().contains("my bank/node 1/term"));
}

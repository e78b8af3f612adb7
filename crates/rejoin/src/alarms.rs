//! Gives the failures of a start, of upkeep and of a disk, their codes and their public words.

use std::fmt;
use std::io::{self, ErrorKind};

use forewarn_config::ConfigError;
use forewarn_ledger::Error::{OtherHistory, Seam};
use forewarn_types::alarm::{Alarm, Public};
use forewarn_types::{NodeId, alarm};

use crate::open::io_cause;

/// For a call to the node's own volume that keeps failing.
pub fn disk_alarm(error: &io::Error) -> Alarm {
    match error.kind() {
        kind if forewarn_disk::is_out_of_room(kind) => alarm!(DiskFull, "the disk is full"),
        ErrorKind::PermissionDenied => {
            alarm!(DiskPermission, "the node's user lacks a permission on its disk")
        }
        ErrorKind::ReadOnlyFilesystem => alarm!(DiskReadOnly, "the disk is read-only"),
        _ => alarm!(StorageFailing, "the disk cannot be used"),
    }
    .and_io(error)
}

/// An [`Alarm`] in the error adds its words.
pub(crate) fn of_job((code, doing): crate::upkeep::Job, error: &anyhow::Error) -> Alarm {
    let fails = alarm!(code = code, "{} fails", doing);
    let alarm = error.downcast_ref().into_iter().fold(fails.clone(), Alarm::and);
    alarm.in_full(fails.because(error))
}

/// For what a start waits out.
pub(crate) fn of_start(error: &anyhow::Error) -> Alarm {
    let reason = match (error.downcast_ref(), error.downcast_ref(), error.downcast_ref::<Alarm>()) {
        (Some(OtherHistory(at)), ..) => {
            alarm!(ForeignData, "the store is at block {} of another history", at.block)
        }
        (Some(&Seam(block)), ..) => {
            alarm!(ForeignData, "the log's block {} does not follow the one before", block)
        }
        (_, Some(ConfigError::NotMounted { .. }), _) => {
            alarm!(VolumeNotMounted, "one of its volumes is not mounted")
        }
        (.., Some(alarm)) => alarm.clone(),
        _ => match io_cause(error) {
            Some(cause) => disk_alarm(cause),
            None => alarm!(DataIncomplete, "`forewarn status` says why"),
        },
    };
    let (code, start) = (reason.code(), "the data folder is not whole yet");
    let step = match error.downcast_ref::<&'static str>() {
        Some(&step) => alarm!(code = code, "{}: {}", start, step),
        None => alarm!(code = code, "{}", start),
    };
    step.and(&reason).in_full(format_args!("{start}: {error:#}"))
}

/// What to do about a damaged log that no peer can mend past block `kept`.
pub(crate) struct Advice {
    pub own_id: NodeId,
    pub kept: u64,
    pub absent: Vec<NodeId>,
    pub unread: Vec<NodeId>,
}

impl Public for Advice {}

impl fmt::Display for Advice {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { own_id, kept, absent, unread } = self;
        match absent.is_empty() {
            true if unread.is_empty() => write!(
                out,
                "To give up this log's blocks after {kept}, run `forewarn resume --lost {own_id}`"
            ),
            true => write!(
                out,
                "The members {unread:?} may have it in sectors that they cannot read, and keep \
                 trying. To give up this log's blocks after {kept}, name them in `forewarn resume --lost`"
            ),
            false => write!(
                out,
                "Start the members {absent:?}, or name those that are gone for good in \
                 `forewarn resume --lost`"
            ),
        }
    }
}

#[test]
fn a_client_hears_which_step_fails_and_how_but_not_where() {
    let error = anyhow::Error::new(io::Error::from(rustix::io::Errno::NOSPC));
    let alarm = of_start(&error.context("my bank/node 1/term").context("cannot open the log"));
    assert_eq!(alarm.code(), alarm::Code::DiskFull);
    assert!(alarm.detail().contains("cannot open the log: the disk is full: No space left"));
    assert!(!alarm.detail().contains("bank") && alarm.to_string().contains("my bank/node 1/term"));
}

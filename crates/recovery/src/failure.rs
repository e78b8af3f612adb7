//! Why an action failed. The machine decides by the [`Cause`], and the text is only for the operator.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use forewarn_disk::Fault;
use forewarn_types::alarm::Alarm;
use forewarn_types::wire::DecodeError;
use forewarn_types::{NodeId, alarm};

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text}")]
pub struct Failure {
    pub cause: Cause,
    text: String,
    /// What clients may be told: the step that failed, and why.
    step: Option<&'static str>,
    reason: Option<Box<Alarm>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Of this node's own disk.
    Disk(Fault),
    /// The kind of [`Fault::Full`] that removing files would end.
    NoSpace,
    /// The log has this entry damaged, or cannot read it.
    LogEntry(u64),
    /// This file of a store is damaged.
    Part(PathBuf),
    /// This block, the first in the log's last file, does not follow the one before.
    Seam(u64),
    /// The store has applied a block that the log does not hold.
    OtherHistory,
    /// The cluster's log, below a peer's base, lacks an entry that this node saw committed.
    Diverged,
    /// This peer could not give what was asked, or took too long.
    Peer(NodeId),
    /// This peer's end of the call closed, as when it restarts.
    PeerGone(NodeId),
    Other,
}

impl Failure {
    pub fn new(cause: Cause, text: impl Display) -> Self {
        Self { cause, text: format!("{text:#}"), step: None, reason: None }
    }

    pub fn alarming(cause: Cause, reason: Alarm) -> Self {
        Self::new(cause, &reason).or_reason(reason)
    }

    pub fn of_io(error: &io::Error) -> Self {
        let cause = match error.kind() {
            ErrorKind::StorageFull => Cause::NoSpace,
            _ => Fault::of(error).map_or(Cause::Other, Cause::Disk),
        };
        Self::new(cause, error).or_reason(disk_alarm(error))
    }

    pub fn other(text: impl Display) -> Self {
        Self::new(Cause::Other, text)
    }

    /// Puts `what` before the text.
    pub fn context(self, what: impl Display) -> Self {
        Self { text: format!("{what}: {}", self.text), ..self }
    }

    /// The same, and clients are told it too.
    pub fn step(self, step: &'static str) -> Self {
        Self { step: Some(step), ..self.context(step) }
    }

    /// For a failure to put `setback` right.
    pub(crate) fn after(self, setback: &Self) -> Self {
        let (step, reason) =
            (setback.step.or(self.step), setback.reason.clone().or(self.reason.clone()));
        Self { step, reason, ..self.context(setback) }
    }

    pub(crate) fn or_reason(self, reason: Alarm) -> Self {
        Self { reason: self.reason.or(Some(reason.into())), ..self }
    }

    pub fn fault(&self) -> Option<Fault> {
        match self.cause {
            Cause::Disk(fault) => Some(fault),
            Cause::NoSpace => Some(Fault::Full),
            _ => None,
        }
    }

    /// Whether a start waits for it to end. A folder that is set up wrongly stays so. One with a stranger's
    /// segment does too, but a node that has ended shows no alarm.
    pub fn may_pass(&self) -> bool {
        self.fault().is_some_and(Fault::may_pass) || matches!(self.cause, Cause::Seam(_))
    }

    /// For a start that waits.
    pub fn alarm(&self) -> Alarm {
        let unsaid = || alarm!(DataIncomplete, "`forewarn status` says why");
        let reason = self.reason.as_deref().cloned().unwrap_or_else(unsaid);
        let (code, start) = (reason.code(), "the data folder is not whole yet");
        let step = match self.step {
            Some(step) => alarm!(code = code, "{}: {}", start, step),
            None => alarm!(code = code, "{}", start),
        };
        step.and(&reason).in_full(format_args!("{start}: {self}"))
    }
}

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

impl From<Alarm> for Failure {
    fn from(reason: Alarm) -> Self {
        Self::alarming(Cause::Other, reason)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::of_io(&error)
    }
}

impl From<forewarn_log::Error> for Failure {
    fn from(error: forewarn_log::Error) -> Self {
        match error {
            forewarn_log::Error::Io(error) => error.into(),
            forewarn_log::Error::Damaged { index, .. } => Self::new(Cause::LogEntry(index), error),
            error => Self::new(error.fault().map_or(Cause::Other, Cause::Disk), error),
        }
    }
}

impl From<DecodeError> for Failure {
    fn from(error: DecodeError) -> Self {
        Self::other(error)
    }
}

/// Adds to a failure's text, and keeps its cause.
pub trait Context<T> {
    fn context(self, what: impl Display) -> Result<T>;
    fn step(self, step: &'static str) -> Result<T>;
}

impl<T, E: Into<Failure>> Context<T> for Result<T, E> {
    fn context(self, what: impl Display) -> Result<T> {
        self.map_err(|error| error.into().context(what))
    }

    fn step(self, step: &'static str) -> Result<T> {
        self.map_err(|error| error.into().step(step))
    }
}

/// Returns a [`Failure`] of no particular cause, with this text, unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($text:tt)+) => {
        if !$condition {
            return Err($crate::Failure::other(format_args!($($text)+)));
        }
    };
}

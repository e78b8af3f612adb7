//! Why an action failed. The machine decides by the [`Cause`], and the text is only for the operator.

use std::fmt::Display;
use std::io;
use std::path::PathBuf;

use forewarn_disk::Fault;
use forewarn_types::NodeId;
use forewarn_types::wire::DecodeError;

pub type Result<T, E = Failure> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text}")]
pub struct Failure {
    pub cause: Cause,
    text: String,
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
    /// This peer could not give what was asked, or took too long.
    Peer(NodeId),
    /// This peer's end of the call closed, as when it restarts.
    PeerGone(NodeId),
    Other,
}

impl Failure {
    pub fn new(cause: Cause, text: impl Display) -> Self {
        Self { cause, text: format!("{text:#}") }
    }

    pub fn other(text: impl Display) -> Self {
        Self::new(Cause::Other, text)
    }

    /// Puts `what` before the text.
    pub fn context(self, what: impl Display) -> Self {
        Self { text: format!("{what}: {}", self.text), ..self }
    }

    pub fn fault(&self) -> Option<Fault> {
        match self.cause {
            Cause::Disk(fault) => Some(fault),
            Cause::NoSpace => Some(Fault::Full),
            _ => None,
        }
    }
}

impl Cause {
    pub fn of(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull => Self::NoSpace,
            _ => Fault::of(error).map_or(Self::Other, Self::Disk),
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::new(Cause::of(&error), error)
    }
}

impl From<forewarn_log::Error> for Failure {
    fn from(error: forewarn_log::Error) -> Self {
        let cause = match &error {
            forewarn_log::Error::Damaged { index, .. } => Cause::LogEntry(*index),
            forewarn_log::Error::Io(error) => Cause::of(error),
            error => error.fault().map_or(Cause::Other, Cause::Disk),
        };
        Self::new(cause, error)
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
}

impl<T, E: Into<Failure>> Context<T> for Result<T, E> {
    fn context(self, what: impl Display) -> Result<T> {
        self.map_err(|error| error.into().context(what))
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

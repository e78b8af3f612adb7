//! An archive as a donor. It is a [`Peer`](crate::Peer) with an id that no node has.
//!
//! A forced start must reach the archives' last entry, which its [`Order`](crate::Order) names. That copy
//! may need a restart, and outlast the order, so the entry is noted in `log/archived` until a start ends.

use std::fmt;
use std::path::PathBuf;

use forewarn_types::wire::Wire;
use forewarn_types::{LogId, NodeId};

use crate::{Result, Shared};

/// For all that a node's settings may list, and as many former volumes.
pub const ARCHIVE_IDS: NodeId = 8;

/// Archives are numbered from 1, as the setting lists them.
pub fn archive_id(number: usize) -> NodeId {
    NodeId::MAX - (number - 1) as NodeId
}

pub fn is_archive(donor: NodeId) -> bool {
    NodeId::MAX - donor < ARCHIVE_IDS
}

pub struct DonorName(pub NodeId);

impl fmt::Display for DonorName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match is_archive(self.0) {
            true => write!(out, "archive {}", NodeId::MAX - self.0 + 1),
            false => write!(out, "node {}", self.0),
        }
    }
}

impl Shared {
    /// Has this start, or the next, copy up to that entry from an archive that ends with it.
    pub fn note_archived(&self, last: LogId) -> Result<()> {
        if self.archived() != last {
            self.disk.replace(self.archived_file(), &last.to_bytes())?;
        }
        Ok(())
    }

    /// A note that cannot be read is written again by the next order.
    pub(crate) fn archived(&self) -> LogId {
        let bytes = self.disk.volume().read(&self.archived_file()).unwrap_or_default();
        LogId::from_bytes(&bytes.into()).unwrap_or_default()
    }

    /// One that stays costs only a look at the archives.
    pub(crate) fn forget_archived(&self) {
        if self.archived().index > 0 {
            let _ = self.disk.volume().remove_file(&self.archived_file());
        }
    }

    fn archived_file(&self) -> PathBuf {
        self.log_dir.join("archived")
    }
}

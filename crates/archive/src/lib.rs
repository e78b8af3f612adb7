//! History as immutable objects, stored once for the whole cluster.
//!
//! ```text
//! a node's log and index --period--> objects --visit--> an Archive --History--> blocks
//!                                               ^ |
//!                                   Retention: jobs, and their reports for the log
//! ```
//!
//! Every node makes the same bytes for a period. Each object is named by its digest, a period's [`Seal`]
//! names its objects and earlier seals, and the cluster's log names the newest seal. So nothing that an
//! archive returns is believed: it is right, or it is an error. None of those errors means "no such block".
//!
//! Only [`folder`] and [`bucket`] touch a disk, a socket or a clock. All else runs in the tests' simulation.

#![forbid(unsafe_code)]

mod any_key;
mod archive;
pub mod backup;
mod checkpoint;
mod cipher;
mod head;
mod history;
mod objects;
mod parallel;
mod part;
mod period;
mod presence;
mod remnant;
pub mod remote;
mod retention;
mod roll_call;
mod saved;
mod seal;
mod storage;
mod summaries;
mod tail;
#[cfg(feature = "testing")]
pub mod testing;
mod thin;
mod visit;

use std::io;

pub use any_key::under_any_key;
pub use archive::Archive;
pub use checkpoint::{Checkpoint, Logged, Scan, Stored};
pub use cipher::{SecretKey, encrypted};
use forewarn_types::wire::DecodeError;
pub use head::{Notes, pin};
pub use history::{History, Table};
pub use objects::{Objects, read_only};
pub use period::{Bounds, Source};
pub use presence::Presence;
pub use remnant::{lack_the_tip, remnant};
pub use retention::{Retention, Timing, View};
pub use roll_call::{Absent, RollCall, sees_safe};
pub use saved::{Recorded, Saved};
pub use seal::Seal;
pub use storage::{bucket, folder, has_hung_folder, with_advice};
pub use summaries::Summariser;
pub use tail::Mark;
pub use visit::Visit;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The archive answered, and the object is missing or wrong.
    #[error("{0} is missing or damaged")]
    Damaged(String),
    /// One object keeps failing, while its archive answers for others. Its bytes may be sound. So it may be
    /// written again, but nothing is given up or deleted for it.
    #[error("{0} cannot be read: {1}")]
    Unreadable(String, io::Error),
    #[error("{0} is no longer the archive that it was. It has been emptied, or is not mounted")]
    Replaced(String),
    #[error("the archive did not keep what this node wrote for period {0}")]
    NotKept(u64),
    #[error("{0} has just been written, and the storage does not show it")]
    NotShown(String),
    #[error("no archive that this node reaches holds {0}")]
    NotHeld(String),
    #[error("this node's log does not give the seal that the cluster recorded for period {0}")]
    Differs(u64),
    #[error("a checkpoint is not the state after block {0}")]
    WrongState(u64),
    #[error("another run is writing to {0}")]
    Contended(String),
    #[error(
        "its checkpoints were replaced faster than they could be read. That shows no damage: run the command again"
    )]
    Outrun,
    #[error(
        "it holds no history of this cluster. It may not be mounted, and a node's own archive is the folder node-ID"
    )]
    NoHistory,
    #[error("its history {0} is another than the one that is being read, as after a forced start")]
    Rival(String),
    #[error("it has no checkpoint yet")]
    NoCheckpoint,
    #[error("{0} is a backup of another cluster; choose a new folder")]
    OtherCluster(String),
    #[error(
        "it does not have this backup's block {0}. Unless it is merely behind, the cluster has gone back, and \
         the backup may be the only copy. It is unchanged: keep it, and choose a new folder"
    )]
    GoneBack(u64),
    /// The node that a backup is copied from has failed, or the call to it.
    #[error("{0}")]
    Donor(String),
    #[error("the summary of periods {:?} has lost many shards, and will be made anew", .0.range())]
    Unsummarised(forewarn_cluster::archives::Summary),
    #[error(
        "the write sets of period {0} were dropped. A backup that lacks them is restored with --as-archive"
    )]
    Thinned(u64),
    #[error("blocks 1 to {0} were lost. A backup that lacks them is restored with --as-archive")]
    GivenUp(u64),
    #[error(
        "the cluster has given up blocks 1 to {0}, and this backup may have the only copy of some. It is \
         unchanged: keep it, and choose a new folder"
    )]
    BeginsLater(u64),
    #[error(
        "the cluster has lost blocks of period {0}, or dropped their write sets, so this backup cannot be \
         continued. It is unchanged, and may be the only copy: keep it, and choose a new folder"
    )]
    Discontinued(u64),
    #[error(
        "{0} no longer holds the backup that this command was following. Mount its volume, or run the command \
         again to begin a new backup there"
    )]
    Vanished(String),
    #[error(
        "the cluster's periods have a newer form than this executable knows; run the nodes' release"
    )]
    TooOld,
    #[error(
        "the periods of {0} all fit the backup's checkpoints. Copy `backup` to a new place, with the folders of \
         its own cluster and of those that it was restored from, and name that place"
    )]
    WhosePeriods(String),
    /// No failure: the job was given up.
    #[error("another node has done the job")]
    Overtaken,
    #[error("an object of the archive cannot be read: {0}")]
    Format(#[from] DecodeError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether writing the object again may help.
    pub fn needs_repair(&self) -> bool {
        matches!(self, Self::Damaged(_) | Self::Unreadable(..))
    }

    /// Whether it leaves open what the storage holds.
    pub fn is_unknown(&self) -> bool {
        matches!(
            self,
            Self::Io(_)
                | Self::Unreadable(..)
                | Self::Replaced(_)
                | Self::NotShown(_)
                | Self::Contended(_)
        )
    }
}

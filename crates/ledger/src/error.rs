//! Why the ledger could not open, apply an entry, or answer a read.

use std::io;
use std::path::PathBuf;

use alloy_primitives::B256;
use forewarn_types::wire::DecodeError;
use forewarn_types::{Key, Position, Version, Versions};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("block {number} is past the head, block {head}")]
    Future { number: u64, head: u64 },
    #[error(
        "historical state at block {number} is not available: the audit found a wrong block, and \
         this value was last written before this node's history"
    )]
    Doubted { number: u64 },
    #[error(
        "no second record on this node agrees about {key:?}, and its log cannot decide: {cause}"
    )]
    Unconfirmed { key: Key, cause: Box<Error> },
    #[error("only this node's genesis state has it, and no scan has matched that with its root")]
    UnmatchedGenesis,
    #[error(
        "historical state before block {through} is not available: an operator has dropped the write \
         sets up to there"
    )]
    Thinned { through: u64 },
    #[error("the block's contents take {bytes} bytes, which is more than was allowed for")]
    Large { bytes: usize },
    #[error("the read was given no room in memory")]
    NoRoom,
    #[error("entry {index} does not follow entry {applied}")]
    EntryOutOfOrder { index: u64, applied: u64 },
    #[error(
        "block {number} has the parent {parent}, but follows block {head}, whose hash is {head_hash}"
    )]
    WrongParent { number: u64, parent: B256, head: u64, head_hash: B256 },
    #[error(
        "the store is at block {} (entry {}) of another history than the log's. It may be the last \
         copy of blocks that a forced start gave up. To follow the cluster, move this node's data \
         aside, and start it again",
        .0.block, .0.index
    )]
    OtherHistory(Position),
    #[error(
        "the log's block {0} does not follow the one before, so one of its files is from another \
         time or cluster. Move this node's data aside, and start it again"
    )]
    Seam(u64),
    #[error("the log's block {0} is of another chain, and will be copied again")]
    Foreign(u64),
    #[error("block {number} is damaged: {cause}")]
    Block { number: u64, cause: DecodeError },
    #[error("the write sets up to block {0} do not add up to its state root")]
    StateRoot(u64),
    #[error("the cluster is at version {0}, and this executable supports {all}", all = Versions::SUPPORTED)]
    Version(Version),
    #[error("this executable cannot read the cluster's state at entry {index}: {cause}")]
    TooNew { index: u64, cause: DecodeError },
    #[error("{}: {cause}", path.display())]
    Genesis { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Store(#[from] forewarn_store::Error),
    #[error(transparent)]
    Log(#[from] forewarn_log::Error),
    #[error(transparent)]
    Index(#[from] forewarn_index::Error),
}

impl Error {
    pub fn of_archive(cause: io::Error) -> Self {
        forewarn_index::Error::Archive(cause).into()
    }

    /// Whether the answer needs a part of the index that is being made.
    pub fn is_unindexed(&self) -> bool {
        matches!(self, Self::Index(forewarn_index::Error::Lacking(_)))
    }

    /// Whether the answer is in history that this node no longer has, or has yet to copy, and no archive gave it.
    pub fn is_out_of_reach(&self) -> bool {
        matches!(self, Self::Index(forewarn_index::Error::Archive(_)))
    }

    /// Whether the same read may succeed on a thread that has [`Leave`](crate::Leave).
    pub fn needs_archive(&self) -> bool {
        use forewarn_index::Error::Archive;
        matches!(self, Self::Index(Archive(cause)) if cause.kind() == io::ErrorKind::WouldBlock)
    }

    /// Whether an open ledger can go on once its disk works again, or its log has been repaired.
    pub fn may_pass(&self) -> bool {
        use forewarn_log::Error::{Damaged, Io};
        matches!(
            self,
            Self::Store(forewarn_store::Error::Io(_))
                | Self::Log(Damaged { .. } | Io(_))
                | Self::Foreign(_)
                | Self::Index(_)
        )
    }
}

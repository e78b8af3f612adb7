//! Why a check failed.

use std::io;
use std::path::PathBuf;

use alloy_primitives::B256;
use forewarn_check::Difference;
use forewarn_types::Position;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Difference(#[from] Difference),
    #[error(
        "the state at block {block} does not match its state root: a scan of {entries} entries \
         gives {scanned}, the header says {expected}"
    )]
    State { block: u64, entries: u64, scanned: B256, expected: B256 },
    #[error("the store is at entry {}, block {}, which the log does not hold", .0.index, .0.block)]
    Position(Position),
    #[error("block {from} cannot be checked here, but only the blocks {first} to {last}")]
    Range { from: u64, first: u64, last: u64 },
    #[error(
        "it cannot be restored yet: it has gaps up to block {0}, and no checkpoint {lead} blocks after \
         those. Once the chain is that long, the nodes give an archive one, and the next run gives a backup one",
        lead = forewarn_archive::Checkpoint::BLOCKS_BEFORE
    )]
    NoCheckpointAfter(u64),
    #[error("this node has yet to apply the orders before it")]
    OrdersUnapplied,
    #[error("the genesis is {found}, but the node's configuration names {configured}")]
    Genesis { found: B256, configured: B256 },
    #[error(
        "{}, which an earlier version wrote, is unreadable: {cause}. It may have said that commits are \
         halted, or that this node's state is damaged. If a majority of the nodes start, move this one's data \
         folder aside, and it rejoins. Otherwise run `forewarn replay`, and delete the file to accept the chain",
        path.display()
    )]
    OldAlarm { path: PathBuf, cause: io::Error },
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Archive(#[from] forewarn_archive::Error),
    #[error(transparent)]
    Config(#[from] forewarn_config::ConfigError),
    #[error(transparent)]
    Ledger(#[from] forewarn_ledger::Error),
    #[error(transparent)]
    Log(#[from] forewarn_log::Error),
    #[error(transparent)]
    Store(#[from] forewarn_store::Error),
}

impl Error {
    /// Whether a block was needed whose write set has been dropped, or lost with it.
    pub fn is_thinned(&self) -> bool {
        use forewarn_archive::Error::{GivenUp, Thinned};
        matches!(self, Self::Archive(Thinned(_) | GivenUp(_)))
    }

    /// Whether a backup or an archive gave no answer, and so may be sound.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Archive(error) if error.is_unknown())
    }

    pub(crate) fn io(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }
}

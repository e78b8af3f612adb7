//! History that this node has dropped or lost, from an archive. A read waits for one only on a thread
//! that has [`Leave`]. On any other it fails at once, with [`Error::needs_archive`].

use std::io::{self, ErrorKind};
use std::ops::ControlFlow::{Break, Continue};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forewarn_block::Block;

use crate::helpers::side_by_side;
use crate::{Error, Leave, Ledger, Result};

/// Two rounds of a client's helpers.
const BLOCKS_AHEAD_MAX: usize = 49;

pub(crate) type ArchiveReader = Box<dyn Fn(u64) -> io::Result<Bytes> + Send + Sync>;

impl Ledger {
    /// `read` gives an encoded block that is known to be this chain's, or soon fails: with
    /// [`ErrorKind::NotFound`] if no archive in reach holds it. Only the first call counts.
    pub fn read_archive_with(
        &self,
        read: impl Fn(u64) -> io::Result<Bytes> + Send + Sync + 'static,
    ) {
        self.0.archive.get_or_init(|| Box::new(read));
    }

    /// The first block whose index is not yet frozen. The log should keep it.
    pub fn needs_log_from(&self) -> u64 {
        self.index().frozen_block() + 1
    }

    /// A committed block, for a reader that will want others next. `following` names up to so many of them.
    ///
    /// A thread that must wait for an archive reads those at the same time, into the cache of old blocks.
    pub fn block_before(
        &self,
        number: u64,
        following: impl FnOnce(usize) -> Vec<u64>,
    ) -> Result<Arc<Block>> {
        match Leave::None.during(|| self.committed_block(number)) {
            Err(_) if Leave::current() != Leave::None => {}
            held => return held,
        }
        let (most, first) = (self.0.old.lock().fitting().min(BLOCKS_AHEAD_MAX), OnceLock::new());
        let numbers = Vec::from_iter([number].into_iter().chain(following(most)));
        side_by_side(numbers, most, |it| {
            let block = self.committed_block(it);
            let goes_on = block.is_ok() && self.0.old.lock().fitting() >= most / 2;
            if it == number {
                first.get_or_init(|| block);
            }
            if goes_on { Continue(()) } else { Break(()) }
        });
        first.into_inner().expect("the first is always read")
    }

    /// Stands in for the log, which gave `error`.
    pub(crate) fn archived_block(
        &self,
        number: u64,
        error: Error,
        bytes_max: usize,
    ) -> Result<Arc<Block>> {
        let none = || Err(io::Error::new(ErrorKind::NotFound, "this node has no archive"));
        let is_dropped = matches!(error, Error::Log(forewarn_log::Error::BeforeBase(_)));
        match self.0.archive.get().map_or_else(none, |read| read(number)) {
            Ok(bytes) if Block::plain_bytes(&bytes).is_ok() => {
                self.decode_in_turn(number, &bytes, Block::decode, bytes_max)
            }
            Ok(thin) => Block::decode_archived(self.spec(), &thin)
                .map(Arc::new)
                .map_err(|cause| Error::Block { number, cause }),
            Err(cause) if is_dropped || cause.kind() == ErrorKind::WouldBlock => {
                Err(Error::of_archive(cause))
            }
            Err(_) => Err(error),
        }
    }
}

//! History that this node has dropped or lost, from an archive. A read waits for one only on a thread
//! that has [`Leave`](crate::Leave). On any other it fails at once, with [`Error::needs_archive`].

use std::io::{self, ErrorKind};
use std::sync::Arc;

use bytes::Bytes;
use forewarn_block::Block;

use crate::{Error, Ledger, Result};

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

    /// Stands in for the log, which gave `error`.
    pub(crate) fn archived_block(&self, number: u64, error: Error) -> Result<Arc<Block>> {
        let none = || Err(io::Error::new(ErrorKind::NotFound, "this node has no archive"));
        let is_dropped = matches!(error, Error::Log(forewarn_log::Error::BeforeBase(_)));
        match self.0.archive.get().map_or_else(none, |read| read(number)) {
            Ok(bytes) if Block::plain_bytes(&bytes).is_ok() => {
                self.decode_in_turn(number, &bytes, Block::decode)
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

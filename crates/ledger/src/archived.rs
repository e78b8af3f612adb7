//! Blocks that this node's log cannot give, from an archive.

use std::sync::Arc;

use bytes::Bytes;
use forewarn_block::Block;

use crate::{Error, Ledger, Result};

pub(crate) type ArchiveReader = Box<dyn Fn(u64) -> Option<Bytes> + Send + Sync>;

impl Ledger {
    /// `read` gives an encoded block that is known to be this chain's, or soon fails. Only the first call counts.
    pub fn read_archive_with(&self, read: impl Fn(u64) -> Option<Bytes> + Send + Sync + 'static) {
        self.0.archive.get_or_init(|| Box::new(read));
    }

    /// If no archive gives it, the log's `error` stands.
    pub(crate) fn archived_block(&self, number: u64, error: Error) -> Result<Arc<Block>> {
        let read =
            self.0.archive.get().filter(|_| matches!(error, Error::Log(_) | Error::Foreign(_)));
        self.decode_in_turn(number, &read.and_then(|read| read(number)).ok_or(error)?)
    }
}

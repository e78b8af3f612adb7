//! What the index needs of an archive, which has the pieces that the node has dropped, and summaries of them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{Beginning, SealId, Shards, Summary};

/// A call that can fail may wait, if its thread has [`Leave`](crate::Leave). The others do no I/O.
pub trait Archive: Send + Sync {
    /// The newest period that any archive holds, be it in reach or not.
    fn tip(&self) -> Option<SealId>;

    /// How many of the first periods have lost their postings of keys.
    fn thinned(&self) -> u64;

    /// The periods that are lost for good, which summaries leave out. Ascending.
    fn lost(&self) -> Vec<u64>;

    /// The periods that may be damaged in every archive.
    fn doubted(&self) -> Vec<u64> {
        Vec::new()
    }

    /// Nothing before it is in any archive.
    fn beginning(&self) -> Beginning {
        Beginning::default()
    }

    fn period_of(&self, block: u64) -> io::Result<u64>;

    /// A piece, and its first page less the zeros at the end. The cluster's log vouches for that page.
    fn piece(&self, period: u64) -> io::Result<(Vec<u8>, Arc<dyn Pages>)>;

    /// Those of all archives in reach. They may overlap.
    fn summaries(&self) -> Vec<Shards>;

    fn shard(&self, summary: &Summary, number: u64) -> Arc<dyn Pages>;
}

/// A table that is in no file of the node's.
pub trait Pages: Send + Sync {
    /// `is_sound` tells a copy that is damaged there, so that another can be tried. The pages that thinning has
    /// dropped are [`io::ErrorKind::Unsupported`].
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> io::Result<Bytes>;

    /// Drops the pages that are kept in memory. True if there were any.
    fn forget(&self) -> bool {
        false
    }

    /// Has the table scrubbed soon.
    fn doubt(&self) {}
}

impl Pages for Bytes {
    fn read(&self, bytes: Range<u64>, _: &dyn Fn(&[u8]) -> bool) -> io::Result<Bytes> {
        Ok(self.slice(self.len().min(bytes.start as usize)..self.len().min(bytes.end as usize)))
    }
}

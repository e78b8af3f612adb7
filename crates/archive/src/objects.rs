//! What an archive needs of its storage.

use std::fmt::Display;
use std::io;
use std::ops::Range;

use bytes::Bytes;

/// Names are paths with `/`. Every call blocks, for a bounded time. A write is whole or absent, and is
/// durable once it returns. One that fails may still take effect. It displays as its place.
pub trait Objects: Display + Send + Sync {
    /// `None` only if the storage answers that it has no such object. A range is cut at the object's end.
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>>;

    /// False if there is one already, which stays as it is.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool>;

    /// For mending. Deleting first would let a slow node delete what a quicker one had mended.
    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// The last components of the objects' names that are directly in `folder`, sorted.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// The same for the folders in it. A folder may be empty.
    fn folders(&self, folder: &str) -> io::Result<Vec<String>>;

    /// Succeeds if there is none.
    fn delete(&self, name: &str) -> io::Result<()>;

    /// Deletes what writers that were killed have left in `folder`, and no listing shows.
    fn tidy(&self, _folder: &str) -> io::Result<()> {
        Ok(())
    }
}

//! What an archive needs of its storage.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

/// Names are paths with `/`. Every call blocks, for a bounded time. A write is whole or absent, and is
/// durable once it returns. One that fails may still take effect. It displays as its place.
pub trait Objects: Display + Send + Sync {
    /// `None` only if the storage answers that it has no such object. A range is cut at the object's end.
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>>;

    /// False if there is one already, which stays as it is. It may be this call's own, if an answer was lost.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool>;

    /// For repairing. Deleting first would let a slow node delete what a quicker one had repaired.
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

    /// The same, bound to the folder that its next call finds: any later call fails if the path leads to
    /// another, such as a bare mount point. `None` if the place is no folder.
    fn bound(&self) -> Option<Arc<dyn Objects>> {
        None
    }
}

pub(crate) fn bound(objects: Arc<dyn Objects>) -> Arc<dyn Objects> {
    objects.bound().unwrap_or(objects)
}

type Get = dyn Fn(&str, Range<u64>) -> io::Result<Option<Bytes>> + Send + Sync;

struct ReadOnly(String, Box<Get>);

/// Storage in that `place` which can only `get`.
pub fn read_only(place: String, get: Box<Get>) -> Arc<dyn Objects> {
    Arc::new(ReadOnly(place, get))
}

impl Objects for ReadOnly {
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        self.1(name, range)
    }

    fn put_if_absent(&self, _: &str, _: Bytes) -> io::Result<bool> {
        Err(ErrorKind::Unsupported.into())
    }

    fn replace(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn list(&self, _: &str) -> io::Result<Vec<String>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn folders(&self, _: &str) -> io::Result<Vec<String>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl Display for ReadOnly {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

//! One cluster's objects in one place.
//!
//! ```text
//! CLUSTER/archive                       "FWARCHV", version 1, the archive's id, CRC-32
//! CLUSTER/periods/NNNN/NNN/DIGEST.KIND  by the period's thousands and the rest
//! ```

use std::fmt::{self, Display};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{ArchiveId, Digest};
use forewarn_types::tagged;
use metrics::counter;

use crate::{Error, Objects, Result};

const MAGIC: &[u8; 8] = b"FWARCHV\x01";
const MARKER_BYTES_MAX: u64 = 4096;
/// No object is larger, so no read takes more memory, whatever the storage holds.
pub(crate) const OBJECT_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Blocks,
    Index,
    Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    pub period: u64,
    pub kind: Kind,
    pub digest: Digest,
}

#[derive(Clone)]
pub struct Archive {
    objects: Arc<dyn Objects>,
    cluster: Arc<str>,
    id: ArchiveId,
}

pub(crate) fn digest(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).into()
}

fn folder(period: u64) -> String {
    format!("periods/{:04}/{:03}", period / 1000, period % 1000)
}

impl Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let kind = match self.kind {
            Kind::Blocks => "blocks",
            Kind::Index => "index",
            Kind::Seal => "seal",
        };
        write!(out, "{}/{}.{kind}", folder(self.period), blake3::Hash::from(self.digest))
    }
}

impl Archive {
    /// Learns which archive is in that place. If none is, it starts one, and `fresh` must be random.
    pub fn reach(objects: Arc<dyn Objects>, cluster: &str, fresh: ArchiveId) -> Result<Self> {
        let archive = Self { objects, cluster: cluster.into(), id: fresh };
        if let Some(id) = archive.read_id()? {
            return Ok(Self { id, ..archive });
        }
        archive.objects.put_if_absent(&archive.marker(), tagged::seal(MAGIC, &fresh).into())?;
        let id = archive.read_id()?.ok_or_else(|| archive.replaced())?;
        Ok(Self { id, ..archive })
    }

    pub fn id(&self) -> ArchiveId {
        self.id
    }

    /// Fails unless the place still has this archive.
    pub(crate) fn confirm(&self) -> Result<()> {
        if self.read_id()? == Some(self.id) { Ok(()) } else { Err(self.replaced()) }
    }

    fn read_id(&self) -> Result<Option<ArchiveId>> {
        let marker = self.objects.get(&self.marker(), 0..MARKER_BYTES_MAX)?;
        // A damaged one names a new archive, alike for every node, and all is read back under that name.
        let damaged = |it: &[u8]| tagged::Raw(*digest(it).first_chunk().expect("it has 32"));
        Ok(marker.map(|it| tagged::unseal(MAGIC, &it).unwrap_or_else(|_| damaged(&it))))
    }

    fn marker(&self) -> String {
        self.path("archive")
    }

    fn path(&self, name: impl Display) -> String {
        format!("{}/{name}", self.cluster)
    }

    fn replaced(&self) -> Error {
        Error::Replaced(self.objects.to_string())
    }

    pub(crate) fn read(&self, name: &Name) -> Result<Bytes> {
        self.read_range(name, 0..OBJECT_BYTES_MAX, &name.digest)
    }

    /// `expected` is the range's digest, or the start of it.
    pub(crate) fn read_range(
        &self,
        name: &Name,
        range: Range<u64>,
        expected: &[u8],
    ) -> Result<Bytes> {
        let bytes = self.objects.get(&self.path(name), range)?;
        let length = bytes.as_ref().map_or(0, Bytes::len);
        counter!("forewarn_archive_read_bytes_total").increment(length as u64);
        let damaged = || Error::Damaged(format!("{}/{}", self.objects, self.path(name)));
        bytes.filter(|it| digest(it).starts_with(expected)).ok_or_else(damaged)
    }

    /// Reads all of it, and returns its length. `None` if it is missing or wrong.
    pub(crate) fn check(&self, name: &Name) -> Result<Option<usize>> {
        match self.read(name) {
            Err(Error::Damaged(_)) => Ok(None),
            read => read.map(|it| Some(it.len())),
        }
    }

    /// Whatever has that name is either the same bytes, or damaged.
    pub(crate) fn write(&self, name: &Name, bytes: Bytes) -> Result<()> {
        let path = self.path(name);
        if !self.objects.put_if_absent(&path, bytes.clone())? && self.check(name)?.is_none() {
            self.objects.replace(&path, bytes.clone())?;
        }
        counter!("forewarn_archive_written_bytes_total").increment(bytes.len() as u64);
        Ok(())
    }

    /// The seals that anybody has stored for a period, be they right or wrong.
    pub(crate) fn seals(&self, period: u64) -> Result<Vec<Name>> {
        let named = |file: &String| {
            let digest = blake3::Hash::from_hex(file.strip_suffix(".seal")?).ok()?.into();
            Some(Name { period, kind: Kind::Seal, digest })
        };
        Ok(self.objects.list(&self.path(folder(period)))?.iter().filter_map(named).collect())
    }
}

/// The first success, or else the first error.
pub(crate) fn from_any<'a, T>(
    archives: impl IntoIterator<Item = &'a Archive>,
    what: impl Display,
    mut read: impl FnMut(&Archive) -> Result<T>,
) -> Result<T> {
    let mut first = None;
    for archive in archives {
        match read(archive) {
            Ok(found) => return Ok(found),
            Err(error) => _ = first.get_or_insert(error),
        }
    }
    Err(first.unwrap_or_else(|| Error::NotHeld(what.to_string())))
}

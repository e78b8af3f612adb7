//! One cluster's objects in one place.
//!
//! ```text
//! CLUSTER/archive                       "FWARCHV", version 1, the archive's id, CRC-32
//! CLUSTER/periods/NNNN/NNN/DIGEST.KIND  by the period's thousands and the rest
//! CLUSTER/checkpoints/ID/STEP-DIGEST.KIND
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
    State,
    Checkpoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Name {
    /// Its period, or its checkpoint's step.
    pub number: u64,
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
            Kind::State => "state",
            Kind::Checkpoint => "checkpoint",
        };
        write!(out, "{}.{kind}", blake3::Hash::from(self.digest))
    }
}

impl Name {
    /// For a period's object, within its cluster's folder.
    pub fn in_periods(&self) -> String {
        format!("{}/{self}", folder(self.number))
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

    /// The same archive through other connections, such as those with a shorter deadline.
    pub fn through(&self, objects: Arc<dyn Objects>) -> Self {
        Self { objects, ..self.clone() }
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
        format!("{}/archive", self.cluster)
    }

    /// Steps are counted for each archive, so one that took another's place must not delete by them.
    fn checkpoints(&self) -> String {
        format!("{}/checkpoints/{:032x}", self.cluster, u128::from_be_bytes(self.id.0))
    }

    fn path(&self, name: &Name) -> String {
        match name.kind {
            Kind::State | Kind::Checkpoint => {
                format!("{}/{}-{name}", self.checkpoints(), name.number)
            }
            _ => format!("{}/{}", self.cluster, name.in_periods()),
        }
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
            Some(Name { number: period, kind: Kind::Seal, digest })
        };
        let files = self.objects.list(&format!("{}/{}", self.cluster, folder(period)))?;
        Ok(files.iter().filter_map(named).collect())
    }

    /// The only objects that are ever deleted. `is_over` is asked about each one's step.
    pub(crate) fn delete_checkpoints(&self, is_over: impl Fn(u64) -> bool) -> Result<()> {
        let folder = self.checkpoints();
        for file in self.objects.list(&folder)? {
            if file.split_once('-').is_some_and(|(step, _)| step.parse().is_ok_and(&is_over)) {
                self.objects.delete(&format!("{folder}/{file}"))?;
            }
        }
        Ok(())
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

//! One cluster's objects in one place.
//!
//! ```text
//! CLUSTER/periods/NNNN/NNN/DIGEST.KIND  by the period's thousands and the rest
//! CLUSTER/seals/NNNN/DIGEST.seal        a second copy of each seal
//! HOME/archive                          "FWARCHV", version 1, the archive's id, CRC-32
//! HOME/checkpoints/ID/STEP-DIGEST.KIND
//! HOME/summaries/                       see `summaries.rs`
//! HOME/heads/                           see `head.rs`
//! ```
//!
//! `CLUSTER` is the tag of the cluster that made the period. `HOME` is this cluster's, or `backup`.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{Ancestor, ArchiveId, Archives, Digest};
use forewarn_types::tagged;
use metrics::counter;

use crate::objects::bound;
use crate::{Error, Objects, Result, Saved, cipher};

pub(crate) const MAGIC: &[u8; 8] = b"FWARCHV\x01";
pub(crate) const BACKUP_HOME: &str = "backup";
const MARKER_BYTES_MAX: u64 = 4096;
/// No object is larger, so no read takes more memory, whatever the storage holds.
pub(crate) const OBJECT_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) enum Kind {
    #[n(0)]
    Blocks,
    #[n(1)]
    Index,
    #[n(2)]
    Seal,
    #[n(3)]
    State,
    #[n(4)]
    Checkpoint,
    #[n(5)]
    Tail,
    /// A seal leads to many periods, so it is stored twice, in different folders.
    #[n(6)]
    SpareSeal,
    /// What is left of a thinned object, under that object's digest.
    #[n(7)]
    Thin,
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
    pub(crate) objects: Arc<dyn Objects>,
    pub(crate) cluster: Arc<str>,
    pub(crate) home: Arc<str>,
    pub(crate) ancestors: Arc<[Ancestor]>,
    id: ArchiveId,
}

pub(crate) fn digest(bytes: &[u8]) -> Digest {
    blake3::hash(bytes).into()
}

/// Whether a folder at the top of a place may be an archive's. Any other is left alone.
pub(crate) fn is_home(name: &str) -> bool {
    name == BACKUP_HOME || name.len() == 16 && name.bytes().all(|it| it.is_ascii_hexdigit())
}

fn folder(period: u64) -> String {
    format!("periods/{:04}/{:03}", period / 1000, period % 1000)
}

impl Display for Name {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let kind = match self.kind {
            Kind::Blocks => "blocks",
            Kind::Index => "index",
            Kind::Seal | Kind::SpareSeal => "seal",
            Kind::Thin => "thin",
            Kind::State => "state",
            Kind::Checkpoint => "checkpoint",
            Kind::Tail => "tail",
        };
        write!(out, "{}.{kind}", blake3::Hash::from(self.digest))
    }
}

impl Name {
    /// For a period's object, within its cluster's folder.
    pub fn in_periods(&self) -> String {
        match self.kind {
            Kind::SpareSeal => format!("seals/{:04}/{self}", self.number / 1000),
            _ => format!("{}/{self}", folder(self.number)),
        }
    }
}

impl Archive {
    /// Learns which archive is in that place. If none is, it starts one, and `fresh` must be random.
    /// It stays [bound](Objects::bound) to the folder in which it was found.
    pub fn reach(objects: Arc<dyn Objects>, cluster: &str, fresh: ArchiveId) -> Result<Self> {
        Self::at(bound(objects), cluster, cluster, &[], fresh).marked()
    }

    /// The same for a cluster that may have been restored. An archive that it has inherited keeps its id,
    /// but only while it holds nothing that emptying this cluster's folder would have taken.
    pub fn reach_as_heir(
        objects: Arc<dyn Objects>,
        cluster: &str,
        state: &Archives,
        fresh: ArchiveId,
    ) -> Result<Self> {
        let archive = Self::known(bound(objects), cluster, state, fresh);
        Self { id: archive.inherited_id(state)?.unwrap_or(fresh), ..archive }.marked()
    }

    /// The archive that is in that place already, or that the cluster has inherited there. It writes nothing.
    pub fn find(objects: Arc<dyn Objects>, cluster: &str, state: &Archives) -> Result<Self> {
        let unknown = Self::known(bound(objects), cluster, state, ArchiveId::default());
        let id = match unknown.read_id()? {
            Some(id) => id,
            None => unknown.inherited_id(state)?.ok_or_else(|| unknown.replaced())?,
        };
        Ok(Self { id, ..unknown })
    }

    fn inherited_id(&self, state: &Archives) -> Result<Option<ArchiveId>> {
        let mut inherited = None;
        if state.iter().any(|it| it.1.is_inherited) {
            for home in self.objects.folders("")?.into_iter().filter(|it| is_home(it)) {
                let heads = crate::head::list(&*self.objects, &home)?.into_values();
                let mut found = heads.filter_map(|it| Some(it.head?.id));
                let is_inherited = |id: &_| state.get(id).is_some_and(|it| it.is_inherited);
                inherited = found.find(is_inherited).or(inherited);
            }
        }
        Ok(inherited)
    }

    /// One that the cluster's state places there, for reading.
    pub fn known(
        objects: Arc<dyn Objects>,
        cluster: &str,
        state: &Archives,
        id: ArchiveId,
    ) -> Self {
        Self::at(objects, cluster, cluster, state.ancestors(), id)
    }

    /// Neither reads nor writes.
    pub(crate) fn at(
        objects: Arc<dyn Objects>,
        home: &str,
        cluster: &str,
        ancestors: &[Ancestor],
        id: ArchiveId,
    ) -> Self {
        Self {
            objects,
            cluster: cluster.into(),
            home: home.into(),
            ancestors: ancestors.into(),
            id,
        }
    }

    /// With the id that its place has, which is its own if that had none.
    fn marked(self) -> Result<Self> {
        let marker = self.read_marker()?;
        if let Some(id) = marker.as_ref().and_then(|it| tagged::unseal(MAGIC, it).ok()) {
            return Ok(Self { id, ..self });
        }
        let marked = |id| Bytes::from(tagged::seal(MAGIC, &id));
        match (marker, self.id_of_history()?) {
            (Some(_), Some(id)) => self.objects.replace(&self.marker(), marked(id))?,
            (Some(_), None) => {}
            (None, id) => {
                self.objects.put_if_absent(&self.marker(), marked(id.unwrap_or(self.id)))?;
            }
        }
        let id = self.read_id()?.ok_or_else(|| self.replaced())?;
        Ok(Self { id, ..self })
    }

    /// A place that has lost only its marker keeps its id. Under a new one, periods that no node has would not
    /// count. A head alone does not show that, since it may have been written just after the place was emptied.
    fn id_of_history(&self) -> Result<Option<ArchiveId>> {
        let heads = crate::head::list(&*self.objects, &self.home)?.into_values();
        for head in heads.rev().filter_map(|it| it.head) {
            let Saved { archive, head, .. } = Saved::new(self.objects.clone(), &self.home, head);
            let seals = head.tip.into_iter().flat_map(crate::seal::copies);
            for name in seals.chain(head.checkpoints.into_iter().map(Name::from)) {
                if archive.get(&archive.path(&name), 0..1)?.is_some() {
                    return Ok(Some(head.id));
                }
            }
        }
        Ok(None)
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

    fn read_marker(&self) -> Result<Option<Bytes>> {
        let marker = self.objects.get(&self.marker(), 0..MARKER_BYTES_MAX)?;
        marker.as_deref().map(cipher::refuse_encrypted).transpose()?;
        Ok(marker)
    }

    fn read_id(&self) -> Result<Option<ArchiveId>> {
        let marker = self.read_marker()?;
        // A damaged one names a new archive, alike for every node, and all is read back under that name.
        let damaged = |it: &[u8]| tagged::Raw(*digest(it).first_chunk().expect("it has 32"));
        Ok(marker.map(|it| tagged::unseal(MAGIC, &it).unwrap_or_else(|_| damaged(&it))))
    }

    fn marker(&self) -> String {
        format!("{}/archive", self.home)
    }

    /// Steps are counted for each archive, so one that took another's place must not delete by them.
    pub(crate) fn checkpoints(&self) -> String {
        format!("{}/checkpoints/{:032x}", self.home, u128::from_be_bytes(self.id.0))
    }

    pub(crate) fn path(&self, name: &Name) -> String {
        match name.kind {
            Kind::State | Kind::Checkpoint | Kind::Tail => {
                format!("{}/{}-{name}", self.checkpoints(), name.number)
            }
            _ => format!("{}/{}", self.maker_of(name.number), name.in_periods()),
        }
    }

    fn replaced(&self) -> Error {
        Error::Replaced(self.objects.to_string())
    }

    /// Tells an object that is [`Error::Unreadable`] from an archive that is away.
    pub(crate) fn get(&self, path: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let may_be_its_own =
            |it: &io::Error| it.kind() != ErrorKind::TimedOut && !cipher::is_refusal(it);
        let answers = || self.objects.get(&self.marker(), 0..MARKER_BYTES_MAX).is_ok();
        match self.objects.get(path, range.clone()) {
            Err(error) if may_be_its_own(&error) && answers() => {}
            read => return Ok(read?),
        }
        match self.objects.get(path, range) {
            Err(error) if may_be_its_own(&error) && answers() => {
                Err(Error::Unreadable(format!("{}/{path}", self.objects), error))
            }
            read => Ok(read?),
        }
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
        let bytes = self.get(&self.path(name), range)?;
        let length = bytes.as_ref().map_or(0, Bytes::len);
        counter!("forewarn_archive_read_bytes_total").increment(length as u64);
        let damaged = || Error::Damaged(format!("{}/{}", self.objects, self.path(name)));
        let bytes = bytes.ok_or_else(damaged)?;
        let is_thin =
            name.kind == Kind::Thin && crate::thin::source_of(&bytes) == Some(name.digest);
        if is_thin || digest(&bytes).starts_with(expected) {
            return Ok(bytes);
        }
        cipher::refuse_encrypted(&bytes)?;
        Err(damaged())
    }

    /// Reads again an object that was found damaged, since storage may miss one for a while. True only if its
    /// bytes are wrong again, or a listing lacks it too.
    pub(crate) fn is_lost(&self, name: &Name) -> Result<bool> {
        let is_damaged = || match self.read(name) {
            Err(Error::Damaged(_)) => Ok(true),
            read => read.map(|_| false),
        };
        if !is_damaged()? {
            return Ok(false);
        }
        let path = self.path(name);
        let (folder, file) = path.rsplit_once('/').expect("it is in a folder");
        let is_listed = self.objects.list(folder)?.iter().any(|it| it == file);
        if is_listed != self.get(&path, 0..1)?.is_some() {
            let why = io::Error::other("a listing and a read disagree on whether it is there");
            return Err(Error::Unreadable(format!("{}/{path}", self.objects), why));
        }
        is_damaged()
    }

    /// Reads all of it. An object that cannot be read counts as damaged, so this may only lead to a write.
    pub(crate) fn is_sound(&self, name: &Name) -> Result<bool> {
        match self.read(name) {
            Err(Error::Io(error)) if cipher::is_refusal(&error) => Err(error.into()),
            read => Ok(read.is_ok()),
        }
    }

    /// Whatever has that name is either the same bytes, or damaged or unreadable.
    pub(crate) fn write(&self, name: &Name, bytes: Bytes) -> Result<()> {
        let path = self.path(name);
        if !self.objects.put_if_absent(&path, bytes.clone())? && !self.is_sound(name)? {
            self.objects.replace(&path, bytes.clone())?;
        }
        counter!("forewarn_archive_written_bytes_total").increment(bytes.len() as u64);
        Ok(())
    }

    /// See [`Objects::tidy`].
    pub(crate) fn tidy(&self, period: u64) -> Result<()> {
        Ok(self.objects.tidy(&self.folder_of(period))?)
    }

    fn maker_of(&self, period: u64) -> &str {
        self.ancestors.iter().find(|it| period < it.periods).map_or(&self.cluster, |it| &it.cluster)
    }

    pub(crate) fn folder_of(&self, period: u64) -> String {
        format!("{}/{}", self.maker_of(period), folder(period))
    }

    /// The seals that anybody has stored for a period, be they right or wrong.
    pub(crate) fn seals(&self, period: u64) -> Result<Vec<Name>> {
        let named = |file: &String| {
            let digest = blake3::Hash::from_hex(file.strip_suffix(".seal")?).ok()?.into();
            Some(Name { number: period, kind: Kind::Seal, digest })
        };
        let files = self.objects.list(&self.folder_of(period))?;
        Ok(files.iter().filter_map(named).collect())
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

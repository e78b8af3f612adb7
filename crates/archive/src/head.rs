//! A *head* names all that can be restored from a place: the newest seal, the tail, and checkpoints.
//! It stands in for the cluster's log once that is gone, and it pins what it names.
//!
//! ```text
//! HOME/heads/NUMBER.head    "FWHEAD\0" and the version (1), `Head` with tagged fields, CRC-32 of both
//! HOME/heads/NUMBER.spare   the same again
//! HOME/checkpoints/ID/STEP-spared   keeps that step's objects, which a head that was damaged may have named
//! ```
//!
//! A head is written after all that it names, and before any that it replaces is deleted. So a power cut
//! leaves the old one or the new one. Of two writers of one number, only the first succeeds.
//!
//! A slow writer may take a number that has been used and deleted, and a slow deleter then deletes that too. So a head
//! counts only once it has been seen to be the highest, and replaces only lower ones. The highest is never deleted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use forewarn_cluster::archives::{Ancestor, ArchiveId, Beginning, CheckpointId, Holding, SealId};
use forewarn_cluster::{Access, Decrees};
use forewarn_types::wire::DecodeError;
use forewarn_types::{LogId, Position, Version, tagged};

use crate::archive::{BACKUP_HOME, OBJECT_BYTES_MAX};
use crate::backup::gaps::{Gaps, Lack};
use crate::tail::{self, Piece};
use crate::{Archive, Checkpoint, Error, Mark, Objects, Result, Saved, Source, cipher};

pub(crate) const MAGIC: &[u8; 8] = b"FWHEAD\0\x01";
const COPIES: [&str; 2] = ["head", "spare"];

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Head {
    #[n(0)]
    pub cluster: String,
    #[n(1)]
    pub ancestors: Vec<Ancestor>,
    #[n(2)]
    pub id: ArchiveId,
    #[n(3)]
    pub tip: Option<SealId>,
    /// It may begin before the tip's end.
    #[n(4)]
    pub tail: Vec<Piece>,
    /// Those of the last block, if there is one, and of the last entry.
    #[n(5)]
    pub marks: Vec<Mark>,
    /// Oldest first. None is past the last entry.
    #[n(6)]
    pub checkpoints: Vec<CheckpointId>,
    #[n(7)]
    pub notes: Notes,
    /// In a backup: the blocks up to this one have been checked, with the checkpoints before this step.
    #[n(8)]
    pub checked: (u64, u64),
    /// In a backup: where the scrub goes on, among the periods and among the other objects.
    #[n(9)]
    pub scrub_next: [(u64, usize); 2],
    /// In a backup: the bytes of the entries that it has gained since its last checkpoint.
    #[n(10)]
    pub grown: u64,
    #[n(11)]
    pub beginning: Option<Beginning>,
    /// In a backup: random for each run, so that it can tell its own head from another run's.
    #[n(12)]
    pub writer: Option<ArchiveId>,
    /// In a backup: its gaps, and the last block of the last, or 0. 0.5.0 did not say.
    #[n(13)]
    pub gaps: Option<(Gaps, u64)>,
    /// In a backup: the Unix time up to which the scrub has read its share.
    #[n(14)]
    pub scrubbed_ms: Option<u64>,
    /// In a backup: the period whose objects are listed next.
    #[n(15)]
    pub list_next: Option<u64>,
    /// In a backup whose scrub is behind: the Unix time when it last was not.
    #[n(16)]
    pub behind_since_ms: Option<u64>,
    /// In a backup: each period with damage that could not be mended, and what it lacked before.
    #[cbor(n(17), default)]
    pub spoilt: BTreeMap<u64, Lack>,
}

/// What is kept beside the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Notes {
    /// One node's, as a `forewarn.toml`.
    #[n(0)]
    pub settings: String,
    /// The disabled paths, encoded. The log may not have them all yet.
    #[cbor(n(1), with = "tagged::bytes")]
    pub retirements: Vec<u8>,
    /// The block for which the audit has halted the cluster.
    #[n(2)]
    pub wrong_block: Option<u64>,
    /// The cluster's.
    #[n(3)]
    pub version: Version,
    /// Unix time, by the writer's clock. It is only shown.
    #[n(4)]
    pub at_ms: u64,
    /// In an archive, whose entries may be a day behind: the index of the last order, and who could use the
    /// cluster after it. A key that has been ended must not come back.
    #[n(5)]
    pub access: Option<(u64, Access)>,
    /// The same for all that operators have ordered.
    #[n(6)]
    pub decrees: Option<Decrees>,
    /// The entry of `wrong_block`, whose number a forced start may give to another. 0.6.0 did not say.
    #[n(7)]
    pub wrong_entry: Option<LogId>,
}

/// What a number's two files hold.
pub(crate) struct Found {
    /// `None` if neither is sound.
    pub head: Option<Head>,
    /// A copy that is not.
    pub damaged: Option<String>,
}

impl Found {
    pub fn names_no_entry(&self) -> bool {
        self.head.as_ref().is_some_and(|it| it.marks.is_empty())
    }
}

impl Head {
    pub fn empty(archive: &Archive) -> Self {
        let (cluster, ancestors) = (archive.cluster.to_string(), archive.ancestors.to_vec());
        Self { cluster, ancestors, id: archive.id(), ..Self::default() }
    }

    pub fn end(&self) -> Position {
        self.marks.last().map(|it| it.at).unwrap_or_default()
    }

    /// Every addition and removal. A node that is behind must undo neither.
    fn knows_members_of(&self, other: &Self) -> bool {
        let none = Decrees::default();
        let [own, theirs] = [self, other].map(|it| it.notes.decrees.as_ref().unwrap_or(&none));
        let is_known =
            |id| own.members.iter().any(|it| it.contains(id)) || own.removed.contains(&id);
        theirs.members.iter().flat_map(|it| it.ids()).all(is_known)
            && theirs.removed.is_subset(&own.removed)
    }

    /// Indexes and members go back at a forced start, which an order of a later term ends.
    fn knows_orders_of(&self, other: &Self) -> bool {
        let last = |it: &Self| it.notes.decrees.as_ref().map(|it| it.last).unwrap_or_default();
        let index = |it: &Self| it.notes.access.as_ref().map(|it| it.0);
        last(self).term > last(other).term
            || last(self) >= last(other)
                && index(self) >= index(other)
                && self.knows_members_of(other)
    }

    /// It is read back, since older ones are deleted on its word, and a put that is repeated meets itself.
    pub fn write(&self, archive: &Archive, number: u64) -> Result<()> {
        let ([first, second], objects) = (paths(&archive.home, number), &archive.objects);
        let bytes = Bytes::from(tagged::seal(MAGIC, self));
        let is_new = objects.put_if_absent(&first, bytes.clone())?;
        if objects.get(&first, 0..OBJECT_BYTES_MAX)?.as_ref() == Some(&bytes) {
            Ok(objects.replace(&second, bytes)?)
        } else if is_new && numbers(&**objects, &archive.home)?.last() <= Some(&number) {
            Err(Error::NotShown(format!("{objects}/{first}")))
        } else {
            Err(Error::Contended(objects.to_string()))
        }
    }
}

fn paths(home: &str, number: u64) -> [String; 2] {
    COPIES.map(|copy| format!("{home}/heads/{number}.{copy}"))
}

pub(crate) fn numbers(objects: &dyn Objects, home: &str) -> Result<BTreeSet<u64>> {
    let number = |file: &String| {
        file.split_once('.').filter(|it| COPIES.contains(&it.1))?.0.parse::<u32>().ok()
    };
    Ok(objects.list(&format!("{home}/heads"))?.iter().filter_map(number).map(u64::from).collect())
}

/// Every head there, by its number.
pub(crate) fn list(objects: &dyn Objects, home: &str) -> Result<BTreeMap<u64, Found>> {
    /// Listings that a writer may outdate, one after another.
    const TRIES: usize = 20;
    for _ in 0..TRIES {
        let each = |number| Ok(read(objects, home, number)?.map(|it| (number, it)));
        if let Some(all) = numbers(objects, home)?.into_iter().map(each).collect::<Result<_>>()? {
            return Ok(all);
        }
    }
    Err(Error::Contended(objects.to_string()))
}

/// The same by two listings, for a caller that deletes what no head names: one may be short.
pub(crate) fn list_twice(objects: &dyn Objects, home: &str) -> Result<BTreeMap<u64, Found>> {
    let mut all = list(objects, home)?;
    if numbers(objects, home)?.iter().any(|it| !all.contains_key(it)) {
        all.extend(list(objects, home)?);
    }
    Ok(all)
}

/// `None` if it has been deleted. A writer leaves one copy alone for a moment, so that is no damage.
fn read(objects: &dyn Objects, home: &str, number: u64) -> Result<Option<Found>> {
    let (mut found, mut failure) = (Found { head: None, damaged: None }, None);
    for path in paths(home, number) {
        match objects.get(&path, 0..OBJECT_BYTES_MAX) {
            Ok(None) => continue,
            Ok(Some(bytes)) => match tagged::unseal(MAGIC, &bytes) {
                Ok(head) => {
                    found.head.get_or_insert(head);
                    continue;
                }
                Err(DecodeError::TOO_NEW) => return Err(DecodeError::TOO_NEW.into()),
                Err(_) => failure = failure.or(cipher::refuse_encrypted(&bytes).err()),
            },
            Err(error) => failure = Some(error),
        }
        found.damaged = Some(format!("{objects}/{path}"));
    }
    match (&found.head, failure) {
        (None, Some(failure)) => Err(failure.into()),
        _ => Ok((found.head.is_some() || found.damaged.is_some()).then_some(found)),
    }
}

pub(crate) fn delete(archive: &Archive, number: u64) -> Result<()> {
    Ok(paths(&archive.home, number).iter().rev().try_for_each(|it| archive.objects.delete(it))?)
}

/// Makes an archive's head say what the cluster's log does. Any node may, at any time. It deletes only heads
/// that lie on this node's chain and reach no further, so one of a history that was given up stays.
/// One that is damaged may have been such a one, so every checkpoint that it may have named is spared for good.
/// True if there was such a one.
pub fn pin(
    archive: &Archive,
    holding: &Holding,
    source: &dyn Source,
    notes: Notes,
) -> Result<bool> {
    // First, so that a head which is written meanwhile is not taken for an older one.
    let found = list(&*archive.objects, &archive.home)?;
    let mut saved = Saved::periods_of(archive, holding);
    let sealed = saved.sealed()?;
    for id in holding.checkpoints.kept().filter(|it| it.needs_block <= sealed.block) {
        let Checkpoint { tail, .. } = match Checkpoint::open(archive, id) {
            Err(error) if error.needs_repair() => continue,
            opened => opened?,
        };
        if saved.head.tail.is_empty() {
            saved.head.tail = tail.into_iter().filter(|it| it.last_index > sealed.index).collect();
        }
        saved.head.checkpoints.insert(0, id);
    }
    saved.head.notes = notes;
    let own = &saved.head;
    let ordered = |it: &Head| it.notes.access.as_ref().map(|it| it.0);
    let gist =
        |it: &Head| (it.id, it.tip, it.checkpoints.clone(), it.notes.wrong_block, ordered(it));
    let is_current = |it: &Found| {
        it.damaged.is_none()
            && it.head.as_ref().is_some_and(|it| gist(it) == gist(own) && it.knows_members_of(own))
    };
    let files = archive.objects.list(&format!("{}/heads", archive.home))?;
    let has_both = |number| COPIES.iter().all(|copy| files.contains(&format!("{number}.{copy}")));
    let current = found.last_key_value().filter(|it| is_current(it.1) && has_both(it.0));
    let (number, own) = match current.and_then(|(number, it)| Some((*number, it.head.clone()?))) {
        Some(current) => current,
        None if own.tip.is_none() && own.checkpoints.is_empty() => return Ok(false),
        None => {
            let number = found.keys().next_back().map_or(1, |last| last + 1);
            let is_first = found.values().all(Found::names_no_entry);
            match saved.mark_end() {
                // It is being filled, and has only thin periods so far. A start must know that.
                Err(Error::Thinned(_)) if is_first && saved.head.checkpoints.is_empty() => {}
                marked => marked?,
            }
            saved.head.write(archive, number)?;
            archive.tidy(holding.next_to_scrub())?;
            (number, saved.head.clone())
        }
    };
    if numbers(&*archive.objects, &archive.home)?.last() != Some(&number) {
        return Err(Error::Contended(archive.objects.to_string()));
    }
    let newest = |it: &Head| it.checkpoints.last().map(|it| it.block);
    let mut outcome = Ok(found.values().any(|it| it.head.is_none()));
    for (&other, Found { head, .. }) in found.range(..number) {
        let is_behind = |it: &Head| {
            (it.end().index, newest(it), ordered(it)) <= (own.end().index, newest(&own), ordered(&own))
                // A node that is behind may reach further, by the tail of a checkpoint that has since been lost.
                && own.knows_orders_of(it)
                // A lost archive may turn up again, with blocks that were given up.
                && (it.beginning == own.beginning || it.tip.is_none())
                && (newest(it).is_none() || newest(&own).is_some())
        };
        let has = |it: &Head| tail::has(source, std::slice::from_ref(&saved), &it.marks);
        match head.as_ref().filter(|it| is_behind(it)).map(has) {
            Some(Ok(true)) => delete(archive, other)?,
            Some(Err(error)) if error.is_unknown() => outcome = Err(error),
            None if head.is_none() => give_up(archive, other, &own.checkpoints)?,
            // One whose last block is thin or lost by now cannot be compared.
            _ => {}
        }
    }
    outcome
}

/// Deletes a damaged head. `own` are checkpoints that a listing must show.
fn give_up(archive: &Archive, number: u64, own: &[CheckpointId]) -> Result<()> {
    let stored = BTreeSet::from_iter([stored(archive)?, stored(archive)?].concat());
    if let Some(unseen) =
        own.iter().map(|it| archive.path(&(*it).into())).find(|it| !stored.contains(it))
    {
        return Err(Error::NotShown(unseen));
    } else if read(&*archive.objects, &archive.home, number)?.is_none_or(|it| it.head.is_some()) {
        return Ok(());
    }
    for mark in
        stored.iter().filter(|it| it.ends_with(".checkpoint")).filter_map(|it| sparing_mark(it))
    {
        archive.objects.replace(&mark, "spared".into())?;
        archive.objects.get(&mark, 0..1)?.ok_or(Error::NotShown(mark))?;
    }
    tracing::warn!(
        "head {number} of {} is damaged. It may have been of a history that was given up, so the checkpoints that \
         are there stay until their `-spared` files are deleted",
        archive.objects
    );
    delete(archive, number)
}

/// The paths of all checkpoints' objects and tails.
fn stored(archive: &Archive) -> Result<Vec<String>> {
    let (objects, top) = (&archive.objects, format!("{}/checkpoints", archive.home));
    let mut all = Vec::new();
    for folder in objects.folders(&top)?.iter().map(|it| format!("{top}/{it}")) {
        objects.tidy(&folder)?;
        all.extend(objects.list(&folder)?.iter().map(|file| format!("{folder}/{file}")));
    }
    Ok(all)
}

/// Such an object's folder and step.
fn origin(path: &str) -> Option<(&str, u64)> {
    let (folder, file) = path.rsplit_once('/')?;
    Some((folder, file.split_once('-')?.0.parse().ok()?))
}

fn sparing_mark(path: &str) -> Option<String> {
    origin(path).map(|(folder, step)| format!("{folder}/{step}-spared"))
}

/// Deletes the checkpoints and tails that neither a head nor `kept` names. Those of `step` and later may be
/// in the making, and stay. A period's objects are never deleted: a restored cluster may be reading them.
///
/// It deletes nothing if a head is damaged, or unless the heads that it finds are `as_expected`.
pub(crate) fn collect(
    archive: &Archive,
    step: u64,
    kept: impl IntoIterator<Item = CheckpointId>,
    as_expected: impl FnOnce(&BTreeMap<u64, Head>) -> bool,
) -> Result<()> {
    let (objects, own) = (&archive.objects, archive.checkpoints());
    // A backup has one id for good, so another is that of a backup whose heads are lost or unseen.
    let is_over = |(folder, made): (&str, u64)| {
        if folder == own { made < step } else { &*archive.home != BACKUP_HOME }
    };
    let mut unnamed = BTreeSet::from_iter(stored(archive)?);
    unnamed.retain(|it| origin(it).is_some_and(is_over));
    // An archive that has since taken this one's place may be making its first checkpoint.
    if unnamed.iter().any(|it| !it.starts_with(&archive.checkpoints())) {
        archive.confirm()?;
    }
    let found = list_twice(&**objects, &archive.home)?.into_iter();
    let sound: Option<BTreeMap<_, _>> = found.map(|it| Some((it.0, it.1.head?))).collect();
    let Some(heads) = sound.filter(as_expected) else { return Ok(()) };
    let own = Head { checkpoints: kept.into_iter().collect(), ..Head::empty(archive) };
    for head in heads.into_values().chain([own]) {
        let Saved { archive, head, .. } = Saved::new(objects.clone(), &archive.home, head);
        head.tail.iter().for_each(|it| _ = unnamed.remove(&archive.path(&it.name())));
        for id in head.checkpoints {
            match Checkpoint::open(&archive, id) {
                Err(_) => {
                    let of_its_step = format!("{}/{}-", archive.checkpoints(), id.step);
                    unnamed.retain(|it| !it.starts_with(&of_its_step));
                }
                Ok(it) => it.names(id).iter().for_each(|it| _ = unnamed.remove(&archive.path(it))),
            }
        }
    }
    // After the heads, since one is deleted only once its marks are written.
    for mark in BTreeSet::from_iter(unnamed.iter().filter_map(|it| sparing_mark(it))) {
        if unnamed.contains(&mark) || objects.get(&mark, 0..1)?.is_some() {
            unnamed.retain(|it| origin(it) != origin(&mark));
        }
    }
    Ok(unnamed.iter().try_for_each(|it| objects.delete(it))?)
}

//! Thins a period: each object gives way to a smaller one, which is named by the full one's digest. So seals
//! do not change, and whatever copies or scrubs an object takes either.
//!
//! ```text
//! thin   body | the full object's digest | BLAKE3 of the body, keyed with that digest
//! body   of a part: the same keyed hash of its table, and a part with the same rows and thin blocks
//!        of the index: its start, as far as searches for anything but keys need
//! ```

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_cluster::archives::{Archives, Digest, Finding, Holding, Limit};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Payload};

use crate::archive::{BACKUP_HOME, Kind, Name, is_home};
use crate::parallel::in_parallel;
use crate::part::{self, OBJECT_BYTES, Row};
use crate::seal::{Part, walk};
use crate::{Archive, Error, Objects, Result, Saved, Seal, Visit, cipher, head};

const HASH_BYTES: usize = 32;
/// A cluster that is restored from a checkpoint reads so many blocks before it, and so many pieces.
const WHOLE_BLOCKS: u64 = crate::Checkpoint::BLOCKS_BEFORE;
const WHOLE_PERIODS: u64 = 17;
/// Before the tag of a cluster that was restored from the folder in which this file is.
const HEIR: &str = "restored-";

impl Name {
    pub(crate) fn thin(&self) -> Option<Self> {
        matches!(self.kind, Kind::Blocks | Kind::Index)
            .then_some(Self { kind: Kind::Thin, ..*self })
    }

    /// That of an object of `kind` with these bytes.
    pub(crate) fn of(number: u64, kind: Kind, bytes: &[u8]) -> Self {
        let source = if kind == Kind::Thin { source_of(bytes) } else { None };
        Self { number, kind, digest: source.unwrap_or_else(|| crate::archive::digest(bytes)) }
    }
}

/// The digest of the object that a sound thin one was made from.
pub(crate) fn source_of(thin: &[u8]) -> Option<Digest> {
    let (rest, hash) = thin.split_last_chunk::<HASH_BYTES>()?;
    let (body, source) = rest.split_last_chunk()?;
    (blake3::keyed_hash(source, body) == *hash).then_some(*source)
}

impl Archive {
    /// One of a period's objects, or else what is left of it, with the name that it has.
    pub(crate) fn read_either(&self, name: &Name) -> Result<(Name, Bytes)> {
        match (self.read(name), name.thin()) {
            (Err(damage), Some(thin)) if damage.needs_repair() => match self.read(&thin) {
                Err(Error::Damaged(_)) => Err(damage),
                read => Ok((thin, read?)),
            },
            (read, _) => Ok((*name, read?)),
        }
    }

    /// A thin part's name, and the rows of its blocks.
    pub(crate) fn thin_rows(&self, period: u64, part: &Part) -> Result<(Name, Vec<Row>)> {
        let name = part.object.name(period, Kind::Thin);
        let (path, length) = (self.path(&name), HASH_BYTES as u64 + u64::from(part.table.bytes));
        let start = self.get(&path, 0..length)?.unwrap_or_default();
        let is_sound = |(hash, table): &(&[u8; HASH_BYTES], &[u8])| {
            blake3::keyed_hash(&name.digest, table) == **hash
        };
        let damaged = || Error::Damaged(format!("{}/{path}", self.objects));
        let (_, table) = start.split_first_chunk().filter(is_sound).ok_or_else(damaged)?;
        let shift = |Row { range: Range { start, end }, digest }| Row {
            range: start + HASH_BYTES as u64..end + HASH_BYTES as u64,
            digest,
        };
        Ok((name, part::blocks(table)?.into_iter().map(shift).collect()))
    }
}

impl Saved {
    /// Notes that the cluster `heir` is restored from this history, to `block`. While that shows no head, this one
    /// then frees no write sets. Returns the note's name, if any period is inherited. `objects` are this place or
    /// another archive of its cluster, open for writing. It makes no folder, since the nodes may run as another user.
    pub fn note_heir(
        &self,
        objects: &dyn Objects,
        heir: &str,
        block: u64,
    ) -> Result<Option<String>> {
        if self.periods_through(block)? <= self.beginning().period {
            return Ok(None);
        }
        let home = &self.archive.home;
        let path = format!("{home}/{HEIR}{heir}");
        if !objects.folders("")?.iter().any(|it| **it == **home) {
            return Err(Error::NotShown(format!("{objects}/{home}")));
        }
        objects.replace(&path, "restored".into())?;
        Ok(Some(path))
    }
}

/// Deletes the full objects of the period before the job's, and makes the thin ones of its own.
pub(crate) fn work(
    visit: &Visit,
    target: &Archive,
    holding: &Holding,
    limit: Limit,
) -> Result<Finding> {
    let (period, Some(tip)) = (visit.job.period, holding.tip) else { return Ok(Finding::Sound) };
    let seal = |period| walk(tip, |it| it.period >= period, |id| target.seal(id));
    period.checked_sub(1).map_or(Ok(()), |it| release(visit, target, holding, it))?;
    if period + WHOLE_PERIODS > tip.period
        || seal(period + WHOLE_PERIODS)?.last_block + WHOLE_BLOCKS > limit.checkpoint
    {
        return Ok(Finding::Sound);
    }
    Ok(match seal(period)? {
        own if own.last_block > limit.ordered => Finding::Sound,
        own if !stays(visit.state, holding, period) && make(visit, target, &own)? => {
            Finding::Written(own.id())
        }
        own => Finding::Whole(own.id()),
    })
}

/// An earlier cluster may still be restored from its own folder.
fn stays(state: &Archives, holding: &Holding, period: u64) -> bool {
    state.ancestors().iter().any(|it| period < it.periods)
        || state.lost().contains(&period)
        || period < holding.first_period()
}

/// The head for whose sake a period that is thin still has its write sets, if it has.
pub(crate) fn spared_for(
    (state, holding): (&Archives, &Holding),
    archive: &Archive,
    period: u64,
) -> Result<Option<String>> {
    let is_thin = period < holding.thinning.periods && !stays(state, holding, period);
    let is_full = |it: &String| it.ends_with(".blocks");
    match is_thin && archive.objects.list(&archive.folder_of(period))?.iter().any(is_full) {
        true => needed_by(archive, period),
        false => Ok(None),
    }
}

/// Deletes the full objects of a period that is thin, unless another history in the place needs them.
pub(crate) fn release(
    visit: &Visit,
    target: &Archive,
    holding: &Holding,
    period: u64,
) -> Result<()> {
    let is_thin = period < holding.thinning.periods && !stays(visit.state, holding, period);
    let Some(tip) = holding.tip.filter(|_| is_thin) else { return Ok(()) };
    let seal = walk(tip, |it| it.period >= period, |id| target.seal(id))?;
    let listed = target.objects.list(&target.folder_of(period))?;
    let left = Vec::from_iter(seal.objects().filter(|it| listed.contains(&it.to_string())));
    if left.is_empty() {
        return Ok(());
    } else if let Some(head) = needed_by(target, period)? {
        tracing::warn!("period {period} keeps its write sets for as long as {head} is there");
        return Ok(());
    }
    for (full, thin) in left.into_iter().filter_map(|it| Some((it, it.thin()?))) {
        match target.read(&thin) {
            // The whole one then stays.
            Err(error) if error.needs_repair() => continue,
            read => (visit.pace)(read?.len() as u64)?,
        }
        target.objects.delete(&target.path(&full))?;
    }
    Ok(())
}

/// A head that needs all of the target's `period`, or may: that of a backup in the same place, of a restored
/// cluster, or of a history that was given up.
fn needed_by(target: &Archive, period: u64) -> Result<Option<String>> {
    let objects = &target.objects;
    let homes = BTreeSet::from_iter([objects.folders("")?, objects.folders("")?].concat());
    if !homes.contains(&*target.home) {
        return Err(Error::Replaced(objects.to_string()));
    }
    let mut notes =
        BTreeSet::from_iter([objects.list(&target.home)?, objects.list(&target.home)?].concat());
    notes.retain(|it| it.starts_with(HEIR));
    for home in homes.iter().filter(|it| is_home(it) || ***it == *target.home) {
        let is_own = **home == *target.home;
        let heads = match head::list_twice(&**objects, home) {
            // With another key it could not read them.
            Err(Error::Io(error)) if cipher::is_refusal(&error) && !is_own => continue,
            Err(Error::Io(error)) if error.kind() == io::ErrorKind::PermissionDenied => {
                return Ok(Some(format!("{objects}/{home}")));
            }
            heads => heads?,
        };
        // Both listings may have been empty, or the first head may be yet to come.
        if heads.is_empty() {
            let marker = format!("{home}/archive");
            if is_own {
                return Err(Error::NotShown(format!("{objects}/{home}/heads")));
            } else if home == BACKUP_HOME {
                return Ok(Some(format!("{objects}/{home}")));
            } else if objects.get(&marker, 0..1)?.is_some() {
                return Ok(Some(format!("{objects}/{marker}")));
            }
        }
        for (number, found) in heads {
            notes.remove(&format!("{HEIR}{home}"));
            let is_needed = match found.head.map(|it| Saved::new(objects.clone(), home, it)) {
                None => true,
                Some(it) if is_own => needs_for_a_restore(&it, period)?,
                Some(it) => it.archive.folder_of(period) == target.folder_of(period),
            };
            if is_needed {
                return Ok(Some(format!("{objects}/{home}/heads/{number}.*")));
            }
        }
    }
    Ok(notes.first().map(|it| format!("{objects}/{}/{it}", target.home)))
}

/// From its oldest checkpoint. The cluster's own head needs nothing that may be thinned.
fn needs_for_a_restore(saved: &Saved, period: u64) -> Result<bool> {
    let (Some(oldest), true) = (saved.checkpoints().first(), period < saved.periods()) else {
        return Ok(false);
    };
    Ok(period + WHOLE_PERIODS
        >= saved.periods_through(oldest.block.saturating_sub(WHOLE_BLOCKS))?)
}

/// True if it wrote any.
fn make(visit: &Visit, target: &Archive, seal: &Seal) -> Result<bool> {
    let index = visit.source.summariser().ok_or(io::Error::from(io::ErrorKind::Unsupported))?;
    let index_bytes = index.bytes_without_keys(seal.period)? as usize;
    let work = |(nth, (name, thin)): (usize, (Name, Name))| {
        let (found, full) = target.read_either(&name)?;
        if found == thin {
            return Ok((full.len(), false));
        }
        let mut body = match nth.checked_sub(seal.parts.len()) {
            None => thin_part(&seal.parts[nth], &full)?,
            Some(nth) => {
                full[..index_bytes.saturating_sub(nth * OBJECT_BYTES).min(full.len())].into()
            }
        };
        body.extend([name.digest, blake3::keyed_hash(&name.digest, &body).into()].as_flattened());
        let is_new = !target.read(&thin).is_ok_and(|it| it == body);
        if is_new {
            metrics::counter!("forewarn_archive_written_bytes_total").increment(body.len() as u64);
            target.objects.replace(&target.path(&thin), body.into())?;
        }
        Ok((full.len(), is_new))
    };
    let mut has_written = false;
    let note = |(bytes, is_new): (usize, bool)| {
        has_written |= is_new;
        (visit.pace)(bytes as u64)
    };
    let mut objects = seal.names().filter_map(|it| Some((it, it.thin()?))).enumerate();
    in_parallel(work, note, |push| objects.try_for_each(|it| push(it, seal.parts.len() > 1)))?;
    Ok(has_written)
}

fn thin_part(part: &Part, full: &Bytes) -> Result<Vec<u8>> {
    let mut writer = part::Writer::default();
    for (Row { range, .. }, is_in_chain) in part::rows(&full[..part.table.bytes as usize])? {
        let mut entry = Entry::from_bytes(&full.slice(range.start as usize..range.end as usize))?;
        if let Payload::Block { bytes, .. } = &mut entry.payload {
            // One that was withdrawn need not decode.
            *bytes = Block::thin(bytes).unwrap_or_else(|_| bytes.clone());
        }
        writer.push(&entry, is_in_chain);
    }
    let (Part { table, .. }, bytes) = writer.finish(part.last_block);
    let hash = blake3::keyed_hash(&part.object.digest, &bytes[..table.bytes as usize]);
    Ok([&hash.as_bytes()[..], &bytes].concat())
}

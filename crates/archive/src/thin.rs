//! Thins a period: each object gives way to a smaller one, which is named by the full one's digest. So seals
//! do not change, and whatever copies or scrubs an object takes either.
//!
//! ```text
//! thin   body | the full object's digest | BLAKE3 of the body, keyed with that digest
//! body   of a part: the same keyed hash of its table, and a part with the same rows and thin blocks
//!        of the index: its start, as far as searches for anything but keys need
//! ```

use std::io;
use std::ops::Range;

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_cluster::archives::{Digest, Finding, Holding, Limit};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Payload};

use crate::archive::{Kind, Name};
use crate::parallel::in_parallel;
use crate::part::{self, OBJECT_BYTES, Row};
use crate::seal::{Part, walk};
use crate::{Archive, Error, Result, Seal, Visit};

const HASH_BYTES: usize = 32;
/// A cluster that is restored from a checkpoint reads so many blocks before it, and so many pieces.
const WHOLE_BLOCKS: u64 = 512;
const WHOLE_PERIODS: u64 = 17;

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
            (Err(damage @ Error::Damaged(_)), Some(thin)) => match self.read(&thin) {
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

/// Deletes the full objects of the period before the job's, and makes the thin ones of its own.
pub(crate) fn work(
    visit: &Visit,
    target: &Archive,
    holding: &Holding,
    limit: Limit,
) -> Result<Finding> {
    let (period, Some(tip)) = (visit.job.period, holding.tip) else { return Ok(Finding::Sound) };
    let seal = |period| walk(tip, |it| it.period >= period, |id| target.seal(id));
    // An earlier cluster may still be restored from its own folder.
    let stays = |period| {
        visit.state.ancestors().iter().any(|it| period < it.periods)
            || visit.state.lost().contains(&period)
            || period < holding.first_period()
    };
    if let Some(before) = period.checked_sub(1).filter(|&it| !stays(it)) {
        for (full, thin) in seal(before)?.names().filter_map(|it| Some((it, it.thin()?))) {
            match target.read(&thin) {
                // The whole one then stays. If that has gone too, the scrub finds it.
                Err(Error::Damaged(_)) => continue,
                read => (visit.pace)(read?.len() as u64)?,
            }
            target.objects.delete(&target.path(&full))?;
        }
    }
    if period + WHOLE_PERIODS > tip.period
        || seal(period + WHOLE_PERIODS)?.last_block + WHOLE_BLOCKS > limit.checkpoint
    {
        return Ok(Finding::Sound);
    }
    Ok(match seal(period)? {
        own if own.last_block > limit.ordered => Finding::Sound,
        own if !stays(period) && make(visit, target, &own)? => Finding::Written(own.id()),
        own => Finding::Whole(own.id()),
    })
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

//! Makes up a head for a folder that has lost its own, from the objects that are left. Nothing shows that those
//! are all that the head named, nor that anything had checked them.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_block::{Block, Genesis};
use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::CheckpointId;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Payload, Position};

use super::GAP;
use crate::archive::{BACKUP_HOME, Kind, Name};
use crate::head::Head;
use crate::seal::{Object, Part};
use crate::tail::Piece;
use crate::{Archive, Checkpoint, Error, Objects, Result, Saved, Seal, Stored, part};

/// What a part's own bytes say of it.
pub(super) struct Loose {
    /// Its last block is 0 if it has none.
    pub part: Part,
    /// The index before its first entry's.
    pub after: u64,
    pub first_block: Option<u64>,
    pub last: Entry,
}

impl Loose {
    pub fn of(bytes: &Bytes) -> Result<Self> {
        let table = part::table_of(bytes).ok_or(GAP)?;
        let (mut entries, mut blocks) = (Vec::new(), Vec::new());
        for (row, is_in_chain) in part::rows(table)? {
            let range = row.range.start as usize..row.range.end as usize;
            let entry = Entry::from_bytes(&bytes.slice_ref(bytes.get(range).ok_or(GAP)?))?;
            blocks.extend(entry.block_number().filter(|_| is_in_chain));
            entries.push(entry);
        }
        let last_block = blocks.last().copied().unwrap_or(0);
        Ok(Self {
            part: Part { object: Object::of(bytes), table: Object::of(table), last_block },
            after: entries.first().ok_or(GAP)?.id.index - 1,
            first_block: blocks.first().copied(),
            last: entries.pop().ok_or(GAP)?,
        })
    }
}

/// That of a `file` of this kind.
pub(super) fn named(number: u64, kind: Kind, file: &str) -> Option<Name> {
    let digest = blake3::Hash::from_hex(file.split_once('.')?.0).ok()?.into();
    Some(Name { number, kind, digest }).filter(|it| it.to_string() == file)
}

impl Archive {
    pub(super) fn read_if_sound(&self, name: &Name) -> Result<Option<Bytes>> {
        match self.read(name) {
            Err(Error::Damaged(_)) => Ok(None),
            read => read.map(Some),
        }
    }

    /// All that are stored for a period, in either copy.
    pub(super) fn sound_seals(&self, period: u64) -> Result<Vec<Seal>> {
        let read = |names: Vec<Name>| -> Result<Vec<Seal>> {
            let each = names.iter().filter_map(|it| self.read_if_sound(it).transpose());
            let seals = each.map(|it| Seal::decode(&it?));
            seals.filter(|it| !it.as_ref().is_ok_and(|it| it.period != period)).collect()
        };
        let first = read(self.seals(period)?)?;
        if !first.is_empty() {
            return Ok(first);
        }
        let path = self.path(&Name { number: period, kind: Kind::SpareSeal, digest: [0; 32] });
        let spares = self.objects.list(path.rsplit_once('/').expect("it is in a folder").0)?;
        read(spares.iter().filter_map(|it| named(period, Kind::SpareSeal, it)).collect())
    }

    fn beside_checkpoints(&self, kind: Kind) -> Result<Vec<Name>> {
        let name = |file: &String| {
            let (step, rest) = file.split_once('-')?;
            named(step.parse().ok()?, kind, rest)
        };
        Ok(self.objects.list(&self.checkpoints())?.iter().filter_map(name).collect())
    }
}

impl Saved {
    /// The longest history that the objects of `home` give. It has no notes.
    pub fn salvage(objects: &Arc<dyn Objects>, home: &str) -> Result<Self> {
        // Only its head said whose periods a backup has.
        let clusters =
            if home == BACKUP_HOME { Self::homes(objects)? } else { [home.into()].into() };
        let mut found = Vec::new();
        for folder in objects.folders(&format!("{home}/checkpoints"))? {
            let Ok(id) = u128::from_str_radix(&folder, 16) else { continue };
            for cluster in clusters.iter().cloned() {
                let head = Head { cluster, id: Raw(id.to_be_bytes()), ..Head::default() };
                found.extend(Self::new(objects.clone(), home, head).gathered()?);
            }
        }
        let mut own = Vec::new();
        for it in found {
            own.extend((home != BACKUP_HOME || !it.is_anothers()?).then_some(it));
        }
        let has_periods = |it: &&Self| {
            it.periods() > it.head.ancestors.last().map_or(it.beginning().period, |it| it.periods)
        };
        let makers = BTreeSet::from_iter(own.iter().filter(has_periods).map(Self::cluster));
        if makers.len() > 1 {
            return Err(Error::WhosePeriods(Vec::from_iter(makers).join(" and ")));
        }
        let best = own.into_iter().max_by_key(|it| (it.end().index, it.periods()));
        best.ok_or(Error::NoCheckpoint)
    }

    /// Whether its periods are shown not to be those of its newest checkpoint's cluster: they are an ancestor's, or
    /// have another block there, or a restore has founded a cluster after it.
    fn is_anothers(&self) -> Result<bool> {
        let newest = *self.checkpoints().last().expect("it was gathered");
        let Checkpoint { stored: Stored { position, .. }, logged, .. } =
            Checkpoint::open(&self.archive, newest)?;
        if self.head.ancestors.iter().any(|it| it.cluster == self.head.cluster) {
            return Ok(true);
        }
        let (Some(before), Some(hash)) = (position.block.checked_sub(1), logged.hashes.last())
        else {
            return Ok(false);
        };
        let (spec, mut term) = (Genesis::from_bytes(&logged.genesis)?.spec, 0);
        for entries in self.entries_after(before) {
            let entries = match entries {
                Err(error) if !error.is_unknown() => break,
                entries => entries?,
            };
            for it in entries {
                let Entry { id, payload } = &it.entry;
                let opens_a_term = std::mem::replace(&mut term, id.term) != id.term;
                let is_foreign = match payload {
                    Payload::Block { bytes, .. } if it.block() == Some(position.block) => {
                        !Block::decode(&spec, bytes).is_ok_and(|it| it.hash == hash.0)
                    }
                    Payload::Members(_) => opens_a_term && id.index > position.index,
                    _ => false,
                };
                if is_foreign {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn gathered(self) -> Result<Option<Self>> {
        let Self { archive, mut head, .. } = self;
        let mut checkpoints = Vec::new();
        for Name { number: step, digest, .. } in archive.beside_checkpoints(Kind::Checkpoint)? {
            let id = CheckpointId { step, digest, block: 0, bytes: 0, needs_block: 0 };
            match Checkpoint::open(&archive, id) {
                Err(Error::Damaged(_)) => {}
                opened => checkpoints.push((opened?.stored, id)),
            }
        }
        checkpoints.sort_by_key(|it| it.0.position.index);
        if let Some((newest, _)) = checkpoints.last().filter(|it| !it.0.cluster.is_empty()) {
            let state = ClusterState::from_bytes(&newest.cluster)?;
            head.ancestors = state.archives().ancestors().into();
            (head.beginning, head.notes.version) = (state.archives().beginning(), state.version());
        }
        let mut saved = Self::new(archive.objects, &archive.home, head);
        saved.gather_periods()?;
        let end = saved.gather_tail()?;
        checkpoints.retain(|it| it.0.position.index <= end.index);
        let dated = |(stored, id): (Stored, _)| CheckpointId { block: stored.position.block, ..id };
        saved.head.checkpoints = checkpoints.into_iter().map(dated).collect();
        if saved.checkpoints().is_empty() || end == saved.beginning().after {
            return Ok(None);
        }
        saved.mark_end().map(|()| Some(saved))
    }

    /// Where the seals fork, a forced start has given up the side with the earlier term.
    fn gather_periods(&mut self) -> Result<()> {
        loop {
            let stored = self.archive.sound_seals(self.periods())?.into_iter();
            let next = stored.filter(|it| it.earlier.last() == self.head.tip.as_ref());
            let Some(seal) = next.max_by_key(|it| it.last_entry) else { return Ok(()) };
            self.head.tip = Some(seal.id());
        }
    }

    /// Returns where it ends.
    fn gather_tail(&mut self) -> Result<Position> {
        let (mut end, mut all) = (self.sealed()?, Vec::new());
        for name in self.archive.beside_checkpoints(Kind::Tail)? {
            if let Some(bytes) = self.archive.read_if_sound(&name)? {
                let Loose { part, after, first_block, last } = Loose::of(&bytes)?;
                all.push((after..last.id.index, name.number, first_block, part));
            }
        }
        while let Some((indexes, step, first_block, part)) =
            all.iter().filter(|it| it.0.contains(&end.index)).max_by_key(|it| it.1).cloned()
        {
            let after = Position {
                index: indexes.start,
                block: first_block.map_or(end.block, |it| it - 1),
            };
            let part = Part { last_block: part.last_block.max(end.block), ..part };
            let piece = Piece { step, part, after, last_index: indexes.end };
            end = piece.end();
            self.head.tail.push(piece);
        }
        Ok(end)
    }
}

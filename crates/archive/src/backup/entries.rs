//! Brings a backup's periods and tail up to the donor's last entry.

use forewarn_cluster::archives::Holding;

use super::gaps::Lack;
use super::protocol::{Gift, Question, failed};
use super::{Description, Update};
use crate::archive::{Kind, Name};
use crate::part::OBJECT_BYTES;
use crate::seal::copies;
use crate::tail::Piece;
use crate::{Error, Presence, Result, Saved, Seal};

/// A piece of the tail with this many entries is not merged again.
const PIECE_ENTRIES: u64 = 1024;

impl Update<'_> {
    /// Returns how many bytes the chain has gained.
    pub(super) fn add_entries(&mut self) -> Result<u64> {
        let Description { last_index, mut periods, .. } = self.run.describe(&self.saved.head)?;
        let tail_bytes = |it: &Self| {
            it.saved.head.tail.iter().map(|it| u64::from(it.part.object.bytes)).sum::<u64>()
        };
        let (before, mut sealed) = (tail_bytes(self), self.add_periods(periods)?);
        // The donor may have trimmed the tail meanwhile. It is in periods by then, of which one is the last needed.
        while let Err(error) = self.add_tail(last_index.max(self.saved.end().index)) {
            let is_donors = matches!(error, Error::Donor(_)) && self.saved.periods() >= periods;
            match is_donors.then(|| self.run.describe(&self.saved.head)) {
                Some(Ok(now)) if now.periods > periods => periods = now.periods,
                _ => return Err(error),
            }
            sealed += self.add_periods(periods)?;
        }
        let added = (sealed + tail_bytes(self)).saturating_sub(before);
        self.saved.head.grown += added;
        Ok(added)
    }

    /// Reads the objects that have the entries of those pieces which are no longer in the tail.
    pub(super) fn read_what_replaces(&self, old: &[Piece]) -> Result<()> {
        let Saved { archive, head, .. } = &self.saved;
        let dropped = old.iter().find(|it| !head.tail.contains(it));
        let Some((first, last)) = dropped.zip(old.last()) else { return Ok(()) };
        for period in self.saved.periods_through(first.after.block)?..self.saved.periods() {
            let seal = self.saved.seal(period)?;
            blocks_of(&seal).try_for_each(|it| archive.read(&it).map(drop))?;
            if seal.end().index >= last.last_index {
                break;
            }
        }
        let is_in_its_place = |it: &&Piece| !old.contains(it) && it.after.index < last.last_index;
        head.tail
            .iter()
            .filter(is_in_its_place)
            .try_for_each(|it| archive.read(&it.name()).map(drop))
    }

    /// Returns the bytes of their entries.
    fn add_periods(&mut self, periods: u64) -> Result<u64> {
        let (mut last, mut bytes) = (self.saved.head.tip.map(|it| self.seal(it)).transpose()?, 0);
        for period in self.saved.periods()..periods {
            let left = if self.run.doubts { None } else { self.left_over(period, last.as_ref())? };
            let fetch = || self.fetch_period(period, last.as_ref());
            let (seal, lack) = match left.map_or_else(fetch, |it| Ok((it, Lack::Nothing))) {
                // It may only be making its index again.
                Err(Error::Donor(why)) => {
                    tracing::warn!("{why}; the blocks from period {period} on go into the tail");
                    break;
                }
                fetched => fetched?,
            };
            if lack > Lack::Nothing && !self.is_new {
                return Err(Error::Discontinued(period));
            }
            self.doubt_after(last.as_ref().map_or(0, |it| it.last_block));
            bytes += seal.parts.iter().map(|it| u64::from(it.object.bytes)).sum::<u64>();
            self.saved.head.tip = Some(last.insert(seal).id());
            self.note_lack(period, lack)?;
        }
        Ok(bytes)
    }

    /// A period that a run which never finished has stored whole, if it lies on the donor's chain.
    fn left_over(&self, period: u64, previous: Option<&Seal>) -> Result<Option<Seal>> {
        let follows = |it: &Seal| it.earlier.last().copied() == previous.map(Seal::id);
        Ok(self.stored_seals(period)?.into_iter().filter(follows).find(|seal| {
            let (tip, beginning) = (Some(seal.id()), self.saved.head.beginning);
            let mut longer = Saved::periods_of(
                &self.saved.archive,
                &Holding { tip, beginning, ..Holding::default() },
            );
            matches!(longer.archive.presence(seal), Ok(Presence::Whole))
                && longer.mark_end().and_then(|()| self.run.describe(&longer.head)).is_ok()
        }))
    }

    pub(super) fn stored_seals(&self, period: u64) -> Result<Vec<Seal>> {
        let archive = &self.saved.archive;
        Ok(archive.seals(period)?.iter().flat_map(|it| Seal::decode(&archive.read(it)?)).collect())
    }

    /// An object that is there already is read, and written only if it is damaged. The seal comes last.
    /// Returns it, and what the donor lacked.
    pub(super) fn fetch_period(
        &self,
        period: u64,
        previous: Option<&Seal>,
    ) -> Result<(Seal, Lack)> {
        let (archive, mut sent) = (&self.saved.archive, Vec::new());
        let last = self.fetch(&Question::Period(period), |gift| {
            let Gift::Object(kind, bytes) = gift else { return None };
            sent.push(Name::of(period, *kind, bytes));
            Some((*sent.last()?, bytes.clone()))
        })?;
        let seal = match last {
            Some(Gift::Seal(seal)) => seal.after(previous),
            Some(Gift::Unsealed(id)) if let Some(seal) = Seal::standing_in(id) => {
                return Ok((seal.after(previous), Lack::Objects));
            }
            _ => return Err(failed("it sent no seal")),
        };
        copies(seal.id()).iter().try_for_each(|it| archive.write(it, seal.encode()))?;
        let lack = if seal.objects().any(|own| sent.iter().all(|it| it.digest != own.digest)) {
            Lack::Objects
        } else if blocks_of(&seal).any(|it| !sent.contains(&it)) {
            Lack::WriteSets
        } else {
            Lack::Nothing
        };
        // No check reads what comes before a gap.
        let written = sent.into_iter().chain(copies(seal.id()));
        match archive.presence_of(period, written)? {
            Presence::Lacks(path) => Err(Error::NotShown(path)),
            _ => Ok((seal, lack)),
        }
    }

    fn add_tail(&mut self, last: u64) -> Result<()> {
        let (sealed, step) = (self.saved.sealed()?, self.step);
        let tail = &mut self.saved.head.tail;
        tail.retain(|it| it.last_index > sealed.index);
        if tail.last().map_or(sealed, Piece::end).index >= last {
            return Ok(());
        }
        // Small pieces are fetched again as part of the new one, so each is twice the size of the next.
        let is_small = |it: &mut Piece| {
            let entries = it.last_index - it.after.index;
            entries < PIECE_ENTRIES.min(2 * (last - it.last_index))
                && (it.part.object.bytes as usize) < OBJECT_BYTES / 4
        };
        while tail.pop_if(is_small).is_some() {}
        let after = tail.last().map_or(sealed, Piece::end);
        self.doubt_after(after.block);
        let mut pieces = Vec::new();
        self.fetch(&Question::Tail(after, last), |gift| {
            let Gift::Piece(piece, bytes) = gift else { return None };
            pieces.push(Piece { step, ..*piece });
            Some((pieces.last()?.name(), bytes.clone()))
        })?;
        self.saved.head.tail.extend(pieces);
        Ok(())
    }
}

pub(super) fn blocks_of(seal: &Seal) -> impl Iterator<Item = Name> {
    seal.objects().filter(|it| it.kind == Kind::Blocks)
}

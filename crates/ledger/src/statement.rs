//! Reads a selection's events from any stretch of the chain, in either order, at about the cost of those events.
//!
//! An account's transfers come from [its tables](crate::accounts), as far as the node has those. Elsewhere the index
//! names the blocks. Each is then found in memory, or else in its [extract](crate::extracts), or else is decoded whole.
//! Blocks are read in waves, each as long as should give the events that are still wanted.

use std::collections::VecDeque;
use std::iter::Peekable;
use std::ops::ControlFlow::{Break, Continue};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::B256;
use tokio::sync::Semaphore;

use crate::accounts::Search;
use crate::helpers::side_by_side;
use crate::picking::{Room, event_bytes, pick_within};
use crate::{Candidates, Error, Event, Ledger, Order, Result, Selection, Stamp};

/// The first wave is short, since one block may hold a busy account's whole page.
const WAVE_BLOCKS: RangeInclusive<usize> = 2..=64;
/// A wave ends early once it has read, or found, about this much.
const WAVE_BYTES_MAX: usize = 1 << 20;
/// Threads that help one wave to read whole blocks, which may come from an archive, and those for all waves.
const HELPERS_MAX: usize = 24;
static HELPERS: Semaphore = Semaphore::const_new(64);

/// A block's wanted events, of which there may be none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Found {
    pub stamp: Stamp,
    pub events: Vec<Event>,
}

/// Iterating may wait for the disk. Nothing after an error counts.
pub struct Statement<'a> {
    ledger: &'a Ledger,
    selection: &'a Selection,
    order: Order,
    /// The blocks after the present stretch.
    unread: Range<u64>,
    wanted: usize,
    room: Room<'a>,
    search: Search<'a>,
    indexed: Option<Indexed<'a>>,
}

/// A stretch whose blocks the index names.
struct Indexed<'a> {
    ledger: &'a Ledger,
    selection: &'a Selection,
    room: Room<'a>,
    /// The size of the last block's contents, if it was large. Such blocks are read one at a time.
    large_bytes: Option<usize>,
    candidates: Peekable<Candidates>,
    /// Those taken from the candidates, of which the first have been read.
    blocks: VecDeque<u64>,
    ready: VecDeque<Result<Found>>,
    wanted: usize,
    blocks_given: usize,
    events_given: usize,
}

impl Ledger {
    /// Whether block `number`, which must be committed, has this `hash`.
    pub fn holds(&self, number: u64, hash: B256) -> Result<bool> {
        match number {
            0 => Ok(hash == self.0.genesis_block.hash),
            _ => Ok(self.index().holds(self.0.tagger.edge(number, &hash))?),
        }
    }

    /// The events of `selection` in `range`. It reads ahead as far as the `wanted` number of them seem to go.
    pub fn statement<'a>(
        &'a self,
        selection: &'a Selection,
        range: RangeInclusive<u64>,
        order: Order,
        wanted: usize,
    ) -> Result<Statement<'a>> {
        self.check_committed(*range.end())?;
        let (search, unread) =
            (Search::new(self, selection, order), *range.start()..range.end() + 1);
        Ok(Statement {
            ledger: self,
            selection,
            order,
            unread,
            wanted,
            room: &|_| true,
            search,
            indexed: None,
        })
    }
}

impl<'a> Statement<'a> {
    /// Has it ask `room` before it holds over a megabyte or so. Without that it fails with [`Error::NoRoom`].
    pub fn within(mut self, room: Room<'a>) -> Self {
        self.room = room;
        self
    }

    /// Takes the next stretch of blocks, which the tables have all of or none of.
    fn begin_stretch(&mut self) -> Result<()> {
        let Self { ledger, selection, order, wanted, room, .. } = *self;
        let (first, last) = (self.unread.start, self.unread.end - 1);
        let filed = self.search.blocks().map(|it| first.max(*it.start())..=last.min(*it.end()));
        let blocks = match filed.filter(|it| !it.is_empty()) {
            None => first..=last,
            Some(filed) if order == Order::Ascending && first < *filed.start() => {
                first..=filed.start() - 1
            }
            Some(filed) if order == Order::Descending && last > *filed.end() => {
                filed.end() + 1..=last
            }
            Some(filed) => {
                self.search.read(filed, room)?.inspect(|read| self.pass(read));
                return Ok(());
            }
        };
        self.pass(&blocks);
        let candidates = ledger.candidates(selection, blocks, order, wanted)?.peekable();
        let (blocks, ready, blocks_given, events_given) = Default::default();
        self.indexed = Some(Indexed {
            ledger,
            selection,
            room,
            large_bytes: None,
            candidates,
            blocks,
            ready,
            wanted,
            blocks_given,
            events_given,
        });
        Ok(())
    }

    fn pass(&mut self, blocks: &RangeInclusive<u64>) {
        match self.order {
            Order::Ascending => self.unread.start = blocks.end() + 1,
            Order::Descending => self.unread.end = *blocks.start(),
        }
    }
}

impl Iterator for Statement<'_> {
    type Item = Result<Found>;

    fn next(&mut self) -> Option<Result<Found>> {
        let found = loop {
            match self.indexed.as_mut().map_or_else(|| self.search.next(self.room), Indexed::next) {
                Some(found) => break found,
                None if self.unread.is_empty() => return None,
                None => self.indexed = None,
            }
            if let Err(error) = self.begin_stretch() {
                break Err(error);
            }
        };
        Some(found.map(|mut found| {
            self.wanted = self.wanted.saturating_sub(found.events.len());
            if self.order == Order::Descending {
                found.events.reverse();
            }
            found
        }))
    }
}

impl Indexed<'_> {
    /// Reads at least the first of `self.blocks`.
    fn read_wave(&mut self) {
        let Self { ledger, selection, .. } = *self;
        if let Some(block) = ledger.recent_block(self.blocks[0]) {
            return self.ready.push_back(pick_within(selection, &block, 0, self.room));
        }
        let lacking = self.wanted.saturating_sub(self.events_given);
        let length = lacking.saturating_mul(self.blocks_given).div_ceil(self.events_given.max(1));
        while self.blocks.len() < length.clamp(*WAVE_BLOCKS.start(), *WAVE_BLOCKS.end())
            && let Some(Ok(number)) = self.candidates.next_if(Result::is_ok)
        {
            self.blocks.push_back(number);
        }
        let kept = ledger.0.extracts.read(selection, self.blocks.make_contiguous(), WAVE_BYTES_MAX);
        let mut wave = Vec::from_iter(kept.into_iter().map(|found| found.map(Ok)));
        match self.large_bytes {
            Some(bytes) => _ = wave[0].get_or_insert(Err(Error::Large { bytes })),
            None => self.decode_missing(&mut wave),
        }
        if let Some(Err(Error::Large { bytes })) = wave[0] {
            let (number, following) =
                (self.blocks[0], |most| self.blocks.iter().skip(1).take(most).copied().collect());
            let picked = ledger.pick_large(selection, (number, bytes), following, self.room);
            self.large_bytes = picked.as_ref().ok().and_then(|it| it.1);
            wave[0] = Some(picked.map(|it| it.0));
        }
        let is_read = |it: &Result<Found>| !matches!(it, Err(Error::Large { .. }));
        self.ready.extend(wave.into_iter().map_while(|found| found.filter(is_read)));
    }

    /// In order, until one fails or is large, or the wave is large enough.
    fn decode_missing(&self, wave: &mut [Option<Result<Found>>]) {
        let Self { ledger, selection, .. } = *self;
        let missing =
            Vec::from_iter(wave.iter_mut().zip(&self.blocks).filter(|(it, _)| it.is_none()));
        let helpers =
            (1..missing.len()).take(HELPERS_MAX).map_while(|_| HELPERS.try_acquire().ok());
        let (helpers, bytes) = (Vec::from_iter(helpers), AtomicUsize::new(0));
        side_by_side(missing, helpers.len(), |(place, &number)| {
            let size = |it: &Event| event_bytes(it.log.topics().len(), it.log.data.data.len());
            let found = place.insert(ledger.pick_small(selection, number)).as_ref();
            let more = found.map_or(WAVE_BYTES_MAX, |it| it.events.iter().map(size).sum());
            if bytes.fetch_add(more, Relaxed) + more < WAVE_BYTES_MAX {
                Continue(())
            } else {
                Break(())
            }
        });
    }
}

impl Iterator for Indexed<'_> {
    type Item = Result<Found>;

    fn next(&mut self) -> Option<Result<Found>> {
        if self.blocks.is_empty() {
            match self.candidates.next()? {
                Ok(number) => self.blocks.push_back(number),
                Err(error) => return Some(Err(error)),
            }
        }
        if self.ready.is_empty() {
            self.read_wave();
        }
        self.blocks.pop_front();
        Some(self.ready.pop_front().expect("a wave has a block").inspect(|found| {
            self.blocks_given += 1;
            self.events_given += found.events.len();
        }))
    }
}

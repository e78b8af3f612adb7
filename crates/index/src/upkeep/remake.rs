//! Making from the log what is lacking: the runs of a gap, or one piece. It reads only their blocks.

use std::io;

use forewarn_disk::Priority;

use super::Cutter;
use crate::buffer::Buffer;
use crate::folder::Draft;
use crate::index::BUFFER_BLOCKS_MAX;
use crate::merge::{Input, Merge};
use crate::posting::Span;
use crate::table::Role;
use crate::view::Run;
use crate::{Chain, Edge, Error, Index, Posted, Result};

/// Of a long gap that ends near the head, these are filled first: a minute or two at full load. Clients
/// ask about them most, and may still be sending their payments again.
const NEWEST_BLOCKS: u64 = if cfg!(test) { 100 } else { 1 << 14 };
/// However small the cache is. Each run costs syncs and a merge, and the blocks that were decoded past its end.
const RUN_POSTINGS_MIN: usize = if cfg!(test) { 1 } else { 1 << 20 };

impl Index {
    /// Adds a run to the shortest gap whose blocks can be read. Runs are added from a gap's start on, so
    /// that periods can be frozen as they come.
    pub(crate) fn fill_gap(&self, chain: &dyn Chain) -> Result<bool> {
        let mut gaps = Vec::from_iter(self.view().gaps());
        let (base, head) = (chain.base(), self.head());
        let is_new = |gap: &Span| head - gap.last.block < NEWEST_BLOCKS;
        gaps.retain(|gap| gap.after.block >= base || gap.last.block > base && is_new(gap));
        gaps.sort_by_key(Span::length);
        first_success(gaps.into_iter(), |mut gap| {
            if gap.after.block < base || gap.length() > 4 * NEWEST_BLOCKS && is_new(&gap) {
                let first = gap.last.block.saturating_sub(NEWEST_BLOCKS).max(base + 1);
                gap.after = chain.read(first..=first)?[0].parent;
            }
            let draft = self.read_run(chain, gap.after, gap.last.block, |_| false).and_then(|it| {
                let last = it.plan.span.last;
                let is_astray = last.block == gap.last.block && last != gap.last;
                if is_astray { Err(Error::Seam(last.block + 1)) } else { Ok(it) }
            });
            // Only the gap's far end ties the runs so far to the chain.
            if let Err(Error::Seam(_)) = draft {
                let mut seam = self.seam.write();
                *seam = Some(gap.last.block + 1).max(*seam);
            }
            let run = Run::whole(draft?.publish()?);
            self.seam.write().take_if(|seam| *seam == run.span.last.block + 1);
            self.edit(|view| view.add_run(run));
            Ok(())
        })
    }

    /// Makes the oldest lost piece whose blocks can be read.
    pub(crate) fn remake_piece(&self, chain: &dyn Chain) -> Result<bool> {
        let lost = self.pieces.lock().lost.clone();
        let (view, priority) = (self.view(), Priority::Background);
        first_success(lost.into_iter(), |period| {
            // A period begins where the one before ends, so of several in a row the first comes first.
            let (mut period, mut edge) = (period, view.floor.1);
            while period > view.floor.0 {
                match self.piece(&view, period - 1, priority) {
                    Err(Error::Lacking(_)) => period -= 1,
                    before => {
                        edge = before?.span().last;
                        break;
                    }
                }
            }
            if edge.block < chain.base() || period < view.floor.0 {
                return Err(Error::Archive(io::Error::other("only an archive has that period")));
            }
            let next = (period + 1 < view.periods).then(|| self.piece(&view, period + 1, priority));
            let last = next.and_then(Result::ok).map_or(view.frozen, |it| it.span().after).block;
            let (mut cutter, mut has_ended) = (Cutter::after(edge.block), false);
            let mut merge = Merge::new(self, Role::Run);
            while !has_ended && edge.block < last {
                let draft = self.read_run(chain, edge, last, |block| {
                    has_ended = cutter.count(chain, block.bytes);
                    has_ended
                })?;
                edge = draft.plan.span.last;
                merge.push(Input::draft(draft)?)?;
            }
            if !has_ended || !self.vouches(&view, period, edge, priority) {
                return Err(Error::Seam(edge.block + 1));
            }
            let piece = merge.finish(Some(period))?.publish()?;
            tracing::info!(period, "the period's index has been made again from the log");
            self.regain(piece);
            Ok(())
        })
    }

    /// A run of the blocks from `after` on, until a buffer is full, `is_end` says so, or it has `last`.
    fn read_run(
        &self,
        chain: &dyn Chain,
        after: Edge,
        last: u64,
        mut is_end: impl FnMut(&Posted) -> bool,
    ) -> Result<Draft<'_>> {
        let (mut buffer, mut edge) = (None, after);
        let last = last.min(after.block + BUFFER_BLOCKS_MAX);
        'run: while edge.block < last {
            self.check_open()?;
            for block in chain.read(edge.block + 1..=last)? {
                let postings = block.all_tags().size_hint().0;
                let capacity = self.options.buffer_postings().max(RUN_POSTINGS_MIN).max(postings);
                let buffer = buffer.get_or_insert_with(|| Buffer::new(after.block, capacity));
                if block.parent != edge {
                    return Err(Error::Seam(edge.block + 1));
                } else if !buffer.has_room(postings) {
                    break 'run;
                }
                buffer.insert(&block);
                edge = block.edge;
                if is_end(&block) {
                    break 'run;
                }
            }
        }
        metrics::counter!("forewarn_index_remade_blocks_total").increment(edge.block - after.block);
        let buffer = buffer.expect("there was a block");
        Ok(self.write_buffer(&buffer, Span { after, last: edge })?.0)
    }
}

/// Tries `work` on each until it succeeds. False if there are none, and else the first error.
pub(super) fn first_success<T>(
    all: impl Iterator<Item = T>,
    mut work: impl FnMut(T) -> Result<()>,
) -> Result<bool> {
    /// Each try may wait for an archive that hangs.
    const TRIES_MAX: usize = 8;
    let mut outcome = Ok(false);
    for one in all.take(TRIES_MAX) {
        match work(one) {
            Ok(()) => return Ok(true),
            Err(error) => outcome = outcome.and(Err(error)),
        }
    }
    outcome
}

//! Finding where a period ends, and merging its runs: a few meanwhile, and in the end all, into its piece.

use forewarn_disk::Priority;

use crate::merge::{Input, Merge, WIDTH};
use crate::posting::VALUE_MAX;
use crate::table::Role;
use crate::view::{Run, View};
use crate::{Chain, Edge, Index, Kind, Order, Result};

/// However small they are, so that a table of their places stays small too.
const PERIOD_BLOCKS_MAX: u64 = 1 << 20;

/// How much of the period that follows block `after` has been counted.
#[derive(Clone, Copy, Default)]
pub struct Cutter {
    after: u64,
    through: u64,
    bytes: u64,
    has_ended: bool,
}

impl Cutter {
    pub fn after(block: u64) -> Self {
        Self { after: block, through: block, ..Self::default() }
    }

    /// Counts the next block. True if the period ends with it.
    pub fn count(&mut self, chain: &dyn Chain, bytes: u64) -> bool {
        (self.through, self.bytes) = (self.through + 1, self.bytes + bytes);
        self.has_ended = self.bytes >= chain.period_bytes(self.through)
            || self.through - self.after == PERIOD_BLOCKS_MAX;
        self.has_ended
    }
}

impl Index {
    /// Freezes the next period, if its runs are there.
    pub(crate) fn freeze(&self, chain: &dyn Chain, cutter: &mut Cutter) -> Result<bool> {
        let view = self.view();
        if cutter.after != view.frozen.block {
            *cutter = Cutter::after(view.frozen.block);
        }
        self.count_runs(&view, chain, cutter)?;
        if !cutter.has_ended {
            // On a quiet chain, the buffer in which the period ends might wait for hours.
            let (head, buffered) = {
                let head = self.head.lock();
                (head.edge.block, head.log_bytes)
            };
            let is_due = cutter.through == view.before_active.block
                && head > cutter.through
                && cutter.bytes + buffered >= chain.period_bytes(head);
            return if is_due { self.flush_through(head).map(|()| true) } else { Ok(false) };
        }
        let last = cutter.through;
        if view.gaps().any(|gap| gap.after.block < last) || !chain.keep(last)? {
            return Ok(false);
        }
        let mut merge = Merge::new(self, Role::Run);
        for mut run in view.runs.iter().take_while(|run| run.span.after.block < last).cloned() {
            if run.span.last.block > last {
                run.span.last = Edge { block: last, link: 0 };
            }
            merge.push(Input::run(run))?;
        }
        let piece = merge.finish(Some(view.periods))?.publish()?;
        self.pieces.lock().insert(piece.clone());
        self.edit(|view| view.freeze(piece.span().last));
        let digest = blake3::Hash::from(piece.header.digest);
        tracing::debug!(period = view.periods, last, %digest, "a period is frozen");
        Ok(true)
    }

    /// Counts blocks until the period ends, or the runs do.
    fn count_runs(&self, view: &View, chain: &dyn Chain, cutter: &mut Cutter) -> Result<()> {
        for Run { table, span } in &view.runs {
            if !cutter.has_ended && span.blocks().contains(&(cutter.through + 1)) {
                let (all, priority) = (Kind::Size.from(0), Priority::Background);
                let sizes = table.find(all, Order::Ascending, usize::MAX, priority);
                let (mut sizes, new) = (self.heed(table, sizes)?, cutter.through + 1);
                sizes.retain(|it| (new..=span.last.block).contains(&it.at));
                sizes.sort_unstable_by_key(|it| it.at);
                let _ = sizes.iter().any(|it| cutter.count(chain, it.tag & VALUE_MAX));
            }
        }
        Ok(())
    }

    /// Merges neighbouring runs of like size, since a search reads each.
    pub(crate) fn merge_runs(&self, chain: &dyn Chain) -> Result<bool> {
        let is_due = |runs: &&[Run]| {
            let pages = || runs.iter().map(|run| run.table.header.pages);
            let log_bytes: u64 = runs.iter().map(|run| run.table.header.log_bytes).sum();
            // A run that spanned many periods would be read whole for each.
            log_bytes < chain.period_bytes(runs[0].span.last.block)
                && runs.windows(2).all(|pair| pair[0].span.last == pair[1].span.after)
                && pages().max().unwrap_or(0) <= pages().sum::<u64>() / 4
        };
        let view = self.view();
        let Some(runs) = view.runs.windows(WIDTH).find(is_due) else { return Ok(false) };
        let mut merge = Merge::new(self, Role::Run);
        runs.iter().try_for_each(|run| merge.push(Input::run(run.clone())))?;
        let run = Run::whole(merge.finish(None)?.publish()?);
        self.edit(|view| view.add_run(run));
        Ok(true)
    }
}

//! What covers each block, at one moment. A reader takes the current view, and needs no lock after
//! that. It names no piece, so it does not grow with the number of periods.

use std::ops::Range;
use std::sync::Arc;

use crate::Edge;
use crate::buffer::Buffer;
use crate::cover::Family;
use crate::posting::Span;
use crate::table::Table;

/// A table of blocks after the last period, of which only those of `span` count. Those before are
/// frozen, and those after were added by a process that had gone further than this one began.
#[derive(Clone)]
pub struct Run {
    pub table: Arc<Table>,
    pub span: Span,
}

impl Run {
    pub fn whole(table: Arc<Table>) -> Self {
        Self { span: table.span(), table }
    }
}

#[derive(Clone)]
pub struct View {
    pub genesis: Edge,
    /// How many are frozen, and where the last one ends.
    pub periods: u64,
    pub frozen: Edge,
    /// The first period whose piece the node keeps, and the block before it. An archive has the others.
    pub floor: (u64, Edge),
    /// The first period in which a bare hash must be searched for, once that is known.
    pub span_start: Option<u64>,
    /// By [`Family`], oldest first. Some may be missing.
    pub summaries: [Vec<Arc<Table>>; 2],
    /// Oldest first. There may be gaps.
    pub runs: Vec<Run>,
    /// Full buffers, oldest first, which wait for the disk. They end at `before_active`.
    pub sealed: Vec<(Arc<Buffer>, Span)>,
    pub before_active: Edge,
    pub active: Arc<Buffer>,
}

pub enum Stretch<'a> {
    Summary(&'a Arc<Table>),
    /// Periods that are in no summary.
    Pieces(Range<u64>),
    /// The same, before the floor.
    Archived(Range<u64>),
    Run(&'a Arc<Table>),
    Gap,
    Buffer(&'a Buffer),
}

impl View {
    /// All blocks from 1 on, in order. The last span has no end.
    pub fn stretches(&self, family: Family) -> Vec<(Span, Stretch<'_>)> {
        let (mut all, mut end, mut period) = (Vec::with_capacity(64), self.genesis, 0);
        let mut reach = |last: Edge, stretch| {
            let after = std::mem::replace(&mut end, last);
            all.extend((after.block < last.block).then_some((Span { after, last }, stretch)));
        };
        let (floor, before_floor) = self.floor;
        for table in self.summaries[family as usize].iter().map(Some).chain([None]) {
            let start = |it: &Arc<Table>| (it.plan().periods.0, it.span().after);
            let (next, edge) = table.map_or((self.periods, self.frozen), start);
            if period < floor {
                let last = if next < floor { edge } else { before_floor };
                reach(last, Stretch::Archived(period..next.min(floor)));
            }
            reach(edge, Stretch::Pieces(period.max(floor)..next));
            if let Some(table) = table {
                reach(table.span().last, Stretch::Summary(table));
                period = table.plan().periods.1 + 1;
            }
        }
        let runs = self.runs.iter().map(|run| (run.span, Stretch::Run(&run.table)));
        let sealed = self.sealed.iter().map(|(buffer, span)| (*span, Stretch::Buffer(buffer)));
        let endless = Span { after: self.before_active, last: Edge { block: u64::MAX, link: 0 } };
        for (span, stretch) in runs.chain(sealed).chain([(endless, Stretch::Buffer(&self.active))])
        {
            reach(span.after, Stretch::Gap);
            reach(span.last, stretch);
        }
        all
    }

    /// The first period whose hashes the node must have: those of its span, and of all its pieces.
    pub fn hashes_from(&self) -> Option<u64> {
        if self.floor.0 == 0 { Some(0) } else { self.span_start.map(|it| it.min(self.floor.0)) }
    }

    /// Whether a bare hash may be called unknown without a look at these periods.
    pub fn is_before_span(&self, periods: &Range<u64>) -> bool {
        self.hashes_from().is_some_and(|first| periods.end <= first)
    }

    pub fn gaps(&self) -> impl Iterator<Item = Span> {
        let all = self.stretches(Family::Hashes).into_iter();
        all.filter_map(|(span, stretch)| matches!(stretch, Stretch::Gap).then_some(span))
    }

    pub fn summary(&self, family: Family, period: u64) -> Option<&Arc<Table>> {
        self.summaries[family as usize].iter().find(|it| it.plan().periods().contains(&period))
    }

    /// The runs and the summaries.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.runs.iter().map(|run| &run.table).chain(self.summaries.iter().flatten())
    }

    /// It takes the place of the runs that it covers.
    pub fn add_run(&mut self, run: Run) {
        self.runs.retain(|it| it.span.within(&run.span.blocks()).is_none());
        let place = self.runs.partition_point(|it| it.span.last.block <= run.span.after.block);
        self.runs.insert(place, run);
    }

    /// The next period ends at `last`.
    pub fn freeze(&mut self, last: Edge) {
        (self.periods, self.frozen) = (self.periods + 1, last);
        self.runs.retain(|run| run.span.last.block > last.block);
        if let Some(run) = self.runs.first_mut().filter(|it| it.span.after.block < last.block) {
            run.span.after = last;
        }
    }

    /// It takes the place of the summaries that it covers.
    pub fn add_summary(&mut self, family: Family, table: Arc<Table>) {
        let summaries = &mut self.summaries[family as usize];
        summaries.retain(|it| it.span().within(&table.span().blocks()).is_none());
        summaries.push(table);
        summaries.sort_by_key(|it| it.plan().periods);
    }

    pub fn remove(&mut self, table: &Arc<Table>) {
        self.runs.retain(|run| !Arc::ptr_eq(&run.table, table));
        self.summaries.iter_mut().for_each(|all| all.retain(|it| !Arc::ptr_eq(it, table)));
    }
}

//! Compares a stopped node's index with its log, and changes nothing. What is merely absent passes,
//! since the node makes it again. What is damaged or wrong does not.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;

use forewarn_disk::{Disk, Fault, Priority};

use crate::merge::Input;
use crate::pieces::open_piece;
use crate::table::{Role, Table};
use crate::view::Run;
use crate::{Edge, Index, Options, Posted, Posting, Result};

/// A checksum of a set of postings, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sum {
    count: u64,
    sum: u64,
}

impl Sum {
    fn add(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) };
    }

    fn include(&mut self, posting: Posting) {
        let sum = BuildHasherDefault::<DefaultHasher>::new().hash_one(posting);
        self.add(Self { count: 1, sum });
    }
}

pub struct Check {
    index: Index,
    /// The pieces and runs whose blocks are still to come, oldest first.
    next_period: u64,
    runs: VecDeque<Run>,
    /// A table with earlier blocks cannot be compared.
    first_block: Option<u64>,
    /// The one in hand, and what its blocks so far call for.
    current: Option<(Run, Sum)>,
}

impl Check {
    /// The arguments are those of [`Index::open`].
    pub fn new(
        disk: Disk,
        options: Options,
        head: Edge,
        logged: impl Fn(u64) -> Option<Edge>,
    ) -> Result<Self> {
        let (index, findings) = Index::survey(disk, options, head, logged)?;
        findings.damage.into_iter().next().map_or(Ok(()), Err)?;
        let runs = index.view().runs.clone().into();
        Ok(Self {
            next_period: index.first_period(),
            first_block: None,
            index,
            runs,
            current: None,
        })
    }

    /// What a block calls for. Any thread may work it out.
    pub fn sum(block: &Posted) -> Sum {
        let (mut tags, mut sum) = (Vec::from_iter(block.all_tags()), Sum::default());
        tags.sort_unstable();
        tags.dedup();
        tags.into_iter().for_each(|tag| sum.include(Posting { tag, at: block.edge.block }));
        sum
    }

    /// Takes every block of the log, in order.
    pub fn expect(&mut self, block: u64, sum: Sum) -> Result<()> {
        let first = *self.first_block.get_or_insert(block);
        loop {
            self.take_next()?;
            match self.current.take_if(|(run, _)| run.span.after.block + 1 < first) {
                Some((run, _)) => run.table.verify(drop)?,
                None => break,
            }
        }
        if let Some((run, expected)) = &mut self.current
            && run.span.blocks().contains(&block)
        {
            expected.add(sum);
        }
        match self.current.take_if(|(run, _)| run.span.last.block <= block) {
            Some((run, expected)) => self.compare(run, expected),
            None => Ok(()),
        }
    }

    fn take_next(&mut self) -> Result<()> {
        while self.current.is_none() && self.next_period < self.index.periods() {
            let piece = self.piece(self.next_period)?;
            self.current = piece.map(|piece| (Run::whole(piece), Sum::default()));
            self.next_period += 1;
        }
        if self.current.is_none() {
            self.current = self.runs.pop_front().map(|run| (run, Sum::default()));
        }
        Ok(())
    }

    /// Compares the summaries with the pieces.
    pub fn finish(self) -> Result<()> {
        'summaries: for table in self.index.view().tables() {
            let Role::Summary(family) = table.plan().role else { continue };
            let mut expected = Sum::default();
            for period in table.plan().periods() {
                let Some(piece) = self.piece(period)? else {
                    table.verify(drop)?;
                    continue 'summaries;
                };
                expected.add(self.held(Input::summary_of(piece, family))?);
            }
            self.compare(Run::whole(table.clone()), expected)?;
        }
        Ok(())
    }

    fn piece(&self, period: u64) -> io::Result<Option<Arc<Table>>> {
        match open_piece(&self.index.folder, period, Priority::Background) {
            Err(error) if Fault::of(&error) == Some(Fault::Missing) => Ok(None),
            piece => piece.map(Some),
        }
    }

    fn held(&self, mut input: Input) -> Result<Sum> {
        let mut sum = Sum::default();
        while let Some(posting) = input.next(&self.index)? {
            sum.include(posting);
        }
        Ok(sum)
    }

    fn compare(&self, run: Run, expected: Sum) -> Result<()> {
        run.table.verify(drop)?;
        let held = self.held(Input::run(run.clone()))?;
        if held == expected {
            return Ok(());
        }
        let (path, held, expected) = (run.table.path().display(), held.count, expected.count);
        let text = format!(
            "the index does not match the log: the {held} postings of {path} differ from the \
             {expected} that its blocks call for. Remove that file, and the node makes it again"
        );
        Err(Fault::Corrupt.error(text).into())
    }
}

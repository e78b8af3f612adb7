//! The whole store at one position, to be read from end to end while it goes on changing.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use forewarn_types::{Key, Position, Value};

use crate::annex::Annex;
use crate::entries::{ABSENT, decode_value};
use crate::merge::Merge;
use crate::prefix::{ALL_PREFIXES, prefix_range};
use crate::run::Run;
use crate::shared::Shared;
use crate::{Result, findable, workers};

/// About how much of the state one thread takes at a time.
const TASK_BYTES: u64 = 16 << 20;
/// A scan waits for each read, and a busy disk gives it few turns, so each turn brings all it can.
pub(crate) const SCAN_CHUNK_BYTES_MIN: usize = 256 << 10;

#[derive(Clone)]
pub struct Snapshot {
    shared: Arc<Shared>,
    position: Position,
    runs: Vec<Run>,
    annex: Annex,
    pub tie: Option<crate::Tie>,
}

pub struct NewerRun<'a> {
    shared: &'a Shared,
    run: &'a Run,
    pub last_block: u64,
    /// The last block that any run after it has.
    pub rest_through: u64,
}

impl NewerRun<'_> {
    /// Visits its entries, absent ones too, a few hundred at a time.
    pub fn try_for_each(
        &self,
        visit: impl FnMut(&[(Key, Value)]) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        self.scan(visit).map_err(|error| self.shared.noticed(error))
    }

    fn scan(
        &self,
        mut visit: impl FnMut(&[(Key, Value)]) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        const BATCH_ENTRIES: usize = 256;
        let (run, mut entries) = (std::slice::from_ref(self.run), Vec::new());
        let mut merge = Merge::new(&self.shared.disk, run, ALL_PREFIXES, SCAN_CHUNK_BYTES_MIN)?;
        while let Some((key, value)) = merge.current() {
            entries.push((key.key(), decode_value(value).map_err(|cause| merge.damaged(cause))?));
            merge.advance()?;
            if entries.len() == BATCH_ENTRIES || merge.is_finished() {
                if visit(&entries).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
                entries.clear();
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Snapshot {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        // Held, so that neither forgets what it had at this version's position.
        let (annexes, ties) = (shared.annexes.lock(), shared.ties.lock());
        let version = shared.version();
        let (annex, tie) = (annexes.at(version.flushed.index), ties.at(version.flushed.index));
        drop((annexes, ties));
        let mut runs = version.runs.clone();
        // A long scan must not keep the filters of parts that have since been merged.
        runs.iter_mut().flat_map(|run| &mut run.parts).for_each(|it| *it = it.bare());
        Self { shared, position: version.flushed, runs, annex, tie }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn annex(&self) -> bytes::Bytes {
        self.annex.sound()
    }

    /// Visits every live entry on up to `threads` threads, and returns each thread's tally.
    pub fn scan<S: Default + Send>(
        &self,
        threads: usize,
        visit: impl Fn(&mut S, &Key, &Value) + Sync,
    ) -> Result<Vec<S>> {
        let bits = self.task_bits();
        let scanned = workers::share(threads, 1 << bits, |tally, task| {
            let visit = |key: &Key, value: &Value| {
                visit(tally, key, value);
                Ok::<_, Infallible>(())
            };
            self.scan_task(task as u64, bits, visit).map(drop)
        });
        scanned.map_err(|error| self.shared.noticed(error))
    }

    /// Visits every live entry on this thread, until `visit` fails with the inner error.
    pub fn try_for_each<E>(
        &self,
        mut visit: impl FnMut(&Key, &Value) -> Result<(), E>,
    ) -> Result<Result<(), E>> {
        let bits = self.task_bits();
        let mut tasks = (0..1 << bits).map(|task| self.scan_task(task, bits, &mut visit));
        let ending = tasks.find(|it| !matches!(it, Ok(Ok(())))).unwrap_or(Ok(Ok(())));
        ending.map_err(|error| self.shared.noticed(error))
    }

    /// The newest run, and each next one as far as they have filters. The oldest has none.
    pub fn newer_runs(&self) -> impl Iterator<Item = NewerRun<'_>> {
        let last_block = |run: &Run| *run.blocks.end();
        (1..).zip(self.runs.iter().take_while(|run| run.has_filters())).map(move |(next, run)| {
            let rest_through = self.runs[next..].iter().map(last_block).max().unwrap_or(0);
            NewerRun { shared: &self.shared, run, last_block: last_block(run), rest_through }
        })
    }

    fn task_bits(&self) -> u32 {
        (self.runs.iter().map(Run::bytes).sum::<u64>() / TASK_BYTES).max(1).ilog2()
    }

    fn scan_task<E>(
        &self,
        task: u64,
        bits: u32,
        mut visit: impl FnMut(&Key, &Value) -> Result<(), E>,
    ) -> Result<Result<(), E>> {
        let chunk_bytes = self.shared.budget.chunk_bytes().max(SCAN_CHUNK_BYTES_MIN);
        let prefixes = prefix_range(task, bits);
        let mut merge = Merge::new(&self.shared.disk, &self.runs, prefixes, chunk_bytes)?;
        while let Some((key, value)) = merge.current() {
            if value != ABSENT {
                let value = decode_value(value).map_err(|cause| merge.damaged(cause))?;
                if let Err(error) = visit(&key.key(), &value) {
                    return Ok(Err(error));
                }
            }
            merge.advance()?;
        }
        Ok(Ok(()))
    }

    /// Checks what [`Self::scan`] does not: that a look-up finds what a scan does. It reads every page.
    pub fn check(&self, threads: usize) -> Result<()> {
        let (shared, parts) =
            (&self.shared, Vec::from_iter(self.runs.iter().flat_map(|it| &it.parts)));
        let chunk_bytes = shared.budget.chunk_bytes().max(SCAN_CHUNK_BYTES_MIN);
        let checked = workers::share(threads, parts.len(), |(): &mut (), task| {
            findable::check(&shared.disk, parts[task], &shared.salt, chunk_bytes)
        });
        checked.map(drop).map_err(|error| shared.noticed(error))
    }
}

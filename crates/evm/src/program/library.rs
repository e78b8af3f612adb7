//! A node's paths: which are kept, and in what order they are tried.
//!
//! Threads read an immutable [`Shelf`], and fetch the next when its version changes.

use std::cmp::Reverse;
use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};

use alloy_primitives::map::{HashMap, HashSet};
use alloy_primitives::{Address, B256};
use forewarn_types::{ChainSpec, Rules};
use parking_lot::Mutex;
use revm::bytecode::Bytecode;

use super::budget::Budget;
use super::call::Shape;
use super::id::ProgramId;
use super::lesson::Lesson;
use super::limits::{FAMILY_PATHS_MAX, LIBRARY_BYTES_MAX, PATHS_MAX, RETIRED_MAX};
use super::path::{Path, code_bytes};
use super::shelf::Shelf;

/// Sampled hits after which all counts are halved.
const HITS_HALF_LIFE: u64 = 1 << 16;

/// A program's paths that must have gone new ways before its branches are joined anew. One with fewer
/// paths runs quickest with a guard for each branch.
const PATIENCE: usize = 12;

/// Lessons that may wait for the tracer. Others are not recorded.
const LESSONS_MAX: usize = 8;

/// After so many blocks in which its executor has run nothing, a node is taken for a follower.
const IDLE_BLOCKS_MAX: u64 = 1024;

/// One node's programs.
#[derive(Clone)]
pub struct Programs(pub(super) Arc<Library>);

/// What a library holds, and what it has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub paths: usize,
    pub bytes: usize,
    /// Traces, whether or not they gave a path.
    pub traces: u64,
    /// Results of a path, or steps of a trace, that were not revm's. Each is a bug.
    pub mismatches: u64,
}

/// A program that has disagreed with revm on this node, and is retired here.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mismatch {
    pub program: ProgramId,
    /// The transaction, and the key or the result that differed.
    pub what: String,
}

impl Programs {
    /// With this many retired, no program is used.
    pub const RETIRED_MAX: usize = RETIRED_MAX;

    /// One whose traces are made by a thread of its own, which ends with it.
    pub fn spawn(spec: &ChainSpec) -> io::Result<Self> {
        let (lessons, due) = mpsc::sync_channel::<Lesson>(LESSONS_MAX);
        let waiting = Arc::new(AtomicUsize::new(0));
        let study = Study::Apart { lessons, waiting: waiting.clone() };
        std::thread::Builder::new().name("tracer".into()).spawn(move || {
            for lesson in due {
                waiting.fetch_sub(1, Relaxed);
                lesson.study();
            }
        })?;
        Ok(Self::empty(spec, study, PATIENCE))
    }

    /// One whose traces are made at once, by the thread that learns.
    pub fn new(spec: &ChainSpec) -> Self {
        Self::empty(spec, Study::AtOnce, PATIENCE)
    }

    /// As [`Self::new`], but it joins a branch as soon as that has gone both ways, for tests.
    pub fn eager(spec: &ChainSpec) -> Self {
        Self::empty(spec, Study::AtOnce, 1)
    }

    /// One that stays empty, so that revm runs everything.
    pub fn never(spec: &ChainSpec) -> Self {
        Self::empty(spec, Study::Never, PATIENCE)
    }

    fn empty(spec: &ChainSpec, study: Study, patience: usize) -> Self {
        Self(Arc::new(Library {
            study,
            patience,
            spec: spec.clone(),
            version: Apart(AtomicU64::new(0)),
            served_through: Apart(AtomicU64::new(0)),
            stock: Mutex::default(),
            watcher: OnceLock::new(),
            disordered: AtomicBool::new(false),
            hits: AtomicU64::new(0),
            budget: Budget::new(),
        }))
    }

    pub fn totals(&self) -> Totals {
        self.0.stock.lock().totals
    }

    /// Has `wake` called after each mismatch, on the thread that met it. There is one watcher.
    pub fn watch(&self, wake: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.watcher.set(Box::new(wake));
    }

    /// The first mismatch of each program, since the last call.
    pub fn take_mismatches(&self) -> Vec<Mismatch> {
        std::mem::take(&mut self.0.stock.lock().untold)
    }

    /// Drops `program`, and does not learn it again. Returns the last block to which it may have given
    /// a result in this process, or 0.
    pub fn retire(&self, program: ProgramId) -> u64 {
        self.0.retire(&mut self.0.stock.lock(), program);
        self.0.served_through.0.load(SeqCst)
    }

    /// Lets retired programs be learnt again.
    pub fn revive(&self, programs: impl Iterator<Item = ProgramId>) {
        let mut stock = self.0.stock.lock();
        programs.for_each(|program| _ = stock.retired.remove(&program));
        self.0.publish(&mut stock);
    }

    /// While it is not known which programs are retired, every call is treated as if its own were.
    pub fn suspend(&self, is_suspended: bool) {
        let mut stock = self.0.stock.lock();
        if std::mem::replace(&mut stock.is_suspended, is_suspended) != is_suspended {
            stock.retain(|_| !is_suspended);
            self.0.publish(&mut stock);
        }
    }
}

/// On a cache line of its own.
#[derive(Debug, Default)]
#[repr(align(128))]
pub(super) struct Apart<T>(pub T);

/// Where lessons go.
enum Study {
    Never,
    AtOnce,
    Apart { lessons: mpsc::SyncSender<Lesson>, waiting: Arc<AtomicUsize> },
}

pub(super) struct Library {
    pub spec: ChainSpec,
    study: Study,
    pub patience: usize,
    version: Apart<AtomicU64>,
    /// The last block for which a short cut was tried. It is written before the executor looks at
    /// `version`, and read after that is changed, so no result of a retired program is past it.
    served_through: Apart<AtomicU64>,
    stock: Mutex<Stock>,
    watcher: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// The shelf's order may no longer be that of the hits.
    disordered: AtomicBool,
    hits: AtomicU64,
    pub budget: Budget,
}

#[derive(Default)]
struct Stock {
    rules: Option<Rules>,
    paths: Vec<Arc<Path>>,
    /// The one copy of each code that paths hold, and how many do.
    codes: HashMap<B256, (Bytecode, usize)>,
    shelf: Arc<Shelf>,
    /// Programs that have disagreed with revm, here or on another node.
    retired: HashSet<ProgramId>,
    /// At most one for each of them.
    untold: Vec<Mismatch>,
    is_suspended: bool,
    totals: Totals,
}

impl Library {
    /// Notes a call that no program covered, and says whether to make a lesson of it.
    pub fn wants(&self, shape: Shape, to: Address) -> bool {
        match &self.study {
            Study::Never => false,
            Study::AtOnce => self.budget.allows(shape, to),
            Study::Apart { waiting, .. } => {
                self.budget.allows(shape, to) && waiting.load(Relaxed) < LESSONS_MAX
            }
        }
    }

    pub fn study(&self, lesson: Lesson) {
        let Study::Apart { lessons, waiting } = &self.study else { return lesson.study() };
        waiting.fetch_add(1, Relaxed);
        if lessons.try_send(lesson).is_err() {
            waiting.fetch_sub(1, Relaxed);
        }
    }

    pub fn is_retired(&self, program: ProgramId) -> bool {
        self.stock.lock().is_retired(program)
    }

    pub fn shelf(&self) -> Arc<Shelf> {
        self.stock.lock().shelf.clone()
    }

    #[inline]
    pub fn refresh(&self, shelf: &mut Arc<Shelf>) {
        if self.version.0.load(SeqCst) != shelf.version {
            *shelf = self.shelf();
        }
    }

    /// Comes before the refresh for a result in `block`.
    #[inline]
    pub fn will_serve(&self, block: u64) {
        if self.served_through.0.load(Relaxed) < block {
            self.served_through.0.fetch_max(block, SeqCst);
        }
    }

    /// Whether this node's executor has been at work lately. Only then are kits of any use.
    pub fn is_serving(&self, block: u64) -> bool {
        let served = self.served_through.0.load(Relaxed);
        served > 0 && block <= served.saturating_add(IDLE_BLOCKS_MAX)
    }

    /// Counts a sampled use.
    pub fn hit(&self, path: &Path) {
        let hits = path.hits.fetch_add(1, Relaxed) + 1;
        if hits.is_power_of_two() || hits.is_multiple_of(1024) {
            self.disordered.store(true, Relaxed);
        }
        self.hits.fetch_add(1, Relaxed);
    }

    /// Ages the counts and restores the order, if that is due. It is too slow for the executor.
    pub fn tidy(&self) {
        if self.disordered.load(Relaxed)
            && let Some(mut stock) = self.stock.try_lock()
        {
            self.disordered.store(false, Relaxed);
            if self.hits.load(Relaxed) >= HITS_HALF_LIFE {
                self.hits.store(0, Relaxed);
                stock.paths.iter().for_each(|it| it.hits.store(it.hits.load(Relaxed) / 2, Relaxed));
            }
            // A path must be well ahead to be worth a new shelf for every thread.
            let overtaken = |pair: &[Arc<Path>]| {
                pair[1].hits.load(Relaxed) > pair[0].hits.load(Relaxed).saturating_mul(3) / 2
            };
            if stock.shelf.families.values().any(|family| family.paths.windows(2).any(overtaken)) {
                self.publish(&mut stock);
            }
        }
    }

    /// Counts a trace, and keeps its path if it gave one. Returns whether that was without dropping
    /// another for room. A path under other rules than the shelf's takes the place of all.
    pub fn traced(&self, path: Option<Path>, rules: Option<Rules>) -> bool {
        metrics::counter!("forewarn_program_traces_total").increment(1);
        let mut stock = self.stock.lock();
        stock.totals.traces += 1;
        if path.is_some() && std::mem::replace(&mut stock.rules, rules) != rules {
            stock.retain(|_| false);
            self.publish(&mut stock);
        }
        let Some(path) = path.filter(|path| stock.admits(path)) else { return false };
        stock.retain(|old| old.program() != path.program() || old.habits == path.habits);
        let kept = stock.paths.len();
        stock.add(path);
        let had_room = stock.paths.len() > kept;
        self.publish(&mut stock);
        had_room
    }

    /// A path or a trace has disagreed with revm. Its siblings share its beginning, so they all go.
    #[cold]
    pub fn mismatched(&self, program: ProgramId, what: String) {
        tracing::error!(
            "{program} disagreed with revm, whose result stands, and is retired: {what}. Please \
             report this"
        );
        metrics::counter!("forewarn_program_mismatches_total").increment(1);
        let mut stock = self.stock.lock();
        stock.totals.mismatches += 1;
        if self.retire(&mut stock, program) {
            stock.untold.push(Mismatch { program, what });
        }
        drop(stock);
        self.watcher.get().into_iter().for_each(|wake| wake());
    }

    /// Returns whether it was in use until now.
    fn retire(&self, stock: &mut Stock, program: ProgramId) -> bool {
        let is_new = stock.retired.len() < RETIRED_MAX && stock.retired.insert(program);
        if is_new {
            let some_trust = stock.has_some_trust();
            stock.retain(|path| some_trust && path.program() != program);
            self.publish(stock);
        }
        is_new
    }

    fn publish(&self, stock: &mut Stock) {
        // Among equals the older comes first: a common path is likely to be met early.
        stock.paths.sort_by_cached_key(|path| (Reverse(path.hits.load(Relaxed)), path.serial));
        let retired = stock.retired.iter().map(|program| program.shape).collect();
        let distrusts_all = !stock.has_some_trust();
        stock.shelf = Arc::new(Shelf {
            rules: stock.rules,
            retired,
            distrusts_all,
            ..stock.shelf.next(&stock.paths)
        });
        stock.totals.paths = stock.paths.len();
        metrics::gauge!("forewarn_program_paths").set(stock.totals.paths as f64);
        self.version.0.store(stock.shelf.version, SeqCst);
    }
}

impl Stock {
    fn has_some_trust(&self) -> bool {
        !self.is_suspended && self.retired.len() < RETIRED_MAX
    }

    fn is_retired(&self, program: ProgramId) -> bool {
        !self.has_some_trust() || self.retired.contains(&program)
    }

    fn admits(&self, path: &Path) -> bool {
        let decisions = path.trail.len() - 1;
        let is_new =
            || self.shelf.likeliest(path.shape, decisions, path.trail[decisions]).is_none();
        let fits = |kin: &&Path| {
            kin.habits.generation < path.habits.generation || kin.habits == path.habits && is_new()
        };
        !self.is_retired(path.program())
            && self.shelf.paths_of(path.program()).first().is_none_or(fits)
    }

    /// Drops the least used, the oldest first. A new path has no hits, so junk replaces junk.
    fn add(&mut self, mut new: Path) {
        for (hash, code) in &mut new.codes {
            let (shared, holders) = self.codes.entry(*hash).or_insert_with(|| {
                self.totals.bytes += code_bytes(code);
                (code.clone(), 0)
            });
            (*code, *holders) = (shared.clone(), *holders + 1);
        }
        self.totals.bytes += new.bytes;
        loop {
            let is_kin = |path: &Path| path.shape == new.shape;
            let is_crowded = self.paths.iter().filter(|it| is_kin(it)).count() >= FAMILY_PATHS_MAX;
            if !is_crowded && self.paths.len() < PATHS_MAX && self.totals.bytes <= LIBRARY_BYTES_MAX
            {
                return self.paths.push(Arc::new(new));
            }
            let (_, serial) = (self.paths.iter().filter(|path| !is_crowded || is_kin(path)))
                .map(|path| (path.hits.load(Relaxed), path.serial))
                .min()
                .expect("one path fits in an empty library");
            self.retain(|path| path.serial != serial);
        }
    }

    fn retain(&mut self, keeps: impl Fn(&Path) -> bool) {
        for path in self.paths.extract_if(.., |path| !keeps(path)) {
            self.totals.bytes -= path.bytes;
            for (hash, code) in &path.codes {
                let (_, holders) = self.codes.get_mut(hash).expect("the path holds it");
                *holders -= 1;
                if *holders == 0 {
                    self.codes.remove(hash);
                    self.totals.bytes -= code_bytes(code);
                }
            }
        }
    }
}

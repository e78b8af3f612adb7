//! A node's paths: which are kept, and in what order they are tried.
//!
//! Threads read an immutable [`Shelf`], and fetch the next when its version changes.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use alloy_primitives::map::{HashMap, HashSet};
use forewarn_types::ChainSpec;
use parking_lot::Mutex;

use super::budget::Budget;
use super::call::Shape;
use super::limits::{FAMILY_PATHS_MAX, LIBRARY_BYTES_MAX, PATHS_MAX, RETIRED_MAX};
use super::path::Path;

/// Sampled hits after which all counts are halved.
const HITS_HALF_LIFE: u64 = 1 << 16;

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

impl Programs {
    pub fn new(spec: &ChainSpec) -> Self {
        Self::empty(spec, true)
    }

    /// One that stays empty, to test what happens to contracts that get no program.
    pub fn never(spec: &ChainSpec) -> Self {
        Self::empty(spec, false)
    }

    fn empty(spec: &ChainSpec, learns: bool) -> Self {
        Self(Arc::new(Library {
            learns,
            spec: spec.clone(),
            version: Apart(AtomicU64::new(0)),
            stock: Mutex::default(),
            disordered: AtomicBool::new(false),
            hits: AtomicU64::new(0),
            budget: Budget::new(),
        }))
    }

    pub fn totals(&self) -> Totals {
        self.0.stock.lock().totals
    }
}

/// On a cache line of its own.
#[repr(align(128))]
struct Apart<T>(T);

pub(super) struct Library {
    pub spec: ChainSpec,
    pub learns: bool,
    version: Apart<AtomicU64>,
    stock: Mutex<Stock>,
    /// The shelf's order may no longer be that of the hits.
    disordered: AtomicBool,
    hits: AtomicU64,
    pub budget: Budget,
}

#[derive(Default)]
struct Stock {
    paths: Vec<Arc<Path>>,
    shelf: Arc<Shelf>,
    /// Programs that have disagreed with revm, by shape and code.
    retired: HashSet<(Shape, u64)>,
    totals: Totals,
}

#[derive(Default)]
pub(super) struct Shelf {
    pub version: u64,
    paths: HashMap<u64, Arc<Path>>,
    families: HashMap<Shape, Family>,
}

/// The paths of one shape, the most used first.
#[derive(Default)]
pub(super) struct Family {
    pub paths: Vec<Arc<Path>>,
    /// Whether they are for several codes.
    pub mixed: bool,
}

impl Shelf {
    pub fn new(version: u64, paths: &[Arc<Path>]) -> Self {
        let mut shelf = Self { version, ..Self::default() };
        for path in paths {
            shelf.paths.insert(path.serial, path.clone());
            let family = shelf.families.entry(path.shape).or_default();
            family.paths.push(path.clone());
            family.mixed |= family.paths[0].code_trail() != path.code_trail();
        }
        shelf
    }

    #[inline]
    pub fn path(&self, serial: u64) -> Option<&Path> {
        self.paths.get(&serial).map(|path| &**path)
    }

    #[inline]
    pub fn family(&self, shape: Shape) -> Option<&Family> {
        self.families.get(&shape)
    }

    /// The most used path whose first `decisions` have this trail.
    pub fn likeliest(&self, shape: Shape, decisions: usize, trail: u64) -> Option<&Path> {
        let mut paths = self.family(shape)?.paths.iter();
        paths.find(|path| path.trail.get(decisions) == Some(&trail)).map(|path| &**path)
    }
}

impl Library {
    #[inline]
    pub fn refresh(&self, shelf: &mut Arc<Shelf>) {
        if self.version.0.load(Acquire) != shelf.version {
            let current = self.stock.lock().shelf.clone();
            *shelf = current;
        }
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

    /// Counts a trace, and keeps its path if it gave one.
    pub fn traced(&self, path: Option<Arc<Path>>) {
        metrics::counter!("forewarn_program_traces_total").increment(1);
        let mut stock = self.stock.lock();
        stock.totals.traces += 1;
        if let Some(path) = path.filter(|path| stock.admits(path)) {
            stock.make_room(&path);
            stock.paths.push(path);
            self.publish(&mut stock);
        }
    }

    /// Counts a disagreement with revm.
    pub fn mismatched(&self) {
        metrics::counter!("forewarn_program_mismatches_total").increment(1);
        self.stock.lock().totals.mismatches += 1;
    }

    /// `path` has disagreed with revm. Its siblings share its beginning, so they go too, for good.
    pub fn retire(&self, path: &Path) {
        self.mismatched();
        let program = (path.shape, path.code_trail());
        let mut stock = self.stock.lock();
        if stock.retired.len() < RETIRED_MAX {
            stock.retired.insert(program);
        }
        let some_trust = stock.retired.len() < RETIRED_MAX;
        stock.paths.retain(|other| some_trust && (other.shape, other.code_trail()) != program);
        self.publish(&mut stock);
    }

    fn publish(&self, stock: &mut Stock) {
        // Among equals the older comes first: a common path is likely to be met early.
        stock.paths.sort_by_cached_key(|path| (Reverse(path.hits.load(Relaxed)), path.serial));
        stock.shelf = Arc::new(Shelf::new(stock.shelf.version + 1, &stock.paths));
        stock.totals.paths = stock.paths.len();
        stock.totals.bytes = stock.paths.iter().map(|path| path.bytes()).sum();
        metrics::gauge!("forewarn_program_paths").set(stock.totals.paths as f64);
        self.version.0.store(stock.shelf.version, Release);
    }
}

impl Stock {
    fn admits(&self, path: &Path) -> bool {
        let decisions = path.trail.len() - 1;
        self.retired.len() < RETIRED_MAX
            && !self.retired.contains(&(path.shape, path.code_trail()))
            && self.shelf.likeliest(path.shape, decisions, path.trail[decisions]).is_none()
    }

    /// Drops the least used, the oldest first. A new path has no hits, so junk replaces junk.
    fn make_room(&mut self, new: &Path) {
        let mut kin = self.shelf.family(new.shape).map_or(0, |family| family.paths.len());
        let mut bytes = self.totals.bytes + new.bytes();
        while kin >= FAMILY_PATHS_MAX || self.paths.len() >= PATHS_MAX || bytes > LIBRARY_BYTES_MAX
        {
            let (at, _) = (self.paths.iter().enumerate())
                .filter(|(_, path)| kin < FAMILY_PATHS_MAX || path.shape == new.shape)
                .min_by_key(|(_, path)| (path.hits.load(Relaxed), path.serial))
                .expect("one path fits in an empty library");
            let dropped = self.paths.swap_remove(at);
            kin -= usize::from(dropped.shape == new.shape);
            bytes -= dropped.bytes();
        }
    }
}

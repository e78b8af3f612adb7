//! A node's paths at one time, arranged for finding them.

use std::sync::Arc;

use alloy_primitives::map::HashMap;
use forewarn_types::Rules;

use super::call::Shape;
use super::id::ProgramId;
use super::path::Path;

#[derive(Default)]
pub struct Shelf {
    pub version: u64,
    /// Those that the paths were traced under. They give no result under any others.
    pub rules: Option<Rules>,
    pub paths: HashMap<u64, Arc<Path>>,
    pub families: HashMap<Shape, Arc<Family>>,
    /// One for each retired program.
    pub retired: Vec<Shape>,
    /// Any program may be a retired one.
    pub distrusts_all: bool,
}

/// The paths of one shape, the most used first.
pub struct Family {
    pub paths: Vec<Arc<Path>>,
    /// Whether they are for several codes.
    pub mixed: bool,
    /// Wherever paths part, the first on each side, by its trail just after that.
    forks: HashMap<u64, usize>,
}

impl Family {
    fn new(paths: Vec<Arc<Path>>) -> Self {
        let mut forks = HashMap::default();
        for (index, path) in paths.iter().enumerate().skip(1) {
            // Each turn finds an earlier path that stays with this one for longer.
            let mut other = 0;
            while other != index {
                let Some(at) = path.parting(&paths[other]) else { break };
                let (ours, theirs) = (&path.trail[at + 1], &paths[other].trail[at + 1]);
                forks.entry(*theirs).or_insert(other);
                let next = *forks.entry(*ours).or_insert(index);
                other = if next > other { next } else { index };
            }
        }
        let mixed = paths.iter().any(|path| path.code_trail() != paths[0].code_trail());
        Self { paths, mixed, forks }
    }
}

impl Shelf {
    /// The one after this, with `paths` in their order.
    pub fn next(&self, paths: &[Arc<Path>]) -> Self {
        let mut kin = HashMap::<_, Vec<_>>::default();
        paths.iter().for_each(|path| kin.entry(path.shape).or_default().push(path.clone()));
        let families = kin.into_iter().map(|(shape, paths)| {
            let is_same = |old: &&Arc<Family>| {
                old.paths.iter().map(Arc::as_ptr).eq(paths.iter().map(Arc::as_ptr))
            };
            let old = self.families.get(&shape).filter(is_same).cloned();
            (shape, old.unwrap_or_else(|| Arc::new(Family::new(paths))))
        });
        Self {
            version: self.version + 1,
            rules: self.rules,
            paths: paths.iter().map(|path| (path.serial, path.clone())).collect(),
            families: families.collect(),
            retired: Vec::new(),
            distrusts_all: false,
        }
    }

    #[inline]
    pub fn is_retired(&self, shape: Shape) -> bool {
        self.distrusts_all || self.retired.contains(&shape)
    }

    #[inline]
    pub fn path(&self, serial: u64) -> Option<&Path> {
        self.paths.get(&serial).map(|path| &**path)
    }

    #[inline]
    pub fn family(&self, shape: Shape) -> Option<&Family> {
        self.families.get(&shape).map(|family| &**family)
    }

    pub fn paths_of(&self, program: ProgramId) -> Vec<&Path> {
        let kin = self.family(program.shape).into_iter().flat_map(|family| &family.paths);
        kin.map(|path| &**path).filter(|path| path.program() == program).collect()
    }

    /// The most used path that has this trail just after it has parted from another.
    pub fn after_fork(&self, shape: Shape, trail: u64) -> Option<&Path> {
        let family = self.family(shape)?;
        Some(&family.paths[*family.forks.get(&trail)?])
    }

    /// The most used path whose first `decisions` have this trail.
    pub fn likeliest(&self, shape: Shape, decisions: usize, trail: u64) -> Option<&Path> {
        self.after_fork(shape, trail).or_else(|| {
            let mut paths = self.family(shape)?.paths.iter();
            paths.find(|path| path.trail.get(decisions) == Some(&trail)).map(|path| &**path)
        })
    }
}

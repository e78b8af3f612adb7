//! Plans the repair of a store that has lost some parts, from a later store of the same chain.
//!
//! Two nodes cut their runs differently, so the donor seldom has the very file. But all runs are in
//! one order, and each knows its blocks. So a *graft* lays two things of the donor's over the sound
//! parts: its runs that have later blocks than this store, and whatever it has of a lost part's
//! prefixes since that part's first block.
//!
//! ```text
//! the donor's   ============================  later blocks, whole
//!                         =======             older runs, clipped
//! its own       ----------       -----------
//!                          lost
//! ```
//!
//! It reads only manifests. The caller must check the result against its state root, as it would any
//! copy, and take the donor's whole store if that fails.

use std::path::Path;

use bytes::Bytes;

use crate::Checkpoint;
use crate::manifest::Manifest;
use crate::prefix::{ALL_PREFIXES, Prefixes};
use crate::run::{EXTENSION, Run, Summary};

/// A store at the donor's position, made of the parts of two.
pub struct Graft {
    pub manifest: Bytes,
    pub checkpoint: Checkpoint,
}

impl Graft {
    /// For the closed store in `dir`. `is_lost` is given each part's file name. `None` if only the
    /// donor's whole store will do.
    pub fn plan(dir: &Path, is_lost: impl Fn(&str) -> bool, donor_manifest: &[u8]) -> Option<Self> {
        let (own, donor) = (Manifest::read(dir).ok()?, Manifest::decode(donor_manifest).ok()?);
        // The oldest run has forgotten what its blocks deleted, so this store must know that itself.
        let forgotten = *donor.runs.last()?.blocks.end();
        let fits = own.salt == donor.salt
            && own.position.index <= donor.position.index
            && forgotten <= own.position.block;
        fits.then(|| {
            let mut gaps = vec![Gap { prefixes: ALL_PREFIXES, after: Some(own.position.block) }];
            let kept = keep(own.runs, is_lost, forgotten, &mut gaps);
            let manifest = Manifest { runs: join(fill(donor.runs, gaps), kept)?, ..donor };
            Some(Self { manifest: manifest.encode().into(), checkpoint: Checkpoint::of(&manifest) })
        })?
    }
}

/// What a store lacks: all that was written to some prefixes after a block, or ever.
struct Gap {
    prefixes: Prefixes,
    after: Option<u64>,
}

impl Gap {
    fn of(part: &Summary, after: Option<u64>) -> Self {
        Self { prefixes: part.first..=part.last, after }
    }

    /// The first and last prefixes that it shares with `part`.
    fn within(&self, part: &Summary) -> Option<(u32, u32)> {
        let ends = (part.first.max(*self.prefixes.start()), part.last.min(*self.prefixes.end()));
        (ends.0 <= ends.1).then_some(ends)
    }
}

/// The parts that stay. Each of the others adds a gap.
fn keep(
    mut runs: Vec<Run<Summary>>,
    is_lost: impl Fn(&str) -> bool,
    forgotten: u64,
    gaps: &mut Vec<Gap>,
) -> Vec<Run<Summary>> {
    for run in &mut runs {
        // A run from block 0 may hold the genesis too.
        let after = Some(*run.blocks.start()).filter(|&block| block >= forgotten.max(1));
        run.parts.retain(|part| {
            // Its keys may have been deleted in a lost part, and the donor could not say so.
            let is_exposed = gaps.iter().any(|it| it.after.is_none() && it.within(part).is_some());
            let goes = is_exposed || is_lost(&part.file_name(EXTENSION));
            gaps.extend(goes.then(|| Gap::of(part, after.filter(|_| !is_exposed))));
            !goes
        });
    }
    runs
}

/// As much of the donor's runs as fills the gaps.
fn fill(mut runs: Vec<Run<Summary>>, mut gaps: Vec<Gap>) -> Vec<Run<Summary>> {
    for run in runs.iter_mut().rev() {
        let last_block = Some(*run.blocks.end());
        run.parts.retain_mut(|part| {
            let open = gaps.iter().filter(|gap| gap.after < last_block);
            let wanted = open.filter_map(|gap| gap.within(part));
            let Some(ends) = wanted.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))) else {
                return false;
            };
            (part.first, part.last) = ends;
            // Its values would hide newer ones of this store, so the donor's newer ones come too.
            gaps.push(Gap::of(part, None));
            true
        });
    }
    runs
}

/// `None` if both name one file, which a manifest cannot do twice. Stores that share files are copied
/// cheaply anyway.
fn join(above: Vec<Run<Summary>>, below: Vec<Run<Summary>>) -> Option<Vec<Run<Summary>>> {
    // Stores with one ancestor may have runs of the same ids.
    let runs = above.into_iter().chain(below).map(|run| Run { id: rand::random(), ..run });
    let runs: Vec<_> = runs.filter(|run| !run.parts.is_empty()).collect();
    let mut ids = std::collections::HashSet::new();
    runs.iter().flat_map(|run| &run.parts).all(|part| ids.insert(part.id)).then_some(runs)
}

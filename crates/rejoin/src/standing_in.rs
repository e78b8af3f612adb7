//! What a disk shows of its log before the node has opened its data, so that a cold start need not wait.

use std::sync::Arc;
use std::time::Instant;

use forewarn_consensus::{Claim, Shown};
use forewarn_log::{Log, LogReader};
use forewarn_types::LogId;
use parking_lot::Mutex;

use crate::Site;
use crate::unreadable::PATIENCE;

/// A node's log, while it opens its data.
#[derive(Clone)]
pub struct OpeningLog {
    site: Arc<Site>,
    showing: Arc<Mutex<Option<Showing>>>,
}

struct Showing {
    stage: Stage,
    /// The index that the store has applied, if the node's note does not go as far.
    unnoted: u64,
}

pub(crate) enum Stage {
    /// The disk fails reads or writes, so the log can be neither opened nor mended. The node votes as one
    /// that is emptied, and only for a log that would meet its claim.
    Stuck { term: u64, claim: Claim },
    /// The log meets its claim, and only committed entries are added to it. `unused` is judged before the
    /// copy, after which the log no longer shows it.
    Copying { reader: LogReader, term: u64, copied: bool, unused: bool },
}

/// Decides what an [`OpeningLog`] shows, and starts its stand-in when there first is something.
pub(crate) struct Voter<'a> {
    log: OpeningLog,
    start: Option<Box<dyn FnOnce(OpeningLog) + 'a>>,
    remembered: LogId,
    /// The index that the store has applied, as far as is known.
    pub applied: u64,
}

impl OpeningLog {
    /// `None` while the store shows entries that the answer could not name.
    pub fn shown(&self) -> Option<Shown> {
        let showing = self.showing.lock();
        let Showing { stage, unnoted } = showing.as_ref()?;
        let shown = match *stage {
            // A forced start would give up what the disk may yet show.
            Stage::Stuck { .. } if self.site.is_spared_by_force() => return None,
            Stage::Stuck { term, claim } => {
                let (last, committed) = (claim.best(), claim.committed);
                Shown { term, last, committed, copied: true, unused: false }
            }
            Stage::Copying { ref reader, term, copied, unused } => {
                let shape = reader.shape();
                let mark = reader.commit_mark().filter(|mark| shape.contains(*mark));
                let (last, committed) = (shape.last(), mark.unwrap_or_default());
                Shown { term, last, committed, copied, unused }
            }
        };
        (shown.last.index >= *unnoted).then_some(shown)
    }
}

impl<'a> Voter<'a> {
    pub fn new(site: &Arc<Site>, remembered: LogId, start: impl FnOnce(OpeningLog) + 'a) -> Self {
        let log = OpeningLog { site: site.clone(), showing: Arc::default() };
        Self { log, start: Some(Box::new(start)), remembered, applied: 0 }
    }

    pub fn unnoted(&self) -> u64 {
        if self.remembered.index < self.applied { self.applied } else { 0 }
    }

    /// A copy is shown as it was when it began.
    pub fn show(&mut self, stage: Stage) {
        let mut showing = self.log.showing.lock();
        if !matches!(*showing, Some(Showing { stage: Stage::Copying { .. }, .. })) {
            *showing = Some(Showing { stage, unnoted: self.unnoted() });
        }
        drop(showing);
        self.begin();
    }

    /// A stand-in with no vote to give still tells old disks, which may not name this node, what it remembers.
    fn begin(&mut self) {
        if let Some(start) = self.start.take() {
            start(self.log.clone());
        }
    }

    /// After each failed attempt to open or mend the log. It votes only if the disk `is_stuck`.
    pub fn note_failure(&mut self, is_stuck: bool) {
        if is_stuck {
            self.show_stuck();
        }
        self.begin();
    }

    fn show_stuck(&mut self) {
        if let Some((term, claim)) = self.log.site.claim_in_place() {
            self.show(Stage::Stuck { term, claim });
        }
    }

    pub fn fall_silent(&mut self) {
        *self.log.showing.lock() = None;
        *self.log.site.claim_in_place.lock() = None;
    }
}

impl Site {
    /// With the term. Sectors may heal or fail meanwhile, so this is the best that any reading has shown.
    pub(crate) fn claim_in_place(&self) -> Option<(u64, Claim)> {
        let mut known = self.claim_in_place.lock();
        let began = Instant::now();
        if known.is_none_or(|(_, due)| due <= began) {
            let read = Log::claim_in_place(&self.folders.log, &self.disk).ok();
            let all = known.map(|it| it.0).into_iter().chain(read);
            let best = all.max_by_key(|(term, claim)| (claim.last, claim.committed, *term));
            // Bad sectors are slow.
            *known = best.map(|it| (it, Instant::now() + PATIENCE.max(4 * began.elapsed())));
        }
        known.map(|it| it.0)
    }

    /// Whether a start is being forced, and this node is not among the lost.
    pub(crate) fn is_spared_by_force(&self) -> bool {
        self.forced_by().is_some_and(|order| !order.names(self.peers.id()))
    }
}

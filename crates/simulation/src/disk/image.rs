//! What a disk holds, as entries and not as bytes. Checkers judge a disk by this, and stories describe one.

use std::collections::BTreeSet;
use std::fmt;

use forewarn_consensus::{Claim, LogShape, LogWrite, Piece};
use forewarn_types::{Entry, LogId, Payload};

/// The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Image {
    pub term: u64,
    /// As far as it is sound.
    pub log: Vec<Entry>,
    /// How far the state store had got when it last flushed.
    pub applied: u64,
    pub commit_mark: Option<LogId>,
    /// The sound entries of each damaged log.
    pub remains: Vec<Vec<Entry>>,
    /// It may have lost what it acknowledged, and its node has not caught up since.
    pub copied: bool,
}

impl Image {
    /// Stands for an entry of which the disk has only the term.
    pub const BEFORE_BASE: Payload = Payload::Pass { through: u64::MAX };

    /// Loses the log's end, and any sign of it but the commit mark.
    pub fn cut_after(&mut self, index: u64) {
        self.log.truncate(index as usize);
        self.applied = self.applied.min(index);
    }

    pub fn shape(&self) -> LogShape {
        let mut shape = LogShape::default();
        self.log.iter().for_each(|entry| shape.push(entry));
        shape
    }

    pub fn apply(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Term(term) => self.term = *term,
            LogWrite::Copied => self.copied = true,
            LogWrite::TruncateAfter(index) => self.log.truncate(*index as usize),
            LogWrite::Append(entries) => self.log.extend_from_slice(entries),
        }
    }

    pub fn is_whole(&self) -> bool {
        self.claim().is_met(&self.shape())
    }

    /// Whether the next entry that it needs was damaged, and no disk has a copy that is known to
    /// fit. The last entry of a term is known to fit only beside an entry of the next.
    pub fn waits_in_vain(&self, disks: &[&Image], damaged: &BTreeSet<LogId>) -> bool {
        let next = self.log.len() as u64 + 1;
        let best = self.remains.iter().max_by_key(|it| it.last().map(|it| it.id));
        let after = best.and_then(|it| it.iter().map(|it| it.id).find(|id| id.index > next));
        let fits = |lost: LogId, piece: &[Entry]| {
            piece.iter().any(|it| it.id == lost)
                && after.is_none_or(|after| piece.iter().any(|it| it.id.term == after.term))
        };
        let has_copy = |lost| disks.iter().flat_map(|it| it.sound()).any(|it| fits(lost, it));
        !self.is_whole() && damaged.iter().any(|&lost| lost.index == next && !has_copy(lost))
    }

    pub fn copy_of(&self, id: LogId) -> Option<&Entry> {
        self.sound().find_map(|it| it.get(it.binary_search_by_key(&id, |it| it.id).ok()?))
    }

    pub fn claim(&self) -> Claim {
        let last = self.remains.iter().filter_map(|it| it.last()).map(|it| it.id).max();
        Claim { last: last.unwrap_or_default(), committed: self.commit_mark.unwrap_or_default() }
    }

    pub fn sound(&self) -> impl Iterator<Item = &[Entry]> {
        [&self.log].into_iter().chain(&self.remains).map(Vec::as_slice)
    }
}

impl fmt::Display for Image {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for Piece(runs) in self.sound().map(|it| it.iter().map(|entry| entry.id).collect()) {
            runs.iter().try_for_each(|it| write!(out, "{}.{}-{} ", it.term, it.first, it.last))?;
            write!(out, "| ")?;
        }
        write!(out, "mark {:?}, store {}, emptied {}", self.commit_mark, self.applied, self.copied)
    }
}

//! What a disk shows of its log while the node copies, so that a cold start need not wait for that.

use forewarn_consensus::Shown;
use forewarn_log::LogReader;

/// A log that meets its claim, and that only committed entries are added to.
pub struct OpeningLog {
    pub(crate) reader: LogReader,
    pub(crate) term: u64,
    pub(crate) copied: bool,
    /// Judged before the copy, after which the log no longer shows it.
    pub(crate) unused: bool,
    /// The index that the store has applied, if neither the log nor the node's note goes as far.
    pub(crate) unnoted: u64,
}

impl OpeningLog {
    /// `None` while the store shows entries that the answer could not name.
    pub fn shown(&self) -> Option<Shown> {
        let (shape, term, copied) = (self.reader.shape(), self.term, self.copied);
        let mark = self.reader.commit_mark().filter(|mark| shape.contains(*mark));
        let (last, committed) = (shape.last(), mark.unwrap_or_default());
        let unused = self.unused;
        (last.index >= self.unnoted).then_some(Shown { term, last, committed, copied, unused })
    }
}

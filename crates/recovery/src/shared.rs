//! What the rest of a node sees of its start, and what the start leaves to be watched until the node has
//! caught up.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use forewarn_consensus::Shown;
use forewarn_disk::{Disk, Fault};
use forewarn_log::{Log, LogReader, Remains};
use forewarn_types::LogId;
use forewarn_types::alarm::Alarm;
use parking_lot::{Mutex, RwLock};

use crate::machine::{Ballot, Outlook};
use crate::source::marked;
use crate::{Failure, Loss, Phase, Result, Source};

/// One for each run of a node.
pub struct Shared {
    pub(crate) disk: Disk,
    pub(crate) log_dir: PathBuf,
    outlook: Mutex<(Outlook, Option<LogReader>)>,
    /// The disk counts as emptied, and no durable mark says so.
    is_unmarked_empty: AtomicBool,
    has_unread: Arc<AtomicBool>,
    /// Remains that could not all be read.
    pub(crate) unread: Mutex<Option<Remains>>,
}

impl Shared {
    pub fn new(disk: Disk, log_dir: &Path) -> Self {
        Self {
            disk,
            log_dir: log_dir.into(),
            outlook: Mutex::default(),
            is_unmarked_empty: false.into(),
            has_unread: Arc::default(),
            unread: Mutex::default(),
        }
    }

    pub fn phase(&self) -> Phase {
        self.outlook.lock().0.phase
    }

    /// What keeps the start from going on, if anything does.
    pub fn waiting(&self) -> Option<Alarm> {
        self.outlook.lock().0.waiting.clone()
    }

    /// For what the node waits for before its start can begin.
    pub fn hold_up(&self, failure: Option<Failure>) {
        self.outlook.lock().0.report(failure);
    }

    /// Likewise, once its disk has failed for [`UNREADABLE_MS`](crate::UNREADABLE_MS). The start takes the vote back.
    pub fn vote_by_record(&self, remembered: LogId) {
        self.outlook.lock().0.ballot = Ballot::by_record(remembered).unwrap_or_default();
    }

    /// Where the log ended when the start last had to wait.
    pub fn waits_at(&self) -> Option<LogId> {
        self.outlook.lock().0.waits_at
    }

    /// What the disk then showed that the log had reached.
    pub fn claimed(&self) -> Option<LogId> {
        self.outlook.lock().0.claimed
    }

    /// What the node votes by in a cold start, until its data is open. `None` while it may not vote.
    pub fn shown(&self) -> Option<Shown> {
        let outlook = self.outlook.lock();
        let (Outlook { ballot, unnoted, .. }, log) = &*outlook;
        let shown = match *ballot {
            Ballot::None => return None,
            Ballot::Stuck { term, claim } => {
                let (last, committed) = (claim.best(), claim.committed);
                Shown { term, last, committed, copied: true, unused: false, is_stuck: true }
            }
            Ballot::Copying { term, unused } => {
                let log = log.as_ref()?;
                let (committed, last) = (marked(log).unwrap_or_default(), log.shape().last());
                Shown { term, last, committed, copied: self.is_emptied(), unused, is_stuck: false }
            }
        };
        (shown.last.index >= *unnoted).then_some(shown)
    }

    /// Whether sectors of the log's end cannot be read.
    pub fn has_unread(&self) -> bool {
        self.has_unread.load(SeqCst)
    }

    /// Whether the disk may lack what the node once acknowledged, so that consensus must count it as empty.
    pub fn is_emptied(&self) -> bool {
        self.is_unmarked_empty.load(SeqCst) || !matches!(self.loss(), Ok(None))
    }

    /// Has this run count its disk as emptied until it has caught up.
    pub fn count_as_emptied(&self) {
        self.is_unmarked_empty.store(true, SeqCst);
    }

    pub(crate) fn mark(&self, loss: Loss) -> Result<()> {
        // An attempt that failed in its last sync has left a record that is not durable.
        if self.is_unmarked_empty.swap(true, SeqCst) || self.loss()?.is_none() {
            Log::mark_loss(&self.log_dir, &self.disk, loss)?;
        }
        self.is_unmarked_empty.store(false, SeqCst);
        Ok(())
    }

    /// Fails only on a later version's. What cannot be read or migrated counts as a loss.
    pub(crate) fn adopt_record(&self) -> Result<()> {
        let _ = Log::migrate_marks(&self.log_dir, &self.disk);
        match self.loss() {
            Err(failure) if failure.fault() == Some(Fault::TooNew) => return Err(failure),
            Ok(None) | Err(_) => {}
            Ok(Some(loss)) => {
                tracing::warn!(?loss, "this disk counts as emptied while the node recovers")
            }
        }
        Ok(())
    }

    fn loss(&self) -> Result<Option<Loss>> {
        Ok(Log::loss(&self.log_dir, &self.disk)?)
    }

    /// Records that the node has caught up, so its log is its own again.
    pub fn caught_up(&self) -> Result<()> {
        self.is_unmarked_empty.store(false, SeqCst);
        let removed = Log::clear_loss(&self.log_dir, &self.disk);
        let remains = self.unread.lock().take().filter(Remains::is_claim_met);
        self.note_unread(false);
        remains.map_or(Ok(()), |mut it| it.discard())?;
        Ok(removed?)
    }

    /// For a running node: whether sectors that can be read again show entries that its log lacks. It
    /// must then start again, to take them up.
    pub fn has_found_entries(&self) -> Result<bool> {
        // The applier takes this lock, and a read may take seconds.
        let Some(mut remains) = self.unread.lock().clone() else { return Ok(false) };
        let read = remains.read_again();
        let mut kept = self.unread.lock();
        let Some(kept) = kept.as_mut() else { return Ok(false) };
        *kept = remains;
        let has_found = read? && !kept.is_claim_met();
        // Until the restart, the log still lacks them.
        self.note_unread(kept.has_unread() || !kept.is_claim_met());
        Ok(has_found)
    }

    /// What a node answers from once its start has ended.
    pub fn source(&self, log: &LogReader) -> Source {
        self.source_with(log, Remains::none(log))
    }

    pub(crate) fn source_with(&self, log: &LogReader, remains: Remains) -> Source {
        let (remains, has_unread) = (Arc::new(RwLock::new(remains)), self.has_unread.clone());
        Source { log: log.clone(), remains, has_unread }
    }

    pub(crate) fn note_unread(&self, has_unread: bool) {
        self.has_unread.store(has_unread, SeqCst);
    }

    pub(crate) fn publish(&self, outlook: &Outlook, log: Option<&LogReader>) {
        *self.outlook.lock() = (outlook.clone(), log.cloned());
    }
}

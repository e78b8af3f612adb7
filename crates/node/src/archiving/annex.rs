//! A node with no archive keeps all history, but its log can hold only whole blocks with no gap. Periods that have
//! lost their write sets, and those before a lost one, go to its *annex*.
//!
//! ```text
//! data/log/annex/       an archive of the first periods, with no head or checkpoint
//! data/log/annex/tip    "FWANNEX" and the version (1), a `Note`, CRC-32 of both
//! data/log/annex/made   see `annex/summaries.rs`
//! ```
//!
//! A replica cannot tell the cluster's log what it holds. So the note does. The node reads the annex to answer
//! clients, and to fill an archive once it has one. A peer that lacks history reads a member's note, and then its annex.

mod summaries;

use std::borrow::Cow;
use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use forewarn_archive::{Archive, Error, Result, Visit};
use forewarn_cluster::archives::{ArchiveId, Archives, Beginning, Finding, Job, SealId, Task};
use forewarn_recovery::holds;
use forewarn_rejoin::{Archived, Pace};
use forewarn_types::alarm::Alarm;
use forewarn_types::tagged::{self, Raw};
use forewarn_types::{Position, alarm};
use parking_lot::Mutex;

use super::{Archiver, InReach, Place, Reached};

const MAGIC: &[u8; 8] = b"FWANNEX\x01";
const NOTE_FILE: &str = "tip";
/// After a pass of the scrub, or a failure.
const PAUSE: Duration = Duration::from_secs(2);

/// With the newest period that was read back.
type Note = (ArchiveId, Option<Beginning>, Option<SealId>);

pub struct Annex {
    dir: PathBuf,
    place: Mutex<Place>,
    held: Mutex<Option<(Reached, Note)>>,
    made: Mutex<Option<summaries::Made>>,
    /// Other members' annexes, while this node lacks history.
    lent: Mutex<Vec<(Reached, Note)>>,
    /// The period that cannot be repaired, and why.
    damage: Mutex<Option<(u64, String)>>,
}

impl Annex {
    pub fn of(log_dir: &Path) -> io::Result<Self> {
        let dir = std::path::absolute(log_dir.join("annex"))?;
        let place = Place::new(dir.clone().into()).into();
        let (held, made, lent, damage) = Default::default();
        Ok(Self { dir, place, held, made, lent, damage })
    }

    pub fn reached(&self) -> Option<Reached> {
        self.held.lock().as_ref().map(|it| it.0.clone())
    }

    pub fn lent(&self) -> Vec<Reached> {
        self.lent.lock().iter().map(|it| it.0.clone()).collect()
    }

    /// The cluster's `state`, and each annex as one more archive.
    pub fn beside<'a>(&self, state: &'a Archives) -> Cow<'a, Archives> {
        let lent = Vec::from_iter(self.lent.lock().iter().map(|it| it.1));
        let notes = lent.into_iter().filter(|it| it.1 == state.beginning()).chain(self.note(state));
        notes.fold(Cow::Borrowed(state), |all, it| {
            Cow::Owned(all.with(it.0, it.2).summarised(it.0, self.summaries(&it)))
        })
    }

    /// Or 0.
    pub fn last_block(&self, state: &Archives) -> u64 {
        self.note(state).and_then(|it| it.2).map_or(0, |it| it.last_block)
    }

    pub fn alarm(&self) -> Option<Alarm> {
        let (period, why) = self.damage.lock().clone()?;
        Some(alarm!(ArchiveDamaged, "this node's annex lacks period {}", period).because(why))
    }

    /// A new beginning of history starts another chain of seals.
    fn note(&self, state: &Archives) -> Option<Note> {
        self.held.lock().as_ref().map(|it| it.1).filter(|it| it.1 == state.beginning())
    }
}

pub fn start(archiver: &Arc<Archiver>) -> io::Result<()> {
    // Without a sound note the node lacks those blocks, and reads them back or copies them again.
    let note = forewarn_config::read_sealed::<Note>(&archiver.annex.dir.join(NOTE_FILE), MAGIC);
    let open = |note| archiver.open_annex(Some(note)).map_err(|it| it.to_string());
    if let Err(why) = note.map_err(|it| it.to_string()).and_then(|it| it.map(open).transpose()) {
        tracing::error!("{why}");
    }
    if archiver.upkeep.archive.is_empty() && archiver.upkeep.scrub_rate.as_u64() > 0 {
        archiver.repeat(Archiver::scrub_annex)?;
    }
    summaries::start(archiver)?;
    archiver.repeat(Archiver::find_annexes)
}

impl Archiver {
    /// See [`forewarn_rejoin::Archived::annex`].
    pub(super) fn fill_annex(&self, base: Position, period: u64) -> Result<bool> {
        let state = self.own.ledger.cluster();
        let (all, beginning) = (state.archives(), state.archives().beginning());
        // A copy into the log also reads the end of the period before.
        let is_partial = |period| {
            all.thinned().is_some_and(|it| period <= it.period) || all.lost().contains(&period)
        };
        let is_given_up = beginning.is_some_and(|it| base.block <= it.after.block);
        if !is_given_up && !is_partial(period) && !is_partial(period.saturating_sub(1)) {
            return Ok(false);
        }
        let (id, _, mut tip) = self.open_annex(self.annex.note(all))?;
        while tip.is_none_or(|it| it.last_block <= base.block) {
            let next = tip.map_or(beginning.unwrap_or_default().period, |it| it.period + 1);
            let add = || self.visit_annex(id, Task::Add, next, self.upkeep.copy_rate.as_u64());
            let Finding::Whole(seal) = add().and_then(|_| add())? else {
                return Err(Error::NotKept(next));
            };
            tip = Some(seal);
            let note = (id, beginning, tip);
            self.own.disk.replace(self.annex.dir.join(NOTE_FILE), &tagged::seal(MAGIC, &note))?;
            self.annex.held.lock().iter_mut().for_each(|it| it.1 = note);
        }
        Ok(true)
    }

    /// The number of the period after its annex's last, or 0.
    pub fn annexed_periods(&self) -> u64 {
        let note = self.annex.note(self.own.ledger.cluster().archives());
        note.and_then(|it| it.2).map_or(0, |it| it.period + 1)
    }

    fn find_annexes(&self) {
        let state = self.own.ledger.cluster();
        let is_lacking =
            !holds(self.own.log.base(), self.cover().held) || self.annex.alarm().is_some();
        let asks = is_lacking && !state.archives().is_whole();
        let find = |owner| {
            let file = self.lenders.read(owner, NOTE_FILE).ok()??;
            let note: Note = tagged::unseal(MAGIC, &file).ok()?;
            Some((self.lenders.reach(owner, &self.cluster, state.archives(), note.0), note))
        };
        let others =
            state.nodes().ids().filter(|it| asks && *it != self.id && self.lenders.is_up(*it));
        let found = others.filter_map(find).collect();
        *self.annex.lent.lock() = found;
        std::thread::sleep(PAUSE);
    }

    /// Returns the `note` if it is of the archive that is there, or else an empty one.
    fn open_annex(&self, note: Option<Note>) -> Result<Note> {
        let (state, Annex { dir, place, held, .. }) = (self.own.ledger.cluster(), &*self.annex);
        self.own.disk.volume().create_dir_all(dir)?;
        self.own.disk.sync_dir(dir.join(".."))?;
        let reached = place.lock().reach(None, |objects| {
            let id = Archive::reach(objects.clone(), &self.cluster, Raw(rand::random()))?.id();
            Ok(Archive::known(objects, &self.cluster, state.archives(), id))
        })?;
        let empty = (reached.for_jobs.id(), state.archives().beginning(), None);
        let note = note.filter(|it| it.0 == empty.0).unwrap_or(empty);
        *held.lock() = Some((reached, note));
        Ok(note)
    }

    /// One pass. It starts at a random place, so frequent restarts do not leave the end unread.
    fn scrub_annex(&self) {
        let note = self.annex.note(self.own.ledger.cluster().archives());
        let Some((id, beginning, Some(tip))) = note else { return };
        let (first, rate) = (beginning.unwrap_or_default().period, self.upkeep.scrub_rate.as_u64());
        let damaged = self.annex.damage.lock().as_ref().map(|it| it.0.clamp(first, tip.period));
        let start = damaged.unwrap_or_else(|| rand::random_range(first..=tip.period));
        let mut damage = None;
        for period in (start..=tip.period).chain(first..start) {
            let failure = self.visit_annex(id, Task::Repair, period, rate).err();
            // If it has been emptied, it is filled again.
            if failure.is_some() && self.open_annex(note).is_ok_and(|it| it.0 != id) {
                return *self.annex.damage.lock() = None;
            }
            damage = damage.or(failure.map(|why| (period, why.to_string())));
            self.annex.damage.lock().clone_from(&damage);
        }
        std::thread::sleep(PAUSE);
    }

    fn visit_annex(
        &self,
        archive: ArchiveId,
        task: Task,
        period: u64,
        rate: u64,
    ) -> Result<Finding> {
        let (state, rate) = (self.own.ledger.cluster(), RefCell::new(Pace::new(rate)));
        let known = self.annex.beside(state.archives());
        known
            .get(&archive)
            .filter(|it| task != Task::Repair || it.has(period))
            .ok_or(Error::Overtaken)?;
        let visit = Visit {
            job: Job { archive, task, period, step: 0 },
            state: &known,
            archives: &Vec::from_iter(self.readable(&state).map(|it| it.for_jobs)),
            source: &self.own,
            pace: &|bytes| {
                rate.borrow_mut().pay(bytes);
                Ok(())
            },
        };
        let finding = visit.run().and_then(|(finding, why)| why.map_or(Ok(finding), Err))?;
        if let Finding::Unsummarised(_) = finding {
            *self.annex.made.lock() = None;
        }
        Ok(finding)
    }
}

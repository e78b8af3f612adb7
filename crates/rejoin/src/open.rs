//! Opening a node's data, after fetching whatever it lacks.
//!
//! Every attempt starts by looking at the folder, and every step leaves it fit for that look, so a
//! crash or a lost donor costs only the step under way.

mod copy;
mod spares;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use forewarn_block::Genesis;
use forewarn_ledger::{self as ledger, Ledger, check_seam_past, read_genesis};
use forewarn_log::{Log, LogReader, LogWriter, Remains};
use forewarn_store::Checkpoint;
use forewarn_types::{LogId, Position};
use parking_lot::RwLock;

use self::spares::Spares;
use crate::donor::{self, Turns};
use crate::folder;
use crate::mend::Mender;
use crate::protocol::{Part, Standing};
use crate::serve::serve_log;
use crate::standing_in::{Stage, Voter};
use crate::unreadable::PATIENCE;
use crate::unreadable::parts::Suspects;
use crate::{OpeningLog, Site, log};

const RETRY_DELAY: Duration = Duration::from_millis(250);

pub struct Opened {
    pub writer: LogWriter,
    pub reader: LogReader,
    pub ledger: Ledger,
    /// The log came from a peer, or lost an unreadable last write, and this node has not caught up
    /// since. It may lack what the node once promised, so consensus must count the disk as empty.
    pub copied: bool,
}

/// What is in the genesis and store folders. `None` is a manifest or record that is lost.
struct Survey {
    genesis: Option<Genesis>,
    genesis_is_whole: bool,
    store: Option<OwnStore>,
    /// They are there, and stay until they have been replaced.
    unreadable: Vec<Part>,
}

struct OwnStore {
    position: Position,
    bytes: u64,
    lacking: Vec<Part>,
}

impl Site {
    /// Blocks until the data is whole, however long its peers take to appear. It fails only on
    /// what no peer can put right. The process may end at any point meanwhile.
    /// `stand_in` is called before the first copy, or wait for the disk or the log. `remembered` is an entry that
    /// the node once applied.
    pub fn open(
        self: &Arc<Self>,
        options: &ledger::Options,
        remembered: LogId,
        stand_in: impl FnOnce(OpeningLog),
    ) -> Result<Opened> {
        self.patiently(|| folder::remove_all(&self.disk, &self.offers()))?;
        self.remove_drafts();
        let mut voter = Voter::new(self, remembered, stand_in);
        let survey = self.patiently_or(|it| voter.note_failure(it), || self.survey())?;
        voter.applied = survey.applied();
        voter.fall_silent();
        let (mut writer, reader, remains) =
            self.patiently_or(|it| voter.note_failure(it), || self.open_log(survey.block()))?;
        // Judged now, since a log that has been mended or copied would no longer show it.
        let reach = remains.claim().best().max(reader.shape().last());
        if reach < remembered || reach.index < survey.applied() {
            tracing::warn!("the log is older than what this node once applied");
            self.patiently_or(|it| voter.note_failure(it), || self.mark_emptied())?;
        }
        writer.set_segment_bytes(self.upkeep.segment.as_u64());
        let remains = Arc::new(RwLock::new(remains));
        let served = (reader.clone(), remains.clone());
        self.peers.serve(move |_, call| serve_log(&served.0, &served.1, call));
        let mender = Mender::new(self, &reader, remains);
        while let Err(error) = mender.mend(&mut writer, survey.applied()) {
            if !is_out_of_room(&error) {
                voter.fall_silent();
            }
            voter.note_failure(is_out_of_room(&error));
            self.wait_out(&error, &reader);
        }
        voter.fall_silent();
        self.end_pause();
        let (term, unnoted) = (writer.term(), voter.unnoted());
        let unused = reader.shape().is_unused(term);
        let mut begin_copying = || {
            let (reader, copied) = (reader.clone(), self.is_emptied());
            voter.show(Stage::Copying { reader, term, copied, unused })
        };
        if let Some(applied) = survey.applied_if_whole(&reader)
            && let Some(donor) = donor::find(self, applied).into_iter().next()
            && self.is_far_behind(&donor)
            // In a cold start, the others may be waiting for this very log.
            && (donor.description.standing < Standing::Recovering
                || donor.description.position.index > reader.end().index)
        {
            begin_copying();
            if let Err(error) = self.fetch(donor, &survey, &mut writer, &reader) {
                tracing::warn!("the leader will have to send the log: {error:#}");
            }
        }
        let (mut turns, mut suspects) = (Turns::default(), Suspects::noted(self));
        let mut spares = Spares::default();
        loop {
            let unreadable = suspects.confirm(self);
            let survey = Survey { unreadable, ..self.patiently(|| self.survey())? };
            let is_lacking = survey.applied_if_whole(&reader).is_none();
            let attempt = if is_lacking || suspects.take_attempt() {
                begin_copying();
                let applied = survey.applied();
                let fetch = |donor| self.fetch(donor, &survey, &mut writer, &reader);
                match turns.take(self, applied, fetch) {
                    Err(first) if reader.end().index < applied => {
                        mender.reach_store(&mut writer, applied).context(format!("{first:#}"))
                    }
                    fetched => fetched.inspect_err(|it| self.make_room(it, &survey.unreadable)),
                }
            } else {
                match Ledger::open(&self.data, self.disk.clone(), reader.clone(), options.clone()) {
                    Ok(ledger) => {
                        folder::remove_all(&self.disk, &self.staging())?;
                        folder::remove_all(&self.disk, &self.set_aside())?;
                        suspects.settle(self)?;
                        let copied = self.is_emptied();
                        self.disk.volume().check_in_place()?;
                        return Ok(Opened { writer, reader, ledger, copied });
                    }
                    Err(ledger::Error::Log(error @ forewarn_log::Error::Damaged { index, .. })) => {
                        log::repair(self, &reader, index).context(error)
                    }
                    Err(ledger::Error::Log(error))
                        if let Some(index) = reader.damage().filter(|_| error.is_failed_read()) =>
                    {
                        log::repair(self, &reader, index).context(error)
                    }
                    Err(error @ ledger::Error::OtherHistory(_)) => {
                        self.patiently(|| self.mark_emptied())?;
                        if unnoted == 0 {
                            begin_copying();
                        }
                        let applied = survey.applied();
                        match self.replace_end(&mender, &mut turns, &mut writer, &reader, applied) {
                            Ok(true) => Ok(()),
                            Ok(false) => Err(error.into()),
                            Err(cause) => Err(cause.context(error)),
                        }
                    }
                    Err(ledger::Error::Store(error)) if self.discard_damaged(&error) => Ok(()),
                    Err(error) => match anyhow::Error::new(error).context("cannot open the ledger")
                    {
                        error if may_pass(&error) => Err(error),
                        error => return Err(error),
                    },
                }
            };
            match attempt {
                Ok(()) => self.end_pause(),
                Err(error) => {
                    // A repair that needs it asks again.
                    let _ = writer.seal_if_asked();
                    // The archive may be away for long, and a cold start waits for every node.
                    if unnoted == 0 {
                        begin_copying();
                    }
                    match spares.take_back(self) {
                        Ok(()) => self.wait_out(&error, &reader),
                        Err(cause) => self.wait_out(&cause.context(format!("{error:#}")), &reader),
                    }
                }
            }
        }
    }

    /// For a log that is not the store's. It may be an old one whose dead end reaches the store, so only
    /// its commit mark is believed. False if the cluster has the same entry at `applied`: the store is
    /// then of another history, and is kept for the operator.
    fn replace_end(
        &self,
        mender: &Mender,
        turns: &mut Turns,
        writer: &mut LogWriter,
        reader: &LogReader,
        applied: u64,
    ) -> Result<bool> {
        let before = reader.shape().id_at(applied);
        let is_replaced = || !reader.shape().contains(before);
        // In a stopped cluster no donor may have committed that far, so a failure here ends nothing.
        let _ = turns.take(self, applied, |mut it| log::copy(&mut it, writer, reader, 0, drop));
        if !is_replaced() {
            mender.reach_store(writer, applied)?;
        }
        Ok(is_replaced())
    }

    /// Repeats `attempt` while the disk is full or failing.
    fn patiently<T>(&self, attempt: impl Fn() -> Result<T>) -> Result<T> {
        self.patiently_or(drop, attempt)
    }

    /// The same, and tells `failed` each time whether the device has failed reads, or lacked room, for long.
    fn patiently_or<T>(
        &self,
        mut failed: impl FnMut(bool),
        attempt: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt() {
                Err(error) if may_pass(&error) && began.elapsed() < PATIENCE => {
                    failed(false);
                    self.pause(&error);
                }
                Err(error) if may_pass(&error) => {
                    failed(is_out_of_room(&error) || io_kind(&error) == Some(failing()));
                    match self.blank_bad_sectors(&error) {
                        Ok(()) => self.pause(&error),
                        Err(cause) => self.pause(&cause.context(format!("{error:#}"))),
                    }
                }
                outcome => return outcome,
            }
        }
    }

    fn wait_out(&self, error: &anyhow::Error, log: &LogReader) {
        *self.waits_at.lock() = Some(log.shape().last());
        self.pause(error);
    }

    /// Says what is lacking, unless that is no news, and pauses before the next attempt.
    pub fn pause(&self, error: &anyhow::Error) {
        let failure = crate::alarms::of_start(error);
        if self.waiting.lock().replace(failure.clone()).as_ref() != Some(&failure) {
            tracing::warn!("{failure}");
        }
        std::thread::sleep(RETRY_DELAY);
    }

    pub fn end_pause(&self) {
        self.waiting.lock().take();
    }

    fn survey(&self) -> Result<Survey> {
        let genesis = match read_genesis(&self.data) {
            Ok(genesis) => Some(self.own_genesis(genesis)?),
            Err(_) => None,
        };
        let genesis_parts = manifest(&self.folders.genesis)?.map(folder::parts);
        let genesis_is_whole = genesis.is_some()
            && genesis_parts
                .is_some_and(|it| folder::lacking(&self.folders.genesis, &it).is_empty());
        let store = manifest(&self.folders.store)?.map(|checkpoint| {
            let (position, parts) = (checkpoint.position, folder::parts(checkpoint));
            let bytes = parts.iter().map(|part| part.bytes).sum();
            OwnStore { position, bytes, lacking: folder::lacking(&self.folders.store, &parts) }
        });
        Ok(Survey { genesis, genesis_is_whole, store, unreadable: Vec::new() })
    }

    fn own_genesis(&self, genesis: Genesis) -> Result<Genesis> {
        let (found, configured) = (genesis.identity(), self.genesis);
        ensure!(
            found == configured,
            "the data is of another genesis, {found}; the configuration names {configured}"
        );
        Ok(genesis)
    }

    /// The store vouches for the blocks up to `applied`.
    fn open_log(&self, applied: u64) -> Result<(LogWriter, LogReader, Remains)> {
        let dir = &self.folders.log;
        let opened = match Log::salvage(dir, self.disk.clone()) {
            Err(forewarn_log::Error::Missing(_)) => {
                Log::create_empty(dir).and_then(|()| Log::salvage(dir, self.disk.clone()))
            }
            opened => opened,
        };
        let (writer, reader) = opened.context("cannot open the log")?;
        // Before any peer can mend its log by this one. Any other failure is met again later.
        if let Err(seam @ ledger::Error::Seam(number)) = check_seam_past(0, &reader) {
            if reader.clone().set_aside_if_stale()? {
                tracing::error!(
                    "block {number} does not follow the one before; both segments will be rebuilt"
                );
                return self.open_log(applied);
            }
            ensure!(number - 1 <= applied, seam);
        }
        let remains = Remains::open(&reader).context("cannot read the log's remains")?;
        if reader.end().index == 0 && remains.claim().last.index == 0 {
            tracing::warn!("there is no log: this node will copy its data from a peer");
            self.mark_emptied()?;
        }
        Ok((writer, reader, remains))
    }
}

impl Survey {
    fn applied(&self) -> u64 {
        self.store.as_ref().map_or(0, |store| store.position.index)
    }

    fn block(&self) -> u64 {
        self.store.as_ref().map_or(0, |store| store.position.block)
    }

    /// The index that the store has applied, if the ledger has all that it needs to open.
    fn applied_if_whole(&self, log: &LogReader) -> Option<u64> {
        let applied = self.store.as_ref().filter(|store| store.lacking.is_empty())?.position.index;
        (self.genesis_is_whole && log.end().index >= applied.max(1)).then_some(applied)
    }
}

/// `None` if it is missing or damaged. Any other failure says nothing of the store, which is kept.
fn manifest(dir: &Path) -> Result<Option<Checkpoint>> {
    match Checkpoint::read(dir) {
        Ok(checkpoint) => Ok(Some(checkpoint)),
        Err(forewarn_store::Error::Damaged { .. }) => Ok(None),
        Err(forewarn_store::Error::Io(error)) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Whether the disk is full, failing or has turned read-only, or the archive hangs. A folder that is set up
/// wrongly stays so. One with a stranger's segment does too, but a node that has ended shows no alarm.
fn may_pass(error: &anyhow::Error) -> bool {
    is_out_of_room(error)
        || io_kind(error).is_some_and(|it| {
            [ErrorKind::TimedOut, ErrorKind::ReadOnlyFilesystem, failing()].contains(&it)
        })
        || matches!(error.downcast_ref(), Some(ledger::Error::Seam(_)))
}

fn is_out_of_room(error: &anyhow::Error) -> bool {
    io_kind(error).is_some_and(forewarn_disk::is_out_of_room)
}

/// The kind of `EIO` has no name.
fn failing() -> ErrorKind {
    io::Error::from(rustix::io::Errno::IO).kind()
}

fn io_kind(error: &anyhow::Error) -> Option<ErrorKind> {
    io_cause(error).map(io::Error::kind)
}

pub(crate) fn io_cause(error: &anyhow::Error) -> Option<&io::Error> {
    use {forewarn_log::Error as LogError, forewarn_store::Error as StoreError};
    let of_ledger = error.downcast_ref::<ledger::Error>();
    match (of_ledger, error.downcast_ref(), error.downcast_ref()) {
        (Some(ledger::Error::Log(LogError::Io(it))), ..) | (_, Some(LogError::Io(it)), _) => {
            Some(it)
        }
        (Some(ledger::Error::Store(StoreError::Io(it))), ..) | (.., Some(StoreError::Io(it))) => {
            Some(&**it)
        }
        (Some(ledger::Error::Genesis { cause, .. }), ..) => Some(cause),
        _ => error.downcast_ref::<io::Error>(),
    }
}

#[test]
fn a_failed_read_of_the_genesis_record_is_waited_out() {
    let opening = |cause: io::Error| {
        anyhow::Error::new(ledger::Error::Genesis { path: "chain".into(), cause })
            .context("opening")
    };
    assert!(may_pass(&opening(rustix::io::Errno::IO.into())));
    assert!(!may_pass(&opening(ErrorKind::PermissionDenied.into())));
}

#[test]
fn a_volume_that_has_turned_read_only_is_waited_for() {
    let error = forewarn_log::Error::Io(rustix::io::Errno::ROFS.into());
    assert!(may_pass(&anyhow::Error::new(error).context("cannot open the log")));
}

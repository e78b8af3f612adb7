//! `data/rejoin/parts/`, where parts are gathered before any store names them.
//!
//! A part under its own name is whole, checked and durable. `NAME.partial` is the start of one,
//! from which a later attempt goes on, with any donor that has that part.

use std::collections::{BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::ScopedJoinHandle;
use std::time::Duration;
use std::{fs, thread};

use bytes::Bytes;
use forewarn_disk::{Disk, Priority};
use forewarn_ledger::Folders;
use forewarn_recovery::{CHUNK_BYTES, Context, Failure, Result};
use forewarn_types::{NodeId, start_thread};
use parking_lot::Mutex;

use crate::Report;
use crate::donor::Donor;
use crate::failures::of_store;
use crate::folder::{self, holds};
use crate::protocol::{Offer, Part};

/// More unsynced writes than this would hold back every other sync on the device.
const SYNC_BYTES: u64 = 4 << 20;
/// For each donor: one that arrives, one that is synced, and one that is checked.
const PARTS_AT_ONCE: usize = 3;

/// At the default rate, these fill most of a 10 Gbit/s network.
const DONORS_MAX: usize = 4;
/// A shorter copy is not worth more donors' checkpoints, nor the risk of waiting for one that hangs.
const LONG_COPY: Duration = Duration::from_secs(2);

struct Work<'a> {
    /// Parts that no donor is sending, from the smallest.
    lacking: VecDeque<&'a Part>,
    copied: u64,
    report: Report,
}

pub struct Pool<'a> {
    disk: &'a Disk,
    pub dir: PathBuf,
}

/// How much of `part` the pool in `dir` has.
pub fn gathered_bytes(dir: &Path, part: &Part) -> u64 {
    let path = dir.join(&part.name);
    let found = path.metadata().or_else(|_| path.with_added_extension("partial").metadata());
    found.map_or(0, |file| file.len())
}

impl<'a> Pool<'a> {
    /// Keeps, and takes from the node's own folders, what it can of `wanted`, and drops the rest.
    pub fn open(
        disk: &'a Disk,
        dir: PathBuf,
        own: Option<&Folders>,
        wanted: &BTreeSet<Part>,
    ) -> Result<Self> {
        fs::create_dir_all(&dir).context(format_args!("cannot create {}", dir.display()))?;
        let names: BTreeSet<&str> = wanted.iter().map(|part| &*part.name).collect();
        for file in fs::read_dir(&dir)? {
            let file = file?;
            if !names.contains(file.file_name().to_string_lossy().trim_end_matches(".partial")) {
                folder::remove(disk, &file.path())?;
            }
        }
        for own in own.into_iter().flat_map(|own| [&own.genesis, &own.store]) {
            let is_taken = |part: &&Part| holds(own, part) && !holds(&dir, part);
            let held: Vec<Part> = wanted.iter().filter(is_taken).cloned().collect();
            folder::link(disk, own, &dir, &held)?;
        }
        Ok(Self { disk, dir })
    }

    /// Gives up its links to these files, so that they are fetched again. The files stay.
    pub fn distrust(&self, files: &[PathBuf]) -> Result<()> {
        for file in files {
            let link = self.dir.join(file.file_name().unwrap_or_default());
            if folder::is_same_file(file, &link) {
                folder::remove(self.disk, &link)?;
            }
        }
        Ok(())
    }

    /// Fetches what it lacks of `wanted`, all of which `donor` offers. In a long copy, other donors
    /// from `find_others` share the work. Each has the genesis, and perhaps more.
    pub fn fill(
        &self,
        donor: &mut Donor,
        wanted: &BTreeSet<Part>,
        find_others: impl FnOnce(usize) -> Vec<Donor>,
    ) -> Result<()> {
        let mut lacking: Vec<&Part> = wanted.iter().filter(|it| !holds(&self.dir, it)).collect();
        lacking.sort_by_key(|part| part.bytes);
        let total: u64 = lacking.iter().map(|part| part.bytes).sum();
        let others = if donor.time_for(total) > LONG_COPY {
            find_others(DONORS_MAX - 1)
        } else {
            Vec::new()
        };
        let report = Report::new("copying state", "MB", total >> 20);
        let work = Mutex::new(Work { lacking: lacking.into(), copied: 0, report });
        thread::scope(|scope| {
            let assist = |mut other: Donor| {
                if let Err(error) = self.assist(&mut other, &work) {
                    tracing::warn!("going on without node {}: {error:#}", other.id);
                }
            };
            let start = |other| start_thread(scope, "copy", move || assist(other));
            let others: Vec<_> = others.into_iter().map(start).collect();
            // The small parts are the recent ones, which no other donor has.
            let mut lead = || loop {
                let is_alone = others.iter().all(|other| other.is_finished());
                self.fetch_each(donor, &work, VecDeque::pop_front)?;
                if is_alone {
                    return Result::<()>::Ok(());
                }
                donor.idle()?;
            };
            // The next attempt has another checkpoint, so the others must not go on with this one.
            lead().inspect_err(|_| work.lock().lacking.clear())
        })?;
        Ok(self.disk.sync_dir(&self.dir)?)
    }

    /// Fetches parts that `donor` happens to have, the largest first.
    fn assist(&self, donor: &mut Donor, work: &Mutex<Work>) -> Result<()> {
        let Offer { genesis, store, .. } = donor.offer()?;
        let offered: BTreeSet<Part> = genesis.parts.into_iter().chain(store.parts).collect();
        self.fetch_each(donor, work, |lacking| {
            lacking.remove(lacking.iter().rposition(|&part| offered.contains(part))?)
        })
    }

    /// Fetches the parts that `take` chooses. Each is written, synced and checked while later ones arrive.
    /// After a failure, those that were not accepted are lacking again.
    fn fetch_each<'p>(
        &self,
        donor: &mut Donor,
        work: &Mutex<Work<'p>>,
        take: impl Fn(&mut VecDeque<&'p Part>) -> Option<&'p Part>,
    ) -> Result<()> {
        let (id, next) = (donor.id, || take(&mut work.lock().lacking));
        thread::scope(|scope| {
            let (mut storing, mut stored, mut read) = (VecDeque::new(), Ok(()), Ok(()));
            let finish =
                |donor: &mut Donor, (part, thread): (_, ScopedJoinHandle<Result<bool>>)| {
                    let ended = if thread.is_finished() {
                        thread.join()
                    } else {
                        donor.while_busy(|| thread.join())
                    };
                    let accepted = ended.expect("a write does not panic");
                    if !matches!(accepted, Ok(true)) {
                        work.lock().lacking.push_front(part);
                    }
                    accepted.map(drop)
                };
            while stored.is_ok()
                && read.is_ok()
                && let Some(part) = next()
            {
                let start = self.partial(part).metadata().map_or(0, |it| it.len());
                // Chunks go on arriving while a sync is waited for.
                let (sender, chunks) = mpsc::sync_channel(SYNC_BYTES as usize / CHUNK_BYTES);
                let store = move || match self.write(part, start, chunks, work)? >= part.bytes {
                    true => self.accept(id, part).map(|()| true),
                    false => Ok(false),
                };
                storing.push_back((part, start_thread(scope, "copy-write", store)));
                read = donor
                    .read(part, start, move |_, chunk| sender.send(chunk).map_err(Failure::other));
                if storing.len() == PARTS_AT_ONCE {
                    stored = storing.pop_front().map_or(Ok(()), |it| finish(donor, it));
                }
            }
            for last in storing {
                stored = stored.and(finish(donor, last));
            }
            stored.and(read)
        })
    }

    fn partial(&self, part: &Part) -> PathBuf {
        self.dir.join(&part.name).with_added_extension("partial")
    }

    /// Durably adds the `chunks` to what there is of `part`, which ends at `start`. Returns its new end.
    fn write(
        &self,
        part: &Part,
        start: u64,
        chunks: mpsc::Receiver<Bytes>,
        work: &Mutex<Work>,
    ) -> Result<u64> {
        let (file, mut end) =
            (self.disk.overwrite(self.partial(part), Priority::Background)?, start);
        for chunk in chunks {
            if end % SYNC_BYTES < chunk.len() as u64 && end > start {
                file.sync()?;
            }
            file.write_all_at(&chunk, end)?;
            end += chunk.len() as u64;
            // This starts the write to the disk, which the next sync then hardly waits for.
            file.uncache_before(end);
            let Work { copied, report, .. } = &mut *work.lock();
            *copied += chunk.len() as u64;
            report.show(*copied >> 20);
        }
        Ok(file.sync().map(|()| end)?)
    }

    /// Checks a part that has been fetched from node `id`, and gives it its name.
    fn accept(&self, id: NodeId, part: &Part) -> Result<()> {
        let (path, partial) = (self.dir.join(&part.name), self.partial(part));
        if let Err(error) = forewarn_store::check_part(self.disk, &partial, drop) {
            folder::remove(self.disk, &partial)?;
            return Err(of_store(error))
                .context(format_args!("the copy from node {id} is unsound"));
        }
        Ok(fs::rename(&partial, &path)?)
    }
}

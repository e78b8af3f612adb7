//! Does one job. Uploading, reading back, scrubbing and repairing are all the same thing: work out what a
//! period's objects must be, read each, and write those that are missing or wrong.

use std::cell::Cell;
use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use forewarn_cluster::archives::{Archives, Finding, Job, SealId, Task};

use crate::archive::{Name, from_any};
use crate::parallel::in_parallel;
use crate::seal::{copies, walk};
use crate::{Archive, Error, Result, Seal, Source, checkpoint, part, period, summaries, thin};

/// The most periods that are made from the log to get one lost seal back. Their seals stay in memory.
const REMADE_MAX: u64 = 4096;
/// The most stored seals that are tried as the one before. Only a node with a wrong log stores a wrong one.
const GUESSES_MAX: usize = 64;

/// An object of this size gets a thread.
const LARGE_BYTES: usize = 256 << 10;

pub struct Visit<'a> {
    pub job: Job,
    /// As it was when the job was given.
    pub state: &'a Archives,
    /// All that the node reaches, with the job's among them.
    pub archives: &'a [Archive],
    pub source: &'a dyn Source,
    /// Told how many bytes were read or written, and may wait. It ends the job with [`Error::Overtaken`].
    pub pace: &'a dyn Fn(u64) -> Result<()>,
}

struct Visitor<'a> {
    visit: &'a Visit<'a>,
    target: &'a Archive,
    has_written: Cell<bool>,
}

impl Visit<'_> {
    /// An error says nothing of the period. [`Finding::Damaged`] comes with the reason.
    pub fn run(&self) -> Result<(Finding, Option<Error>)> {
        let target = self.archives.iter().find(|it| it.id() == self.job.archive);
        let target = target.ok_or_else(|| Error::NotHeld(format!("period {}", self.job.period)))?;
        let visitor = Visitor { visit: self, target, has_written: false.into() };
        // Before, so that nothing fills a bare mount point. After, so that the finding is of this archive.
        target.confirm()?;
        let left = |seal| match visitor.has_written.get() {
            true => Finding::Written(seal),
            false => Finding::Whole(seal),
        };
        let holding = self.state.get(&target.id()).expect("it gave the job");
        let outcome = match (self.job.task, holding.checkpoints.offer) {
            (Task::Add, _) => visitor.add()?.map(left),
            (Task::Scrub | Task::Repair, _) => match visitor.repair()? {
                // Its share of the shards serves the other periods.
                Err(_) if self.state.lost().contains(&self.job.period) => Ok(or_given_up(
                    summaries::scrub(self, target, holding).map(|_| Finding::Damaged),
                )?),
                Err(why) => Err(why),
                Ok(seal) => Ok(or_given_up(summaries::scrub(self, target, holding).map(
                    |is_new| {
                        if is_new { Finding::Written(seal) } else { left(seal) }
                    },
                ))?),
            },
            (Task::Summarise, _) => Ok(or_given_up(summaries::work(self, target, holding))?),
            (Task::Thin, _) => {
                let limit = self.state.thinning_limit().expect("it gave the job");
                Ok(thin::work(self, target, holding, limit)?)
            }
            (Task::Review, _) => Ok(checkpoint::review(self, target, holding)?),
            // A failure is reported too. That ends the step, so the next job deletes what this one left.
            (_, None) => checkpoint::make(self, target, holding, checkpoint::TAIL_BYTES_MAX)
                .map(Finding::Made),
            (_, Some((id, _))) => match checkpoint::check(self, target, id) {
                Err(unsure @ Error::Io(_)) => return Err(unsure),
                checked => checked.map(|()| Finding::Sound),
            },
        };
        if self.job.task == Task::Scrub && matches!(outcome, Ok(Finding::Whole(_))) {
            match thin::release(self, target, holding, self.job.period) {
                Ok(()) | Err(Error::Overtaken) => {}
                Err(why) => {
                    tracing::warn!("period {} keeps its write sets: {why}", self.job.period)
                }
            }
        }
        target.confirm()?;
        match outcome {
            Ok(finding) => Ok((finding, None)),
            Err(Error::Overtaken) => Err(Error::Overtaken),
            Err(why) => Ok((Finding::Damaged, Some(why))),
        }
    }
}

fn or_given_up(outcome: Result<Finding>) -> Result<Finding> {
    match outcome {
        Err(why @ Error::Unsummarised(summary)) => {
            tracing::warn!("{why}");
            Ok(Finding::Unsummarised(summary))
        }
        outcome => outcome,
    }
}

/// Reads all of a period's object, or of what thinning has left. `None` if it is missing or wrong.
fn held_bytes(archive: &Archive, name: &Name) -> Result<Option<usize>> {
    match archive.read_either(name) {
        Err(error) if error.needs_repair() => Ok(None),
        read => read.map(|it| Some(it.1.len())),
    }
}

/// [`from_any`], unless the object's period `is_lost`. One archive's word that it lacks it then outweighs another's
/// silence, which may last: a leader takes no replica's call. The scrub asks again.
fn from_any_unless<'a, T>(
    is_lost: bool,
    archives: impl IntoIterator<Item = &'a Archive>,
    name: Name,
    mut read: impl FnMut(&Archive) -> Result<T>,
) -> Result<T> {
    let mut is_lacked = false;
    let note = |it: &Archive| read(it).inspect_err(|error| is_lacked |= error.needs_repair());
    from_any(archives, name, note).map_err(|error| {
        match is_lost && is_lacked && !error.needs_repair() {
            true => Error::Damaged(name.to_string()),
            false => error,
        }
    })
}

type Push<'a> = &'a mut dyn FnMut((Name, Option<Bytes>), bool) -> Result<()>;

/// The inner error is why damage stays.
type Outcome = Result<Result<SealId>>;

impl Visitor<'_> {
    fn add(&self) -> Outcome {
        let Visit { job, source, .. } = *self.visit;
        let bridge = self.visit.state.bridge_over(job.period);
        let previous = match self.tip(self.target).map(|it| self.target.seal(it)) {
            Some(Err(it))
                if it.needs_repair() && self.visit.state.lost().contains(&(job.period - 1)) =>
            {
                return self.copy().map(Ok);
            }
            Some(Err(damage)) if damage.needs_repair() => return Ok(Err(damage)),
            read => read.transpose()?,
        };
        let made = self.ensure(|push| match bridge {
            Some(bridge) => Ok(Seal::lost(bridge, job.period)),
            None => period::make(source, job.period, |name, it| {
                let is_large = it.len() >= LARGE_BYTES;
                push((name, Some(it)), is_large)
            }),
        });
        let seal = match made {
            Err(Error::Io(_)) if self.later_tips().next().is_some() => {
                return self.copy().map(Ok);
            }
            made => made?.after(previous.as_ref()),
        };
        let mut both = copies(seal.id()).into_iter();
        self.ensure(|push| both.try_for_each(|name| push((name, Some(seal.encode())), false)))?;
        Ok(Ok(seal.id()))
    }

    /// Adds a period that the node lacks, from archives that hold it.
    fn copy(&self) -> Result<SealId> {
        let period = self.visit.job.period;
        let (id, seal) = self.seal_from_holders()?;
        let is_lost = self.visit.state.lost().contains(&period);
        let seal = match seal {
            Err(error) if is_lost && error.needs_repair() => return Ok(id),
            seal => seal?,
        };
        self.ensure(|push| seal.names().try_for_each(|it| push((it, None), seal.parts.len() > 1)))?;
        Ok(id)
    }

    fn repair(&self) -> Outcome {
        let Visit { job, source, .. } = *self.visit;
        let tip = self.tip(self.target).expect("only what is held is looked after");
        let is_damaged = Cell::new(false);
        let note = |name: &Name| {
            tracing::warn!("an archive's {} is missing or damaged", name.in_periods());
            metrics::counter!("forewarn_archive_damaged_objects_total").increment(1);
            is_damaged.set(true);
        };
        // The seals on the way are repaired too, since without them the archive cannot give this period.
        let step = |id: SealId| match self.target.read(&id.into()) {
            Err(error) if error.needs_repair() => {
                note(&id.into());
                let found = from_any(self.visit.archives, Name::from(id), |it| it.seal(id));
                let from_objects = |why| match self
                    .target
                    .seal_from_objects(id.into(), &|it| source.hash_of(it))
                {
                    Ok(Some(seal)) => Ok(seal.encode()),
                    _ => Err(why),
                };
                let bytes = found
                    .map(|it| it.encode())
                    .or_else(|_| self.remake(id))
                    .or_else(from_objects)?;
                self.write(&id.into(), bytes.clone())?;
                Seal::decode(&bytes)
            }
            read => Seal::decode(&read?),
        };
        let repaired = walk(tip, |it| it.period >= job.period, step).and_then(|seal| {
            let mut lost = Vec::new();
            for name in seal.names() {
                if !self.holds(&name)? {
                    note(&name);
                    let is_seal = copies(seal.id()).contains(&name);
                    let borrow = || {
                        self.borrow(&name).ok().or_else(|| Some((name, self.splice(&seal, &name)?)))
                    };
                    match if is_seal { Some((name, seal.encode())) } else { borrow() } {
                        Some((name, bytes)) => self.write(&name, bytes)?,
                        None => lost.push(name),
                    }
                }
            }
            if !lost.is_empty() {
                period::make(source, job.period, |name, bytes| {
                    let is_lost = lost.extract_if(.., |it| *it == name).count() > 0;
                    if is_lost { self.write(&name, bytes) } else { Ok(()) }
                })?;
            }
            if lost.is_empty() { Ok(seal.id()) } else { Err(Error::Differs(job.period)) }
        });
        if is_damaged.get() { Ok(repaired) } else { repaired.map(Ok) }
    }

    /// Makes a seal that no archive has. That takes the seal before, which only the lost one names. So any
    /// that is stored is tried, going back until the result has the right digest.
    fn remake(&self, id: SealId) -> Result<Bytes> {
        let (mut unlinked, mut guesses) = (Vec::new(), 0);
        let first = self.visit.state.beginning().unwrap_or_default().period;
        for period in (id.period.saturating_sub(REMADE_MAX).max(first)..=id.period).rev() {
            let pace = |_, bytes: Bytes| (self.visit.pace)(bytes.len() as u64);
            unlinked.push(period::make(self.visit.source, period, pace)?);
            let stored = period
                .checked_sub(1)
                .filter(|it| *it >= first)
                .map(|it| self.stored_seals(it).map(Some).collect());
            for previous in stored.unwrap_or(vec![None]) {
                let link = |last: Option<Seal>, it: &Seal| Some(it.clone().after(last.as_ref()));
                match unlinked.iter().rfold(previous, link) {
                    Some(seal) if seal.id() == id => return Ok(seal.encode()),
                    _ if guesses == GUESSES_MAX => return Err(Error::Differs(id.period)),
                    _ => guesses += 1,
                }
            }
        }
        Err(Error::Differs(id.period))
    }

    fn stored_seals(&self, period: u64) -> impl Iterator<Item = Seal> {
        self.visit.archives.iter().flat_map(move |archive| {
            let names = archive.seals(period).unwrap_or_default().into_iter().take(GUESSES_MAX);
            let seals = names.flat_map(|name| Seal::decode(&archive.read(&name)?));
            seals.filter(move |it| it.period == period)
        })
    }

    fn tip(&self, archive: &Archive) -> Option<SealId> {
        self.visit.state.get(&archive.id())?.tip
    }

    /// One may have the target's id, if that is a copy of it.
    fn others(&self) -> impl Iterator<Item = &Archive> {
        self.visit.archives.iter().filter(|it| !std::ptr::eq(*it, self.target))
    }

    /// The newest seals of the archives that hold the job's period. A shared one that is lost comes last: an
    /// operator may have put its objects into the target, from a backup.
    fn later_tips(&self) -> impl Iterator<Item = SealId> {
        let lost = self.visit.state.iter().filter(|(_, it)| it.nodes.is_empty() && !it.is_volume);
        let tips = self.others().map(|it| self.tip(it)).chain(lost.map(|(_, it)| it.tip));
        tips.flatten().filter(|it| it.period >= self.visit.job.period)
    }

    /// A later seal names it, even if it cannot be read itself.
    fn seal_from_holders(&self) -> Result<(SealId, Result<Seal>)> {
        let period = self.visit.job.period;
        let from = |mut last: SealId| {
            let seal = walk(
                last,
                |it| it.period >= period,
                |id| {
                    last = id;
                    let is_lost = self.visit.state.lost().contains(&id.period);
                    from_any_unless(is_lost, self.others().chain([self.target]), id.into(), |it| {
                        it.seal(id)
                    })
                },
            );
            match seal {
                Err(error) if last.period != period => Err(error),
                Ok(seal) if seal.earlier.last().copied() != self.tip(self.target) => {
                    Err(Error::Differs(period))
                }
                seal => Ok((last, seal)),
            }
        };
        // A volume has one maker, who may have sealed damage in. So the seal that most archives have is taken.
        let tips = Vec::from_iter(self.later_tips());
        let distinct = tips.iter().enumerate().filter(|(at, it)| !tips[..*at].contains(it));
        let found = Vec::from_iter(distinct.map(|(_, tip)| (*tip, from(*tip))));
        let id_by = |tip: &SealId| Some(found.iter().find(|it| it.0 == *tip)?.1.as_ref().ok()?.0);
        let ids = Vec::from_iter(tips.iter().filter_map(id_by));
        let rank = |it: &Result<(SealId, Result<Seal>)>| {
            let votes = |id: &SealId| ids.iter().filter(|it| *it == id).count();
            Reverse(it.as_ref().ok().map(|(id, seal)| (votes(id), seal.is_ok())))
        };
        let best = found.into_iter().map(|it| it.1).min_by_key(rank);
        best.ok_or_else(|| Error::NotHeld(format!("period {period}")))?
    }

    fn borrow(&self, name: &Name) -> Result<(Name, Bytes)> {
        from_any(self.others(), name, |archive| archive.read_either(name))
    }

    /// Puts a part together from the sound entries of copies that are each damaged.
    fn splice(&self, seal: &Seal, name: &Name) -> Option<Bytes> {
        let table = seal.parts.iter().find(|it| it.object.digest == name.digest)?.table;
        let read = |range: Range<u64>, digest: &[u8]| {
            from_any(self.visit.archives, name, |it| it.read_range(name, range.clone(), digest))
                .ok()
        };
        let mut whole = read(0..table.bytes.into(), &table.digest)?.to_vec();
        for (row, _) in part::rows(&whole).ok()? {
            whole.extend(read(row.range, &row.digest)?);
        }
        Some(whole.into())
    }

    fn holds(&self, name: &Name) -> Result<bool> {
        let length = held_bytes(self.target, name)?;
        (self.visit.pace)(length.unwrap_or(0) as u64).map(|()| length.is_some())
    }

    /// Reads each object that `feed` names, and writes it if it is missing or wrong. One that comes without
    /// its bytes is taken from another archive.
    fn ensure<R>(&self, feed: impl FnOnce(Push) -> Result<R>) -> Result<R> {
        let (target, others) = (self.target, Vec::from_iter(self.others()));
        let is_lost = self.visit.state.lost().contains(&self.visit.job.period);
        let work = |(name, bytes): (Name, Option<Bytes>)| {
            if let Some(length) = held_bytes(target, &name)? {
                return Ok((length, false));
            }
            let borrow = || {
                from_any_unless(is_lost, others.iter().copied(), name, |it| it.read_either(&name))
            };
            let (name, bytes) = match bytes.map_or_else(borrow, |it| Ok((name, it))) {
                Err(error) if is_lost && error.needs_repair() => return Ok((0, false)),
                found => found?,
            };
            target.write(&name, bytes.clone()).map(|()| (bytes.len(), true))
        };
        let note = |(length, is_new): (usize, bool)| {
            self.has_written.set(self.has_written.get() || is_new);
            (self.visit.pace)(length as u64)
        };
        in_parallel(work, note, feed)
    }

    fn write(&self, name: &Name, bytes: Bytes) -> Result<()> {
        self.has_written.set(true);
        (self.visit.pace)(bytes.len() as u64)?;
        self.target.write(name, bytes)
    }
}

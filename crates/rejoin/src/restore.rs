//! A new cluster's data, from a backup or an archive. That is only read, and no further than is needed.

mod orders;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use forewarn_archive::{Recorded, Saved};
use forewarn_audit::{Archived, Progress, Record, Start};
use forewarn_block::Escrow;
use forewarn_cluster::archives::{Archives, Gaps, Inheritance};
use forewarn_cluster::{ClusterState, Command};
use forewarn_config::Upkeep;
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Base, Log, LogReader, LogWriter};
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Members, Payload};

use self::orders::{Applied, Later};
use crate::saved::base_before;
use crate::{Report, folder};

/// Of the log at a time.
const READ_BYTES: usize = 16 << 20;
const RUN_AGAIN: &str = "That shows no damage: run the command again once the storage answers";

pub struct Restore<'a> {
    pub record: &'a dyn Record,
    /// The same, unless 0.4.0 or earlier wrote it. Those had no orders.
    pub archived: Option<&'a Archived>,
    /// The new cluster is to read its old blocks from there.
    pub stays: bool,
    /// The operator accepts the loss of orders that cannot be read.
    pub may_lose_orders: bool,
    /// The block that the new cluster goes on from.
    pub head: u64,
    pub members: &'a Members,
    /// The operator's, which hold from the start.
    pub commands: &'a [Command],
    /// Without it, only a state that is not the first choice is checked.
    pub verifies: bool,
    /// Of the first node's folder.
    pub check: &'a dyn Fn() -> Result<()>,
}

impl Restore<'_> {
    /// Makes the `first` node's `data/`. Returns the new cluster's state.
    pub fn into_folder(self, first: &Path) -> Result<ClusterState> {
        let (to, mut made) = (Folders::new(first), Err(anyhow!("the backup has no sound state")));
        for (nth, start) in self.record.starts(self.head, 0).into_iter().enumerate() {
            let Err(error) = &made else { break };
            if nth > 0 {
                tracing::warn!("{error:#}; making the state again from block {}", start.block);
            }
            folder::remove_all(&Disk::plain(), first)?;
            let base = self.staying().map(|it| self.base(&it.saved, start)).transpose()?;
            let copy_log = || self.copy_log(&to.log, base.clone().unwrap_or_default());
            // A writer may replace a checkpoint while the log is copied. One that is undone needs the log anyway.
            let is_undone = !self.record.states().contains(&start.block);
            let copied = is_undone.then(copy_log).transpose()?;
            tracing::info!("reading the state at block {}", start.block);
            fs::create_dir_all(first)?;
            let found = match self.record.copy_start(start, &to.store, &Progress::default()) {
                Ok(()) => {
                    let (writer, log) = copied.map_or_else(copy_log, Ok)?;
                    self.found(first, writer, &log)
                }
                Err(error) => Err(self.unless_outrun(error).into()),
            };
            let checked = found.and_then(|it| {
                if self.verifies || nth > 0 { (self.check)().map(|()| it) } else { Ok(it) }
            });
            if let Some(error) = checked.as_ref().err().and_then(|it| it.downcast_ref()) {
                ensure!(!is_outage(error), "{error}. {RUN_AGAIN}");
            }
            made = if nth == 0 { checked } else { checked.or(made) };
        }
        made
    }

    fn unless_outrun(&self, error: forewarn_audit::Error) -> forewarn_audit::Error {
        let later = || self.archived?.saved.successor().ok()?;
        match &error {
            forewarn_audit::Error::Archive(it)
                if later().is_some_and(|later| later.has_dropped(it)) =>
            {
                forewarn_archive::Error::Outrun.into()
            }
            _ => error,
        }
    }

    /// Where the new log begins, if old blocks stay in `saved`: at the start of a period, so that the nodes hold
    /// the last one whole.
    fn base(&self, saved: &Saved, start: Start) -> Result<Base> {
        let last = saved.periods_through(self.head)?.saturating_sub(1);
        for &id in saved.checkpoints().iter().filter(|it| it.block >= start.block) {
            match forewarn_archive::Checkpoint::open(saved.archive(), id) {
                Err(error) if error.needs_repair() => {}
                opened => return Ok(base_before(saved, start.block, last, &opened?.logged)?),
            }
        }
        Ok(Base::default())
    }

    fn staying(&self) -> Option<&Archived> {
        self.archived.filter(|_| self.stays)
    }

    /// Makes a log of the entries before block `head + 1`.
    fn copy_log(&self, to: &Path, base: Base) -> Result<(LogWriter, LogReader)> {
        let (disk, Base { after: base, shape }, head) = (Disk::cached()?, base, self.head);
        Log::create_after(to, &disk, shape, base.block)?;
        let (mut writer, log) = Log::open(to, disk)?;
        writer.set_segment_bytes(Upkeep::default().segment.as_u64());
        let (mut report, mut reached) =
            (Report::new("copying the log", "blocks", head), base.block);
        for entries in self.record.entries_after(base.block) {
            let entries = match entries {
                // The search for later orders meets it again.
                Err(_) if reached == head && log.end().index > 0 => break,
                entries => entries.map_err(|error| self.explain(&error, reached))?,
            };
            let wanted = entries.iter().take_while(|it| it.block() <= Some(head));
            reached = wanted.clone().filter_map(Recorded::block).last().unwrap_or(reached);
            let wanted = Vec::from_iter(wanted.map(|it| it.entry.clone()));
            writer.append(&wanted)?;
            report.show(reached);
            if wanted.len() < entries.len() {
                break;
            }
        }
        ensure!(reached == head, "the backup's log ends before block {head}");
        Ok((writer, log))
    }

    /// Names each way round an `error` that came after block `reached`.
    fn explain(&self, error: &forewarn_audit::Error, reached: u64) -> anyhow::Error {
        let states = self.record.states();
        if is_outage(error) {
            return anyhow!("{error}. {RUN_AGAIN}");
        } else if error.is_thinned() {
            return anyhow!(
                "{error}. The new chain must also reach a checkpoint after them, and those are at the \
                 blocks {states:?}"
            );
        }
        let mut said = error.to_string();
        if error.is_unknown() {
            said += ". That may pass, so first run the command again";
        }
        if self.archived.is_some() {
            said += ". If another backup or archive has that period, name it with --or-from";
        }
        if !self.stays && self.can_begin_after(reached) {
            said += &format!(
                ". With --as-archive it can be restored up to block {}, less the damaged blocks",
                self.head
            );
        }
        // A later state could only be undone across the damage.
        if states.first().is_some_and(|it| *it <= reached) {
            said += &format!(
                ". Otherwise it can be restored only up to block {reached}. With --to-block {reached} the rest is left out"
            );
        }
        anyhow!(said)
    }

    /// Whether the new log could begin after `block`, and all from there can be read.
    fn can_begin_after(&self, block: u64) -> bool {
        let first = self.archived.zip(self.record.starts(self.head, 0).into_iter().next());
        let base = first.and_then(|(it, start)| self.base(&it.saved, start).ok());
        base.map(|it| it.after.block).is_some_and(|base| {
            let mut read = self.record.entries_after(base).map_while(Result::ok).flatten();
            base > block && read.any(|it| it.block() == Some(self.head))
        })
    }

    /// Brings the state up to date, and ends the log with the entry that names the new members.
    fn found(&self, data: &Path, mut writer: LogWriter, log: &LogReader) -> Result<ClusterState> {
        let (record, to, progress) = (self.record, Folders::new(data), &Progress::default());
        let has_genesis = log.base().index == 0 && record.states().first() == Some(&0);
        let is_copied = match has_genesis.then(|| record.copy_state(0, &to.genesis, progress)) {
            Some(Err(error)) if is_outage(&error) => return Err(error.into()),
            Some(Err(error)) => {
                tracing::warn!("{error}; the new nodes do without the genesis state");
                false
            }
            copied => copied.is_some(),
        };
        if !is_copied {
            folder::remove_all(&Disk::plain(), &to.genesis)?;
            fs::create_dir(&to.genesis)?;
            Checkpoint::hollow(&to.genesis)?;
        }
        fs::write(to.genesis_record(), record.genesis().to_bytes())?;

        let later = Later::read(record, log.end(), log.shape().last())?;
        let term = later.last.term + 1;
        let entries = |term, payloads: Vec<Payload>| {
            let entry = |(index, payload)| Entry { id: LogId { term, index }, payload };
            Vec::from_iter((log.end().index + 1..).zip(payloads).map(entry))
        };
        // Up to the new members' entry, so that a check of the store covers every block.
        let mut apply = |payloads| {
            writer.append(&entries(term, payloads))?;
            apply_log(data, log)
        };
        // A list that opened the term would pass for a founding.
        let restored = apply(vec![Payload::NoOp])?;
        let last_version = self.archived.map_or(0, |it| it.saved.notes().version);
        let carried = [orders::raising(&restored.state, last_version), later.kept.clone()].concat();
        let state = apply(carried)?.state;
        let noted = self.archived.and_then(|it| it.saved.notes().decrees.as_ref());
        let may_lose = self.may_lose_orders || self.archived.is_none();
        let mut commands = Vec::from_iter(later.reinstating(&restored, &state, noted, may_lose)?);
        commands.extend_from_slice(self.commands);
        let bequest = self.bequest(state.archives())?;
        let was_whole = bequest.is_none();
        commands.extend(bequest.map(Command::Bequeath));
        let state = match commands.is_empty() {
            true => state,
            false => apply(commands.into_iter().map(orders::ordered).collect())?.state,
        };
        // The reinstated orders may have brought the old history's gaps.
        if was_whole && let Some(bequest) = self.bequest(state.archives())? {
            apply(vec![orders::ordered(Command::Bequeath(bequest))])?;
        }
        let term = term.max(log.shape().last().term + 1);
        writer.set_term(term)?;
        writer.append(&entries(term, vec![Payload::Members(self.members.clone())]))?;
        Ok(state)
    }

    /// `None` if the founding would leave the same without one.
    fn bequest(&self, old: &Archives) -> Result<Option<Inheritance>> {
        let Some(archived @ Archived { saved, .. }) = self.staying() else {
            let whole = Inheritance { gaps: Some(Gaps::default()), ..Inheritance::default() };
            return Ok((!old.is_whole()).then_some(whole));
        };
        let periods = saved.beginning().period..saved.periods_through(self.head)?;
        let gaps = Some(archived.gaps(periods, &Progress::default())?);
        Ok(Some(Inheritance { gaps, ..saved.inheritance(self.head, old)? }))
    }
}

/// Whether the whole place gave no answer. One object may fail for good.
fn is_outage(error: &forewarn_audit::Error) -> bool {
    matches!(error, forewarn_audit::Error::Archive(it) if it.is_unknown() && !it.needs_repair())
}

/// Brings the store in `data` up to the log's end.
fn apply_log(data: &Path, log: &LogReader) -> Result<Applied> {
    let last = log.end().index;
    let ledger = Ledger::open_to_apply(data, log.clone())?;
    // The log may end at damage after its last block. The new entries would then be taken for applied.
    ensure!(
        ledger.position().index <= last,
        "the state at block {} follows entries that cannot be read",
        ledger.head_number()
    );
    let mut report = Report::new("applying", "blocks", log.end().block);
    let (mut escrow, mut read) = (Escrow::default(), ledger.position().index);
    while read < last {
        let mut released = Vec::new();
        for entry in log.entries(read + 1, READ_BYTES)?.into_iter().take((last - read) as usize) {
            read = entry.id.index;
            escrow.push(entry, &mut released);
        }
        // A backup has only blocks that have passed, though it may end before the entry that says so.
        for entry in released.iter().chain(escrow.held().filter(|_| read == last)) {
            ledger.apply(entry, None)?;
        }
        report.show(ledger.head_number());
    }
    ledger.store().flush()?;
    Applied::of(&ledger)
}

/// Gives a new cluster's node the `data/` of another. They share what never changes by hard links.
pub fn share(from: &Path, to: &Path) -> Result<()> {
    let (from, to) = (Folders::new(from), Folders::new(to));
    Checkpoint::link(&from.genesis, &to.genesis)?;
    copy(&from.genesis_record(), &to.genesis, false)?;
    Checkpoint::link(&from.store, &to.store)?;
    fs::create_dir_all(&to.log)?;
    let paths = fs::read_dir(&from.log)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
    let is_segment = |path: &&PathBuf| path.extension().is_some_and(|extension| extension == "log");
    let open_segment = paths.iter().filter(is_segment).max();
    paths.iter().try_for_each(|it| copy(it, &to.log, is_segment(&it) && Some(it) != open_segment))
}

fn copy(file: &Path, dir: &Path, may_link: bool) -> Result<()> {
    let to = dir.join(file.file_name().unwrap_or_default());
    if !may_link || fs::hard_link(file, &to).is_err() {
        fs::copy(file, &to)
            .with_context(|| format!("cannot copy {} to {}", file.display(), dir.display()))?;
    }
    Ok(())
}

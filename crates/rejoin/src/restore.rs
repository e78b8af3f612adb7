//! A new cluster's data, from a backup or an archive. That is only read, and no further than is needed.

mod orders;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use forewarn_archive::{Recorded, Saved};
use forewarn_audit::{Progress, Record, Start};
use forewarn_block::Escrow;
use forewarn_cluster::{Access, ClusterState, Command};
use forewarn_config::Upkeep;
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Base, Log, LogReader, LogWriter};
use forewarn_store::Checkpoint;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Members, Payload};

use crate::saved::base_before;
use crate::{Report, folder};

/// Of the log at a time.
const READ_BYTES: usize = 16 << 20;

pub struct Restore<'a> {
    pub record: &'a dyn Record,
    /// The same, if the new cluster is to read its old blocks from there.
    pub stays: Option<&'a Saved>,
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
    /// Makes the `first` node's `data/`. Returns who may use the new cluster.
    pub fn into_folder(self, first: &Path) -> Result<Access> {
        let (to, mut made) = (Folders::new(first), Err(anyhow!("the backup has no sound state")));
        for (nth, start) in self.record.starts(self.head, 0).into_iter().enumerate() {
            let Err(error) = &made else { break };
            if nth > 0 {
                tracing::warn!("{error:#}; making the state again from block {}", start.block);
            }
            folder::remove_all(&Disk::plain(), first)?;
            let (writer, log) = self.copy_log(&to.log, start)?;
            let found = self.found(first, start, writer, &log);
            let checked = found.and_then(|it| {
                if self.verifies || nth > 0 { (self.check)().map(|()| it) } else { Ok(it) }
            });
            made = if nth == 0 { checked } else { checked.or(made) };
        }
        made
    }

    /// Where the new log begins: at the start of a period, so that the nodes hold the last one whole.
    fn base(&self, start: Start) -> Result<Base> {
        let Some(saved) = self.stays else { return Ok(Base::default()) };
        let last = saved.periods_through(self.head)?.saturating_sub(1);
        let later = saved.checkpoints().iter().filter(|it| it.block >= start.block);
        let opened =
            later.flat_map(|id| forewarn_archive::Checkpoint::open(saved.archive(), *id)).next();
        Ok(opened
            .map_or(Ok(Base::default()), |it| base_before(saved, start.block, last, &it.logged))?)
    }

    /// Makes a log of the entries before block `head + 1`.
    fn copy_log(&self, to: &Path, start: Start) -> Result<(LogWriter, LogReader)> {
        let (disk, Base { after: base, shape }, head) =
            (Disk::cached()?, self.base(start)?, self.head);
        Log::create_after(to, &disk, shape, base.block)?;
        let (mut writer, log) = Log::open(to, disk)?;
        writer.set_segment_bytes(Upkeep::default().segment.as_u64());
        let (mut report, mut reached) =
            (Report::new("copying the log", "blocks", head), base.block);
        for entries in self.record.entries_after(base.block) {
            let entries = match entries {
                Err(_) if reached == head && log.end().index > 0 => break,
                Err(error) if error.is_thinned() => bail!(
                    "{error}. The new chain must also reach a checkpoint after them, and those are at \
                     the blocks {:?}",
                    self.record.states()
                ),
                entries => entries.map_err(|error| anyhow!(
                    "{error}. The backup can be restored only up to block {reached}. With --to-block {reached} \
                     the rest is left out"
                ))?,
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

    /// Makes the state, and ends the log with the entry that names the new members.
    fn found(
        &self,
        data: &Path,
        start: Start,
        mut writer: LogWriter,
        log: &LogReader,
    ) -> Result<Access> {
        let (record, to, progress) = (self.record, Folders::new(data), &Progress::default());
        tracing::info!("reading the state at block {}", start.block);
        record.copy_start(start, &to.store, progress)?;
        let has_genesis = log.base().index == 0 && record.states().first() == Some(&0);
        let warn =
            |error: &_| tracing::warn!("{error}; the new nodes do without the genesis state");
        if !has_genesis || record.copy_state(0, &to.genesis, progress).inspect_err(warn).is_err() {
            folder::remove_all(&Disk::plain(), &to.genesis)?;
            fs::create_dir(&to.genesis)?;
            Checkpoint::hollow(&to.genesis)?;
        }
        fs::write(to.genesis_record(), record.genesis().to_bytes())?;

        let (mut payloads, last_term) = orders::carried_over(record, log.end(), self.commands)?;
        let term = last_term.max(log.shape().last().term) + 1;
        let entries = |term, payloads: &mut Vec<Payload>| {
            let entry = |(index, payload)| Entry { id: LogId { term, index }, payload };
            Vec::from_iter((log.end().index + 1..).zip(payloads.drain(..)).map(entry))
        };
        writer.append(&entries(term, &mut payloads))?;
        // Up to the new members' entry, so that a check of the store covers every block.
        let mut state = apply_log(data, log)?;
        if let Some(saved) = self.stays {
            let noted = saved.notes().access.iter().filter(|it| it.0 > saved.end().index);
            let later = noted.flat_map(|it| match saved.notes().decrees.clone() {
                Some(all) => vec![Command::Reinstate(all.into())],
                None => state.access().commands_to_become(&it.1),
            });
            let bequest = Command::Bequeath(saved.inheritance(self.head, state.archives())?);
            writer.append(&entries(
                term,
                &mut later.chain([bequest]).map(orders::ordered).collect(),
            ))?;
            state = apply_log(data, log)?;
        }
        let term = term.max(log.shape().last().term + 1);
        writer.set_term(term)?;
        writer.append(&entries(term, &mut vec![Payload::Members(self.members.clone())]))?;
        Ok(state.access().clone())
    }
}

/// Brings the store in `data` up to the log's end.
fn apply_log(data: &Path, log: &LogReader) -> Result<ClusterState> {
    let last = log.end().index;
    let ledger = Ledger::open_to_apply(data, log.clone())?;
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
    Ok(ClusterState::clone(&ledger.cluster()))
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

//! What an archive's head names, as a donor. It only reads.
//!
//! The donor offers one checkpoint, and the log from a base before it, as a peer does. It also gives
//! earlier entries to a node that asks for them.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use forewarn_archive::{Checkpoint, Error, Logged, Objects, Recorded, Saved};
use forewarn_audit::{Archived, Progress, Record};
use forewarn_block::{Block, Genesis};
use forewarn_cluster::archives::ArchiveId;
use forewarn_cluster::{ClusterState, Decrees};
use forewarn_config::Upkeep;
use forewarn_consensus::{Force, LogShape, Piece};
use forewarn_log::{Base, LogReader};
use forewarn_recovery::{
    CHUNK_BYTES, Context, Description, DonorName, Failure, Peer, Result, Standing, archive_id,
    ensure,
};
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{Entry, LogId, Members, NodeId, Payload, Position, tagged};

/// Of entries, for one write and one sync.
const BATCH_BYTES: usize = 4 * CHUNK_BYTES;

/// A node's archives, and the former volumes whose history it has yet to copy.
pub struct Places {
    /// The tag that names this cluster's objects.
    pub cluster: String,
    pub all: Vec<Place>,
}

pub struct Place {
    /// As `--lost-archive` names it.
    pub number: usize,
    pub opened: io::Result<Arc<dyn Objects>>,
    /// A place with no head may be a mount point without its volume. Only of its own volume does a node
    /// know that it is not.
    pub may_be_empty: bool,
}

/// The cluster's newest history in one archive.
pub struct History {
    pub id: NodeId,
    saved: Saved,
    pub last: LogId,
}

pub struct SavedDonor {
    id: NodeId,
    saved: Saved,
    /// Its place among the head's.
    checkpoint: usize,
    base: Base,
    /// The entries after those that were last given.
    ahead: VecDeque<Entry>,
    rest: Box<dyn Iterator<Item = Result<Vec<Recorded>, Error>>>,
}

impl Places {
    /// Of all but the archives whose ids are among the `lost`. Each comes with its place's number.
    /// See [`forewarn_recovery::Host::archives`].
    pub fn histories(
        self,
        lost: &[NodeId],
        log: Option<&LogReader>,
    ) -> Vec<(usize, Result<History>)> {
        let each = self.all.into_iter().map(|it| (archive_id(it.number), it));
        let read = |id, place: Place| -> Result<Option<History>> {
            let objects = place.opened.map_err(Failure::other)?;
            let found = History::find(id, &objects, &self.cluster)?;
            let is_filling = || Saved::is_being_filled(&objects, &self.cluster);
            if found.is_none() && is_filling().map_err(Failure::other)? {
                return Ok(None);
            }
            ensure!(found.is_some() || place.may_be_empty, "it holds nothing of this cluster");
            let periods = || objects.folders(&format!("{}/periods", self.cluster));
            ensure!(
                found.is_some() || periods().map_err(Failure::other)?.is_empty(),
                "{objects} has periods, and no head that says where they end. To do without this one \
                 folder, move what is in it aside"
            );
            found.as_ref().zip(log).map_or(Ok(()), |(it, log)| it.check_against(log))?;
            Ok(found)
        };
        each.filter(|it| !lost.contains(&it.0))
            .filter_map(|(id, it)| {
                Some((it.number, read(id, it).context(DonorName(id)).transpose()?))
            })
            .collect()
    }
}

impl History {
    fn find(id: NodeId, objects: &Arc<dyn Objects>, cluster: &str) -> Result<Option<Self>> {
        let with_last = |saved: Saved| {
            let mut last = LogId::default();
            for entries in saved.entries_after(saved.end().block.saturating_sub(1)) {
                last = entries?.last().map_or(last, |it| it.entry.id);
            }
            Ok(Self { id, saved, last })
        };
        let all = Saved::find_in(objects, [cluster])
            .and_then(|all| all.into_iter().map(|it| it.and_then(with_last)).collect());
        let mut all: Vec<Self> = all.map_err(Failure::other)?;
        all.sort_by_key(|it| it.last);
        let Some(mut newest) = all.pop() else { return Ok(None) };
        // One that begins earlier is only what a lost archive had, before its blocks were given up.
        all.retain(|it| it.saved.beginning().after >= newest.saved.beginning().after);
        for other in all {
            // A head with no checkpoint, as in an archive that is being filled, has not been compared yet.
            if newest.saved.checkpoints().is_empty() {
                let mut both = newest.saved.clone();
                if both.heed(&other.saved).map_err(Failure::other)? {
                    newest.saved = both;
                    continue;
                }
            }
            // Terms alone may mislead: before version 6, a forced start could draw one below a given-up history's.
            let mut both = [&other, &newest];
            both.sort_by_key(|it| it.saved.notes().at_ms);
            let [earlier, later] = both;
            ensure!(
                Force::came_between(earlier.last.term, later.last.term),
                "it holds two histories, as when every node has gone back to a snapshot. Move aside the \
                 head of the one that was given up: {}.*, up to block {}, or {}.*, up to block {}. The first \
                 was written earlier",
                earlier.saved.head_files(),
                earlier.last_block(),
                later.saved.head_files(),
                later.last_block()
            );
        }
        Ok(Some(newest))
    }

    pub fn archive(&self) -> ArchiveId {
        self.saved.archive().id()
    }

    pub fn last_block(&self) -> u64 {
        self.saved.end().block
    }

    pub fn decrees(&self) -> Option<Decrees> {
        self.saved.notes().decrees.clone()
    }

    /// Terms and indexes repeat once a cluster has gone back without a forced start, so only a block's
    /// bytes can show that. One that the log or the archive has lost shows nothing.
    fn check_against(&self, log: &LogReader) -> Result<()> {
        let number = log.end().block.min(self.last_block());
        let own = log.index_of_block(number).and_then(|index| log.entries(index, 1));
        let Some(own) = own.ok().and_then(|it| it.into_iter().next()).filter(|_| number > 0) else {
            return Ok(());
        };
        match self.is_rival_of(own, number) {
            Ok(is_rival) => ensure!(!is_rival, "its block {number} is of another history"),
            // Its later blocks may be sound, and only it may have them.
            Err(Error::Damaged(_) | Error::GivenUp(_)) => {}
            Err(error) => return Err(Failure::other(error)),
        }
        Ok(())
    }

    /// Whether it has another block `number` under the same id.
    fn is_rival_of(&self, mut own: Entry, number: u64) -> Result<bool, Error> {
        let is_block = |it: &Recorded| it.block() == Some(number);
        let mut objects = self.saved.entries_after(number - 1);
        let found = objects.find_map(|it| it.map(|all| all.into_iter().find(is_block)).transpose());
        let archived = match (found, &mut own.payload) {
            (Some(Err(Error::Thinned(_))), Payload::Block { bytes, .. }) => {
                *bytes = Block::thin(bytes)?;
                self.saved.thin_entry(self.saved.periods_through(number - 1)?, number)?
            }
            (Some(found), _) => found?.entry,
            (None, _) => return Ok(false),
        };
        Ok(archived.id == own.id && archived != own)
    }

    /// A checkpoint may be damaged, so after each of the `failures` the donor offers an older one.
    pub(crate) fn into_donor(self, failures: usize) -> Result<SavedDonor> {
        let (Self { id, saved, .. }, rest) = (self, Box::new(std::iter::empty()));
        let newest_first = (0..saved.checkpoints().len().max(1)).rev();
        let mut found = Err(Error::NoCheckpoint);
        for nth in newest_first.clone().cycle().skip(failures).take(newest_first.len()) {
            found = found.or_else(|_| Ok((nth, base_for(&saved, nth)?)));
        }
        let (checkpoint, base) = match found {
            // A node that has a store needs only entries.
            Err(Error::Damaged(_)) => (saved.checkpoints().len() - 1, Base::default()),
            found => found.map_err(unread(id))?,
        };
        Ok(SavedDonor { id, saved, checkpoint, base, ahead: VecDeque::new(), rest })
    }
}

/// The cluster's state goes back to the checkpoint's, so the nodes must hold each period that had not been
/// recorded by then, and store it again. Those up to a lost one are left out, as no log leads across that.
fn base_for(saved: &Saved, nth: usize) -> Result<Base, Error> {
    let Some(&id) = saved.checkpoints().get(nth) else { return Ok(Base::default()) };
    let Checkpoint { stored, logged, .. } = Checkpoint::open(saved.archive(), id)?;
    if stored.cluster.is_empty() {
        return Ok(Base::default());
    }
    let state = ClusterState::from_bytes(&stored.cluster)?;
    let recorded = state.archives().get(&saved.archive().id()).and_then(|it| it.tip);
    let needed = saved.periods_through(id.block.saturating_sub(Checkpoint::BLOCKS_BEFORE))?;
    let period = recorded.map_or(0, |it| it.period).max(saved.period_after_losses(needed));
    base_before(saved, id.block, period, &logged)
}

/// The base for a store at `block`: the start of a period, and no later than that of `period`. `logged` is
/// of a checkpoint after it.
pub(crate) fn base_before(
    saved: &Saved,
    block: u64,
    period: u64,
    logged: &Logged,
) -> Result<Base, Error> {
    let needed = saved.periods_through(block.saturating_sub(Checkpoint::BLOCKS_BEFORE))?;
    let after = saved.start_of(period.min(needed))?;
    let mut shape: LogShape = tagged::read(&mut Reader::new(&logged.shape))?;
    shape.truncate_after(after.index);
    Ok(Base { after, shape })
}

impl SavedDonor {
    /// Makes the new folder `dir` a closed store, which nothing has checked.
    pub fn copy_state(&self, dir: &Path) -> Result<Genesis> {
        let archived = Archived::new(self.saved.clone()).map_err(unread(self.id))?;
        // A log that had begun anew, and could not get this far, would lead to no store at all.
        let block = self.saved.checkpoints()[self.checkpoint].block;
        for entries in self.saved.entries_after(self.base.after.block) {
            if entries.map_err(|it| self.explain(it))?.iter().any(|it| it.block() > Some(block)) {
                break;
            }
        }
        archived.copy_state(self.checkpoint, dir, &Progress::default()).map_err(unread(self.id))?;
        Ok(archived.genesis().clone())
    }

    /// An archive is read by block, so this bisects for one that is shortly before entry `index`.
    fn block_before_entry(&self, index: u64) -> Result<u64, Error> {
        // Other periods may be thin or lost.
        let (mut low, mut high) = self.saved.blocks_around_entry(index)?;
        while low < high {
            let middle = (low + high).div_ceil(2);
            let mut objects = self.saved.entries_after(middle);
            let entries = objects.find(|it| !it.as_ref().is_ok_and(Vec::is_empty)).transpose()?;
            match entries.map(|it| (it[0].entry.id.index, it.len() as u64)) {
                Some((first, count)) if first + count <= index => low = middle,
                Some((first, _)) if first <= index => return Ok(middle),
                _ => high = middle - 1,
            }
        }
        Ok(low)
    }

    fn seek(&mut self, block: u64) {
        (self.ahead, self.rest) = (VecDeque::new(), Box::new(self.saved.entries_after(block)));
    }

    /// Passes over the entries before `least`, and gives the index of the next.
    fn next_index(&mut self, least: u64) -> Result<Option<u64>, Error> {
        loop {
            while self.ahead.pop_front_if(|it| it.id.index < least).is_some() {}
            if let Some(next) = self.ahead.front() {
                return Ok(Some(next.id.index));
            }
            let Some(entries) = self.rest.next() else { return Ok(None) };
            self.ahead.extend(entries?.into_iter().map(|it| it.entry));
        }
    }

    fn read(&mut self, first: u64) -> Result<Vec<Entry>, Error> {
        // What comes next may be lost, and far from what is wanted.
        if self.next_index(0).ok().flatten() != Some(first) {
            self.seek(self.block_before_entry(first)?);
            self.next_index(first)?;
        }
        let mut bytes = 0;
        let mut fits = |it: &mut Entry| {
            let has_room = bytes < BATCH_BYTES;
            bytes += it.weight_bytes();
            has_room
        };
        Ok(std::iter::from_fn(|| self.ahead.pop_front_if(&mut fits)).collect())
    }

    fn explain(&self, error: Error) -> Failure {
        let has_losses = self.saved.period_after_losses(u64::MAX) > 0;
        match error {
            Error::Damaged(_) if has_losses => unread(self.id)(format!(
                "{error}. If that period was given up, this node copies from a member that has a state from \
                 after it. If none has, only --lost-archive ends the wait, and gives up the later blocks"
            )),
            error => unread(self.id)(error),
        }
    }

    fn has_no_log<T>(&self) -> Result<T> {
        Err(unread(self.id)("only a node has a log to show"))
    }
}

impl Peer for SavedDonor {
    fn id(&self) -> NodeId {
        self.id
    }

    fn description(&self) -> Description {
        let (standing, position, base) = (Standing::Recovering, self.saved.end(), self.base.after);
        Description { standing, position, base, ..Description::default() }
    }

    async fn describe(&mut self, _: u64) -> Result<()> {
        Ok(())
    }

    async fn entries(&mut self, first: u64, _: bool) -> Result<Vec<Entry>> {
        self.read(first).map_err(|error| self.explain(error))
    }

    async fn newest_term(&mut self) -> Result<u64> {
        Ok(self.entries(self.saved.end().index, true).await?.last().map_or(0, |it| it.id.term))
    }

    async fn base_before(&mut self, _: u64) -> Result<Base> {
        self.seek(self.base.after.block);
        Ok(self.base.clone())
    }

    async fn segment_start(&mut self, end: Position) -> Result<Position> {
        let block = self.saved.block_before(end.block, Upkeep::default().segment.as_u64());
        let block = block.map_err(unread(self.id))?;
        self.seek(block);
        let next = self.next_index(0).map_err(unread(self.id))?;
        ensure!(
            end.index <= self.saved.end().index,
            "{} ends before this log begins",
            DonorName(self.id)
        );
        Ok(Position { index: next.map_or(end.index, |it| it - 1), block })
    }

    async fn pieces(&mut self) -> Result<Vec<Piece>> {
        self.has_no_log()
    }

    async fn run(&mut self, _: LogId) -> Result<Vec<Entry>> {
        self.has_no_log()
    }

    async fn rosters(&mut self) -> Result<Vec<Members>> {
        self.has_no_log()
    }

    async fn has_unread(&mut self) -> Result<bool> {
        self.has_no_log()
    }
}

fn unread<E: std::fmt::Display>(id: NodeId) -> impl Fn(E) -> Failure {
    move |error| Failure::other(format_args!("cannot copy from {}: {error}", DonorName(id)))
}

#[cfg(test)]
mod tests;

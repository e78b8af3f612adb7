//! What the product's recovery leaves to its host: the clock, calls to peers, and the store.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use forewarn_consensus::Piece;
use forewarn_disk::Disk;
use forewarn_log::{Base, LogReader};
use forewarn_recovery::{
    Cause, Description, Failure, Order, Reach, Result, Source, Standing, StoreView, Survey,
    archive_id, ensure,
};
use forewarn_types::{Entry, LogId, Members, NodeId, Position};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::bases::BLOCKS_BEFORE;
use crate::disk::{STORE, Stored, read_store, write_store};
use crate::world::World;

const CANDIDATE: &str = "/data/candidate";
/// Some nodes lag by less than this, and so keep their stores, and some by more.
const STORE_BYTES: u64 = 40_000;
const ARCHIVE_CALLS_PER_FAILURE: u32 = 50;
const CALL_TIMEOUT_MS_MAX: u64 = 500;

#[derive(Clone)]
pub struct Host(pub Rc<Inner>);

pub struct Inner {
    id: NodeId,
    pub disk: Disk,
    pub now_ms: Cell<u64>,
    pub order: RefCell<Option<Order>>,
    /// Why the start is pending.
    pub wish: Cell<Option<Wish>>,
    pub source: RefCell<Option<Source>>,
    /// By its settings.
    seeds: Members,
    members: RefCell<Members>,
    /// No copy of a store ends before this.
    copied_at_ms: u64,
    /// Until then the store is not whole, as while a file is being put back.
    lacks_parts: bool,
}

pub enum Wish {
    Sleep {
        ms: u64,
    },
    /// Takes no time.
    Look(Box<dyn FnOnce(&mut World)>),
}

pub struct Call {
    host: Host,
    to: NodeId,
    /// As it last described itself.
    donor: Donor,
    /// Only an archive has one that is behind its last entry.
    checkpoint: Option<Stored>,
}

/// The other end of a call, at one moment.
#[derive(Clone)]
struct Donor {
    run: u64,
    source: Source,
    description: Description,
    /// `None` until its store is open.
    applied: Option<Stored>,
}

impl World {
    fn dials(&self, from: NodeId, to: NodeId) -> bool {
        match (self.status(from), &self.nodes[usize::from(from)].run) {
            (Some(status), _) => {
                status.members.contains(to) || status.followers.iter().any(|it| it.id == to)
            }
            (None, run) => run.as_ref().is_some_and(|it| {
                it.host.0.seeds.contains(to) || it.host.0.members.borrow().contains(to)
            }),
        }
    }

    /// `None` unless node `to` would answer now.
    fn donor(&self, from: NodeId, to: NodeId, asker_applied: u64) -> Option<Donor> {
        let (source, node) = (self.source_in_reach(from, to)?, &self.nodes[usize::from(to)]);
        let (run, description) = (node.run.as_ref()?.id(), source.describe(asker_applied));
        let Some(process) = &node.process else {
            return Some(Donor { run, source, description, applied: None });
        };
        let standing = match (process.is_serving, &process.leading) {
            (false, _) => Standing::Recovering,
            (true, Some(_)) => Standing::Leader,
            (true, None) => Standing::Follower,
        };
        let applied = Stored::after(&node.disk.flushed[..process.announced as usize]);
        let (position, safe_block) = (applied.position(), self.bases.safe_block);
        let description = Description { standing, position, safe_block, ..description };
        Some(Donor { run, source, description, applied: Some(applied) })
    }
}

impl Host {
    pub fn new(
        id: NodeId,
        seeds: Members,
        disk: Disk,
        lacks_parts: bool,
        copied_at_ms: u64,
    ) -> Self {
        let (now_ms, order, wish, source, members) = Default::default();
        Self(Rc::new(Inner {
            id,
            disk,
            now_ms,
            wish,
            source,
            order,
            seeds,
            members,
            copied_at_ms,
            lacks_parts,
        }))
    }

    async fn wish(&self, wish: Wish) {
        self.0.wish.set(Some(wish));
        let mut poll = Poll::Pending;
        poll_fn(|_| std::mem::replace(&mut poll, Poll::Ready(()))).await;
    }

    async fn look<T: 'static>(&self, look: impl FnOnce(&mut World) -> T + 'static) -> T {
        let seen = Rc::new(Cell::new(None));
        let slot = seen.clone();
        self.wish(Wish::Look(Box::new(move |world| slot.set(Some(look(world)))))).await;
        seen.take().expect("the world has been looked at")
    }

    /// Does `work` at the far end of a round trip.
    async fn round_trip<T: 'static>(&self, work: impl FnOnce(&mut World) -> T + 'static) -> T {
        let ms = self.look(|world| world.rng.random_range(1..=world.weather.delay_ms_max)).await;
        self.wish(Wish::Sleep { ms }).await;
        let answer = self.look(work).await;
        self.wish(Wish::Sleep { ms }).await;
        answer
    }

    fn view(&self, path: &str, is_whole: bool) -> Result<Option<StoreView>> {
        let position = read_store(&self.0.disk, path)?.map(Stored::position);
        Ok(position.map(|position| StoreView { position, bytes: STORE_BYTES, is_whole }))
    }

    /// Like a real store, the one at `path` needs its last entry from the log, and knows it from any other.
    fn tie(&self, path: &str, log: &LogReader) -> Result<u64> {
        let Stored { id: applied, block } =
            read_store(&self.0.disk, path)?.expect("it was surveyed");
        let base = log.base();
        ensure!(base.index == 0 || base.block + BLOCKS_BEFORE < block, "the log begins too late");
        let entry = log.entries(applied.index, 1).map_err(|error| match error.needs_repair() {
            true => Failure::new(Cause::LogEntry(applied.index.max(1)), error),
            false => error.into(),
        })?;
        match applied.index == 0 || entry.first().is_some_and(|it| it.id == applied) {
            true => Ok(applied.index),
            false => Err(Failure::new(Cause::OtherHistory, "the store is of another history")),
        }
    }
}

impl forewarn_recovery::Host for Host {
    type Peer = Call;
    type Store = u64;

    fn now_ms(&self) -> u64 {
        self.0.now_ms.get()
    }

    async fn sleep(&self, ms: u64) {
        self.wish(Wish::Sleep { ms }).await;
    }

    async fn search(&self, applied: u64, worst: Standing, _: Reach) -> Vec<Call> {
        let host = self.clone();
        self.round_trip(move |world| {
            let is_known = |&to: &NodeId| world.dials(host.0.id, to) || world.dials(to, host.0.id);
            let call = |to| {
                Some(Call {
                    host: host.clone(),
                    to,
                    donor: world.donor(host.0.id, to, applied)?,
                    checkpoint: None,
                })
            };
            let mut calls = Vec::from_iter(world.ids().filter(is_known).filter_map(call));
            calls.retain(|it| it.donor.description.standing <= worst);
            calls.shuffle(&mut world.rng);
            calls
        })
        .await
    }

    async fn archives(&self, _: &LogReader) -> Vec<Result<(Call, LogId)>> {
        let host = self.clone();
        let open = move |world: &mut World| {
            let (source, checkpoint) =
                world.open_archive().ok_or(Failure::other("it has no head"))?;
            let last = Stored { id: world.archived(), block: world.bases.safe_block };
            let base = source
                .base_before(checkpoint.block.saturating_sub(BLOCKS_BEFORE), last.block)?
                .after;
            let (standing, position) = (Standing::Recovering, last.position());
            let description = Description { standing, position, base, ..Description::default() };
            let donor = Donor { run: 0, source, description, applied: Some(last) };
            Ok((Call { host, to: archive_id(1), donor, checkpoint: Some(checkpoint) }, last.id))
        };
        vec![self.round_trip(open).await]
    }

    fn order(&self) -> Option<Order> {
        self.0.order.borrow().clone()
    }

    fn set_members(&self, members: Members) {
        self.0.members.replace(members);
    }

    fn serve_log(&self, source: Source) {
        self.0.source.replace(Some(source));
    }

    fn survey(&self) -> Result<Survey> {
        let is_whole = !self.0.lacks_parts || self.now_ms() >= self.0.copied_at_ms;
        let (store, candidate) = (self.view(STORE, is_whole)?, self.view(CANDIDATE, true)?);
        Ok(Survey { genesis_is_whole: true, store, candidate, ..Survey::default() })
    }

    async fn fetch_state(&self, call: &mut Call, keeps_store: bool) -> Result<Option<Position>> {
        let applied =
            call.ask(|it| it.applied.ok_or(Failure::other("its store is not open"))).await?;
        let applied = call.checkpoint.unwrap_or(applied);
        self.sleep(self.0.copied_at_ms.saturating_sub(self.now_ms())).await;
        call.ask(|_| Ok(())).await?;
        if keeps_store {
            return Ok(None);
        }
        write_store(&self.0.disk, CANDIDATE, applied)?;
        Ok(Some(applied.position()))
    }

    fn install(&self, log: &LogReader) -> Result<()> {
        self.tie(CANDIDATE, log)?;
        self.0.disk.volume().rename(CANDIDATE.as_ref(), STORE.as_ref())?;
        Ok(self.0.disk.sync_dir(crate::disk::DATA)?)
    }

    fn open_store(&self, log: &LogReader) -> Result<u64> {
        self.tie(STORE, log)
    }

    async fn repair_entry(&self, log: &LogReader, index: u64) -> Result<()> {
        let (id, log) = (self.0.id, log.clone());
        let is_repaired = self.round_trip(move |world| world.repair(id, &log, index)).await;
        ensure!(is_repaired, "no peer gives entry {index}");
        Ok(())
    }

    fn finish(&self) -> Result<()> {
        Ok(self.0.disk.volume().remove_file(CANDIDATE.as_ref())?)
    }
}

impl Call {
    async fn ask<T: 'static>(
        &self,
        answer: impl FnOnce(Donor) -> Result<T> + 'static,
    ) -> Result<T> {
        self.ask_from(u64::MAX, answer).await
    }

    async fn ask_from<T: 'static>(
        &self,
        applied: u64,
        answer: impl FnOnce(Donor) -> Result<T> + 'static,
    ) -> Result<T> {
        if self.checkpoint.is_some() {
            let fails = self
                .host
                .round_trip(|world| world.rng.random_ratio(1, ARCHIVE_CALLS_PER_FAILURE))
                .await;
            ensure!(!fails, "the archive fails");
            return answer(self.donor.clone());
        }
        let (from, to, run) = (self.host.0.id, self.to, self.donor.run);
        let (answered, ms) = self
            .host
            .round_trip(move |world| {
                if world.nodes[usize::from(to)].run.as_ref().is_none_or(|it| it.id() != run) {
                    return (Err(Failure::new(Cause::PeerGone(to), "the call has closed")), 0);
                }
                match world.donor(from, to, applied) {
                    Some(donor) => {
                        world.pin(to, donor.description.position);
                        (answer(donor).map_err(|it| Failure::new(Cause::Peer(to), it)), 0)
                    }
                    None => (
                        Err(Failure::new(Cause::Peer(to), "it timed out")),
                        world.rng.random_range(0..=CALL_TIMEOUT_MS_MAX),
                    ),
                }
            })
            .await;
        self.host.wish(Wish::Sleep { ms }).await;
        answered
    }
}

impl forewarn_recovery::Peer for Call {
    fn id(&self) -> NodeId {
        self.to
    }

    fn description(&self) -> Description {
        self.donor.description
    }

    async fn describe(&mut self, applied: u64) -> Result<()> {
        self.donor = self.ask_from(applied, Ok).await?;
        Ok(())
    }

    async fn entries(&mut self, first: u64, committed: bool) -> Result<Vec<Entry>> {
        self.ask(move |Donor { source, applied, .. }| {
            ensure!(!committed || applied.is_some(), "its own data is not whole yet");
            source.entries(first, applied.filter(|_| committed).map(|it| it.id.index))
        })
        .await
    }

    async fn pieces(&mut self) -> Result<Vec<Piece>> {
        self.ask(|it| Ok(it.source.pieces())).await
    }

    async fn run(&mut self, first: LogId) -> Result<Vec<Entry>> {
        self.ask(move |it| it.source.run(first)).await
    }

    async fn rosters(&mut self) -> Result<Vec<Members>> {
        self.ask(|it| Ok(it.source.rosters())).await
    }

    async fn base_before(&mut self, block: u64) -> Result<Base> {
        let block = self.checkpoint.map_or(block, |_| self.donor.description.base.block + 1);
        self.ask(move |it| it.source.base_before(block, it.description.position.block)).await
    }

    async fn segment_start(&mut self, Position { index, .. }: Position) -> Result<Position> {
        self.ask(move |it| it.source.segment_start(index)).await
    }

    async fn has_unread(&mut self) -> Result<bool> {
        self.ask(|it| Ok(it.source.has_unread())).await
    }
}

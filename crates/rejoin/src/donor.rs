//! The asker's side of a call: finding donors, and fetching from one at the configured pace.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_consensus::Piece;
use forewarn_log::Base;
use forewarn_peers::{Connection, Peers};
use forewarn_recovery::{
    CHUNK_BYTES, Cause, Description, Distance, Failure, Peer, Reach, Result, Standing, ensure,
};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, Members, NodeId, Position};
use metrics::{Counter, counter};
use rand::seq::SliceRandom;

use crate::Site;
use crate::pace::Pace;
use crate::protocol::{Chunk, Flag, Offer, Part, Reply, Request, Start};

/// Long enough for a donor to flush its store, or for the asker to check a part.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets the donor's reads, the network and this node's writes overlap.
const READS_AHEAD: usize = 4;
/// Entries that arrive within this time share one write and one sync.
const GATHERING: Duration = Duration::from_millis(10);

/// How long a search waits for any peer, for enough followers once a peer has answered, and for the
/// rest once those have. Every start searches, so a dead host must not hold it up for long. But
/// when nobody answers, the slow one is likelier this node, and the leader would pay for its haste.
const SEARCH_PATIENCE: Duration = Duration::from_secs(5);
const FOLLOWER_PATIENCE: Duration = Duration::from_secs(1);
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(50);

pub struct Donor {
    pub id: NodeId,
    pub description: Description,
    call: Connection,
    pace: Pace,
    copied_bytes: Counter,
    /// The entries that the last stretch left, for which [`READS_AHEAD`] requests are under way.
    ahead: Option<(RangeInclusive<u64>, bool)>,
}

/// Up to `count` peers to share a copy with donor `first`, best first. The leader is spared, and so are
/// the links between sites if `first` is near.
pub fn find_more(site: &Site, (first, distance): (NodeId, Distance), count: usize) -> Vec<Donor> {
    // `first` answers too.
    let found = search_for(site, u64::MAX, Standing::Recovering, Reach::Near, count + 1);
    let is_other = |Donor { id, description, .. }: &Donor| {
        *id != first && description.standing != Standing::Leader && description.distance <= distance
    };
    found.into_iter().filter(is_other).take(count).collect()
}

/// A [`search`] that also finds the peers that can give nothing but entries of their logs.
pub fn find_logs(site: &Site, reach: Reach) -> Vec<Donor> {
    search(site, u64::MAX, Standing::Opening, reach)
}

/// Gives every peer its turn as a donor, for as long as attempts fail.
#[derive(Default)]
pub struct Turns {
    failures: BTreeMap<NodeId, u64>,
}

impl Turns {
    /// Makes one attempt, with the best of the donors that have failed least.
    pub fn take(
        &mut self,
        site: &Site,
        applied: u64,
        attempt: impl FnOnce(Donor) -> Result<()>,
    ) -> Result<()> {
        let reach = if self.failures.is_empty() { Reach::Near } else { Reach::All };
        let donors = search(site, applied, Standing::Recovering, reach).into_iter();
        let donor = donors.min_by_key(|it| self.failures.get(&it.id));
        let donor = donor.ok_or_else(|| Failure::other("no peer answers"))?;
        // Counted even if it works, since the next attempt shows that it was not enough.
        *self.failures.entry(donor.id).or_default() += 1;
        attempt(donor)
    }
}

/// The peers that answer, best first. Equals come in random order.
pub fn search(site: &Site, applied: u64, worst: Standing, reach: Reach) -> Vec<Donor> {
    search_for(site, applied, worst, reach, 1)
}

fn search_for(
    site: &Site,
    applied: u64,
    worst: Standing,
    reach: Reach,
    mut followers: usize,
) -> Vec<Donor> {
    let (sender, answers) = mpsc::channel();
    for id in site.peers.known() {
        let (peers, sender, rate) = (site.peers.clone(), sender.clone(), site.upkeep.copy_rate);
        let call = move || {
            let is_refusal = |error: &&io::Error| error.kind() == ErrorKind::PermissionDenied;
            let call = peers.call(id);
            if let Some(error) = call.as_ref().err().filter(is_refusal) {
                tracing::error!(peer = id, "refused: {error}");
            }
            match call
                .map_err(broken(id))
                .and_then(|it| Donor::over(it, id, applied, rate.as_u64()))
            {
                Ok(donor) if donor.description.standing > worst => {}
                Ok(donor) => drop(sender.send(donor)),
                Err(error) => tracing::debug!(peer = id, "no donor: {error}"),
            }
        };
        if let Err(error) = std::thread::Builder::new().spawn(call) {
            tracing::warn!(peer = id, "cannot ask for a copy: {error}");
        }
    }
    drop(sender);
    let (mut donors, mut deadline) = (Vec::<Donor>::new(), Instant::now() + SEARCH_PATIENCE);
    while let Ok(donor) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
        let Description { standing, distance, .. } = donor.description;
        let will_do = standing == Standing::Follower && distance != Distance::Far;
        followers = followers.saturating_sub(will_do.into());
        let patience = if followers == 0 { STRAGGLER_PATIENCE } else { FOLLOWER_PATIENCE };
        if reach == Reach::Near {
            deadline = deadline.min(Instant::now() + patience);
        }
        donors.push(donor);
    }
    donors.shuffle(&mut rand::rng());
    donors.sort_by_key(|it| it.description.rank());
    donors
}

impl Donor {
    pub fn call(peers: &Peers, id: NodeId, applied: u64, bytes_per_second: u64) -> Result<Self> {
        Self::over(peers.call(id).map_err(broken(id))?, id, applied, bytes_per_second)
    }

    pub fn over(
        mut call: Connection,
        id: NodeId,
        applied: u64,
        bytes_per_second: u64,
    ) -> Result<Self> {
        call.send(&[Request::Describe { applied }.to_bytes()]).map_err(broken(id))?;
        let (description, _) = receive(&mut call, id)?;
        call.set_timeout(CALL_TIMEOUT).map_err(broken(id))?;
        let copied_bytes = counter!("forewarn_copied_bytes_total");
        Ok(Self {
            id,
            description,
            call,
            pace: Pace::new(bytes_per_second),
            copied_bytes,
            ahead: None,
        })
    }

    /// Brings [`Self::description`] up to date.
    pub fn describe(&mut self, applied: u64) -> Result<()> {
        self.description = self.ask(&Request::Describe { applied })?;
        Ok(())
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        self.pace.time_for(bytes)
    }

    /// Waits a little, and keeps the call open.
    pub fn idle(&mut self) -> Result<()> {
        std::thread::sleep(Duration::from_millis(20));
        self.call.send_keepalive().map_err(broken(self.id))
    }

    /// Does `work`, which may outlast the donor's patience, and keeps the call open meanwhile.
    pub fn while_busy<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let ((working, ended), call) = (mpsc::channel::<()>(), &mut self.call);
        let keep_open = move || {
            while ended.recv_timeout(CALL_TIMEOUT / 10) == Err(mpsc::RecvTimeoutError::Timeout)
                && call.send_keepalive().is_ok()
            {}
        };
        std::thread::scope(move |scope| {
            // If this fails, so may the next request, which says why.
            let _ = std::thread::Builder::new().spawn_scoped(scope, keep_open);
            let _working = working;
            work()
        })
    }

    pub fn offer(&mut self) -> Result<Offer> {
        self.ask(&Request::Offer)
    }

    /// Hands `write` each chunk of `part` from `offset` on. After a failure the call is useless,
    /// since replies may still be on their way.
    pub fn read(
        &mut self,
        part: &Part,
        offset: u64,
        mut write: impl FnMut(u64, Bytes) -> Result<()>,
    ) -> Result<()> {
        self.end_stretch()?;
        let offsets = || (offset..part.bytes).step_by(CHUNK_BYTES);
        let mut unasked = offsets().map(|offset| Request::Read { name: part.name.clone(), offset });
        unasked.by_ref().take(READS_AHEAD).try_for_each(|request| self.send(&request))?;
        for offset in offsets() {
            let Chunk(bytes) = self.answer()?;
            let expected = (part.bytes - offset).min(CHUNK_BYTES as u64);
            ensure!(bytes.len() as u64 == expected, "node {} sent a short chunk", self.id);
            // A chunk that has arrived is kept, even if its donor has since gone.
            let asked = unasked.next().map_or(Ok(()), |request| self.send(&request));
            write(offset, bytes).and(asked)?;
        }
        Ok(())
    }

    pub fn entries(&mut self, first: u64, committed: bool) -> Result<Vec<Entry>> {
        self.ask(&Request::Entries { first, committed })
    }

    pub fn pieces(&mut self) -> Result<Vec<Piece>> {
        self.ask(&Request::Pieces)
    }

    fn ask<T: Wire>(&mut self, request: &Request) -> Result<T> {
        self.end_stretch()?;
        self.send(request)?;
        self.answer()
    }

    fn end_stretch(&mut self) -> Result<()> {
        let unread = self.ahead.take().map_or(0, |_| READS_AHEAD);
        (0..unread).try_for_each(|_| self.call.receive().map(drop).map_err(broken(self.id)))
    }

    fn send(&mut self, request: &Request) -> Result<()> {
        self.call.send(&[request.to_bytes()]).map_err(broken(self.id))
    }

    fn answer<T: Wire>(&mut self) -> Result<T> {
        let (answer, bytes) = receive(&mut self.call, self.id)?;
        self.copied_bytes.increment(bytes);
        self.pace.pay(bytes);
        Ok(answer)
    }
}

/// Runs `work`, whose every call blocks.
pub fn blocking<T>(work: impl Future<Output = T>) -> T {
    futures::FutureExt::now_or_never(work).expect("nothing in it yields")
}

impl Peer for Donor {
    fn id(&self) -> NodeId {
        self.id
    }

    fn description(&self) -> Description {
        self.description
    }

    async fn describe(&mut self, applied: u64) -> Result<()> {
        Donor::describe(self, applied)
    }

    async fn entries(&mut self, first: u64, committed: bool) -> Result<Vec<Entry>> {
        Donor::entries(self, first, committed)
    }

    async fn pieces(&mut self) -> Result<Vec<Piece>> {
        Donor::pieces(self)
    }

    async fn run(&mut self, first: LogId) -> Result<Vec<Entry>> {
        self.ask(&Request::Run { first })
    }

    async fn rosters(&mut self) -> Result<Vec<Members>> {
        self.ask(&Request::Rosters)
    }

    async fn has_unread(&mut self) -> Result<bool> {
        self.ask(&Request::HasUnread).map(|Flag(it)| it)
    }

    async fn base_before(&mut self, block: u64) -> Result<Base> {
        let Chunk(bytes) = self.ask(&Request::BaseBefore { block })?;
        Ok(Base::decode(&bytes)?)
    }

    async fn segment_start(&mut self, Position { index, .. }: Position) -> Result<Position> {
        self.ask(&Request::SegmentStart { index }).map(|Start(it)| it)
    }

    async fn stretch(
        &mut self,
        wanted: RangeInclusive<u64>,
        committed: bool,
    ) -> Result<Vec<Entry>> {
        let (first, last) = wanted.clone().into_inner();
        let more = Request::Stretch { first: 0, last, committed };
        if self.ahead != Some((wanted.clone(), committed)) {
            self.end_stretch()?;
            self.send(&Request::Stretch { first, last, committed })?;
            (1..READS_AHEAD).try_for_each(|_| self.send(&more))?;
            self.ahead = Some((wanted, committed));
        }
        let (mut entries, began) = (Vec::new(), Instant::now());
        for _ in 0..READS_AHEAD {
            self.send(&more)?;
            let next: Vec<Entry> = self.answer()?;
            // A short one ends the donor's segment, and small segments stay small.
            let bytes: usize = next.iter().map(Entry::weight_bytes).sum();
            let is_last = bytes < CHUNK_BYTES / 2 || began.elapsed() >= GATHERING;
            entries.extend(next);
            self.ahead = Some((first + entries.len() as u64..=last, committed));
            if is_last {
                break;
            }
        }
        Ok(entries)
    }
}

/// The answer, and its length.
fn receive<T: Wire>(call: &mut Connection, id: NodeId) -> Result<(T, u64)> {
    let bytes = call.receive().map_err(broken(id))?;
    let answer = Reply::from_bytes(&bytes).map_or_else(|error| Err(error.to_string()), |it| it.0);
    Ok((answer.map_err(|reason| failure(id, Cause::Peer(id), reason))?, bytes.len() as u64))
}

fn broken(id: NodeId) -> impl Fn(io::Error) -> Failure {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    move |error| match error.kind() {
        BrokenPipe | ConnectionReset | UnexpectedEof => failure(id, Cause::PeerGone(id), error),
        _ => failure(id, Cause::Peer(id), error),
    }
}

fn failure(id: NodeId, cause: Cause, reason: impl std::fmt::Display) -> Failure {
    Failure::new(cause, format_args!("cannot copy from node {id}: {reason}"))
}

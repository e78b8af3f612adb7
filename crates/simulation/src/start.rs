//! From a process's start until it has a core: the product's recovery, polled from the agenda.

mod host;

use std::path::Path;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use forewarn_consensus::{Bug, Message, Past, Reply, Voter};
use forewarn_disk::Disk;
use forewarn_recovery::{
    Cause, Host as _, NodeRecord, Opened, Phase, Reach, Result, Settings, Shared, Source, Standing,
};
use forewarn_types::NodeId;
use rand::RngExt;

use self::host::{Call, Host, Wish};
use crate::bases::BLOCKS_BEFORE;
use crate::checkers::{Checked, Promise, require};
use crate::disk::{DATA, LOG, STORE};
use crate::node::{Input, Note};
use crate::world::{Crash, World};

/// One run of a node, with or without a core.
pub struct Run {
    pub shared: Rc<Shared>,
    pub record: Option<NodeRecord>,
    host: Host,
    /// Tells this run from the node's others.
    nonce: u64,
    /// Until the core takes it over.
    pub voter: Voter,
    /// Ends with the index that the store has applied.
    start: Option<Start>,
    has_repaired: bool,
}

type Start = Pin<Box<dyn Future<Output = Result<Opened<u64>>>>>;

impl Run {
    pub fn id(&self) -> u64 {
        self.nonce
    }

    pub fn disk(&self) -> &Disk {
        &self.host.0.disk
    }

    /// `None` until its log is open.
    pub fn source(&self) -> Option<Source> {
        self.host.0.source.borrow().clone()
    }
}

impl World {
    pub fn start(&mut self, id: NodeId) {
        if !self.runs(id) && !self.nodes[usize::from(id)].removed {
            let lacks_parts =
                self.setup.copies_stores && self.backup(id).log.len().is_multiple_of(3);
            let copy_ms = self.rng.random_range(0..=self.setup.copy_ms_max);
            self.begin_run(id, lacks_parts, copy_ms);
        }
    }

    /// Starts a node whose store is not whole for so long.
    pub fn copy_for(&mut self, id: NodeId, copy_ms: u64) {
        self.begin_run(id, true, copy_ms);
    }

    pub fn restart(&mut self, id: NodeId, how: Crash) {
        self.crash(id, how);
        self.start(id);
    }

    fn begin_run(&mut self, id: NodeId, lacks_parts: bool, copy_ms: u64) {
        let record = self.setup.keeps_records.then(|| self.read_record(id));
        let node = &mut self.nodes[usize::from(id)];
        let disk = [DATA, LOG].map(Path::new).iter().fold(node.disk.memory.disk(), |disk, dir| {
            let _ = disk.volume().create_dir(dir);
            disk.pinned(dir).unwrap_or(disk)
        });
        let shared = Rc::new(Shared::new(disk.clone(), LOG.as_ref()));
        let members = self.history.settings_of(id).clone();
        let host = Host::new(id, members.clone(), disk, lacks_parts, self.now_ms + copy_ms);
        let Note { remembered, disk_reports } = node.note.clone();
        let noted = Past { remembered, disk_reports, ..Past::default() };
        let past = record.as_ref().map_or(noted, |it| it.past.clone());
        if record.as_ref().is_some_and(|it| it.is_unread) {
            shared.count_as_emptied();
        }
        let (remembered, segment_bytes) = (past.remembered, self.setup.segment_bytes);
        let short_log_bytes = if self.setup.has_bases { segment_bytes } else { u64::MAX };
        let blocks_before = BLOCKS_BEFORE;
        let has_archives = self.setup.has_archive;
        let settings = Settings {
            id,
            members,
            remembered,
            segment_bytes,
            blocks_before,
            short_log_bytes,
            has_archives,
        };
        let setup = forewarn_recovery::Setup { settings, manifests: vec![STORE.into()] };
        let own = (host.clone(), shared.clone());
        let start = Box::pin(async move { forewarn_recovery::start(&own.0, &own.1, setup).await });
        let nonce = self.rng.random();
        let mut voter = Voter::new(id, nonce, past);
        voter.origin = node.origin;
        node.run = Some(Run {
            shared,
            record,
            host,
            nonce,
            voter,
            start: Some(start),
            has_repaired: false,
        });
        let record = self.setup.keeps_records.then_some(Input::Record);
        for input in [Input::Wake, Input::PreVote, Input::Upkeep].into_iter().chain(record) {
            self.schedule(self.now_ms, id, input);
        }
    }

    /// Lets a start go on until it next waits.
    pub fn wake(&mut self, id: NodeId) -> Checked {
        let order = self.order(id);
        let before = self.setup.trace.then(|| self.describe(id));
        let run = self.nodes[usize::from(id)].run.as_mut().expect("it runs");
        let (mut start, host, shared) =
            (run.start.take().expect("it waits"), run.host.clone(), run.shared.clone());
        host.0.now_ms.set(self.now_ms);
        if let Some(order) = order {
            run.voter.force(self.now_ms, order);
        }
        host.0.order.replace(run.voter.order(self.now_ms).cloned());
        let ended = loop {
            if let Poll::Ready(ended) = start.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                break Some(ended);
            }
            match host.0.wish.take().expect("it awaits only its host") {
                Wish::Look(look) => look(self),
                Wish::Sleep { ms } => {
                    self.schedule(self.now_ms + ms, id, Input::Wake);
                    break None;
                }
            }
        };
        let node = &mut self.nodes[usize::from(id)];
        let run = node.run.as_mut().expect("it runs");
        run.has_repaired |= shared.phase() == Phase::RepairingLog;
        match ended {
            _ if node.disk.memory.is_dead() => {}
            None => run.start = Some(start),
            Some(Ok(opened)) => {
                self.repaired += u64::from(run.has_repaired);
                host.0.source.replace(Some(shared.source(&opened.reader)));
                self.check_honesty(id, &opened, shared.is_emptied())?;
                self.boot(id, opened);
            }
            Some(Err(failure)) if failure.cause == Cause::Diverged => {
                require(self.overridden, Promise::NeverLost, || format!("node {id}: {failure}"))?;
                self.nodes[usize::from(id)].alarm = Some(failure.to_string());
                self.crash(id, Crash::Kill);
            }
            Some(Err(failure)) => {
                let is_displaced = run.disk().volume().check_in_place().is_err();
                require(is_displaced, Promise::Live, || {
                    format!("node {id} cannot start: {failure}")
                })?;
                self.restart(id, Crash::Kill);
            }
        }
        if before.is_some_and(|it| it != self.describe(id)) {
            eprintln!("{:>6} node {id}: {}", self.now_ms, self.describe(id));
        }
        Ok(())
    }

    /// Does a running node's `work` on calls to its peers, which take no time.
    pub fn with_peers<T>(&mut self, id: NodeId, work: impl AsyncFnOnce(Vec<Call>) -> T) -> T {
        let host = self.nodes[usize::from(id)].run.as_ref().expect("it runs").host.clone();
        let mut work =
            pin!(async { work(host.search(u64::MAX, Standing::Opening, Reach::All).await).await });
        loop {
            if let Poll::Ready(done) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return done;
            } else if let Some(Wish::Look(look)) = host.0.wish.take() {
                look(self);
            }
        }
    }

    fn check_honesty(&mut self, id: NodeId, opened: &Opened<u64>, is_emptied: bool) -> Checked {
        let (node, log) = (&mut self.nodes[usize::from(id)], opened.reader.shape());
        let (last, owed) = (log.last(), self.history.committed_through(id, node.owed));
        let salvageable = std::mem::take(&mut node.salvageable);
        require(last >= salvageable, Promise::Salvaged, || {
            format!("node {id} goes on from {last:?}, but could have had {salvageable:?}")
        })?;
        if last >= owed {
            node.owed = Default::default();
            return Ok(());
        }
        // That bug is let through, to show what it then costs.
        let is_spared = self.setup.consensus.bug == Some(Bug::VoteWithCutLog);
        require(
            is_emptied || log.is_unused(opened.writer.term()) || is_spared,
            Promise::HonestDisk,
            || format!("node {id} passes for sound at {last:?}, but acknowledged {owed:?}"),
        )
    }

    /// For a node with no core yet.
    pub fn pre_vote(&mut self, id: NodeId) {
        let run = self.nodes[usize::from(id)].run.as_ref().expect("it runs");
        let committed = run.shared.shown().unwrap_or_default().committed;
        let pre_vote = run.voter.pre_vote(committed);
        self.ids().filter(|to| *to != id).for_each(|to| self.send(id, to, &pre_vote));
        self.schedule(self.now_ms + Voter::PRE_VOTE_MS, id, Input::PreVote);
    }

    /// Likewise.
    pub fn vote_early(&mut self, id: NodeId, from: NodeId, message: &Message) -> Checked {
        let Some(Run { shared, voter, .. }) = &mut self.nodes[usize::from(id)].run else {
            return Ok(());
        };
        voter.has_unread = shared.has_unread();
        match voter.receive(self.now_ms, from, message, shared.shown()) {
            Some(Reply::Send(reply)) => self.send(id, from, &reply),
            Some(Reply::Dismissed) => return self.take_dismissal(id),
            None => {}
        }
        Ok(())
    }
}

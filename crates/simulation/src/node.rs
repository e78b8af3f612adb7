//! One simulated machine, and the driver of its consensus core.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_block::Block;
use forewarn_consensus::{
    Core, DiskReport, Event, LogWrite, Message, Origin, Output, Status, Wait,
};
use forewarn_disk::simulated::Snapshot;
use forewarn_log::{LogReader, LogWriter};
use forewarn_recovery::Headway;
use forewarn_replication::apply::{Applier, Herald, Mailbox};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, NodeId, Payload, Position};
use rand::RngExt;

use crate::checkers::{Checked, Promise, require};
use crate::checks::{Checks, Letter};
use crate::damage::VolumeEvent;
use crate::disk::Disk;
use crate::host::Waiter;
use crate::payments::{Memory, Replica, Station, Term, WiringBug};
use crate::start::Run;
use crate::world::{Crash, World};

const WRITE_RETRY_MS: u64 = 100;

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    /// Its volume, while that is away.
    pub unmounted: Option<Snapshot>,
    /// The best entry that its disk has acknowledged, and must either match or admit to have lost.
    pub owed: LogId,
    /// The best entry that a forced start must keep, and of which it had a sound copy.
    pub salvageable: LogId,
    /// How it crashes, once its volume says that the time has come.
    pub doom: Option<Crash>,
    pub run: Option<Run>,
    pub process: Option<Process>,
    /// Why it has stopped, on meeting another history.
    pub alarm: Option<String>,
    /// Recorded with its keys, so no change of disk undoes it.
    pub removed: bool,
    /// It likewise outlasts a change of disk, but not a snapshot of the whole machine.
    pub note: Note,
    pub origin: Origin,
    pub memory: Memory,
}

#[derive(Clone, Default)]
pub struct Note {
    /// An entry that the node has applied.
    pub remembered: LogId,
    /// The same of each other node, as last heard.
    pub disk_reports: BTreeMap<NodeId, DiskReport>,
}

/// What a run has once its data is open.
pub struct Process {
    pub core: Core,
    pub writer: LogWriter,
    pub reader: LogReader,
    pub nonce: u64,
    pub paused_until_ms: u64,
    pub applier_stalled_until_ms: u64,
    pub timer_ms: u64,
    pub flushing: bool,
    pub announced: u64,
    pub committed_at_boot: u64,
    /// Its replica applies from the first entry, but a store whose log has a base cannot go back.
    pub least_saved: u64,
    pub headway: Headway,
    /// Where it stood when a peer copied from it, and until when that holds its floor down.
    pub pins: Vec<(Position, u64)>,
    pub mailbox: Mailbox<Waiter>,
    pub applier: Applier,
    pub herald: Arc<Herald<Arc<Block>>>,
    /// Whether each of the two has a turn coming.
    pub is_applying: bool,
    pub is_heralding: bool,
    pub is_serving: bool,
    pub replica: Replica,
    pub station: Box<Station>,
    pub checks: Box<Checks>,
    pub leading: Option<Box<Term>>,
}

pub enum Input {
    Timer,
    /// For a node that has no core yet.
    Wake,
    /// Likewise.
    PreVote,
    Upkeep,
    Record,
    Volume(VolumeEvent),
    /// Encoded, so that the codec is under test too.
    Message {
        from: NodeId,
        bytes: Bytes,
    },
    LinkReset(NodeId),
    Flush {
        ticket: u64,
    },
    WriteFailed,
    Loaded {
        to: NodeId,
        entries: Vec<Entry>,
    },
    Trimmed(NodeId),
    Apply,
    Herald,
    Checks(Letter),
    Turn {
        term: u64,
    },
    /// The gateway's turn, and its clients'.
    Clients,
    /// Between a gateway and the leader.
    Payments {
        from: NodeId,
        bytes: Bytes,
    },
}

impl Node {
    /// False while it runs on a folder that its volume has yet to hide, or has hidden.
    pub fn is_on_its_volume(&self) -> bool {
        let is_in_place = |run: &Run| run.disk().volume().check_in_place().is_ok();
        self.unmounted.is_none() && self.run.as_ref().is_some_and(is_in_place)
    }
}

impl Input {
    /// Whether it comes even if the run that it was meant for has ended.
    pub fn outlasts_a_run(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::Payments { .. } | Self::Volume(_))
    }
}

impl World {
    pub fn handle(&mut self, id: NodeId, input: Input) -> Checked {
        let now_ms = self.now_ms;
        match &input {
            Input::Wake => return self.wake(id),
            Input::Upkeep => self.keep_up(id),
            Input::Record => self.keep_record(id),
            Input::Volume(event) => self.befall(id, event),
            Input::Timer => self.borrow_end(id),
            Input::PreVote if !self.is_up(id) => self.pre_vote(id),
            Input::Message { from, bytes } if !self.is_up(id) => {
                self.vote_early(
                    id,
                    *from,
                    &Message::from_bytes(bytes).expect("a core encoded it"),
                )?;
            }
            _ => {}
        }
        let order = self.order(id).filter(|_| matches!(input, Input::Timer));
        let Node { disk, run, process: Some(process), .. } = &mut self.nodes[usize::from(id)]
        else {
            return Ok(());
        };
        let core = &mut process.core;
        match input {
            Input::Timer if now_ms < process.timer_ms => return Ok(()),
            Input::Timer => {
                process.timer_ms = u64::MAX;
                // The operator is prompt, and knows the members.
                if core.status().waiting == Some(Wait::Word) {
                    core.vouch(self.history.members.ids().collect());
                }
                if let (Some(order), Some(run)) = (order, run) {
                    core.set_unread(run.shared.has_unread());
                    core.force(now_ms, order);
                }
            }
            Input::Wake | Input::PreVote | Input::Upkeep | Input::Record | Input::Volume(_) => {
                return Ok(());
            }
            Input::Message { from, bytes } => {
                core.receive(now_ms, from, Message::from_bytes(&bytes).expect("a core encoded it"));
            }
            Input::LinkReset(peer) => {
                core.link_reset(now_ms, peer);
                process.station.link_broke(peer);
                process.checks.tally.lose(peer);
                process.leading.iter_mut().for_each(|term| term.link_broke(peer));
            }
            Input::Flush { .. } if now_ms < disk.stalled_until_ms => {
                let at_ms = disk.stalled_until_ms;
                self.schedule(at_ms, id, input);
                return Ok(());
            }
            Input::Flush { ticket } => {
                process.flushing = loop {
                    match disk.sync_one(&mut process.writer, ticket) {
                        Ok(Some((ticket, write))) => {
                            if let LogWrite::Append(entries) = write {
                                self.history.flushed(id, &entries);
                            }
                            core.flushed(now_ms, ticket);
                        }
                        Err(error) if self.setup.trace => {
                            eprintln!("{now_ms:>6} node {id}: {error}");
                            break true;
                        }
                        outcome => break outcome.is_err(),
                    }
                };
                if self.setup.wiring_bug == Some(WiringBug::ReadUncommitted) {
                    process.mailbox.hear(&Event::Committed(disk.flushed.len() as u64));
                }
                if process.flushing {
                    core.write_failed(now_ms);
                    self.schedule(now_ms + WRITE_RETRY_MS, id, input);
                }
            }
            Input::WriteFailed if process.flushing => core.write_failed(now_ms),
            Input::WriteFailed => {}
            Input::Loaded { to, entries } => core.loaded(to, entries),
            Input::Trimmed(to) => core.trimmed(to),
            Input::Apply if now_ms < process.applier_stalled_until_ms => {
                let at_ms = process.applier_stalled_until_ms;
                self.schedule(at_ms, id, input);
            }
            Input::Apply => self.run_applier(id)?,
            Input::Checks(letter) => self.take_letter(id, letter)?,
            Input::Herald => self.run_herald(id)?,
            Input::Turn { term } => self.take_turn(id, term)?,
            Input::Clients => self.serve_clients(id)?,
            Input::Payments { from, bytes } => self.deliver(id, from, &bytes)?,
        }
        self.drain(id)
    }

    /// Takes a few entries from the newest log, if its node cannot lead.
    fn borrow_end(&mut self, id: NodeId) {
        let Some(Status { waiting: Some(Wait::NewestUnable(from)), last, .. }) = self.status(id)
        else {
            return;
        };
        let source = self.source_in_reach(id, from).filter(|it| it.pieces()[0].holds(last));
        let rest = source.and_then(|it| it.entries(last.index + 1, None).ok());
        let (entries, now_ms) = (rest.into_iter().flatten().take(8).collect(), self.now_ms);
        self.process(id).expect("it runs").core.extend_log(now_ms, last, entries);
    }

    /// Does all that a core asks for.
    pub fn drain(&mut self, id: NodeId) -> Checked {
        let now_ms = self.now_ms;
        if let Some(process) = self.process(id) {
            process.core.tick(now_ms);
        }
        while let Some(output) = self.process(id).and_then(|process| process.core.output()) {
            match output {
                Output::Send { to, message } => self.send(id, to, &message),
                Output::Write { ticket, write } => self.write(id, ticket, write)?,
                Output::Read { to, first, bytes_max } => self.read(id, to, first, bytes_max),
                Output::Peers(_) => {}
                Output::Event(event) => self.observe(id, event)?,
            }
        }
        let Node { disk, process: Some(process), .. } = &mut self.nodes[usize::from(id)] else {
            return Ok(());
        };
        let flush = disk.unsynced.back().map(|(ticket, _)| *ticket).filter(|_| !process.flushing);
        process.flushing |= flush.is_some();
        let has_term = disk.unsynced.iter().any(|(_, write)| matches!(write, LogWrite::Term(_)));
        let slow_ms = disk.sync_ms << u8::from(has_term);
        let deadline_ms = process.core.deadline_ms();
        if deadline_ms < process.timer_ms {
            process.timer_ms = deadline_ms;
            self.schedule(deadline_ms, id, Input::Timer);
        }
        if let Some(ticket) = flush {
            let at_ms = now_ms + slow_ms + self.rng.random_range(1..=self.weather.flush_ms_max);
            self.schedule(at_ms, id, Input::Flush { ticket });
        }
        self.wake_applier_and_herald(id);
        Ok(())
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, message: &Message) {
        self.messages += 1;
        let connection = (from, to, message.is_ordered());
        let arrivals = self.network.arrivals(connection, self.now_ms, &self.weather, &mut self.rng);
        for at_ms in arrivals.into_iter().flatten() {
            self.schedule(at_ms, to, Input::Message { from, bytes: message.to_bytes() });
        }
    }

    fn write(&mut self, id: NodeId, ticket: u64, write: LogWrite) -> Checked {
        let Node { disk, process: Some(process), .. } = &mut self.nodes[usize::from(id)] else {
            return Ok(());
        };
        if let LogWrite::Append(entries) = &write
            && !process.core.status().followers.is_empty()
        {
            self.history.authored((id, process.nonce), &entries[0], &disk.written.log)?;
        }
        process.mailbox.note_write(&write);
        disk.write(ticket, write);
        Ok(())
    }

    fn read(&mut self, id: NodeId, to: NodeId, first: u64, bytes_max: u64) {
        let Node { disk, process, .. } = &self.nodes[usize::from(id)];
        let rest = &disk.written.log[first as usize - 1..];
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < bytes_max;
            bytes += match &entry.payload {
                Payload::Block { bytes, .. } => bytes.len() as u64,
                _ => 0,
            };
            had_room
        };
        let mut entries: Vec<_> = rest.iter().take_while(fits).cloned().collect();
        if self.rng.random_bool(self.weather.loss) {
            entries.clear();
        }
        let is_trimmed = first <= process.as_ref().expect("it runs").reader.base().index;
        // The newest entries are in memory.
        if rest.len() > 4 || is_trimmed {
            if disk.flushed.get(first as usize - 1).is_some_and(|it| it.id == rest[0].id) {
                let read =
                    process.as_ref().expect("it runs").reader.entries(first, bytes_max as usize);
                let lent = |error| match error {
                    forewarn_log::Error::BeforeBase(_) => self.lend(id, first),
                    _ => Vec::new(),
                };
                entries = read.unwrap_or_else(lent).into_iter().take(entries.len()).collect();
            }
            let at_ms = self.now_ms + self.rng.random_range(1..=self.weather.flush_ms_max);
            let input = match is_trimmed && entries.is_empty() {
                true => Input::Trimmed(to),
                false => Input::Loaded { to, entries },
            };
            self.schedule(at_ms, id, input);
        } else if let Some(process) = self.process(id) {
            process.core.loaded(to, entries);
        }
    }

    /// Tells those that can hear it what a node has applied, and perhaps first `syncs` its note.
    fn remember(&mut self, id: NodeId, applied: LogId, syncs: bool) {
        if !self.setup.remembers {
            return;
        }
        let noted = &mut self.nodes[usize::from(id)].note.remembered;
        if syncs {
            *noted = applied;
        }
        let told = DiskReport { noted: *noted, applied };
        for (peer, node) in (0..).zip(&mut self.nodes).filter(|_| self.setup.remembers_peers) {
            if let Some(process) = &mut node.process
                && peer != id
                && process.paused_until_ms <= self.now_ms
                && !self.network.cuts.contains(&(id, peer))
            {
                node.note.disk_reports.insert(id, told);
                process.core.hear_disk(id, told);
            }
        }
    }

    pub fn take_dismissal(&mut self, id: NodeId) -> Checked {
        self.nodes[usize::from(id)].removed = true;
        self.crash(id, Crash::Kill);
        let is_true = !self.history.members.contains(id);
        require(is_true, Promise::TrueRemoval, || format!("node {id} is a member"))
    }

    fn observe(&mut self, id: NodeId, event: Event) -> Checked {
        if self.setup.trace {
            eprintln!("{:>6} node {id}: {event:?}", self.now_ms);
        }
        let node = &mut self.nodes[usize::from(id)];
        let (Some(run), Some(process)) = (&node.run, &mut node.process) else { return Ok(()) };
        process.mailbox.hear(&event);
        match event {
            Event::Committed(index) => {
                let Disk { written, flushed, .. } = &node.disk;
                for entry in &written.log[process.announced as usize..index as usize] {
                    let is_news = entry.id.index > self.history.last_index();
                    self.history.announced(id, written.term, entry, flushed)?;
                    if is_news {
                        self.books.commit(entry, self.now_ms)?;
                    }
                }
                process.announced = index;
                let (mark, syncs) = (written.log[index as usize - 1].id, self.rng.random_bool(0.2));
                if syncs {
                    let log = &process.reader;
                    let _ = log.set_commit_mark(index).and_then(|()| log.sync_commit_mark());
                }
                if process.is_serving {
                    self.remember(id, mark, syncs);
                }
            }
            Event::Leading { .. } => self.force = None,
            Event::Removed => self.take_dismissal(id)?,
            Event::Decided(_) | Event::Following { .. } | Event::Confirmed => {}
            Event::CaughtUp => {
                let (has, needs) = (process.announced, process.committed_at_boot);
                require(has >= needs, Promise::CaughtUpFirst, || {
                    format!("node {id} recovered at entry {has}, but {needs} predates its boot")
                })?;
                let _ = run.shared.caught_up();
                node.origin = Origin::Original;
                node.owed = LogId::default();
                self.recovered.insert(id);
                // At once, as a real node does, or it would pass for a snapshot still.
                if self.setup.takes_snapshots {
                    let applied = node.disk.written.shape().id_at(has);
                    self.remember(id, applied, true);
                }
            }
            Event::MembersChanged(result) => self.changes_reported += u64::from(result.is_ok()),
            Event::Diverged(alarm) => {
                node.alarm = Some(alarm.to_string());
                node.disk.unsynced.clear();
                self.crash(id, Crash::Kill);
                require(self.overridden, Promise::NeverLost, || format!("node {id}: {alarm}"))?;
            }
        }
        Ok(())
    }
}

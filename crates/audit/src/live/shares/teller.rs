//! The thread that takes each verdict on a share to the leader at once, and there runs the [`Tally`]. Every
//! answer waits for it, so it never waits for a disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use forewarn_block::Block;
use forewarn_check::{Difference, Mark, Report, Ruling, Tally, Task, Vote};
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, NodeId, planted};
use metrics::counter;
use parking_lot::Mutex;

use super::desk::Desk;
use super::stopwatch::{Lap, Stopwatch};
use crate::live::culprits::{Blame, Culprits};
use crate::live::dispute::Event;
use crate::live::{Cluster, Message};

/// Between looks at the shares' time limits, while any is left.
const TICK: Duration = Duration::from_millis(2);
/// A block that holds up all others for this long raises an alarm.
const STALL: Duration = Duration::from_secs(5);
/// Another node's message is dropped while so many notes wait.
const HEARD_MAX: usize = 4096;

/// None from this node itself is lost. There is one for each piece, job, block and change of role, which are
/// bounded where they are made.
pub(in crate::live) enum Note {
    /// [`Message::Votes`] or [`Message::StandIn`].
    Heard(NodeId, Message),
    Voted(Vote, Lap),
    Blamed(Blame),
    Elected {
        term: u64,
        head: u64,
        held: Vec<Option<Arc<Block>>>,
        are_doubtful: bool,
    },
    Proposed {
        term: u64,
        block: Arc<Block>,
    },
    Following,
    CaughtUp,
    LinkReset(NodeId),
}

pub(in crate::live) struct Teller {
    desk: Arc<Desk>,
    cluster: Arc<dyn Cluster>,
    events: Sender<Event>,
    culprits: Arc<Mutex<Culprits>>,
    tally: Tally,
    stopwatch: Stopwatch,
    votes: Vec<(Vote, Lap)>,
    started: Instant,
    report_at: Duration,
    /// The first block that has yet to pass, and since when it has been that.
    awaited: Option<(u64, Duration)>,
}

impl Teller {
    pub fn new(
        desk: Arc<Desk>,
        cluster: Arc<dyn Cluster>,
        events: Sender<Event>,
        culprits: Arc<Mutex<Culprits>>,
    ) -> Self {
        let (tally, votes, report_at, awaited) = Default::default();
        Self {
            desk,
            cluster,
            events,
            culprits,
            tally,
            stopwatch: Stopwatch::new(),
            votes,
            started: Instant::now(),
            report_at,
            awaited,
        }
    }

    pub fn run(teller: &Mutex<Self>, notes: &Receiver<Note>, stopped: &Receiver<()>) {
        // It takes the lock of consensus.
        Niceness::Urgent.set();
        let mut rest = Duration::ZERO;
        loop {
            let note = select_biased! {
                recv(stopped) -> _ => return,
                recv(notes) -> note => note.ok(),
                default(rest) => None,
            };
            rest = teller.lock().step(note.into_iter().chain(notes.try_iter().take(notes.len())));
        }
    }

    /// The calling thread takes the message itself if nothing is ahead of it, which saves a wake-up for each vote.
    /// It may overtake one note that has just left the queue. At worst a share is then asked for again.
    pub fn tell(teller: &Mutex<Self>, notes: &Sender<Note>, from: NodeId, message: Message) {
        let note = Note::Heard(from, message);
        match teller.try_lock().filter(|_| notes.is_empty()) {
            Some(mut teller) => _ = teller.step([note].into_iter()),
            None if notes.len() < HEARD_MAX => _ = notes.send(note),
            None => {}
        }
    }

    /// Returns how long it may rest.
    fn step(&mut self, notes: impl Iterator<Item = Note>) -> Duration {
        let (now, members) = (self.started.elapsed(), self.cluster.members());
        notes
            .filter(|note| !matches!(note, Note::Heard(from, _) if !members.contains(from)))
            .for_each(|note| self.take(note, now));
        self.report(now);
        self.rule(members, now);
        if self.tally.is_waiting() { TICK } else { self.report_at.saturating_sub(now) }
    }

    fn take(&mut self, note: Note, now: Duration) {
        match note {
            Note::Heard(from, Message::Votes { report, sent_us, laps }) => {
                self.stopwatch.hear(from, &report.votes, &laps, sent_us, now);
                return self.tally.hear(from, report, now);
            }
            Note::Heard(_, Message::StandIn(tasks)) => return self.stand_in(tasks),
            Note::Heard(..) => return,
            Note::Voted(vote, lap) => self.votes.push((vote, lap)),
            Note::Blamed(blame) => {
                self.culprits.lock().blame(blame);
                let others = self.cluster.members().into_iter().filter(|id| *id != self.desk.id);
                others.for_each(|to| self.cluster.send(to, Message::Blame(blame).to_bytes()));
            }
            Note::Elected { term, head, held, are_doubtful } => {
                let held = held.iter().map(|it| it.as_deref().and_then(Tally::shares_of));
                self.stopwatch.take_office();
                self.tally.take_office((term, head), held, are_doubtful, now);
            }
            Note::Proposed { term, block } => {
                let shares = block.shares.as_ref().expect("a leader's blocks have shares");
                self.stopwatch.proposed(block.number(), shares, now);
                self.tally.add(term, Mark::of(&block), shares, now);
                if planted("pass-unchecked") {
                    self.tally.pass_unchecked();
                }
                return;
            }
            Note::Following => self.tally.leave_office(),
            Note::CaughtUp => {}
            Note::LinkReset(peer) => {
                self.stopwatch.lose(peer);
                self.tally.lose(peer);
            }
        }
        self.report_at = now;
    }

    fn stand_in(&self, tasks: Vec<Task>) {
        counter!("forewarn_audit_late_blocks_total").increment(tasks.len() as u64);
        tasks.into_iter().for_each(|task| self.desk.stand_in(task));
    }

    /// A vote that reaches no leader is asked for again.
    fn report(&mut self, now: Duration) {
        if now < self.report_at {
            return;
        }
        self.report_at = now + Tally::REPORT_INTERVAL;
        self.votes.truncate(Report::VOTES_MAX);
        let (votes, laps) = self.votes.drain(..).unzip();
        let Some((first, last)) = self.desk.span() else { return };
        let report = Report { first, last, votes };
        match self.cluster.leader() {
            Some(leader) if leader == self.desk.id => self.tally.hear(leader, report, now),
            Some(leader) => {
                let votes = Message::Votes { report, sent_us: now.as_micros() as u64, laps };
                self.cluster.send(leader, votes.to_bytes());
            }
            None => {}
        }
    }

    fn rule(&mut self, mut members: Vec<NodeId>, now: Duration) {
        let cleared = Some(self.desk.ledger.doubted_by_audit()).filter(|it| *it < u64::MAX);
        let mut orders = BTreeMap::<NodeId, Vec<Task>>::new();
        let first = self.tally.awaited();
        for ruling in self.tally.rule(&members, cleared.unwrap_or(0), now) {
            match ruling {
                Ruling::Pass { term, through } => {
                    self.cluster.pass(term, through);
                    self.stopwatch.passed(through, now);
                    counter!("forewarn_audit_blocks_total", "outcome" => "matched")
                        .increment(first.map_or(0, |first| through + 1 - first));
                }
                Ruling::Withdraw { term, kept, wrong, were_own } => {
                    tracing::error!("two checkers have found block {wrong} wrong");
                    self.cluster.withdraw(term, kept, were_own);
                }
                Ruling::Halt { wrong } => {
                    let what = "two checkers found it wrong. It is not applied, but a member that \
                                the forced start gave up may have shown it. Clearing the halt \
                                withdraws it, and all after it";
                    let difference = Difference { block: wrong, what: what.into() };
                    if cleared.is_some() {
                        let _ = self.events.try_send(Event::Confirmed(difference));
                    }
                }
                Ruling::StandIn { node, task } => orders.entry(node).or_default().push(task),
            }
        }
        self.stand_in(orders.remove(&self.desk.id).unwrap_or_default());
        for (node, tasks) in orders {
            self.cluster.send(node, Message::StandIn(tasks).to_bytes());
        }
        let awaited = self.tally.awaited();
        self.awaited = self.awaited.filter(|it| Some(it.0) == awaited).or(awaited.zip(Some(now)));
        let stalled = self.awaited.filter(|(_, since)| *since + STALL < now);
        self.desk.stalled_at.store(stalled.map_or(0, |(block, _)| block), Relaxed);
        members.retain(|id| *id != self.desk.id);
        *self.desk.fit.write() = self.tally.fit(&members, now);
    }
}

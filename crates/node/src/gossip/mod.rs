//! The question that every member asks every other four times a second, on the clock's channel.
//!
//! It carries the asker's vitals, and what it has synced in its [`NodeRecord`]. The answer carries the time.
//!
//! ```text
//! 0 question   varint the asker's steady clock, that entry, its standing, and the report of its vitals once it has one
//! 1 answer     varint that again, varint the Unix time, both in milliseconds, the entry last applied, and
//!              1 if the record names the asker as long silent
//! 2 claim      to a turn at scanning for sums: varint 0 while it waits, and then 1 more than its progress
//! ```

mod presence;

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_recovery::NodeRecord;
use forewarn_replication::{DiskReport, Replication, Status};
use forewarn_state::{Claim, State, Turns};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{LogId, Members, Moment, NodeId, Versions};
use parking_lot::Mutex;

use self::presence::Presence;
use crate::clock::Timekeeper;
use crate::vitals::{Report, Standing, Vitals};

const INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Gossip {
    peers: Peers,
    replication: Replication,
    timekeeper: Arc<Timekeeper>,
    vitals: Arc<Vitals>,
    remembered: Arc<NodeRecord>,
    presence: Mutex<Presence>,
    state: State,
    turns: Mutex<Turns>,
}

impl Gossip {
    /// It runs for the life of the process.
    pub fn start(
        peers: Peers,
        replication: Replication,
        timekeeper: Arc<Timekeeper>,
        vitals: Arc<Vitals>,
        remembered: Arc<NodeRecord>,
        state: State,
    ) -> io::Result<Arc<Self>> {
        let presence = Presence::new(peers.id()).into();
        let turns = Turns::new(peers.id(), Moment::now().steady_ms).into();
        let gossip = Arc::new(Self {
            peers,
            replication,
            timekeeper,
            vitals,
            remembered,
            presence,
            state,
            turns,
        });
        let (receiver, asker) = (gossip.clone(), gossip.clone());
        gossip.peers.on(Channel::Clock, move |from, incoming| receiver.receive(from, incoming));
        thread::Builder::new().name("clock".into()).spawn(move || asker.run())?;
        Ok(gossip)
    }

    /// See [`presence`].
    pub fn is_away(&self, leads: bool) -> bool {
        self.presence.lock().is_away(Moment::now().steady_ms, leads)
    }

    fn run(&self) {
        loop {
            let Status { members, leader, .. } = self.replication.status();
            let DiskReport { noted, applied } = self.remembered.told();
            if self.presence.lock().review(Moment::now().steady_ms, &members, applied, noted) {
                self.remembered.hurry();
            }
            members.ids().for_each(|id| self.ask(id));
            self.timekeeper.review(&members);
            self.claim_turn(&members, leader);
            thread::sleep(INTERVAL);
        }
    }

    fn claim_turn(&self, members: &Members, leader: Option<NodeId>) {
        let own = self.state.sums_claim();
        if self.turns.lock().step(Moment::now().steady_ms, own, leader) {
            self.state.grow_sums();
        }
        // A replica holds up no member. Nothing is stored, so turns need not wait for the cluster's version.
        let Some(claim) = self.state.sums_claim().filter(|_| !self.peers.is_replica()) else {
            return;
        };
        let takes_claims = |id: &NodeId| {
            self.peers.profile(*id).is_some_and(|it| it.versions.newest >= Versions::SEVENTH)
        };
        let others = members.ids().filter(|id| *id != self.peers.id());
        others.filter(takes_claims).for_each(|id| self.send(id, Message::Claim(claim)));
    }

    fn ask(&self, peer: NodeId) {
        let (standing, report) = (self.vitals.standing(), self.vitals.report());
        let (told, asked_ms) = (self.remembered.told(), Moment::now().steady_ms);
        self.send(peer, Message::Question { asked_ms, told, standing, report });
    }

    fn send(&self, to: NodeId, message: Message) {
        let message = message.to_bytes();
        #[cfg(feature = "next-version")]
        let message = crate::next_version::wrap(&self.timekeeper.ledger, message);
        self.peers.send(to, Channel::Clock, message);
    }

    fn receive(&self, from: NodeId, incoming: Incoming) {
        let Incoming::Message(bytes) = incoming else {
            self.timekeeper.forget(from);
            return self.ask(from);
        };
        #[cfg(feature = "next-version")]
        let bytes = crate::next_version::unwrap(bytes);
        let now = Moment::now();
        match Message::from_bytes(&bytes) {
            Ok(Message::Question { asked_ms, told, standing, report }) => {
                let is_news = self.remembered.hear_disk(now.steady_ms, from, told);
                let (applied, misses) =
                    (self.remembered.told().applied, self.remembered.misses(from));
                self.send(
                    from,
                    Message::Answer { asked_ms, wall_ms: now.wall_ms, applied, misses },
                );
                self.vitals.hear(from, standing, report);
                if is_news {
                    self.replication.hear_disk(from, told);
                }
            }
            Ok(Message::Answer { asked_ms, wall_ms, applied, misses }) => {
                self.presence.lock().hear(now.steady_ms, from, asked_ms, applied, misses);
                self.vitals.answered(from, asked_ms);
                self.timekeeper.hear(from, asked_ms, wall_ms, now);
            }
            Ok(Message::Claim(claim)) => self.turns.lock().hear(now.steady_ms, from, claim),
            Err(error) => tracing::warn!(from, %error, "dropped a clock message"),
        }
    }
}

enum Message {
    Question { asked_ms: u64, told: DiskReport, standing: Standing, report: Option<Report> },
    Answer { asked_ms: u64, wall_ms: u64, applied: LogId, misses: bool },
    Claim(Claim),
}

impl Wire for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Question { asked_ms, told, ref standing, report } => {
                out.push(0);
                put_varint(out, asked_ms);
                told.encode(out);
                standing.encode(out);
                report.iter().for_each(|report| report.encode(out));
            }
            Self::Answer { asked_ms, wall_ms, applied, misses } => {
                out.push(1);
                put_varint(out, asked_ms);
                put_varint(out, wall_ms);
                applied.encode(out);
                out.push(misses.into());
            }
            Self::Claim(claim) => {
                out.push(2);
                claim.encode(out);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.byte()? {
            0 => {
                let (asked_ms, told) = (reader.varint()?, reader.read()?);
                let standing = Standing::decode(reader)?;
                let report =
                    (reader.remaining() > 0).then(|| Report::decode(reader)).transpose()?;
                Ok(Self::Question { asked_ms, told, standing, report })
            }
            1 => {
                let (asked_ms, wall_ms) = (reader.varint()?, reader.varint()?);
                let (applied, misses) = (reader.read()?, reader.byte()? != 0);
                Ok(Self::Answer { asked_ms, wall_ms, applied, misses })
            }
            2 => Ok(Self::Claim(reader.read()?)),
            _ => Err(DecodeError("unknown kind of clock message")),
        }
    }
}

//! Keeps the node's [`AgreedClock`], by asking every member for its time four times a second.
//!
//! Followers do it too, so a new leader has the time at once. A node without it makes no blocks,
//! hands over if it leads, and stands last in elections. It still votes, and serves clients.
//!
//! The same messages carry every member's vitals to every other, and what it has synced in its [`NodeRecord`].
//!
//! ```text
//! 0 question   varint the asker's steady clock, that entry, its standing, and the report of its vitals once it has one
//! 1 answer     varint that again, varint the Unix time, both in milliseconds, the entry last applied, and
//!              1 if the record names the asker as long silent
//! ```

mod presence;
mod survey;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use forewarn_ledger::Ledger;
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_recovery::NodeRecord;
use forewarn_replication::{DiskReport, Replication};
use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{AgreedClock, LogId, Members, Moment, NodeId};
use metrics::gauge;
use parking_lot::Mutex;

use self::presence::Presence;
use self::survey::{Survey, TOLERANCE_MS, Verdict};
use crate::vitals::{Report, Standing, Vitals};

const INTERVAL: Duration = Duration::from_millis(250);
/// Two clocks that each agree with a majority can be twice the tolerance apart.
const CHAIN_AHEAD_MS_MAX: u64 = 2 * TOLERANCE_MS + 1000;

pub(crate) struct Timekeeper {
    pub clock: AgreedClock,
    peers: Peers,
    replication: Replication,
    ledger: Ledger,
    vitals: Arc<Vitals>,
    remembered: Arc<NodeRecord>,
    state: Mutex<State>,
    /// When this machine booted, by the median of the members' clocks.
    median_origin_ms: AtomicI64,
    /// Apart from the state, so that asking for it never waits for consensus.
    alarm: Mutex<Option<Alarm>>,
    presence: Mutex<Presence>,
}

struct State {
    survey: Survey,
    /// The voters. The links' own list also has any node that is being added.
    members: Members,
    is_agreed: bool,
}

impl Timekeeper {
    /// It runs for the life of the process.
    pub fn start(
        peers: Peers,
        replication: Replication,
        ledger: Ledger,
        vitals: Arc<Vitals>,
        remembered: Arc<NodeRecord>,
    ) -> io::Result<Arc<Self>> {
        let (survey, members) = (Survey::new(peers.id()), replication.status().members);
        let state = Mutex::new(State { survey, members, is_agreed: false });
        replication.set_clock_agreed(false);
        let (clock, alarm) = Default::default();
        let median_origin_ms = Moment::now().origin_ms().into();
        let keeper = Arc::new(Self {
            clock,
            presence: Presence::new(peers.id()).into(),
            peers,
            replication,
            ledger,
            vitals,
            remembered,
            state,
            median_origin_ms,
            alarm,
        });
        let (receiver, asker) = (keeper.clone(), keeper.clone());
        keeper.peers.on(Channel::Clock, move |from, incoming| receiver.receive(from, incoming));
        thread::Builder::new().name("clock".into()).spawn(move || asker.run())?;
        Ok(keeper)
    }

    /// What is wrong with this node's time, or with the chain's.
    pub fn alarm(&self) -> Option<Alarm> {
        self.alarm.lock().clone()
    }

    /// See [`presence`].
    pub fn is_away(&self, leads: bool) -> bool {
        self.presence.lock().is_away(Moment::now().steady_ms, leads)
    }

    /// See [`forewarn_rpc::Backend::latest_time_ms`].
    pub fn latest_time_ms(&self) -> u64 {
        let now = Moment::now();
        let median_ms = now.steady_ms.saturating_add_signed(self.median_origin_ms.load(Relaxed));
        // On a busy machine the median is up to half a round trip early.
        if now.wall_ms > median_ms + TOLERANCE_MS { median_ms } else { median_ms.max(now.wall_ms) }
    }

    fn run(&self) {
        loop {
            let members = self.replication.status().members;
            let DiskReport { noted, applied } = self.remembered.told();
            if self.presence.lock().review(Moment::now().steady_ms, &members, applied, noted) {
                self.remembered.hurry();
            }
            members.ids().for_each(|id| self.ask(id));
            let verdict = self.update(|state| state.members = members.clone());
            self.report(verdict, &members);
            thread::sleep(INTERVAL);
        }
    }

    fn ask(&self, peer: NodeId) {
        let (standing, report) = (self.vitals.standing(), self.vitals.report());
        let (told, asked_ms) = (self.remembered.told(), Moment::now().steady_ms);
        self.send(peer, Message::Question { asked_ms, told, standing, report });
    }

    fn send(&self, to: NodeId, message: Message) {
        let message = message.to_bytes();
        #[cfg(feature = "next-version")]
        let message = crate::next_version::wrap(&self.ledger, message);
        self.peers.send(to, Channel::Clock, message);
    }

    fn receive(&self, from: NodeId, incoming: Incoming) {
        let Incoming::Message(bytes) = incoming else {
            self.update(|state| state.survey.forget(from));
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
                self.update(|state| state.survey.hear(from, asked_ms, wall_ms, now));
            }
            Err(error) => tracing::warn!(from, %error, "dropped a clock message"),
        }
    }

    /// Acts on a change under the lock, so that an older verdict cannot overtake a newer one.
    fn update(&self, change: impl FnOnce(&mut State)) -> Verdict {
        let mut state = self.state.lock();
        change(&mut state);
        let now = Moment::now();
        self.median_origin_ms.store(state.survey.latest_origin_ms(&state.members, now), Relaxed);
        let verdict = state.survey.judge(&state.members, now);
        #[cfg(feature = "planted-bugs")]
        let verdict = match forewarn_types::planted("own-clock") {
            true => Verdict::Agreed { expires_ms: u64::MAX },
            false => verdict,
        };
        match verdict {
            Verdict::Agreed { expires_ms } => self.clock.vouch(now, expires_ms),
            Verdict::Disputed { .. } | Verdict::Unheard => self.clock.withdraw(),
        }
        let is_agreed = matches!(verdict, Verdict::Agreed { .. });
        if std::mem::replace(&mut state.is_agreed, is_agreed) != is_agreed {
            self.replication.set_clock_agreed(is_agreed);
            self.vitals.has_time.store(is_agreed, Relaxed);
        }
        verdict
    }

    fn report(&self, verdict: Verdict, members: &Members) {
        let head_ms = self.ledger.head().timestamp_ms;
        let chain_ahead_ms = self.clock.now_ms().map_or(0, |now_ms| head_ms.saturating_sub(now_ms));
        let alarm = match verdict {
            Verdict::Disputed { agreeing, ahead_ms } => Some(alarm!(
                ClockDisputed,
                "this node's clock agrees with only {} of the {} members', so it cannot \
                 lead: it is {:+.1} s from their median",
                agreeing,
                members.0.len(),
                ahead_ms as f64 / 1000.0,
            )),
            _ if chain_ahead_ms > CHAIN_AHEAD_MS_MAX => Some(alarm!(
                BlockTimeAhead,
                "block time is {} s ahead of the members' clocks, and stands still until they \
                 reach it",
                chain_ahead_ms / 1000,
            )),
            _ => None,
        };
        let skew_ms = self.state.lock().survey.ahead_ms(members, Moment::now());
        gauge!("forewarn_clock_skew_seconds").set(skew_ms as f64 / 1000.0);
        gauge!("forewarn_clock_alarm").set(u8::from(alarm.is_some()));
        let before = std::mem::replace(&mut *self.alarm.lock(), alarm.clone());
        match (before, alarm) {
            (None, Some(alarm)) => tracing::error!("{alarm}"),
            (Some(_), None) => tracing::info!("the clock alarm is over"),
            _ => {}
        }
    }
}

enum Message {
    Question { asked_ms: u64, told: DiskReport, standing: Standing, report: Option<Report> },
    Answer { asked_ms: u64, wall_ms: u64, applied: LogId, misses: bool },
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
            _ => Err(DecodeError("unknown kind of clock message")),
        }
    }
}

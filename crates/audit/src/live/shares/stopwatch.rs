//! Splits the time from a block's proposal to its pass, on the leader. It feeds only metrics.
//!
//! A block waits for its last vote, so the stages are that vote's. No two machines' clocks are compared: a checker
//! reports its own stages as durations, and `sending` is what they leave.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use forewarn_block::Shares;
use forewarn_check::{Verdict, Vote};
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use metrics::{Counter, counter};

const STAGES: [&str; 6] = ["sending", "decoding", "queued", "running", "voting", "earlier"];
/// Two clocks' rates differ by less than one part in this many.
const DRIFT: i128 = 2000;

/// Where a share's time went on its checker, along the piece that ended last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lap {
    pub decoding: Duration,
    pub queued: Duration,
    pub running: Duration,
    pub piece: Kind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    #[default]
    Hinted,
    Unhinted,
    Costly,
    Roots,
    StandIn,
}

const KINDS: [(Kind, &str); 5] = [
    (Kind::Hinted, "hinted"),
    (Kind::Unhinted, "unhinted"),
    (Kind::Costly, "costly"),
    (Kind::Roots, "roots"),
    (Kind::StandIn, "stand-in"),
];

impl Wire for Lap {
    fn encode(&self, out: &mut Vec<u8>) {
        for time in [self.decoding, self.queued, self.running] {
            put_varint(out, time.as_micros() as u64);
        }
        out.push(self.piece as u8);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut time = || reader.varint().map(Duration::from_micros);
        let (decoding, queued, running) = (time()?, time()?, time()?);
        let kind = KINDS.get(usize::from(reader.byte()?));
        Ok(Self { decoding, queued, running, piece: kind.ok_or(DecodeError("unknown piece"))?.0 })
    }
}

pub(super) struct Stopwatch {
    /// This leader's blocks that have yet to pass. It makes no more while there are many.
    blocks: VecDeque<Timed>,
    /// For each member, the least by which this clock has been ahead of its messages' stamps, and when.
    offsets_us: BTreeMap<NodeId, (i128, Duration)>,
    stages: [Counter; STAGES.len()],
    last: BTreeMap<(NodeId, Kind), Counter>,
}

struct Timed {
    number: u64,
    transactions: u64,
    proposed: Duration,
    left: Vec<NodeId>,
    /// The newest vote that ended a share.
    from: NodeId,
    lap: Lap,
    voting: Duration,
    heard: Duration,
}

impl Stopwatch {
    pub fn new() -> Self {
        let (blocks, offsets_us, last) = Default::default();
        let stages =
            STAGES.map(|it| counter!("forewarn_audit_wait_microseconds_total", "stage" => it));
        Self { blocks, offsets_us, stages, last }
    }

    pub fn proposed(&mut self, number: u64, shares: &Shares, now: Duration) {
        let (transactions, left) = (shares.checkers.len() as u64, shares.all());
        let (from, lap, voting) = Default::default();
        let timed =
            Timed { number, transactions, proposed: now, left, from, lap, voting, heard: now };
        self.blocks.push_back(timed);
    }

    /// An earlier term's blocks are not timed.
    pub fn take_office(&mut self) {
        self.blocks.clear();
    }

    /// Its clock may begin anew.
    pub fn lose(&mut self, peer: NodeId) {
        self.offsets_us.remove(&peer);
    }

    /// `sent_us` is by the sender's clock, so `voting` is only the time beyond its quickest recent message's.
    pub fn hear(
        &mut self,
        from: NodeId,
        votes: &[Vote],
        laps: &[Lap],
        sent_us: u64,
        now: Duration,
    ) {
        let offset = now.as_micros() as i128 - i128::from(sent_us);
        let (least, at) = self.offsets_us.entry(from).or_insert((offset, now));
        (*least, *at) = (offset.min(*least + (now - *at).as_micros() as i128 / DRIFT), now);
        let voting = Duration::from_micros((offset - *least) as u64);
        for (Vote { task, .. }, lap) in
            votes.iter().zip(laps).filter(|it| it.0.verdict == Verdict::Passed)
        {
            if let Some(block) = self.blocks.iter_mut().find(|it| it.number == task.block.number)
                && let Some(place) = block.left.iter().position(|it| *it == task.share)
            {
                block.left.swap_remove(place);
                (block.from, block.lap, block.voting, block.heard) = (from, *lap, voting, now);
            }
        }
    }

    pub fn passed(&mut self, through: u64, now: Duration) {
        // The first one's last vote held up all of them.
        let mut last = None;
        while let Some(block) = self.blocks.pop_front_if(|it| it.number <= through) {
            if !block.left.is_empty() {
                continue;
            }
            let weigh = |time: Duration| time.as_micros() as u64 * block.transactions;
            let Lap { decoding, queued, running, piece } = block.lap;
            let mut sending = block.heard - block.proposed;
            let [decoding, queued, running, voting] = [decoding, queued, running, block.voting]
                .map(|time| {
                    let time = time.min(sending);
                    sending -= time;
                    time
                });
            let times = [sending, decoding, queued, running, voting, now - block.heard];
            self.stages.iter().zip(times).for_each(|(stage, time)| stage.increment(weigh(time)));
            let (from, piece) = *last.get_or_insert((block.from, piece));
            let counter = self.last.entry((from, piece)).or_insert_with(|| {
                let piece = KINDS[piece as usize].1;
                counter!("forewarn_audit_last_microseconds_total", "follower" => from.to_string(), "piece" => piece)
            });
            counter.increment(weigh(now - block.proposed));
        }
    }
}

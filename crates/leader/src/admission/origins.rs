//! What the leader knows of each gateway: its round, the replies that it is owed, and how far its
//! hints may be followed.
//!
//! Each round that the leader takes up gets an *epoch*. A transaction whose epoch is no longer its
//! gateway's is withdrawn: it loses its place, and gets no verdict.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use forewarn_protocol::{Downward, Hint, ITEMS_MAX, Letter, Reply, Round, Wishes, Word, tags};
use forewarn_types::NodeId;
use forewarn_warm::{Tally, Tries};
use metrics::{Counter, counter};

use crate::exchange::Source;
use crate::job::Job;

/// A follower that spoils a batch of signatures has its proofs ignored for this long.
const PROOFS_IGNORED_FOR: Duration = Duration::from_secs(10);
/// The keys that wait to be judged may be this many times those that a follower may yet waste.
const UNJUDGED_FACTOR: f32 = 8.0;
/// Hints that ask for no more are always sent. They take little of the link, and show what is ignored.
const ASKS_SHORT: u32 = 48;

/// A job that lacked its hint counts against its follower's next ones for about so long, and so many times.
const UNHINTED_FOR: Duration = Duration::from_millis(200);
const UNHINTED_WEIGHT: u64 = 4;

/// What a follower may yet cost the leader. Useful hints earn it back, and time does slowly.
struct Allowance {
    left: f32,
    min: f32,
    max: f32,
    per_second: f32,
}

impl Allowance {
    fn add(&mut self, amount: f32) {
        self.left = (self.left + amount).clamp(self.min, self.max);
    }
}

pub(crate) struct Origin {
    round: Round,
    other_run: Round,
    /// `None` once a message of the round has gone missing.
    epoch: Option<u64>,
    received: u64,
    sent: u64,
    replies: Vec<(u64, Reply)>,
    /// At most a message's worth.
    letters: Vec<Letter>,
    /// Its link has broken since it last wrote.
    is_cut_off: bool,
    /// Keys that it may have the leader read in vain. Each that is used earns an eighth of another.
    /// Eight followers that are all false waste 2.5% of a slow disk.
    keys: Allowance,
    /// Keys that are read on its word, and not yet judged.
    unjudged: u32,
    /// A payment's cost for each of its jobs that has lately gone on without its hint.
    pub unhinted: u64,
    /// It was last told that it may send long hints.
    sends_long_hints: bool,
    node: NodeId,
    tries: Tries,
    proofs_from: Duration,
    /// Hinted keys used, wasted and ignored; witnesses passed, failed and ignored.
    counters: [[Counter; 3]; 2],
    witness_bytes: Counter,
    spoiled_batches: Counter,
}

impl Origin {
    fn new(node: NodeId, tries: &Tries) -> Self {
        let follower = [("follower", node.to_string())];
        let by_outcome = |name: &'static str, outcomes: [&'static str; 3]| {
            outcomes.map(|it| counter!(name, "follower" => node.to_string(), "outcome" => it))
        };
        Self {
            round: Round::default(),
            other_run: Round::default(),
            epoch: None,
            received: 0,
            sent: 0,
            replies: Vec::new(),
            letters: Vec::new(),
            is_cut_off: false,
            keys: Allowance { left: 4096.0, min: -256.0, max: 16_384.0, per_second: 250.0 },
            unjudged: 0,
            unhinted: 0,
            sends_long_hints: false,
            node,
            tries: tries.clone(),
            proofs_from: Duration::ZERO,
            counters: [
                by_outcome("forewarn_hint_keys_total", ["used", "wasted", "ignored"]),
                by_outcome("forewarn_witnesses_total", ["passed", "failed", "ignored"]),
            ],
            witness_bytes: counter!("forewarn_witness_bytes_total", &follower),
            spoiled_batches: counter!("forewarn_spoiled_batches_total", &follower),
        }
    }

    /// Removes from a hint what this follower has no allowance for, or the leader no room for.
    pub fn screen(&mut self, hint: &mut Hint, has_room: bool) {
        let (keys, witnesses) = (hint.keys.len(), hint.witnesses.len());
        if keys == 0 {
            hint.strip();
        } else if !has_room || self.keys.left * UNJUDGED_FACTOR < hint.asks() as f32 {
            self.counters[0][2].increment(hint.strip());
        }
        if witnesses > 0 {
            self.witness_bytes.increment(hint.witnesses.bytes() as u64);
            if !has_room || !self.tries.has_one(self.node) {
                self.counters[1][2].increment(witnesses as u64);
                hint.witnesses = Default::default();
            }
        }
    }

    fn asks_max(&self) -> u32 {
        ((self.keys.left * UNJUDGED_FACTOR) as u32).max(ASKS_SHORT)
    }

    /// A flood must stop at once. Other changes can wait for a beacon.
    fn must_be_told(&self) -> bool {
        self.sends_long_hints && self.asks_max() == ASKS_SHORT
    }

    pub fn may_prove(&self, now: Duration) -> bool {
        now >= self.proofs_from
    }

    /// Books what a hint asks just before it is done, or else removes it. Returns how many keys.
    pub fn charge(&mut self, hint: &mut Hint) -> u32 {
        if self.keys.left * UNJUDGED_FACTOR < (self.unjudged + hint.asks()) as f32 {
            self.counters[0][2].increment(hint.strip());
        }
        self.unjudged += hint.asks();
        hint.asks()
    }

    pub fn warmed(&mut self, charged: u32, tally: Tally) {
        self.unjudged = self.unjudged + tally.hinted - charged;
        if tally.needless > 0 {
            self.settle(tally.needless, 0);
        }
        if tally.witnessed + tally.doubted > 0 {
            self.tries.earn(self.node, tally.witnessed, Duration::ZERO);
            self.counters[1][0].increment(tally.witnessed.into());
            self.counters[1][1].increment(tally.doubted.into());
        }
    }

    /// Execution has read `used` of the keys that one hint named.
    pub fn settle(&mut self, hinted: u32, used: u32) {
        let used = used.min(hinted);
        self.unjudged -= hinted;
        self.keys.add(used as f32 / 8.0 - (hinted - used) as f32);
        self.counters[0][0].increment(used.into());
        self.counters[0][1].increment((hinted - used).into());
    }

    /// A hint's keys will never be judged. It costs what a used one earns, or else a follower could
    /// have any keys read, by naming them for transactions that never run.
    pub fn refund(&mut self, hinted: u32) {
        self.unjudged -= hinted;
        self.keys.add(hinted as f32 / -8.0);
    }

    pub fn spoiled(&mut self, now: Duration) {
        self.proofs_from = now + PROOFS_IGNORED_FOR;
        self.spoiled_batches.increment(1);
    }
}

pub(crate) struct Origins {
    tries: Tries,
    by_node: BTreeMap<NodeId, Origin>,
    epochs: u64,
    /// The mean of [`Origin::unhinted`].
    unhinted: u64,
    pub has_replies: bool,
    /// Some round has ended since this was last cleared.
    pub has_withdrawn: bool,
}

impl Origins {
    pub fn new(tries: Tries) -> Self {
        Self {
            tries,
            by_node: BTreeMap::new(),
            epochs: 0,
            unhinted: 0,
            has_replies: false,
            has_withdrawn: false,
        }
    }

    pub fn get(&mut self, node: NodeId) -> &mut Origin {
        self.by_node.entry(node).or_insert_with(|| Origin::new(node, &self.tries))
    }

    /// For a job whose hinted keys will never be judged.
    pub fn refund_hint(&mut self, job: &mut Job) {
        if job.hinted > 0 {
            self.get(job.label.source.node).refund(take(&mut job.hinted));
        }
    }

    /// How much sooner a follower's payments are refused, since it hints fewer in time than the others. Theirs
    /// cost the leader and the checks less.
    pub fn handicap(&mut self, node: NodeId) -> u64 {
        UNHINTED_WEIGHT * self.get(node).unhinted.saturating_sub(self.unhinted)
    }

    /// The epoch of a message, unless its round is over.
    pub fn receive(&mut self, node: NodeId, round: Round, sequence: u64) -> Option<u64> {
        let origin = self.by_node.entry(node).or_insert_with(|| Origin::new(node, &self.tries));
        if round.boot != origin.round.boot {
            // A late message from the gateway's last run must not revive a round of either run.
            let other = replace(&mut origin.other_run, origin.round);
            origin.round =
                if other.boot == round.boot { other } else { Round { number: 0, ..round } };
            self.has_withdrawn |= origin.epoch.take().is_some();
        }
        if round.number < origin.round.number {
            return None;
        } else if round != origin.round {
            self.epochs += 1;
            self.has_withdrawn |= origin.epoch.replace(self.epochs).is_some();
            (origin.round, origin.received, origin.sent) = (round, 0, 0);
            origin.replies.clear();
            origin.letters.clear();
        }
        if sequence != origin.received {
            self.has_withdrawn |= origin.epoch.take().is_some();
        }
        (origin.received, origin.is_cut_off) = (origin.received + 1, false);
        origin.epoch
    }

    pub fn link_broke(&mut self, node: NodeId) {
        self.by_node.entry(node).and_modify(|origin| origin.is_cut_off = true);
    }

    pub fn is_live(&self, source: Source) -> bool {
        self.by_node.get(&source.node).is_some_and(|origin| origin.epoch == Some(source.epoch))
    }

    pub fn reply(&mut self, Source { node, epoch, ticket }: Source, reply: Reply) {
        if let Some(origin) = self.by_node.get_mut(&node).filter(|it| it.epoch == Some(epoch)) {
            origin.replies.push((ticket, reply));
            self.has_replies = true;
        }
    }

    /// Passes a letter on. A question that cannot be delivered is denied. But while the term `is_new`, its
    /// receiver may have yet to write, and the question will come again.
    pub fn relay(&mut self, letter: Letter, is_new: bool) {
        // Only a first question can be for a tagged copy.
        let is_tagged =
            |boot| letter.word == Word::Ask && letter.hops == 0 && tags::is_of(letter.to, boot);
        let is_receiver = |it: &&mut Origin| {
            (it.round.boot == letter.to || is_tagged(it.round.boot)) && it.epoch.is_some()
        };
        match self.by_node.values_mut().find(is_receiver) {
            Some(origin) if !origin.is_cut_off && origin.letters.len() < ITEMS_MAX => {
                origin.letters.push(letter);
                self.has_replies = true;
            }
            None if is_new => {}
            _ if letter.word == Word::Ask => self.relay(letter.answer(Word::Deny), is_new),
            _ => {}
        }
    }

    /// The gateways that are owed a message.
    pub fn take_owed(&mut self) -> Vec<NodeId> {
        self.has_replies = false;
        let is_owed = |it: &Origin| it.replies.len() + it.letters.len() > 0 || it.must_be_told();
        self.by_node.iter().filter(|(_, origin)| is_owed(origin)).map(|(node, _)| *node).collect()
    }

    /// Sends a gateway all that it is owed, in at least one message.
    pub fn write(
        &mut self,
        node: NodeId,
        term: u64,
        wishes: Wishes,
        mut send: impl FnMut(Downward),
    ) {
        let origin = self.get(node);
        let wishes = Wishes { asks_max: origin.asks_max(), ..wishes };
        origin.sends_long_hints = wishes.asks_max > ASKS_SHORT;
        let mut owed = take(&mut origin.replies).into_iter();
        loop {
            // The gateway takes a wrong number for a lost message, and starts another round.
            let (round, sequence) = (origin.round, origin.epoch.map_or(u64::MAX, |_| origin.sent));
            origin.sent += 1;
            let replies = owed.by_ref().take(ITEMS_MAX).collect();
            let letters = take(&mut origin.letters);
            send(Downward { term, wishes, round, sequence, replies, letters });
            if owed.len() == 0 {
                return;
            }
        }
    }

    pub fn refill(&mut self, elapsed: Duration) {
        let (kept, count) =
            (1.0 - elapsed.div_duration_f32(UNHINTED_FOR), self.by_node.len().max(1));
        self.by_node.values_mut().for_each(|it| it.unhinted = (it.unhinted as f32 * kept) as u64);
        self.unhinted = self.by_node.values().map(|it| it.unhinted).sum::<u64>() / count as u64;
        for (node, Origin { keys, .. }) in &mut self.by_node {
            keys.add(keys.per_second * elapsed.as_secs_f32());
            self.tries.earn(*node, 0, elapsed);
        }
    }
}

//! What the applier and the herald are to do next.
//!
//! Both pull. Entries are not queued for them, but fetched when they ask. So a slow applier costs no
//! memory, and delays neither acknowledgements nor the rest of the cluster.
//!
//! Each has committed entries through an [`Escrow`], so neither gets a block before it has passed its check.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use forewarn_block::Escrow;
use forewarn_consensus::{self as consensus, Alarm, LogWrite};
use forewarn_types::{Entry, NodeId, Payload};

/// The most committed entries that may still be waiting for the applier when recovery ends.
const CAUGHT_UP_LAG_MAX: u64 = 64;
/// How far the herald may run ahead of the applier. A read that follows a receipt waits for both.
const NEWS_LEAD_MAX: u64 = 128;
/// Questions that wait for a majority or for the applier. Each node repeats its own, ten times a
/// second, so only a stuck leader has this many.
const QUESTIONS_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next entries that are committed, durable here, and released by the [`Escrow`]. Never empty.
    Committed(Vec<Entry>),
    /// The next blocks that are committed, and wait for their check. Never empty.
    Held(Vec<Entry>),
    /// This node leads, and must have the blocks that are `held` passed or withdrawn. They are all that its
    /// log has after those delivered.
    Elected { term: u64, held: Vec<Entry> },
    /// This node leads and takes proposals. Its term's first entry has been delivered, or withdrawn.
    Leading { term: u64 },
    /// This node does not lead. It comes before any entry of a successor.
    Following { term: u64, leader: Option<NodeId> },
    /// Recovery is over: all that was committed before this start has been delivered, and nearly
    /// all since. Comes once.
    CaughtUp,
    /// This node holds a committed entry that the cluster lacks, and must stop.
    Diverged(Alarm),
    /// This node has been removed, and takes no more part. It must never be started again.
    Removed,
}

/// The applier's next step. `D` stands for whoever waits for a confirmation.
pub enum Due<D> {
    Event(Event),
    /// All that it waited for has been applied.
    Confirmed(D),
    /// Fetch any number of these, from the first on, for [`Mailbox::deliver`].
    Entries(RangeInclusive<u64>),
}

/// The herald's next step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// It is in the log, and may never commit.
    Appended(Entry),
    /// It is committed and released, though perhaps not yet durable here.
    Decided(Entry),
}

enum Notice<D> {
    /// It does not wait for what is held, which no node can have shown by then.
    Prompt(Due<D>),
    OnceApplied(Due<D>),
    Elected {
        term: u64,
    },
}

pub struct Mailbox<D> {
    /// The last entry that has reached each stage.
    appended: u64,
    decided: u64,
    committed: u64,
    fetched: u64,
    delivered: u64,
    /// Applied, or held.
    taken: u64,
    escrow: Escrow,
    /// The last block whose pass is known to be committed.
    passed: u64,
    /// The index and the last block of each pass that may not be. The leader's window bounds them.
    passes: VecDeque<(u64, u64)>,
    /// The last entry that the herald has had as each kind of news.
    foreseen: u64,
    proclaimed: u64,
    heralds_escrow: Escrow,
    /// What that has released.
    untold: VecDeque<Entry>,
    is_leading: bool,
    /// [`Event::CaughtUp`] has had its turn, but waits for the applier to near the head.
    is_catching_up: bool,
    /// Each waits until the entries up to its index have been taken. It grows only with
    /// elections, with confirmations, which their caller bounds, and with questions.
    notices: VecDeque<(u64, Notice<D>)>,
    /// Notices that have had their turn, but whose entries are still held.
    deferred: VecDeque<(u64, Due<D>)>,
    /// Confirmations whose entries have not committed yet.
    unconfirmed: VecDeque<(u64, D)>,
    /// Those that the core has not confirmed yet, in its order.
    questions: VecDeque<D>,
}

impl<D> Mailbox<D> {
    /// Entries are delivered from after `applied`.
    pub fn new(applied: u64) -> Self {
        Self {
            appended: applied,
            decided: applied,
            committed: applied,
            fetched: applied,
            delivered: applied,
            taken: applied,
            escrow: Escrow::default(),
            passed: 0,
            passes: VecDeque::new(),
            heralds_escrow: Escrow::default(),
            untold: VecDeque::new(),
            deferred: VecDeque::new(),
            foreseen: applied,
            proclaimed: applied,
            is_leading: false,
            is_catching_up: false,
            notices: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            questions: VecDeque::new(),
        }
    }

    pub fn hear(&mut self, event: &consensus::Event) {
        let notice = match *event {
            consensus::Event::Decided(index) => {
                self.decided = index;
                return self.commit_passes(index);
            }
            consensus::Event::Committed(index) => return self.commit(index),
            consensus::Event::MembersChanged(_) => return,
            consensus::Event::Leading { term } => {
                self.is_leading = true;
                let leading = Notice::OnceApplied(Due::Event(Event::Leading { term }));
                return self
                    .notices
                    .extend([Notice::Elected { term }, leading].map(|it| (self.committed, it)));
            }
            consensus::Event::Following { term, leader } => {
                self.is_leading = false;
                // Another leader's entries may yet commit at those indexes.
                self.unconfirmed.clear();
                self.questions.clear();
                Due::Event(Event::Following { term, leader })
            }
            consensus::Event::Confirmed => {
                Due::Confirmed(self.questions.pop_front().expect("the core was asked"))
            }
            consensus::Event::CaughtUp => Due::Event(Event::CaughtUp),
            consensus::Event::Diverged(alarm) => Due::Event(Event::Diverged(alarm)),
            consensus::Event::Removed => Due::Event(Event::Removed),
        };
        self.notices.push_back((self.committed, Notice::Prompt(notice)));
    }

    pub fn note_write(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                self.appended = entries.last().map_or(self.appended, |last| last.id.index);
                let pass = |entry: &Entry| Some((entry.id.index, Escrow::passed_by(entry)?));
                self.passes.extend(entries.iter().filter_map(pass));
            }
            LogWrite::TruncateAfter(index) => {
                (self.appended, self.foreseen) = (*index, self.foreseen.min(*index));
                self.passes.retain(|(at, _)| at <= index);
            }
            LogWrite::Term(_) | LogWrite::Copied => {}
        }
    }

    /// `done` is due once the entry at `index` is applied, unless it is withdrawn or the term ends first.
    pub fn confirm(&mut self, index: u64, done: D) {
        self.unconfirmed.push_back((index, done));
    }

    pub fn takes_questions(&self) -> bool {
        self.questions.len() + self.notices.len() < QUESTIONS_MAX
    }

    /// The core has taken a question.
    pub fn question(&mut self, done: D) {
        self.questions.push_back(done);
    }

    /// Notes that all that was delivered has been applied. Returns the last index for which the applier has
    /// nothing left to do.
    pub fn note_applied(&mut self) -> u64 {
        self.taken = self.fetched;
        if self.proclaimed < self.delivered {
            (self.proclaimed, self.heralds_escrow) = (self.delivered, Escrow::default());
            self.untold.clear();
        }
        self.foreseen = self.foreseen.max(self.taken);
        self.taken
    }

    /// The blocks after `head` that are committed and passed, if the entries up to `commit` are committed.
    /// Each of those that has not come here yet may be a block, and counts as one.
    pub fn lag(&self, head: u64, commit: u64) -> u64 {
        let seen = self.decided.max(self.committed).min(self.appended).max(self.fetched);
        self.passed.saturating_sub(head) + commit.saturating_sub(seen)
    }

    /// The last entry that has been delivered.
    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    pub fn has_due(&self) -> bool {
        self.fetched < self.committed
            || !self.notices.is_empty()
            || self.deferred.front().is_some_and(|(at, _)| *at <= self.delivered)
    }

    pub fn due(&mut self) -> Option<Due<D>> {
        loop {
            if let Some((_, due)) = self.deferred.pop_front_if(|(at, _)| *at <= self.delivered) {
                return Some(due);
            }
            let is_near = self.committed <= self.fetched + CAUGHT_UP_LAG_MAX;
            if is_near && std::mem::take(&mut self.is_catching_up) {
                return Some(Due::Event(Event::CaughtUp));
            }
            let Some((at, notice)) = self.notices.pop_front_if(|(at, _)| *at <= self.fetched)
            else {
                break;
            };
            match notice {
                Notice::Prompt(Due::Event(Event::CaughtUp)) => self.is_catching_up = true,
                Notice::Prompt(due @ Due::Event(Event::Following { .. })) => {
                    self.deferred.clear();
                    return Some(due);
                }
                Notice::Prompt(due) => return Some(due),
                Notice::OnceApplied(due) => self.deferred.push_back((at, due)),
                Notice::Elected { term } => {
                    return Some(Due::Event(Event::Elected { term, held: self.held_after(0) }));
                }
            }
        }
        let last = self.notices.front().map_or(self.committed, |(at, _)| *at);
        (self.fetched < last).then(|| Due::Entries(self.fetched + 1..=last))
    }

    /// Takes what was fetched for [`Due::Entries`], which may go past `last`.
    pub fn deliver(&mut self, entries: Vec<Entry>, last: u64) -> Option<Event> {
        let (before, mut released) = (self.fetched, Vec::new());
        for entry in entries.into_iter().take_while(|entry| entry.id.index <= last) {
            self.fetched = entry.id.index;
            if let Payload::Withdraw { .. } = entry.payload {
                self.deferred.retain(|(_, due)| !matches!(due, Due::Confirmed(_)));
            }
            self.escrow.push(entry, &mut released);
        }
        let held = self.held_after(before);
        if !held.is_empty() {
            self.notices.push_front((self.fetched, Notice::Prompt(Due::Event(Event::Held(held)))));
        }
        self.delivered = released.last()?.id.index;
        Some(Event::Committed(released))
    }

    fn held_after(&self, index: u64) -> Vec<Entry> {
        let later = self.escrow.held().rev().take_while(|entry| entry.id.index > index);
        let mut blocks = Vec::from_iter(later.filter(|it| it.block_number().is_some()).cloned());
        blocks.reverse();
        blocks
    }

    /// A leader has none: its blocks need no decoding, and commit only once they are durable here.
    pub fn has_news(&self) -> bool {
        let has_more = |cursor: u64, last: u64| cursor < last.min(self.taken + NEWS_LEAD_MAX);
        !self.is_leading
            && (!self.untold.is_empty()
                || has_more(self.proclaimed, self.decided)
                || has_more(self.foreseen, self.appended))
    }

    /// The committed entries that the herald has yet to have, if it may have the first now.
    pub fn unproclaimed(&self) -> Option<RangeInclusive<u64>> {
        Some(self.proclaimed + 1..=self.decided).filter(|it| self.has_news() && !it.is_empty())
    }

    /// There is none for as long as `read` does not give the entry.
    pub fn news(&mut self, mut read: impl FnMut(u64) -> Option<Entry>) -> Option<News> {
        while self.has_news() {
            if let Some(entry) = self.untold.pop_front() {
                return Some(News::Decided(entry));
            }
            let is_decided = self.proclaimed < self.decided;
            let entry = read(1 + if is_decided { self.proclaimed } else { self.foreseen })?;
            if is_decided {
                self.proclaimed += 1;
                self.heralds_escrow.push(entry.clone(), &mut self.untold);
            }
            if self.foreseen < entry.id.index {
                self.foreseen = entry.id.index;
                return Some(News::Appended(entry));
            }
        }
        None
    }

    fn commit_passes(&mut self, index: u64) {
        while let Some((_, block)) = self.passes.pop_front_if(|(at, _)| *at <= index) {
            self.passed = self.passed.max(block);
        }
    }

    fn commit(&mut self, index: u64) {
        self.committed = index;
        self.commit_passes(index);
        while let Some((at, done)) = self.unconfirmed.pop_front_if(|(at, _)| *at <= index) {
            self.notices.push_back((at, Notice::OnceApplied(Due::Confirmed(done))));
        }
    }
}

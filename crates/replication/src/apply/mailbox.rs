//! What the applier and the herald are to do next.
//!
//! Both pull. Entries are not queued for them, but fetched when they ask. So a slow applier costs no
//! memory, and delays neither acknowledgements nor the rest of the cluster.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use forewarn_consensus::{self as consensus, Alarm, LogWrite};
use forewarn_types::{Entry, NodeId};

/// The most committed entries that may still be waiting for the applier when recovery ends.
const CAUGHT_UP_LAG_MAX: u64 = 32;
/// How far the herald may run ahead of the applier. A read that follows a receipt waits for both.
const NEWS_LEAD_MAX: u64 = 128;
/// Questions that wait for a majority or for the applier. Each node repeats its own, ten times a
/// second, so only a stuck leader has this many.
const QUESTIONS_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next entries that are committed, and durable here. Never empty.
    Committed(Vec<Entry>),
    /// This node leads and takes proposals. Its term's first entry has been delivered.
    Leading { term: u64 },
    /// This node does not lead. It comes before any entry of a successor.
    Following { term: u64, leader: Option<NodeId> },
    /// Recovery is over: all that was committed before this start has been delivered, and nearly
    /// all since. Comes once.
    CaughtUp,
    /// This node holds a committed entry that the cluster lacks, and must stop.
    Halted(Alarm),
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
    /// It is committed, though perhaps not yet durable here.
    Decided(Entry),
}

pub struct Mailbox<D> {
    /// The last entry that has reached each stage.
    appended: u64,
    decided: u64,
    committed: u64,
    delivered: u64,
    applied: u64,
    /// The last entry that the herald has had as each kind of news.
    foreseen: u64,
    proclaimed: u64,
    is_leading: bool,
    /// [`Event::CaughtUp`] has had its turn, but waits for the applier to near the head.
    is_catching_up: bool,
    /// Each waits until the entries up to its index have been applied. It grows only with
    /// elections, with confirmations, which their caller bounds, and with questions.
    notices: VecDeque<(u64, Due<D>)>,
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
            delivered: applied,
            applied,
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
            consensus::Event::Decided(index) => return self.decided = index,
            consensus::Event::Committed(index) => return self.commit(index),
            consensus::Event::MembersChanged(_) => return,
            consensus::Event::Leading { term } => {
                self.is_leading = true;
                Due::Event(Event::Leading { term })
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
            consensus::Event::Halted(alarm) => Due::Event(Event::Halted(alarm)),
            consensus::Event::Removed => Due::Event(Event::Removed),
        };
        self.notices.push_back((self.committed, notice));
    }

    pub fn note_write(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                self.appended = entries.last().map_or(self.appended, |last| last.id.index);
            }
            LogWrite::TruncateAfter(index) => {
                (self.appended, self.foreseen) = (*index, self.foreseen.min(*index));
            }
            LogWrite::Term(_) | LogWrite::Copied => {}
        }
    }

    /// `done` is due once the entry at `index` is applied, unless the term ends before it commits.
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

    /// Notes that all that was delivered has been applied, and returns the last index of that.
    pub fn note_applied(&mut self) -> u64 {
        self.applied = self.delivered;
        self.proclaimed = self.proclaimed.max(self.applied);
        self.foreseen = self.foreseen.max(self.applied);
        self.applied
    }

    pub fn has_due(&self) -> bool {
        self.delivered < self.committed || !self.notices.is_empty()
    }

    pub fn due(&mut self) -> Option<Due<D>> {
        loop {
            let is_near = self.committed <= self.delivered + CAUGHT_UP_LAG_MAX;
            if is_near && std::mem::take(&mut self.is_catching_up) {
                return Some(Due::Event(Event::CaughtUp));
            }
            match self.notices.pop_front_if(|(at, _)| *at <= self.delivered) {
                Some((_, Due::Event(Event::CaughtUp))) => self.is_catching_up = true,
                Some((_, due)) => return Some(due),
                None => break,
            }
        }
        let last = self.notices.front().map_or(self.committed, |(at, _)| *at);
        (self.delivered < last).then(|| Due::Entries(self.delivered + 1..=last))
    }

    /// Takes what was fetched for [`Due::Entries`], which may go past `last`.
    pub fn deliver(&mut self, mut entries: Vec<Entry>, last: u64) -> Option<Event> {
        entries.retain(|entry| entry.id.index <= last);
        self.delivered = entries.last()?.id.index;
        Some(Event::Committed(entries))
    }

    /// A leader has none: its blocks need no decoding, and commit only once they are durable here.
    pub fn has_news(&self) -> bool {
        let has_more = |cursor: u64, last: u64| cursor < last.min(self.applied + NEWS_LEAD_MAX);
        !self.is_leading
            && (has_more(self.proclaimed, self.decided) || has_more(self.foreseen, self.appended))
    }

    /// The committed entries that the herald has yet to have, if it may have the first now.
    pub fn unproclaimed(&self) -> Option<RangeInclusive<u64>> {
        Some(self.proclaimed + 1..=self.decided).filter(|it| self.has_news() && !it.is_empty())
    }

    /// There is none for as long as `read` does not give the entry.
    pub fn news(&mut self, read: impl FnOnce(u64) -> Option<Entry>) -> Option<News> {
        if !self.has_news() {
            None
        } else if self.proclaimed < self.decided {
            let entry = read(self.proclaimed + 1)?;
            self.proclaimed += 1;
            self.foreseen = self.foreseen.max(self.proclaimed);
            Some(News::Decided(entry))
        } else {
            let entry = read(self.foreseen + 1)?;
            self.foreseen += 1;
            Some(News::Appended(entry))
        }
    }

    fn commit(&mut self, index: u64) {
        self.committed = index;
        while let Some((at, done)) = self.unconfirmed.pop_front_if(|(at, _)| *at <= index) {
            self.notices.push_back((at, Due::Confirmed(done)));
        }
    }
}

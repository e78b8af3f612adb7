//! What a leader does about the blocks that its log holds back: it counts the votes, names stand-ins, and
//! rules that blocks have passed, or are withdrawn.
//!
//! A ruling takes effect only as a committed entry of the log (see [`forewarn_block::Escrow`]). So the tally
//! needs no disk, and a new leader needs no word from the last: what its log holds back, nobody has shown.
//! The one exception is a log that has lost its end to a forced start. Its held blocks are *doubtful*, and a
//! wrong one among them halts the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use forewarn_block::{Block, Shares};
use forewarn_types::{NodeId, planted};

use crate::{Mark, Report, Schedule, Task, Timing, Verdict};

/// A checker has twice the usual time, which is taken to be within these bounds.
const USUAL_MIN: Duration = Duration::from_millis(4);
const USUAL_MAX: Duration = Duration::from_millis(200);
/// A longer one shows that no follower has cores to spare for a race. What is beyond it counts five times.
const USUAL_EASY_MAX: Duration = Duration::from_millis(14);
/// A vote moves it by a few parts in this many. If it followed each lull in an overload, races would end them all.
const USUAL_STEPS: u32 = 512;
/// A stand-in must first read the values.
const STAND_IN_PATIENCES: u32 = 2;
/// A node that lacked more of the leader's blocks when it reported is given no work.
const LAG_BLOCKS_MAX: u64 = 32;
/// A later vote is not timed.
const TIMED_BLOCKS_MAX: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Pass {
        term: u64,
        through: u64,
    },
    /// If they `were_own`, the term must end.
    Withdraw {
        term: u64,
        kept: u64,
        wrong: u64,
        were_own: bool,
    },
    /// It is repeated until an operator has given that block up.
    Halt {
        wrong: u64,
    },
    /// The message may be lost.
    StandIn {
        node: NodeId,
        task: Task,
    },
}

/// One for each node, whether or not it leads. Times are from any monotonic clock.
pub struct Tally {
    /// Each node's last, without its votes. They may come before the node takes office.
    reports: BTreeMap<NodeId, (Report, Duration)>,
    /// The time from a block's proposal in which two of five shares have their vote. Half of the followers may
    /// be ailing.
    usual: Duration,
    office: Option<Office>,
}

struct Office {
    term: u64,
    schedule: Schedule,
    /// The last block that is passed in the log, in it at all, from an earlier term, and doubtful.
    passed: u64,
    last: u64,
    inherited: u64,
    doubtful: u64,
    malformed: Option<u64>,
    /// When the newest blocks were proposed, newest first.
    proposed: VecDeque<Duration>,
}

impl Default for Tally {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), usual: USUAL_MIN, office: None }
    }
}

impl Tally {
    /// How often each node must report, with or without votes.
    pub const REPORT_INTERVAL: Duration = Duration::from_millis(100);
    const SILENCE: Duration = Self::REPORT_INTERVAL.saturating_mul(5);

    pub fn shares_of(block: &Block) -> Option<(Mark, &Shares)> {
        Some((Mark::of(block), block.shares.as_ref()?))
    }

    fn timing(&self) -> Timing {
        let patience = 2 * self.usual + 3 * self.usual.saturating_sub(USUAL_EASY_MAX);
        Timing {
            silence: Self::SILENCE,
            patience,
            stand_in_patience: patience * STAND_IN_PATIENCES,
        }
    }

    /// The term's first entry has committed. `held` are all of the log's blocks after `head`, which is applied.
    /// `None` is one that cannot be checked, since it is malformed. It counts as wrong.
    pub fn take_office<'a>(
        &mut self,
        (term, head): (u64, u64),
        held: impl IntoIterator<Item = Option<(Mark, &'a Shares)>>,
        are_doubtful: bool,
        now: Duration,
    ) {
        let (mut schedule, mut last) = (Schedule::new(head, self.timing()), head);
        self.reports.iter().for_each(|(from, (report, at))| schedule.hear(*from, report, *at));
        let mut malformed = None;
        for block in held {
            let Some((block, shares)) = block else {
                (last, malformed) = (last + 1, Some(last + 1));
                break;
            };
            schedule.add(block, shares, now);
            last = block.number;
        }
        // Their votes went to another leader.
        schedule.ask_afresh();
        let (doubtful, proposed) = (if are_doubtful { last } else { 0 }, VecDeque::new());
        self.office = Some(Office {
            term,
            schedule,
            passed: head,
            last,
            inherited: last,
            doubtful,
            malformed,
            proposed,
        });
    }

    pub fn leave_office(&mut self) {
        self.office = None;
    }

    /// This node has appended its next block.
    pub fn add(&mut self, term: u64, block: Mark, shares: &Shares, now: Duration) {
        let timing = self.timing();
        let Some(office) = self.office.as_mut().filter(|it| it.term == term) else { return };
        if office.passed == office.last {
            // A correction may have come between.
            office.schedule.skip_to(block.number - 1);
            office.passed = block.number - 1;
        }
        office.schedule.set_timing(timing);
        office.schedule.add(block, shares, now);
        office.last = block.number;
        office.proposed.push_front(now);
        office.proposed.truncate(TIMED_BLOCKS_MAX);
    }

    /// For planted bugs alone: the blocks so far pass, whatever their checkers find.
    #[doc(hidden)]
    pub fn pass_unchecked(&mut self) {
        self.office.iter_mut().for_each(|office| office.schedule.skip_to(office.last));
    }

    /// `from` must be a member.
    pub fn hear(&mut self, from: NodeId, mut report: Report, now: Duration) {
        if report.last.saturating_add(LAG_BLOCKS_MAX)
            >= self.office.as_ref().map_or(0, |it| it.last)
        {
            // It will have the later blocks too, long before it reports again.
            report.last = u64::MAX;
        }
        if let Some(office) = &mut self.office {
            for vote in &mut report.votes {
                if vote.verdict == Verdict::Differed && planted("no-withdrawal") {
                    vote.verdict = Verdict::Declined;
                }
                let age = office.last.checked_sub(vote.task.block.number);
                let proposed = age.and_then(|age| office.proposed.get(age as usize));
                if let Some(at) = proposed.filter(|_| vote.task.share == from) {
                    office.schedule.time(from, now - *at);
                    let usual = self.usual
                        * if *at + self.usual < now { USUAL_STEPS + 2 } else { USUAL_STEPS - 3 }
                        / USUAL_STEPS;
                    self.usual = usual.clamp(USUAL_MIN, USUAL_MAX);
                }
            }
            office.schedule.hear(from, &report, now);
        }
        self.reports.insert(from, (Report { votes: Vec::new(), ..report }, now));
    }

    /// The link to `node` broke. It is absent until it reports again.
    pub fn lose(&mut self, node: NodeId) {
        self.reports.remove(&node);
        self.office.iter_mut().for_each(|office| office.schedule.lose(node));
    }

    /// Whether [`Self::rule`] may have more to say without another input.
    pub fn is_waiting(&self) -> bool {
        self.awaited().is_some()
    }

    /// The first block that this leader has yet to pass.
    pub fn awaited(&self) -> Option<u64> {
        self.office.as_ref().filter(|it| it.passed < it.last).map(|it| it.passed + 1)
    }

    /// See [`Schedule::fit`].
    pub fn fit(&self, followers: &[NodeId], now: Duration) -> Vec<NodeId> {
        self.office.as_ref().map_or(Vec::new(), |office| office.schedule.fit(followers, now))
    }

    /// The caller carries them out in order. An operator has given up any wrong block up to `cleared`.
    pub fn rule(&mut self, members: &[NodeId], cleared: u64, now: Duration) -> Vec<Ruling> {
        let Some(office) = self.office.as_mut().filter(|it| it.passed < it.last) else {
            return Vec::new();
        };
        let (term, kept) = (office.term, office.schedule.checked());
        let mut rulings = Vec::new();
        if std::mem::replace(&mut office.passed, kept) < kept {
            rulings.push(Ruling::Pass { term, through: kept });
        }
        match office.schedule.wrong(now).map(|block| block.number).or(office.malformed) {
            Some(wrong) if office.doubtful <= kept || wrong == kept + 1 && wrong <= cleared => {
                let were_own = wrong > office.inherited;
                rulings.push(Ruling::Withdraw { term, kept, wrong, were_own });
                self.take_office((term, kept), [], false, now);
                self.office.take_if(|_| were_own);
            }
            Some(wrong) if wrong == kept + 1 => rulings.push(Ruling::Halt { wrong }),
            _ => {
                let orders = office.schedule.orders(members, now).into_iter();
                rulings.extend(orders.map(|(node, task)| Ruling::StandIn { node, task }));
            }
        }
        rulings
    }
}

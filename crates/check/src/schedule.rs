//! The leader's account of which shares are left, who has each, and how far all have passed.
//!
//! A share is first with the checker that its block names. It goes to a *stand-in* if that one
//! falls silent, declines, finds a difference, takes too long, or was away when the block came. So
//! nobody owes anything after an absence.
//!
//! A stand-in lacks the values, so it costs several times the check. Clients wait, so patience is short,
//! and standing in for every late share would make a busy cluster busier for good. So such a *race* is run only
//! while half of the nodes keep up, by one that does, and out of a budget. While that lasts, the shares of a
//! follower that has stalled are raced from the start.
//!
//! **Safety** does not depend on who was asked, or on any timing. A share ends with a pass from any node
//! but its block's maker, for that very block by its hash. So a schedule needs no disk: the next leader
//! starts from the last pass in its log, and asks afresh.
//!
//! Times are from any monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use forewarn_block::Shares;
use forewarn_types::NodeId;

use crate::paces::Paces;
use crate::{Mark, Report, Task, Verdict, Vote};

/// Votes for blocks that are yet to be added. Any more are dropped, and their shares checked again.
const EARLY_VOTES_MAX: usize = 1 << 18;
/// Only the oldest so many of the shares that are left can get a stand-in.
const WATCHED_MAX: usize = 1024;
/// Of one stand-in at once. It lacks the values, so each costs it several times what its own do.
const ORDERS_MAX: usize = 16;
/// This many shares earn one race: about one follower's part.
const SHARES_PER_RACE: usize = 8;
/// A stand-in that wins this soon had cores to spare, so its race is not counted.
const FREE_RACE_MAX: Duration = Duration::from_millis(20);
/// Enough for all that four followers leave when they freeze. These are kept for shares that are later still.
const RACES_RESERVED: usize = 64;
const RESERVE_LATENESS: Duration = Duration::from_millis(20);
const RACES_SAVED_MAX: usize = 2 * RACES_RESERVED;
/// Between rankings of the followers, each of which may move the roots.
const RANKING_BLOCKS: u64 = 32;
/// A share that is this late gets a stand-in in any case, since a message may have been lost.
const LATENESS_MAX: Duration = Duration::from_secs(1);
/// So many of a share's stand-ins get twice as long as the last, in case it is the share that is slow.
const DOUBLINGS_MAX: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// A node that has not reported for this long is absent.
    pub silence: Duration,
    /// How long a share stays with the checker that its block names, and with a stand-in.
    pub patience: Duration,
    pub stand_in_patience: Duration,
}

pub struct Schedule {
    timing: Timing,
    /// The block up to which no share is left, and the last that was added.
    checked: u64,
    last: u64,
    left: BTreeMap<Task, Left>,
    early: BTreeMap<(Task, NodeId), Verdict>,
    peers: BTreeMap<NodeId, Peer>,
    paces: Paces,
    /// The budget for races, in shares.
    credit: usize,
}

/// A share that has not passed.
struct Left {
    maker: NodeId,
    holder: Option<NodeId>,
    /// How many stand-ins it has had.
    orders: u32,
    /// When its holder's time is up.
    due: Duration,
    /// When its holder began to race another.
    raced: Option<Duration>,
    differed: Vec<NodeId>,
    /// They are not asked again until it is `due`.
    declined: Vec<NodeId>,
}

/// One that has yet to report is absent.
#[derive(Clone, Copy, Default)]
struct Peer {
    present_until: Duration,
    first: u64,
    last: u64,
    /// It has let a share's time run out, and has passed none since.
    stalled_until: Duration,
}

fn earn(credit: &mut usize, shares: usize) {
    *credit = (*credit + shares).min(RACES_SAVED_MAX * SHARES_PER_RACE);
}

impl Schedule {
    /// For the blocks after `checked`.
    pub fn new(checked: u64, timing: Timing) -> Self {
        let (left, early, peers, paces) = Default::default();
        let credit = RACES_SAVED_MAX * SHARES_PER_RACE;
        Self { timing, checked, last: checked, left, early, peers, paces, credit }
    }

    /// For later blocks and orders.
    pub(crate) fn set_timing(&mut self, timing: Timing) {
        self.timing = timing;
    }

    /// Takes every share from its holder.
    pub fn ask_afresh(&mut self) {
        self.left.values_mut().for_each(|left| left.holder = None);
    }

    pub(crate) fn lose(&mut self, id: NodeId) {
        self.peers.insert(id, Peer { present_until: Duration::ZERO, ..self.peer(id) });
    }

    /// `id` has voted on its own share this long after the block was proposed.
    pub(crate) fn time(&mut self, id: NodeId, took: Duration) {
        // One pause must not count for much.
        self.paces.note(id, took.min(2 * self.timing.patience));
    }

    pub fn checked(&self) -> u64 {
        self.checked
    }

    fn advance(&mut self) {
        self.checked = self.left.keys().next().map_or(self.last, |task| task.block.number - 1);
    }

    fn peer(&self, id: NodeId) -> Peer {
        self.peers.get(&id).copied().unwrap_or_default()
    }

    fn is_present(&self, id: NodeId, now: Duration) -> bool {
        now < self.peer(id).present_until
    }

    /// Takes the next block of the leader's log, committed or not.
    pub fn add(&mut self, block: Mark, shares: &Shares, now: Duration) {
        assert_eq!(block.number, self.last + 1, "blocks are added in order");
        self.last = block.number;
        if block.number.is_multiple_of(RANKING_BLOCKS) {
            self.paces.rank();
        }
        let (maker, due) = (shares.maker, now + self.timing.patience);
        for share in shares.all() {
            let (holder, (differed, declined)) =
                ((share != maker).then_some(share), <_>::default());
            earn(&mut self.credit, 1);
            let task = Task { block, share };
            self.left.insert(
                task,
                Left { maker, holder, orders: 0, due, raced: None, differed, declined },
            );
        }
        while let Some(vote) = self.early.first_entry()
            && vote.key().0.block.number <= block.number
        {
            let ((task, from), verdict) = vote.remove_entry();
            self.count(from, Vote { task, verdict }, now);
        }
        self.advance();
    }

    pub fn hear(&mut self, from: NodeId, report: &Report, now: Duration) {
        let (Report { first, last, .. }, present_until) = (report, now + self.timing.silence);
        let mut peer = Peer { present_until, first: *first, last: *last, ..self.peer(from) };
        if report.votes.iter().any(|it| it.verdict == Verdict::Passed) {
            peer.stalled_until = Duration::ZERO;
        }
        self.peers.insert(from, peer);
        for vote in &report.votes {
            if vote.task.block.number <= self.last {
                self.count(from, *vote, now);
            } else if self.early.len() < EARLY_VOTES_MAX {
                self.early.insert((vote.task, from), vote.verdict);
            }
        }
        self.advance();
    }

    fn count(&mut self, from: NodeId, Vote { task, verdict }: Vote, now: Duration) {
        let is_wrong = self.left.get(&task).is_some_and(|left| self.is_wrong(left, now));
        let Some(left) = self.left.get_mut(&task).filter(|it| it.maker != from) else {
            return;
        };
        let was_holder = left.holder.take_if(|holder| *holder == from).is_some();
        if was_holder
            && verdict == Verdict::Passed
            && left.raced.is_some_and(|at| now < at + FREE_RACE_MAX)
        {
            earn(&mut self.credit, SHARES_PER_RACE);
        }
        let note = |nodes: &mut Vec<_>| nodes.extend((!nodes.contains(&from)).then_some(from));
        match verdict {
            Verdict::Differed => note(&mut left.differed),
            Verdict::Passed if !is_wrong => _ = self.left.remove(&task),
            Verdict::Declined | Verdict::Passed => note(&mut left.declined),
        }
    }

    /// A node that alone finds a difference is damaged, and leaves. So the word of the absent lapses.
    fn is_wrong(&self, left: &Left, now: Duration) -> bool {
        left.differed.iter().filter(|id| self.is_present(**id, now)).count() >= 2
    }

    /// The first block in which two checkers have found the same share wrong. The position stays
    /// before it.
    pub fn wrong(&self, now: Duration) -> Option<Mark> {
        let mut watched = self.left.iter().take(WATCHED_MAX);
        watched.find(|(_, left)| self.is_wrong(left, now)).map(|(task, _)| task.block)
    }

    /// Takes the blocks up to that one for checked.
    pub(crate) fn skip_to(&mut self, number: u64) {
        self.left.retain(|task, _| task.block.number > number);
        self.last = self.last.max(number);
        self.advance();
    }

    /// Those of `followers` that new blocks should name, quickest first: see [`Shares::deal`]. If none has the
    /// newest blocks, they are those that are present.
    pub fn fit(&self, followers: &[NodeId], now: Duration) -> Vec<NodeId> {
        let faults = |id: &NodeId| (!self.is_present(*id, now), self.peer(*id).last < self.checked);
        let least = followers.iter().map(faults).min();
        let mut fit =
            Vec::from_iter(followers.iter().copied().filter(|id| Some(faults(id)) == least));
        fit.sort_by_key(|id| (!self.is_fit(*id, now), self.paces.ranked(*id)));
        fit
    }

    fn is_fit(&self, id: NodeId, now: Duration) -> bool {
        let Peer { present_until, last, stalled_until, .. } = self.peer(id);
        (stalled_until..present_until).contains(&now) && last >= self.checked
    }

    /// Finds stand-ins among `followers`. The caller tells each, and the message may be lost.
    pub fn orders(&mut self, followers: &[NodeId], now: Duration) -> Vec<(NodeId, Task)> {
        let (mut left, mut orders) = (std::mem::take(&mut self.left), Vec::new());
        let mut loads = BTreeMap::<NodeId, usize>::new();
        for (task, left) in left.iter_mut().take(WATCHED_MAX) {
            self.review(task, left, followers, now);
            left.holder
                .inspect(|it| *loads.entry(*it).or_default() += usize::from(left.orders > 0));
        }
        let present = || followers.iter().filter(|id| self.is_present(**id, now));
        let half_keep_up =
            2 * present().filter(|id| self.is_fit(**id, now)).count() >= present().count();
        for (task, left) in left.iter_mut().take(WATCHED_MAX) {
            let is_race = left.holder.is_some();
            if is_race && !(half_keep_up && self.is_worth_a_race(left, now))
                || self.is_wrong(left, now)
            {
                continue;
            }
            let able = followers.iter().copied().filter(|id| {
                let is_out = left.differed.contains(id)
                    || left.declined.contains(id)
                    || is_race && (left.holder == Some(*id) || !self.is_fit(*id, now));
                let has_block = self.peer(*id).last >= task.block.number;
                left.maker != *id && !is_out && has_block && self.is_present(*id, now)
            });
            let load = |id: &NodeId| loads.get(id).copied().unwrap_or_default();
            let best = able.filter(|id| load(id) < ORDERS_MAX).min_by_key(|id| {
                let wait = self.paces.of(*id).max(self.timing.patience / 4) * (2 + load(id) as u32);
                (self.peer(*id).stalled_until.max(now), wait)
            });
            if let Some(stand_in) = best {
                *loads.entry(stand_in).or_default() += 1;
                self.credit -= usize::from(is_race) * SHARES_PER_RACE;
                let doublings = left.orders.min(DOUBLINGS_MAX);
                left.due = now + self.timing.stand_in_patience * (1 << doublings);
                (left.holder, left.orders) = (Some(stand_in), left.orders.saturating_add(1));
                left.raced = is_race.then_some(now);
                orders.push((stand_in, *task));
            }
        }
        self.left = left;
        orders
    }

    /// Takes a share from a holder that will not check it soon.
    fn review(&mut self, task: &Task, left: &mut Left, followers: &[NodeId], now: Duration) {
        let is_overdue = now >= left.due;
        if is_overdue {
            left.declined.clear();
        }
        let Some(holder) = left.holder else { return };
        let was_away = left.orders == 0 && task.block.number < self.peer(holder).first;
        if was_away || !followers.contains(&holder) || !self.is_present(holder, now) {
            left.holder = None;
        } else if is_overdue {
            let stalled_until = now + self.timing.stand_in_patience.max(self.timing.silence);
            self.peers.insert(holder, Peer { stalled_until, ..self.peer(holder) });
            left.holder.take_if(|_| now >= left.due + LATENESS_MAX);
        }
    }

    fn is_worth_a_race(&self, left: &Left, now: Duration) -> bool {
        match self.credit / SHARES_PER_RACE {
            0 => false,
            1..RACES_RESERVED => left.due + RESERVE_LATENESS.max(self.timing.patience) <= now,
            _ => {
                left.due <= now
                    || left.orders == 0 && left.holder.is_some_and(|it| !self.is_fit(it, now))
            }
        }
    }
}

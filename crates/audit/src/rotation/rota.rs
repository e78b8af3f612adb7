//! Whose turn a block is, and which turns are left. It does no I/O.
//!
//! A turn is best taken as its block is applied. One that was not, because its follower was busy
//! or down or the leader changed, stays out of the [`Coverage`], and is taken late by whoever has
//! its stripe by then.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use forewarn_types::NodeId;

use super::coverage::{Coverage, STRIPES, stripe_of};

/// For a peer's news to come. After that its turns go to others, and a turn that is left is late.
const NEWS_TICKS: usize = 3;
/// A turn that is left for this long raises the alarm.
const BEHIND_TICKS: usize = 60;
/// Of each set of block numbers. What does not fit is done again later.
const NUMBERS_MAX: usize = 1 << 18;
/// The nearer a block is to the head, the quicker it is to execute. So the newest of these go first.
const FRESH_BLOCKS: u64 = 256;
/// Other jobs can take seconds. If they had every examiner, fresh blocks would wait until they were slow too.
const SLOW_JOBS_MAX: usize = 10;

/// A stripe keeps its follower while others come and go. Its substitutes stand in one order on every
/// node, so the first that runs takes it, even if nodes differ on who is `absent`.
pub fn follower_for(block: u64, followers: &[NodeId], absent: &[NodeId]) -> Option<NodeId> {
    let (stripe, count) = (stripe_of(block), followers.len());
    let own = stripe.checked_rem(count)?;
    // One follower's stripes each have another first substitute.
    let steps = (0..count - 1).map(|rank| 1 + (stripe / count + rank) % (count - 1));
    let mut order = [0].into_iter().chain(steps).map(|step| followers[(own + step) % count]);
    order.find(|id| !absent.contains(id))
}

#[derive(Debug, PartialEq, Eq)]
pub enum Job {
    /// Its old values were found true as it was applied.
    Execute(u64),
    /// Nothing is known of it, not even whether it is drawn.
    Late(u64),
}

#[derive(Default)]
pub struct Rota {
    coverage: Option<Coverage>,
    /// Done, behind a block of the same stripe that is not.
    done: BTreeSet<u64>,
    /// Waiting for [`Job::Execute`].
    deferred: BTreeSet<u64>,
    busy: BTreeSet<u64>,
    /// Those of them that were not fresh.
    slow: BTreeSet<u64>,
    /// Failed since the last tick.
    resting: BTreeSet<u64>,
    /// This node's head at each of the last ticks, newest first.
    heads: VecDeque<u64>,
    /// Ticks since each peer was heard to keep up with the chain.
    silences: BTreeMap<NodeId, usize>,
}

impl Rota {
    pub fn coverage(&self) -> Option<&Coverage> {
        self.coverage.as_ref()
    }

    /// `theirs` must say nothing of blocks past this node's head.
    pub fn merge(&mut self, theirs: Coverage) {
        let coverage = self.coverage.get_or_insert_with(|| theirs.clone());
        coverage.merge(theirs);
        (0..STRIPES).for_each(|stripe| coverage.advance(stripe, |block| self.done.remove(&block)));
    }

    pub fn hear(&mut self, peer: NodeId, head: u64) {
        if head >= self.head_before(NEWS_TICKS) {
            self.silences.insert(peer, 0);
        }
    }

    /// Returns those of `peers` that take no turns now.
    pub fn tick(&mut self, head: u64, peers: &[NodeId]) -> Vec<NodeId> {
        self.heads.push_front(head);
        self.heads.truncate(BEHIND_TICKS + 1);
        self.resting.clear();
        if let Some(coverage) = &self.coverage {
            self.done.retain(|block| !coverage.covers(*block));
            self.deferred.retain(|block| !coverage.covers(*block));
        }
        let silence = |id: &NodeId| self.silences.get(id).unwrap_or(&0).saturating_add(1);
        self.silences = peers.iter().map(|id| (*id, silence(id))).collect();
        peers.iter().copied().filter(|id| self.silences[id] > NEWS_TICKS).collect()
    }

    fn head_before(&self, ticks: usize) -> u64 {
        self.heads.get(ticks).copied().unwrap_or(0)
    }

    pub fn is_behind(&self) -> bool {
        self.coverage.as_ref().is_some_and(|it| it.checked() < self.head_before(BEHIND_TICKS))
    }

    /// Notes that `block`'s turn is being taken as it is applied. With no coverage, it is the first.
    pub fn begin(&mut self, block: u64) {
        self.coverage.get_or_insert_with(|| Coverage::after(block - 1));
        self.busy.insert(block);
    }

    /// The job must be ended by [`Self::finish`], [`Self::pass_over`] or [`Self::fail`].
    pub fn next(&mut self, head: u64, is_ours: impl Fn(u64) -> bool) -> Option<Job> {
        self.slow.retain(|block| self.busy.contains(block));
        // The newest may not have been applied yet.
        let mut applied = self.deferred.range(..=head).copied();
        let fresh = applied.clone().next_back().filter(|block| block + FRESH_BLOCKS >= head);
        let job = match fresh {
            Some(block) => Job::Execute(block),
            None if self.slow.len() >= SLOW_JOBS_MAX => return None,
            None => applied.next().map(Job::Execute).or_else(|| self.late_job(is_ours))?,
        };
        let (Job::Execute(block) | Job::Late(block)) = job;
        self.deferred.remove(&block);
        self.busy.insert(block);
        if fresh.is_none() {
            self.slow.insert(block);
        }
        Some(job)
    }

    fn late_job(&self, is_ours: impl Fn(u64) -> bool) -> Option<Job> {
        let (coverage, late) = (self.coverage.as_ref()?, self.head_before(NEWS_TICKS));
        let is_free = |block: &u64| !self.busy.contains(block) && !self.resting.contains(block);
        let left = (0..STRIPES).map(|stripe| coverage.next_in(stripe));
        left.filter(|it| *it <= late && is_free(it) && is_ours(*it)).min().map(Job::Late)
    }

    /// Leaves the execution of a block for an examiner.
    pub fn defer(&mut self, block: u64) {
        self.busy.remove(&block);
        if self.deferred.len() < NUMBERS_MAX {
            self.deferred.insert(block);
        }
    }

    pub fn finish(&mut self, block: u64) {
        self.busy.remove(&block);
        let coverage = self.coverage.as_mut().expect("a turn has begun");
        coverage.advance(stripe_of(block), |next| next == block || self.done.remove(&next));
        if !coverage.covers(block) && self.done.len() < NUMBERS_MAX {
            self.done.insert(block);
        }
    }

    /// Ends the turn of a block that is not audited.
    pub fn pass_over(&mut self, block: u64) {
        self.coverage.as_mut().expect("a turn has begun").pass_over(block);
        self.finish(block);
    }

    /// The turn is left, and is taken again after the next tick.
    pub fn fail(&mut self, block: u64) {
        self.busy.remove(&block);
        self.resting.insert(block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_is_left_raises_the_alarm_until_it_is_taken() {
        let mut rota = Rota::default();
        for block in (1..=200).filter(|block| *block != 7) {
            rota.begin(block);
            rota.finish(block);
        }
        assert_eq!(rota.next(200, |_| true), None);
        for tick in 0..=BEHIND_TICKS {
            assert!(!rota.is_behind());
            rota.tick(200, &[]);
            assert_eq!(rota.next(200, |_| false), None);
            if tick >= NEWS_TICKS {
                assert_eq!(rota.next(200, |_| true), Some(Job::Late(7)));
                rota.fail(7);
            }
            assert_eq!(rota.next(200, |_| true), None);
        }
        assert_eq!((rota.is_behind(), rota.coverage().unwrap().checked()), (true, 6));
        rota.finish(7);
        assert_eq!((rota.is_behind(), rota.coverage().unwrap().checked()), (false, 200));
    }

    #[test]
    fn new_blocks_go_before_a_backlog_once_applied_and_it_leaves_examiners_for_them() {
        let (mut rota, head) = (Rota::default(), 2 * FRESH_BLOCKS);
        for block in [1, 2, head - 1, head, head + 1] {
            rota.begin(block);
            rota.defer(block);
        }
        (0..=NEWS_TICKS).for_each(|_| drop(rota.tick(head, &[])));
        let jobs = [head, head - 1, 1, 2].map(Job::Execute).into_iter();
        let jobs = jobs.chain((3..).take(SLOW_JOBS_MAX - 2).map(Job::Late));
        assert!(std::iter::from_fn(|| rota.next(head, |_| true)).eq(jobs));
        rota.finish(3);
        assert!(matches!(rota.next(head, |_| true), Some(Job::Late(_))));
    }

    #[test]
    fn every_block_is_somebodys_turn_whichever_followers_hear_each_other() {
        let followers = [1, 2, 3, 4, 5, 6, 7, 8];
        // The first is down, and two others miss each other.
        for (one, other) in (2..=8).flat_map(|one| (2..one).map(move |other| (one, other))) {
            let absent = |id| match id {
                _ if id == one => vec![1, other],
                _ if id == other => vec![1, one],
                _ => vec![1],
            };
            for block in 0..STRIPES as u64 {
                let takes = |id| follower_for(block, &followers, &absent(id)) == Some(id);
                assert!((2..=8).any(takes), "block {block}, without {one} and {other}'s link");
            }
        }
    }

    #[test]
    fn only_the_turns_of_a_follower_that_is_silent_or_lags_go_to_others() {
        let (mut rota, followers, mut absent) = (Rota::default(), [1, 2, 3, 4], Vec::new());
        for head in 1..10 {
            [(1, head), (2, 1), (4, head)].into_iter().for_each(|(id, head)| rota.hear(id, head));
            absent = rota.tick(head, &followers);
        }
        assert_eq!(absent, [2, 3]);
        for block in 0..STRIPES as u64 {
            let [usual, now] = [&[], &absent[..]].map(|it| follower_for(block, &followers, it));
            assert!(matches!((usual, now), (Some(1..=3), Some(1)) | (Some(2..=4), Some(4))));
        }
    }
}

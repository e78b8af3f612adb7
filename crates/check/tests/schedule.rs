//! The schedule, in stories and under random faults. Node 0 leads, unless a test says otherwise.

use std::collections::BTreeSet;
use std::time::Duration;

use alloy_primitives::{B256, U256};
use forewarn_block::Shares;
use forewarn_check::Verdict::{Declined, Differed, Passed};
use forewarn_check::{Mark, Report, Schedule, Task, Timing, Verdict, Vote};
use forewarn_types::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const TIMING: Timing = Timing { silence: ms(10), patience: ms(20), stand_in_patience: ms(40) };
const FOLLOWERS: [NodeId; 4] = [1, 2, 3, 4];

fn mark(number: u64) -> Mark {
    Mark { number, hash: U256::from(number).into() }
}

fn task(number: u64, share: NodeId) -> Task {
    Task { block: mark(number), share }
}

struct Story {
    schedule: Schedule,
    now: Duration,
}

impl Story {
    /// Block 1 has the shares of nodes 1 and 2, and node 2 has passed its own.
    fn new(maker: NodeId) -> Self {
        let mut schedule = Schedule::new(0, TIMING);
        schedule.add(mark(1), &Shares { maker, roots: 2, checkers: vec![1] }, ms(0));
        let mut story = Self { schedule, now: ms(0) };
        assert!(story.stand_ins(0, &FOLLOWERS).is_empty());
        story.vote(2, task(1, 2), Passed);
        story
    }

    fn vote(&mut self, from: NodeId, task: Task, verdict: Verdict) -> u64 {
        let votes = vec![Vote { task, verdict }];
        self.schedule.hear(from, &Report { first: 1, last: 9, votes }, self.now);
        self.schedule.checked()
    }

    /// The stand-ins that are named at that time, when only these nodes have reported.
    fn stand_ins(&mut self, at: u64, present: &[NodeId]) -> Vec<NodeId> {
        self.now = ms(at);
        let report = Report { first: 1, last: 9, votes: Vec::new() };
        present.iter().for_each(|id| self.schedule.hear(*id, &report, self.now));
        self.schedule.orders(&FOLLOWERS, self.now).into_iter().map(|(id, _)| id).collect()
    }
}

#[test]
fn a_block_is_checked_once_every_share_of_it_and_of_all_before_has_passed() {
    let mut story = Story::new(0);
    assert_eq!(story.vote(3, task(2, 3), Passed), 0);
    story.schedule.add(mark(2), &Shares { maker: 0, roots: 3, checkers: vec![] }, ms(0));
    assert_eq!(story.schedule.checked(), 0);
    assert_eq!(story.vote(1, task(1, 1), Passed), 2);
}

#[test]
fn neither_the_maker_nor_a_vote_for_a_rival_block_passes_a_share() {
    let mut story = Story::new(3);
    let rival = Task { block: Mark { number: 1, hash: B256::repeat_byte(7) }, ..task(1, 1) };
    assert_eq!([story.vote(3, task(1, 1), Passed), story.vote(1, rival, Passed)], [0, 0]);
    assert_eq!(story.stand_ins(10, &[3, 4]), [4]);
}

#[test]
fn a_share_goes_to_a_stand_in_when_its_checker_is_silent_and_again_when_that_one_is() {
    let mut story = Story::new(0);
    assert!(story.stand_ins(9, &[2, 3]).is_empty());
    assert_eq!(story.stand_ins(10, &[2, 3]), [2]);
    assert_eq!(story.schedule.fit(&FOLLOWERS, ms(10)), [2, 3]);
    assert_eq!(story.stand_ins(20, &[3]), [3]);
    assert_eq!(story.vote(3, task(1, 1), Passed), 1);
}

#[test]
fn a_checker_that_reports_but_does_not_check_loses_its_share_and_its_turns() {
    let mut story = Story::new(0);
    assert!(story.stand_ins(19, &FOLLOWERS).is_empty());
    assert_eq!(story.stand_ins(20, &FOLLOWERS), [2]);
    let fit = story.schedule.fit(&FOLLOWERS, ms(20));
    let named = (0..1000).flat_map(|number| Shares::deal(number, 0, vec![0; 40], &fit).all());
    assert_eq!(BTreeSet::from_iter(named), [2, 3, 4].into());
    assert_eq!(story.vote(1, task(1, 1), Passed), 1, "its late vote still counts");
}

#[test]
fn nobody_waits_for_a_node_to_check_what_came_while_it_was_away() {
    let mut story = Story::new(0);
    story.schedule.hear(1, &Report { first: 2, last: 0, votes: vec![] }, ms(0));
    assert_eq!(story.stand_ins(0, &[]), [2]);
}

#[test]
fn a_difference_goes_to_a_second_checker_at_once_whose_word_decides() {
    for (second, checked, wrong) in [(Passed, 1, None), (Differed, 0, Some(mark(1)))] {
        let mut story = Story::new(0);
        story.vote(1, task(1, 1), Differed);
        story.vote(1, task(1, 1), Differed);
        assert_eq!((story.schedule.wrong(ms(0)), story.stand_ins(0, &FOLLOWERS)), (None, vec![2]));
        story.vote(2, task(1, 1), second);
        assert_eq!(
            (story.vote(3, task(1, 1), Passed), story.schedule.wrong(ms(0))),
            (checked, wrong)
        );
        assert!(story.stand_ins(100, &FOLLOWERS).is_empty());
    }
}

#[test]
fn a_share_that_all_decline_rests_and_is_tried_again() {
    let mut story = Story::new(0);
    FOLLOWERS.into_iter().for_each(|id| _ = story.vote(id, task(1, 1), Declined));
    assert!(story.stand_ins(1, &FOLLOWERS).is_empty());
    assert_eq!(story.stand_ins(20, &FOLLOWERS), [1]);
}

/// Nodes stop and start, leaders change, and messages are lost. Then the faults end.
#[test]
fn under_faults_no_share_is_passed_over_and_all_are_checked_in_the_end() {
    #[derive(Clone, Default)]
    struct Node {
        is_down: bool,
        first: u64,
        tasks: Vec<Task>,
    }
    // A step lasts so long that a silence is the tally's, since some of the schedule's limits are fixed times.
    let steps = |count: u64| ms(50 * count);
    // A stand-in's time doubles three times, to 40 steps.
    let timing = Timing { silence: steps(10), patience: steps(20), stand_in_patience: steps(5) };
    for seed in 0..200 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut nodes, mut leader, mut added) = (vec![Node::default(); 5], 0, 0);
        let (mut blocks, mut passed) = (Vec::<Shares>::new(), BTreeSet::new());
        let mut schedule = Schedule::new(0, timing);
        for now in (0..700).map(steps) {
            let (is_stormy, any) = (now < steps(400), rng.random_range(0..5));
            let last = blocks.len() as u64;
            if is_stormy && rng.random_ratio(1, 40) && !nodes[usize::from(any)].is_down {
                // The last passes may not have committed.
                added = schedule.checked().saturating_sub(rng.random_range(0..3));
                (leader, schedule) = (any, Schedule::new(added, timing));
                for (number, shares) in (1..).zip(&blocks).skip(added as usize) {
                    schedule.add(mark(number), shares, now);
                }
                added = last;
                schedule.ask_afresh();
            } else if any != leader
                && rng.random_ratio(1, 8)
                && (is_stormy || nodes[usize::from(any)].is_down)
            {
                nodes[usize::from(any)] =
                    Node { is_down: is_stormy && rng.random(), first: last + 1, ..Node::default() };
            }
            let followers = Vec::from_iter((0..5).filter(|id| *id != leader));
            if is_stormy {
                let origins = (0..3).map(|_| rng.random_range(0..5)).collect();
                let shares =
                    Shares::deal(last + 1, leader, origins, &schedule.fit(&followers, now));
                shares
                    .all()
                    .into_iter()
                    .for_each(|id| nodes[usize::from(id)].tasks.push(task(last + 1, id)));
                blocks.push(shares);
            }
            if added < last {
                added = last;
                schedule.add(mark(last), &blocks[last as usize - 1], now);
            }
            for (id, node) in (0..).zip(&mut nodes).filter(|(_, node)| !node.is_down) {
                let done = Vec::from_iter(node.tasks.extract_if(.., |_| rng.random()));
                passed.extend(
                    done.iter()
                        .copied()
                        .filter(|it| blocks[it.block.number as usize - 1].maker != id),
                );
                let votes = done.into_iter().map(|task| Vote { task, verdict: Passed }).collect();
                if !(is_stormy && rng.random_ratio(1, 10)) {
                    schedule.hear(id, &Report { first: node.first, last, votes }, now);
                }
            }
            for (id, task) in schedule.orders(&followers, now) {
                assert_ne!(blocks[task.block.number as usize - 1].maker, id, "seed {seed}");
                nodes[usize::from(id)]
                    .tasks
                    .extend((!is_stormy || rng.random_ratio(9, 10)).then_some(task));
            }
            let checked = schedule.checked();
            for (number, shares) in
                (1..=checked).zip(&blocks).filter(|_| now.as_millis().is_multiple_of(20 * 50))
            {
                assert!(
                    shares.all().into_iter().all(|id| passed.contains(&task(number, id))),
                    "seed {seed}"
                );
            }
        }
        assert_eq!(schedule.checked(), 400, "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "known bug check-that-ends-its-checkers")]
fn a_share_whose_every_checker_dies_without_a_word_has_its_block_withdrawn() {
    let (mut story, mut alive) = (Story::new(0), vec![2, 3, 4]);
    for at in [10, 20, 30] {
        let [stand_in] = story.stand_ins(at, &alive)[..] else { panic!("nobody stands in") };
        alive.retain(|id| *id != stand_in);
    }
    // They start again, and it must not go round once more.
    story.stand_ins(40, &[]);
    story.stand_ins(50, &FOLLOWERS);
    let wrong = story.schedule.wrong(story.now);
    assert_eq!(wrong, Some(mark(1)), "known bug check-that-ends-its-checkers");
}

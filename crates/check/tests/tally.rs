//! The tally against eight followers that each work through a queue, where standing in costs five checks.

use std::collections::VecDeque;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_block::Shares;
use forewarn_check::{Mark, Report, Ruling, Tally, Task, Verdict, Vote};

const RUN_MS: u64 = 10_000;

#[derive(Debug, Default)]
struct Outcome {
    passed: u64,
    stand_ins: u64,
    longest_ms: u64,
}

/// Node 0 makes a block every 4 ms, unless one is 200 ms old. It has a share for each follower that `speed`
/// then gives any: the hundredths of a check that it makes in a millisecond.
fn run(speed: impl Fn(u16, u64) -> u64) -> Outcome {
    let (mut tally, mut outcome) = (Tally::default(), Outcome::default());
    let (mut queues, mut made_at) = (vec![VecDeque::<(Task, u64)>::new(); 9], Vec::new());
    let members = Vec::from_iter(0..9);
    tally.take_office((1, 0), [], false, Duration::ZERO);
    for ms in 0..RUN_MS {
        let now = Duration::from_millis(ms);
        let age = made_at.get(outcome.passed as usize).map_or(0, |at| ms - at);
        outcome.longest_ms = outcome.longest_ms.max(age);
        if ms % 4 == 0 && age < 200 {
            made_at.push(ms);
            let block = Mark { number: made_at.len() as u64, hash: U256::from(ms).into() };
            let checkers =
                Vec::from_iter((1..9).filter(|id| speed(*id, ms.saturating_sub(20)) > 0));
            for &id in &checkers {
                queues[usize::from(id)].push_back((Task { block, share: id }, 100));
            }
            tally.add(1, block, &Shares { maker: 0, roots: 8, checkers }, now);
        }
        for (id, queue) in (0..).zip(&mut queues).filter(|(id, _)| *id == 0 || speed(*id, ms) > 0) {
            let (mut left, mut votes) = (speed(id, ms), Vec::new());
            while let Some((task, work)) = queue.pop_front_if(|(_, work)| *work <= left) {
                left -= work;
                votes.push(Vote { task, verdict: Verdict::Passed });
            }
            queue.iter_mut().take(1).for_each(|(_, work)| *work -= left);
            if !votes.is_empty() || ms % 100 == 0 {
                let last = made_at.len() as u64;
                tally.hear(id, Report { first: 1, last, votes }, now);
            }
        }
        for ruling in tally.rule(&members, 0, now) {
            match ruling {
                Ruling::Pass { through, .. } => outcome.passed = through,
                Ruling::StandIn { node, task } => {
                    outcome.stand_ins += 1;
                    queues[usize::from(node)].push_back((task, 500));
                }
                _ => panic!("{ruling:?}"),
            }
        }
    }
    println!("{outcome:?}");
    outcome
}

#[test]
fn followers_that_are_all_too_busy_get_as_much_checked_as_they_can() {
    // A check takes them 4 to 8 ms by turns, and 5.3 on average.
    let outcome = run(|id, ms| [25, 21, 17, 12][(ms / 50 + u64::from(id)) as usize % 4]);
    assert!(outcome.passed > RUN_MS / 6, "{outcome:?}");
}

#[test]
fn a_busy_cluster_recovers_from_a_stall_of_all_but_one_follower() {
    let outcome = run(|id, ms| if id > 1 && (1000..1300).contains(&ms) { 1 } else { 30 });
    assert!(outcome.passed > (RUN_MS - 1000) / 4, "{outcome:?}");
}

#[test]
fn four_frozen_followers_or_a_starved_one_hold_up_no_block_for_long() {
    let frozen = run(|id, ms| if id <= 4 && ms > 1000 { 0 } else { 100 });
    let starved = run(|id, ms| if id == 1 && ms > 1000 { 2 } else { 100 });
    assert!(frozen.longest_ms.max(starved.longest_ms) < 70, "{frozen:?} {starved:?}");
}

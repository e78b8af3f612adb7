//! The real tally and the real deal against a model of nine unequal machines, which pause now and then.
//! Every node has clients, the leader too. Run it with `--no-capture` for the figures.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::U256;
use forewarn_block::Shares;
use forewarn_check::{Mark, Report, Ruling, Tally, Task, Verdict, Vote};
use forewarn_types::NodeId;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

/// All times are in µs.
const STEP: u64 = 250;
const RUN: u64 = 8_000_000;
const BLOCK: u64 = 7_000;
/// A vote or an order; a block, with its decoding; the reads of an unhinted check; a call, until it is sealed.
const HOP: u64 = 1_000;
const DELIVERY: u64 = 4_000;
const READS: u64 = 2_000;
const PIPELINE: u64 = 20_000;
/// For each transaction.
const HINTED: u64 = 70;
const UNHINTED: u64 = 240;
const ROOTS: u64 = 6;

#[derive(Clone)]
struct Machine {
    /// Hundredths of a core that its checks get.
    power: u64,
    /// It stops for 5 to 40 ms this often in a second.
    pauses: u32,
    /// Its clients' calls wait meanwhile, and then come at four times their rate, without hints.
    frozen: Range<u64>,
}

const SOUND: Machine = Machine { power: 300, pauses: 1, frozen: 0..0 };
const SLOW: Machine = Machine { power: 80, pauses: 10, ..SOUND };

#[derive(Default)]
struct Node {
    paused_until: u64,
    reported: u64,
    /// Transactions that it has yet to forward.
    backlog: u64,
    /// The last block that it has decoded.
    last: u64,
    /// Own shares, and others'. Each has when it can begin, and the work that is left.
    queues: [VecDeque<(Task, u64, u64)>; 2],
}

#[derive(Debug)]
struct Outcome {
    /// From proposal to pass.
    mean_ms: f64,
    p99_ms: u64,
    /// Of all checks, for each transaction.
    cpu_us: u64,
}

fn run(per_second: u64, odd: &[Machine]) -> Outcome {
    let machine = |id: NodeId| odd.get(usize::from(id).wrapping_sub(1)).unwrap_or(&SOUND);
    let (mut tally, rng) = (Tally::default(), &mut SmallRng::seed_from_u64(1));
    let (members, mut nodes) = (Vec::from_iter(0..9), <[Node; 9]>::default());
    let (mut blocks, mut waits) = (Vec::<(u64, Shares)>::new(), Vec::new());
    let (mut post, mut cpu) = (BTreeMap::new(), 0);
    tally.take_office((1, 0), [], false, Duration::ZERO);
    for at in (0..RUN).step_by(STEP as usize) {
        let now = Duration::from_micros(at);
        if at % BLOCK == 0 && blocks.get(waits.len()).is_none_or(|it| at - it.0 < 200_000) {
            let (mut origins, part) = (Vec::new(), per_second * BLOCK / 9_000_000);
            for (id, node) in (0..).zip(&mut nodes) {
                node.backlog += part;
                if !machine(id).frozen.contains(&at.saturating_sub(PIPELINE)) {
                    let sent = node.backlog.min(4 * part);
                    node.backlog -= sent;
                    origins.extend((0..sent).map(|_| id));
                }
            }
            let block = Mark { number: blocks.len() as u64 + 1, hash: U256::from(at).into() };
            let shares =
                Shares::deal(block.number, 0, origins.clone(), &tally.fit(&members[1..], now));
            for id in shares.all() {
                let node = &mut nodes[usize::from(id)];
                let is_hinted = |index: &usize| origins[*index] == id && node.backlog == 0;
                let (reads, work) =
                    cost(&shares, id, shares.transactions_of(id).filter(is_hinted).count());
                let task = Task { block, share: id };
                node.queues[0].push_back((task, at + DELIVERY + reads, work));
            }
            tally.add(1, block, &shares, now);
            blocks.push((at, shares));
        }
        for (id, node) in (0..).zip(&mut nodes) {
            let Machine { power, pauses, frozen } = machine(id);
            if id > 0 && rng.random_ratio(*pauses, (1_000_000 / STEP) as u32) {
                node.paused_until = at + rng.random_range(5_000..40_000);
            }
            if at < node.paused_until || frozen.contains(&at) {
                continue;
            }
            // It catches up at a block a millisecond.
            let has_come = blocks.get(node.last as usize).is_some_and(|it| it.0 + DELIVERY <= at);
            node.last += u64::from(has_come && at % 1000 == 0);
            let (mut left, mut votes) = (STEP * power / 100, Vec::new());
            for queue in &mut node.queues {
                queue.retain_mut(|(task, ready, work)| {
                    if task.block.number > node.last || at < *ready {
                        return true;
                    }
                    let is_moot = task.block.number + 1 < waits.len() as u64;
                    let done = if is_moot { 0 } else { left.min(*work) };
                    (left, *work, cpu) = (left - done, *work - done, cpu + done);
                    let verdict = if is_moot { Verdict::Declined } else { Verdict::Passed };
                    votes.extend((is_moot || *work == 0).then_some(Vote { task: *task, verdict }));
                    !is_moot && *work > 0
                });
            }
            if !votes.is_empty() || at == 0 || at >= node.reported + 100_000 {
                node.reported = at;
                post.insert((at + HOP, id), Report { first: 1, last: node.last, votes });
            }
        }
        for ((_, from), report) in post.extract_if(..(at + 1, 0), |_, _| true) {
            tally.hear(from, report, now);
        }
        for ruling in tally.rule(&members, 0, now) {
            match ruling {
                Ruling::Pass { through, .. } => {
                    waits.extend(blocks[waits.len()..through as usize].iter().map(|it| at - it.0));
                }
                Ruling::StandIn { node, task: task @ Task { block, share } } => {
                    let (made, shares) = &blocks[block.number as usize - 1];
                    let (reads, work) = cost(shares, share, 0);
                    let ready = (at + HOP).max(made + DELIVERY) + reads;
                    nodes[usize::from(node)].queues[1].push_back((task, ready, work));
                }
                _ => panic!("{ruling:?}"),
            }
        }
    }
    waits.extend(blocks[waits.len()..].iter().map(|it| RUN - it.0));
    waits.sort_unstable();
    let outcome = Outcome {
        mean_ms: (waits.iter().sum::<u64>() / waits.len() as u64 / 100) as f64 / 10.0,
        p99_ms: waits[waits.len() * 99 / 100] / 1000,
        cpu_us: cpu / blocks.iter().map(|it| it.1.checkers.len() as u64).sum::<u64>(),
    };
    println!("{per_second} a second, {} odd: {outcome:?}", odd.len());
    outcome
}

/// A share's wait for the disk, and its work.
fn cost(shares: &Shares, share: NodeId, hinted: usize) -> (u64, u64) {
    let unhinted = (shares.transactions_of(share).count() - hinted) as u64;
    let roots = u64::from(shares.roots == share) * shares.checkers.len() as u64;
    (READS * unhinted.min(1), HINTED * hinted as u64 + UNHINTED * unhinted + ROOTS * roots)
}

fn assert_within(outcomes: &[Outcome], most: Outcome) {
    let is_within = |it: &Outcome| {
        it.mean_ms <= most.mean_ms && it.p99_ms <= most.p99_ms && it.cpu_us <= most.cpu_us
    };
    assert!(outcomes.iter().all(is_within), "{outcomes:?}");
}

#[test]
fn a_short_pause_of_one_follower_is_not_everybodys() {
    let outcomes = [20_000, 60_000, 120_000].map(|rate| run(rate, &[]));
    assert_within(&outcomes, Outcome { mean_ms: 17.0, p99_ms: 45, cpu_us: 105 });
    assert_within(&outcomes[..2], Outcome { mean_ms: 12.0, p99_ms: 30, cpu_us: 105 });
}

#[test]
fn two_slow_machines_do_not_set_the_pace() {
    let outcomes = [20_000, 60_000].map(|rate| run(rate, &[SLOW; 2]));
    assert_within(&outcomes, Outcome { mean_ms: 16.0, p99_ms: 33, cpu_us: 120 });
}

#[test]
fn followers_that_freeze_and_thaw_hold_up_little() {
    let frozen = Machine { frozen: 1_000_000..4_000_000, ..SOUND };
    let outcomes = [1, 4].map(|count| run(40_000, &vec![frozen.clone(); count]));
    assert_within(&outcomes[..1], Outcome { mean_ms: 12.0, p99_ms: 35, cpu_us: 120 });
    // Four such backlogs are more than the others can check.
    assert_within(&outcomes, Outcome { mean_ms: 36.0, p99_ms: 350, cpu_us: 170 });
}

#[test]
fn starved_followers_hold_up_nobody() {
    let outcomes = [1, 4].map(|count| run(40_000, &vec![Machine { power: 10, ..SLOW }; count]));
    assert_within(&outcomes, Outcome { mean_ms: 18.0, p99_ms: 50, cpu_us: 190 });
}

#[test]
fn where_all_are_slow_little_goes_on_stand_ins() {
    let outcomes = [30_000, 60_000].map(|rate| run(rate, &[SLOW; 8]));
    assert_within(&outcomes, Outcome { mean_ms: 180.0, p99_ms: 360, cpu_us: 130 });
}

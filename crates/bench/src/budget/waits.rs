//! Each payment's wait, divided by the generator's own clock. So it needs nothing of the nodes, and
//! has exact quantiles, which their sums cannot give.

use std::collections::BTreeMap;

use foldhash::HashMap;
use serde::Serialize;

use super::quantile;
use crate::load::SECOND_US;

/// The whole, and the parts that follow one another.
pub(super) const PARTS: [&str; 6] = [
    "at the client",
    "sent late",
    "its library's calls",
    "joining its block",
    "its block",
    "its own answer",
];

/// A receipted payment. Times are in µs.
#[derive(Clone, Copy)]
pub(crate) struct Paid {
    pub due: u64,
    /// Its first call, and the one that had its signature.
    pub sent: u64,
    pub submitted: u64,
    pub answered: u64,
    pub block: u64,
    /// The place of the node that got it.
    pub node: usize,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct Wait {
    pub name: &'static str,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Its mean in the slowest 1% of the payments. The parts add up to the whole.
    pub in_slowest_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct Waits {
    pub parts: Vec<Wait>,
    /// From a block's first answer until half of its followers had given one, 90%, and the last.
    pub followers_answered_ms: [f64; 3],
    /// How the slowest 1% are spread over the nodes' places, and over the seconds.
    #[serde(skip)]
    pub slowest_by_node: BTreeMap<usize, f64>,
    #[serde(skip)]
    pub slowest_by_second: BTreeMap<usize, f64>,
}

#[derive(Default)]
struct Block {
    payments: usize,
    last_sent: u64,
    /// Each node's first answer.
    answered: BTreeMap<usize, u64>,
}

impl Waits {
    /// A payment is joining its block until the last of that block's payments is sent. The block's own
    /// time runs from then to the first answer for any of them. Seconds count from `start_us`.
    pub fn of(payments: &[Paid], start_us: u64) -> Self {
        let mut blocks = HashMap::<u64, Block>::default();
        for paid in payments {
            let block = blocks.entry(paid.block).or_default();
            (block.payments, block.last_sent) =
                (block.payments + 1, block.last_sent.max(paid.submitted));
            let first = block.answered.entry(paid.node).or_insert(paid.answered);
            *first = paid.answered.min(*first);
        }
        let parts_ms = |paid: &Paid| {
            let Block { last_sent, answered, .. } = &blocks[&paid.block];
            let first = answered.values().copied().min().unwrap_or(paid.answered);
            let Paid { due, sent, submitted, answered, .. } = *paid;
            [
                (due, answered),
                (due, sent),
                (sent, submitted),
                (submitted, *last_sent),
                (*last_sent, first),
                (first, answered),
            ]
            .map(|(from, to)| to.saturating_sub(from) as f64 / 1e3)
        };
        let mut all = Vec::from_iter(payments.iter().map(|paid| (parts_ms(paid), paid)));
        all.sort_unstable_by(|(a, _), (b, _)| b[0].total_cmp(&a[0]));
        let slowest = &all[..all.len().div_ceil(100)];
        let wait = |(at, name): (usize, &'static str)| {
            let mean = |of: &[([f64; PARTS.len()], _)]| {
                of.iter().map(|(ms, _)| ms[at]).sum::<f64>() / of.len() as f64
            };
            let [p50_ms, p99_ms] = quantile(all.iter().map(|(ms, _)| ms[at]), [0.5, 0.99]);
            Wait { name, mean_ms: mean(&all), p50_ms, p99_ms, in_slowest_ms: mean(slowest) }
        };
        let spread = |key: &dyn Fn(&Paid) -> usize| {
            let mut shares = BTreeMap::new();
            for (_, paid) in slowest {
                *shares.entry(key(paid)).or_default() += 1.0 / slowest.len() as f64;
            }
            shares
        };
        let mut followers_answered_ms = [0.0; 3];
        for block in blocks.values() {
            let times = block.answered.values().map(|&us| us as f64 / 1e3);
            let [first, later @ ..] = quantile(times, [0.0, 0.5, 0.9, 1.0]);
            for (mean, ms) in followers_answered_ms.iter_mut().zip(later) {
                *mean += (ms - first) * block.payments as f64 / payments.len() as f64;
            }
        }
        Self {
            parts: PARTS.into_iter().enumerate().map(wait).collect(),
            followers_answered_ms,
            slowest_by_node: spread(&|it| it.node),
            slowest_by_second: spread(&|it| (it.due.saturating_sub(start_us) / SECOND_US) as usize),
        }
    }
}

#[test]
fn the_slowest_are_put_down_to_the_part_and_the_node_that_held_them() {
    // Blocks of four, sent 1 ms apart and answered 10 ms after the last. One answer is 50 ms late.
    let paid = |nth: u64| {
        let (due, block) = (1_000 * nth, nth / 4);
        let answered = 4_000 * block + 13_100 + if nth == 42 { 50_000 } else { 0 };
        Paid { due, sent: due + 100, submitted: due + 100, answered, block, node: nth as usize % 4 }
    };
    let waits = Waits::of(&Vec::from_iter((0..100).map(paid)), 0);
    let in_slowest = waits.parts.iter().map(|it| it.in_slowest_ms);
    assert_eq!(Vec::from_iter(in_slowest), [61.1, 0.1, 0.0, 1.0, 10.0, 50.0]);
    assert_eq!(waits.slowest_by_node, [(2, 1.0)].into());
    assert_eq!(waits.followers_answered_ms.map(f64::round), [0.0, 2.0, 2.0]);
}

//! Programs, and the rest of the leader's short cuts, against revm. The public state tests are tried
//! in `tests/ethereum`.

mod arms;
mod contracts;
mod hostile;
mod joins;
mod leader;
mod limits;
mod lists;
mod nonces;
mod registers;
mod retired;
mod rules;
mod signatures;
mod slices;
mod stretches;
mod workloads;

use forewarn_conformance::random::{Dice, try_contracts};
use rayon::prelude::*;

/// Tries the first `count` seeds, or those of `FOREWARN_SEEDS=FROM..TO`, and sums their counts.
fn try_seeds(count: u64, trial: fn(u64) -> (u64, u64)) -> (u64, u64) {
    let seeds = std::env::var("FOREWARN_SEEDS").unwrap_or(format!("0..{count}"));
    let (from, to) = seeds.split_once("..").unwrap();
    (from.parse::<u64>().unwrap()..to.parse().unwrap())
        .into_par_iter()
        .map(|seed| {
            std::panic::catch_unwind(|| trial(seed)).unwrap_or_else(|_| panic!("seed {seed}"))
        })
        .reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
}

#[test]
fn programs_agree_with_revm_on_random_contracts() {
    let (executed, sliced) = try_seeds(3000, |seed| {
        let rig = try_contracts(&mut Dice::new(seed, &[]));
        (rig.executed, rig.sliced)
    });
    eprintln!("{sliced} of {executed} were a slice's");
    assert!(sliced * 3 > executed, "too few reached a slice to show anything");
}

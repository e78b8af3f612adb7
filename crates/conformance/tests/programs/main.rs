//! Programs against revm. The public state tests are tried in `tests/ethereum`.

mod contracts;
mod hostile;
mod workloads;

use forewarn_conformance::random::{Dice, try_contracts};
use rayon::prelude::*;

/// `FOREWARN_SEEDS=FROM..TO` tries other seeds.
#[test]
fn programs_agree_with_revm_on_random_contracts() {
    let seeds = std::env::var("FOREWARN_SEEDS").unwrap_or("0..3000".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let (executed, exact) = (from.parse::<u64>().unwrap()..to.parse().unwrap())
        .into_par_iter()
        .map(|seed| {
            let tried = std::panic::catch_unwind(|| {
                let rig = try_contracts(&mut Dice::new(seed, &[]));
                (rig.executed, rig.exact)
            });
            tried.unwrap_or_else(|_| panic!("seed {seed}"))
        })
        .reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    eprintln!("{exact} of {executed} were a program's");
    assert!(exact * 3 > executed, "too few reached a program to show anything");
}

//! Times recovery and the check of proofs by batch size, and checks every answer against libsecp256k1.
//!
//! `cargo run --release -p forewarn-signatures --example recovery_speed [SIGNATURES]`

use std::time::{Instant, SystemTime};

use alloy_primitives::{Address, Signature, U256, keccak256};
use forewarn_signatures::{check_all, prove_all, recover, recover_all};

fn main() {
    let count = std::env::args().nth(1).map_or(4096, |count| count.parse().expect("a number"));
    let mut seed = keccak256(format!("{:?}", SystemTime::now()));
    let mut draw = || {
        seed = keccak256(seed);
        seed
    };
    let random = || {
        (
            Signature::new(
                U256::from_be_bytes(draw().0),
                U256::from_be_bytes(draw().0),
                draw()[0] < 128,
            ),
            draw(),
        )
    };
    let with_signer = |signed| Some((signed, Some(recover(&signed)?)));
    let (signed, expected): (Vec<_>, Vec<_>) =
        std::iter::repeat_with(random).filter_map(with_signer).take(count).unzip();
    let proofs = prove_all(&signed).into_iter().map(|proven| proven.map(|(_, proof)| proof));
    let right: Vec<_> = signed.iter().copied().zip(proofs).collect();
    println!("µs a signature, the least of five runs\n batch  recover  check  spoiled");
    for batch in [1, 2, 4, 6, 8, 9, 12, 16, 32, 64, 128, 256, 512, 1024] {
        let mut spoiled = right.clone();
        spoiled.iter_mut().step_by(batch).for_each(|((_, hash), _)| hash[0] ^= 1);
        let others = spoiled.iter().map(|(signed, _)| recover(signed)).collect();
        let check =
            |claims: &[_]| claims.chunks(batch).flat_map(|it| check_all(it).signers).collect();
        println!(
            "{batch:6} {:8.2} {:6.2} {:8.2}",
            micros_each(|| signed.chunks(batch).flat_map(recover_all).collect(), &expected),
            micros_each(|| check(&right), &expected),
            micros_each(|| check(&spoiled), &others),
        );
    }
}

fn micros_each(work: impl Fn() -> Vec<Option<Address>>, expected: &Vec<Option<Address>>) -> f64 {
    let run = |_| {
        let started = Instant::now();
        let signers = work();
        let elapsed = started.elapsed();
        assert_eq!(&signers, expected);
        elapsed
    };
    (0..5).map(run).min().expect("five runs").as_secs_f64() * 1e6 / expected.len() as f64
}

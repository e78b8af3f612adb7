//! Times recovery by batch size, and checks every answer against libsecp256k1.
//!
//! `cargo run --release -p forewarn-signatures --example recovery_speed [SIGNATURES]`

use std::time::{Instant, SystemTime};

use alloy_primitives::{Signature, U256, keccak256};
use forewarn_signatures::{recover, recover_all};

fn main() {
    let count = std::env::args().nth(1).map_or(24_000, |count| count.parse().expect("a number"));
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
    for batch in [1, 2, 4, 8] {
        let started = Instant::now();
        let signers: Vec<_> = signed.chunks(batch).flat_map(recover_all).collect();
        println!("batches of {batch}: {:.2?} a signature", started.elapsed() / count as u32);
        assert_eq!(signers, expected);
    }
}

//! Random contracts and calls, as programs and under revm.

#![no_main]

use forewarn_conformance::random::{Dice, try_contracts};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some((seed, choices)) = bytes.split_first_chunk() else { return };
    try_contracts(&mut Dice::new(u64::from_le_bytes(*seed), choices));
});

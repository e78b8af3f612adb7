//! The input as each kind of an archive's objects.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| forewarn_archive::testing::decode(input));

//! The input as a table of the index: opened, scanned and searched.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| forewarn_index::fuzzing::table(input));

//! The input as a peer's hello, and as the answer to one.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| forewarn_peers::fuzz_handshake(input));

//! The input as the file of a node's recent fills.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    assert!(forewarn_rpc::live_claims(input, 20_000).iter().all(|it| it.1.as_secs() < 10));
});

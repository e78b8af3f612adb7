//! The input as a bucket of the statement cache.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = forewarn_ledger::read_bucket(1, input, |event| drop((event.asset(), event.owned())));
    let _ = forewarn_ledger::read_rows(input, |row| row.with_event(|event| drop(event.owned())));
});

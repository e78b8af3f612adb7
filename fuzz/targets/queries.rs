//! The input as a cursor, as a filter, and as what a page or a feed asks for.
#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| forewarn_rpc::read_queries(text));

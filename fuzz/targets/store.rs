//! The input as a page of entries, of postings or of a filter, and as a manifest.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((spot, bytes)) = input.split_first_chunk() {
        forewarn_store::fuzzing::decode(bytes, u64::from_le_bytes(*spot));
    }
});

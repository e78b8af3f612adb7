//! The input as a whole block, and as a block's contents, under the compression.
#![no_main]

use forewarn_block::Block;
use forewarn_ledger::testing::SPEC;
use forewarn_types::wire::{put_bytes, put_varint};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = Block::decode(&SPEC, input);

    // Three numbers, two roots and the bloom come first, and hold nothing to explore.
    let contents = [&[0; 3 + 2 * 32 + 256], input].concat();
    let mut frame = b"FB\x01".to_vec();
    put_varint(&mut frame, contents.len() as u64);
    put_bytes(&mut frame, &zstd::bulk::compress(&contents, -1).unwrap());
    frame.extend([0; 2 * 32 + 8]);
    assert!(Block::decode(&SPEC, &frame).is_err(), "a block passed with a made-up hash");
});

//! The input as a whole block, as a block's contents under the compression, as its gateways, and as
//! its trail.
#![no_main]

use std::sync::LazyLock;

use forewarn_block::{Block, Receipt, Trail};
use forewarn_ledger::testing::{SPEC, TestChain, Wallet};
use forewarn_types::wire::{put_bytes, put_varint};

static SAMPLE: LazyLock<std::sync::Arc<Block>> = LazyLock::new(|| {
    let mut wallet = Wallet::new(0);
    TestChain::default().commit((1..5).map(|value| wallet.register(1, value)))
});

fn assert_refused(version: u8, contents: &[u8], gateways: Option<&[u8]>) {
    // Three numbers, two roots and the bloom come first, and hold nothing to explore.
    let contents = [&[0; 3 + 2 * 32 + 256], contents].concat();
    let mut frame = vec![b'F', b'B', version];
    put_varint(&mut frame, contents.len() as u64);
    put_bytes(&mut frame, &zstd::bulk::compress(&contents, -1).unwrap());
    gateways.inspect(|gateways| put_bytes(&mut frame, gateways));
    frame.extend([0; 2 * 32 + 8]);
    assert!(Block::decode(&SPEC, &frame).is_err(), "a block passed with a made-up hash");
    assert!(Block::decode_thin(&SPEC, &frame).is_err());
    assert!(Block::thin(&frame).and_then(|it| Block::decode_archived(&SPEC, &it)).is_err());
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = Block::decode(&SPEC, input);
    let _ = (Block::decode_thin(&SPEC, input), Receipt::decode(input));
    let _ = Block::decode_archived(&SPEC, &[b"FT\x01", input].concat());
    assert_refused(1, input, None);
    // One empty transaction, and no writes.
    assert_refused(4, &[&[1][..], &[0; 26]].concat(), Some(input));
    if let Ok(trail) = Trail::decode(&SAMPLE, input) {
        (0..SAMPLE.transactions.len()).for_each(|index| drop(trail.writes_of(&SAMPLE, index)));
    }
});

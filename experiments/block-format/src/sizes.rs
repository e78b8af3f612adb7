use std::path::Path;

use alloy_rlp::Encodable;
use forewarn_block::{Block, Body, Included, Lattice, Roots};
use forewarn_disk::Disk;
use forewarn_evm::MemoryState;
use forewarn_ledger::{Folders, Overlay, read_genesis};
use forewarn_log::Log;
use forewarn_types::wire::{Reader, Wire};
use forewarn_types::{BlockEnv, Write};

use crate::timed;

const TRANSACTIONS_MAX: usize = 100_000;

/// The obvious encoding: Ethereum's header and receipts but for their blooms, and whole writes.
fn plain(block: &Block) -> Vec<u8> {
    let mut out = alloy_rlp::encode(&block.header);
    for Included { raw, sender, outcome, .. } in
        &Vec::from_iter(block.transactions.iter().map(Included::to_unsealed))
    {
        let fields: [&dyn Encodable; 5] =
            [raw, sender, &outcome.success, &outcome.gas_used, &outcome.logs];
        fields.iter().for_each(|field| field.encode(&mut out));
    }
    for Write { key, old, new } in &block.writes {
        key.encode(&mut out);
        [old, new].iter().for_each(|value| value.encode(&mut out));
    }
    out
}

fn contents(encoded: &[u8]) -> Vec<u8> {
    let mut reader = Reader::new(&encoded[3..]);
    let size = reader.varint().unwrap() as usize;
    zstd::bulk::decompress(reader.bytes().unwrap(), size).unwrap()
}

fn compress(name: &str, inputs: &[Vec<u8>], count: f64) {
    let report = |how: &str, packed: &[Vec<u8>], pack_us: f64, unpack_us: f64| {
        let bytes = packed.iter().map(Vec::len).sum::<usize>() as f64 / count;
        let (pack_us, unpack_us) = (pack_us / count, unpack_us / count);
        println!("  {name}, {how}: {bytes:.0} B, pack {pack_us:.2} us, unpack {unpack_us:.2} us");
    };
    report("uncompressed", inputs, 0.0, 0.0);
    let (packed, pack_us) =
        timed(|| Vec::from_iter(inputs.iter().map(|it| lz4_flex::block::compress(it))));
    let pairs = packed.iter().zip(inputs);
    let ((), unpack_us) = timed(|| {
        pairs.for_each(|(it, input)| drop(lz4_flex::block::decompress(it, input.len()).unwrap()))
    });
    report("lz4", &packed, pack_us, unpack_us);
    for level in [-1, 1, 3] {
        let mut packer = zstd::bulk::Compressor::new(level).unwrap();
        let mut unpacker = zstd::bulk::Decompressor::new().unwrap();
        let (packed, pack_us) =
            timed(|| Vec::from_iter(inputs.iter().map(|it| packer.compress(it).unwrap())));
        let pairs = packed.iter().zip(inputs);
        let ((), unpack_us) = timed(|| {
            pairs.for_each(|(it, input)| drop(unpacker.decompress(it, input.len()).unwrap()))
        });
        report(&format!("zstd {level}"), &packed, pack_us, unpack_us);
    }
}

pub fn run(data_dir: &Path) {
    let genesis = read_genesis(data_dir).unwrap();
    let log = Log::read_only(&Folders::new(data_dir).log, Disk::cached().unwrap()).unwrap();
    let (mut logged, mut count) = (Vec::new(), 0);
    for number in (1..=log.end().block).rev() {
        let block = Block::decode(&genesis.spec, &log.block(number).unwrap()).unwrap();
        count += block.transactions.len();
        logged.push(block);
        if count >= TRANSACTIONS_MAX {
            break;
        }
    }
    logged.reverse();
    let count = count as f64;
    // A write set cannot be split, so the log's blocks are only ever joined.
    for joined in [1, 8] {
        let parts = logged.chunks(joined).map(|blocks| {
            let mut overlay = Overlay::new(MemoryState::default());
            blocks.iter().for_each(|block| overlay.apply(block.writes.clone()));
            let transactions =
                blocks.iter().flat_map(|block| &block.transactions).map(Included::to_unsealed);
            let mut writes = overlay.into_writes();
            rand::seq::SliceRandom::shuffle(&mut writes[..], &mut rand::rng());
            (Vec::from_iter(transactions), writes)
        });
        let mut tip = genesis.tip();
        let (mut encoded, mut plains) = (Vec::new(), Vec::new());
        let mut spent = [0.0; 5];
        let (mut raw_bytes, mut write_count, mut memory_bytes) = (0, 0, 0);
        for (number, (transactions, writes)) in (1..).zip(parts) {
            let env = BlockEnv { number, timestamp: 0, rules: None };
            let (body, body_us) = timed(|| Body::new(env, 0, transactions, writes));
            let ((_, bytes), seal_us) = timed(|| tip.seal(body));
            let (block, decode_us) = timed(|| Block::decode(&genesis.spec, &bytes).unwrap());
            let (_, roots_us) = timed(|| Roots::compute(&block.transactions));
            let ((), lattice_us) = timed(|| Lattice::default().apply(&block.writes));
            let all = [body_us, roots_us, lattice_us, seal_us, decode_us];
            spent.iter_mut().zip(all).for_each(|(sum, us)| *sum += us / count);
            raw_bytes += block.transactions.iter().map(|it| it.raw.len()).sum::<usize>();
            write_count += block.writes.len();
            memory_bytes += block.memory_bytes();
            plains.push(plain(&block));
            encoded.push(bytes);
        }
        let each = |total: usize| total as f64 / count;
        println!(
            "{:.0} transactions a block; each has {:.0} raw bytes, {:.2} writes, {:.0} B stored, {:.0} B decoded",
            count / encoded.len() as f64,
            each(raw_bytes),
            each(write_count),
            each(encoded.iter().map(|bytes| bytes.len()).sum()),
            each(memory_bytes),
        );
        println!("  us each [body, its roots, its lattice, seal, decode]: {spent:.2?}");
        compress("plain", &plains, count);
        compress("ours", &Vec::from_iter(encoded.iter().map(|bytes| contents(bytes))), count);
    }
}

//! What sealing, decoding, indexing and freeing cost for each transaction of a real chain.
//!
//! `block_cost DATA [TRANSACTIONS_A_BLOCK]` takes a stopped node's `data/`, such as one that
//! `forewarn bench --keep` leaves. Each stage runs over all blocks before the next begins, so its
//! input comes from memory and not from the processor's cache, as it does between a node's threads.
//! The last hash must not depend on the build.

use std::path::PathBuf;
use std::sync::Arc;

use alloy_primitives::map::HashMap;
use bytes::Bytes;
use forewarn_block::{Block, Body, Included, Tip, Unsealed};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Tagger, read_genesis};
use forewarn_log::Log;
use forewarn_store::Salt;
use forewarn_types::{BlockEnv, Key, Write, thread_cpu_time};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS: usize = 100_000;
/// Each block that is kept pushes out the one this much older.
const KEPT_TRANSACTIONS: usize = 30_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let data = PathBuf::from(args.next().ok_or("name a node's data folder")?);
    let each: usize = args.next().map_or(Ok(240), |count| count.parse())?;
    let genesis = read_genesis(&data)?;
    let (spec, log) = (&genesis.spec, Log::read_only(&Folders::new(&data).log, Disk::cached()?)?);

    let (mut cuts, mut count) = (Vec::new(), 0);
    let (mut transactions, mut writes) = (Vec::new(), HashMap::<Key, Write>::default());
    for bytes in (1..).map_while(|number| log.block(number).ok()) {
        let block = Block::decode(spec, &bytes)?;
        transactions.extend(block.transactions.iter().map(unshared));
        for write in &block.writes {
            writes.entry(write.key).or_insert_with(|| write.clone()).new = write.new.clone();
        }
        if transactions.len() >= each {
            count += transactions.len();
            let writes: Vec<_> = writes.drain().map(|(_, write)| write).collect();
            cuts.push((std::mem::take(&mut transactions), writes));
        }
        if count >= TRANSACTIONS {
            break;
        }
    }
    let writes: usize = cuts.iter().map(|(_, writes)| writes.len()).sum();

    let mut started = thread_cpu_time();
    let mut lap = |stage: &str| {
        let spent = thread_cpu_time() - started;
        print!("{stage} {:.2} µs, ", spent.as_secs_f64() * 1e6 / count as f64);
        started = thread_cpu_time();
    };
    let first = genesis.block();
    let mut tip = Tip::new(spec, &first, genesis.lattice.clone());
    let (sealed, encoded): (Vec<_>, Vec<_>) = (1..)
        .zip(cuts)
        .map(|(number, (transactions, writes))| {
            tip.seal(Body::new(
                BlockEnv { number, timestamp: 0, rules: None },
                0,
                transactions,
                writes,
            ))
        })
        .unzip();
    lap("seal");
    let posted: usize =
        sealed.iter().map(|block| Tagger(Salt([1; 16])).posted(block).tags.len()).sum();
    lap("index");
    let memory: usize = sealed.iter().map(|block| block.memory_bytes()).sum();
    sealed.into_iter().filter_map(Arc::into_inner).for_each(Block::discard);
    lap("free");
    let mut kept = vec![None::<Block>; KEPT_TRANSACTIONS.div_ceil(each)];
    for (place, bytes) in (0..kept.len()).cycle().zip(&encoded) {
        kept[place].replace(Block::decode(spec, bytes)?).into_iter().for_each(Block::discard);
    }
    lap("decode and free");

    let plain: usize = encoded.iter().flat_map(|bytes| Block::plain_bytes(bytes)).sum();
    let packed: usize = encoded.iter().map(Bytes::len).sum();
    let [writes, posted, plain, packed, memory] =
        [writes, posted, plain, packed, memory].map(|total| total as f64 / count as f64);
    println!("\n{writes:.1} writes, {posted:.1} postings");
    println!("{plain:.0} bytes, {packed:.0} packed, {memory:.0} in memory; {}", tip.hash);
    Ok(())
}

/// With allocations of its own, as the executor makes it.
fn unshared(included: &Included) -> Unsealed {
    Unsealed { raw: Bytes::copy_from_slice(&included.raw), ..included.to_unsealed() }
}

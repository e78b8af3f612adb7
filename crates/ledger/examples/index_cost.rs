//! What applying and indexing a real chain costs for each transaction, and what searches then read.
//!
//! `index_cost DATA [PERIOD_MIB]` takes a stopped node's `data/`, such as one that `forewarn bench --keep`
//! leaves, and applies its log to its genesis in a temporary folder, at 50,000 transactions a second.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use alloy_primitives::keccak256;
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, Ledger, Options};
use forewarn_log::Log;
use forewarn_store::Checkpoint;
use forewarn_types::{Payload, process_cpu_time, thread_cpu_time};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTION_TIME: Duration = Duration::from_micros(20);
const SEARCHES: u64 = 300;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let from = Folders::new(&PathBuf::from(args.next().ok_or("name a node's data folder")?));
    let period_mib: u64 = args.next().map_or(Ok(1024), |it| it.parse())?;
    let (data, disk) = (tempfile::tempdir()?, Disk::cached()?);
    let to = Folders::new(data.path());
    for dir in [&to.genesis, &to.store] {
        Checkpoint::link(&from.genesis, dir)?;
    }
    fs::copy(from.genesis_record(), to.genesis_record())?;
    let log = Log::read_only(&from.log, disk.clone())?;
    let open = || Ledger::open(data.path(), disk.clone(), log.clone(), Options::default());
    let ledger = open()?;

    let (began, mut count, mut applying) = (Instant::now(), 0, Duration::ZERO);
    while ledger.position().index < log.end().index {
        for mut entry in log.entries(ledger.position().index + 1, 1 << 20)? {
            let block = match &entry.payload {
                Payload::Block { number, bytes } => Some(ledger.decode(*number, bytes)?),
                _ => None,
            };
            if entry.payload == Payload::NoOp {
                entry.payload = set_period(period_mib << 20);
            }
            count += block.as_ref().map_or(0, |block| block.transactions.len() as u32);
            let before = thread_cpu_time();
            ledger.apply(&entry, block)?;
            applying += thread_cpu_time() - before;
        }
        thread::sleep((count * TRANSACTION_TIME).saturating_sub(began.elapsed()));
    }
    ledger.store().flush()?;
    let behind = settled_cpu_time() - thread_cpu_time();
    let each = |total: u64| total as f64 / f64::from(count);
    let micros = |time: Duration| each(time.as_micros() as u64);
    println!(
        "{count} transactions. µs: {:.2} applying, {:.2} behind",
        micros(applying),
        micros(behind)
    );
    print!("bytes: {:.0} written", each(counted("self", "wchar")));
    for extension in ["run", "piece", "hashes", "tags"] {
        print!(", {:.1} in .{extension}", each(bytes_in(data.path(), extension)));
    }
    println!();

    let reads = |what: &str, search: &dyn Fn(&Block) -> usize| {
        let number = |search| 1 + search * 7919 % (ledger.head_number() * 9 / 10);
        let blocks = (0..SEARCHES).flat_map(|it| ledger.committed_block(number(it)));
        let (mut reads, mut found, mut searches) = (0.0, 0.0, 0.0);
        // The block itself is in memory by then, so only the index is read.
        for block in blocks.filter(|block| !block.transactions.is_empty()) {
            let [first, second] = [(); 2].map(|()| counted("thread-self", "syscr"));
            found += search(&block) as f64;
            reads += (counted("thread-self", "syscr") + first - 2 * second) as f64;
            searches += 1.0;
        }
        println!("{what}: {:.2} reads, for {:.1} found", reads / searches, found / searches);
    };
    let by_hash = |hash| ledger.find_transaction(hash).iter().flatten().count();
    reads("an unknown hash", &|block| by_hash(keccak256(block.hash)));
    reads("an old hash", &|block| by_hash(block.transactions[0].hash));
    reads("an old value", &|block| {
        let view = ledger.at(block.number() - 1);
        view.and_then(|view| view.value(&block.writes[0].key)).iter().count()
    });
    reads("all of a payer's transfers", &|block| {
        let event = keccak256("Transfer(address,address,uint256)");
        let topics = [vec![event], vec![block.transactions[0].sender.into_word()]];
        ledger
            .blocks_with_logs(1..=ledger.head_number(), &[], &topics)
            .into_iter()
            .flatten()
            .count()
    });
    reads("a sender and nonce", &|block| {
        let (sender, raw) = (block.transactions[0].sender, &block.transactions[0].raw);
        let nonce = forewarn_types::Outline::of(raw).map_or(0, |it| it.nonce);
        ledger.transaction_by_nonce(sender, nonce).iter().flatten().count()
    });
    reads("a time", &|block| ledger.block_at_time(block.timestamp_ms).iter().count());
    let page = |account: alloy_primitives::B256| {
        use forewarn_ledger::{Asset, Order, Selection};
        let of =
            Selection::Transfers { accounts: vec![account], direction: None, asset: Asset::Any };
        let blocks = ledger.candidates(&of, 1..=ledger.head_number(), Order::Descending, 50);
        blocks.map_or(0, |blocks| blocks.take(50).count())
    };
    reads("a payer's page", &|block| page(block.transactions[0].sender.into_word()));
    reads("a payee's page", &|block| {
        let mut logs = block.transactions.iter().flat_map(|it| it.outcome.logs.iter());
        let transfer = logs.find(|log| log.topics[0] == forewarn_ledger::TRANSFER);
        transfer.map_or(0, |log| page(log.topics[2]))
    });

    drop(ledger);
    fs::remove_dir_all(&to.index)?;
    let (began, before) = (Instant::now(), process_cpu_time());
    let _ledger = open()?;
    let (took, spent) = (began.elapsed(), settled_cpu_time() - before);
    println!("made again from the log in {took:.1?}, at {:.1} µs each", micros(spent));
    Ok(())
}

fn set_period(bytes: u64) -> Payload {
    use forewarn_cluster::{Command, Order, Orderer};
    let order = Order { by: Orderer::Operator, at_ms: 0, command: Command::SetPeriod(bytes) };
    Payload::Command(forewarn_types::wire::Wire::to_bytes(&order))
}

/// The process's, once its other threads rest.
fn settled_cpu_time() -> Duration {
    loop {
        let before = process_cpu_time();
        thread::sleep(Duration::from_secs(2));
        if process_cpu_time() - before < Duration::from_millis(10) {
            return process_cpu_time();
        }
    }
}

fn counted(task: &str, name: &str) -> u64 {
    let counts = fs::read_to_string(format!("/proc/{task}/io")).unwrap_or_default();
    let count = |line: &str| line.strip_prefix(name)?.strip_prefix(": ")?.parse().ok();
    counts.lines().find_map(count).unwrap_or(0)
}

fn bytes_in(path: &Path, extension: &str) -> u64 {
    match fs::read_dir(path) {
        Ok(files) => files.flatten().map(|file| bytes_in(&file.path(), extension)).sum(),
        Err(_) if path.extension().is_some_and(|it| it == extension) => {
            path.metadata().map_or(0, |file| file.len())
        }
        Err(_) => 0,
    }
}

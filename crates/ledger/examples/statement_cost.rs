//! What a page of 50 transfers costs on a real chain, without its JSON.
//!
//! `statement_cost DATA [ROUNDS]` takes the `data/` that `forewarn bench --workload checkout --keep` leaves. It
//! commits those payments so many times in a temporary folder, in blocks as large as at full load.

use std::collections::BTreeMap;
use std::mem::take;
use std::path::PathBuf;
use std::time::Duration;

use forewarn_disk::Disk;
use forewarn_ledger::Order::Descending;
use forewarn_ledger::testing::TestChain;
use forewarn_ledger::{Asset, Folders, Options, Selection, TRANSFER, decode_block, read_genesis};
use forewarn_log::Log;
use forewarn_types::process_cpu_time;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_PAYMENTS: usize = 100;
const ROWS: usize = 50;
const PAGES: u64 = 300;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let data = PathBuf::from(args.next().ok_or("name a node's data folder")?);
    let rounds: usize = args.next().map_or(Ok(1), |it| it.parse())?;
    let log = Log::read_only(&Folders::new(&data).log, Disk::cached()?)?;
    let (spec, mut chain) = (read_genesis(&data)?.spec, TestChain::new([], Options::default()));
    let (mut transactions, mut writes) = (Vec::new(), BTreeMap::new());
    for number in (0..rounds).flat_map(|_| 1..=log.end().block) {
        let block = decode_block(&spec, number, &log.block(number)?)?;
        transactions.extend(block.transactions.iter().map(|it| it.to_unsealed()));
        writes.extend(block.writes.into_iter().map(|it| (it.key, it)));
        if transactions.len() >= BLOCK_PAYMENTS {
            chain
                .commit_results(take(&mut transactions), take(&mut writes).into_values().collect());
        }
    }
    let ledger = &chain.ledger;
    ledger.store().flush()?;
    // Merges would count as the pages' CPU.
    let mut before = Duration::ZERO;
    while process_cpu_time() - before > Duration::from_millis(20) {
        before = process_cpu_time();
        std::thread::sleep(Duration::from_secs(2));
    }
    let (head, mut payments, mut parties) = (ledger.head_number(), 0, Vec::new());
    for page in 0..PAGES {
        let block = ledger.committed_block(1 + page * 7919 % head)?;
        let logs = block.transactions.iter().flat_map(|it| it.outcome.logs.iter());
        if let [sale, fee, ..] = Vec::from_iter(logs.filter(|it| it.topics[0] == TRANSFER))[..] {
            parties.push([sale.topics[1], sale.topics[2], fee.topics[2]]);
        }
        payments += block.transactions.len() as u64;
    }
    println!("{head} blocks of {} payments. For a page:", payments / PAGES);

    let cases = [
        ("a payer", 0, head),
        ("a shop", 1, head),
        ("the treasury", 2, head),
        ("its past", 2, head / 2),
    ];
    for (name, party, last) in cases {
        for way in ["the index alone", "whole blocks", "first", "again"] {
            let (began, before, mut rows) = (process_cpu_time(), counts(), 0);
            for (page, parties) in (0..).zip(&parties) {
                let (accounts, range) = (vec![parties[party]], 0..=last - page % (last / 8));
                let selection =
                    Selection::Transfers { accounts, direction: None, asset: Asset::Any };
                let blocks =
                    ledger.candidates(&selection, range.clone(), Descending, ROWS)?.flatten();
                let whole = |number| {
                    let block = ledger.committed_block(number).expect("the log is sound");
                    selection.pick(&block, 0..block.transactions.len())
                };
                rows += match way {
                    "the index alone" => blocks.take(ROWS).count(),
                    "whole blocks" => blocks.flat_map(whole).take(ROWS).count(),
                    _ => (ledger.statement(&selection, range, Descending, ROWS)?.flatten())
                        .flat_map(|found| found.events)
                        .take(ROWS)
                        .count(),
                };
            }
            let (pages, after) = (parties.len(), counts());
            let micros = (process_cpu_time() - began).as_micros() as usize / pages;
            let [reads, bytes] = [0, 1].map(|at| (after[at] - before[at]) / pages);
            let (rows, kib) = (rows / pages, bytes >> 10);
            println!(
                "{name}, {way}: {rows} rows, {micros} µs, {reads} blocking reads, {kib} KiB read"
            );
        }
    }
    Ok(())
}

fn counts() -> [usize; 2] {
    let text = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    ["syscr: ", "read_bytes: "]
        .map(|name| text.lines().find_map(|it| it.strip_prefix(name)?.parse().ok()).unwrap_or(0))
}

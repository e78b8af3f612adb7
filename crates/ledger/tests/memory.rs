//! It measures its process, so it has one to itself.

use forewarn_disk::Priority;
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_types::Key;

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn reading_the_genesis_takes_no_second_stores_memory() {
    let (chain, key) = (TestChain::default(), Key::Account(Wallet::new(0).address));
    let before = resident_kib();
    assert!(!chain.ledger.written_before(&key, 1, Priority::Audit).unwrap().is_absent());
    let grown = resident_kib().saturating_sub(before);
    assert!(grown < 4 << 10, "{grown} KiB");
}
